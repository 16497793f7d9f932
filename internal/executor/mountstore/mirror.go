package mountstore

import (
	"encoding/binary"
	"errors"
	"fmt"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quillfern/snapws/internal/platform/pebblefs"
)

const mirrorDirectoryName = "mirror"

// mirroredDatabase keeps two replicas of the rows, because nothing else can restore a mount's base or its pending commit.
//
//  1. Both replicas apply the same batches in the same order, and each batch stores its sequence number.
//     So each replica holds a prefix of one history, and says how long it is.
//  2. Only the primary is read, and only its log is synced. A write waits for no second fsync.
//  3. After openMirrored the replicas are equal. The one with the longer intact prefix has replaced the other.
//
// Checksums alone are not enough: Pebble takes a damaged last record of a log for a torn write, and opens without it.
// See journal/mount-store-damage.md.
type mirroredDatabase struct {
	// DB is the primary. All writes must go through commitBatch.
	*pebble.DB
	mirror *pebble.DB
	lock   *pebble.Lock
	// The erasers are the replicas' file systems. What they write changes no row.
	primaryEraser, mirrorEraser *pebblefs.Eraser

	mutex    sync.Mutex
	sequence uint64
}

func openMirrored(filesystem vfs.FS, directory string) (_ *mirroredDatabase, err error) {
	filesystem = pebblefs.OrderMarkers(filesystem)
	mirrorDirectory := filesystem.PathJoin(directory, mirrorDirectoryName)
	primaryEraser := pebblefs.NewEraser(pebblefs.PrefillLogs(filesystem), directory)
	mirrorEraser := pebblefs.NewEraser(pebblefs.SkipLogSyncs(filesystem), mirrorDirectory)
	primary, mirror := &replica{filesystem: primaryEraser, directory: directory}, &replica{filesystem: mirrorEraser, directory: mirrorDirectory}
	if err := filesystem.MkdirAll(mirror.directory, 0o755); err != nil {
		return nil, err
	}
	if primary.lock, err = pebble.LockDirectory(directory, filesystem); err != nil {
		return nil, fmt.Errorf("lock it against other executors: %w", err)
	}
	sequence, err := openReplicas(primary, mirror)
	if err != nil {
		return nil, errors.Join(err, primary.close(), mirror.close(), primary.lock.Close())
	}
	return &mirroredDatabase{
		DB: primary.database, mirror: mirror.database, lock: primary.lock, primaryEraser: primaryEraser, mirrorEraser: mirrorEraser, sequence: sequence,
	}, nil
}

// commitBatch writes a batch of the primary to both replicas. Concurrent calls share the primary's fsync.
func (d *mirroredDatabase) commitBatch(batch *pebble.Batch, durability Durability) error {
	mirrored := d.mirror.NewBatchWithSize(batch.Len() + 64)
	defer mirrored.Close()
	if err := mirrored.Apply(batch, nil); err != nil {
		return err
	}
	apply := func(database *pebble.DB, batch *pebble.Batch) error {
		if err := batch.Set([]byte(sequenceKey), binary.BigEndian.AppendUint64(nil, d.sequence), nil); err != nil {
			return err
		} else if durability == Deferred {
			return database.Apply(batch, pebble.NoSync)
		}
		return database.ApplyNoSyncWait(batch, pebble.Sync)
	}
	d.mutex.Lock()
	d.sequence++
	err := errors.Join(apply(d.DB, batch), apply(d.mirror, mirrored))
	d.mutex.Unlock()
	return errors.Join(err, mirrored.SyncWait(), batch.SyncWait())
}

// Close closes both replicas.
func (d *mirroredDatabase) Close() error {
	return errors.Join(d.mirror.Close(), d.DB.Close(), d.lock.Close())
}
