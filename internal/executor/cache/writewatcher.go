package cache

import (
	"bytes"
	"encoding/binary"
	"errors"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// minWatchedBytes is the size below which hashing a tail again costs too little to spend a watch on it.
const minWatchedBytes = 128 << 10

// A writeWatcher reports other programs' writes to segments, which an append can hide from the stamp. The zero value is ready.
//
// The cache appends through the descriptor that created the file without a name, and IN_EXCL_UNLINK leaves out exactly those writes.
// Writes through a mapping raise no event, so the delayed scrub remains. See journal/warm-runs.md.
type writeWatcher struct {
	// mutex may be taken with a segment's mutex held.
	mutex sync.Mutex
	// instance is valid if watches is not nil.
	instance int
	watches  map[int32]*writeWatch
}

type writeWatch struct {
	watcher    *writeWatcher
	descriptor int32
	// hasEvent is guarded by the watcher's mutex.
	hasEvent bool
}

// addWatch returns nil if the user has no inotify instance or watch left.
func (w *writeWatcher) addWatch(path string) *writeWatch {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.watches == nil {
		instance, err := unix.InotifyInit1(unix.IN_CLOEXEC | unix.IN_NONBLOCK)
		if err != nil {
			return nil
		}
		w.instance, w.watches = instance, map[int32]*writeWatch{}
	}
	descriptor, err := unix.InotifyAddWatch(w.instance, path, unix.IN_MODIFY|unix.IN_EXCL_UNLINK|unix.IN_ONESHOT|unix.IN_MASK_CREATE)
	if err != nil {
		return nil
	}
	watch := &writeWatch{watcher: w, descriptor: int32(descriptor)}
	w.watches[watch.descriptor] = watch
	return watch
}

// readEvents needs the mutex. An overflow or a failure counts as an event of every watch.
func (w *writeWatcher) readEvents() {
	var buffer [1024]byte
	for {
		length, err := unix.Read(w.instance, buffer[:])
		if errors.Is(err, unix.EAGAIN) {
			return
		}
		events := make([]unix.InotifyEvent, max(length, 0)/unix.SizeofInotifyEvent) // The events of a file have no name.
		hasLostEvents := errors.Join(err, binary.Read(bytes.NewReader(buffer[:]), binary.NativeEndian, events)) != nil
		for _, event := range events {
			if watch := w.watches[event.Wd]; watch != nil {
				watch.hasEvent = true
			}
			hasLostEvents = hasLostEvents || event.Mask&unix.IN_Q_OVERFLOW != 0
		}
		if hasLostEvents {
			for _, watch := range w.watches {
				watch.hasEvent = true
			}
			return
		}
	}
}

func (w *writeWatcher) close() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.watches != nil {
		unix.Close(w.instance)
		w.watches = nil
	}
}

// isQuiet reports whether no other program has written to the file since the watch began. watch may be nil.
func (watch *writeWatch) isQuiet() bool {
	if watch == nil {
		return false
	}
	w := watch.watcher
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.watches[watch.descriptor] != watch {
		return false
	}
	w.readEvents()
	return !watch.hasEvent
}

// remove may be called on nil.
func (watch *writeWatch) remove() {
	if watch == nil {
		return
	}
	w := watch.watcher
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.watches[watch.descriptor] == watch {
		delete(w.watches, watch.descriptor)
		_, _ = unix.InotifyRmWatch(w.instance, uint32(watch.descriptor)) // Its first event has removed it already.
	}
}

func (s *Segment) endWatch() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.watch.remove()
	s.watch, s.mayHideChange = nil, true
}

// findHiddenChange hashes the segment if an append may have hidden a change, and reports whether it found damage.
func (s *Segment) findHiddenChange(watcher *writeWatcher) bool {
	s.verifyMutex.Lock()
	defer s.verifyMutex.Unlock()
	s.mutex.Lock()
	isDue := !s.scrubTime.IsZero() && (s.mayHideChange || !s.watch.isQuiet())
	if isDue {
		s.watch.remove()
		s.watch, s.mayHideChange, s.scrubTime = nil, false, time.Time{}
		if s.size >= minWatchedBytes {
			s.watch = watcher.addWatch(s.getDescriptorPath()) // It precedes the hash, so that no write falls between them.
		}
	}
	s.mutex.Unlock()
	if !isDue || s.verify() {
		return false
	}
	s.seal(stateDamaged)
	return true
}
