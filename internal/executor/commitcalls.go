package executor

import (
	"context"
	"errors"
	"log/slog"

	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/executor/commitfsm"
	"github.com/quillfern/snapws/internal/executor/snapshot"
	"github.com/quillfern/snapws/internal/executor/workspaceapi"
	"github.com/quillfern/snapws/internal/executor/writeback"
	"github.com/quillfern/snapws/proto/pb"
)

// This file has the calls of the commit protocol (package commitfsm). The acknowledgement_id of a request is its ticket.

const maxTicketBytes = 128

func (s *service) BeginCommit(ctx context.Context, request *pb.CommitRequest) (*pb.BeginCommitResponse, error) {
	ticket := request.GetAcknowledgementId()
	if ticket == "" {
		return nil, apierror.New(apierror.InvalidArgument, "acknowledgement_id is empty, expected the random ID that Commit will have")
	}
	m, release, err := s.acquireForCommit(ctx, commitfsm.Call{Request: request, StoresOnly: true})
	if err != nil {
		return nil, err
	}
	defer release()
	if reply := s.handleCall(ctx, m, commitfsm.Call{Request: request, StoresOnly: true}); reply.Err != nil {
		return nil, m.awaitAcknowledgement(ctx, ticket, reply).Err
	}
	if !errors.Is(ctx.Err(), context.Canceled) {
		m.Lock.Reserve(ticket)
	} else {
		_ = m.commitState.Cancel(ctx, ticket) // The caller has reported unavailable. After a failure the next commit inherits its options.
	}
	return &pb.BeginCommitResponse{MountId: m.record.GetPublicId()}, nil
}

func (s *service) Commit(ctx context.Context, request *pb.CommitRequest) (*pb.CommitResponse, error) {
	m, release, err := s.acquireForCommit(ctx, commitfsm.Call{Request: request})
	if err != nil {
		return nil, err
	}
	defer release()
	reply := m.awaitAcknowledgement(ctx, request.GetAcknowledgementId(), s.handleCall(ctx, m, commitfsm.Call{Request: request}))
	if apierror.HasCode(reply.Err, apierror.Conflict) {
		conflict := apierror.From(reply.Err)
		conflict.UnkeyedGeneration, reply.Err = m.commitState.GetUnkeyedGeneration(), conflict
	}
	return reply.Response, reply.Err
}

// acquireForCommit validates the request of call, and acquires its mount. It leaves a pending commit to the protocol, which applies it.
func (s *service) acquireForCommit(ctx context.Context, call commitfsm.Call) (_ *mountEntry, release func(), _ error) {
	request := call.Request
	if length := len(request.GetAcknowledgementId()); length > maxTicketBytes {
		return nil, nil, apierror.New(apierror.InvalidArgument, "acknowledgement_id has %d bytes, and the limit is %d", length, maxTicketBytes)
	}
	if err := workspaceapi.ValidateCommit(request); err != nil {
		return nil, nil, err
	}
	m, err := s.mounts.find(request.GetDirectory(), getCaller(ctx))
	if err != nil {
		return nil, nil, err
	}
	m.commitCallCount.Add(1)
	if err = m.acquireAsCaller(ctx, request.GetAcknowledgementId()); err == nil {
		if !errors.Is(ctx.Err(), context.Canceled) {
			return m, func() { m.release(); m.commitCallCount.Add(-1) }, nil
		}
		m.release() // Its caller may have repeated it and gone on, and must not find it as an open request.
		err = apierror.New(apierror.OutcomeUnknown, "the caller left before the commit of %q began", m.Directory)
	}
	hasOtherCall, protocol := m.commitCallCount.Add(-1) > 0, m.getPublishedProtocol()
	if apierror.HasCode(err, apierror.Busy) && (hasOtherCall || protocol.Phase() != commitfsm.Idle) {
		err = apierror.New(apierror.OutcomeUnknown, "an earlier commit may be applied, and %w", err)
	}
	if call.StoresOnly {
		err = protocol.ClassifyUnstored(request, err)
	}
	return nil, nil, err
}

// getPublishedProtocol returns the state of the commit protocol when the mount was last released.
func (m *mountEntry) getPublishedProtocol() commitfsm.State {
	if status := m.status.Load(); status != nil {
		return status.protocol
	}
	return commitfsm.State{}
}

// handleCall passes call to the protocol of an acquired mount.
func (s *service) handleCall(ctx context.Context, m *mountEntry, call commitfsm.Call) commitfsm.Reply {
	if len(m.alternatives) > 0 { // Only the recovery of an interrupted rebase determines the mount's commit state.
		if err := s.recoverMount(ctx, m); m.IsRemoved() {
			return commitfsm.Reply{Err: err}
		}
	}
	outcomeErr, err := s.checkOutcome(ctx, m, call.Request)
	if err != nil {
		return commitfsm.Reply{Err: err}
	}
	var captureErr error
	commitState := m.commitState
	if err := commitState.AddRequestedOverrides(call.Request); err != nil {
		slog.Warn("the --save paths of a commit do not count as unsaved if it fails", "directory", m.Directory, "error", err)
	}
	return commitState.HandleCall(ctx, call, writeback.MountAccess{
		OutcomeErr: outcomeErr, Capture: s.newCaptureFunc(m, snapshot.CaptureOptions{AllowOpenFiles: true, SinglePass: true}),
		Recover: func() (error, error) {
			if captureErr = s.recoverMount(ctx, m); m.IsRemoved() {
				return nil, captureErr
			} else if m.commitState != commitState {
				return nil, apierror.New(apierror.OutcomeUnknown, "%q was recovered from an interrupted rebase during this call; repeat it", m.Directory)
			}
			if captureErr == nil && m.checkReported() != nil {
				captureErr = m.checkInPlace() // A repeat gets its result although nothing can be captured.
			}
			return captureErr, nil
		},
		ReadFence: func(read commitfsm.ReadFence) commitfsm.FenceRead {
			if m.isSavedWithoutBase(call.Request, captureErr) {
				return commitfsm.FenceRead{Fence: m.getFence()}
			} else if captureErr != nil {
				return commitfsm.FenceRead{Err: captureErr}
			}
			previous := m.record
			err := s.checkHistory(ctx, m.instance, read.MustQueryEpoch)
			return commitfsm.FenceRead{Fence: m.getFence(), HasNewEpoch: m.record != previous, Err: err}
		},
		StoreFence: func(fence commitfsm.Fence) error { return s.storeFence(m.instance, fence) },
		Execute: func(request *pb.CommitRequest) commitfsm.Executed {
			response, err := s.executeCommit(ctx, m, request)
			return commitfsm.Executed{Response: response, Err: err, Fence: m.getFence()}
		},
	})
}

// awaitAcknowledgement returns reply as its caller gets it. The mount is reserved for that caller's acknowledgement,
// because a concurrent commit would take the reply for one that was lost, and report it as its own.
func (m *mountEntry) awaitAcknowledgement(ctx context.Context, ticket string, reply commitfsm.Reply) commitfsm.Reply {
	isDisconnected := errors.Is(ctx.Err(), context.Canceled)
	switch {
	case !reply.NeedsAcknowledgement:
	case ticket != "":
		if reply.Err == nil {
			reply.Response.NeedsAcknowledgement = true
		} else {
			marked := apierror.From(reply.Err)
			marked.NeedsAcknowledgement, reply.Err = true, marked
		}
		if !isDisconnected {
			m.Lock.Reserve(ticket)
		}
	case isDisconnected || ctx.Err() != nil && reply.Err == nil:
		// The caller cannot acknowledge, and may have stopped waiting.
		return commitfsm.Reply{Err: apierror.New(apierror.OutcomeUnknown, "the result of the commit of %q came too late; repeat the same commit", m.Directory)}
	default:
		if err := m.commitState.Acknowledge(ctx, ""); err != nil {
			slog.Warn("the next commit reports this one's result again", "directory", m.Directory, "error", err)
		}
	}
	return reply
}

// AcknowledgeCommit does not wait for the mount unless it names the last reply. It completes also if its caller leaves, who has that reply.
func (s *service) AcknowledgeCommit(ctx context.Context, request *pb.AcknowledgeCommitRequest) (*pb.AcknowledgeCommitResponse, error) {
	m, err := s.mounts.find(request.GetDirectory(), getCaller(ctx))
	if err != nil {
		return nil, err
	}
	ticket := request.GetAcknowledgementId()
	if ticket == "" || !m.getPublishedProtocol().HasTicket(ticket) {
		return nil, commitfsm.ErrUnknownTicket
	}
	ctx, cancel := s.detachFromCaller(getCallerContext(ctx))
	defer cancel()
	if err := m.acquireAsCaller(ctx, ticket); err != nil {
		return nil, err
	}
	defer m.release()
	return &pb.AcknowledgeCommitResponse{}, m.commitState.Acknowledge(ctx, ticket)
}

// CancelCommit completes also if its caller leaves.
func (s *service) CancelCommit(ctx context.Context, request *pb.AcknowledgeCommitRequest) (*pb.AcknowledgeCommitResponse, error) {
	m, err := s.mounts.find(request.GetDirectory(), getCaller(ctx))
	if err != nil {
		return nil, err
	}
	ticket := request.GetAcknowledgementId()
	if ticket == "" || len(ticket) > maxTicketBytes {
		return nil, commitfsm.ErrUnknownTicket
	}
	ctx, cancel := s.detachFromCaller(getCallerContext(ctx))
	defer cancel()
	if err := m.acquireAsCaller(ctx, ticket); err != nil {
		return nil, err
	}
	defer m.release()
	return &pb.AcknowledgeCommitResponse{}, m.commitState.Cancel(ctx, ticket)
}

func (s *service) AbortCommit(ctx context.Context, request *pb.AbortCommitRequest) (*pb.AbortCommitResponse, error) {
	m, err := s.acquireResolved(ctx, request.GetDirectory())
	if err != nil {
		return nil, err
	}
	defer m.release()
	if len(m.alternatives) > 0 {
		if err := s.recoverMount(ctx, m); err != nil {
			return nil, err
		}
	}
	aborted := m.commitState.DescribeUnacknowledged()
	return &pb.AbortCommitResponse{Aborted: aborted != nil, RequestKey: aborted.GetRequestKey()}, m.commitState.Abort(ctx)
}

// checkReported refuses to end an acquired mount whose applied commit no caller knows of.
func (m *mountEntry) checkReported() error {
	if commit := m.commitState.DescribeUnacknowledged(); commit.GetGeneration() != 0 {
		return apierror.New(apierror.OutcomeUnknown, "no caller has received the result of the last commit of %q; repeat that commit, or run `snapws unmount`",
			m.Directory)
	}
	return nil
}

// logUnreported records the result that ends with a mount, because the reply that carries it can be lost.
func logUnreported(directory string, commit *pb.UnreportedCommit) {
	if commit != nil {
		slog.Warn("a mount ended before a caller had received the result of its last commit", "directory", directory, "workspace", commit.GetWorkspace(),
			"request_key", commit.GetRequestKey(), "is_applied", commit.GetGeneration() != 0, "generation", commit.GetGeneration())
	}
}

// checkInPlace fails if the directory of a recovered mount is known not to show it any more.
func (m *mountEntry) checkInPlace() error {
	var status unix.Stat_t
	err := unix.Lstat(m.Directory, &status)
	if errors.Is(err, unix.ENOENT) || err == nil && !m.snapshot.OwnsDirectory(snapshot.FileID{Device: status.Dev, Inode: status.Ino}) {
		return (&snapshot.Target{Path: m.Directory}).NewMissingError()
	}
	return nil
}
