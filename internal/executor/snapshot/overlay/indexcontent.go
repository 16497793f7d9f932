package overlay

import (
	"context"
	"math"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/quillfern/snapws/internal/executor/gitindex"
	"github.com/quillfern/snapws/internal/executor/snapshot"
	"github.com/quillfern/snapws/internal/executor/snapshot/erofs"
	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/internal/platform/metrics"
)

// indexReadTimeout bounds the refetch of an index whose cached copy is damaged.
const indexReadTimeout = 10 * time.Second

var indexConversionsTotal = metrics.Factory.NewCounter(prometheus.CounterOpts{
	Name: "snapws_overlay_git_index_conversions_total",
	Help: "Git indexes that were given the stat data of a stack of layers.",
})

// inodeTable lists the files of a layer.
type inodeTable struct {
	// getInodes returns them in path order.
	getInodes func() []erofs.Inode
	// getPaths returns the path of each of their numbers, and of those of the directories.
	getPaths func() map[uint32]string
	// samples are the first few, by which a mount finds the bits that xino gives this layer.
	samples []erofs.Inode
	// indexPaths are the paths that may be Git's indexes.
	indexPaths []string
	// isShown is set once an index shows one of the inode numbers.
	isShown atomic.Bool
}

func newInodeTable(layout *erofs.Layout) *inodeTable {
	inodes := layout.ListInodes()
	table := &inodeTable{getInodes: sync.OnceValue(func() []erofs.Inode {
		slices.SortFunc(inodes, func(a, b erofs.Inode) int { return strings.Compare(a.Path, b.Path) })
		return inodes
	})}
	table.samples = slices.Clone(inodes[:min(len(inodes), sampleInodeCount)])
	directories := layout.ListDirectoryInodes()
	table.getPaths = sync.OnceValue(func() map[uint32]string {
		paths := make(map[uint32]string, len(inodes)+len(directories))
		for _, inode := range slices.Concat(table.getInodes(), directories) {
			paths[inode.Number] = inode.Path
		}
		return paths
	})
	for _, inode := range inodes {
		if strings.HasSuffix(inode.Path, "/index") {
			table.indexPaths = append(table.indexPaths, inode.Path)
		}
	}
	return table
}

type chunkReader = func(ctx context.Context, ref chunk.Ref, buffer []byte) ([]byte, error)

// generatingBase is a snapshot.Base that has a device server.
type generatingBase interface {
	// OpenGeneratedFile returns a virtual file whose content generate returns at the first read. It replaces the chunks
	// of refs, each padded to a block. A failed read counts as one of segmentPath.
	OpenGeneratedFile(segmentPath string, refs []chunk.Ref, generate func(context.Context, chunkReader) ([]byte, error)) (*os.File, error)
}

// indexContent is the bytes of a tree's Git indexes, as a stack of layers shows them to one owner. Each starts at a block of one file.
type indexContent struct {
	indexes []manifest.Entry
	// tables are those of the last stack for which the content was current. The workspace's mutex guards them.
	tables []*inodeTable
	file   *os.File
	// stored has file, unless that is virtual.
	stored *imageFile
	// deviceServer and segmentPath are set if the file is virtual.
	deviceServer id.Segment
	segmentPath  string
	// shown is nil until the first read of a virtual file. Its elements have no Data.
	shown atomic.Pointer[[]gitindex.Shown]
}

// createIndexContent converts the indexes now if base is complete, because such a mount depends on no process. Otherwise it fetches nothing.
func (f *layerFactory) createIndexContent(base snapshot.Base, fileOwner owner, indexes []manifest.Entry, tables []*inodeTable) (c *indexContent, err error) {
	c = &indexContent{indexes: indexes, tables: tables}
	tree := base.Tree()
	generate := func(ctx context.Context, read chunkReader) ([]byte, error) {
		return c.convertIndexes(ctx, tree, read, fileOwner, tables)
	}
	if generator, ok := base.(generatingBase); ok && !base.GetDeviceServer().IsZero() {
		var refs []chunk.Ref
		for _, index := range indexes {
			for _, ref := range index.AllChunks() {
				refs = append(refs, ref)
			}
		}
		c.deviceServer = base.GetDeviceServer()
		c.segmentPath, _, _ = base.LocateChunkFile(refs[0].Hash)
		c.file, err = generator.OpenGeneratedFile(c.segmentPath, refs, generate)
		return c, err
	}
	ctx, cancel := context.WithTimeout(context.Background(), indexReadTimeout)
	defer cancel()
	data, err := generate(ctx, base.ReadChunk)
	if err != nil {
		return nil, err
	}
	c.stored, err = f.createImageFile(func(file *os.File) error {
		c.file = file
		_, err := file.Write(data)
		return err
	})
	return c, err
}

func (c *indexContent) close() {
	if c.stored != nil {
		c.stored.release()
	} else {
		c.file.Close()
	}
}

func (c *indexContent) convertIndexes(
	ctx context.Context, tree manifest.Tree, read chunkReader, fileOwner owner, tables []*inodeTable,
) (data []byte, err error) {
	go tables[0].getInodes() // The first index is read and parsed meanwhile.
	source := gitindex.Source{Tree: tree, ReadChunk: func(ctx context.Context, entry manifest.Entry, index int, buffer []byte) ([]byte, error) {
		return read(ctx, entry.GetChunk(index), buffer)
	}}
	shown := make([]gitindex.Shown, len(c.indexes))
	for position, index := range c.indexes {
		cursor := inodeCursor{tables: tables, positions: make([]int, len(tables))}
		shown[position], err = source.ConvertToShown(ctx, index, func(file manifest.Entry) (gitindex.Stat, bool) {
			number, found := cursor.seekPath(file.Path)
			return gitindex.Stat{
				ChangedNanos: file.ModifiedNanos, ModifiedNanos: file.ModifiedNanos, Inode: uint64(number), UID: fileOwner.uid, GID: fileOwner.gid,
			}, found
		})
		if err != nil {
			return nil, err
		}
		if position == 0 {
			data = shown[0].Data
		} else {
			data = append(data, shown[position].Data...)
		}
		data = append(data, make([]byte, getPadding(index.Size))...)
		shown[position].Data = nil
	}
	indexConversionsTotal.Add(float64(len(shown)))
	c.shown.Store(&shown)
	return data, nil
}

func getPadding(size int64) int64 { return -size & (erofs.BlockSize - 1) }

// inodeCursor looks up ascending paths in a stack of layers.
type inodeCursor struct {
	tables    []*inodeTable
	positions []int
}

// seekPath returns the inode number of path in the highest layer that has it, and marks that layer as shown.
func (c inodeCursor) seekPath(path string) (number uint32, found bool) {
	for depth, table := range slices.Backward(c.tables) {
		rest := table.getInodes()[c.positions[depth]:]
		if len(rest) > 0 && rest[0].Path < path {
			skipped, _ := slices.BinarySearchFunc(rest, path, func(inode erofs.Inode, path string) int { return strings.Compare(inode.Path, path) })
			rest, c.positions[depth] = rest[skipped:], c.positions[depth]+skipped
		}
		if len(rest) > 0 && rest[0].Path == path {
			c.positions[depth]++
			table.isShown.Store(true)
			return rest[0].Number, true
		}
	}
	return 0, false
}

// isCurrentFor reports whether converting indexes for another stack would tell Git nothing new. It costs O(entries of the layers that differ).
func (c *indexContent) isCurrentFor(base snapshot.Base, indexes []manifest.Entry, tables []*inodeTable) bool {
	if !slices.EqualFunc(c.indexes, indexes, manifest.Entry.Equal) {
		return false
	}
	if !c.deviceServer.IsZero() && (c.deviceServer != base.GetDeviceServer() || !base.HasSegmentFile(c.segmentPath)) {
		return false
	}
	commonCount := 0
	for commonCount < min(len(tables), len(c.tables)) && tables[commonCount] == c.tables[commonCount] {
		commonCount++
	}
	shown, tree := c.shown.Load(), base.Tree()
	for _, table := range slices.Concat(tables[commonCount:], c.tables[commonCount:]) {
		if shown == nil {
			return false
		}
		for _, inode := range table.getInodes() {
			file := tree.Get(inode.Path)
			if slices.ContainsFunc(*shown, func(index gitindex.Shown) bool { return index.Dependencies.Contains(file) }) {
				return false
			}
		}
	}
	return true
}

// getNewestSeconds returns the latest modification time that the indexes may show.
func (c *indexContent) getNewestSeconds() int64 {
	shown := c.shown.Load()
	if shown == nil {
		return math.MaxInt64
	}
	newest := int64(math.MinInt64)
	for _, index := range *shown {
		newest = max(newest, index.NewestSeconds)
	}
	return newest
}
