// Package gc frees what no retained generation needs, and keeps each workspace
// in a few dense packs. It runs on every storage node, concurrently with commits.
//
// A pass over one workspace decides on a snapshot and acts through the log:
//
//  1. It expires generations. From then on apply refuses new roots on them.
//  2. It marks the chunks of the retained generations. A later commit can reuse only those.
//  3. It prunes the rows that no retained generation needs.
//  4. It copies live chunks into new packs, and swaps those for the old packs and inline chunks.
//     Whatever was written after the snapshot stays.
//
// Pack stores delete a file once its pack has left the catalog. Every step is safe by
// itself, so a pass can stop anywhere, and two nodes can collect one workspace at once (I7).
package gc

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/cluster/packclient"
	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/internal/format/pack"
	"github.com/quillfern/snapws/internal/platform/metrics"
	"github.com/quillfern/snapws/internal/platform/retry"
	"github.com/quillfern/snapws/internal/storage/state"
	"github.com/quillfern/snapws/proto/pb"
)

const (
	pollInterval = 2 * time.Second
	// takeoverDelay is how much longer each node in a workspace's rendezvous order waits than the one before.
	takeoverDelay = time.Minute
	// failureDelay is how long a node leaves a workspace alone after a failed pass.
	failureDelay = 20 * time.Second
	// idleFactor is the pause after an automatic pass, as a multiple of its duration, up to maxPause.
	idleFactor = 3
	maxPause   = 30 * time.Second
	// Automatic passes on one node copy and propose at most this much.
	copiedBytesPerSecond = 64 << 20
	commandsPerSecond    = 100

	maxDueWorkspaces = 4096
	// maxForcedPasses bounds the concurrent passes of all Collect calls, and so their memory. Run has one more.
	maxForcedPasses = 3
	// smallPassFactor passes over small workspaces count as one, because they mostly wait for the log.
	smallPassFactor = 8
	// maxForcedAttempts bounds how often Collect repeats a pass that lost to another node's or met a fault.
	maxForcedAttempts = 8
)

var (
	passCounter = metrics.Factory.NewCounterVec(prometheus.CounterOpts{
		Name: "snapws_gc_passes_total", Help: "Passes over one workspace, by result: full, compaction or failed.",
	}, []string{"result"})
	byteCounter = metrics.Factory.NewCounterVec(prometheus.CounterOpts{
		Name: "snapws_gc_bytes_total", Help: "Compressed bytes that collection removed or wrote, before replication.",
	}, []string{"action"})
	prunedCounter = metrics.Factory.NewCounter(prometheus.CounterOpts{
		Name: "snapws_gc_pruned_records_total", Help: "Generations, rows and summaries that collection removed.",
	})
)

// Replica is this node's access to the replicated state.
type Replica interface {
	ReadIndex(ctx context.Context) (uint64, error)
	WaitApplied(ctx context.Context, index uint64) error
	ReadState(read func(*state.View) error) error
	GetMembership() *pb.Membership
	// Submit reaches the leader from any node, and repeats the command while it is in progress.
	Submit(ctx context.Context, command *pb.Command) (*pb.Result, error)
}

// ChunkClient reads and writes chunks anywhere in the cluster, like packclient.Client.
type ChunkClient interface {
	ReadChunks(ctx context.Context, workspaceID id.Workspace, minIndex uint64, refs []chunk.Ref, deliver packclient.DeliverFunc) error
	Upload(ctx context.Context, refs []chunk.Ref, read packclient.ReadFunc) ([]*pb.Pack, error)
	CheckChunks(ctx context.Context, record *pb.Pack, index *pack.Index, positions []int) error
}

// IndexLoader returns the indexes of packs.
type IndexLoader interface {
	LoadIndex(ctx context.Context, record *pb.Pack) (*pack.Index, error)
}

// Collector collects for one storage node.
type Collector struct {
	nodeID  uint64
	replica Replica
	chunks  ChunkClient
	indexes IndexLoader

	// reserveSlot admits one compaction to the nodes' reserves. copySlots counts the bytes of chunks in memory.
	forcedSlots, reserveSlot, copySlots *semaphore.Weighted
	// The rest belongs to Run.
	limits     limits
	retryTimes *lru.Cache[id.Workspace, time.Time]
}

type limits struct{ copiedBytes, commands *rate.Limiter }

// New returns the Collector of the member with nodeID.
func New(nodeID uint64, replica Replica, chunks ChunkClient, indexes IndexLoader) *Collector {
	retryTimes, _ := lru.New[id.Workspace, time.Time](maxDueWorkspaces) // It fails only for a size below 1.
	return &Collector{
		nodeID: nodeID, replica: replica, chunks: chunks, indexes: indexes,
		forcedSlots: semaphore.NewWeighted(maxForcedPasses * smallPassFactor), reserveSlot: semaphore.NewWeighted(1),
		copySlots: semaphore.NewWeighted((maxForcedPasses + 1) * maxSliceBytes), retryTimes: retryTimes,
		limits: limits{rate.NewLimiter(copiedBytesPerSecond, maxSliceBytes), rate.NewLimiter(commandsPerSecond, 1)},
	}
}

// Run collects this node's share of the workspaces as they become due, until ctx ends.
func (c *Collector) Run(ctx context.Context) error {
	for pause(ctx, pollInterval) {
		var due []state.DueWorkspace
		if err := c.replica.ReadState(func(view *state.View) (err error) {
			due, err = view.ListDueWorkspaces(maxDueWorkspaces)
			return err
		}); err != nil {
			slog.Debug("cannot read the collection queue", "error", err)
		}
		var passes sync.WaitGroup
		slots := semaphore.NewWeighted(smallPassFactor)
		for _, workspace := range due {
			if slotCount := c.countSlots(workspace, smallPassFactor); c.isResponsible(workspace) && slots.Acquire(ctx, slotCount) == nil {
				passes.Go(func() {
					defer slots.Release(slotCount)
					c.runAutomaticPass(ctx, workspace.ID)
				})
			}
		}
		passes.Wait()
	}
	return nil
}

// runAutomaticPass includes the pause that follows the pass.
func (c *Collector) runAutomaticPass(ctx context.Context, workspaceID id.Workspace) {
	start := time.Now()
	if _, err := c.runPass(ctx, workspaceID, false); err != nil && ctx.Err() == nil {
		slog.Warn("collection failed and will be repeated", "workspace_id", workspaceID, "error", err)
		c.retryTimes.Add(workspaceID, time.Now().Add(failureDelay))
	}
	pause(ctx, min(idleFactor*time.Since(start), maxPause))
}

// countSlots returns how many of totalCount slots a pass over workspace takes.
func (c *Collector) countSlots(workspace state.DueWorkspace, totalCount int64) int64 {
	if reserve, ok := c.indexes.(ReserveUploader); ok && reserve.HasFullMember() {
		return totalCount // Concurrent passes would each use a part of the space that one of them needs.
	} else if workspace.IsSmall {
		return 1
	}
	return smallPassFactor
}

// pause returns false if ctx ends first.
func pause(ctx context.Context, duration time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-time.After(duration):
	}
	return ctx.Err() == nil
}

func (c *Collector) isResponsible(workspace state.DueWorkspace) bool {
	ranked := packclient.RankMembers(c.replica.GetMembership().GetMembers(), workspace.ID.Bytes())
	rank := slices.IndexFunc(ranked, func(member *pb.Member) bool { return member.GetId() == c.nodeID })
	retryTime, _ := c.retryTimes.Get(workspace.ID)
	return rank >= 0 && workspace.Waited >= time.Duration(rank)*takeoverDelay && !time.Now().Before(retryTime)
}

// Collect runs a full pass now, without rate limits, over the named workspace or for "" over all that have changed or have something due.
// It returns the compressed bytes that left the catalog and the inline table, net of those that it wrote.
func (c *Collector) Collect(ctx context.Context, name string) (freedBytes int64, err error) {
	// The Tick releases expired leases and purges deleted workspaces.
	result, err := c.replica.Submit(ctx, &pb.Command{Operation: &pb.Command_Tick{Tick: &pb.Tick{KeepSettings: true}}})
	if err != nil {
		return 0, err
	}
	if err := c.replica.WaitApplied(ctx, result.GetIndex()); err != nil {
		return 0, err
	}
	workspaces, err := c.listWorkspaces(ctx, name)
	if err != nil {
		return 0, err
	}
	var freed atomic.Int64
	// One workspace's failure does not stop the others.
	var group errgroup.Group
	for _, workspace := range workspaces {
		slotCount := c.countSlots(workspace, maxForcedPasses*smallPassFactor)
		if err = c.forcedSlots.Acquire(ctx, slotCount); err != nil {
			break
		}
		group.Go(func() error {
			defer c.forcedSlots.Release(slotCount)
			if err := c.forcePass(ctx, workspace.ID, &freed); err != nil {
				return fmt.Errorf("collect workspace %q: %w", workspace.Name, err)
			}
			return nil
		})
	}
	if passErr := group.Wait(); passErr != nil {
		err = passErr
	}
	return max(freed.Load(), 0), err
}

func (c *Collector) listWorkspaces(ctx context.Context, name string) (workspaces []state.DueWorkspace, err error) {
	err = c.replica.ReadState(func(view *state.View) (err error) {
		if name == "" {
			workspaces, err = view.ListCollectableWorkspaces(ctx)
			return err
		}
		workspace, err := view.GetWorkspace(&pb.GetWorkspaceRequest{Workspace: name})
		if err == nil {
			workspaces = []state.DueWorkspace{{ID: id.Workspace(workspace.GetId()), Name: name}}
		}
		return err
	})
	return workspaces, err
}

// CollectWorkspace makes one attempt at a full pass, without rate limits.
func (c *Collector) CollectWorkspace(ctx context.Context, workspaceID id.Workspace) (freedBytes int64, err error) {
	return c.runPass(ctx, workspaceID, true)
}

func (c *Collector) forcePass(ctx context.Context, workspaceID id.Workspace, freed *atomic.Int64) error {
	policy := retry.Policy{InitialDelay: 100 * time.Millisecond, MaxDelay: time.Minute, Multiplier: 1.5, MaxAttemptCount: maxForcedAttempts}
	err := policy.RunAttempts(ctx, func() error {
		freedBytes, err := c.CollectWorkspace(ctx, workspaceID)
		if freed.Add(freedBytes); errors.Is(err, errPurgeKeepsLostShard) || errors.Is(err, errCompactionPostponed) {
			return nil
		}
		return err
	})
	if err != nil {
		// A repeated collection is harmless, whatever became of the commands of this one.
		return apierror.New(apierror.Unavailable, "%v", err)
	}
	return nil
}
