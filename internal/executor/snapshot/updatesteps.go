package snapshot

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"

	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/internal/platform/failpoint"
	"github.com/quillfern/snapws/proto/pb"
)

// A stepExecutor executes the steps of one journal.
type stepExecutor struct {
	// stage is -1 if every staged file has been moved.
	root, stage int
	// frozenNanos is set after a crash, when another program may have thawed the run.
	frozenNanos *int64
	// directoryTimes has the time of each kept directory before its entries changed.
	directoryTimes map[string]int64
}

// inParent calls function with the directory and the name of a step's path. The root is "." in itself.
func (e *stepExecutor) inParent(step *pb.UpdateStep, function func(parent int, name string, step *pb.UpdateStep) error) error {
	directory, name := manifest.SplitPath(string(step.GetEntry().GetPath()))
	parent, err := openAt(e.root, cmp.Or(directory, "."), unix.O_PATH|unix.O_DIRECTORY, unix.RESOLVE_NO_XDEV|unix.RESOLVE_BENEATH)
	if err == nil {
		defer unix.Close(parent)
		err = function(parent, cmp.Or(name, "."), step)
	}
	if err != nil {
		return NewPathError("update", string(step.GetEntry().GetPath()), err)
	}
	return nil
}

func (e *stepExecutor) executeStep(parent int, name string, step *pb.UpdateStep) error {
	failpoint.Reach("liverebase.step")
	entry, stagedName := step.GetEntry(), step.GetStagedName()
	var stat unix.Stat_t
	switch {
	case step.GetStagedName() == "" && entry.GetKind() == pb.EntryKind_ENTRY_KIND_DIRECTORY:
		if err := unix.Fstatat(parent, name, &stat, unix.AT_SYMLINK_NOFOLLOW); err != nil {
			return err
		}
		if e.directoryTimes[string(entry.GetPath())] = convertToNanos(stat.Mtim); os.Geteuid() != 0 && stat.Mode&0o700 != 0o700 {
			return setDirectoryMode(parent, name, stat.Mode&manifest.ModeMask|0o700)
		}
		return nil
	case step.GetStagedName() == "" && entry.GetKind() != pb.EntryKind_ENTRY_KIND_ABSENT:
		return setModifiedTime(parent, name, manifest.Entry{ModifiedNanos: entry.GetModifiedNs()})
	case step.GetStagedName() != "" && e.frozenNanos != nil:
		if e.stage < 0 || errors.Is(unix.Fstatat(e.stage, stagedName, &stat, unix.AT_SYMLINK_NOFOLLOW), fs.ErrNotExist) {
			return nil
		}
	}
	if e.frozenNanos != nil {
		if err := checkNotWrittenSince(parent, name, *e.frozenNanos); err != nil {
			return err
		}
	}
	if step.GetStagedName() == "" {
		return RemoveTree(parent, name)
	}
	err := unix.Renameat(e.stage, stagedName, parent, name)
	if errors.Is(err, unix.EISDIR) || errors.Is(err, unix.ENOTDIR) {
		if err = RemoveTree(parent, name); err == nil {
			err = unix.Renameat(e.stage, stagedName, parent, name)
		}
	}
	return err
}

// checkNotWrittenSince refuses to lose a file at or below name that was written after frozenNanos.
func checkNotWrittenSince(parent int, name string, frozenNanos int64) error {
	var stat unix.Stat_t
	if err := unix.Fstatat(parent, name, &stat, unix.AT_SYMLINK_NOFOLLOW); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	} else if stat.Mode&unix.S_IFMT != unix.S_IFDIR {
		if min(convertToNanos(stat.Ctim), convertToNanos(stat.Mtim)) > frozenNanos {
			return fmt.Errorf("%q was written while the executor was down", name)
		}
		return nil
	}
	directory, err := openAt(parent, name, directoryFlags, unix.RESOLVE_NO_XDEV)
	if err != nil {
		return err
	}
	defer unix.Close(directory)
	names, err := readNames(directory)
	for _, child := range names {
		err = cmp.Or(err, checkNotWrittenSince(directory, child, frozenNanos))
	}
	return err
}

// finishDirectory sets a directory's mode, and its time, which never goes back: programs cache a directory's entries by it.
func (e *stepExecutor) finishDirectory(parent int, name string, step *pb.UpdateStep) error {
	failpoint.Reach("liverebase.step")
	entry := step.GetEntry()
	var stat unix.Stat_t
	err := unix.Fstatat(parent, name, &stat, unix.AT_SYMLINK_NOFOLLOW)
	if earlierNanos, isKept := e.directoryTimes[string(entry.GetPath())]; err == nil && isKept {
		err = setModifiedTime(parent, name, manifest.Entry{ModifiedNanos: max(earlierNanos, entry.GetModifiedNs())})
	}
	if err == nil && stat.Mode&manifest.ModeMask != entry.GetMode() {
		err = setDirectoryMode(parent, name, entry.GetMode())
	}
	return err
}

// setDirectoryMode follows no symbolic link, and needs no permission of the directory itself.
func setDirectoryMode(parent int, name string, mode uint32) error {
	directory, err := openAt(parent, name, unix.O_PATH|unix.O_DIRECTORY, unix.RESOLVE_NO_XDEV)
	if err != nil {
		return err
	}
	defer unix.Close(directory)
	return unix.Chmod(GetDescriptorPath(directory), mode)
}
