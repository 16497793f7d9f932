// Package renames records the renames below a directory, and finds where they took a path.
//
// Two histories can leave equal inodes, bytes and times: `sed -i … a; mv a b` and `sed … a > b; rm a`. Only the kernel's events separate them.
package renames

import (
	"cmp"
	"errors"
	"log/slog"
	"math"
	"slices"
	"sort"

	"golang.org/x/sys/unix"
)

// maxEventCount bounds the events of one Record. Exceeding it causes a gap.
const maxEventCount = 1 << 17

// A handle is the type and the bytes of a file handle. It identifies an inode within its file system.
type handle string

// A location is a directory entry. The zero value stands for one in a directory that reports no events.
type location struct {
	directory handle
	name      string
}

type event struct {
	from, to     location
	file         handle
	fileSystemID unix.Fsid
	position     Position
	// isOrphan marks an event of listener.orphans.
	isDirectory, isOrphan bool
}

// A Position orders the events and gaps of the process.
type Position int64

// A Record holds the renames below one directory. A nil Record has a permanent gap.
type Record struct {
	root int
	// workID is that of the overlay's work directory, if root is an upper directory.
	rootID, workID inodeID
	fileSystemID   unix.Fsid
	mountID        int
	// markedDirectory is the descriptor through which the file system is marked, or -1 if each directory has its own mark.
	markedDirectory int

	// The listener's mutex guards the remaining fields.
	events []event
	// The Record covers what follows start. It has a gap if gapEnd, the position of the last one, is beyond that.
	start, gapEnd Position
	// directories has this Record's keys in the listener's recordsByDirectory.
	directories []handle
}

// Options describes the directory of a Record.
type Options struct {
	// HasGap says that renames may have preceded Start.
	HasGap bool
	// IsUpper says that an overlay adds directories at any time, so that only a mark of the whole file system sees every rename.
	// Its work directory is the sibling "work".
	IsUpper bool
}

// Start records the renames below root, which must stay open until Close. It returns nil if the kernel does not report them.
func Start(root int, options Options) *Record {
	r := &Record{root: root, markedDirectory: -1}
	err := processListener.addRecord(r, options.IsUpper)
	if err != nil {
		slog.Warn("cannot record the renames of a mount, so a deletion beside excluded or omitted paths needs --omit", "error", err)
		r.Close()
		return nil
	}
	if r.AddDirectories(); options.HasGap {
		processListener.mutex.Lock()
		defer processListener.mutex.Unlock()
		processListener.position++
		r.gapEnd = max(r.gapEnd, processListener.position)
	}
	return r
}

// AddDirectories calls AddDirectory for every directory below the root.
func (r *Record) AddDirectories() {
	if r == nil || r.markedDirectory >= 0 {
		return
	}
	if WalkDirectories(r.root, "", func(directory int, _ string, _ []entry) error { r.AddDirectory(directory); return nil }, nil) != nil {
		processListener.mutex.Lock()
		defer processListener.mutex.Unlock()
		r.gapEnd = math.MaxInt64
	}
}

// AddDirectory extends a Record without a file system mark to a directory that is newer than Start. It must precede the saving of an entry there.
func (r *Record) AddDirectory(directory int) {
	if r == nil || r.markedDirectory >= 0 {
		return
	}
	directoryHandle, _, err := getHandle(directory, "")
	l := &processListener
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if errors.Join(err, unix.FanotifyMark(l.group, unix.FAN_MARK_ADD, eventMask, directory, "")) != nil {
		r.gapEnd = math.MaxInt64
	} else {
		l.addDirectory(r, directoryHandle)
	}
}

// GetPosition returns the position after every rename that has returned.
func (r *Record) GetPosition() Position {
	if r == nil {
		return 0
	}
	processListener.mutex.Lock()
	defer processListener.mutex.Unlock()
	processListener.readEvents()
	return processListener.position
}

// HasEventsAfter reports whether a rename may have followed position.
func (r *Record) HasEventsAfter(position Position) bool {
	if r == nil {
		return true
	}
	processListener.mutex.Lock()
	defer processListener.mutex.Unlock()
	processListener.readEvents()
	return r.gapEnd > r.start || len(listEventsAfter(r.events, position)) > 0
}

// Truncate drops the events and gaps before position.
func (r *Record) Truncate(position Position) {
	if r == nil {
		return
	}
	processListener.mutex.Lock()
	defer processListener.mutex.Unlock()
	r.start = max(r.start, position)
	r.events = slices.Clone(listEventsAfter(r.events, position))
}

// Close ends the recording.
func (r *Record) Close() {
	if r != nil {
		processListener.removeRecord(r)
	}
}

func (r *Record) listEvents() (_ []event, hasGap bool) {
	if r == nil {
		return nil, true
	}
	processListener.mutex.Lock()
	defer processListener.mutex.Unlock()
	processListener.readEvents()
	events := slices.Clone(r.events)
	for _, e := range listEventsAfter(processListener.orphans, r.start) {
		if r.markedDirectory >= 0 && e.fileSystemID == r.fileSystemID {
			events = append(events, e)
		}
	}
	slices.SortFunc(events, func(a, b event) int { return cmp.Compare(a.position, b.position) })
	return events, r.gapEnd > r.start
}

func listEventsAfter(events []event, position Position) []event {
	return events[sort.Search(len(events), func(index int) bool { return events[index].position > position }):]
}

func (r *Record) addEvent(e event) {
	if len(r.events) == maxEventCount {
		r.addGap(e.position)
	}
	r.events = append(r.events, e)
}

func (r *Record) addGap(position Position) { r.events, r.gapEnd = nil, max(r.gapEnd, position) }
