package executor

import (
	"cmp"
	"context"
	"time"
	"unicode/utf8"

	"connectrpc.com/connect"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/cluster/transport"
	"github.com/quillfern/snapws/internal/executor/calltable"
	"github.com/quillfern/snapws/internal/executor/snapshot"
	"github.com/quillfern/snapws/proto/pb"
)

const (
	// maxCanceledCalls bounds the IDs that are remembered, each for as long as a call of Mount can be overtaken by its cancellation.
	maxCanceledCalls = 4 * calltable.MaxConcurrentCalls
	maxCallIDBytes   = 128
	// cancelTimeout bounds the removal of a mount, which goes on if the caller leaves.
	cancelTimeout = time.Minute
)

// CancelMount records the call's ID and then looks for its mount, and Mount adds its mount and then looks for the ID. So one of them sees the other.
func (s *service) CancelMount(ctx context.Context, request *pb.CancelMountRequest) (*pb.UnmountResponse, error) {
	callID := request.GetRequestId()
	if callID == "" || len(callID) > maxCallIDBytes {
		return nil, apierror.New(apierror.InvalidArgument, "request_id has %d bytes, expected 1 to %d", len(callID), maxCallIDBytes)
	}
	s.mounts.canceledCalls.Add(callID, struct{}{})
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), cancelTimeout)
	defer cancel()
	m, err := s.mounts.find(request.GetDirectory(), getCaller(ctx))
	if err != nil {
		return &pb.UnmountResponse{}, nil //nolint:nilerr // The call cannot have mounted there either.
	}
	if status := m.status.Load(); status != nil {
		if isCancelable, err := s.isCancelable(ctx, status.record, callID); !isCancelable {
			return &pb.UnmountResponse{}, err
		}
	}
	if err := m.acquire(ctx); err != nil {
		return nil, err
	}
	defer m.release()
	if m.IsRemoved() {
		return &pb.UnmountResponse{}, nil
	}
	defer m.BeginEnding()()
	if isCancelable, err := s.isCancelable(ctx, m.record, callID); !isCancelable {
		return &pb.UnmountResponse{}, err
	}
	if err := cmp.Or(m.commitState.WithdrawPending(ctx), m.checkReported()); err != nil {
		return nil, err
	}
	return &pb.UnmountResponse{}, s.endMount(ctx, m, func(capture *snapshot.Capture) error { return m.checkSaved(ctx, capture) })
}

// isCancelable reports whether the call with callID made the mount of record, and no repeat has claimed it.
func (s *service) isCancelable(ctx context.Context, record *pb.LocalMount, callID string) (bool, error) {
	if record.GetCallId() != callID || !mayUse(ctx, record) {
		return false, nil
	}
	isClaimed, err := s.store.HasClaim(record.GetPublicId())
	return !isClaimed && err == nil, err
}

type callerContextKey struct{}

// admitAbandonedCleanup is the innermost interceptor. It hides the caller's disconnection from Connect, which would then not call the handler.
// A client leaves such calls in the socket of an executor that is paused or slow.
func admitAbandonedCleanup(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		switch message := request.Any().(type) {
		case *pb.CancelMountRequest, *pb.AcknowledgeCommitRequest:
		case *pb.UnmountRequest:
			if !outlivesCaller(message) {
				return next(ctx, request)
			}
		case *pb.RenewRequest:
			if !removesTTL(message) {
				return next(ctx, request)
			}
		default:
			return next(ctx, request)
		}
		return next(context.WithValue(context.WithoutCancel(ctx), callerContextKey{}, ctx), request)
	}
}

// getCallerContext undoes admitAbandonedCleanup.
func getCallerContext(ctx context.Context) context.Context {
	if original, ok := ctx.Value(callerContextKey{}).(context.Context); ok {
		return original
	}
	return ctx
}

// outlivesCaller reports whether request loses no changes, or only those of the mount that a run has given up.
func outlivesCaller(request *pb.UnmountRequest) bool {
	return !request.GetDiscard() || request.GetMountId() != "" && !request.GetUnlessRenewed()
}

// detachFromCaller returns a context that ends at the call's deadline, when the executor stops, or cancelTimeout after the caller has left.
func (s *service) detachFromCaller(ctx context.Context) (context.Context, context.CancelFunc) {
	detached, cancel := context.WithCancel(context.WithoutCancel(ctx))
	cancelDeadline := func() {}
	if deadline, ok := ctx.Deadline(); ok {
		detached, cancelDeadline = context.WithDeadline(detached, deadline)
	}
	stopTimer := context.AfterFunc(ctx, func() { time.AfterFunc(cancelTimeout, cancel) })
	stopShutdown := context.AfterFunc(s.lifetime, cancel)
	return detached, func() { stopTimer(); stopShutdown(); cancelDeadline(); cancel() }
}

// checkNotCanceled is called once the mount of record is in the table.
func (s *service) checkNotCanceled(record *pb.LocalMount) error {
	if s.mounts.canceledCalls.Contains(record.GetCallId()) {
		return apierror.New(apierror.Unavailable, "nothing was mounted at %q: %w", record.GetDirectory(), calltable.ErrCanceled)
	}
	return nil
}

// getCallID returns the call's request ID, or "" if CancelMount would not accept it.
func getCallID(ctx context.Context) string {
	if callID := transport.GetRequestID(ctx); len(callID) <= maxCallIDBytes && utf8.ValidString(callID) {
		return callID
	}
	return ""
}
