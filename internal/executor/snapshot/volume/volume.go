// Package volume limits what a run can write: its upper directory is on an ext4 of its own, in a sparse file on a loop device.
// See journal/size-limits.md.
package volume

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/executor/snapshot"
	"github.com/quillfern/snapws/internal/platform/loopdevice"
	"github.com/quillfern/snapws/internal/platform/mountapi"
)

const (

	// deviceAttribute names the loop device that an image was last attached to.
	deviceAttribute = "trusted.snapws.device"
	// replayAttribute holds Volume.ReplayNanos.
	replayAttribute = "trusted.snapws.replay"
	// runsName is the parent of a mount's directory.
	runsName = "runs"
	// reservedInodeCount inodes are released after a reboot, because overlayfs needs some to mount.
	reservedInodeCount = 8
	// structureBytes is added to each limit for the volume's own directories.
	structureBytes = 16 * blockSize

	// The ioctl EXT4_IOC_SHUTDOWN, with the flag that flushes neither data nor the journal.
	shutdownRequest = 0x8004587d
	shutdownNoFlush = 2

	// The superblock's s_state, and its flag EXT4_ERROR_FS.
	superblockStateOffset = 1024 + 0x3a
	errorState            = 2
	// The superblock's s_feature_incompat, and its flag EXT4_FEATURE_INCOMPAT_RECOVER, which is set from a mount until a clean unmount.
	superblockFeaturesOffset = 1024 + 0x60
	recoveryFeature          = 4

	detachTimeout = 5 * time.Second
	// largeImageBytes is the size of data from which destroy frees an image's blocks itself.
	largeImageBytes = 8 << 20
)

// Volume is a file system that serves one mount. Its invariants:
//
//   - An image is attached to at most one loop device, which holds the image's file lock.
//   - The file system is in no mount table. It lasts as long as this process or an overlay refers to it.
//   - A mount's directory is named by its ID. If a power loss undoes the deletion of an earlier run's files, they stay out of sight.
//   - The limit is ext4's count of reserved clusters, which binds root too, and stays in force without this process.
type Volume struct {
	pool     *Pool
	capacity capacity
	image    *os.File
	// devicePath is the loop device, and mount a detached mount of it.
	devicePath string
	mount      int
	// WasMounted says that Reopen found the file system in use.
	WasMounted bool
	// ReplayNanos is the snapshot.GetFileClock of the last mount that followed an unclean shutdown, or 0.
	ReplayNanos int64
	// hadErrors says that the superblock had the error flag when the volume was attached.
	hadErrors bool
	// runs is open on runsName.
	runs int
	// settings holds the files of openSettingModes.
	settings map[string]*os.File
	// endedPath is the image's name between Detach and Release. A spare has no name.
	endedPath string
	idleSince time.Time
	// hasInodeReserve says that this process has created the files of reserveInodes, and has not deleted them.
	hasInodeReserve bool

	// The pool's limitMutex guards these fields.
	sizeLimit, allowedBytes int64
	blockCount              int64
	isPreallocated          bool
	// flushedBytes is what the volume held when the pool last synced it.
	flushedBytes int64
	// isFlushing is set while a sync is running that the pool started.
	isFlushing atomic.Bool
}

// createVolume formats and mounts an image that has no name.
func (p *Pool) createVolume(c capacity) (_ *Volume, err error) {
	blocks, err := p.getTemplate(c)
	if err != nil {
		return nil, err
	}
	v := &Volume{pool: p, capacity: c, mount: -1, runs: -1}
	if v.image, err = os.OpenFile(p.directory, os.O_RDWR|unix.O_TMPFILE, 0o600); err != nil {
		return nil, err
	}
	defer func() {
		if err != nil {
			v.Close()
		}
	}()
	if err := errors.Join(v.image.Truncate(c.getImageSize()), blocks.writeTo(v.image)); err != nil {
		return nil, err
	}
	if err := v.attach(); err != nil {
		return nil, err
	}
	v.reserveInodes()
	v.hasInodeReserve = true
	p.limitMutex.Lock()
	p.preallocate(v)
	p.limitMutex.Unlock()
	return v, nil
}

// attach mounts the image, or joins the file system that an overlay of an earlier process still uses.
func (v *Volume) attach() error {
	device, err := v.openDevice()
	if err != nil {
		return err
	}
	defer device.Close()
	v.devicePath = device.Name()
	if !v.IsDeleted() { // A new image has no name.
		if err := v.recordReplay(device); err != nil {
			return err
		}
	}
	if v.mount, err = v.CreateMount(); err != nil {
		return err
	}
	var state [1]byte
	_, err = device.ReadAt(state[:], superblockStateOffset)
	if err = errors.Join(err, v.openSettings()); err != nil {
		return err
	}
	v.hadErrors = state[0]&errorState != 0
	// These settings fill the volume from its start, which is preallocated. Inode 12 is the first that is free.
	if err := errors.Join(v.writeSetting("inode_goal", 12), v.writeSetting("mb_group_prealloc", 0)); err != nil {
		return err
	}
	if err := unix.Mkdirat(v.mount, runsName, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return os.NewSyscallError("create the directory of a volume", err)
	}
	if v.runs, err = unix.Openat(v.mount, runsName, unix.O_DIRECTORY|unix.O_CLOEXEC, 0); err != nil {
		return os.NewSyscallError("open the directory of a volume", err)
	}
	status, err := v.getStatus()
	v.blockCount = int64(status.Blocks)
	return err
}

// recordReplay sets ReplayNanos. It precedes the mount, after which a clean unmount would erase the superblock's flag.
func (v *Volume) recordReplay(device *os.File) error {
	descriptor := int(v.image.Fd())
	var features [1]byte
	var value [8]byte
	if _, err := device.ReadAt(features[:], superblockFeaturesOffset); err != nil {
		return err
	}
	if !v.WasMounted && features[0]&recoveryFeature != 0 {
		binary.BigEndian.PutUint64(value[:], uint64(snapshot.GetFileClock()))
		if err := errors.Join(unix.Fsetxattr(descriptor, replayAttribute, value[:], 0), v.image.Sync()); err != nil {
			return os.NewSyscallError("set attribute "+replayAttribute, err)
		}
	} else if _, err := unix.Fgetxattr(descriptor, replayAttribute, value[:]); err != nil && !errors.Is(err, unix.ENODATA) {
		return os.NewSyscallError("read attribute "+replayAttribute, err)
	}
	v.ReplayNanos = int64(binary.BigEndian.Uint64(value[:]))
	return nil
}

func (v *Volume) openDevice() (*os.File, error) {
	descriptor := int(v.image.Fd())
	for deadline := time.Now().Add(detachTimeout); unix.Flock(descriptor, unix.LOCK_EX|unix.LOCK_NB) != nil; time.Sleep(10 * time.Millisecond) {
		var name [32]byte
		length, _ := unix.Fgetxattr(descriptor, deviceAttribute, name[:])
		if device := loopdevice.OpenAttached(string(name[:max(length, 0)]), v.image); device != nil {
			v.WasMounted = true
			return device, nil
		} else if time.Now().After(deadline) {
			return nil, apierror.New(apierror.Busy, "%q is locked by another process or loop device", v.image.Name())
		}
	}
	device, err := loopdevice.Attach(v.image, 0, blockSize, unix.LO_FLAGS_DIRECT_IO)
	if err != nil {
		return nil, err
	}
	if err := unix.Fsetxattr(descriptor, deviceAttribute, []byte(filepath.Base(device.Name())), 0); err != nil {
		device.Close()
		return nil, os.NewSyscallError("set attribute "+deviceAttribute, err)
	}
	return device, nil
}

// CreateMount returns another detached mount of the volume.
func (v *Volume) CreateMount() (int, error) {
	options := []string{
		"source=" + v.devicePath, "discard", "noinit_itable", "no_prefetch_block_bitmaps", "mb_optimize_scan=0", "errors=remount-ro",
		// The journal waits for a file's data before it commits the file's size, and a failed write of data aborts it.
		"nodioread_nolock", "data_err=abort",
	}
	return mountapi.CreateMount("ext4", options, mountapi.SafeAttributes)
}

// GetRunPath returns the path of a mount's directory, relative to a mount of its volume.
func GetRunPath(name string) string { return runsName + "/" + name }

// OpenRunDirectory creates a mount's directory if necessary, and opens it on a nodev mount.
func (v *Volume) OpenRunDirectory(name string) (int, error) {
	if err := unix.Mkdirat(v.runs, name, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return -1, os.NewSyscallError("create a mount's directory in its volume", err)
	}
	directory, err := unix.Openat(v.runs, name, unix.O_DIRECTORY|unix.O_CLOEXEC, 0)
	return directory, os.NewSyscallError("open a mount's directory in its volume", err)
}

// PrepareRemount makes room for a new overlay on a volume that may be full. SetLimit undoes it.
func (v *Volume) PrepareRemount(name string) error {
	for index := range reservedInodeCount {
		_ = unix.Unlinkat(v.mount, "reserve"+strconv.Itoa(index), 0) // It may never have reached the disk.
	}
	v.hasInodeReserve = false
	return errors.Join(v.removeRunsExcept(name), v.writeSetting("reserved_clusters", 0))
}

func (v *Volume) reserveInodes() {
	for index := range reservedInodeCount {
		_ = unix.Mknodat(v.mount, "reserve"+strconv.Itoa(index), unix.S_IFREG|0o600, 0) // It may exist, or the volume may be full.
	}
}

func (v *Volume) removeRunsExcept(name string) error {
	entries, err := os.ReadDir(snapshot.GetDescriptorPath(v.runs))
	for _, entry := range entries {
		if entry.Name() != name {
			err = errors.Join(err, snapshot.RemoveTree(v.runs, entry.Name()))
		}
	}
	return err
}

func (v *Volume) getStatus() (status unix.Statfs_t, err error) {
	err = unix.Fstatfs(v.runs, &status)
	return status, os.NewSyscallError("statfs of a volume", err)
}

// setAllowedBytes makes every allocation beyond allowedBytes fail with ENOSPC. Blocks of buffered writes count as allocated.
func (v *Volume) setAllowedBytes(allowedBytes int64) error {
	if allowedBytes == v.allowedBytes {
		return nil
	}
	err := v.writeSetting("reserved_clusters", max(v.blockCount-allowedBytes/blockSize, 0))
	if err == nil {
		v.allowedBytes = allowedBytes
	}
	return err
}

// CheckIntegrity fails if the kernel could not write to the image, after which files may read as zeros.
// ext4 counts a failed write of data as a warning at once, and as an error when it aborts the journal. The error is stored in
// the journal's superblock, whose block the image has from its creation, so it survives a reboot even if the disk stays full.
// The next mount moves it to the superblock's error flag, and counts a warning only that once.
func (v *Volume) CheckIntegrity() error {
	for _, name := range []string{"warning_count", "errors_count"} {
		count, err := v.readSetting(name)
		if err != nil {
			return err
		} else if count != "0" || v.hadErrors {
			return apierror.New(apierror.NoSpace, "writes to the mount were lost, because the file system of %q was full or failed (see the kernel's log for %s): "+
				"copy what you can verify out of the mount, then discard it", v.pool.directory, filepath.Base(v.devicePath))
		}
	}
	return nil
}

// IsDeleted reports whether the image has lost its name, so that the volume cannot outlast this process.
func (v *Volume) IsDeleted() bool {
	var stat unix.Stat_t
	return unix.Fstat(int(v.image.Fd()), &stat) != nil || stat.Nlink == 0
}

// linkImage gives the image a name. A rename would take a lock of the whole file system.
func (v *Volume) linkImage(path string) error {
	if err := unix.Linkat(unix.AT_FDCWD, snapshot.GetDescriptorPath(int(v.image.Fd())), unix.AT_FDCWD, path, unix.AT_SYMLINK_FOLLOW); err != nil {
		return fmt.Errorf("link a volume at %q: %w", path, err)
	}
	return nil
}

// destroy frees a large image's blocks at once, even if another mount namespace still refers to the file system.
func (v *Volume) destroy() {
	if v.getAllocatedDataBytes() > largeImageBytes && unix.IoctlSetPointerInt(v.runs, shutdownRequest, shutdownNoFlush) == nil {
		// The last close frees them too.
		_ = unix.Fallocate(int(v.image.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, blockSize, v.capacity.getImageSize())
	}
	if v.Close(); v.endedPath != "" {
		_ = os.Remove(v.endedPath) // The next Open removes it.
	}
}

// Close leaves the image as it is.
func (v *Volume) Close() {
	v.pool.forget(v)
	for _, file := range v.settings {
		file.Close()
	}
	for _, descriptor := range []int{v.runs, v.mount} {
		if descriptor >= 0 {
			unix.Close(descriptor)
		}
	}
	v.image.Close()
}
