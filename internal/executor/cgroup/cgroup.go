// Package cgroup freezes and creates the cgroups of runs. It supports version 2, and the freezer controller of version 1.
package cgroup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// Both waits poll: version 1 has no notification, and version 2 delays one that follows another within 10 ms.
const minPollInterval, maxPollInterval = 20 * time.Microsecond, 2 * time.Millisecond

// files names what differs between the two versions.
type files struct {
	// control receives freezeValue or thawValue. selfState is "1" if that was freezeValue, whatever an ancestor says.
	control, freezeValue, thawValue, selfState string
	// state has the line frozenLine once the processes have stopped.
	state, frozenLine string
}

var (
	version1 = &files{"freezer.state", "FROZEN", "THAWED", "freezer.self_freezing", "freezer.state", "FROZEN"}
	version2 = &files{"cgroup.freeze", "1", "0", "cgroup.freeze", "cgroup.events", "frozen 1"}
)

// ErrNoFreezer reports a directory that is no cgroup, a root cgroup, or one of another version 1 controller.
var ErrNoFreezer = errors.New("it is not the directory of a cgroup that can be frozen")

// Cgroup is an open cgroup. It stays the same one if its path is reused.
type Cgroup struct {
	// ID is the inode number of the directory, which the kernel does not reuse.
	ID      uint64
	files   *files
	root    *os.Root
	control *os.File
}

// Open fails unless the calling thread may freeze the cgroup at path.
func Open(path string) (_ *Cgroup, err error) {
	c := &Cgroup{}
	if c.root, err = os.OpenRoot(path); err != nil {
		return nil, err
	}
	if err := c.openControl(); err != nil {
		return nil, errors.Join(err, c.root.Close())
	}
	return c, nil
}

func (c *Cgroup) openControl() error {
	directory, err := c.root.Open(".")
	if err != nil {
		return err
	}
	defer directory.Close()
	var stat unix.Stat_t
	var fileSystem unix.Statfs_t
	if err := errors.Join(unix.Fstat(int(directory.Fd()), &stat), unix.Fstatfs(int(directory.Fd()), &fileSystem)); err != nil {
		return err
	}
	switch c.ID = stat.Ino; fileSystem.Type {
	case unix.CGROUP2_SUPER_MAGIC:
		c.files = version2
	case unix.CGROUP_SUPER_MAGIC:
		c.files = version1
	default:
		return ErrNoFreezer
	}
	if c.control, err = c.root.OpenFile(c.files.control, os.O_WRONLY, 0); errors.Is(err, fs.ErrNotExist) {
		return ErrNoFreezer
	}
	return err
}

// Close releases the lock, and leaves the cgroup's state as it is.
func (c *Cgroup) Close() {
	_ = unix.Flock(int(c.control.Fd()), unix.LOCK_UN) // A child process that is starting may have a copy of the descriptor.
	c.control.Close()
	c.root.Close()
}

// IsRemoved reports whether err means that a cgroup no longer exists, and so has no process.
func IsRemoved(err error) bool { return errors.Is(err, fs.ErrNotExist) || errors.Is(err, unix.ENODEV) }

// Lock waits until no other Cgroup, in any process, has locked the same cgroup. One could otherwise thaw it under the other.
func (c *Cgroup) Lock(ctx context.Context) error {
	return pollUntil(ctx, func() (bool, error) {
		err := unix.Flock(int(c.control.Fd()), unix.LOCK_EX|unix.LOCK_NB)
		if errors.Is(err, unix.EWOULDBLOCK) {
			return false, nil
		}
		return true, os.NewSyscallError("flock", err)
	})
}

// IsFreezeRequested reports the cgroup's own setting.
func (c *Cgroup) IsFreezeRequested() (bool, error) { return c.hasLine(c.files.selfState, "1") }

// Thaw withdraws the request of Freeze.
func (c *Cgroup) Thaw() error { return c.writeControl(c.files.thawValue) }

// Freeze returns once no process of the cgroup or its descendants can run. The request stands also if it fails.
//
// A process stops only outside the system calls that it cannot abandon, so one that waits for a page holds no lock when this succeeds.
func (c *Cgroup) Freeze(ctx context.Context) error {
	return pollUntil(ctx, func() (bool, error) {
		// Version 1 signals the processes only at each write, and can miss one that forks.
		if err := c.writeControl(c.files.freezeValue); err != nil {
			return false, err
		}
		return c.isFrozen()
	})
}

func (c *Cgroup) writeControl(value string) error {
	_, err := c.control.WriteAt([]byte(value), 0)
	return err
}

// isFrozen does not trust version 2's state of a cgroup with descendants, which is set when either its own processes or all descendants have stopped.
func (c *Cgroup) isFrozen() (bool, error) {
	if isFrozen, err := c.hasLine(c.files.state, c.files.frozenLine); !isFrozen || c.files == version1 {
		return isFrozen, err
	}
	directories, err := c.listDirectories()
	if err != nil || len(directories) == 1 {
		return err == nil, err
	}
	for _, directory := range directories {
		isFrozen, err := c.hasLine(directory+"/"+c.files.state, c.files.frozenLine)
		threadIDs, listErr := c.readIDs(directory + "/cgroup.threads")
		if err = errors.Join(err, listErr); !IsRemoved(err) && (err != nil || !isFrozen || slices.ContainsFunc(threadIDs, isActiveThread)) {
			return false, err
		}
	}
	return true, nil
}

// vforkWaitChannels are the kernel functions in which a parent waits for its child's exec, depending on inlining.
var vforkWaitChannels = []string{"kernel_clone", "wait_for_vfork_done"}

// isActiveThread reports whether a thread is running or in an uninterruptible sleep. The kernel counts a parent in vfork as frozen:
// its sleep lasts as long as its child is frozen.
func isActiveThread(threadID int) bool {
	stat, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", threadID)) // It may have exited.
	state := stat[bytes.LastIndexByte(stat, ')')+1:]
	if !bytes.HasPrefix(state, []byte(" D")) {
		return bytes.HasPrefix(state, []byte(" R"))
	}
	waitChannel, _ := os.ReadFile(fmt.Sprintf("/proc/%d/wchan", threadID)) // A thread whose channel is unknown counts as active.
	return !slices.Contains(vforkWaitChannels, string(waitChannel))
}

// ListProcesses returns the processes of the cgroup and its descendants. Version 2 gives 0 for one outside this PID namespace.
func (c *Cgroup) ListProcesses() (processIDs []int, _ error) {
	directories, err := c.listDirectories()
	if err != nil {
		return nil, err
	}
	for index, directory := range directories {
		listed, err := c.readIDs(directory + "/cgroup.procs")
		// The processes of a threaded cgroup are listed by an ancestor.
		if err != nil && (index == 0 || !IsRemoved(err) && !errors.Is(err, unix.EOPNOTSUPP)) {
			return nil, err
		}
		processIDs = append(processIDs, listed...)
	}
	return processIDs, nil
}

// listDirectories returns "." and the descendants, each before its own.
func (c *Cgroup) listDirectories() (directories []string, _ error) {
	info, err := c.root.Stat(".")
	if err != nil {
		return nil, err
	}
	if info.Sys().(*syscall.Stat_t).Nlink == 2 { // Each subdirectory adds a link.
		return []string{"."}, nil
	}
	err = fs.WalkDir(c.root.FS(), ".", func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.IsDir() {
			directories = append(directories, path)
		} else if path != "." && IsRemoved(err) {
			return nil
		}
		return err
	})
	return directories, err
}

func (c *Cgroup) hasLine(name, line string) (bool, error) {
	content, err := c.root.ReadFile(name)
	return slices.Contains(strings.Split(string(content), "\n"), line), err
}

func (c *Cgroup) readIDs(name string) (ids []int, _ error) {
	content, err := c.root.ReadFile(name)
	for field := range strings.FieldsSeq(string(content)) {
		id, parseErr := strconv.Atoi(field)
		ids, err = append(ids, id), errors.Join(err, parseErr)
	}
	return ids, err
}

// pollUntil sleeps in the kernel, because the runtime's timers take about a millisecond at least.
func pollUntil(ctx context.Context, isDone func() (bool, error)) error {
	for interval := minPollInterval; ; interval = min(interval+interval/2, maxPollInterval) {
		if isDone, err := isDone(); isDone || err != nil {
			return err
		} else if err := ctx.Err(); err != nil {
			return err
		}
		_ = unix.Nanosleep(new(unix.NsecToTimespec(int64(interval))), nil) // A signal only shortens the sleep.
	}
}
