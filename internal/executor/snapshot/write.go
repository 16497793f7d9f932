package snapshot

import (
	"context"
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/internal/platform/progress"
)

// Creating a file holds its directory's lock. Beyond maxDirectoryWorkers, workers only spin on that lock
// and slow its holder, unless they have a subdirectory or a file of minParallelFileBytes to write.
const (
	maxDirectoryWorkers  = 2
	minParallelFileBytes = 64 << 10
)

// writer writes a Layer into a directory that no other process can reach yet.
type writer struct {
	*workers
	spec  Spec
	from  manifest.Tree
	layer Layer
	// needsChown is false if new files already get the right owner.
	needsChown bool
	// onStaged, if set, is called with each finished file and directory of an Update, all of whose content comes from spec.ReadChunk.
	onStaged func(descriptor int)
	// layouts has the files of spec.Layouts by their paths below root.
	layouts map[string]*laidOutFile
	root    int
	// cloneSources maps results of computeContentKey to a *cloneSource.
	cloneSources sync.Map

	mutex    sync.Mutex
	segments map[string]*os.File
	// scanner, if set, learns the hashes of the written files.
	scanner         *Scanner
	maxChangedNanos int64
	// written has the finished entries, or more than maxFlushedInodes of them.
	written []dirtyInode
}

// WriteChanges applies spec.Changes to root, an unpublished directory with the content of spec.Base.
func WriteChanges(ctx context.Context, root int, spec Spec) error {
	w := writer{spec: spec, from: spec.Base.Tree(), needsChown: true, layouts: indexLayouts(spec.Layouts), root: root}
	return w.writeRoot(ctx, root)
}

// Populate writes spec.Base and spec.Changes to the Scanner's directory, which is
// empty and unpublished, so that the next capture need not hash what it wrote.
// The caller calls flush before it publishes the directory: a capture would take a file that a power loss truncated for a change.
func (s *Scanner) Populate(ctx context.Context, spec Spec) (flush func() error, _ error) {
	progress.From(ctx).Begin("copy", spec.Base.Tree().TotalBytes())
	w := writer{spec: spec, scanner: s, needsChown: int(spec.UID) != os.Geteuid() || int(spec.GID) != os.Getegid()}
	if err := w.writeRoot(ctx, s.Root); err != nil {
		return nil, err
	}
	waitForNewerChangeTime(w.maxChangedNanos, s.isMultigrain)
	return func() error { return s.Flusher.flushPopulated(w.written) }, nil
}

func (w *writer) writeRoot(ctx context.Context, root int) error {
	for _, change := range w.spec.Changes {
		if err := change.Validate(); err != nil {
			return err
		}
	}
	tree := w.spec.Base.Tree().Apply(w.spec.Changes)
	if err := tree.ValidateSince(w.spec.Base.Tree()); err != nil {
		return err
	}
	w.layer, _ = NewLayer(w.from, tree)
	w.segments = map[string]*os.File{}
	defer w.closeSegments()
	start := time.Now()
	if err := runWorkers(ctx, Credentials{}, func(pool *workers) error {
		w.workers = pool
		return w.writeChildren(root, "")
	}); err != nil {
		return err
	}
	return w.showGitIndexes(ctx, root, tree, time.Since(start))
}

func (w *writer) closeSegments() {
	for _, segment := range w.segments {
		segment.Close()
	}
}

// isChanged reports whether the content of entry comes from spec.ReadChunk.
func (w *writer) isChanged(entry manifest.Entry) bool {
	return w.onStaged != nil || len(w.spec.Changes) > 0 && !w.spec.Base.Tree().Get(entry.Path).HasSameContent(entry)
}

func (w *writer) writeChildren(directory int, path string) error {
	entries, workerLimit := w.layer[path], maxDirectoryWorkers
	for _, entry := range entries {
		if entry.Kind == manifest.Directory || entry.Size >= minParallelFileBytes {
			workerLimit++
		}
	}
	return w.forEachChild(path, deepWrites, len(entries), workerLimit, func(index int) error {
		_, name := manifest.SplitPath(entries[index].Path)
		err := w.writeEntry(directory, name, *entries[index])
		if errno, ok := err.(unix.Errno); ok { //nolint:errorlint // A wrapped errno already names its path.
			return NewPathError("write", entries[index].Path, errno)
		}
		return err
	})
}

func (w *writer) writeEntry(parent int, name string, entry manifest.Entry) error {
	before := w.from.Get(entry.Path)
	keepsDirectory := before.Kind == manifest.Directory && entry.Kind == manifest.Directory
	if before.Exists() && !keepsDirectory && before.HasSameContent(entry) {
		return setModifiedTime(parent, name, entry)
	}
	if before.Exists() && !keepsDirectory {
		if err := RemoveTree(parent, name); err != nil {
			return err
		}
	}
	switch entry.Kind {
	case manifest.Directory:
		if !keepsDirectory {
			if err := unix.Mkdirat(parent, name, 0o700); err != nil {
				return err
			}
		}
		return w.writeDirectory(parent, name, entry)
	case manifest.File:
		return w.writeOrLinkFile(parent, name, entry)
	case manifest.Symlink:
		if err := unix.Symlinkat(entry.Target, parent, name); err != nil {
			return err
		}
		if err := w.setOwner(parent, name); err != nil {
			return err
		}
		var stat unix.Stat_t
		err := setModifiedTime(parent, name, entry)
		if err == nil && w.scanner != nil && unix.Fstatat(parent, name, &stat, unix.AT_SYMLINK_NOFOLLOW) == nil {
			w.addVersion(newFileVersion(&stat), entry)
		}
		return err
	}
	return nil
}

func (w *writer) writeDirectory(parent int, name string, entry manifest.Entry) error {
	directory, err := openAt(parent, name, directoryFlags, 0)
	if err != nil {
		return err
	}
	defer unix.Close(directory)
	// This also copies an overlay's directory up. Workers that contended for that would fail with EINTR on any signal.
	if err := w.setOwner(directory, ""); err != nil {
		return err
	}
	if err := w.writeChildren(directory, entry.Path); err != nil {
		return err
	}
	if w.onStaged != nil {
		w.onStaged(directory)
	}
	if err = unix.Fchmod(directory, entry.Mode); err == nil && entry.ModifiedNanos != 0 {
		err = setModifiedTime(parent, name, entry)
	}
	var stat unix.Stat_t
	if err == nil && w.scanner != nil && unix.Fstat(directory, &stat) == nil {
		w.addVersion(newFileVersion(&stat), entry)
	}
	return err
}

// addVersion tells the scanner of a finished entry.
func (w *writer) addVersion(version fileVersion, entry manifest.Entry) {
	w.scanner.Flusher.skipVersion(version)
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if len(w.written) <= maxFlushedInodes {
		w.written = append(w.written, dirtyInode{entry.Path, &node{kind: entry.Kind, version: version, chunks: entry.Chunks}})
	}
	if w.maxChangedNanos = max(w.maxChangedNanos, version.changedNanos); entry.Kind == manifest.File {
		w.scanner.cache[version] = cachedFile{chunks: entry.Chunks}
	}
}

// writeFile takes the path of a finished file whose blocks the new one shares, or "".
func (w *writer) writeFile(parent int, name string, entry manifest.Entry, sourcePath string) error {
	file, err := openAt(parent, name, unix.O_WRONLY|unix.O_CREAT|unix.O_EXCL, 0)
	if err != nil {
		return err
	}
	defer unix.Close(file)
	if !w.cloneFile(file, sourcePath) {
		if err := w.writeContent(file, entry); err != nil {
			return err
		}
	}
	if err := w.setOwner(file, ""); err != nil {
		return err
	}
	if err := unix.Fchmod(file, entry.Mode); err != nil { // A change of owner would clear the set-user-ID bit.
		return err
	}
	if err := setModifiedTime(parent, name, entry); err != nil {
		return err
	}
	var stat unix.Stat_t
	if err := unix.Fstat(file, &stat); err != nil {
		return err
	}
	version := newFileVersion(&stat)
	if !recentFiles.addUnlessAmbiguous(entry, version) {
		// The open descriptor keeps the file system from giving the next file the same inode number.
		if err := unix.Unlinkat(parent, name, 0); err != nil {
			return err
		}
		return w.writeFile(parent, name, entry, sourcePath)
	}
	if w.onStaged != nil {
		w.onStaged(file)
	}
	if w.scanner != nil {
		w.addVersion(version, entry)
	}
	return nil
}

func (w *writer) writeContent(file int, entry manifest.Entry) error {
	isChanged, isSparse := w.isChanged(entry), w.isSparse(entry)
	if isSparse {
		if err := unix.Ftruncate(file, entry.Size); err != nil {
			return err
		}
	}
	for index, ref := range entry.AllChunks() {
		if w.ctx.Err() != nil {
			return context.Cause(w.ctx)
		}
		if isSparse || !w.copyFromSegment(file, index, ref) {
			if err := w.copyFromReader(file, entry, index, isChanged); err != nil {
				return err
			}
		}
		progress.From(w.ctx).Add(int64(ref.Size))
	}
	return nil
}

// copyFromSegment verifies a chunk and copies it inside the kernel, as a reflink where possible. It fails for a chunk
// that is damaged or not local, or a segment on another file system, and copyFromReader reports any real error.
func (w *writer) copyFromSegment(file, index int, ref chunk.Ref) bool {
	path, sourceOffset, ok := w.spec.Base.LocateChunkFile(ref.Hash)
	if !ok {
		return false
	}
	w.mutex.Lock()
	segment, ok := w.segments[path]
	if !ok {
		segment, _ = os.Open(path)
		w.segments[path] = segment
	}
	w.mutex.Unlock()
	buffer := chunkBuffers.Get().(*[chunk.MaxSize]byte)
	defer chunkBuffers.Put(buffer)
	if _, err := segment.ReadAt(buffer[:ref.Size], sourceOffset); err != nil || chunk.Verify(ref.Hash, buffer[:ref.Size]) != nil {
		return false
	}
	offset := int64(index) * chunk.MaxSize
	length, _ := unix.CopyFileRange(int(segment.Fd()), &sourceOffset, file, &offset, ref.Size, 0)
	return length == ref.Size
}

func (w *writer) copyFromReader(file int, entry manifest.Entry, index int, isChanged bool) (err error) {
	buffer := chunkBuffers.Get().(*[chunk.MaxSize]byte)
	defer chunkBuffers.Put(buffer)
	var data []byte
	if isChanged {
		data, err = w.spec.ReadChunk(w.ctx, entry, index, buffer[:])
	} else {
		data, err = w.spec.Base.ReadChunk(w.ctx, entry.GetChunk(index), buffer[:])
	}
	if err != nil {
		return err
	}
	return writeAt(file, data, int64(index)*chunk.MaxSize, w.isSparse(entry))
}

func (w *writer) setOwner(descriptor int, name string) error {
	if !w.needsChown {
		return nil
	}
	return unix.Fchownat(descriptor, name, int(w.spec.UID), int(w.spec.GID), unix.AT_SYMLINK_NOFOLLOW|unix.AT_EMPTY_PATH)
}

func setModifiedTime(parent int, name string, entry manifest.Entry) error {
	return unix.UtimesNanoAt(parent, name, []unix.Timespec{{Nsec: unix.UTIME_OMIT}, unix.NsecToTimespec(entry.ModifiedNanos)}, unix.AT_SYMLINK_NOFOLLOW)
}
