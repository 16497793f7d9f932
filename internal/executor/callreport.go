package executor

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"slices"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/platform/progress"
	"github.com/quillfern/snapws/proto/pb"
)

// reportRunCalls is the interceptor that describes the mounts and commits of runs for the log, and gives their results timings.
func (s *service) reportRunCalls(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		response, err := next(ctx, request)
		tracker := progress.From(ctx)
		switch message := request.Any().(type) {
		case *pb.MountRequest:
			tracker.Describe(slog.String("workspace", message.GetWorkspace()),
				groupValues("labels", message.GetLabels()), slog.String("request_key", message.GetRequestKey()))
			if err == nil {
				info := response.Any().(*pb.MountInfo)
				info.Timings = tracker.GetTimings()
				tracker.Describe(slog.Uint64("generation", info.GetGeneration()))
				tracker.Describe(describeUsage(s.findStatus(ctx, info.GetDirectory()))...)
			}
		case *pb.CommitRequest:
			status := s.findStatus(ctx, message.GetDirectory())
			tracker.Describe(slog.String("workspace", status.record.GetWorkspace().GetName()), groupValues("labels", status.record.GetLabels()))
			tracker.Describe(slog.String("request_key", message.GetRequestKey()))
			tracker.Describe(describeUsage(status)...)
			if err == nil {
				return connect.NewResponse(finishCommitReport(ctx, response.Any().(*pb.CommitResponse))), nil
			}
		}
		return response, err
	}
}

// finishCommitReport returns a copy of response with the call's timings. The mount's state may hold the original.
func finishCommitReport(ctx context.Context, response *pb.CommitResponse) *pb.CommitResponse {
	tracker := progress.From(ctx)
	tracker.Describe(slog.Uint64("generation", response.GetGeneration()),
		slog.Bool("changed", response.GetChanged()), slog.Any("attempts", response.GetAttempts()))
	response = proto.CloneOf(response)
	response.Timings = tracker.GetTimings()
	return response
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

// logCall writes the one line of a call that ended with err. That of a call that has described itself is in the default log.
func logCall(ctx context.Context, level slog.Level, err error, attributes ...slog.Attr) {
	tracker := progress.From(ctx)
	if err != nil {
		tracker.AddConflicts(apierror.From(err).Conflicts)
	}
	if description, conflicts := tracker.GetReport(); len(description) > 0 {
		level, attributes = max(level, slog.LevelInfo), append(attributes, description...)
		attributes = append(attributes, slog.Int64("uploaded_bytes", tracker.GetUploadedBytes()),
			groupValues("timings", tracker.GetTimings()), groupConflicts(conflicts))
	}
	if err != nil && !apierror.HasCode(err, apierror.Conflict) { // The message of a conflict is mostly advice.
		attributes = append(attributes, slog.Any("error", err))
	}
	slog.LogAttrs(ctx, level, "request ended", attributes...)
}

func groupConflicts(conflicts []*pb.Conflict) slog.Attr {
	groups := make([]slog.Attr, len(conflicts))
	for index, conflict := range conflicts {
		groups[index] = slog.GroupAttrs(fmt.Sprint(conflict.GetGeneration()),
			slog.String("path", string(conflict.GetPath())), slog.String("author", conflict.GetAuthor()), groupValues("labels", conflict.GetLabels()))
	}
	return slog.GroupAttrs("conflicts", groups...)
}

func groupValues[T any](name string, values map[string]T) slog.Attr {
	attributes := make([]slog.Attr, 0, len(values))
	for _, key := range slices.Sorted(maps.Keys(values)) {
		attributes = append(attributes, slog.Any(key, values[key]))
	}
	return slog.GroupAttrs(name, attributes...)
}
