package snapshot

import (
	"context"
	"encoding/binary"
	"errors"
	"os"
	"runtime"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/internal/format/manifest"
)

const (
	// minWatchedNodeCount is the size from which walking an upper directory takes about as long as the rest of a small commit.
	minWatchedNodeCount = 512

	fileEvents      = unix.IN_ONESHOT | unix.IN_OPEN | unix.IN_MODIFY | unix.IN_ATTRIB
	directoryEvents = unix.IN_ONESHOT | unix.IN_CREATE | unix.IN_DELETE | unix.IN_MOVE | unix.IN_MODIFY | unix.IN_ATTRIB
)

// A watcher lets a pass reuse the subtrees of an upper directory that nobody has touched since an earlier pass.
//
// Invariant: if a node's watch is valid after readEvents, the node and all its descendants still have the recorded versions and content.
//   - Each inode has its own one-shot inotify watch, so a write through a hard link that was removed again is seen too.
//   - A watch is added first. The inode must then still have the node's version, and not be open for writing.
//   - Any later open ends the watch, because a write through a mapping causes no event.
//   - An event invalidates the watches of all ancestors, and lost events invalidate every watch.
//
// A node without a valid watch is read as if there were no watcher. So a restart, an exhausted limit or an unsuitable
// kernel costs only time. Scanner.mutex guards a watcher and its watches.
type watcher struct {
	// file is nil until the first watch, and after events were lost.
	file *os.File
	// mutex guards all of those among the workers of one Watch call.
	mutex sync.Mutex
	// watches maps a watch descriptor that has not fired to its newest watch.
	watches map[int32]*watch
}

type watch struct {
	parent  *watch
	isStale bool
	// descendantCount is that of the node.
	descendantCount int64
}

func (w *watch) isValid() bool { return w != nil && !w.isStale }

func (w *watch) invalidate() {
	for ; w.isValid(); w = w.parent {
		w.isStale = true
	}
}

// watcherCount and watchCount are what all watchers of this process use of the kernel's limits.
var watcherCount, watchCount atomic.Int64

var errWatchLimit = errors.New("the executor uses its share of the inotify limits")

// addWatch watches the inode that descriptor is open on.
func (w *watcher) addWatch(descriptor int, events uint32) (*watch, error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	limits := getWatchLimits()
	if watchCount.Load() >= limits.watchCount || w.file == nil && watcherCount.Load() >= limits.watcherCount {
		return nil, errWatchLimit
	}
	if w.file == nil {
		instance, err := unix.InotifyInit1(unix.IN_CLOEXEC)
		if err != nil {
			return nil, os.NewSyscallError("inotify_init1", err)
		}
		watcherCount.Add(1)
		w.file, w.watches = os.NewFile(uintptr(instance), "inotify"), map[int32]*watch{}
	}
	watchDescriptor, err := unix.InotifyAddWatch(int(w.file.Fd()), GetDescriptorPath(descriptor), events)
	if err != nil {
		return nil, os.NewSyscallError("inotify_add_watch", err)
	}
	replaced, added := w.watches[int32(watchDescriptor)], &watch{}
	if replaced.invalidate(); replaced == nil {
		watchCount.Add(1)
	}
	w.watches[int32(watchDescriptor)] = added
	return added, nil
}

// readEvents invalidates the watches whose events are queued. It does not wait for more.
func (w *watcher) readEvents() {
	if w.file == nil {
		return
	}
	byteCount, err := unix.IoctlGetUint32(int(w.file.Fd()), unix.TIOCINQ)
	events := make([]byte, byteCount)
	if err == nil && byteCount > 0 {
		var length int
		length, err = w.file.Read(events)
		events = events[:length]
	}
	if err != nil || len(events) != int(byteCount) {
		w.removeWatches()
		return
	}
	for len(events) > 0 {
		watchDescriptor := int32(binary.NativeEndian.Uint32(events))
		mask, nameLength := binary.NativeEndian.Uint32(events[4:]), binary.NativeEndian.Uint32(events[12:])
		if mask&unix.IN_Q_OVERFLOW != 0 {
			w.removeWatches()
			return
		}
		if fired := w.watches[watchDescriptor]; fired != nil {
			fired.invalidate()
			delete(w.watches, watchDescriptor)
			watchCount.Add(-1)
		}
		events = events[unix.SizeofInotifyEvent+nameLength:]
	}
}

func (w *watcher) removeWatches() {
	if w.file == nil {
		return
	}
	for _, removed := range w.watches {
		removed.invalidate()
	}
	watcherCount.Add(-1)
	watchCount.Add(-int64(len(w.watches)))
	go w.file.Close() // The kernel waits for a grace period.
	w.file, w.watches = nil, nil
}

// newWatcher returns a watcher that ends with s.
func newWatcher(s *Scanner) *watcher {
	w := &watcher{}
	runtime.AddCleanup(s, (*watcher).removeWatches, w)
	return w
}

// Watch makes later captures skip the paths of the last one that stay untouched. It does nothing for a small
// directory, or where events are not reliable. It keeps its progress when ctx ends.
func (s *Scanner) Watch(ctx context.Context) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	isWatchable := s.IsUpper && s.ProbeDirectory != "" && s.tracksMappedWrites
	if !isWatchable || s.nodeCount < minWatchedNodeCount || !CanUseFanotify() || !reportsUpperOpens(s.ProbeDirectory) {
		return nil
	}
	if s.watcher == nil {
		s.watcher = newWatcher(s)
	}
	s.watcher.readEvents()
	return runBackgroundWorkers(ctx, func(w *workers) error { return s.watchNode(w, s.Root, ".", s.previousRoot) })
}

// canBeWatched excludes the nodes that every capture must report, and those whose version does not identify their content.
func (n *node) canBeWatched() bool {
	hasKnownContent := n.kind != manifest.File || n.isMetacopy || n.isCached || n.isCacheable
	isReported := n.hasSeveralLinks || n.attributes != unsavedAttributes{} || isSaturated(n.version.modifiedNanos)
	return n.kind != manifest.Absent && hasKnownContent && !isReported
}

func (n *node) isWhiteout() bool { return n.kind == manifest.Absent && n.skipReason == "" }

// watchNode gives watches to n and its descendants, as far as they are unchanged.
func (s *Scanner) watchNode(w *workers, parent int, name string, n *node) error {
	if s.watcher.hasValidWatch(n) || len(n.children) == 0 && !n.canBeWatched() {
		return nil
	}
	flags, events := unix.O_PATH|unix.O_NOFOLLOW, uint32(fileEvents)
	switch n.kind {
	case manifest.File:
		flags = fileFlags
	case manifest.Directory:
		events = directoryEvents
	}
	descriptor, err := openAt(parent, name, flags, s.resolveFlags)
	if err != nil {
		return nil //nolint:nilerr // The path has changed, and the next pass reads it.
	}
	defer unix.Close(descriptor)
	if len(n.children) > 0 && !hasVersion(descriptor, n.version) {
		return nil // It may be another directory.
	}
	if err := w.forEach(len(n.children), func(index int) error {
		return s.watchNode(w, descriptor, n.children[index].name, &n.children[index])
	}); err != nil || !n.canBeWatched() {
		return err
	}
	added, err := s.watcher.addWatch(descriptor, events)
	if err != nil {
		return err
	}
	if n.kind == manifest.File {
		if isOpen, err := CheckOpenForWriting(descriptor, n.version.inode); isOpen || err != nil {
			return nil //nolint:nilerr // The next pass reports it.
		}
	}
	// This check comes last, because a writer may have written and closed the file just before the other one.
	if hasVersion(descriptor, n.version) {
		s.watcher.attachWatch(n, added)
	}
	return nil
}

func (w *watcher) hasValidWatch(n *node) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return n.watch.isValid()
}

// attachWatch gives n the watch, if all its children have valid ones.
func (w *watcher) attachWatch(n *node, added *watch) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for index := range n.children {
		added.descendantCount++
		if child := &n.children[index]; child.watch.isValid() {
			child.watch.parent, added.descendantCount = added, added.descendantCount+child.watch.descendantCount
		} else if !child.isWhiteout() {
			return
		}
	}
	n.watch = added
}

func hasVersion(descriptor int, expected fileVersion) bool {
	var stat unix.Stat_t
	return unix.Fstat(descriptor, &stat) == nil && newFileVersion(&stat) == expected
}
