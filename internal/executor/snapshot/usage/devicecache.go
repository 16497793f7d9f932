package usage

import "sync/atomic"

const (
	bucketCount = 1 << 15
	// The kernel's device numbers have 12 bits of major and 20 of minor number.
	minorBits = 20
)

// deviceCache maps unique mount IDs, which are not reused before a reboot, to devices. A slot has mountID / bucketCount
// in its upper half and the device in its lower half, so it is valid by itself and needs no lock. The zero slot is empty.
type deviceCache [bucketCount][8]atomic.Uint64

func (c *deviceCache) get(mountID uint64) (device, bool) {
	bucket := &c[mountID%bucketCount]
	for index := range bucket {
		if slot := bucket[index].Load(); slot != 0 && slot>>32 == mountID/bucketCount {
			return device{int(uint32(slot) >> minorBits), int(slot % (1 << minorBits))}, true
		}
	}
	return device{}, false
}

// add replaces the oldest mount of the bucket.
func (c *deviceCache) add(mountID uint64, mountDevice device) {
	bucket := &c[mountID%bucketCount]
	oldest := &bucket[0]
	for index := range bucket {
		if bucket[index].Load() < oldest.Load() {
			oldest = &bucket[index]
		}
	}
	oldest.Store(mountID/bucketCount<<32 | uint64(mountDevice.major)<<minorBits | uint64(mountDevice.minor))
}
