package pool

import (
	"fmt"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/internal/platform/btrfs"
)

// Before Linux 6.7, Btrfs miscounts the unassigned space of a device that has grown, and then accepts metadata without bound. When that finds
// no block, it aborts, and every layer is lost. There the layers together reach a quota first. See journal/pool-without-relocation.md.
const (
	minMetadataMarginBytes, metadataMarginDivisor = 32 << 20, 50
	// remountTimeout is how long the quota stays lifted for the work directory of a new overlay.
	remountTimeout = time.Second
)

var needsParentQuota = sync.OnceValue(func() bool {
	var name unix.Utsname
	var major, minor int
	_ = unix.Uname(&name)                                                               // It fails only for an invalid address.
	_, _ = fmt.Sscanf(unix.ByteSliceToString(name.Release[:]), "%d.%d", &major, &minor) // An unknown version gets the quota.
	return major < 6 || major == 6 && minor < 7
})

// getMaxBlockGroupBytes returns the most that Btrfs assigns at once in a device of totalBytes.
func getMaxBlockGroupBytes(totalBytes int64) int64 { return min(totalBytes/10+sizeStep, 1<<30) }

func (i *image) getMetadataMarginBytes(totalBytes int64) int64 {
	return minMetadataMarginBytes + (totalBytes-i.ballastBytes.Load())/metadataMarginDivisor
}

// getWithheldBytes returns the part of an image that the quota keeps from its layers. An image below btrfs.MinResizeBytes has never grown.
func (i *image) getWithheldBytes(totalBytes int64) int64 {
	if !i.hasParentQuota || totalBytes < btrfs.MinResizeBytes {
		return 0
	}
	return getMaxBlockGroupBytes(totalBytes) + i.getMetadataMarginBytes(totalBytes)
}

// updateParentQuota needs resizeMutex. It also removes the quota that an older kernel needed.
func (i *image) updateParentQuota() error {
	usage, err := btrfs.GetDeviceUsage(i.root)
	if err != nil {
		return err
	}
	var quotaBytes int64
	if withheldBytes := i.getWithheldBytes(usage.TotalBytes); withheldBytes > 0 && time.Since(i.remountTime) > remountTimeout {
		freeMetadataBytes, err := btrfs.GetFreeMetadataBytes(i.root)
		if err != nil {
			return err
		}
		// Metadata cannot use the space of deleted content until a whole block group is empty.
		isMetadataFull := usage.TotalBytes-usage.AssignedBytes+freeMetadataBytes < i.getMetadataMarginBytes(usage.TotalBytes)*3/4
		if quotaBytes = max(usage.TotalBytes-i.ballastBytes.Load()-withheldBytes, 1); isMetadataFull {
			quotaBytes = 1
		}
	}
	if quotaBytes == i.parentQuotaBytes {
		return nil
	} else if err := btrfs.SetParentQuota(i.root, quotaBytes); err != nil {
		return err
	}
	i.parentQuotaBytes = quotaBytes
	return nil
}

// joinParentQuota puts the layer's subvolume under the quota of its image, if that has one.
func (l *Layer) joinParentQuota() error {
	if !l.image.hasParentQuota {
		return nil
	}
	subvolume, err := l.openPath(l.subvolume)
	if err != nil {
		return err
	}
	defer unix.Close(subvolume)
	return btrfs.JoinParentGroup(subvolume)
}

// setQuota is btrfs.SetQuota under quotaMutex.
func (i *image) setQuota(subvolume int, byteCount int64) error {
	i.quotaMutex.Lock()
	defer i.quotaMutex.Unlock()
	return btrfs.SetQuota(subvolume, byteCount)
}

// raiseQuota adds extraBytes to the quota of the subvolume of descriptor, if it has one. restore undoes that, unless setQuota has replaced the quota.
// After a crash, the recovery of the mount sets its quota again.
func (i *image) raiseQuota(descriptor int, extraBytes int64) (restore func() error, _ error) {
	i.quotaMutex.Lock()
	defer i.quotaMutex.Unlock()
	originalBytes, err := btrfs.GetQuota(descriptor)
	if err != nil || originalBytes == 0 {
		return func() error { return nil }, err
	}
	return func() error {
		i.quotaMutex.Lock()
		defer i.quotaMutex.Unlock()
		if currentBytes, err := btrfs.GetQuota(descriptor); err != nil || currentBytes != originalBytes+extraBytes {
			return err
		}
		return btrfs.SetQuota(descriptor, originalBytes)
	}, btrfs.SetQuota(descriptor, originalBytes+extraBytes)
}
