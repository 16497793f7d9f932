package overlay

import (
	"sync"

	"github.com/quillfern/snapws/internal/executor/snapshot"
	"github.com/quillfern/snapws/internal/executor/snapshot/erofs"
	"github.com/quillfern/snapws/internal/platform/mountapi"
)

// With N lower file systems, overlayfs adds k * 2^(63 - floor(log2 N)) to the inode numbers of the k-th from the top. JavaScript rounds
// such numbers to 53 bits, so an image spaces its inodes: by 2^11 in general, which takes a block each, and by 2^5 in a compact image,
// whose numbers must stay below 2^58. So a compact base has an empty directory as the top layer, and empty file systems below it raise N.
// See journal/inode-numbers.md.

const (
	// minCompactEntries is the size from which a base saves more by being compact than its mounts pay for the padding.
	minCompactEntries = 4096
	// fileSystemsPerPosition is the least N for which the numbers of the first file system are below 2^58. The second needs twice as many.
	fileSystemsPerPosition = 64
)

// newLayout lays out a layer that has entryCount entries. Kernels that need loop devices cannot stack detached padding.
func (f *layerFactory) newLayout(entries snapshot.Layer, entryCount int, isBase bool) *erofs.Layout {
	return erofs.NewLayout(entries, isBase && f.isCompact(entryCount))
}

func (f *layerFactory) isCompact(baseEntryCount int) bool {
	return baseEntryCount >= minCompactEntries && !f.usesLoopDevices
}

// padding holds detached mounts of empty file systems, which all overlays share.
type padding struct {
	mutex  sync.Mutex
	mounts []int
}

// getMounts returns the layers to put below a compact base that is the file system at position, counted from 1.
func (p *padding) getMounts(position int) ([]int, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	count := position * (fileSystemsPerPosition - 1)
	for len(p.mounts) < count {
		mount, err := mountapi.CreateMount("tmpfs", []string{"size=4k", "mode=700"}, mountapi.SafeAttributes)
		if err != nil {
			return nil, err
		}
		p.mounts = append(p.mounts, mount)
	}
	return p.mounts[:count], nil
}
