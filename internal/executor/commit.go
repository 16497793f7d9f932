package executor

import (
	"bytes"
	"cmp"
	"context"
	"log/slog"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/executor/changeset"
	"github.com/quillfern/snapws/internal/executor/commitfsm"
	"github.com/quillfern/snapws/internal/executor/environment"
	"github.com/quillfern/snapws/internal/executor/snapshot"
	"github.com/quillfern/snapws/internal/executor/workspaceapi"
	"github.com/quillfern/snapws/internal/executor/writeback"
	"github.com/quillfern/snapws/internal/format"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/internal/platform/memorylimit"
	"github.com/quillfern/snapws/proto/pb"
)

// statusResolveTimeout bounds how long GetStatus tries to resolve a pending commit.
const statusResolveTimeout = time.Second

func (s *service) GetStatus(ctx context.Context, request *pb.GetStatusRequest) (*pb.GetStatusResponse, error) {
	m, err := s.acquireMount(ctx, request.GetDirectory())
	if err != nil {
		return nil, err
	}
	defer m.release()
	if err := s.recoverMount(ctx, m); err != nil {
		return nil, err
	}
	resolveContext, cancel := context.WithTimeout(ctx, statusResolveTimeout)
	defer cancel()
	if err := m.commitState.WithdrawPending(resolveContext); err != nil {
		slog.Debug("the changes of a pending commit are listed as unsaved", "error", err)
	}
	capture, err := s.newCaptureFunc(m, snapshot.CaptureOptions{AllowOpenFiles: true, SinglePass: true})(ctx)
	if err != nil {
		return nil, err
	}
	defer capture.Close()
	changes, skipped, err := m.commitState.ListChanges(ctx, capture, true)
	info := s.describeMount(m.getStatus())
	return &pb.GetStatusResponse{Generation: info.GetGeneration(), Changes: changes, Skipped: skipped, Problem: info.GetProblem()}, err
}

// executeCommit saves an acquired mount that is recovered, or whose base is lost.
func (s *service) executeCommit(ctx context.Context, m *mountEntry, request *pb.CommitRequest) (*pb.CommitResponse, error) {
	if request.GetAuthor() == "" {
		request.Author = s.getAuthor(ctx)
	}
	if ctx.Value(mountSocketKey{}) == nil {
		request = writeback.AddRunOptions(request, m.record)
	}
	options := snapshot.CaptureOptions{AllowOpenFiles: request.GetAllowOpenFiles()}
	options.Included = changeset.NewOverrides(request)
	options.AcceptsLostWrites = request.GetToFork() != "" && request.GetAcceptTornFiles()
	capture := s.newCaptureFunc(m, options, request.GetPaths()...)
	if m.snapshot == nil { // See isSavedWithoutBase.
		capture = s.limitCapture(func(ctx context.Context) (*snapshot.Capture, error) { return s.captureWithoutBase(ctx, m) })
	}
	if options.AcceptsLostWrites {
		return m.commitState.CommitToFork(ctx, request, capture)
	} else if request.GetToFork() != "" {
		return m.commitState.CommitToFork(ctx, request, flushIfPossible(capture))
	}
	if len(request.GetPaths()) > 0 && (m.record.GetTrackedReads() != nil || len(request.GetRequireUnchanged()) > 0) {
		if err := s.recordLinks(ctx, m); err != nil {
			return nil, err
		}
	}
	response, err := m.commitState.Commit(ctx, request, startFlushOfCapture(s.refuseAfterReadFailure(m, capture)))
	if err == nil && !response.GetChanged() {
		err = m.confirmUnchanged(ctx)
	}
	if err == nil && !response.GetReplayed() {
		if err := m.commitState.RemoveRequestedOverrides(request); err != nil {
			slog.Warn("new files below the --save paths of an earlier commit still count as unsaved", "directory", m.Directory, "error", err)
		}
	}
	if err == nil && request.GetAcceptStaleReads() {
		if err := s.acceptStaleReads(m.instance); err != nil {
			slog.Warn("the stale reads of a mount may refuse its next commit too", "directory", m.Directory, "error", err)
		}
	}
	earlier := m.commitState.GetProtocolState().Outcome().GetResponse()
	if earlier != nil && request.GetRequestKey() == "" && apierror.HasCode(err, apierror.BaseReadFailed) {
		// Without a later change this repeats a commit that was captured before the failure, and applied.
		if m.isUnchanged(ctx, capture) {
			return earlier, nil
		}
	}
	return response, err
}

// isUnchanged reports whether an acquired mount is known to have no unsaved change.
func (m *mountEntry) isUnchanged(ctx context.Context, captureMount writeback.CaptureFunc) bool {
	capture, err := captureMount(ctx)
	if err != nil {
		return false
	}
	defer capture.Close()
	return m.checkSaved(ctx, capture) == nil
}

func (s *service) CommitPaths(ctx context.Context, request *pb.CommitRequest) (*pb.CommitResponse, error) {
	if len(request.GetPaths()) == 0 {
		return nil, apierror.New(apierror.InvalidArgument, "paths is empty; call Commit to save every change")
	}
	return s.Commit(ctx, request)
}

// newCaptureFunc returns the function that captures an acquired mount, without its excluded paths. If paths are given, it selects only those.
func (s *service) newCaptureFunc(m *mountEntry, options snapshot.CaptureOptions, paths ...[]byte) writeback.CaptureFunc {
	return s.limitCapture(func(ctx context.Context) (*snapshot.Capture, error) {
		return m.commitState.CapturePaths(ctx, s.selectCapturedMount(m, options), options, paths)
	})
}

// limitCapture makes capture wait while maxConcurrentCaptures others are scanning, or while it lacks memory.
func (s *service) limitCapture(capture writeback.CaptureFunc) writeback.CaptureFunc {
	attempt := func(ctx context.Context) (*snapshot.Capture, error) {
		if err := s.captures.Acquire(ctx, 1); err != nil {
			return nil, apierror.New(apierror.Busy, "the call ended while the executor was capturing its limit of %d directories", maxConcurrentCaptures)
		}
		defer s.captures.Release(1)
		return capture(ctx)
	}
	return func(ctx context.Context) (result *snapshot.Capture, _ error) {
		err := memorylimit.GetHeap().RetryInTurn(ctx, func() (err error) { result, err = attempt(ctx); return err })
		return result, err
	}
}

// Rebase builds a second instance and swaps it in. Both records exist during the swap, so that after a crash the backend's state decides.
func (s *service) Rebase(ctx context.Context, request *pb.RebaseRequest) (*pb.RebaseResponse, error) {
	if err := environment.CheckCaller(getCaller(ctx)); err != nil {
		return nil, err
	}
	requestErr := cmp.Or(workspaceapi.ValidateMergeMode(request.GetMerge()),
		workspaceapi.NormalizeSelection(request.GetOurs()), workspaceapi.NormalizeSelection(request.GetTheirs()))
	if _, ok := pb.Deletions_name[int32(request.GetDeletions())]; !ok {
		requestErr = apierror.New(apierror.InvalidArgument, "deletions value %d is unknown", request.GetDeletions())
	}
	if err := cmp.Or(requestErr, s.store.CheckSpace(0)); err != nil {
		return nil, err
	}
	m, err := s.acquireResolved(ctx, request.GetDirectory())
	if err != nil {
		return nil, err
	}
	defer m.release()
	if err := s.recoverMount(ctx, m); err != nil {
		return nil, err
	}
	if err := m.commitState.CheckRebase(ctx); err != nil {
		return nil, err
	}
	if err := s.passFence(m, commitfsm.FenceRequest{AcceptsTornFiles: request.GetAcceptTornFiles()}); err != nil {
		return nil, err
	}
	return s.rebaseWithReads(ctx, m, func() (*pb.RebaseResponse, error) { return s.rebaseMount(ctx, request, m) })
}

func (s *service) rebaseMount(ctx context.Context, request *pb.RebaseRequest, m *mountEntry) (_ *pb.RebaseResponse, err error) {
	if request.GetLive() {
		response, err := s.rebaseLive(ctx, request, m)
		return response, s.recordFenceReason(m, err)
	}
	record := proto.CloneOf(m.record)
	record.Attachment = ""      // The backend records that of the next instance.
	record.InheritedDamage = "" // PlanRebase refuses the changes that it concerns.
	if record.HasReadFailed, err = s.findReadFailure(ctx, m.record); err != nil {
		return nil, err
	}
	next, err := s.openInstance(ctx, record, &pb.OpenMount{Workspace: record.GetWorkspace().GetName(), WorkspaceId: record.GetWorkspace().GetId()})
	if err != nil {
		return nil, err
	}
	skipped, err := s.swapInstance(ctx, request, m, next)
	if err != nil {
		s.closeInstance(next)
		return nil, s.recordFenceReason(m, err)
	}
	next.takeOverReads(m.instance)
	s.closeInstance(m.instance)
	m.instance = next
	return &pb.RebaseResponse{Generation: record.GetGeneration(), GenerationId: record.GetGenerationId(), Skipped: skipped}, nil
}

func (s *service) swapInstance(ctx context.Context, request *pb.RebaseRequest, m *mountEntry, next *instance) ([]*pb.SkippedPath, error) {
	// The new pin may be the first sign of a loss. A leader of the previous release reports no epoch with it.
	mustQuery := !bytes.Equal(next.record.GetClusterEpoch(), m.record.GetClusterEpoch()) || !m.cell.GetStorage().IsActive(format.StateVersion4)
	if err := cmp.Or(s.checkHistory(ctx, m.instance, mustQuery), s.passFence(m, commitfsm.FenceRequest{})); err != nil {
		return nil, err
	}
	capture, err := flushCapture(s.limitCapture(func(ctx context.Context) (*snapshot.Capture, error) {
		// Excluded paths are carried over too.
		return m.snapshot.Capture(ctx, snapshot.CaptureOptions{Saved: m.commitState.AddCaptureOptions(snapshot.CaptureOptions{}).Saved})
	}))(ctx)
	if err != nil {
		return nil, err
	}
	defer capture.Close()
	if ctx.Value(mountSocketKey{}) != nil {
		if err := m.commitState.CheckRunPreconditions(ctx, capture); err != nil {
			return nil, err
		}
	}
	plan, err := m.commitState.PlanRebase(ctx, request, capture, next.commitState)
	if err != nil {
		return nil, err
	}
	defer plan.Close()
	if err := s.store.Add(next.id, next.record); err != nil {
		return nil, err
	}
	if err := next.commitState.KeepRequests(m.commitState, plan); err != nil {
		return nil, err
	}
	if err := next.commitState.KeepReplacements(plan); err != nil {
		return nil, err
	}
	if err := next.commitState.StoreCopyGroups(m.commitState.GetCopyGroups()); err != nil {
		return nil, err
	}
	storeTimes, err := m.commitState.PlanRebaseTimes(ctx, plan, capture, next.commitState)
	if err != nil {
		return nil, err
	}
	if err := s.storeExemptions(next, plan.Changes, capture.CountExemptFiles(m.view.Tree(), m.record.GetExemptFiles())); err != nil {
		return nil, err
	}
	spec := s.newSpec(next)
	// The new times are stored while the backend writes them to the files. Both precede the swap.
	var storing errgroup.Group
	storing.Go(storeTimes)
	defer storing.Wait() //nolint:errcheck // CheckReplaced reports the error, unless an earlier one ends the rebase.
	spec.Changes, spec.ReadChunk, spec.Replaces = plan.Changes, plan.ReadChunk, m.snapshot
	spec.Layouts = capture.ListFileLayouts(plan.Changes)
	spec.CheckReplaced = func(final *snapshot.Capture) error {
		for before, after := range manifest.Diff(capture.Tree, final.Tree) {
			if !before.HasSameContent(after) || after.Kind != manifest.Directory {
				return apierror.New(apierror.Busy, "%q changed during the rebase", after.Path)
			}
		}
		if hasFailed, err := s.findReadFailure(ctx, m.record); err != nil || hasFailed != next.record.GetHasReadFailed() {
			return cmp.Or[error](err, apierror.New(apierror.Busy, "a read of %q failed during the rebase", m.Directory))
		}
		return cmp.Or(storing.Wait(), next.checkCopiedBytes())
	}
	if err := s.mountSnapshot(ctx, next, spec); err != nil {
		return nil, err
	}
	// The rebase is complete, so a failure must not be reported as one that left the mount as it was.
	if err := propagateToCaller(ctx, m.Directory); err != nil {
		slog.Warn("the caller of a rebase still sees the previous snapshot, read-only", "directory", m.Directory, "error", err)
	}
	return plan.Skipped, nil
}

func (s *service) HoldReservation(ctx context.Context, request *pb.HoldReservationRequest, stream *connect.ServerStream[pb.HoldReservationResponse]) error {
	if err := workspaceapi.NormalizePaths(request.GetPaths()); err != nil {
		return err
	}
	workspace, err := s.GetWorkspace(ctx, request.GetWorkspace())
	if err != nil {
		return err
	}
	cell, err := s.FindByID(workspace.GetId())
	if err != nil {
		return err
	}
	paths := request.GetPaths()
	reservation, _, err := cell.GetWriter().Reserve(ctx, &pb.ReserveRequest{
		Read: &pb.ReadEntriesRequest{WorkspaceId: workspace.GetId(), Paths: paths[:min(len(paths), writeback.MaxReservedPaths)]},
		Kind: pb.ReservationKind_RESERVATION_KIND_RERUN,
	})
	if err != nil {
		return err
	}
	defer reservation.Release()
	if err := stream.Send(&pb.HoldReservationResponse{ReservationId: reservation.ID.Bytes()}); err != nil {
		return err
	}
	<-reservation.Done()
	return nil
}
