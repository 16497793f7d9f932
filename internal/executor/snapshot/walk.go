package snapshot

import (
	"errors"
	"io"
	"slices"
	"strings"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/executor/snapshot/usage"
	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/internal/platform/progress"
)

// node is what one pass saw at a path.
type node struct {
	name    string
	version fileVersion
	// inodeID is the result of getFileID for a mount's file or directory, or 0.
	inodeID DirectoryID
	// kind is Absent for a whiteout and for a skipped path.
	kind       manifest.Kind
	skipReason string
	chunks     []chunk.Hash
	target     string
	// children is sorted by name.
	children []node
	// isOpen marks a file that was open for writing when it was hashed.
	isOpen bool
	// openCheckErr says why isOpen is unknown.
	openCheckErr error
	// isCached marks a file whose chunks came from the stat cache.
	isCached bool
	// isCacheable marks a file that was just hashed, and whose version identifies that content.
	isCacheable bool
	// hasSeveralLinks is never set for a directory.
	hasSeveralLinks bool
	isForeign       bool
	attributes      unsavedAttributes
	// watch is set by Scanner.Watch. Later passes copy the node, and share its descendants, while it is valid.
	watch *watch

	// The remaining fields are the overlayfs attributes of an upper directory.
	redirect             string
	isOpaque, isMetacopy bool
}

func (n *node) findChild(name string) *node {
	if index, ok := slices.BinarySearchFunc(n.children, name, func(child node, name string) int { return strings.Compare(child.name, name) }); ok {
		return &n.children[index]
	}
	return nil
}

func (n *node) findDescendant(path string) *node {
	for name := range strings.SplitSeq(path, "/") {
		if n = n.findChild(name); n == nil {
			break
		}
	}
	return n
}

// memoizeDescendants returns findDescendant for many paths. It looks up each directory once. It is not safe for concurrent use.
func (n *node) memoizeDescendants() (find func(path string) *node) {
	directories := map[string]*node{"": n}
	return func(path string) *node {
		parentPath, name := manifest.SplitPath(path)
		parent, isKnown := directories[parentPath]
		if !isKnown {
			parent = find(parentPath)
			directories[parentPath] = parent
		}
		if parent == nil {
			return nil
		}
		return parent.findChild(name)
	}
}

// hasLocalData reports whether the node is a file whose content is in the scanned directory.
func (n *node) hasLocalData() bool { return n != nil && n.kind == manifest.File && !n.isMetacopy }

// changedError reports that a path was modified while it was read.
type changedError struct{ path string }

func (e changedError) Error() string { return "path changed: " + e.path }

// walker makes one pass over a Scanner's directory.
type walker struct {
	*Scanner
	*workers
	options   CaptureOptions
	nodeCount atomic.Int64
	byteCount atomic.Int64
	// allocatedCount is nodeCount without the nodes that the pass shares with the previous one.
	allocatedCount atomic.Int64
	// hashBudget counts down the bytes that the pass may hash. Once it is negative, files get zero hashes.
	hashBudget atomic.Int64
	// skipsIgnored leaves the nodes outside options.Selection empty.
	skipsIgnored bool
	// mappedNames is the result of usage.ListMappedNames just after mappingsNanos, if the Scanner has hidesMappings.
	mappedNames   map[string][]uint64
	mappingsNanos int64
}

func (w *walker) listMappings() (err error) {
	if w.hidesMappings {
		w.mappingsNanos = GetFileClock()
		w.mappedNames, err = usage.ListMappedNames()
	}
	return err
}

// mayBeMapped reports whether n, which is a file, may have had a writable mapping that listMappings did not find. Its first write changes the ctime.
func (w *walker) mayBeMapped(n *node) bool {
	return w.hidesMappings && n.version.changedNanos >= w.mappingsNanos
}

func (w *walker) isMapped(n *node) bool {
	return slices.Contains(w.mappedNames[n.name], n.version.inode)
}

// reuseNode fills n from previous, which has a valid watch.
func (w *walker) reuseNode(n, previous *node) {
	*n = *previous
	w.nodeCount.Add(n.watch.descendantCount)
}

// walkNode fills n with what is at name in parent. previous is the same path in the preceding pass, or nil.
func (w *walker) walkNode(parent int, name, path string, n, previous *node) error {
	err := w.readNode(parent, name, path, n, previous)
	for errors.Is(err, unix.EINTR) && w.ctx.Err() == nil { // A FUSE or network file system can fail any call so.
		*n = node{name: n.name}
		err = w.readNode(parent, name, path, n, previous)
	}
	errno, isErrno := err.(unix.Errno) //nolint:errorlint // A wrapped errno comes from a descendant, and is already classified.
	_, isDenied := err.(deniedError)   //nolint:errorlint // Likewise.
	switch {
	case isDenied:
		return NewPathError("read", path, err)
	case !isErrno && !errors.Is(err, io.ErrUnexpectedEOF):
		return err
	case isErrno && errno == unix.EXDEV:
		return apierror.New(apierror.Busy, "another file system is mounted at %q", path)
	case isErrno && !w.isReplacementError(errno):
		return NewPathError("read", path, errno)
	case w.options.SinglePass && path != "", w.options.isIgnored(path):
		*n = node{name: n.name, skipReason: "changed while it was read"}
		return nil
	default:
		return changedError{path}
	}
}

// isReplacementError reports whether a path that was just listed can fail so because it was removed or replaced.
func (s *Scanner) isReplacementError(errno unix.Errno) bool {
	if errno == unix.EACCES {
		return s.IsUpper // The path became a whiteout, which is a device on a nodev mount.
	}
	return slices.Contains([]unix.Errno{unix.ENOENT, unix.ENOTDIR, unix.ELOOP, unix.EISDIR, unix.ENXIO, unix.EINVAL, unix.ESPIPE, unix.EAGAIN}, errno)
}

var specialFileReasons = map[uint32]string{unix.S_IFSOCK: "socket", unix.S_IFIFO: "FIFO", unix.S_IFCHR: "character device", unix.S_IFBLK: "block device"}

func (w *walker) readNode(parent int, name, path string, n, previous *node) error {
	var stat unix.Stat_t
	if err := w.examineEntry(parent, name, func(directory int, name string) error {
		return unix.Fstatat(directory, name, &stat, unix.AT_SYMLINK_NOFOLLOW|unix.AT_EMPTY_PATH)
	}); err != nil {
		return err
	}
	fileType := stat.Mode & unix.S_IFMT
	switch {
	case w.IsUpper && fileType == unix.S_IFCHR && stat.Rdev == 0:
		return nil
	case w.options.Exclude != nil && path != "" && !w.baseTree.Get(path).Exists() && w.options.Exclude(path, fileType == unix.S_IFDIR):
		n.skipReason = ReasonExcluded
		return nil
	case len(path) > manifest.MaxPathBytes:
		return manifest.ValidatePath(path)
	}
	n.version, n.hasSeveralLinks = newFileVersion(&stat), stat.Nlink > 1 && fileType != unix.S_IFDIR
	n.isForeign = w.isForeign(&stat)
	if previous != nil && previous.watch.isValid() && previous.version == n.version {
		w.reuseNode(n, previous)
		return nil
	}
	if fileType == unix.S_IFREG {
		if err := manifest.ValidateTotals(0, w.byteCount.Add(stat.Size)); err != nil {
			return err
		}
		if cached, ok := w.cache[n.version]; ok && w.tracksMappedWrites && (w.Base != nil || cached.importPath == path) {
			n.kind, n.isCached, n.chunks, n.attributes, n.inodeID = manifest.File, true, cached.chunks, cached.attributes, cached.inodeID
			return nil
		}
		if w.isBackground && !isQuiescent(n.version) {
			n.skipReason = reasonBeingWritten
			return nil
		}
	}
	waitForNewerChangeTime(n.version.changedNanos, w.isMultigrain && stat.Dev == w.device)
	switch fileType {
	case unix.S_IFDIR:
		n.kind = manifest.Directory
		return w.withOpenNode(parent, name, path, directoryFlags, func(directory int) error { return w.readDirectory(directory, path, n, previous) })
	case unix.S_IFREG:
		n.kind = manifest.File
		return w.withOpenNode(parent, name, path, fileFlags, func(file int) error { return w.readFile(file, path, n) })
	case unix.S_IFLNK:
		n.kind = manifest.Symlink
		return w.examineEntry(parent, name, func(directory int, name string) error { return readLink(directory, name, n) })
	default:
		n.skipReason = specialFileReasons[fileType]
		return nil
	}
}

func readLink(parent int, name string, n *node) error {
	var buffer [manifest.MaxPathBytes + 1]byte
	length, err := unix.Readlinkat(parent, name, buffer[:])
	n.target = string(buffer[:max(length, 0)])
	return err
}

// withOpenNode calls function with a descriptor of name in parent.
func (w *walker) withOpenNode(parent int, name, path string, flags int, function func(descriptor int) error) error {
	descriptor, err := w.openPath(parent, name, flags, w.resolveFlags)
	if err != nil {
		return err
	}
	defer unix.Close(descriptor)
	if err := w.checkReadable(descriptor, path); err != nil {
		return err
	}
	return function(descriptor)
}

func (w *walker) readDirectory(directory int, path string, n, previous *node) error {
	// An unchanged ctime means unchanged names and attributes.
	isUnchanged := previous != nil && previous.version == n.version
	if isUnchanged {
		if err := w.admitNodes(len(previous.children)); err != nil {
			return err
		}
		n.children, n.redirect, n.isOpaque = make([]node, len(previous.children)), previous.redirect, previous.isOpaque
		n.attributes, n.inodeID = previous.attributes, previous.inodeID
		for index := range n.children {
			n.children[index].name = previous.children[index].name
		}
	} else if err := w.listDirectory(directory, n); err != nil {
		return err
	}
	// An upper directory can hold a whiteout for each entry of the base.
	if err := manifest.ValidateTotals(w.nodeCount.Add(int64(len(n.children)))-int64(w.baseTree.Len()), 0); err != nil {
		return err
	}
	prefix, slots := manifest.GetPrefix(path), deepCaptures
	if w.Base == nil {
		slots = deepImports
	}
	return w.forEachChild(path, slots, len(n.children), len(n.children), func(index int) error {
		child, previousChild := &n.children[index], (*node)(nil)
		if w.skipsIgnored && w.options.isIgnored(prefix+child.name) {
			return nil
		} else if isUnchanged {
			if previousChild = &previous.children[index]; previousChild.watch.isValid() {
				w.reuseNode(child, previousChild)
				return nil
			}
		} else if previous != nil {
			previousChild = previous.findChild(child.name)
		}
		return w.walkNode(directory, child.name, prefix+child.name, child, previousChild)
	})
}

func (w *walker) listDirectory(directory int, n *node) error {
	w.renames.AddDirectory(directory)
	w.readInodeID(directory, n)
	names, err := readNames(directory)
	if err != nil {
		return err
	}
	if err := w.admitNodes(len(names)); err != nil {
		return err
	}
	n.children = make([]node, len(names))
	for index, name := range names {
		n.children[index].name = name
	}
	if n.attributes, err = readUnsavedAttributes(directory, w.IsUpper); err != nil {
		return err
	}
	return w.readOverlayAttributes(directory, n)
}

// readInodeID spares a commit the opening of each path that it saves.
func (w *walker) readInodeID(descriptor int, n *node) {
	if w.Base == nil {
		return
	}
	if identity, err := GetIdentity(descriptor, ""); err == nil && identity.Inode == n.version.inode && identity.BirthNanos <= n.version.changedNanos {
		n.inodeID = identity.getDirectoryID()
	}
}

func (w *walker) readFile(file int, path string, n *node) (err error) {
	w.readInodeID(file, n)
	if n.attributes, err = readUnsavedAttributes(file, w.IsUpper); err != nil {
		return err
	}
	if err := w.readOverlayAttributes(file, n); err != nil || n.isMetacopy {
		return err
	}
	// The name may have been replaced since it was examined, and the stat cache must not mix two files.
	var stat unix.Stat_t
	if err := unix.Fstat(file, &stat); err != nil {
		return err
	}
	// A single pass must not show a file that is being rewritten as deleted. A background pass skips it.
	keepsChanging, isReplaced := w.options.SinglePass && !w.isBackground, stat.Ino != n.version.inode
	if stat.Mode&unix.S_IFMT != unix.S_IFREG || isReplaced && !keepsChanging {
		return unix.ENOENT
	} else if isReplaced {
		n.version = newFileVersion(&stat)
	}
	if n.isOpen, n.openCheckErr = CheckOpenForWriting(file, stat.Ino); n.isOpen && w.isBackground {
		*n = node{name: n.name, skipReason: reasonBeingWritten}
		return nil
	}
	n.isOpen = n.isOpen || w.isMapped(n)
	entry := manifest.Entry{Size: n.version.size, Chunks: make([]chunk.Hash, chunk.Count(n.version.size))}
	if n.chunks = entry.Chunks; n.isOpen && w.options.isIgnored(path) || w.hashBudget.Add(-entry.Size) < 0 {
		return nil
	}
	var isTruncated atomic.Bool
	err = w.forEach(len(entry.Chunks), func(index int) error {
		buffer := chunkBuffers.Get().(*[chunk.MaxSize]byte)
		defer chunkBuffers.Put(buffer)
		data := buffer[:entry.GetChunk(index).Size]
		if err := readChunkAt(file, index, data); errors.Is(err, io.ErrUnexpectedEOF) {
			isTruncated.Store(true)
			return nil
		} else if err != nil {
			return NewPathError("read", n.name, err)
		}
		entry.Chunks[index] = chunk.ComputeHash(data)
		w.hashedBytes.Add(int64(len(data)))
		progress.From(w.ctx).Add(int64(len(data)))
		return nil
	})
	if err == nil && isTruncated.Load() {
		if keepsChanging {
			return nil
		}
		return io.ErrUnexpectedEOF
	}
	// An import's cache serves only its second pass, and an import takes open files as they are.
	isClosed := !n.isOpen && (n.openCheckErr == nil || w.Base == nil)
	n.isCacheable = err == nil && isClosed && !w.mayBeMapped(n) && !isReplaced
	return err
}

// readChunkAt fills data from the start of the chunk with the given index.
func readChunkAt(file, index int, data []byte) error {
	for offset := int64(index) * chunk.MaxSize; len(data) > 0; {
		length, err := unix.Pread(file, data, offset)
		if errors.Is(err, unix.EINTR) {
			continue
		} else if err != nil {
			return err
		} else if length == 0 {
			return io.ErrUnexpectedEOF
		}
		data, offset = data[length:], offset+int64(length)
	}
	return nil
}

// readOverlayAttributes decodes the attributes that overlayfs keeps on upper files. A run cannot
// forge them: overlayfs refuses or escapes these names, and the upper directory is out of its reach.
func (w *walker) readOverlayAttributes(descriptor int, n *node) error {
	if !w.IsUpper {
		return nil
	}
	var buffer [manifest.MaxPathBytes + 1]byte
	var firstErr error
	getAttribute := func(name string) (string, bool) {
		length, err := unix.Fgetxattr(descriptor, name, buffer[:])
		if err != nil && !errors.Is(err, unix.ENODATA) {
			firstErr = err
		}
		return string(buffer[:max(length, 0)]), err == nil
	}
	if n.kind == manifest.File {
		if _, n.isMetacopy = getAttribute("trusted.overlay.metacopy"); !n.isMetacopy {
			return firstErr
		}
	} else if value, _ := getAttribute("trusted.overlay.opaque"); value == "y" {
		n.isOpaque = true
		return firstErr
	}
	n.redirect, _ = getAttribute("trusted.overlay.redirect")
	return firstErr
}

// findDifference returns a path at which two passes disagree.
func findDifference(first, second *node, allowOpenFiles bool) (path string, found bool) {
	if first.watch != nil && first.watch == second.watch {
		return "", false
	}
	if allowOpenFiles && (first.isOpen || second.isOpen) && first.version.inode == second.version.inode {
		return "", false
	}
	for index := range max(len(first.children), len(second.children)) {
		switch {
		case index == len(first.children):
			return second.children[index].name, true
		case index == len(second.children):
			return first.children[index].name, true
		case first.children[index].name != second.children[index].name:
			return min(first.children[index].name, second.children[index].name), true
		}
		if path, found := findDifference(&first.children[index], &second.children[index], allowOpenFiles); found {
			return strings.TrimSuffix(first.children[index].name+"/"+path, "/"), true
		}
	}
	return "", first.version != second.version || first.skipReason != second.skipReason || !slices.Equal(first.chunks, second.chunks)
}
