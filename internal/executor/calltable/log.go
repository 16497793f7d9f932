package calltable

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/executor/workspaceapi"
	"github.com/quillfern/snapws/internal/platform/progress"
	"github.com/quillfern/snapws/proto/pb"
)

// ErrCanceled marks the error of a call that its caller canceled with another call.
var ErrCanceled = errors.New("its caller canceled it")

// logCall writes the one line of a call that ended with err. That of a call that has described itself is in the default log.
func logCall(ctx context.Context, level slog.Level, err error, attributes ...slog.Attr) {
	tracker := progress.From(ctx)
	if err != nil {
		tracker.AddConflicts(apierror.From(err).Conflicts)
	}
	if description, conflicts := tracker.GetReport(); len(description) > 0 {
		level, attributes = max(level, slog.LevelInfo), append(attributes, description...)
		attributes = append(attributes, slog.Int64("uploaded_bytes", tracker.GetUploadedBytes()),
			GroupValues("timings", tracker.GetTimings()), groupConflicts(conflicts))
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
			slog.String("path", string(conflict.GetPath())), slog.String("author", conflict.GetAuthor()), GroupValues("labels", conflict.GetLabels()))
	}
	return slog.GroupAttrs("conflicts", groups...)
}

// GroupValues returns the attribute that has the entries of values, in the order of their keys.
func GroupValues[T any](name string, values map[string]T) slog.Attr {
	attributes := make([]slog.Attr, 0, len(values))
	for _, key := range slices.Sorted(maps.Keys(values)) {
		attributes = append(attributes, slog.Any(key, values[key]))
	}
	return slog.GroupAttrs(name, attributes...)
}

// canceledCode is the code, in metrics and logs only, of a call that failed because its caller left. No alert includes it.
const canceledCode = "canceled"

// isCanceled reports whether a call's error only follows from the end of its connection, from CancelMount, or from the timeout of a watch.
func isCanceled(ctx context.Context, err error) bool {
	if err == nil || errors.Is(err, ErrCanceled) || errors.Is(err, workspaceapi.ErrWatchEnded) {
		return err != nil
	}
	code := apierror.From(err).Code
	isInterrupted := code == apierror.Unavailable || code == apierror.OutcomeUnknown || code == apierror.Busy || code == apierror.Internal
	return errors.Is(ctx.Err(), context.Canceled) && isInterrupted && !errors.Is(err, errHandlerPanicked)
}
