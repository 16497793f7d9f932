package overlay

import (
	"encoding/binary"
	"log/slog"
	"maps"
	"os"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/internal/executor/gitindex"
	"github.com/quillfern/snapws/internal/executor/snapshot"
	"github.com/quillfern/snapws/internal/executor/snapshot/erofs"
	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/internal/format/manifest"
)

const (
	// maxIndexOwners bounds the index layers of one workspace.
	maxIndexOwners = 4
	// maxIndexCount and gitindex.MaxIndexBytes bound one index layer. Further indexes are shown as they are stored.
	maxIndexCount = 1024
)

// indexLayer is the top layer of a mount whose tree has Git indexes. It shows them with the stat data of the layers below (see package gitindex).
//
// It serves later stacks for as long as they give no clean file a new inode, so a generation that only edits files costs no conversion.
// That is safe because inode numbers are random: stat data that is outdated matches no file. The indexes' time is fixed
// when the image is built, which is before any mount that shows it can be edited.
type indexLayer struct {
	*layer
	content *indexContent
	// directories are the ancestors of the indexes. The top layer supplies their attributes.
	directories   []manifest.Entry
	modifiedNanos int64
}

// addIndexLayer returns layers, which show base, with a reference to their index layer if they need one.
func (c *layerCache) addIndexLayer(layers []*layer, base snapshot.Base, fileOwner owner) []*layer {
	tables := make([]*inodeTable, len(layers))
	for depth, l := range layers {
		tables[depth] = l.table
	}
	indexes := listIndexes(base.Tree(), tables)
	if len(indexes) == 0 {
		return layers
	}
	w := c.lockWorkspace(base.WorkspaceID(), base.Tree().Len())
	defer w.mutex.Unlock()
	top := w.indexLayers[fileOwner]
	if top == nil || top.hasLostWrites() || !top.content.isCurrentFor(base, indexes, tables) {
		if c.dropIndexLayers(w, fileOwner); len(w.indexLayers) == maxIndexOwners {
			c.dropIndexLayers(w, w.listIndexOwners()[0])
		}
		content, err := c.createIndexContent(base, fileOwner, indexes, tables)
		if err != nil {
			slog.Warn("cannot convert Git's indexes, so Git reads every file", "workspace", base.WorkspaceID(), "error", err)
			return layers
		}
		top = &indexLayer{content: content}
		w.indexLayers[fileOwner] = top
	}
	top.content.tables = tables
	if err := c.updateIndexImage(top, base.Tree()); err != nil {
		slog.Warn("cannot show Git's indexes, so Git reads every file", "workspace", base.WorkspaceID(), "error", err)
		c.dropIndexLayers(w, fileOwner)
		return layers
	}
	return append(layers, acquire([]*layer{top.layer})...)
}

// prepareIndexLayers converts the indexes of a complete base for the owners of earlier mounts.
func (c *layerCache) prepareIndexLayers(layers []*layer, base snapshot.Base) {
	if len(layers) == 0 || !base.GetDeviceServer().IsZero() {
		return
	}
	w := c.lockWorkspace(base.WorkspaceID(), base.Tree().Len())
	owners := w.listIndexOwners()
	w.mutex.Unlock()
	for _, fileOwner := range owners {
		c.release(c.addIndexLayer(slices.Clip(layers), base, fileOwner)[len(layers):]...)
	}
}

func (w *workspaceLayers) listIndexOwners() []owner { return slices.Collect(maps.Keys(w.indexLayers)) }

// dropIndexLayers requires the workspace's mutex.
func (c *layerCache) dropIndexLayers(w *workspaceLayers, owners ...owner) {
	for _, fileOwner := range owners {
		if top := w.indexLayers[fileOwner]; top != nil {
			delete(w.indexLayers, fileOwner)
			if top.content.close(); top.layer != nil {
				c.release(top.layer)
			}
		}
	}
}

func listIndexes(tree manifest.Tree, tables []*inodeTable) (indexes []manifest.Entry) {
	var paths []string
	for _, table := range tables {
		paths = append(paths, table.indexPaths...)
	}
	slices.Sort(paths)
	var byteCount int64
	for _, path := range slices.Compact(paths) {
		if entry := tree.Get(path); gitindex.IsIndex(tree, entry) && len(indexes) < maxIndexCount && byteCount+entry.Size <= gitindex.MaxIndexBytes {
			indexes, byteCount = append(indexes, entry), byteCount+entry.Size
		}
	}
	return indexes
}

// updateIndexImage builds the image again if a directory has changed, or if a later time would spare Git the reading of recent files.
func (f *layerFactory) updateIndexImage(top *indexLayer, tree manifest.Tree) error {
	nowNanos, modifiedSeconds := snapshot.GetFileClock(), top.modifiedNanos/int64(time.Second)
	hasRecentFiles := top.content.getNewestSeconds() >= modifiedSeconds && nowNanos/int64(time.Second) > modifiedSeconds
	isChanged := func(entry manifest.Entry) bool { return !entry.Equal(tree.Get(entry.Path)) }
	if top.layer != nil && !hasRecentFiles && !slices.ContainsFunc(top.directories, isChanged) {
		return nil
	}
	var shown, directories []manifest.Entry
	var offset int64
	for _, index := range top.content.indexes {
		index.ModifiedNanos, index.Chunks = nowNanos, make([]chunk.Hash, len(index.Chunks))
		for position := range index.Chunks {
			binary.LittleEndian.PutUint64(index.Chunks[position][:], uint64(offset)+uint64(position)*chunk.MaxSize)
		}
		shown, offset = append(shown, index), offset+index.Size+getPadding(index.Size)
	}
	entries, _ := snapshot.NewLayer(tree, tree.Apply(shown))
	for path := range entries {
		directories = append(directories, tree.Get(path))
	}
	created, err := f.createLayer(erofs.NewLayout(entries, false), manifest.Digest{}, top.content)
	if err != nil {
		return err
	}
	if top.content.stored != nil {
		created.imageFiles = append(created.imageFiles, top.content.stored.acquire())
	}
	if top.layer != nil {
		f.release(top.layer)
	}
	top.layer, top.directories, top.modifiedNanos = created, directories, nowNanos
	return nil
}

// LocateChunkFile implements snapshot.Segments. In the image of an index layer, a chunk's hash is its offset.
func (c *indexContent) LocateChunkFile(hash chunk.Hash) (string, int64, bool) {
	return "indexes", int64(binary.LittleEndian.Uint64(hash[:])), true
}

// OpenSegment implements snapshot.Segments. os.Open would add a virtual file to the runtime's poller.
func (c *indexContent) OpenSegment(name string) (_ *os.File, isVirtual bool, _ error) {
	descriptor, err := unix.Open(snapshot.GetDescriptorPath(int(c.file.Fd())), unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, false, os.NewSyscallError("open the converted indexes", err)
	}
	return os.NewFile(uintptr(descriptor), name), !c.deviceServer.IsZero(), nil
}

// ForbidsReadahead implements snapshot.Segments.
func (c *indexContent) ForbidsReadahead() bool { return false }

// GetDeviceServer implements snapshot.Segments.
func (c *indexContent) GetDeviceServer() id.Segment { return c.deviceServer }
