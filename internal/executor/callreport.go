package executor

import (
	"context"
	"log/slog"

	"connectrpc.com/connect"

	"github.com/quillfern/snapws/internal/executor/calltable"
	"github.com/quillfern/snapws/internal/executor/workspaceapi"
	"github.com/quillfern/snapws/internal/platform/progress"
	"github.com/quillfern/snapws/proto/pb"
	"github.com/quillfern/snapws/proto/pb/pbconnect"
)

// reportRunCalls is the interceptor that describes the mounts and commits of runs for the log, and gives their results timings.
func (s *service) reportRunCalls(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		response, err := next(ctx, request)
		tracker := progress.From(ctx)
		switch message := request.Any().(type) {
		case *pb.MountRequest:
			tracker.Describe(slog.String("workspace", message.GetWorkspace()),
				calltable.GroupValues("labels", message.GetLabels()), slog.String("request_key", message.GetRequestKey()))
			if err == nil {
				info := response.Any().(*pb.MountInfo)
				info.Timings = tracker.GetTimings()
				tracker.Describe(slog.Uint64("generation", info.GetGeneration()))
				tracker.Describe(describeUsage(s.findStatus(ctx, info.GetDirectory()))...)
			}
		case *pb.CommitRequest:
			if err == nil && request.Spec().Procedure == pbconnect.ExecutorServiceBeginCommitProcedure {
				break // The Commit that follows is logged.
			}
			status := s.findStatus(ctx, message.GetDirectory())
			tracker.Describe(slog.String("workspace", status.record.GetWorkspace().GetName()), calltable.GroupValues("labels", status.record.GetLabels()))
			tracker.Describe(slog.String("request_key", message.GetRequestKey()))
			tracker.Describe(describeUsage(status)...)
			if err == nil {
				return connect.NewResponse(workspaceapi.FinishCommitReport(ctx, response.Any().(*pb.CommitResponse))), nil
			}
		}
		return response, err
	}
}

// findStatus returns the zero value if there is no mount at directory.
func (s *service) findStatus(ctx context.Context, directory []byte) mountStatus {
	if m, err := s.mounts.find(directory, getCaller(ctx)); err == nil {
		if status := m.status.Load(); status != nil {
			return *status
		}
	}
	return mountStatus{}
}

// describeUsage names a mount, and says what has been fetched for it so far.
func describeUsage(status mountStatus) []slog.Attr {
	if status.view == nil {
		return nil
	}
	usage := status.view.GetUsage()
	return []slog.Attr{
		slog.String("mount_id", status.record.GetPublicId()), slog.Float64("read_wait_ms", progress.ToMilliseconds(usage.ReadWait)),
		slog.Group("fetched_bytes", "storage", usage.StorageBytes, "peer", usage.PeerBytes, "manifest", usage.ManifestBytes),
	}
}
