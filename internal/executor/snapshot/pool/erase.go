package pool

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"strconv"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/executor/snapshot"
	"github.com/quillfern/snapws/internal/platform/btrfs"
	"github.com/quillfern/snapws/internal/platform/failpoint"
)

// The eraser zeroes the blocks of an image's file that Btrfs does not use, and relocates nothing. See journal/pool-without-relocation.md.
//
// It must freeze the file system for that, and a freeze outlasts its process. So it is a child process, which a kill or a pause of the executor
// does not reach. Invariant: only the holder of the lock of the file system's root freezes or thaws it.
const (
	// eraserName is the first argument of the eraser, and image.isSparse the second. Its descriptors 3 and 4 are the root and the file.
	eraserName = "snapws-pool-eraser"
	// maxZeroingTime is how long one freeze lasts after its sync. Writers then get as long as it took.
	maxZeroingTime = 250 * time.Millisecond
	// maxZeroedBytes bounds one system call, and so the hole that XFS and tmpfs have for a moment.
	maxZeroedBytes = 16 << 20
)

// eraseFreedBlocks waits while another program is filling the disk.
func (i *image) eraseFreedBlocks() (err error) {
	i.eraseMutex.Lock()
	defer i.eraseMutex.Unlock()
	if i.file == nil || i.isDeleted() {
		return nil
	} else if deletionErr := i.deletionErr.Load(); deletionErr != nil {
		return fmt.Errorf("%q has files of an ended mount until the executor restarts: %w", i.path, *deletionErr)
	} else if !i.hasFreedBlocks.Swap(false) {
		return nil
	}
	defer func() {
		if err != nil {
			i.hasFreedBlocks.Store(true)
		}
	}()
	space, err := snapshot.GetDiskSpace(filepath.Dir(i.path))
	if err != nil {
		return err
	} else if space.FreeBytes < getReserveBytes(space)/2 {
		return apierror.New(apierror.NoSpace, "the file system of %q has %d free bytes, too few to erase that file's free blocks", i.path, space.FreeBytes)
	}
	err = errors.Join(i.runEraser(), i.thaw())
	i.resizeMutex.Lock()
	defer i.resizeMutex.Unlock()
	return errors.Join(err, i.fillHoles())
}

func (i *image) runEraser() error {
	root, err := os.Open(snapshot.GetDescriptorPath(i.root))
	if err != nil {
		return err
	}
	defer root.Close()
	var output bytes.Buffer
	eraser := &exec.Cmd{
		Path: "/proc/self/exe", Args: []string{eraserName, strconv.FormatBool(i.isSparse)}, Dir: "/",
		Stderr: &output, ExtraFiles: []*os.File{root, i.file}, SysProcAttr: &syscall.SysProcAttr{Setsid: true},
	}
	if err := eraser.Run(); err != nil {
		return fmt.Errorf("erase the free blocks of %q: %w: %s", i.path, err, bytes.TrimSpace(output.Bytes()))
	}
	return nil
}

// thaw ends the freeze of an eraser that was killed. It waits for that of a running one.
func (i *image) thaw() error { return runLocked(i.root, func() error { return btrfs.Thaw(i.root) }) }

func runLocked(root int, function func() error) error {
	if err := unix.Flock(root, unix.LOCK_EX); err != nil {
		return os.NewSyscallError("lock the root of the pool", err)
	}
	return errors.Join(function(), os.NewSyscallError("unlock the root of the pool", unix.Flock(root, unix.LOCK_UN)))
}

// RunEraserChild does not return if this process is the eraser.
func RunEraserChild() {
	if os.Args[0] != eraserName {
		return
	}
	signal.Ignore(unix.SIGTERM, unix.SIGINT, unix.SIGHUP)
	e := &eraser{root: 3, file: 4, isSparse: os.Args[1] == "true", parentID: os.Getppid()}
	if err := e.eraseAll(); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
	os.Exit(0)
}

type eraser struct {
	root, file, parentID int
	isSparse             bool
	// used has each range that was in use at some time since the eraser began, and so has no content of an earlier layer.
	used btrfs.UsedBlocks
	// offset is the start of what is left to erase.
	offset int64
}

func (e *eraser) eraseAll() error {
	var scannedID uint64
	for isDone := false; !isDone; {
		// Most of the trees are read before the freeze.
		transactionID, err := btrfs.CommitTransaction(e.root)
		if err == nil {
			err = e.used.AddChanges(e.root, scannedID)
		}
		if scannedID = transactionID; err != nil {
			return err
		} else if os.Getppid() != e.parentID {
			return errors.New("the executor has ended")
		}
		startTime := time.Now()
		if err := runLocked(e.root, func() (err error) { isDone, err = e.eraseWhileFrozen(scannedID); return err }); err != nil {
			return err
		} else if !isDone {
			time.Sleep(time.Since(startTime))
		}
	}
	return os.NewSyscallError("fsync", unix.Fsync(e.file))
}

// eraseWhileFrozen advances e.offset. e.used lacks at most the changes from transactionID on.
func (e *eraser) eraseWhileFrozen(transactionID uint64) (isDone bool, err error) {
	if err := btrfs.Freeze(e.root); err != nil {
		return false, err
	}
	defer func() { err = errors.Join(err, btrfs.Thaw(e.root)) }()
	failpoint.Reach("pool.frozen")
	if hasFailed(e.root) { // Its trees then differ from those on the disk.
		return false, errors.New("the file system has failed")
	} else if err := e.used.AddChanges(e.root, transactionID); err != nil {
		return false, err
	}
	for deadline := time.Now().Add(maxZeroingTime); ; {
		// What was never written, or was zeroed earlier, counts as a hole.
		dataOffset, err := unix.Seek(e.file, e.offset, unix.SEEK_DATA)
		if errors.Is(err, unix.ENXIO) {
			return true, nil
		} else if err != nil {
			return false, os.NewSyscallError("lseek", err)
		}
		unused := e.used.FindUnused(dataOffset)
		if e.offset = unused.Start; unused.Start == dataOffset {
			if e.offset, err = e.zeroData(unused); err != nil || time.Now().After(deadline) {
				return false, err
			}
		}
	}
}

// zeroData zeroes the data at the start of unused, and returns the offset up to which it has. That stays allocated unless the image is sparse.
func (e *eraser) zeroData(unused btrfs.Range) (end int64, _ error) {
	holeOffset, err := unix.Seek(e.file, unused.Start, unix.SEEK_HOLE)
	if err != nil {
		return 0, os.NewSyscallError("lseek", err)
	}
	end = min(unused.End, holeOffset, unused.Start+maxZeroedBytes)
	if !e.isSparse {
		if err := allocate(e.file, unix.FALLOC_FL_ZERO_RANGE|unix.FALLOC_FL_KEEP_SIZE, unused.Start, end); !errors.Is(err, unix.EOPNOTSUPP) {
			return end, err
		}
	}
	if err = allocate(e.file, unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, unused.Start, end); err == nil && !e.isSparse {
		err = allocate(e.file, unix.FALLOC_FL_KEEP_SIZE, unused.Start, end)
	}
	return end, err
}
