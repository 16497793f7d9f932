package executor

import (
	"context"
	"log/slog"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/executor/workspaceapi"
	"github.com/quillfern/snapws/internal/executor/writeback"
	"github.com/quillfern/snapws/internal/format"
	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/internal/platform/failpoint"
	"github.com/quillfern/snapws/proto/pb"
)

// An executor fetches the large commits of the workspaces that it mounts repeatedly, so that their next run does not.
// A small commit comes with the next mount's pin, and is not worth the two log entries of a pin of its own. See journal/warm-runs.md.

const (
	headPollInterval = 2 * time.Second
	catchUpTimeout   = 10 * time.Second
	// A workspace is followed from its second mount until it has had none for followDuration.
	followDuration   = 5 * time.Minute
	maxFollowedCount = 64
	// A poll finds a large commit if the size differs by minCatchUpBytes, or if minCatchUpChanges paths have changed beyond those of small commits.
	minCatchUpBytes, minCatchUpChanges, smallCommitChanges = 16 << 20, 1024, 16
)

// A recentMount describes the last mount of a workspace's head.
type recentMount struct {
	cell       *workspaceapi.Service
	name       string
	time       time.Time
	isRepeated bool
	// head has no change count.
	head *pb.HeadTotals
}

type recentMounts struct {
	*lru.Cache[id.Workspace, recentMount]
}

func newRecentMounts() recentMounts {
	cache, _ := lru.New[id.Workspace, recentMount](maxFollowedCount) // The size is positive.
	return recentMounts{cache}
}

func (r recentMounts) recordPin(p *workspaceapi.Pin) {
	previous, _ := r.Peek(p.Request.WorkspaceID)
	r.Add(p.Request.WorkspaceID, recentMount{
		cell: p.Cell, name: p.Result.GetWorkspace().GetName(), time: time.Now(), isRepeated: time.Since(previous.time) < followDuration,
		head: &pb.HeadTotals{Generation: uint64(p.Request.Generation), TotalBytes: p.Request.TotalBytes},
	})
}

func hasLargeCommit(before, after *pb.HeadTotals) bool {
	if after.GetGeneration() <= before.GetGeneration() {
		return false
	}
	growth, smallChanges := after.GetTotalBytes()-before.GetTotalBytes(), smallCommitChanges*int64(after.GetGeneration()-before.GetGeneration())
	return max(growth, -growth) >= failpoint.Override("catch-up.min-bytes", int64(minCatchUpBytes)) ||
		before.GetChangeCount() > 0 && after.GetChangeCount()-before.GetChangeCount() >= minCatchUpChanges+smallChanges
}

// followWorkspaces runs until ctx ends.
func (s *service) followWorkspaces(ctx context.Context) {
	ticker := time.NewTicker(headPollInterval)
	defer ticker.Stop()
	for heads := map[id.Workspace]*pb.HeadTotals{}; ; {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		if !s.mounts.IsDraining.Load() {
			heads = s.pollHeads(ctx, heads)
		}
	}
}

// pollHeads makes one call to each cell that has a followed workspace. It takes the result of the previous poll.
func (s *service) pollHeads(ctx context.Context, previous map[id.Workspace]*pb.HeadTotals) map[id.Workspace]*pb.HeadTotals {
	ctx, cancel := context.WithTimeout(ctx, catchUpTimeout)
	defer cancel()
	requests, heads := map[*workspaceapi.Service]*pb.ReadHeadTotalsRequest{}, map[id.Workspace]*pb.HeadTotals{}
	for _, workspaceID := range s.recentMounts.Keys() {
		if m, _ := s.recentMounts.Peek(workspaceID); m.isRepeated && time.Since(m.time) < followDuration && m.cell.GetStorage().IsActive(format.StateVersion4) {
			requests[m.cell] = &pb.ReadHeadTotalsRequest{WorkspaceIds: append(requests[m.cell].GetWorkspaceIds(), workspaceID.Bytes())}
		}
	}
	for cell, request := range requests {
		response, err := writeback.Read(ctx, cell.GetWriter(), storageAPI.ReadHeadTotals, request)
		if err != nil {
			slog.Debug("cannot read the heads of the followed workspaces", "error", err)
		}
		for _, head := range response.GetHeads() {
			workspaceID := parseWorkspaceID(head.GetWorkspaceId())
			m, isFollowed := s.recentMounts.Peek(workspaceID)
			before := previous[workspaceID]
			if heads[workspaceID] = head; before == nil {
				before = m.head
			}
			if isFollowed && head.GetGeneration() > m.head.GetGeneration() && hasLargeCommit(before, head) {
				if err := s.catchUp(ctx, workspaceID, m); err != nil {
					slog.Debug("cannot fetch a new generation in advance", "workspace", m.name, "error", err)
					if apierror.From(err).Code.IsRetryable() {
						heads[workspaceID] = before
					}
				}
			}
		}
	}
	return heads
}

// catchUp pins the head only until its manifest is cached, since a pin makes a deletion busy. The download continues like that of an ended mount.
func (s *service) catchUp(ctx context.Context, workspaceID id.Workspace, m recentMount) error {
	p, err := m.cell.OpenPin(ctx, &pb.OpenMount{Workspace: m.name, WorkspaceId: workspaceID.Bytes()})
	if err != nil {
		return err
	}
	defer p.Close()
	failpoint.Reach("catch-up.pinned")
	view, err := s.fetcher.OpenView(ctx, s.addViewOptions(p.Request, &instance{}, true))
	if err != nil {
		return err
	}
	defer view.Release()
	if view.IsComplete() {
		s.backend.Prepare(view)
	}
	return nil
}
