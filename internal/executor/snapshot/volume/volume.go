// Package volume opens the ext4 image in which releases up to 53cc2b5 kept the writable layer of one mount. It creates none.
package volume

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"strconv"

	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/executor/snapshot"
	"github.com/quillfern/snapws/internal/platform/loopdevice"
	"github.com/quillfern/snapws/internal/platform/mountapi"
)

const (
	blockSize = 4096
	// replayAttribute marks an image whose journal was replayed.
	replayAttribute = "trusted.snapws.replay"
	// runsName is the parent of the mount's directory.
	runsName = "runs"
	// reservedInodeCount files are deleted after a reboot, because overlayfs needs inodes to mount.
	reservedInodeCount = 8
	// structureBytes is added to each limit for the volume's own directories.
	structureBytes = 16 * blockSize
)

// Volume is an ext4 in a sparse file. It is in no mount table, and lasts as long as this process or an overlay refers to it.
type Volume struct {
	image     *os.File
	mountName string
	// devicePath is the loop device, mount a detached mount of it, and root open on that.
	devicePath  string
	mount, root int
	wasMounted  bool
	// hadErrors says that the superblock had the error flag at Open.
	hadErrors bool
}

// Open mounts the volume of the named mount, or joins the file system that its overlay still uses.
func Open(imagePath, mountName string) (*Volume, error) {
	image, err := os.OpenFile(imagePath, os.O_RDWR, 0)
	if err != nil {
		return nil, err
	}
	v := &Volume{image: image, mountName: mountName, mount: -1, root: -1}
	if err := v.attach(); err != nil {
		v.Close()
		return nil, fmt.Errorf("open the volume %q: %w", imagePath, err)
	}
	return v, nil
}

func (v *Volume) attach() error {
	const superblockStateOffset, errorState = 1024 + 0x3a, 2 // s_state and EXT4_ERROR_FS
	device, wasAttached, err := loopdevice.OpenImage(v.image)
	if err != nil {
		return err
	}
	defer device.Close()
	v.devicePath, v.wasMounted = device.Name(), wasAttached
	if err := v.recordReplay(device); err != nil {
		return err
	}
	if v.mount, err = v.CreateMount(); err != nil {
		return err
	}
	var state [1]byte
	if _, err := device.ReadAt(state[:], superblockStateOffset); err != nil {
		return err
	}
	v.hadErrors = state[0]&errorState != 0
	v.root, err = unix.Openat(v.mount, ".", unix.O_DIRECTORY|unix.O_CLOEXEC, 0)
	return os.NewSyscallError("open the root of a volume", err)
}

// recordReplay precedes the mount, after which an orderly unmount would erase the superblock's flag.
func (v *Volume) recordReplay(device *os.File) error {
	const featuresOffset, recoveryFeature = 1024 + 0x60, 4 // s_feature_incompat and EXT4_FEATURE_INCOMPAT_RECOVER
	var features [1]byte
	if _, err := device.ReadAt(features[:], featuresOffset); err != nil || v.wasMounted || features[0]&recoveryFeature == 0 {
		return err
	}
	return os.NewSyscallError("set attribute "+replayAttribute, errors.Join(unix.Fsetxattr(int(v.image.Fd()), replayAttribute, nil, 0), v.image.Sync()))
}

// CreateMount returns another detached mount of the volume. A failed write of data aborts its journal.
func (v *Volume) CreateMount() (int, error) {
	options := []string{"source=" + v.devicePath, "discard", "noinit_itable", "errors=remount-ro", "nodioread_nolock", "data_err=abort"}
	return mountapi.CreateMount("ext4", options, mountapi.SafeAttributes)
}

// GetPath returns the path of the mount's directory, relative to the result of CreateMount.
func (v *Volume) GetPath() string { return runsName + "/" + v.mountName }

// OpenDirectory opens the mount's directory on a nodev mount. It creates the directory if a power loss has dropped it.
func (v *Volume) OpenDirectory() (int, error) {
	for _, path := range []string{runsName, v.GetPath()} {
		if err := unix.Mkdirat(v.root, path, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
			return -1, os.NewSyscallError("create a mount's directory in its volume", err)
		}
	}
	directory, err := unix.Openat(v.root, v.GetPath(), unix.O_DIRECTORY|unix.O_CLOEXEC, 0)
	return directory, os.NewSyscallError("open a mount's directory in its volume", err)
}

// WasMounted reports whether Open found the file system in use.
func (v *Volume) WasMounted() bool { return v.wasMounted }

// WasReplayed is false unless a mount of the volume may have followed an unclean shutdown.
func (v *Volume) WasReplayed() bool {
	_, err := unix.Fgetxattr(int(v.image.Fd()), replayAttribute, nil)
	return !errors.Is(err, unix.ENODATA)
}

func (v *Volume) getSettingPath(name string) string {
	return filepath.Join("/sys/fs/ext4", filepath.Base(v.devicePath), name)
}

func (v *Volume) setReservedBlocks(blockCount int64) error {
	return os.WriteFile(v.getSettingPath("reserved_clusters"), strconv.AppendInt(nil, blockCount, 10), 0)
}

// PrepareRemount makes room for a new overlay on a volume that may be full. SetLimit undoes it.
func (v *Volume) PrepareRemount() error {
	for index := range reservedInodeCount {
		_ = unix.Unlinkat(v.root, "reserve"+strconv.Itoa(index), 0) // It may never have reached the disk.
	}
	return v.setReservedBlocks(0)
}

// SetLimit makes writes beyond sizeLimit bytes fail with ENOSPC, unless it is 0. The image is sparse, so it may add only a quarter of the free space.
func (v *Volume) SetLimit(sizeLimit int64) error {
	var status unix.Statfs_t
	space, err := snapshot.GetDiskSpace(filepath.Dir(v.image.Name()))
	if err = errors.Join(err, unix.Fstatfs(v.root, &status)); err != nil {
		return err
	}
	allowedBytes := min(cmp.Or(sizeLimit, math.MaxInt64), int64(status.Blocks-status.Bfree)*blockSize+space.FreeBytes/4) + structureBytes
	return v.setReservedBlocks(max(int64(status.Blocks)-allowedBytes/blockSize, 0))
}

// CheckIntegrity fails if the kernel could not write to the image, after which files may read as zeros. ext4 counts a failed write
// of data as a warning at once, and as an error when it aborts the journal. The next mount moves that error to the superblock's flag.
func (v *Volume) CheckIntegrity() error {
	for _, name := range []string{"warning_count", "errors_count"} {
		count, err := os.ReadFile(v.getSettingPath(name))
		if err != nil {
			return err
		} else if string(bytes.TrimSpace(count)) != "0" || v.hadErrors {
			return apierror.New(apierror.NoSpace, "writes to the mount were lost, because the file system of %q was full or failed (see the kernel's log for %s): "+
				"copy what you can verify out of the mount, then discard it", v.image.Name(), filepath.Base(v.devicePath))
		}
	}
	return nil
}

// IsDeleted reports whether the image has lost its name, so that the volume cannot outlast this process.
func (v *Volume) IsDeleted() bool {
	var stat unix.Stat_t
	return unix.Fstat(int(v.image.Fd()), &stat) != nil || stat.Nlink == 0
}

// MarkEnded does nothing: the image is deleted with the mount's private directory.
func (*Volume) MarkEnded() {}

// Delete frees the image's blocks, even if another mount namespace still refers to the file system.
func (v *Volume) Delete() {
	const shutdownRequest, noFlushFlag = 0x8004587d, 2 // EXT4_IOC_SHUTDOWN
	if unix.IoctlSetPointerInt(v.root, shutdownRequest, noFlushFlag) == nil {
		_ = v.image.Truncate(0) // The last close frees the blocks too.
	}
	v.Close()
}

// Close leaves the image as it is.
func (v *Volume) Close() {
	for _, descriptor := range []int{v.root, v.mount} {
		if descriptor >= 0 {
			unix.Close(descriptor)
		}
	}
	v.image.Close()
}
