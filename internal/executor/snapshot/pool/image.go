package pool

import (
	"crypto/rand"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/executor/snapshot"
	"github.com/quillfern/snapws/internal/platform/btrfs"
	"github.com/quillfern/snapws/internal/platform/durable"
	"github.com/quillfern/snapws/internal/platform/loopdevice"
	"github.com/quillfern/snapws/internal/platform/mountapi"
)

// An image is a file with a Btrfs, whose root has the directories SUBVOLUME/LAYER, and the ballast. Its invariants:
//
//   - The file has a block for each byte that the file system may use, except during a trim and with Options.IsSparse.
//   - No block group is ever relocated: each later overwrite would need space, which Btrfs has not reserved.
//   - The file system is in no mount table, so fstrim cannot deallocate it. It lasts as long as this process or an overlay refers to it.
//   - A subvolume has the quota of one layer, and is reused once it is empty: creating or deleting one costs a transaction commit.
type image struct {
	name, path               string
	isSparse, hasParentQuota bool
	// file is nil, and device and root are invalid, unless the image is mounted.
	file, device *os.File
	// mount is a detached mount, and root is open on it.
	mount, root int
	// wasMounted says that open found the file system in use.
	wasMounted bool
	// layerCounts has the subvolumes that are in use. A count exceeds 1 only if a power loss has restored a link.
	layerCounts     map[string]int
	emptySubvolumes []string

	// eraseMutex is held during eraseFreedBlocks, and keeps the image open and its file from shrinking.
	eraseMutex sync.Mutex
	// pendingErasure is nil unless the last eraseFreedBlocks failed. eraseMutex guards it.
	pendingErasure *pendingErasure
	// resizeMutex serializes the changes of the file's size and allocation, and guards the next three fields.
	resizeMutex   sync.Mutex
	ballastRanges []btrfs.Range
	// parentQuotaBytes is the stored quota of all layers, 0 for none, or -1 if it is unknown. remountTime is that of the last Layer.PrepareRemount.
	parentQuotaBytes int64
	remountTime      time.Time
	// quotaMutex serializes the changes of the subvolumes' quotas. No other lock is taken under it.
	quotaMutex sync.Mutex
	// ballastBytes is the sum of ballastRanges.
	ballastBytes atomic.Int64
	// hasHoles says that the file could not be allocated again after an erasure or a sparse copy.
	hasHoles atomic.Bool
	// hasFreedBlocks says that a layer may have been deleted since the last eraseFreedBlocks.
	hasFreedBlocks atomic.Bool
	// deletionErr is why an ended layer is still in the image, or nil.
	deletionErr atomic.Pointer[error]
}

func newImage(config Config, name string) *image {
	return &image{
		name: name, path: filepath.Join(config.Directory, name), isSparse: config.IsSparse, hasParentQuota: needsParentQuota(),
		mount: -1, root: -1, layerCounts: map[string]int{}, parentQuotaBytes: -1,
	}
}

// generateName keeps a link's target short enough to be stored in its inode.
func generateName() string { return rand.Text()[:16] }

func createImage(config Config) (*image, error) {
	i := newImage(config, generateName()+".pool")
	err := i.formatFile()
	if err == nil {
		err = i.open()
	}
	if err == nil {
		err = errors.Join(btrfs.EnableQuotas(i.root), durable.SyncDirectory(config.Directory), durable.SyncDirectory(filepath.Dir(config.Directory)))
	}
	if err != nil {
		i.close()
		_ = os.Remove(i.path) // The next Open deletes it.
		return nil, err
	}
	i.hasFreedBlocks.Store(false)
	i.parentQuotaBytes = 0
	return i, nil
}

func (i *image) formatFile() error {
	const noCopyOnWriteFlag = 0x00800000 // FS_NOCOW_FL
	file, err := os.OpenFile(i.path, os.O_RDWR|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	defer file.Close()
	_ = unix.IoctlSetPointerInt(int(file.Fd()), unix.FS_IOC_SETFLAGS, noCopyOnWriteFlag) // Only a Btrfs host has and needs the flag.
	space, err := snapshot.GetDiskSpace(filepath.Dir(i.path))
	if err != nil {
		return err
	}
	if err := i.allocateRange(file, 0, computeInitialSize(space)); err != nil {
		return err
	}
	return btrfs.Format(file)
}

// open mounts the image, or joins the file system that an overlay of an earlier process still uses.
func (i *image) open() (err error) {
	defer func() {
		if err != nil {
			i.close()
		}
	}()
	if i.file, err = os.OpenFile(i.path, os.O_RDWR, 0); err != nil {
		return err
	}
	if i.device, i.wasMounted, err = loopdevice.OpenImage(i.file); errors.Is(err, unix.EBUSY) {
		return apierror.New(apierror.Busy, "%w", err)
	} else if err != nil {
		return err
	}
	i.hasFreedBlocks.Store(true)
	if i.mount, err = i.createMount(); i.wasMounted && (errors.Is(err, unix.EINVAL) || errors.Is(err, unix.EIO)) {
		return i.newFailureError() // Btrfs gives no new mount of a file system that has failed.
	} else if err != nil {
		return err
	}
	if i.root, err = unix.Openat(i.mount, ".", unix.O_DIRECTORY|unix.O_CLOEXEC, 0); err != nil {
		return os.NewSyscallError("open the root of the pool", err)
	}
	i.limitDirtyBytes()
	if err := i.deallocateBallast(); err != nil {
		slog.Warn("the pool keeps the disk space of its ballast", "path", i.path, "error", err)
	}
	_ = i.fillHoles() // It sets hasHoles. The layers must stay readable on a full disk.
	return nil
}

// limitDirtyBytes bounds how long a sync of the pool waits for other runs' writes. It needs Linux 6.2 and a writable /sys.
func (i *image) limitDirtyBytes() {
	const maxDirtyBytes = 256 << 20
	directory := filepath.Join(snapshot.FindBtrfsSysfsPath(i.root), "bdi")
	err := os.WriteFile(directory+"/max_bytes", strconv.AppendInt(nil, maxDirtyBytes, 10), 0)
	if err == nil {
		err = os.WriteFile(directory+"/strict_limit", []byte("1"), 0)
	}
	if err != nil {
		slog.Info("a run that writes much can delay other runs' commits", "reason", err)
	}
}

// createMount returns a detached mount. With nodatacow an overwrite needs no space, and with max_inline=0 no content is stored in metadata blocks.
// With ssd, concurrent calls of fsync do not sleep for a timer tick to wait for each other.
func (i *image) createMount() (int, error) {
	return mountapi.CreateMount("btrfs", []string{"source=" + i.device.Name(), "nodiscard", "nodatacow", "max_inline=0", "ssd"}, mountapi.SafeAttributes)
}

func (i *image) close() {
	for _, descriptor := range []int{i.root, i.mount} {
		if descriptor >= 0 {
			unix.Close(descriptor)
		}
	}
	i.device.Close()
	i.file.Close()
	i.file, i.device, i.mount, i.root = nil, nil, -1, -1
}

// closeAndTruncate frees the blocks of a deleted image, even if another mount namespace still has an ended overlay on it.
func (i *image) closeAndTruncate() {
	file := i.file
	i.file = nil
	i.close()
	_ = file.Truncate(0) // It fails only for an image that was not mounted.
	file.Close()
}

// listLayerNames returns the entries of each subvolume.
func (i *image) listLayerNames() (map[string][]string, error) {
	rootPath, layerNames := snapshot.GetDescriptorPath(i.root), map[string][]string{}
	subvolumes, err := os.ReadDir(rootPath)
	for _, subvolume := range subvolumes {
		if subvolume.Name() == ballastName || subvolume.Name() == fillerName {
			continue
		}
		entries, readErr := os.ReadDir(filepath.Join(rootPath, subvolume.Name()))
		names := make([]string, len(entries))
		for index, entry := range entries {
			names[index] = entry.Name()
		}
		layerNames[subvolume.Name()], err = names, errors.Join(err, readErr)
	}
	return layerNames, err
}

// takeSubvolumeName returns the subvolume that has been empty for the longest time, or a new name.
func (i *image) takeSubvolumeName() (name string) {
	if len(i.emptySubvolumes) == 0 {
		return generateName()
	}
	name, i.emptySubvolumes = i.emptySubvolumes[0], i.emptySubvolumes[1:]
	return name
}

// hasFailed reports whether Btrfs has made itself read-only, as it does after a failed write of metadata.
func hasFailed(root int) bool {
	var status unix.Statfs_t
	return unix.Fstatfs(root, &status) != nil || status.Flags&unix.ST_RDONLY != 0
}

func (i *image) newFailureError() error {
	return apierror.New(apierror.BaseDamaged, "writes to the mount were lost, because the disk of %q failed (see the kernel's log for %s): %s",
		i.path, filepath.Base(i.device.Name()), snapshot.LostWritesAdvice)
}

func (i *image) isDeleted() bool {
	var stat unix.Stat_t
	return unix.Fstat(int(i.file.Fd()), &stat) != nil || stat.Nlink == 0
}

func (i *image) isUsable() bool {
	return !hasFailed(i.root) && !i.isDeleted() && i.ballastBytes.Load() < maxBallastBytes
}
