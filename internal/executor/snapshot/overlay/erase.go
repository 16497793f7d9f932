package overlay

import (
	"github.com/quillfern/snapws/internal/executor/snapshot"
	"github.com/quillfern/snapws/internal/format/id"
)

// ListKeptDirectories implements snapshot.Backend. An unmount keeps no file.
func (*Backend) ListKeptDirectories() ([]snapshot.KeptDirectory, error) { return nil, nil }

// DropLayers implements snapshot.Backend.
func (b *Backend) DropLayers(workspaceID id.Workspace) {
	c := b.layers
	c.mutex.Lock()
	w, isCached := c.workspaces.Peek(workspaceID)
	c.mutex.Unlock()
	if isCached {
		w.mutex.Lock()
		c.dropIndexLayers(w, w.listIndexOwners()...)
		c.replaceLayers(w, 0, len(w.stack))
		w.mutex.Unlock()
	}
	c.dropCount.Add(1)
	for _, w := range c.forks.listWorkspaces() {
		if w.mutex.Lock(); w.rootID == workspaceID {
			c.replaceLayers(w, 0, len(w.stack))
		}
		w.mutex.Unlock()
	}
}
