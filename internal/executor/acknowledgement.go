package executor

import (
	"context"
	"errors"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/executor/writeback"
	"github.com/quillfern/snapws/proto/pb"
)

// acknowledgementLockTimeout is how long a commit keeps its mount acquired for the acknowledgement of its answer.
// A concurrent commit would otherwise take the answer for one that was lost, and report it as its own.
const acknowledgementLockTimeout = 2 * time.Second

var errNotAwaited = apierror.New(apierror.NotFound, "acknowledgement_id is not that of the mount's last answer since the executor started")

// An awaitedAcknowledgement stands for the last answer of Commit on a mount, until the next Commit or its acknowledgement.
type awaitedAcknowledgement struct {
	id string
	// refusalID is id if the answer was an error, or else empty.
	refusalID string
	// holdsLock is true while the mount stays acquired. Whoever clears it must release the mount.
	holdsLock atomic.Bool
}

// acquireForCommit is acquireResolved for Commit, which applies a pending commit and does not withdraw it. found is the mount that counts this call.
func (s *service) acquireForCommit(ctx context.Context, found *mount) (*mount, error) {
	m, err := s.acquireMount(ctx, []byte(found.directory))
	if apierror.HasCode(err, apierror.Busy) && found.mayHaveUnreportedCommit() {
		return nil, apierror.New(apierror.OutcomeUnknown, "an earlier commit may be applied, and %w", err)
	} else if err != nil {
		return nil, err
	}
	if errors.Is(ctx.Err(), context.Canceled) {
		// Its caller may have repeated it and gone on, and must not find it as an open request.
		m.release()
		return nil, apierror.New(apierror.OutcomeUnknown, "the caller left before the commit of %q began", m.directory)
	}
	m.awaited.Store(nil)
	if err := m.commitState.ResolvePending(ctx); err != nil {
		m.release()
		return nil, err
	}
	return m, nil
}

// mayHaveUnreportedCommit is for a call of Commit that does not hold the lock.
func (m *mount) mayHaveUnreportedCommit() bool {
	status := m.status.Load()
	return m.commitCallCount.Load() > 1 || m.awaited.Load() != nil || status != nil && status.unreported != nil
}

// settleAnswer arranges the acknowledgement of answer. If it returns true, that acknowledgement or its timeout releases the mount.
func (m *mount) settleAnswer(ctx context.Context, acknowledgementID string, answer *writeback.Answer) (isLockHandedOver bool) {
	isDisconnected := errors.Is(ctx.Err(), context.Canceled)
	switch {
	case !answer.NeedsAcknowledgement:
	case acknowledgementID != "":
		awaited := &awaitedAcknowledgement{id: acknowledgementID}
		if answer.Err != nil {
			awaited.refusalID = acknowledgementID
		}
		awaited.holdsLock.Store(!isDisconnected)
		if m.awaited.Store(awaited); answer.Err == nil {
			answer.Response.NeedsAcknowledgement = true
		} else {
			marked := apierror.From(answer.Err)
			marked.NeedsAcknowledgement, answer.Err = true, marked
		}
		if !isDisconnected {
			time.AfterFunc(acknowledgementLockTimeout, func() {
				if awaited.holdsLock.Swap(false) {
					m.release()
				}
			})
		}
		return !isDisconnected
	case isDisconnected || ctx.Err() != nil && answer.Err == nil:
		// The caller cannot acknowledge, and may have stopped waiting.
		answer.Response, answer.Err = nil, apierror.New(apierror.OutcomeUnknown, "the result of the commit of %q came too late; repeat the same commit", m.directory)
	default:
		if err := m.commitState.Acknowledge(""); err != nil {
			slog.Warn("the next commit reports this one's result again", "directory", m.directory, "error", err)
		}
	}
	return false
}

// AcknowledgeCommit does not wait for the mount unless it names the last answer.
func (s *service) AcknowledgeCommit(ctx context.Context, request *pb.AcknowledgeCommitRequest) (*pb.AcknowledgeCommitResponse, error) {
	m, err := s.mounts.find(request.GetDirectory(), getCaller(ctx))
	if err != nil {
		return nil, err
	}
	awaited := m.awaited.Load()
	if awaited == nil || awaited.id != request.GetAcknowledgementId() {
		return nil, errNotAwaited
	}
	if !awaited.holdsLock.Swap(false) {
		if ctx = getCallerContext(ctx); awaited.refusalID == "" { // The caller keeps a result, also if it gets no reply to this call.
			var cancel context.CancelFunc
			ctx, cancel = s.detachFromCaller(ctx)
			defer cancel()
		}
		if err := m.acquire(ctx); err != nil {
			return nil, err
		}
	}
	defer m.release()
	if m.isRemoved || !m.awaited.CompareAndSwap(awaited, nil) {
		return nil, errNotAwaited
	}
	return &pb.AcknowledgeCommitResponse{}, m.commitState.Acknowledge(awaited.refusalID)
}

// revokeAcknowledgement undoes the acknowledgement of a refusal on an acquired mount, or keeps one that is still in transit from taking effect.
func (m *mount) revokeAcknowledgement(refusalID string) error {
	if awaited := m.awaited.Load(); awaited != nil && awaited.refusalID == refusalID {
		m.awaited.Store(nil)
	}
	return m.commitState.RevokeAcknowledgement(refusalID)
}

// checkReported refuses to end an acquired mount whose applied commit no caller knows of.
func (m *mount) checkReported() error {
	if commit := m.commitState.DescribeUnreported(); commit.GetGeneration() != 0 {
		return apierror.New(apierror.OutcomeUnknown, "no caller has received the result of the last commit of %q; repeat that commit, or run `snapws unmount`",
			m.directory)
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
