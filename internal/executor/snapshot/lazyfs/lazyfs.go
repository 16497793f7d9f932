// Package lazyfs serves a generation as a read-only FUSE file system whose
// chunks are fetched when they are read. It is the lower layer of a lazy mount.
package lazyfs

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	pool "github.com/libp2p/go-buffer-pool"
	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/internal/chunk"
	"github.com/quillfern/snapws/internal/executor/snapshot"
	"github.com/quillfern/snapws/internal/manifest"
)

const (
	// readTimeout bounds how long a read waits for its chunks before it fails with EIO.
	readTimeout = time.Minute
	// cacheTimeout lets the kernel keep entries and attributes, which never change.
	cacheTimeout = 365 * 24 * time.Hour
)

// Serve starts a server and returns the detached mount that createMount makes from FUSE's options.
// The server ends when the kernel destroys the file system, after its last mount is gone.
func Serve(spec snapshot.Spec, createMount func(options []string) (int, error)) (int, error) {
	root := &node{entry: manifest.Entry{Kind: manifest.Directory, Mode: 0o700}}
	f := &fileSystem{
		RawFileSystem: fuse.NewDefaultRawFileSystem(), base: spec.Base, tree: spec.Base.Tree(), owner: fuse.Owner{Uid: spec.UID, Gid: spec.GID},
		started: time.Now(), generation: uint64(rand.Uint32()), nodes: []*node{fuse.FUSE_ROOT_ID: root}, nodeIDs: map[string]uint64{},
	}
	device, err := openDevice(f)
	if err != nil {
		return -1, err
	}
	mount, err := createMount([]string{"ro", fmt.Sprint("fd=", device), "rootmode=40000", "user_id=0", "group_id=0", "allow_other", "subtype=snapws"})
	if err != nil {
		forgetDevice(f)
		unix.Close(device)
		return -1, err
	}
	server, err := fuse.NewServer(f, fmt.Sprint("/dev/fd/", device), &fuse.MountOptions{
		MaxWrite: chunk.MaxSize, MaxBackground: 64, DisableXAttrs: true, DisableSplice: true, EnableSymlinkCaching: true,
		ExplicitDataCacheControl: true, Logger: slog.NewLogLogger(slog.Default().Handler(), slog.LevelDebug),
		// Passthrough is unused, and negotiating it would count as one of the kernel's two levels of stacking.
		DisabledCapabilities: fuse.CAP_PASSTHROUGH,
	})
	if err != nil {
		forgetDevice(f)
		unix.Close(mount)
		return -1, fmt.Errorf("start the FUSE server: %w", err)
	}
	go server.Serve()
	return mount, nil
}

type node struct {
	entry manifest.Entry
	// children is listed at the first read of a directory.
	children     []manifest.Entry
	listChildren sync.Once
}

type fileSystem struct {
	fuse.RawFileSystem
	base    snapshot.Base
	tree    manifest.Tree
	owner   fuse.Owner
	started time.Time
	// generation invalidates the file handles that an upper directory kept of an earlier server.
	generation uint64

	// mutex guards nodes and nodeIDs. Nodes are never forgotten; the tree bounds their number.
	mutex   sync.RWMutex
	nodes   []*node
	nodeIDs map[string]uint64
}

func (f *fileSystem) OnUnmount() { forgetDevice(f) }

func (f *fileSystem) getNode(nodeID uint64) *node {
	f.mutex.RLock()
	defer f.mutex.RUnlock()
	return f.nodes[nodeID]
}

func (f *fileSystem) getNodeID(entry manifest.Entry) uint64 {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	nodeID, ok := f.nodeIDs[entry.Path]
	if !ok {
		nodeID = uint64(len(f.nodes))
		f.nodes, f.nodeIDs[entry.Path] = append(f.nodes, &node{entry: entry}), nodeID
	}
	return nodeID
}

func (f *fileSystem) getAttributes(nodeID uint64, entry manifest.Entry) fuse.Attr {
	// A link count of 1 tells programs like find that a directory's subdirectories were not counted.
	attributes := fuse.Attr{Ino: nodeID, Nlink: 1, Owner: f.owner, Mode: unix.S_IFREG | entry.Mode, Size: uint64(entry.Size), Blksize: 4096}
	modified := time.Unix(0, entry.ModifiedNanos)
	switch entry.Kind {
	case manifest.Directory:
		attributes.Mode, modified = unix.S_IFDIR|entry.Mode, f.started
	case manifest.Symlink:
		attributes.Mode, attributes.Size = unix.S_IFLNK|0o777, uint64(len(entry.Target))
	}
	attributes.Blocks = (attributes.Size + 511) / 512
	attributes.SetTimes(&modified, &modified, &modified)
	return attributes
}

func (f *fileSystem) fillEntry(entry manifest.Entry, out *fuse.EntryOut) {
	*out = fuse.EntryOut{} // Node ID 0 lets the kernel remember that the name is absent.
	if entry.Exists() {
		out.NodeId, out.Generation = f.getNodeID(entry), f.generation
		out.Attr = f.getAttributes(out.NodeId, entry)
	}
	out.SetEntryTimeout(cacheTimeout)
	out.SetAttrTimeout(cacheTimeout)
}

func (f *fileSystem) Lookup(_ <-chan struct{}, header *fuse.InHeader, name string, out *fuse.EntryOut) fuse.Status {
	f.fillEntry(f.tree.Get(manifest.JoinPath(f.getNode(header.NodeId).entry.Path, name)), out)
	return fuse.OK
}

func (f *fileSystem) GetAttr(_ <-chan struct{}, input *fuse.GetAttrIn, out *fuse.AttrOut) fuse.Status {
	out.Attr = f.getAttributes(input.NodeId, f.getNode(input.NodeId).entry)
	out.SetTimeout(cacheTimeout)
	return fuse.OK
}

func (f *fileSystem) Readlink(_ <-chan struct{}, header *fuse.InHeader) ([]byte, fuse.Status) {
	return []byte(f.getNode(header.NodeId).entry.Target), fuse.OK
}

// Open answers ENOSYS, after which the kernel opens files without asking and keeps their pages.
func (f *fileSystem) Open(<-chan struct{}, *fuse.OpenIn, *fuse.OpenOut) fuse.Status {
	return fuse.ENOSYS
}

func (f *fileSystem) OpenDir(<-chan struct{}, *fuse.OpenIn, *fuse.OpenOut) fuse.Status {
	return fuse.ENOSYS
}

// Flush answers ENOSYS, after which close(2) needs no round trip.
func (f *fileSystem) Flush(<-chan struct{}, *fuse.FlushIn) fuse.Status { return fuse.ENOSYS }

func (f *fileSystem) StatFs(_ <-chan struct{}, _ *fuse.InHeader, out *fuse.StatfsOut) fuse.Status {
	out.NameLen, out.Bsize = manifest.MaxNameBytes, 4096
	return fuse.OK
}

func (f *fileSystem) ReadDir(_ <-chan struct{}, input *fuse.ReadIn, out *fuse.DirEntryList) fuse.Status {
	f.visitChildren(input, func(dirent fuse.DirEntry, _ manifest.Entry) bool { return out.AddDirEntry(dirent) })
	return fuse.OK
}

func (f *fileSystem) ReadDirPlus(_ <-chan struct{}, input *fuse.ReadIn, out *fuse.DirEntryList) fuse.Status {
	f.visitChildren(input, func(dirent fuse.DirEntry, entry manifest.Entry) bool {
		entryOut := out.AddDirLookupEntry(dirent)
		if entryOut != nil {
			f.fillEntry(entry, entryOut)
		}
		return entryOut != nil
	})
	return fuse.OK
}

// visitChildren calls visit from the requested offset on, until it returns false.
func (f *fileSystem) visitChildren(input *fuse.ReadIn, visit func(fuse.DirEntry, manifest.Entry) bool) {
	directory := f.getNode(input.NodeId)
	directory.listChildren.Do(func() {
		directory.children = []manifest.Entry{{Path: "."}, {Path: ".."}}
		for entry := range f.tree.Children(directory.entry.Path) {
			directory.children = append(directory.children, entry)
		}
	})
	for offset := input.Offset; offset < uint64(len(directory.children)); offset++ {
		entry := directory.children[offset]
		_, name := manifest.SplitPath(entry.Path)
		dirent := fuse.DirEntry{Name: name, Mode: unix.S_IFDIR, Ino: input.NodeId, Off: offset + 1}
		if entry.Exists() {
			dirent.Ino = f.getNodeID(entry)
			dirent.Mode = f.getAttributes(dirent.Ino, entry).Mode
		}
		if !visit(dirent, entry) {
			return
		}
	}
}

// Read ignores interrupts: any signal causes one, and an aborted page fault would end the reader with SIGBUS.
func (f *fileSystem) Read(_ <-chan struct{}, input *fuse.ReadIn, output []byte) (fuse.ReadResult, fuse.Status) {
	entry := f.getNode(input.NodeId).entry
	start := min(int64(input.Offset), entry.Size)
	output = output[:min(int64(input.Size), entry.Size-start)]
	ctx, cancel := context.WithTimeout(context.Background(), readTimeout)
	defer cancel()
	buffer := pool.Get(int(min(entry.Size, chunk.MaxSize)))
	defer pool.Put(buffer)
	for length := 0; length < len(output); {
		offset := start + int64(length)
		data, err := f.base.ReadChunk(ctx, entry.GetChunk(int(offset/chunk.MaxSize)), buffer)
		if err != nil {
			slog.Warn("a read in a lazy mount failed", "path", entry.Path, "offset", offset, "error", err)
			return nil, fuse.EIO
		}
		length += copy(output[length:], data[offset%chunk.MaxSize:])
	}
	return fuse.ReadResultData(output), fuse.OK
}
