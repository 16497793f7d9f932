package workspaceapi

import (
	"bytes"
	"context"
	"slices"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/executor/writeback"
	"github.com/quillfern/snapws/internal/format"
	"github.com/quillfern/snapws/proto/pb"
)

func (s *Service) mergeFork(ctx context.Context, request *pb.MergeRequest) (*pb.CommitResponse, error) {
	return repeatForkMerge(
		func() (*pb.WorkspaceInfo, error) { return s.GetWorkspace(ctx, request.GetFork()) },
		func(fork *pb.WorkspaceInfo) (*pb.CommitResponse, error) { return s.mergeForkOnce(ctx, request, fork) },
	)
}

// repeatForkMerge starts again if another merge of the fork has moved its mark, which may have caused the failure.
func repeatForkMerge(getFork func() (*pb.WorkspaceInfo, error), mergeOnce func(*pb.WorkspaceInfo) (*pb.CommitResponse, error)) (*pb.CommitResponse, error) {
	fork, err := getFork()
	for err == nil {
		response, mergeErr := mergeOnce(fork)
		if mergeErr == nil || apierror.HasCode(mergeErr, apierror.OutcomeUnknown) {
			return response, mergeErr
		}
		mark := fork.GetForkSource().GetMergedGeneration()
		fork, err = getFork()
		// A moved mark makes the merge of a fork superseded, and can make it conflict with its own changes. So neither is final without this read.
		needsMark := apierror.HasCode(mergeErr, apierror.Superseded) || apierror.HasCode(mergeErr, apierror.Conflict)
		if fork.GetForkSource().GetMergedGeneration() <= mark && (err == nil || !needsMark) {
			return nil, mergeErr
		}
	}
	return nil, err
}

func (s *Service) mergeForkOnce(ctx context.Context, request *pb.MergeRequest, fork *pb.WorkspaceInfo) (*pb.CommitResponse, error) {
	source, err := s.GetWorkspace(ctx, request.GetWorkspace())
	if err != nil {
		return nil, err
	}
	origin := fork.GetForkSource()
	if !bytes.Equal(origin.GetWorkspaceId(), source.GetId()) {
		return nil, apierror.New(apierror.InvalidArgument,
			"%q is not the recorded source of %q: only `snapws fork` records one, since format version 4, and a reused name is another workspace. "+
				"To merge a mount's work later, save it with `snapws checkpoint DIR --propose` instead of `commit --to-fork`",
			source.GetName(), fork.GetName())
	}
	pinnedFork, err := s.pinMergedTree(ctx, &pb.OpenMount{Workspace: fork.GetName(), WorkspaceId: fork.GetId(), SourceGeneration: origin.GetMergedGeneration()})
	if err != nil {
		return nil, err
	}
	defer s.session.CloseMount(pinnedFork.MountID)
	if pinnedFork.Result.GetWorkspace().GetForkSource().GetMergedGeneration() != origin.GetMergedGeneration() {
		return nil, apierror.New(apierror.Unavailable, "another merge of %q came first", fork.GetName())
	}
	open := &pb.OpenMount{Workspace: source.GetName(), WorkspaceId: source.GetId(), Generation: origin.GetGeneration(), MergedForkId: fork.GetId()}
	if origin.GetMergedGeneration() != 0 {
		open.SourceGeneration = source.GetGeneration() // It was read after the mark, so it includes that merge.
	}
	pinnedSource, err := s.pinMergedTree(ctx, open)
	if err != nil {
		return nil, err
	}
	defer s.session.CloseMount(pinnedSource.MountID)
	var isOwnMerge func(generation uint64) bool
	if len(origin.GetMergeGenerations()) > 0 || s.storage.IsActive(format.StateVersion5) {
		isOwnMerge = func(generation uint64) bool {
			_, isListed := slices.BinarySearch(origin.GetMergeGenerations(), generation)
			return isListed
		}
	}
	proposal, err := s.writer.OpenFork(ctx, pinnedSource, pinnedFork, source.GetGeneration(), isOwnMerge)
	if err != nil {
		return nil, err
	}
	defer proposal.Close()
	return s.mergeProposal(ctx, request, proposal)
}

// pinMergedTree returns a pin that the caller closes.
func (s *Service) pinMergedTree(ctx context.Context, open *pb.OpenMount) (pinned writeback.PinnedTree, _ error) {
	p, err := s.OpenPin(ctx, open)
	if apierror.HasCode(err, apierror.NotFound) {
		return pinned, apierror.New(apierror.BaseExpired, "the fork can no longer be merged, so copy its changes to a new fork: %s", err)
	} else if err != nil {
		return pinned, err
	}
	tree, err := s.manifests.ReadTree(ctx, p.Request)
	if err != nil {
		s.session.CloseMount(p.MountID)
	}
	return writeback.PinnedTree{MountID: p.MountID, Result: p.Result, Tree: tree}, err
}
