package packstore

import (
	"errors"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quillfern/snapws/internal/format/pack"
	"github.com/quillfern/snapws/internal/platform/pebblefs"
)

const allocationTrialInterval = time.Second

// isOverQuota reports whether the disk has refused a shard, and no trial allocation has succeeded since.
// The free space that statfs reports shows neither every quota nor a lack of inodes.
func (d *shardDirectory) isOverQuota() bool {
	if d.hasRefusedWrite.Load() {
		d.allocationTrials.Do(func() { d.hasRefusedWrite.Store(pebblefs.IsDiskFull(d.tryAllocation())) })
	}
	return d.hasRefusedWrite.Load()
}

func (d *shardDirectory) tryAllocation() error {
	defer d.monitor.startOperation()()
	path := d.fs.PathJoin(d.path, "trial"+temporarySuffix)
	file, err := d.fs.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return errors.Join(file.Preallocate(0, pack.MaxSize), file.Close(), d.fs.Remove(path))
}
