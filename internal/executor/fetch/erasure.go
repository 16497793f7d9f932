package fetch

import (
	"github.com/quillfern/snapws/internal/executor/cache"
	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/internal/format/manifest"
)

// NewErasures covers the generations of a workspace below end. rootID is as in Request.
func (f *Fetcher) NewErasures(workspaceID, rootID id.Workspace, end manifest.Generation) []*cache.Erasure {
	// A fork is cached by itself if the first release mounted it, or if its root was not known at a commit.
	erasures := []*cache.Erasure{f.cache.NewErasure(workspaceID, cache.TreeKey{Generation: end})}
	if !rootID.IsZero() {
		erasures = append(erasures, f.cache.NewErasure(rootID, cache.TreeKey{ForkID: workspaceID, Generation: end}))
	}
	return erasures
}

// MayHaveContent reports whether the cache has a Workspace that NewErasures covers.
func (f *Fetcher) MayHaveContent(workspaceID, rootID id.Workspace) bool {
	return f.cache.HasWorkspace(workspaceID) || f.cache.HasWorkspace(rootID)
}

// NewFullErasure is cache.Cache.NewFullErasure.
func (f *Fetcher) NewFullErasure() []*cache.Erasure { return f.cache.NewFullErasure() }

// AdvanceErasure is cache.Erasure.Advance. It first stops the downloads of that workspace's ended mounts, which hold pins.
func (f *Fetcher) AdvanceErasure(erasure *cache.Erasure) (isDone bool, err error) {
	f.stopCompletions(func(view *View) bool { return view.isReleased.Load() && view.WorkspaceID() == erasure.WorkspaceID() })
	return erasure.Advance()
}
