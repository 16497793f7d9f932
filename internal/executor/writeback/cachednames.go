package writeback

import (
	"log/slog"
	"time"

	"github.com/quillfern/snapws/proto/pb"
)

// RecordCachedName precedes the caching of a workspace's content, so that a purge of its name finds that content if storage loses the workspace.
// A failure is only logged, because reads must work on a full disk.
func (w *Writer) RecordCachedName(workspace *pb.WorkspaceInfo) {
	if err := w.store.AddCachedName(&pb.CachedName{
		Name: workspace.GetName(), WorkspaceId: workspace.GetId(), RootId: workspace.GetRootId(),
		FenceIndex: w.storage.GetFenceIndex(), RecordedNs: time.Now().UnixNano(),
	}); err != nil {
		slog.Warn("cannot record the name of a cached workspace", "workspace", workspace.GetName(), "error", err)
	}
}
