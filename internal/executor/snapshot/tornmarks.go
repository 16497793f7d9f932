package snapshot

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"math"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/internal/platform/durable"
)

// A rename, link or chmod moves a file's ctime out of its LossInterval, so each torn file is marked by its inode. The mark holds until
// the file is truncated or `touch -a` confirms it. The inode gets FS_NOATIME_FL, so that a read cannot pass for that confirmation.
// Another write keeps the torn bytes, and confirms nothing. Nor does setting the mtime: Git does that to an object's file in place of writing it again.

// These files in ScannerConfig.TornFilesDirectory hold the fields of a tornState.
const (
	tornMarksName        = "torn-files.json"
	tornMetadataName     = "torn-metadata.json"
	tornScanName         = "torn-scan.json"
	tornPartialScanName  = "torn-partial-scan.json"
	tornConfirmationName = "torn-confirmation.json"
)

// tornState is the stored state of the check for torn files.
type tornState struct {
	// changedNanos and metadata have the ctime and the tornMetadata of each marked inode, from before its mark. Release 9f07e9e stored only the ctime.
	changedNanos map[uint64]int64
	metadata     map[uint64]tornMetadata
	// scannedNanos and confirmedNanos are the ends of the last LossIntervals that ScanTornFiles has finished, and that a caller has confirmed.
	scannedNanos, confirmedNanos int64
	// partlyScannedNanos is like scannedNanos, for a scan that has marked all files but the entries that it could not capture.
	partlyScannedNanos int64
}

// tornMetadata is the metadata that a write or `touch -a` changes, and a rename, link, chown or chmod does not.
type tornMetadata struct {
	Size          int64 `json:"size"`
	ModifiedNanos int64 `json:"mtime"`
	AccessedNanos int64 `json:"atime"`
	// BirthNanos tells the file from a later one with its inode number.
	BirthNanos int64 `json:"btime"`
	// HasSentinel says that the file has a sentinel extent, so it was not truncated since it was marked.
	HasSentinel bool `json:"sentinel,omitempty"`
}

func newTornMetadata(descriptor int, stat *unix.Stat_t, hasSentinel bool) tornMetadata {
	identity, _ := GetIdentity(descriptor, "") // The descriptor is valid.
	return tornMetadata{stat.Size, convertToNanos(stat.Mtim), convertToNanos(stat.Atim), identity.BirthNanos, hasSentinel}
}

// isConfirmedBy reports whether the file was replaced, truncated or given to `touch -a`. changedNanos is the ctime that belongs to current.
// No write since the mark has an mtime before lossNanos.
func (m tornMetadata) isConfirmedBy(current tornMetadata, changedNanos, lossNanos int64) bool {
	isTruncated := current.Size < m.Size || m.HasSentinel && !current.HasSentinel
	// If both times are new, one call may have set both, unless the last change of the inode set the atime alone.
	isAccessTimeSetAlone := current.ModifiedNanos == m.ModifiedNanos || current.AccessedNanos == changedNanos && current.ModifiedNanos != changedNanos
	// An append explains the new mtime, so a later atime counts also after a rename or chmod has advanced the ctime.
	isAppended := current.Size > m.Size && current.ModifiedNanos >= lossNanos
	isAccessTimeSetLater := isAppended && current.ModifiedNanos < current.AccessedNanos && current.AccessedNanos <= changedNanos
	return current.BirthNanos != m.BirthNanos || isTruncated || current.AccessedNanos != m.AccessedNanos && (isAccessTimeSetAlone || isAccessTimeSetLater)
}

func (t *tornState) getFieldsByFileName() map[string]any {
	return map[string]any{
		tornMarksName: &t.changedNanos, tornMetadataName: &t.metadata,
		tornScanName: &t.scannedNanos, tornPartialScanName: &t.partlyScannedNanos, tornConfirmationName: &t.confirmedNanos,
	}
}

// loadTornState needs the mutex.
func (s *Scanner) loadTornState() error {
	if s.torn.changedNanos != nil || s.TornFilesDirectory == "" {
		return nil
	}
	state := tornState{changedNanos: map[uint64]int64{}, metadata: map[uint64]tornMetadata{}}
	for name, value := range state.getFieldsByFileName() {
		path := filepath.Join(s.TornFilesDirectory, name)
		data, err := os.ReadFile(path)
		if err == nil {
			err = json.Unmarshal(data, value)
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return fmt.Errorf("load %q: %w", path, err)
		}
	}
	s.torn = state
	return nil
}

// storeTornState needs the mutex. It writes the files of names in that order.
func (s *Scanner) storeTornState(names ...string) error {
	for _, name := range names {
		data, err := json.Marshal(s.torn.getFieldsByFileName()[name])
		if err == nil {
			err = durable.WriteFile(filepath.Join(s.TornFilesDirectory, name), data, 0o600)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// confirmTornFiles needs the mutex. It ends the marks and the LossIntervals so far, also for later processes.
func (s *Scanner) confirmTornFiles() error {
	previous := s.torn
	s.torn.confirmedNanos, s.torn.changedNanos, s.torn.metadata = s.findLastLossNanos(), map[uint64]int64{}, map[uint64]tornMetadata{}
	err := s.storeTornState(tornConfirmationName, tornMarksName)
	if err != nil {
		s.torn = previous
	}
	return err
}

// checkTornMark needs the mutex. It reports whether the file n at path is marked, and removes the mark of one that was truncated or confirmed since.
// A mark that holds takes the file's current metadata, so that a later `touch -a` is its only difference.
func (s *Scanner) checkTornMark(n *node, path string) bool {
	changedNanos, isMarked := s.torn.changedNanos[n.version.inode]
	if !isMarked {
		return false
	}
	var stat unix.Stat_t
	descriptor, err := openAt(s.Root, path, unix.O_PATH, s.resolveFlags)
	if err == nil {
		defer unix.Close(descriptor)
		err = unix.Fstat(descriptor, &stat)
	}
	if err != nil || stat.Ino != n.version.inode || convertToNanos(stat.Ctim) <= changedNanos {
		return true
	}
	marked := s.torn.metadata[stat.Ino]
	current := newTornMetadata(descriptor, &stat, marked.HasSentinel)
	if hasSentinel, err := hasSentinelExtent(descriptor); err == nil && !hasSentinel {
		current.HasSentinel = false
	}
	if !marked.isConfirmedBy(current, convertToNanos(stat.Ctim), max(changedNanos, s.findLastLossNanos())) {
		s.torn.metadata[stat.Ino] = current
		return true
	}
	if current.ModifiedNanos != n.version.modifiedNanos { // Only n describes the captured content.
		return n.version.changedNanos <= changedNanos || n.version.size == marked.Size && n.version.modifiedNanos == marked.ModifiedNanos
	}
	delete(s.torn.changedNanos, stat.Ino)
	return false
}

// HasTornMarkBetween reports whether a marked file had a ctime after startNanos and before endNanos, which its mark has replaced.
func (s *Scanner) HasTornMarkBetween(startNanos, endNanos int64) (bool, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	err := s.loadTornState()
	for _, changedNanos := range s.torn.changedNanos {
		if startNanos < changedNanos && changedNanos < endNanos {
			return true, nil
		}
	}
	return false, err
}

// ScanTornFiles marks the torn files that differ from one of savedTrees, once for each LossInterval. A backend calls it while it recovers a mount.
// It fails only if ctx ends. Another failure, as on a full disk, must not keep the run from its files:
// their ctimes then still decide, and the next recovery scans again.
func (s *Scanner) ScanTornFiles(ctx context.Context, savedTrees []manifest.Tree) error {
	if err := s.scanTornFiles(ctx, savedTrees); err != nil && ctx.Err() != nil {
		return context.Cause(ctx)
	} else if err != nil {
		slog.Warn("cannot mark the files that a power loss may have torn", "path", s.TornFilesDirectory, "error", err)
	}
	return nil
}

func (s *Scanner) scanTornFiles(ctx context.Context, savedTrees []manifest.Tree) error {
	s.mutex.Lock()
	err := s.loadTornState()
	isScanned := s.findLastLossNanos() <= max(s.torn.scannedNanos, s.torn.confirmedNanos)
	s.mutex.Unlock()
	if err != nil || isScanned || len(savedTrees) == 0 {
		return err
	}
	var entryErr error
	var firstEntry sync.Once
	capture, unread, err := s.captureForTornScan(ctx, savedTrees, func(err error) { firstEntry.Do(func() { entryErr = err }) })
	if err != nil {
		return err
	}
	defer capture.Close()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	intervals := slices.Clone(s.LossIntervals)
	if s.torn.partlyScannedNanos < s.findLastLossNanos() { // A run can change the ctimes of unmarked files in a copy during the capture.
		intervals = append(intervals, LossInterval{StartNanos: s.createdNanos, EndNanos: math.MaxInt64})
	}
	torn := map[string]*node{}
	for _, saved := range savedTrees {
		check := s.newTornCheck(saved, capture.Tree, intervals)
		maps.Insert(torn, check.listTornFiles(capture.root, nil))
		for path, n := range unread {
			if check.isTorn(n, manifest.Entry{Path: path, Kind: manifest.File, Size: n.version.size}) {
				torn[path] = n
			}
		}
	}
	if err := s.markTornFiles(torn); err != nil {
		return errors.Join(err, entryErr)
	}
	if entryErr != nil {
		s.torn.partlyScannedNanos = s.findLastLossNanos()
		return errors.Join(entryErr, s.storeTornState(tornPartialScanName))
	}
	s.torn.scannedNanos = s.findLastLossNanos()
	return s.storeTornState(tornScanName)
}

// captureForTornScan includes the paths that a commit excludes, because a run can move their files. They may exceed the limits of a workspace,
// so a large file whose size shows that it equals no saved one is left out of the capture, and returned in unread.
func (s *Scanner) captureForTornScan(ctx context.Context, savedTrees []manifest.Tree, onEntryError func(error)) (_ *Capture, unread map[string]*node, _ error) {
	isSavedSize := map[int64]bool{}
	for _, tree := range append([]manifest.Tree{s.baseTree}, savedTrees...) {
		for entry := range tree.All() {
			isSavedSize[entry.Size] = true
		}
	}
	var mutex sync.Mutex
	unread = map[string]*node{}
	exclude := func(path string, _ bool) bool {
		var stat unix.Stat_t
		descriptor, err := openAt(s.Root, path, unix.O_PATH, s.resolveFlags)
		if err != nil {
			return false
		}
		defer unix.Close(descriptor)
		if unix.Fstat(descriptor, &stat) != nil || stat.Mode&unix.S_IFMT != unix.S_IFREG || stat.Size <= chunk.MaxSize || isSavedSize[stat.Size] {
			return false
		}
		mutex.Lock()
		defer mutex.Unlock()
		unread[path] = &node{kind: manifest.File, version: newFileVersion(&stat)}
		return true
	}
	capture, err := s.Capture(ctx, CaptureOptions{Saved: &savedTrees[0], SinglePass: true, Exclude: exclude, onEntryError: onEntryError})
	return capture, unread, err
}

// MarkTornFiles makes later captures of the mount, also in later processes, treat the files at paths as torn until they are truncated or confirmed.
// The mount must have been created with paths as its Spec.TornPaths.
func (c *Capture) MarkTornFiles(paths []string) error {
	c.scanner.mutex.Lock()
	defer c.scanner.mutex.Unlock()
	if err := c.scanner.loadTornState(); err != nil {
		return err
	}
	nodes := map[string]*node{}
	for _, path := range paths {
		nodes[path] = c.root.findDescendant(path)
	}
	return c.scanner.markTornFiles(nodes)
}

// markTornFiles needs the mutex. It marks all of nodes, which are indexed by path, that it can.
// The flag and the sentinel extent change a file's ctime, so its mark must be on disk first.
func (s *Scanner) markTornFiles(nodes map[string]*node) (pathErr error) {
	if len(nodes) == 0 {
		return nil
	}
	mayAllocate := hasSpaceForSentinels(s.Root, len(nodes))
	for _, setsFlag := range []bool{false, true} {
		for path, n := range nodes {
			if err := s.markTornFile(n, path, setsFlag, mayAllocate); err != nil {
				pathErr = err
			}
		}
		if setsFlag { // A sentinel extent that a power loss undid would read as a truncation.
			if err := s.Flusher.SyncFileSystem(); err != nil {
				return err
			}
		}
		if err := s.storeTornState(tornMetadataName, tornMarksName); err != nil {
			return err
		}
	}
	waitForNewerChangeTime(GetFileClock(), false) // A later `touch -a` must set an atime that no mark has.
	return pathErr
}

func (s *Scanner) markTornFile(n *node, path string, setsFlag, mayAllocate bool) error {
	const noAccessTimeFlag = 0x80 // FS_NOATIME_FL
	descriptor, err := openAt(s.Root, path, fileFlags, s.resolveFlags)
	if err != nil {
		return NewPathError("open", path, err)
	}
	defer unix.Close(descriptor)
	var stat unix.Stat_t
	if unix.Fstat(descriptor, &stat) != nil || !n.hasLocalData() || stat.Ino != n.version.inode {
		return apierror.New(apierror.Busy, "%q changed before it was marked as incomplete", path)
	}
	if !setsFlag {
		s.torn.changedNanos[stat.Ino] = convertToNanos(stat.Ctim)
	} else if flags, err := unix.IoctlGetUint32(descriptor, unix.FS_IOC_GETFLAGS); err == nil {
		// On a file system without the flag, a read and a change of the ctime together end the mark.
		_ = unix.IoctlSetPointerInt(descriptor, unix.FS_IOC_SETFLAGS, int(flags|noAccessTimeFlag))
	}
	hasSentinel := setsFlag && mayAllocate && allocateSentinelExtent(descriptor)
	err = unix.Fstat(descriptor, &stat)
	s.torn.metadata[stat.Ino] = newTornMetadata(descriptor, &stat, hasSentinel)
	return os.NewSyscallError("fstat", err)
}
