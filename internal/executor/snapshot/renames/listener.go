package renames

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"math"
	"os"
	"slices"
	"sync"

	"golang.org/x/sys/unix"
)

const (
	eventMask      = unix.FAN_RENAME | unix.FAN_ONDIR
	directoryFlags = unix.O_RDONLY | unix.O_DIRECTORY | unix.O_NOFOLLOW | unix.O_CLOEXEC
	pathFlags      = unix.O_PATH | unix.O_DIRECTORY | unix.O_CLOEXEC
)

type inodeID struct{ device, inode uint64 }

type directoryKey struct {
	fileSystemID unix.Fsid
	directory    handle
}

// A listener passes the events of one fanotify group to the Records that they concern. A user has few groups, so a process has
// one listener, whose group and goroutine exist while it has a Record. mutex guards all fields, and is taken last.
type listener struct {
	mutex sync.Mutex
	// file owns group.
	file               *os.File
	group              int
	buffer             [64 << 10]byte
	recordsByRoot      map[inodeID]*Record
	recordsByWork      map[inodeID]*Record
	recordsByDirectory map[directoryKey]*Record
	// fileSystems has the Records of each marked file system, by mount ID.
	fileSystems map[unix.Fsid]map[int][]*Record
	// position counts the events and gaps of all Records.
	position Position
	// orphans has the events without a known owner, as after the deletion of their directories. Each may belong to any Record of its file system.
	orphans []event
}

var processListener = listener{
	recordsByRoot: map[inodeID]*Record{}, recordsByWork: map[inodeID]*Record{},
	recordsByDirectory: map[directoryKey]*Record{}, fileSystems: map[unix.Fsid]map[int][]*Record{},
}

func getHandle(directory int, name string) (_ handle, mountID int, _ error) {
	fileHandle, mountID, err := unix.NameToHandleAt(directory, name, unix.AT_EMPTY_PATH)
	if err != nil {
		return "", 0, os.NewSyscallError("name_to_handle_at", err)
	}
	return handle(append(binary.NativeEndian.AppendUint32(nil, uint32(fileHandle.Type())), fileHandle.Bytes()...)), mountID, nil
}

func getInodeID(descriptor int) (inodeID, error) {
	var stat unix.Stat_t
	err := unix.Fstat(descriptor, &stat)
	return inodeID{stat.Dev, stat.Ino}, os.NewSyscallError("fstat", err)
}

// findAncestor returns a descriptor of the nearest directory at or above directory that isMatch accepts, or -1. It takes ownership of directory.
func findAncestor(directory int, isMatch func(descriptor int, id inodeID) bool) (int, error) {
	for previousID := (inodeID{}); ; {
		id, err := getInodeID(directory)
		if err != nil || id == previousID {
			unix.Close(directory)
			return -1, err
		} else if isMatch(directory, id) {
			return directory, nil
		}
		parent, err := unix.Openat2(directory, "..", &unix.OpenHow{Flags: pathFlags, Resolve: unix.RESOLVE_NO_XDEV})
		unix.Close(directory)
		if errors.Is(err, unix.EXDEV) { // directory is the root of a mount.
			return -1, nil
		} else if err != nil {
			return -1, os.NewSyscallError("openat2", err)
		}
		directory, previousID = parent, id
	}
}

func (l *listener) openGroup() error {
	group, err := unix.FanotifyInit(unix.FAN_CLOEXEC|unix.FAN_NONBLOCK|unix.FAN_REPORT_DFID_NAME_TARGET, unix.O_RDONLY)
	if err != nil {
		return os.NewSyscallError("fanotify_init", err)
	}
	l.group, l.file = group, os.NewFile(uintptr(group), "fanotify")
	connection, err := l.file.SyscallConn()
	if err != nil {
		return err
	}
	go connection.Read(func(uintptr) (isDone bool) { //nolint:errcheck // It fails once the file is closed.
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.readEvents()
		return false
	})
	return nil
}

// addRecord marks the file system of r. If that fails, as without CAP_SYS_ADMIN, the caller marks each directory, unless isUpper.
func (l *listener) addRecord(r *Record, isUpper bool) (err error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.file == nil {
		if err := l.openGroup(); err != nil {
			return err
		}
	}
	l.readEvents()
	r.start = l.position
	if r.rootID, err = getInodeID(r.root); err != nil {
		return err
	}
	if _, r.mountID, err = getHandle(r.root, ""); err != nil {
		return err
	}
	if isUpper {
		var work unix.Stat_t
		if err := unix.Fstatat(r.root, "../work", &work, unix.AT_SYMLINK_NOFOLLOW); err != nil {
			return &os.PathError{Op: "stat", Path: "../work", Err: err}
		}
		r.workID = inodeID{work.Dev, work.Ino}
		l.recordsByWork[r.workID] = r
	}
	// Btrfs takes the mark only outside its subvolumes.
	root, markErr := unix.Openat(r.root, ".", pathFlags, 0)
	if markErr != nil {
		return os.NewSyscallError("openat", markErr)
	}
	r.markedDirectory, _ = findAncestor(root, func(directory int, _ inodeID) bool {
		markErr = unix.FanotifyMark(l.group, unix.FAN_MARK_ADD|unix.FAN_MARK_FILESYSTEM, eventMask, directory, ".")
		return markErr == nil
	})
	marked := r.root
	if markErr == nil {
		marked = r.markedDirectory
	} else if isUpper {
		return os.NewSyscallError("fanotify_mark", markErr)
	}
	var stat unix.Statfs_t
	if err := unix.Fstatfs(marked, &stat); err != nil {
		return os.NewSyscallError("fstatfs", err)
	}
	if r.fileSystemID, l.recordsByRoot[r.rootID] = stat.Fsid, r; markErr == nil {
		if l.fileSystems[stat.Fsid] == nil {
			l.fileSystems[stat.Fsid] = map[int][]*Record{}
		}
		l.fileSystems[stat.Fsid][r.mountID] = append(l.fileSystems[stat.Fsid][r.mountID], r)
	}
	return nil
}

func (l *listener) removeRecord(r *Record) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.recordsByRoot[r.rootID] == r {
		delete(l.recordsByRoot, r.rootID)
	}
	if l.recordsByWork[r.workID] == r {
		delete(l.recordsByWork, r.workID)
	}
	for _, directory := range r.directories {
		delete(l.recordsByDirectory, directoryKey{r.fileSystemID, directory})
	}
	if mounts := l.fileSystems[r.fileSystemID]; slices.Contains(mounts[r.mountID], r) {
		if mounts[r.mountID] = slices.DeleteFunc(mounts[r.mountID], func(other *Record) bool { return other == r }); len(mounts[r.mountID]) == 0 {
			delete(mounts, r.mountID)
		}
		if len(mounts) == 0 {
			delete(l.fileSystems, r.fileSystemID)
			// The events of a mark that remains are dropped.
			_ = unix.FanotifyMark(l.group, unix.FAN_MARK_REMOVE|unix.FAN_MARK_FILESYSTEM, eventMask, r.markedDirectory, ".")
		}
	}
	if r.markedDirectory >= 0 {
		unix.Close(r.markedDirectory)
	}
	r.markedDirectory, r.directories, r.gapEnd = -1, nil, math.MaxInt64
	if len(l.recordsByRoot) == 0 && l.file != nil {
		go l.file.Close() // It waits for the goroutine, which takes the mutex, and for a grace period of the kernel.
		l.file, l.group, l.orphans = nil, -1, nil
	}
}

func (l *listener) addDirectory(r *Record, directory handle) {
	if key := (directoryKey{r.fileSystemID, directory}); l.recordsByDirectory[key] != r {
		l.recordsByDirectory[key], r.directories = r, append(r.directories, directory)
	}
}

// readEvents dispatches the events that are queued when it starts.
func (l *listener) readEvents() {
	if l.file == nil {
		return
	}
	// The kernel reports the size of the queue's fixed headers.
	headerBytes, err := unix.IoctlGetUint32(l.group, unix.TIOCINQ)
	for remainingCount := int(headerBytes) / unix.FAN_EVENT_METADATA_LEN; remainingCount > 0 && err == nil; {
		var length int
		length, err = unix.Read(l.group, l.buffer[:])
		for data := l.buffer[:max(length, 0)]; len(data) > 0; remainingCount-- {
			eventLength := binary.NativeEndian.Uint32(data)
			if mask := binary.NativeEndian.Uint64(data[8:]); mask&unix.FAN_Q_OVERFLOW != 0 {
				l.addGaps(math.MaxInt64)
			} else {
				l.dispatchEvent(parseEvent(mask, data[unix.FAN_EVENT_METADATA_LEN:eventLength]))
			}
			data = data[eventLength:]
		}
	}
	if err != nil && !errors.Is(err, unix.EAGAIN) {
		l.addGaps(math.MaxInt64)
	}
}

// addGaps adds a gap to each Record that starts before position.
func (l *listener) addGaps(position Position) {
	l.position++
	for _, r := range l.recordsByRoot {
		if r.start < position {
			r.addGap(l.position)
		}
	}
}

// parseEvent decodes a sequence of struct fanotify_event_info_fid.
func parseEvent(mask uint64, data []byte) (e event) {
	e.isDirectory = mask&unix.FAN_ONDIR != 0
	for order := binary.NativeEndian; len(data) > 0; data = data[order.Uint16(data[2:]):] {
		e.fileSystemID.Val = [2]int32{int32(order.Uint32(data[4:])), int32(order.Uint32(data[8:]))}
		handleEnd := 20 + order.Uint32(data[12:])
		name, _, _ := bytes.Cut(data[handleEnd:order.Uint16(data[2:])], []byte{0})
		switch parsed := (location{handle(data[16:handleEnd]), string(name)}); data[0] {
		case unix.FAN_EVENT_INFO_TYPE_OLD_DFID_NAME:
			e.from = parsed
		case unix.FAN_EVENT_INFO_TYPE_NEW_DFID_NAME:
			e.to = parsed
		case unix.FAN_EVENT_INFO_TYPE_FID:
			e.file = parsed.directory
		}
	}
	return e
}

// dispatchEvent adds e to each Record that it may concern. Copies of one file system image have equal IDs and handles, so there can be several.
func (l *listener) dispatchEvent(e event) {
	l.position++
	e.position = l.position
	getMarked := func(directory handle) *Record { return l.recordsByDirectory[directoryKey{e.fileSystemID, directory}] }
	if r := cmp.Or(getMarked(e.from.directory), getMarked(e.to.directory)); r != nil {
		r.addEvent(e)
	}
	isOrphan := len(l.fileSystems[e.fileSystemID]) > 0
	for _, records := range l.fileSystems[e.fileSystemID] {
		owner, isKnown := l.findOwner(records[0].root, e.from.directory)
		if owner == nil && e.to.directory != e.from.directory { // A file can leave a mount, and return.
			var isTargetKnown bool
			owner, isTargetKnown = l.findOwner(records[0].root, e.to.directory)
			isKnown = owner != nil || isKnown && isTargetKnown
		}
		if isOrphan = isOrphan && !isKnown; owner != nil && owner.mountID == records[0].mountID {
			owner.addEvent(e)
		}
	}
	if isOrphan && len(l.orphans) == maxEventCount {
		l.addGaps(l.orphans[maxEventCount/2].position)
		l.orphans = slices.Delete(l.orphans, 0, maxEventCount/2)
	}
	if e.isOrphan = isOrphan; isOrphan {
		l.orphans = append(l.orphans, e)
	}
}

// openHandle returns -1 if the inode has no link, or cannot be opened. Ext4 gives ENOMEM while it reuses the number of a deleted one.
func openHandle(mount int, file handle) int {
	fileHandle := unix.NewFileHandle(int32(binary.NativeEndian.Uint32([]byte(file))), []byte(file[4:]))
	descriptor, err := unix.OpenByHandleAt(mount, fileHandle, unix.O_PATH|unix.O_CLOEXEC)
	if err != nil {
		return -1
	}
	var stat unix.Stat_t
	if unix.Fstat(descriptor, &stat) != nil || stat.Nlink == 0 {
		unix.Close(descriptor)
		return -1
	}
	return descriptor
}

// findOwner returns the Record whose root is at or above directory, if any. isKnown is false if directory is deleted, and after an error.
func (l *listener) findOwner(mount int, directory handle) (owner *Record, isKnown bool) {
	if directory == "" {
		return nil, false
	}
	descriptor := openHandle(mount, directory)
	if descriptor < 0 {
		return nil, false
	}
	level := 0
	isOwned := func(_ int, id inodeID) bool {
		// An overlay moves a directory to work/work before it deletes it. The entries of work/work itself are its temporary files.
		if owner = l.recordsByRoot[id]; owner == nil && level > 1 {
			owner = l.recordsByWork[id]
		}
		level++
		return owner != nil
	}
	root, err := findAncestor(descriptor, isOwned)
	if root >= 0 {
		unix.Close(root)
	}
	return owner, err == nil
}
