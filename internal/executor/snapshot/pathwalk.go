package snapshot

import (
	"errors"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/format/manifest"
)

// maxLinkCount is the kernel's limit for one path.
const maxLinkCount = 40

// A FileID identifies an existing file in every mount namespace.
type FileID struct{ Device, Inode uint64 }

// A PathDirectory is a directory that a path leads through. Path has no symbolic links, and is in the view of the path's caller.
type PathDirectory struct {
	Path string
	ID   FileID
}

// A MountFinder returns the directory of a mount that one of directories belongs to, or "".
type MountFinder func(directories []PathDirectory) string

// A pathWalker resolves a path one name at a time, because the kernel cannot be told to refuse only the symbolic links that a run controls.
type pathWalker struct {
	findMount MountFinder
	// processID is the process whose mount namespace the walk is in. 0 is this one.
	processID int32
	// descriptors has an O_PATH descriptor of the root, and one for each of names.
	descriptors []int
	names       []string
	linkCount   int
	// stopPaths end the walk with errStopPath, before it accesses them.
	stopPaths []string
}

func (w *pathWalker) getPath() string { return "/" + strings.Join(w.names, "/") }

func (w *pathWalker) getCurrent() int { return w.descriptors[len(w.names)] }

// truncate goes back to the directory at depth. The root, at depth 0, stays open.
func (w *pathWalker) truncate(depth int) {
	for _, descriptor := range w.descriptors[depth+1:] {
		unix.Close(descriptor)
	}
	w.descriptors, w.names = w.descriptors[:depth+1], w.names[:depth]
}

// walkPath follows path from the current directory. With ENOENT it returns the names from the missing one on, unless that is in a link's target.
func (w *pathWalker) walkPath(path string) (missingNames []string, _ error) {
	if filepath.IsAbs(path) {
		w.truncate(0)
	}
	names := strings.Split(path, "/")
	for index, name := range names {
		if name == ".." {
			w.truncate(max(len(w.names)-1, 0))
		} else if name != "" && name != "." {
			if isLink, err := w.enterName(name); errors.Is(err, unix.ENOENT) && !isLink {
				return names[index:], err
			} else if err != nil {
				return nil, err
			}
		}
	}
	return nil, nil
}

func (w *pathWalker) enterName(name string) (isLink bool, _ error) {
	if w.stopPaths != nil && slices.Contains(w.stopPaths, filepath.Join(w.getPath(), name)) {
		return false, errStopPath
	}
	const flags = unix.O_PATH | unix.O_NOFOLLOW
	descriptor, err := openAt(w.getCurrent(), name, flags|unix.O_DIRECTORY, 0) // Only O_DIRECTORY triggers an automount.
	if errors.Is(err, unix.ENOTDIR) {
		descriptor, err = openAt(w.getCurrent(), name, flags, 0)
	}
	if err != nil {
		return false, err
	}
	var buffer [manifest.MaxPathBytes + 1]byte
	length, err := unix.Readlinkat(descriptor, "", buffer[:])
	for errors.Is(err, unix.EINTR) {
		length, err = unix.Readlinkat(descriptor, "", buffer[:])
	}
	if errors.Is(err, unix.ENOENT) { // It is no link.
		w.descriptors, w.names = append(w.descriptors, descriptor), append(w.names, name)
		return false, nil
	}
	if unix.Close(descriptor); err == nil && string(buffer[:length]) == placeholderTarget {
		return false, unix.ENOENT
	} else if err == nil {
		err = w.checkLink(name)
	}
	if err == nil {
		_, err = w.walkPath(string(buffer[:length]))
	}
	return true, err
}

// checkLink fails if the link at name in the current directory must not be followed.
func (w *pathWalker) checkLink(name string) error {
	var fileSystem unix.Statfs_t
	// A link in /proc would be resolved for this process, not for the caller.
	if w.linkCount++; w.linkCount > maxLinkCount || unix.Fstatfs(w.getCurrent(), &fileSystem) == nil && fileSystem.Type == unix.PROC_SUPER_MAGIC {
		return unix.ELOOP
	}
	directories := make([]PathDirectory, len(w.descriptors))
	for depth, descriptor := range w.descriptors {
		var stat unix.Stat_t
		if err := unix.Fstat(descriptor, &stat); err != nil {
			return err
		}
		directories[depth] = PathDirectory{"/" + strings.Join(w.names[:depth], "/"), FileID{stat.Dev, stat.Ino}}
	}
	directory := w.findMount(directories)
	if directory == "" { // The mount may be another executor's.
		for depth, descriptor := range w.descriptors {
			if hasRootMark(descriptor) || depth > 0 && hasMark(w.descriptors[depth-1], w.names[depth-1]) {
				directory = directories[depth].Path
				break
			}
		}
	}
	if directory == "" {
		var err error
		if directory, err = findMountAboveBindSources(w.descriptors, w.processID, w.findMount); err != nil {
			return err
		}
	}
	if directory != "" {
		return apierror.New(apierror.InvalidArgument, "%q is a symbolic link inside the mount at %q, whose run chooses its target: name the target instead",
			filepath.Join(w.getPath(), name), directory)
	}
	return nil
}

// ResolvePath resolves the symbolic links in an absolute path, whose last names need not exist. It refuses a link inside a mount.
// The result is later opened without following links, so one that appears in between is an error.
func ResolvePath(path string, caller Credentials, findMount MountFinder) (string, error) {
	if !filepath.IsAbs(path) {
		return "", apierror.New(apierror.InvalidArgument, "path %q is not absolute", path)
	}
	root, err := Credentials{}.openRoot()
	if err != nil {
		return "", err
	}
	defer unix.Close(root)
	w := &pathWalker{findMount: findMount, descriptors: []int{root}}
	defer w.truncate(0)
	var missingNames []string
	err = caller.run(func() (err error) { missingNames, err = w.walkPath(path); return err })
	if errors.Is(err, unix.ENOENT) && missingNames == nil {
		err = unix.ELOOP // The path has a dangling link.
	}
	if err != nil && (missingNames == nil || slices.Contains(missingNames, "..")) {
		return "", NewPathError("resolve", path, err)
	}
	return filepath.Join(w.getPath(), strings.Join(missingNames, "/")), nil
}

// openSource is OpenDirectory for a directory whose content is read. It refuses a symbolic link inside a mount.
func (c Credentials) openSource(path string, findMount MountFinder) (directory int, err error) {
	root, err := c.openRoot()
	if err != nil {
		return -1, err
	}
	defer unix.Close(root)
	w := &pathWalker{findMount: findMount, processID: c.ProcessID, descriptors: []int{root}}
	defer w.truncate(0)
	if err := c.run(func() (err error) {
		if _, err = w.walkPath(path); err == nil {
			directory, err = openAt(w.getCurrent(), ".", directoryFlags, 0)
		}
		return err
	}); err != nil {
		return -1, NewPathError("open directory", path, err)
	}
	return directory, nil
}
