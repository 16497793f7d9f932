package snapshot

import (
	"cmp"
	"errors"
	"io/fs"

	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/executor/snapshot/usage"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/internal/platform/failpoint"
	"github.com/quillfern/snapws/proto/pb"
)

// listVanishing returns the entries of tree that the staged steps remove or replace.
func (u *Updater) listVanishing(tree manifest.Tree) (entries []manifest.Entry) {
	for _, step := range u.journal.GetSteps() {
		if step.GetStagedName() != "" || step.GetEntry().GetKind() == pb.EntryKind_ENTRY_KIND_ABSENT {
			entries = append(entries, listSubtree(tree, tree.Get(string(step.GetEntry().GetPath())))...)
		}
	}
	return entries
}

// checkMutable refuses an update that must change an immutable or append-only entry of tree, which would fail after its first steps.
func (u *Updater) checkMutable(capture *Capture, tree manifest.Tree) error {
	entries := u.listVanishing(tree)
	for _, step := range u.journal.GetSteps() {
		entries = append(entries, manifest.Entry{Path: string(step.GetEntry().GetPath())})
	}
	for _, entry := range entries {
		if u.site.Upper >= 0 && entry.Path != "" && capture.root.findDescendant(entry.Path) == nil {
			continue // EROFS reports every file as immutable.
		}
		descriptor, err := openAt(u.site.Root, cmp.Or(entry.Path, "."), unix.O_PATH|unix.O_NOFOLLOW, unix.RESOLVE_NO_XDEV)
		if usage.IsResourceError(err) {
			return NewPathError("open", entry.Path, err)
		} else if err != nil {
			continue // It is new, or only root could have set its attributes.
		}
		var stat unix.Statx_t
		err = unix.Statx(descriptor, "", unix.AT_EMPTY_PATH, 0, &stat)
		if unix.Close(descriptor); err != nil {
			return NewPathError("examine", entry.Path, err)
		} else if stat.Attributes&(unix.STATX_ATTR_IMMUTABLE|unix.STATX_ATTR_APPEND) != 0 {
			return apierror.New(apierror.PermissionDenied, "the live rebase must change %q, which is immutable or append-only: run `chattr -ia` on it", entry.Path)
		}
	}
	return nil
}

// CheckDirectoriesUnused returns busy if any process of the machine uses a directory of tree that would vanish.
// That is too slow for a frozen run, and covers the processes outside its cgroup, which CheckUnused finds only by their open files.
func (u *Updater) CheckDirectoriesUnused(tree manifest.Tree) error {
	failpoint.Reach("liverebase.step")
	var files usage.FileSet
	for _, entry := range u.listVanishing(tree) {
		if entry.Kind == manifest.Directory {
			if err := u.addFile(&files, entry); err != nil {
				return err
			}
		}
	}
	return files.CheckAllProcesses()
}

// CheckUnused returns busy if an entry of tree that would vanish, or one of dependentFiles, is open,
// or is mapped by one of the frozen processes or their working directory.
func (u *Updater) CheckUnused(tree manifest.Tree, dependentFiles []manifest.Entry, processIDs []int) error {
	failpoint.Reach("liverebase.step")
	var files usage.FileSet
	entries := append(u.listVanishing(tree), dependentFiles...)
	for _, entry := range entries {
		if err := u.addFile(&files, entry); err != nil {
			return err
		}
	}
	if err := files.CheckProcesses(processIDs); err != nil {
		return err
	}
	for _, entry := range entries {
		if entry.Kind != manifest.File {
			continue
		}
		switch err := u.probeWriteLease(entry.Path); {
		case errors.Is(err, unix.EAGAIN):
			return apierror.New(apierror.Busy, "%q is open in a process outside the run's cgroup, and the rebase must change it or its atomic group", entry.Path)
		case errors.Is(err, errNoLease):
			return files.CheckAllProcesses()
		case err != nil && !IsMissingPathError(err): // A capture finds that a missing path has changed.
			return NewPathError("open", entry.Path, err)
		}
	}
	return nil
}

func (u *Updater) addFile(files *usage.FileSet, entry manifest.Entry) error {
	descriptor, err := u.scanner.openPath(u.site.Published, entry.Path, unix.O_PATH|unix.O_NOFOLLOW, unix.RESOLVE_NO_XDEV)
	if err == nil {
		defer unix.Close(descriptor)
		err = files.Add(descriptor, entry.Path)
	}
	switch {
	case errors.Is(err, unix.EXDEV):
		return apierror.New(apierror.Busy, "another file system is mounted at %q, and the rebase must change it", entry.Path)
	case err == nil, errors.Is(err, fs.ErrNotExist), errors.Is(err, unix.ENOTDIR):
		return nil // A capture finds that the path has changed.
	default:
		return NewPathError("open", entry.Path, err)
	}
}

// errNoLease means that the file is another user's and this process lacks CAP_LEASE or the permission to read it, or that leases are disabled.
var errNoLease = errors.New("no lease is available")

// probeWriteLease returns EAGAIN if any other descriptor is open on the file. It is faster than a scan of all processes.
func (u *Updater) probeWriteLease(path string) error {
	file, err := u.scanner.openPath(u.site.Published, path, fileFlags, unix.RESOLVE_NO_XDEV)
	if errors.Is(err, fs.ErrPermission) {
		return errNoLease
	} else if err != nil {
		return err
	}
	defer unix.Close(file)
	if _, err = unix.FcntlInt(uintptr(file), unix.F_SETLEASE, unix.F_WRLCK); err == nil {
		_, _ = unix.FcntlInt(uintptr(file), unix.F_SETLEASE, unix.F_UNLCK) // Closing the file also ends the lease.
	} else if !errors.Is(err, unix.EAGAIN) {
		return errNoLease
	}
	return err
}
