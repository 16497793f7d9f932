package overlay

import "github.com/quillfern/snapws/internal/format/id"

// DropLayers frees the cached images of a workspace, which have the names and link targets of its earlier generations.
func (b *Backend) DropLayers(workspaceID id.Workspace) {
	c := b.layers
	c.mutex.Lock()
	w, isCached := c.workspaces.Peek(workspaceID)
	c.mutex.Unlock()
	if isCached {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		c.dropIndexLayers(w, w.listIndexOwners()...)
		c.replaceLayers(w, 0, len(w.stack))
	}
}
