package fetch

import (
	"github.com/quillfern/snapws/internal/executor/cache"
	"github.com/quillfern/snapws/internal/format/id"
)

// ListCacheIDs is cache.Cache.ListWorkspaceIDs. A fork is cached under the ID of its root, and can also be cached under its own.
func (f *Fetcher) ListCacheIDs() []id.Workspace { return f.cache.ListWorkspaceIDs() }

// NewErasure is cache.Cache.NewErasure.
func (f *Fetcher) NewErasure(cacheID id.Workspace) *cache.Erasure { return f.cache.NewErasure(cacheID) }

// AdvanceErasure is cache.Erasure.Advance. It first stops the downloads of that workspace's ended mounts, which hold pins.
func (f *Fetcher) AdvanceErasure(erasure *cache.Erasure, check cache.GenerationCheck) (isDone bool, err error) {
	f.stopCompletions(func(view *View) bool { return view.isReleased.Load() && view.WorkspaceID() == erasure.WorkspaceID() })
	return erasure.Advance(check)
}
