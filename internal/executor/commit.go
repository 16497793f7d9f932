package executor

import (
	"cmp"
	"context"
	"log/slog"
	"path"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/executor/environment"
	"github.com/quillfern/snapws/internal/executor/snapshot"
	"github.com/quillfern/snapws/internal/executor/writeback"
	"github.com/quillfern/snapws/internal/format/manifest"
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
	} else if err := s.adoptRecords(ctx, m); err != nil {
		slog.Debug("the next commit adopts the recorded requests", "error", err)
	}
	capture, err := s.newCaptureFunc(m, snapshot.CaptureOptions{AllowOpenFiles: true, SinglePass: true})(ctx)
	if err != nil {
		return nil, err
	}
	defer capture.Close()
	changes, skipped, err := m.commitState.ListChanges(ctx, capture)
	changes, info := m.commitState.AddTouches(ctx, changes, capture), s.describeMount(m.getStatus())
	return &pb.GetStatusResponse{Generation: info.GetGeneration(), Changes: changes, Skipped: skipped, Problem: info.GetProblem()}, err
}

func (s *service) Commit(ctx context.Context, request *pb.CommitRequest) (*pb.CommitResponse, error) {
	if err := validateCommit(request); err != nil {
		return nil, err
	}
	found, err := s.mounts.find(request.GetDirectory(), getCaller(ctx))
	if err != nil {
		return nil, err
	}
	found.commitCallCount.Add(1)
	defer found.commitCallCount.Add(-1)
	m, err := s.acquireForCommit(ctx, found)
	if err != nil {
		return nil, err
	}
	isLockHandedOver := false
	defer func() {
		if !isLockHandedOver {
			m.release()
		}
	}()
	recoveryErr := s.recoverRequests(ctx, m)
	if m.isRemoved {
		return nil, recoveryErr
	}
	if err := m.commitState.ReopenLostOutcome(ctx); err != nil {
		return nil, apierror.New(apierror.OutcomeUnknown, "storage may have lost the last commit of %q (%w); repeat the same commit", m.directory, err)
	}
	if recoveryErr == nil && m.checkReported() != nil {
		recoveryErr = m.checkInPlace() // A repeat gets its result although nothing can be captured.
	}
	isUnchanged := func() bool {
		options := snapshot.CaptureOptions{AllowOpenFiles: request.GetAllowOpenFiles()}
		return recoveryErr == nil && m.isUnchanged(ctx, s.newCaptureFunc(m, options, request.GetPaths()...))
	}
	answer := m.commitState.AnswerCommit(ctx, request, recoveryErr, isUnchanged, func(request *pb.CommitRequest) (*pb.CommitResponse, error) {
		if recoveryErr != nil {
			return nil, recoveryErr
		}
		return s.executeCommit(ctx, m, request)
	})
	isLockHandedOver = m.settleAnswer(ctx, request.GetAcknowledgementId(), &answer)
	return answer.Response, answer.Err
}

// executeCommit saves an acquired and recovered mount.
func (s *service) executeCommit(ctx context.Context, m *mount, request *pb.CommitRequest) (*pb.CommitResponse, error) {
	if request.GetAuthor() == "" {
		request.Author = s.getAuthor(ctx)
	}
	options := snapshot.CaptureOptions{AllowOpenFiles: request.GetAllowOpenFiles(), ConfirmTornFiles: request.GetAcceptTornFiles()}
	capture := s.newCaptureFunc(m, options, request.GetPaths()...)
	if request.GetToFork() != "" {
		return m.commitState.CommitToFork(ctx, request, flushIfPossible(capture))
	}
	response, err := m.commitState.Commit(ctx, request, s.refuseAfterReadFailure(m, flushCapture(capture)))
	if err == nil && !response.GetChanged() {
		err = m.confirmUnchanged(ctx)
	}
	if earlier := m.commitState.GetUnreportedResponse(); earlier != nil && request.GetRequestKey() == "" && apierror.HasCode(err, apierror.BaseReadFailed) {
		// Without a later change this repeats a commit that was captured before the failure, and applied.
		if m.isUnchanged(ctx, capture) {
			return earlier, nil
		}
	}
	return response, err
}

// isUnchanged reports whether an acquired mount is known to have no unsaved change.
func (m *mount) isUnchanged(ctx context.Context, captureMount writeback.CaptureFunc) bool {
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

func validateCommit(request *pb.CommitRequest) error {
	if length := len(request.GetMessage()); length > manifest.MaxMessageBytes {
		return apierror.New(apierror.LimitExceeded, "the message has %d bytes, and the limit is %d", length, manifest.MaxMessageBytes)
	}
	if slices.ContainsFunc(request.GetPaths(), func(path []byte) bool { return len(path) == 0 }) {
		return apierror.New(apierror.InvalidArgument, "a path to commit is empty; \".\" names the whole mount")
	}
	if _, ok := pb.ReplayedChanges_name[int32(request.GetReplayedChanges())]; !ok {
		return apierror.New(apierror.InvalidArgument, "replayed_changes is %d, which is unknown", request.GetReplayedChanges())
	}
	if request.GetToFork() == "" {
		return cmp.Or(validateMergeMode(request.GetMerge()), normalizePreconditions(request.GetRequireUnchanged()), normalizeSelection(request.GetPaths()))
	}
	if len(request.GetPaths()) > 0 {
		return apierror.New(apierror.InvalidArgument, "a commit to a fork saves the whole mount, so it takes no paths")
	}
	if request.GetMerge() != pb.MergeMode_MERGE_MODE_NONE || request.GetRequireHead() || len(request.GetRequireUnchanged()) > 0 {
		return apierror.New(apierror.InvalidArgument, "a commit to a fork cannot conflict, so it takes no merge mode and no preconditions")
	}
	return manifest.ValidateName("workspace", request.GetToFork())
}

func validateMergeMode(mode pb.MergeMode) error {
	if _, ok := pb.MergeMode_name[int32(mode)]; !ok {
		return apierror.New(apierror.InvalidArgument, "merge mode %d is unknown", mode)
	}
	return nil
}

// normalizePaths validates paths and cleans them in place. The root, "" or ".", becomes empty.
func normalizePaths(paths [][]byte) error {
	for index, original := range paths {
		cleaned := path.Clean(string(original))
		if cleaned == "." {
			cleaned = ""
		} else if err := manifest.ValidatePath(cleaned); err != nil {
			return err
		}
		paths[index] = []byte(cleaned)
	}
	return nil
}

// normalizeSelection is normalizePaths, but refuses an empty path, which an unset variable gives.
func normalizeSelection(paths [][]byte) error {
	if slices.ContainsFunc(paths, func(path []byte) bool { return len(path) == 0 }) {
		return apierror.New(apierror.InvalidArgument, `a path is empty; "." selects the whole mount`)
	}
	return normalizePaths(paths)
}

// normalizePreconditions is normalizePaths, but keeps a path with "..", whose meaning depends on the symbolic links before it.
func normalizePreconditions(paths [][]byte) error {
	for index, original := range paths {
		if err := normalizePaths(paths[index : index+1]); err != nil {
			return err
		}
		if slices.Contains(strings.Split(string(original), "/"), "..") {
			paths[index] = original
		}
	}
	return nil
}

// newCaptureFunc returns the function that captures an acquired mount, without its excluded paths. If paths are given, it selects only those.
func (s *service) newCaptureFunc(m *mount, options snapshot.CaptureOptions, paths ...[]byte) writeback.CaptureFunc {
	return s.limitCapture(func(ctx context.Context) (*snapshot.Capture, error) {
		return m.commitState.CapturePaths(ctx, s.selectCapturedMount(m, options), options, paths)
	})
}

// limitCapture makes capture wait while maxConcurrentCaptures others are scanning.
func (s *service) limitCapture(capture writeback.CaptureFunc) writeback.CaptureFunc {
	return func(ctx context.Context) (*snapshot.Capture, error) {
		if err := s.captures.Acquire(ctx, 1); err != nil {
			return nil, apierror.New(apierror.Busy, "the call ended while the executor was capturing its limit of %d directories", maxConcurrentCaptures)
		}
		defer s.captures.Release(1)
		return capture(ctx)
	}
}

// Rebase builds a second instance and swaps it in. Both records exist during the swap, so that after a crash the backend's state decides.
func (s *service) Rebase(ctx context.Context, request *pb.RebaseRequest) (*pb.RebaseResponse, error) {
	if err := environment.CheckCaller(getCaller(ctx)); err != nil {
		return nil, err
	}
	requestErr := cmp.Or(validateMergeMode(request.GetMerge()), normalizeSelection(request.GetOurs()), normalizeSelection(request.GetTheirs()))
	if err := cmp.Or(requestErr, s.store.CheckSpace(0)); err != nil {
		return nil, err
	}
	m, err := s.acquireResolved(ctx, request.GetDirectory())
	if err != nil {
		return nil, err
	}
	defer m.release()
	if err := s.recoverRequests(ctx, m); err != nil {
		return nil, err
	}
	if request.GetLive() {
		return s.rebaseLive(ctx, request, m)
	}
	record := proto.CloneOf(m.record)
	record.InheritedDamage = "" // PlanRebase refuses the changes that it concerns.
	record.CommittedPathHashes = m.commitState.ListCommittedPathHashes()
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
		return nil, err
	}
	s.closeInstance(m.instance)
	m.instance = next
	return &pb.RebaseResponse{Generation: record.GetGeneration(), Skipped: skipped}, nil
}

func (s *service) swapInstance(ctx context.Context, request *pb.RebaseRequest, m *mount, next *instance) ([]*pb.SkippedPath, error) {
	capture, err := flushCapture(s.limitCapture(func(ctx context.Context) (*snapshot.Capture, error) {
		// Excluded paths are carried over too.
		return m.snapshot.Capture(ctx, snapshot.CaptureOptions{Saved: m.commitState.AddCaptureOptions(snapshot.CaptureOptions{}).Saved})
	}))(ctx)
	if err != nil {
		return nil, err
	}
	defer capture.Close()
	plan, err := m.commitState.PlanRebase(ctx, request, capture, next.commitState)
	if err != nil {
		return nil, err
	}
	defer plan.Close()
	exempt := capture.CountExemptFiles(m.view.Tree(), m.record.GetExemptFiles())
	next.record.MovedBytes, next.record.ExemptFiles = snapshot.CountMovedBytes(next.view.Tree(), plan.Changes, exempt)
	if err := s.store.Add(next.id, next.record); err != nil {
		return nil, err
	}
	if err := m.commitState.ReopenLostOutcome(ctx); err != nil {
		return nil, err
	}
	if err := next.commitState.KeepLastCommit(ctx, m.commitState); err != nil {
		return nil, err
	}
	if err := next.commitState.KeepRequests(m.commitState, plan); err != nil {
		return nil, err
	}
	if err := next.commitState.KeepReplacements(plan); err != nil {
		return nil, err
	}
	if err := next.commitState.KeepChangeSets(m.commitState, plan); err != nil {
		return nil, err
	}
	storeTimes, err := m.commitState.PlanRebaseTimes(ctx, plan, capture, next.commitState)
	if err != nil {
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
			return cmp.Or[error](err, apierror.New(apierror.Busy, "a read of %q failed during the rebase", m.directory))
		}
		return cmp.Or(storing.Wait(), next.checkCopiedBytes())
	}
	if err := s.mountSnapshot(ctx, next, spec); err != nil {
		return nil, err
	}
	// The rebase is complete, so a failure must not be reported as one that left the mount as it was.
	if err := next.commitState.RecordFileIDs(context.WithoutCancel(ctx), plan.Changes, s.newSinglePassCapture(next)); err != nil {
		slog.Warn("only their content identifies the changed files of a rebased mount after a move", "directory", m.directory, "error", err)
	}
	return plan.Skipped, nil
}

func (s *service) HoldReservation(ctx context.Context, request *pb.HoldReservationRequest, stream *connect.ServerStream[pb.HoldReservationResponse]) error {
	if err := normalizePaths(request.GetPaths()); err != nil {
		return err
	}
	workspace, err := s.getWorkspace(ctx, request.GetWorkspace())
	if err != nil {
		return err
	}
	paths := request.GetPaths()
	reservation, _, err := s.writer.Reserve(ctx, &pb.ReserveRequest{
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
