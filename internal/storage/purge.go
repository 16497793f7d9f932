package storage

import (
	"context"
	"fmt"
	"log/slog"
	"path/filepath"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/format"
	"github.com/quillfern/snapws/internal/platform/durable"
	"github.com/quillfern/snapws/internal/storage/state"
	"github.com/quillfern/snapws/proto/pb"
)

const (
	purgePollInterval = 250 * time.Millisecond
	purgeRetryDelay   = 2 * time.Second
	// maxPurgePause bounds the pause after a round of work, which otherwise lasts as long as that round.
	maxPurgePause = 10 * time.Second
	// erasedIndexFileName is in the data directory, so that an older copy of that erases again.
	erasedIndexFileName = "erased-index"
)

func (s *service) ListUsage(ctx context.Context, request *pb.ListUsageRequest) (*pb.ListUsageResponse, error) {
	return answerListing(ctx, s.replica, request, (*state.View).ListUsage)
}

func (s *service) PlanPurge(ctx context.Context, request *pb.PurgeRequest) (*pb.PurgePlan, error) {
	return answerRead(ctx, s.replica, 0, request, (*state.View).PlanPurge)
}

// GetPurgeCounter needs no round of the quorum and no snapshot, because every executor polls it.
func (s *service) GetPurgeCounter(context.Context, *pb.GetPurgeCounterRequest) (*pb.PurgeCounter, error) {
	if !s.replica.Status().IsRecovered {
		return nil, apierror.New(apierror.Unavailable, "this node is catching up")
	}
	return state.NewPurgeCounter(s.replica.getGlobal()), nil
}

func (s *service) ListCachePurges(ctx context.Context, request *pb.ListCachePurgesRequest) (*pb.ListCachePurgesResponse, error) {
	return answerRead(ctx, s.replica, 0, request, (*state.View).ListCachePurges)
}

func (s *service) CheckGenerations(ctx context.Context, request *pb.CheckGenerationsRequest) (*pb.CheckGenerationsResponse, error) {
	return answerRead(ctx, s.replica, 0, request, (*state.View).CheckGenerations)
}

func (s *service) ListContentHolders(ctx context.Context, request *pb.ListContentHoldersRequest) (*pb.PurgeResponse, error) {
	if err := s.replica.waitForRead(ctx, 0); err != nil {
		return nil, err
	}
	holders, err := queryState(s.replica, func(view *state.View) (state.ContentHolders, error) {
		return view.ListContentHolders(request.GetWorkspaceId(), request.GetClusterEpoch())
	})
	if err != nil {
		return nil, err
	}
	members := s.replica.GetMembership().GetMembers()
	statuses := make([]*pb.GetNodeStatusResponse, len(members))
	var polls sync.WaitGroup
	for index, member := range members {
		polls.Go(func() { statuses[index], _ = s.pollMember(ctx, member) }) // A member that does not answer may hold anything.
	}
	polls.Wait()
	response := &pb.PurgeResponse{IsUnknownName: holders.IsUnknownName}
	addHolders := func(kind string, names ...string) {
		for _, name := range names {
			response.Remaining = append(response.Remaining, &pb.ContentHolder{Kind: kind, Name: name})
		}
	}
	addHolders("fork", holders.Forks...)
	addHolders("checkpoint", holders.Checkpoints...)
	addHolders("unknown_origin", holders.UnknownOrigins...)
	for index, member := range members {
		if statuses[index].GetErasedIndex() < holders.StorageIndex {
			addHolders("storage", member.GetName())
		}
	}
	addHolders("executor", holders.Executors...)
	var suffix string
	if cell := format.GetCell(s.replica.GetMembership().GetClusterId()); cell != 0 {
		suffix = fmt.Sprintf(" in cell %d", cell)
	}
	if holders.HasUnknownExecutors {
		addHolders("unknown_executors", "cluster confirm-executors"+suffix)
	}
	if holders.HasLostHistory {
		addHolders("lost_history", "cluster discard-lost"+suffix)
	}
	return response, nil
}

// runPurges finishes pending purges while this node leads, and erases the finished ones from its files.
func (s *service) runPurges(ctx context.Context) error {
	path := filepath.Join(s.config.DataDirectory, erasedIndexFileName)
	s.erasedIndex.Store(durable.ReadNumber(path))
	var loops sync.WaitGroup
	loops.Go(func() {
		repeatPurgeStep(ctx, "cannot finish a purge yet", func() error {
			if !s.replica.Status().IsLeader {
				return nil
			}
			return s.collector.FinishPurges(ctx)
		})
	})
	repeatPurgeStep(ctx, "cannot erase purged content yet", func() error { return s.erasePurges(ctx, path) })
	loops.Wait()
	return nil
}

func repeatPurgeStep(ctx context.Context, failureMessage string, step func() error) {
	for delay := purgePollInterval; ; {
		select {
		case <-ctx.Done():
			return
		case <-time.After(delay):
		}
		start := time.Now()
		err := step()
		if delay = min(max(time.Since(start), purgePollInterval), maxPurgePause); err != nil && ctx.Err() == nil {
			slog.Warn(failureMessage, "error", err)
			delay += purgeRetryDelay
		}
	}
}

// erasePurges erases the next page of finished purges in one round, and records that in the file at path.
func (s *service) erasePurges(ctx context.Context, path string) error {
	if !s.replica.Status().IsRecovered || s.replica.getGlobal().GetPurgeIndex() == s.erasedIndex.Load() {
		return nil
	}
	if err := s.replica.waitForRead(ctx, 0); err != nil {
		return err
	}
	purges, err := queryState(s.replica, func(view *state.View) (*pb.ListPurgesResponse, error) { return view.ListPurges(s.erasedIndex.Load()) })
	if err != nil {
		return err
	}
	group, groupContext := errgroup.WithContext(ctx)
	group.Go(func() error {
		return s.replica.EraseDeleted(groupContext, purges.GetLastIndex(), state.ListPurgedKeyRanges(purges))
	})
	group.Go(func() error { return s.packs.EraseUnlistedShards(groupContext, purges) })
	if err := group.Wait(); err != nil {
		return err
	}
	if err := durable.WriteNumber(path, purges.GetLastIndex()); err != nil {
		return err
	}
	s.erasedIndex.Store(purges.GetLastIndex())
	slog.Info("erased purged content", "index", purges.GetLastIndex())
	return nil
}
