package snapshot

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"

	"slices"

	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/proto"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/internal/platform/failpoint"
	"github.com/quillfern/snapws/proto/pb"
)

// A journal's name is its state.
const (
	stagedName   = "journal.staged"
	applyingName = "journal.applying"
	appliedName  = "journal.applied"
)

// An UpdateSite is where a backend lets an Updater work. The Updater closes the descriptors.
type UpdateSite struct {
	// Root is the mount's root, on a writable mount. Published is the same directory as the run has it.
	Root, Published int
	// Name in Parent is the Updater's own directory, on the file system of the mount's changes.
	Parent int
	Name   string
	// Upper is the upper directory of an overlay, and otherwise -1.
	Upper int
	// SetExemptBytes raises the mount's size limit by byteCount. It is nil for a mount without one.
	SetExemptBytes func(byteCount int64) error
}

// An Updater changes the files of a published mount in place, so that a crash leaves all of the change or none.
//
// Stage writes the new files and a journal to a directory that the run cannot reach. Apply, while the run
// is frozen, renames the journal and then moves the files into place. It syncs nothing, except where OrdersMetadata is false. Its invariants:
//
//   - Nothing in the mount changes while the journal has stagedName, and the run does not continue before it has appliedName.
//   - The journal is on the file system of the files, which persists renames in order, and after the staged data. So after
//     a power loss its name still says whether the steps may be incomplete, and if so, no later change of the run has survived.
//   - Each step can be repeated, and needs no content of the base.
//
// The caller stores the journal's commit state after Sync, and makes that durable before the next Stage replaces the journal.
type Updater struct {
	site UpdateSite
	// directory is -1 until the Updater's directory is open.
	directory int
	journal   *pb.UpdateJournal
	// scanner is that of the staged update's capture.
	scanner *Scanner
	// stageName is the subdirectory that has the staged files.
	stageName string
	// stagedBytes is what the staged files need beyond the journal's exempt bytes, while the files that they replace exist.
	stagedBytes int64
	// An overlay deletes a directory by copying up each of its subdirectories, and giving each entry a whiteout. That takes these bytes and inodes.
	deletionBytes, deletionInodeCount int64
}

// unlimitedBytes lifts a mount's size limit while its run is frozen.
const unlimitedBytes = 1 << 50

// NewUpdater takes over the descriptors of site, also if it returns openErr, the error of opening them.
func NewUpdater(site UpdateSite, openErr error) (*Updater, error) {
	u := &Updater{site: site, directory: -1}
	if openErr != nil {
		u.Close()
		return nil, fmt.Errorf("open the mount for a live rebase: %w", openErr)
	}
	return u, nil
}

// Close leaves the journal as it is.
func (u *Updater) Close() {
	for _, descriptor := range []int{u.site.Root, u.site.Published, u.site.Parent, u.site.Upper, u.directory} {
		if descriptor >= 0 {
			unix.Close(descriptor)
		}
	}
}

// RemoveUpdateDirectory removes the directory that an Updater has left at name in parent, if any.
func RemoveUpdateDirectory(parent int, name string) error {
	u := &Updater{site: UpdateSite{Parent: parent, Name: name, Upper: -1}, directory: -1}
	if err := u.openDirectory(); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer unix.Close(u.directory)
	return cmp.Or(u.removeFiles(), RemoveTree(u.directory, name), unix.Unlinkat(parent, name, unix.AT_REMOVEDIR))
}

// openDirectory refuses a directory that another user has put beside a copy, which may be one of this user's by a rename.
// The Updater's own is empty, or has a file of its name that only this user can have created.
func (u *Updater) openDirectory() error {
	if u.directory >= 0 {
		return nil
	}
	directory, err := openAt(u.site.Parent, u.site.Name, directoryFlags, unix.RESOLVE_NO_XDEV)
	if err != nil {
		return err
	}
	var stat unix.Stat_t
	if err := unix.Fstat(directory, &stat); err != nil || int(stat.Uid) != os.Geteuid() || stat.Mode&0o077 != 0 {
		unix.Close(directory)
		return errors.Join(err, unix.EPERM)
	}
	if names, err := readNames(directory); err != nil || u.site.Upper < 0 && len(names) > 0 && !slices.Contains(names, u.site.Name) {
		unix.Close(directory)
		return errors.Join(err, unix.EPERM)
	}
	u.directory = directory
	return nil
}

// createStage replaces the last journal by an empty directory for staged files, and opens that.
func (u *Updater) createStage() (int, error) {
	mkdirErr := unix.Mkdirat(u.site.Parent, u.site.Name, 0o700)
	if mkdirErr != nil && !errors.Is(mkdirErr, fs.ErrExist) {
		return -1, mkdirErr
	}
	err := u.openDirectory()
	if err == nil && mkdirErr == nil {
		err = ClearInheritance(u.directory)
	} else if err == nil {
		err = u.removeFiles()
	}
	if err == nil && u.site.Upper < 0 {
		if err = unix.Mknodat(u.directory, u.site.Name, unix.S_IFREG|0o600, 0); errors.Is(err, fs.ErrExist) {
			err = nil
		}
	}
	// An overlay must never have looked this name up.
	if u.stageName = ".snapws-rebase-" + rand.Text(); err == nil {
		err = unix.Mkdirat(u.directory, u.stageName, 0o700)
	}
	if err != nil {
		return -1, err
	}
	return openAt(u.directory, u.stageName, directoryFlags, 0)
}

// removeFiles keeps the file that openDirectory looks for.
func (u *Updater) removeFiles() error {
	directory, err := openAt(u.directory, ".", directoryFlags, 0)
	if err != nil {
		return err
	}
	defer unix.Close(directory)
	names, err := readNames(directory)
	for _, name := range names {
		if name != u.site.Name {
			err = cmp.Or(err, RemoveTree(directory, name))
		}
	}
	return err
}

// Discard removes the journal and what is staged, and leaves the size limit raised by exemptBytes.
func (u *Updater) Discard(exemptBytes int64) (err error) {
	if u.directory >= 0 {
		err = u.removeFiles()
	}
	return errors.Join(err, u.setExemptBytes(exemptBytes))
}

func (u *Updater) setExemptBytes(byteCount int64) error {
	failpoint.Reach("liverebase.step")
	if u.site.SetExemptBytes == nil {
		return nil
	}
	return u.site.SetExemptBytes(byteCount)
}

// Apply changes the mount. The run must be frozen. isStarted says that an error may have left a part of the change.
func (u *Updater) Apply() (isStarted bool, _ error) {
	if err := u.checkFreeSpace(); err != nil {
		return false, err
	}
	if err := unix.Renameat(u.directory, stagedName, u.directory, applyingName); err != nil {
		return false, NewPathError("rename", stagedName, err)
	}
	if !OrdersMetadata(u.directory) {
		if err := u.Sync(); err != nil {
			return true, err
		}
	}
	return true, u.finish(nil)
}

// zfsMagic is the type of a ZFS file system.
const zfsMagic = 0x2fc12fc1

// OrdersMetadata is false if the file system of descriptor can persist one inode's changes without the earlier ones of other directories.
func OrdersMetadata(descriptor int) bool {
	var status unix.Statfs_t
	return unix.Fstatfs(descriptor, &status) == nil && !slices.Contains([]uint32{unix.BTRFS_SUPER_MAGIC, unix.F2FS_SUPER_MAGIC, zfsMagic}, uint32(status.Type))
}

// markApplied renames the journal, so that its new name is persisted after the steps and before any later change of the run.
func (u *Updater) markApplied() error {
	isOrdered := OrdersMetadata(u.directory)
	if !isOrdered {
		if err := unix.Syncfs(u.directory); err != nil {
			return os.NewSyscallError("syncfs", err)
		}
	}
	if err := unix.Renameat(u.directory, applyingName, u.directory, appliedName); err != nil || isOrdered {
		return os.NewSyscallError("rename the journal", err)
	}
	return u.Sync()
}

// checkFreeSpace makes it unlikely that a step fails for lack of space: each may need a directory's copy or a whiteout.
func (u *Updater) checkFreeSpace() error {
	var status unix.Statfs_t
	if err := errors.Join(u.setExemptBytes(unlimitedBytes), unix.Fstatfs(u.directory, &status)); err != nil {
		return err
	}
	inodeCount := int64(u.countTouchedPaths()) + u.deletionInodeCount
	if status.Files > 0 && status.Ffree < uint64(inodeCount) || int64(status.Bavail)*status.Bsize < blockSize*inodeCount+u.deletionBytes {
		return apierror.New(apierror.NoSpace, "the mount has %d free inodes and %d free bytes, too few for the %d steps of the live rebase; nothing was changed",
			status.Ffree, int64(status.Bavail)*status.Bsize, len(u.journal.GetSteps()))
	}
	return nil
}

func (u *Updater) countTouchedPaths() int {
	isTouched := map[string]bool{}
	for _, step := range u.journal.GetSteps() {
		for name := string(step.GetEntry().GetPath()); !isTouched[name]; name, _ = manifest.SplitPath(name) {
			isTouched[name] = true
		}
	}
	return len(isTouched)
}

// Sync makes an applied update durable.
func (u *Updater) Sync() error {
	failpoint.Reach("liverebase.step")
	return os.NewSyscallError("sync the journal", unix.Fsync(u.directory))
}

// Recover finishes the update that an earlier process began to apply, and returns its journal, or nil. An error may leave a part of the change.
func (u *Updater) Recover() (*pb.UpdateJournal, error) {
	err := u.openDirectory()
	if err == nil {
		err = u.readJournal(appliedName)
	}
	if err == nil {
		return u.journal, nil
	}
	var stat unix.Stat_t
	if errors.Is(err, fs.ErrNotExist) && u.directory >= 0 {
		err = cmp.Or(unix.Fstatat(u.directory, applyingName, &stat, 0), u.readJournal(applyingName))
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, NewPathError("read the journal in", u.site.Name, err)
	}
	err = u.setExemptBytes(unlimitedBytes)
	return u.journal, errors.Join(err, u.finish(new(convertToNanos(stat.Ctim))))
}

func (u *Updater) readJournal(name string) error {
	descriptor, err := openAt(u.directory, name, unix.O_RDONLY, 0)
	if err != nil {
		return err
	}
	file := os.NewFile(uintptr(descriptor), name)
	defer file.Close()
	data, err := io.ReadAll(file)
	if u.journal = (&pb.UpdateJournal{}); err == nil {
		err = proto.Unmarshal(data, u.journal)
	}
	u.stageName = u.journal.GetStageName()
	return err
}

// finish executes the steps. After a crash, frozenNanos is when they began.
func (u *Updater) finish(frozenNanos *int64) error {
	failpoint.Reach("liverebase.step")
	err := u.executeSteps(frozenNanos)
	if u.site.Upper >= 0 {
		err = errors.Join(err, RemoveTree(u.site.Root, u.stageName))
	}
	if err == nil {
		err = u.markApplied()
	}
	return errors.Join(err, u.setExemptBytes(u.journal.GetBase().GetExemptBytes()+u.getJournalBytes()))
}

func (u *Updater) executeSteps(frozenNanos *int64) error {
	stageParent := u.directory
	if u.site.Upper >= 0 {
		// An overlay renames only its own files, and caches every name that it has seen. A new name can appear in its upper directory.
		if err := unix.Renameat(u.directory, u.stageName, u.site.Upper, u.stageName); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return os.NewSyscallError("move the staged files into the upper directory", err)
		}
		stageParent = u.site.Root
	}
	stage, err := openAt(stageParent, u.stageName, unix.O_PATH|unix.O_DIRECTORY, unix.RESOLVE_NO_XDEV)
	if err == nil {
		defer unix.Close(stage)
	} else if !errors.Is(err, fs.ErrNotExist) {
		return os.NewSyscallError("open the staged files", err)
	}
	e := &stepExecutor{root: u.site.Root, stage: stage, frozenNanos: frozenNanos, directoryTimes: map[string]int64{}}
	for _, step := range u.journal.GetSteps() {
		if err := e.inParent(step, e.executeStep); err != nil {
			return err
		}
	}
	for _, step := range slices.Backward(u.journal.GetSteps()) {
		if step.GetEntry().GetKind() == pb.EntryKind_ENTRY_KIND_DIRECTORY {
			if err := e.inParent(step, e.finishDirectory); err != nil {
				return err
			}
		}
	}
	return nil
}
