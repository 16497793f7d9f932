package usage

import (
	"errors"
	"io/fs"
	"os"
	"path"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/internal/apierror"
)

type inode struct {
	device device
	number uint64
}

// A FileSet holds files and directories by inode, and so finds their users under any path and in any mount namespace. The zero value is empty.
type FileSet struct {
	paths map[inode]string
	// pathsByName serves mappings, which /proc lists by path.
	pathsByName map[string][]string
}

// statInode asks no remote or FUSE file system, whose server may be frozen.
func statInode(directory int, path string) (inode, error) {
	var stat unix.Statx_t
	err := unix.Statx(directory, path, unix.AT_EMPTY_PATH|unix.AT_STATX_DONT_SYNC, unix.STATX_INO, &stat)
	return inode{device{int(stat.Dev_major), int(stat.Dev_minor)}, stat.Ino}, err
}

// Add adds the file that descriptor is open on. relativePath is its path in its mount.
func (s *FileSet) Add(descriptor int, relativePath string) error {
	key, err := statInode(descriptor, "")
	if s.paths == nil {
		s.paths, s.pathsByName = map[inode]string{}, map[string][]string{}
	}
	name := path.Base(relativePath)
	s.paths[key], s.pathsByName[name] = relativePath, append(s.pathsByName[name], relativePath)
	return err
}

// CheckProcesses returns busy if one of the processes has a member open, mapped, or as its working or root directory.
func (s *FileSet) CheckProcesses(processIDs []int) error {
	for _, processID := range processIDs {
		if len(s.paths) > 0 && processID == 0 {
			return apierror.New(apierror.PermissionDenied, "cannot tell which files the run has open: it has a process outside the executor's PID namespace")
		}
		if err := runCompleteScan(func() error { return s.checkProcess(&process{pid: strconv.Itoa(processID)}) }); err != nil {
			return err
		}
	}
	return nil
}

// CheckAllProcesses is CheckProcesses for every other process that this one may examine.
func (s *FileSet) CheckAllProcesses() error {
	if len(s.paths) == 0 {
		return nil
	}
	return runCompleteScan(func() error {
		for _, pid := range listProcessIDs()[1:] {
			if err := s.checkProcess(&process{pid: pid}); apierror.HasCode(err, apierror.Busy) {
				return err
			}
		}
		return nil
	})
}

func (s *FileSet) checkProcess(p *process) error {
	if len(s.paths) == 0 {
		return nil
	}
	if _, err := os.Readlink("/proc/" + p.pid + "/cwd"); errors.Is(err, fs.ErrPermission) {
		return apierror.New(apierror.PermissionDenied, "cannot tell which files %s has open, which needs CAP_SYS_PTRACE", p)
	}
	threadIDs := listDistinctThreads(p.pid)
	if len(threadIDs) == 0 {
		return nil
	}
	for _, threadID := range threadIDs {
		for _, link := range listLinks("/proc/" + threadID + "/") {
			if key, err := statInode(unix.AT_FDCWD, link); err == nil && s.paths[key] != "" {
				if !strings.Contains(link, "/fd/") {
					return apierror.New(apierror.Busy, "%q is the working or root directory of %s, and the rebase would remove it", s.paths[key], p)
				}
				return apierror.New(apierror.Busy, "%q is open in %s, and the rebase must change it", s.paths[key], p)
			}
		}
	}
	prefix := "/proc/" + threadIDs[0] + "/"
	mappings, _ := readProcFile(prefix + "maps")
	for line := range strings.Lines(string(mappings)) {
		if mapped := s.findMapped(prefix, line); mapped != "" {
			return apierror.New(apierror.Busy, "%q is mapped by %s, and the rebase must change it", mapped, p)
		}
	}
	return nil
}

// findMapped returns the member that a line of /proc/PID/maps names, or "".
func (s *FileSet) findMapped(prefix, line string) string {
	start := strings.IndexByte(line, '/')
	if start < 0 {
		return ""
	}
	mappedPath := strings.ReplaceAll(strings.TrimSuffix(line[start:], "\n"), `\012`, "\n")
	if len(s.pathsByName[path.Base(mappedPath)]) == 0 {
		return ""
	}
	addresses, _, _ := strings.Cut(line, " ")
	first, last, _ := strings.Cut(addresses, "-")
	key, err := statInode(unix.AT_FDCWD, prefix+"map_files/"+strings.TrimLeft(first, "0")+"-"+strings.TrimLeft(last, "0"))
	if err != nil { // Following that link needs privilege. The path is as this process sees it, or as the other does if this one cannot.
		if key, err = statInode(unix.AT_FDCWD, prefix+"root"+mappedPath); err != nil {
			key, _ = statInode(unix.AT_FDCWD, mappedPath)
		}
	}
	return s.paths[key]
}
