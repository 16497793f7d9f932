package snapshot

import (
	"cmp"
	"context"
	"errors"
	"os"
	"slices"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/proto"

	"github.com/quillfern/snapws/internal/executor/gitindex"
	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/internal/platform/failpoint"
	"github.com/quillfern/snapws/proto/pb"
)

const (
	blockSize = 4096
	// maxSyncedFiles is the number of staged files above which their whole file system is synced instead.
	maxSyncedFiles = 128
)

// An Update turns what a mount shows into another tree.
type Update struct {
	// Capture shows From, and began at CapturedNanos of GetFileClock.
	Capture       *Capture
	CapturedNanos int64
	From, To      manifest.Tree
	// Selection is what Capture.CheckUnchanged will examine.
	Selection Selection
	// Base has most chunks of To. ReadChunk reads every file of To.
	Base      Base
	ReadChunk ChunkReader
	UID, GID  uint32
	// NewJournal returns the journal without its steps, given the IDs of the directories and files that the update creates.
	NewJournal func(directoryIDs map[string]DirectoryID) *pb.UpdateJournal
	// ExemptBytes is what earlier updates have added to the mount's changes.
	ExemptBytes int64
}

// A stager turns an Update into steps and staged files.
type stager struct {
	Update
	*Updater
	layer Layer
	steps []*pb.UpdateStep
	// staged has the topmost new entries, each named by its index.
	staged []manifest.Entry
	// stagedBytes is what the new entries take while they are written, and addedBytes what the mount's changes will have gained.
	stagedBytes, addedBytes int64
	// hasConflictingTimes is nil until needsOwnInode has called findConflictingTimes.
	hasConflictingTimes map[uint64]bool

	mutex sync.Mutex
	// unsynced has a descriptor of each staged file and directory, unless needsSyncfs is set.
	unsynced    []int
	needsSyncfs bool
}

// Stage prepares an update, and changes nothing in the mount. Apply or Discard must follow, also after an error.
func (u *Updater) Stage(ctx context.Context, update Update) (*pb.UpdateJournal, error) {
	s := &stager{Update: update, Updater: u}
	u.scanner = update.Capture.scanner
	defer func() {
		for _, descriptor := range s.unsynced {
			unix.Close(descriptor)
		}
	}()
	var root unix.Stat_t
	if err := errors.Join(s.showGitIndexes(ctx), unix.Fstat(u.site.Root, &root)); err != nil {
		return nil, err
	}
	s.layer, _ = NewLayer(s.From, s.To)
	s.addDirectory(manifest.Entry{Kind: manifest.Directory, Mode: root.Mode & manifest.ModeMask})
	u.journal = &pb.UpdateJournal{Steps: s.steps}
	if err := cmp.Or(s.Capture.checkStepsPermitted(s.steps), u.checkMutable(s.Capture, s.From)); err != nil {
		return nil, err
	}
	if err := u.setExemptBytes(s.ExemptBytes + s.stagedBytes + u.getWorkingBytes()); err != nil {
		return nil, err
	}
	var preparation sync.WaitGroup
	defer preparation.Wait()
	preparation.Go(func() { _ = runWorkers(ctx, Credentials{}, s.prepareOverlay) })
	stage, err := u.createStage()
	if err != nil {
		return nil, NewPathError("create", u.site.Name, err)
	}
	defer unix.Close(stage)
	if err := s.writeFiles(ctx, stage); err != nil {
		return nil, err
	}
	u.journal = s.NewJournal(s.listDirectoryIDs(stage))
	u.journal.Base.ExemptBytes, u.journal.Steps, u.journal.StageName = max(s.ExemptBytes+s.addedBytes, 0), s.steps, u.stageName
	u.stagedBytes = s.ExemptBytes + s.stagedBytes - u.journal.Base.ExemptBytes
	if err := errors.Join(u.setExemptBytes(u.journal.Base.ExemptBytes+u.getWorkingBytes()), s.writeJournal(stage)); err != nil {
		return nil, NewPathError("write", stagedName, err)
	}
	return u.journal, nil
}

// getJournalBytes bounds the blocks of the Updater's directory after Apply.
func (u *Updater) getJournalBytes() int64 { return int64(proto.Size(u.journal)) + 4*blockSize }

// getWorkingBytes bounds what an update needs, until it is applied, beyond the journal's exempt bytes.
func (u *Updater) getWorkingBytes() int64 {
	return max(u.stagedBytes, 0) + u.getJournalBytes() + TransientBytesPerEntry*int64(u.countTouchedPaths()+8)
}

// countBlockBytes gives every entry at least a block.
func countBlockBytes(entry manifest.Entry) int64 {
	return max((entry.Size+blockSize-1)&^(blockSize-1)+entryMetadataBytes, blockSize)
}

// addDirectory adds the steps for a directory that stays, and for its descendants.
func (s *stager) addDirectory(directory manifest.Entry) {
	before, position := s.From.Get(directory.Path), len(s.steps)
	s.steps = append(s.steps, newStep(directory, ""))
	if directory.Path != "" && s.Capture.root.findDescendant(directory.Path) == nil {
		s.addedBytes += blockSize
	}
	isChanged, hasOtherNames := directory.Path != "" && !before.Equal(directory), false
	for _, child := range s.layer[directory.Path] {
		entry, replaced := *child, s.From.Get(child.Path)
		switch {
		case replaced.Kind == manifest.Directory && entry.Kind == manifest.Directory:
			s.addDirectory(entry)
		case replaced.HasSameContent(entry) && !s.needsOwnInode(entry):
			if s.steps = append(s.steps, newStep(entry, "")); s.Capture.root.findDescendant(entry.Path) == nil {
				s.addedBytes += blockSize // The copy-up takes an inode.
			}
		default:
			isChanged, hasOtherNames = true, hasOtherNames || replaced.Kind != entry.Kind
			s.addReplacement(replaced, entry)
		}
	}
	if hasOtherNames && directory.ModifiedNanos <= before.ModifiedNanos {
		s.steps[position].Entry.ModifiedNs = time.Now().UnixNano()
	} else if isSearchable := directory.Mode&0o100 != 0; !isChanged && isSearchable { // The step lets an executor without root search it.
		s.steps = slices.Delete(s.steps, position, position+1)
	}
}

// needsOwnInode reports whether setting the time of entry in place would give another hard link a wrong time.
// A file with uncommitted content keeps its links: its time only advances, and stays below that of every incoming source.
func (s *stager) needsOwnInode(entry manifest.Entry) bool {
	n := s.Capture.root.findDescendant(entry.Path)
	if n == nil || !n.hasSeveralLinks || !s.Base.Tree().Get(entry.Path).HasSameContent(entry) {
		return false
	}
	if s.hasConflictingTimes == nil {
		s.hasConflictingTimes = s.findConflictingTimes()
	}
	return s.hasConflictingTimes[n.version.inode]
}

// findConflictingTimes returns the inodes whose hard links keep their content in To, but differ in time there.
func (s *stager) findConflictingTimes() map[uint64]bool {
	timesByInode, isConflicting := map[uint64]int64{}, map[uint64]bool{}
	for _, kind := range []manifest.Kind{manifest.File, manifest.Symlink} {
		s.Capture.root.visitDescendants("", kind, func(path string, n *node) {
			if !n.hasSeveralLinks {
				return
			}
			if entry := s.To.Get(path); entry.HasSameContent(s.From.Get(path)) {
				if modifiedNanos, ok := timesByInode[n.version.inode]; ok && modifiedNanos != entry.ModifiedNanos {
					isConflicting[n.version.inode] = true
				}
				timesByInode[n.version.inode] = entry.ModifiedNanos
			}
		})
	}
	return isConflicting
}

func (s *stager) addReplacement(replaced, entry manifest.Entry) {
	const directoryEntryBytes = 16
	for _, old := range listSubtree(s.From, replaced) {
		if n := s.Capture.root.findDescendant(old.Path); n != nil && !n.isMetacopy {
			s.addedBytes -= countBlockBytes(old)
		}
		if _, name := manifest.SplitPath(old.Path); s.site.Upper >= 0 {
			if s.deletionBytes += 2 * int64(directoryEntryBytes+len(name)); old.Kind == manifest.Directory {
				s.deletionInodeCount++
			}
		}
	}
	if !entry.Exists() {
		s.steps = append(s.steps, newStep(entry, ""))
		return
	}
	for _, added := range listSubtree(s.To, entry) {
		_, name := manifest.SplitPath(added.Path)
		byteCount := countBlockBytes(added)
		if !s.From.Get(added.Path).Exists() {
			byteCount += 2 * int64(directoryEntryBytes+len(name)) // A directory's blocks are at least half full.
		}
		s.stagedBytes, s.addedBytes = s.stagedBytes+byteCount+TransientBytesPerEntry, s.addedBytes+byteCount
	}
	s.steps, s.staged = append(s.steps, newStep(entry, strconv.Itoa(len(s.staged)))), append(s.staged, entry)
}

// listSubtree returns an entry of tree with its descendants.
func listSubtree(tree manifest.Tree, root manifest.Entry) []manifest.Entry {
	if !root.Exists() {
		return nil
	} else if root.Kind != manifest.Directory {
		return []manifest.Entry{root}
	}
	return slices.AppendSeq([]manifest.Entry{root}, tree.Descendants(root.Path))
}

func newStep(entry manifest.Entry, stagedName string) *pb.UpdateStep {
	message := &pb.Entry{Path: []byte(entry.Path), Kind: pb.EntryKind(entry.Kind), Mode: entry.Mode, ModifiedNs: entry.ModifiedNanos}
	return &pb.UpdateStep{Entry: message, StagedName: stagedName}
}

func (s *stager) writeFiles(ctx context.Context, stage int) error {
	failpoint.Reach("liverebase.step")
	w := &writer{
		spec: Spec{Base: s.Base, ReadChunk: s.ReadChunk, UID: s.UID, GID: s.GID}, layer: s.layer, segments: map[string]*os.File{}, onStaged: s.startSync,
		needsChown: int(s.UID) != os.Geteuid() || int(s.GID) != os.Getegid(),
	}
	defer w.closeSegments()
	return runWorkers(ctx, Credentials{}, func(pool *workers) error {
		w.workers = pool
		return w.forEach(len(s.staged), func(index int) error {
			entry := s.staged[index]
			if entry.Kind == manifest.Directory {
				entry.Mode |= 0o700 // Moving it needs that. Its step sets the mode.
			}
			if err := w.writeEntry(stage, strconv.Itoa(index), entry); err != nil {
				return NewPathError("write", entry.Path, err)
			}
			return nil
		})
	})
}

// prepareOverlay looks up the steps' paths and copies their directories up. That shows nothing, and shortens the freeze.
// A step does it itself if it fails here.
func (s *stager) prepareOverlay(w *workers) error {
	if s.site.Upper < 0 {
		return nil
	}
	return w.forEach(len(s.steps), func(index int) error {
		path := string(s.steps[index].GetEntry().GetPath())
		if descriptor, err := openAt(s.site.Root, path, unix.O_PATH|unix.O_NOFOLLOW, unix.RESOLVE_NO_XDEV); err == nil {
			if !s.Selection.Contains(path) && s.Capture.root.findDescendant(path) == nil {
				_ = unix.Fchownat(descriptor, "", -1, -1, unix.AT_EMPTY_PATH)
			}
			unix.Close(descriptor)
		}
		return nil
	})
}

// listDirectoryIDs relies on a rename keeping an inode and its birth time. A file's ID recognizes it after the run has edited and moved it.
func (s *stager) listDirectoryIDs(stage int) map[string]DirectoryID {
	directoryIDs := map[string]DirectoryID{}
	for index, root := range s.staged {
		for _, entry := range listSubtree(s.To, root) {
			// One below a directory that denies access has no ID, and so counts as created by the run.
			if identity, err := GetIdentity(stage, strconv.Itoa(index)+entry.Path[len(root.Path):]); err == nil {
				directoryIDs[entry.Path] = identity.getDirectoryID()
			}
		}
	}
	return directoryIDs
}

// startSync starts to write a file or directory to the disk, and keeps it for writeJournal.
func (s *stager) startSync(descriptor int) {
	_ = unix.SyncFileRange(descriptor, 0, 0, unix.SYNC_FILE_RANGE_WRITE) // The sync reports a failure.
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.needsSyncfs = s.needsSyncfs || len(s.unsynced) == maxSyncedFiles; s.needsSyncfs {
		return
	}
	duplicate, err := unix.FcntlInt(uintptr(descriptor), unix.F_DUPFD_CLOEXEC, 0)
	if s.needsSyncfs = err != nil; err == nil {
		s.unsynced = append(s.unsynced, duplicate)
	}
}

// writeJournal also syncs the staged files, concurrently, so that they share the file system's commits.
func (s *stager) writeJournal(stage int) error {
	data, err := proto.Marshal(s.journal)
	if err != nil {
		return err
	}
	descriptor, err := openAt(s.directory, stagedName, unix.O_WRONLY|unix.O_CREAT|unix.O_EXCL, 0)
	if err != nil {
		return err
	}
	file := os.NewFile(uintptr(descriptor), stagedName)
	defer file.Close()
	if _, err := file.Write(data); err != nil {
		return err
	}
	for _, descriptor := range []int{descriptor, stage, s.directory} {
		s.startSync(descriptor)
	}
	if s.needsSyncfs {
		return unix.Syncfs(stage)
	}
	var group errgroup.Group
	for _, descriptor := range s.unsynced {
		group.Go(func() error { return unix.Fsync(descriptor) })
	}
	return group.Wait()
}

// showGitIndexes gives each index that comes in the stat data of the files that stay.
//
// Git compares whole seconds, so that leaves out the files that changed in or after the second of the capture. Git reads those, and the new ones.
func (s *stager) showGitIndexes(ctx context.Context) error {
	source, second := gitindex.Source{Tree: s.To, ReadChunk: s.ReadChunk}, time.Unix(0, s.CapturedNanos).Truncate(time.Second)
	getStat := func(file manifest.Entry) (gitindex.Stat, bool) {
		if !s.From.Get(file.Path).Equal(file) {
			return gitindex.Stat{}, false
		}
		descriptor, err := openAt(s.site.Root, file.Path, unix.O_PATH|unix.O_NOFOLLOW, unix.RESOLVE_NO_XDEV)
		if err != nil {
			return gitindex.Stat{}, false
		}
		defer unix.Close(descriptor)
		var stat unix.Stat_t
		err = unix.Fstat(descriptor, &stat)
		shown := gitindex.Stat{ChangedNanos: convertToNanos(stat.Ctim), ModifiedNanos: convertToNanos(stat.Mtim), Inode: stat.Ino, UID: stat.Uid, GID: stat.Gid}
		return shown, err == nil && shown.ChangedNanos < second.UnixNano()
	}
	for before, index := range manifest.Diff(s.From, source.Tree) {
		if before.HasSameContent(index) || !gitindex.IsIndex(source.Tree, index) {
			continue
		}
		shown, err := source.ConvertToShown(ctx, index, getStat)
		if err != nil {
			return err
		}
		index.Chunks, index.ModifiedNanos = chunk.Split(shown.Data), s.CapturedNanos
		replaced, readOther := &replacement{path: index.Path, getContent: func() ([]byte, error) { return shown.Data, nil }}, s.ReadChunk
		s.To, s.ReadChunk = s.To.Apply([]manifest.Entry{index}), func(ctx context.Context, entry manifest.Entry, position int, buffer []byte) ([]byte, error) {
			if entry.Path == replaced.path {
				return replaced.readChunk(entry, position, buffer)
			}
			return readOther(ctx, entry, position, buffer)
		}
	}
	return nil
}
