package snapshot

import (
	"context"
	"os"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/internal/chunk"
	"github.com/quillfern/snapws/internal/manifest"
	"github.com/quillfern/snapws/internal/progress"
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

	mutex    sync.Mutex
	segments map[string]*os.File
	// scanner, if set, learns the hashes of the written files.
	scanner         *Scanner
	maxChangedNanos int64
}

// WriteChanges applies spec.Changes to root, an unpublished directory with the content of spec.Base.
func WriteChanges(ctx context.Context, root int, spec Spec) error {
	w := writer{spec: spec, from: spec.Base.Tree(), needsChown: true}
	return w.writeRoot(ctx, root)
}

// Populate writes spec.Base and spec.Changes to the Scanner's directory, which is
// empty and unpublished, so that the next capture need not hash what it wrote.
func (s *Scanner) Populate(ctx context.Context, spec Spec) error {
	progress.From(ctx).Begin("copy", spec.Base.Tree().TotalBytes())
	w := writer{spec: spec, scanner: s, needsChown: int(spec.UID) != os.Geteuid() || int(spec.GID) != os.Getegid()}
	if err := w.writeRoot(ctx, s.Root); err != nil {
		return err
	}
	waitUntilSettled(w.maxChangedNanos, s.isMultigrain)
	return nil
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
	defer func() {
		for _, segment := range w.segments {
			segment.Close()
		}
	}()
	return runWorkers(ctx, Credentials{}, func(pool *workers) error {
		w.workers = pool
		return w.writeChildren(root, "")
	})
}

func (w *writer) writeChildren(directory int, path string) error {
	entries, workerLimit := w.layer[path], maxDirectoryWorkers
	for _, entry := range entries {
		if entry.Kind == manifest.Directory || entry.Size >= minParallelFileBytes {
			workerLimit++
		}
	}
	return w.forEachLimited(len(entries), workerLimit, func(index int) error {
		err := w.writeEntry(directory, entries[index])
		if errno, ok := err.(unix.Errno); ok { //nolint:errorlint // A wrapped errno already names its path.
			return NewPathError("write", entries[index].Path, errno)
		}
		return err
	})
}

func (w *writer) writeEntry(parent int, entry manifest.Entry) error {
	_, name := manifest.SplitPath(entry.Path)
	before := w.from.Get(entry.Path)
	keepsDirectory := before.Kind == manifest.Directory && entry.Kind == manifest.Directory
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
		return w.writeFile(parent, name, entry)
	case manifest.Symlink:
		if err := unix.Symlinkat(entry.Target, parent, name); err != nil {
			return err
		}
		if err := w.setOwner(parent, name); err != nil {
			return err
		}
		return setModifiedTime(parent, name, entry)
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
	return unix.Fchmod(directory, entry.Mode)
}

func (w *writer) writeFile(parent int, name string, entry manifest.Entry) error {
	file, err := openAt(parent, name, unix.O_WRONLY|unix.O_CREAT|unix.O_EXCL, 0)
	if err != nil {
		return err
	}
	defer unix.Close(file)
	isChanged := len(w.spec.Changes) > 0 && !w.spec.Base.Tree().Get(entry.Path).HasSameContent(entry)
	for index, ref := range entry.AllChunks() {
		if w.ctx.Err() != nil {
			return context.Cause(w.ctx)
		}
		if !w.copyFromSegment(file, index, ref) {
			if err := w.copyFromReader(file, entry, index, isChanged); err != nil {
				return err
			}
		}
		progress.From(w.ctx).Add(int64(ref.Size))
	}
	if err := w.setOwner(file, ""); err != nil {
		return err
	}
	if err := unix.Fchmod(file, entry.Mode); err != nil { // A change of owner would clear the set-user-ID bit.
		return err
	}
	if err := setModifiedTime(parent, name, entry); err != nil || w.scanner == nil {
		return err
	}
	var stat unix.Stat_t
	if err := unix.Fstat(file, &stat); err != nil {
		return err
	}
	version := newFileVersion(&stat)
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.scanner.cache[version], w.maxChangedNanos = entry.Chunks, max(w.maxChangedNanos, version.changedNanos)
	return nil
}

// copyFromSegment copies a chunk inside the kernel. It fails for a chunk that is
// not local or a segment on another file system, and copyFromReader reports any real error.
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
	for offset, length := int64(index)*chunk.MaxSize, 0; err == nil && len(data) > 0; offset += int64(length) {
		if length, err = unix.Pwrite(file, data, offset); err == nil {
			data = data[length:]
		}
	}
	return err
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
