// Package reads records which files of an overlay other processes open, and which directories they list. See journal/tracked-reads.md.
//
// An event names an inode, and never a path, so no rename, link or bind mount hides a read. An inode has up to two paths: the one at which
// the executor has put it, and for one that the run has made, the one that it has now.
// An event has no access mode, and a mapping causes none. So opening a file for writing counts as a read too.
package reads

import (
	"errors"
	"log/slog"
	"maps"
	"os"

	"golang.org/x/sys/unix"
)

const (
	// maxInodeCount bounds the inodes of one Record, whether their paths are tracked or not.
	maxInodeCount = 1 << 20
	// layerShift is below the bits in which xino numbers a lower layer, and above the inode numbers of the upper one.
	layerShift = 48
)

// GetListingKey returns the key of a directory's listing. The key of a file is its path.
func GetListingKey(directory string) string { return directory + "/" }

// Layers are what an overlay is made of.
type Layers struct {
	// Upper is a descriptor of the upper directory.
	Upper int
	// ListLowerPaths returns the paths that have an inode number in the lower layers.
	ListLowerPaths func(number uint64) []string
}

// A file describes an inode. birthTime tells it from an earlier one with its number.
type file struct {
	device, number uint64
	birthTime      unix.StatxTimestamp
	isDirectory    bool
}

func statFile(parent int, name string) (file, error) {
	f, _, err := statFileAndMount(parent, name)
	return f, err
}

// statFileAndMount also returns a mount ID, which Linux reuses before version 6.8.
func statFileAndMount(parent int, name string) (_ file, mountID uint64, _ error) {
	const mask = unix.STATX_TYPE | unix.STATX_INO | unix.STATX_BTIME | unix.STATX_MNT_ID | unix.STATX_MNT_ID_UNIQUE
	var stat unix.Statx_t
	err := os.NewSyscallError("statx", unix.Statx(parent, name, unix.AT_EMPTY_PATH|unix.AT_SYMLINK_NOFOLLOW, mask, &stat))
	return file{unix.Mkdev(stat.Dev_major, stat.Dev_minor), stat.Ino, stat.Btime, stat.Mode&unix.S_IFMT == unix.S_IFDIR}, stat.Mnt_id, err
}

func (f file) getKey(path string) string {
	if f.isDirectory {
		return GetListingKey(path)
	}
	return path
}

// A usage is the sum of the events of one inode.
type usage struct {
	file
	// isRead says that a process has certainly read the content, and not only opened it.
	isRead bool
}

// A placement is an inode that the executor has put at path, or has found there.
type placement struct {
	file
	path string
}

// A Record has the reads of one overlay. It holds no descriptor of that, which would keep it busy. A nil Record has a gap.
// Calls of its methods, except HasGap, must not be concurrent.
type Record struct {
	device uint64
	// layers is nil if the overlay is older than the Record, which then knows only its placements.
	layers *Layers
	// placements is by inode number. currentNumbers has the last number that was placed at each path, or 0 after its deletion.
	placements     map[uint64]placement
	currentNumbers map[string]uint64
	// upperInodes are those of the run's own that it has used. upperDirectories has the last known path of each directory there.
	upperInodes      map[uint64]file
	upperDirectories map[uint64]string
	reportsFileReads bool
	// hasKnownRoot is by mount ID.
	hasKnownRoot map[uint64]bool

	// The listener's mutex guards the remaining fields. usages has the events since the last Take, by inode number.
	usages  map[uint64]usage
	samples map[sampleKey][]sample
	hasGap  bool
}

// Start records the reads of the overlay whose root is open as root. If layers is nil, the result has a gap. The caller closes it.
func Start(root int, layers *Layers) *Record {
	r := &Record{
		placements: map[uint64]placement{}, currentNumbers: map[string]uint64{}, upperInodes: map[uint64]file{},
		upperDirectories: map[uint64]string{}, usages: map[uint64]usage{}, hasGap: layers == nil,
		hasKnownRoot: map[uint64]bool{}, samples: map[sampleKey][]sample{},
	}
	rootFile, err := statFile(root, "")
	r.device, r.placements[rootFile.number] = rootFile.device, placement{file: rootFile}
	if err == nil && layers != nil {
		r.layers = new(*layers)
		r.layers.Upper, err = unix.FcntlInt(uintptr(layers.Upper), unix.F_DUPFD_CLOEXEC, 0)
	}
	processListener.mutex.Lock()
	defer processListener.mutex.Unlock()
	if err == nil {
		err = processListener.addRecord(r, root)
	}
	r.addGapAfter(err)
	return r
}

// addGapAfter requires the listener's mutex.
func (r *Record) addGapAfter(err error) {
	if err != nil {
		r.addGap()
		slog.Warn("cannot record the reads of a mount, so every tracked path counts as read", "error", err)
	}
}

func (r *Record) addGap() { r.hasGap, r.usages = true, map[uint64]usage{} }

func (r *Record) addEvent(mask uint64, f file) {
	isRead := mask&unix.FAN_ACCESS != 0 || !f.isDirectory && mask&unix.FAN_CLOSE_NOWRITE != 0
	if f.isDirectory && !isRead {
		return
	}
	previous := r.usages[f.number]
	if r.usages[f.number] = (usage{f, isRead || previous.isRead && previous.file == f}); len(r.usages) > maxInodeCount {
		r.addGap()
	}
}

// Place notes the inodes that paths have below root. No process may have moved one since the executor put it there.
// From then on the Record also reports the files that are certainly read.
func (r *Record) Place(root int, paths []string) {
	if r == nil {
		return
	}
	var errs []error
	for _, path := range paths {
		f, err := r.findFile(root, path)
		if r.currentNumbers[path] = f.number; f.number != 0 {
			r.placements[f.number] = placement{f, path}
		}
		if errs = append(errs, err); r.upperInodes[f.number] != f {
			delete(r.upperInodes, f.number) // The number has been reused.
		}
	}
	processListener.mutex.Lock()
	defer processListener.mutex.Unlock()
	if !r.reportsFileReads && processListener.recordsByDevice[r.device] == r {
		r.reportsFileReads, errs = true, append(errs, processListener.reportFileReads(root))
	}
	r.addGapAfter(errors.Join(errs...))
}

// findFile returns the zero value if path does not exist.
func (r *Record) findFile(root int, path string) (file, error) {
	how := &unix.OpenHow{Flags: unix.O_PATH | unix.O_NOFOLLOW | unix.O_CLOEXEC, Resolve: unix.RESOLVE_NO_SYMLINKS | unix.RESOLVE_NO_XDEV}
	if path == "" {
		path = "."
	}
	descriptor, err := unix.Openat2(root, path, how)
	if isGone(err) {
		return file{}, nil
	} else if err != nil {
		return file{}, &os.PathError{Op: "open", Path: path, Err: err}
	}
	defer unix.Close(descriptor)
	f, err := statFile(descriptor, "")
	if err == nil && f.device != r.device {
		err = &os.PathError{Op: "open", Path: path, Err: unix.EXDEV}
	}
	return f, err
}

func isGone(err error) bool {
	return errors.Is(err, unix.ENOENT) || errors.Is(err, unix.ENOTDIR) || errors.Is(err, unix.ELOOP)
}

// Reads has keys of files and listings.
type Reads struct {
	// Opened includes the other two. It is complete only if IsExact.
	Opened []string
	// Current was certainly read, from the inode that the executor last put at its path. Outdated was opened from an earlier one.
	Current, Outdated []string
	// Roots are paths at which those processes see the overlay, or UnknownRoot.
	Roots   []string
	IsExact bool
}

// Take returns the reads since the last call, and again those of the run's own files.
func (r *Record) Take() (reads Reads) {
	if r == nil {
		return reads
	}
	processListener.mutex.Lock()
	processListener.readEvents()
	usages, samples := r.usages, r.samples
	r.usages, r.samples = map[uint64]usage{}, map[sampleKey][]sample{}
	processListener.mutex.Unlock()
	reads.Roots = r.resolveRoots(samples)
	var err error
	for _, used := range usages {
		if !r.resolveUsage(used, &reads) && r.layers != nil {
			err = errors.New("an inode of a lower layer has no known path")
		}
	}
	if r.layers != nil && len(r.upperInodes) > 0 {
		err = errors.Join(err, r.resolveUpperInodes(&reads))
	}
	if len(r.upperInodes) > maxInodeCount {
		clear(r.upperInodes)
		err = errors.New("the run has made too many files")
	}
	processListener.mutex.Lock()
	defer processListener.mutex.Unlock()
	r.addGapAfter(err)
	reads.IsExact = !r.hasGap
	return reads
}

// resolveUsage adds the paths at which the executor has put an inode. It returns false if there must be one, and is none.
func (r *Record) resolveUsage(used usage, reads *Reads) bool {
	var paths []string
	placed, isPlaced := r.placements[used.number]
	if isLower(used.number) && r.layers != nil {
		paths = r.layers.ListLowerPaths(used.number)
	}
	if isPlaced {
		for _, path := range paths { // The run may have moved or linked it from there.
			reads.Opened = append(reads.Opened, used.getKey(path))
		}
		paths = []string{placed.path}
	}
	// The upper file system can give the number of a deleted file to one of the run's.
	isOwn := !isLower(used.number) && placed.file != used.file
	if isOwn && r.layers != nil {
		r.upperInodes[used.number] = used.file
	}
	for _, path := range paths {
		key := used.getKey(path)
		reads.Opened = append(reads.Opened, key)
		if number, isKnown := r.currentNumbers[path]; isKnown && number != used.number && !isOwn {
			reads.Outdated = append(reads.Outdated, key)
		} else if used.isRead && !isOwn {
			reads.Current = append(reads.Current, key)
		}
	}
	return !isLower(used.number) || len(paths) > 0
}

// resolveUpperInodes adds the present paths of upperInodes. The upper directory is gone once the overlay has ended.
func (r *Record) resolveUpperInodes(reads *Reads) error {
	directories := map[uint64]string{}
	err := walkDirectory(r.layers.Upper, ".", "", func(path string, number uint64, isDirectory bool) {
		if isDirectory {
			directories[number] = path
		} else if r.upperInodes[number].number != 0 {
			reads.Opened = append(reads.Opened, path)
		}
	})
	if maps.Copy(r.upperDirectories, directories); len(r.upperDirectories) > maxInodeCount {
		r.upperDirectories = directories
	}
	for number, path := range r.upperDirectories {
		if r.upperInodes[number].isDirectory {
			reads.Opened = append(reads.Opened, GetListingKey(path))
		}
	}
	return err
}

// HasGap reports whether a read is known to be missing. It first dispatches the queued events, which `run` relies on before it detaches its bind mount.
func (r *Record) HasGap() bool {
	processListener.mutex.Lock()
	defer processListener.mutex.Unlock()
	processListener.readEvents()
	return r == nil || r.hasGap
}

// Close ends the recording.
func (r *Record) Close() {
	if r == nil {
		return
	}
	if r.layers != nil {
		unix.Close(r.layers.Upper)
		r.layers = nil
	}
	processListener.mutex.Lock()
	defer processListener.mutex.Unlock()
	r.addGap()
	processListener.removeRecord(r)
}
