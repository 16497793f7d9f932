package cgroup

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"time"

	"github.com/moby/sys/mountinfo"
	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

const (
	childPrefix = "snapws-run-"
	// minAbandonedAge exceeds the time between the creation of a Child and its lock.
	minAbandonedAge = time.Minute
)

// A Child is a new cgroup below that of this process, so that every limit of this process still applies in it.
// Its directory is locked until Remove. That tells it from one whose creator was killed, which the next creator removes.
type Child struct {
	Path       string
	isVersion1 bool
	directory  *os.File
}

// AnyVersion makes CreateChild try version 2 and then version 1.
const AnyVersion = 0

// CreateChild fails unless this process may start a command in a new cgroup of the version.
func CreateChild(version int) (_ *Child, err error) {
	if version == AnyVersion {
		child, err := CreateChild(2)
		if err == nil {
			return child, nil
		}
		child, version1Err := CreateChild(1)
		if version1Err != nil {
			return nil, errors.Join(err, version1Err)
		}
		return child, nil
	}
	c := &Child{isVersion1: version == 1}
	parent, err := findOwnDirectory(c.isVersion1)
	if err == nil {
		err = c.checkStartPermission(parent)
	}
	if err != nil {
		return nil, fmt.Errorf("cgroup version %d: %w", version, err)
	}
	removeAbandoned(parent)
	c.Path = filepath.Join(parent, childPrefix+rand.Text()[:16])
	if err := os.Mkdir(c.Path, 0o755); err != nil {
		return nil, err
	}
	if kind, _ := os.ReadFile(c.Path + "/cgroup.type"); !c.isVersion1 && string(kind) != "domain\n" { // Below a threaded cgroup it can hold no process.
		return nil, errors.Join(fmt.Errorf("the new cgroup %q has type %q", c.Path, kind), os.Remove(c.Path))
	}
	if c.directory, err = lockDirectory(c.Path); err != nil {
		return nil, errors.Join(err, os.Remove(c.Path))
	}
	return c, nil
}

func (c *Child) checkStartPermission(parent string) error {
	if c.isVersion1 {
		return os.NewSyscallError("access", unix.Access(parent+"/tasks", unix.W_OK))
	}
	// The kernel refuses the empty arguments, unless a seccomp filter refuses the call first.
	if _, _, errno := unix.RawSyscall(unix.SYS_CLONE3, 0, 0, 0); errno != unix.EINVAL {
		return os.NewSyscallError("clone3", errno)
	}
	return os.NewSyscallError("access", unix.Access(parent+"/cgroup.procs", unix.W_OK))
}

func findOwnDirectory(isVersion1 bool) (string, error) {
	self, err := procfs.Self()
	if err != nil {
		return "", err
	}
	memberships, err := self.Cgroups()
	if err != nil {
		return "", err
	}
	mounts, err := mountinfo.GetMounts(func(mount *mountinfo.Info) (skip, stop bool) {
		isMatch := !isVersion1 && mount.FSType == "cgroup2" ||
			isVersion1 && mount.FSType == "cgroup" && slices.Contains(strings.Split(mount.VFSOptions, ","), "freezer")
		return !isMatch, isMatch
	})
	if err != nil {
		return "", err
	}
	for _, membership := range memberships {
		if len(mounts) > 0 && (isVersion1 && slices.Contains(membership.Controllers, "freezer") || !isVersion1 && membership.HierarchyID == 0) {
			if relative, err := filepath.Rel(mounts[0].Root, membership.Path); err == nil && filepath.IsLocal(relative) {
				return filepath.Join(mounts[0].Mountpoint, relative), nil
			}
		}
	}
	return "", errors.New("no mount shows the cgroup of this process")
}

func lockDirectory(path string) (*os.File, error) {
	directory, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	if err := unix.Flock(int(directory.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		return nil, errors.Join(os.NewSyscallError("flock", err), directory.Close())
	}
	return directory, nil
}

func removeAbandoned(parent string) {
	entries, _ := os.ReadDir(parent) // A later call tries again.
	for _, entry := range entries {
		if !strings.HasPrefix(entry.Name(), childPrefix) {
			continue
		}
		if info, err := entry.Info(); err == nil && time.Since(info.ModTime()) > minAbandonedAge {
			abandoned := &Child{Path: filepath.Join(parent, entry.Name())}
			if abandoned.directory, err = lockDirectory(abandoned.Path); err == nil {
				_ = abandoned.Remove() // It may still have a process.
			}
		}
	}
}

// Start starts command inside the cgroup, or on a nil Child in that of this process. command.SysProcAttr must be set.
// Moving a running process instead would wait for an RCU grace period, and let it fork outside the cgroup first.
func (c *Child) Start(command *exec.Cmd) error {
	if c == nil {
		return command.Start()
	} else if !c.isVersion1 {
		command.SysProcAttr.UseCgroupFD, command.SysProcAttr.CgroupFD = true, int(c.directory.Fd())
		return command.Start()
	}
	// Version 1 can move a single thread, whose children inherit its cgroup.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	if err := os.WriteFile(c.Path+"/tasks", []byte("0"), 0); err != nil {
		return err
	}
	defer os.WriteFile(filepath.Dir(c.Path)+"/tasks", []byte("0"), 0) //nolint:errcheck // CreateChild checked the permission, and the command has started.
	return command.Start()
}

// Remove deletes the cgroup with its descendants. It fails while they have a process.
func (c *Child) Remove() error {
	defer c.directory.Close()
	var paths []string
	err := filepath.WalkDir(c.Path, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.IsDir() {
			paths = append(paths, path)
		}
		return err
	})
	for _, path := range slices.Backward(paths) {
		err = errors.Join(err, os.NewSyscallError("rmdir "+path, unix.Rmdir(path)))
	}
	return err
}
