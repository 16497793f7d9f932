package mountstore

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc64"
	"io"
	"io/fs"
	"log/slog"
	"slices"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/record"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quillfern/snapws/internal/platform/pebblefs"
)

const (
	// invalidMarkerName is the file that marks a replica as corrupt, or as being rebuilt.
	invalidMarkerName = "invalid"
	lockFileName      = "LOCK"
	// salvageDirectoryName keeps the files of a damaged primary that no mirror could replace.
	salvageDirectoryName = "damaged"
	maxCopyBatchBytes    = 256 << 10
)

// A replica is one Pebble database of a mirroredDatabase, while that is being opened.
type replica struct {
	filesystem vfs.FS
	directory  string
	lock       *pebble.Lock
	database   *pebble.DB
}

// inspection is what a complete read of a replica found.
type inspection struct {
	// damage is set if the replica cannot be used.
	damage error
	// hasTornManifest follows a power loss, which is harmless, or damage, after which Pebble omits whole tables without an error.
	hasTornManifest    bool
	sequence, checksum uint64
}

// openReplicas opens both replicas with equal rows, and returns their sequence number.
func openReplicas(primary, mirror *replica) (uint64, error) {
	inPrimary, primaryErr := primary.inspect()
	inMirror, mirrorErr := mirror.inspect()
	if err := errors.Join(primaryErr, mirrorErr); err != nil {
		return 0, err
	}
	isMirrorIntact := inMirror.damage == nil && !inMirror.hasTornManifest && inMirror.sequence > 0
	isMirrorBetter := inPrimary.damage != nil || inMirror.sequence > inPrimary.sequence || inMirror.sequence == inPrimary.sequence && inPrimary.hasTornManifest
	if isMirrorIntact && isMirrorBetter {
		slog.Warn("restoring the mount store from its mirror", "directory", primary.directory, "damage", inPrimary.damage,
			"sequence", inPrimary.sequence, "mirror_sequence", inMirror.sequence)
		return inMirror.sequence, primary.rebuildFrom(mirror)
	}
	if inPrimary.damage != nil {
		slog.Error("the mount store is damaged and has no intact mirror, so the executor starts without its mounts; "+
			"they keep their files, so copy what you need out of them",
			"directory", primary.directory, "damage", inPrimary.damage, "mirror_damage", inMirror.damage)
		if err := primary.salvage(); err != nil {
			return 0, err
		}
	}
	if inMirror.damage != nil {
		slog.Warn("replacing the damaged mirror of the mount store", "directory", mirror.directory, "damage", inMirror.damage)
	}
	if inPrimary.damage != nil || inMirror != inPrimary {
		return inPrimary.sequence, mirror.rebuildFrom(primary)
	}
	return inPrimary.sequence, errors.Join(primary.open(), mirror.open())
}

func (r *replica) getPath(name string) string { return r.filesystem.PathJoin(r.directory, name) }

func (r *replica) newOptions(onCorruption func(pebble.DataCorruptionInfo)) *pebble.Options {
	return &pebble.Options{
		FS: r.filesystem, Lock: r.lock, Logger: logger{}, CacheSize: 4 << 20, MemTableSize: 1 << 20, FormatMajorVersion: pebble.FormatValueSeparation,
		EventListener: &pebble.EventListener{DataCorruption: onCorruption},
		// A large commit writes dozens of memtables at once. With the defaults it would wait for each flush, and for compactions between them.
		MemTableStopWritesThreshold: 16, L0CompactionThreshold: 16, L0StopWritesThreshold: 256,
	}
}

// open makes later corruption end the process, because Pebble would repeat a failing compaction for ever. Mounts keep working meanwhile.
func (r *replica) open() (err error) {
	r.database, err = pebble.Open(r.directory, r.newOptions(func(info pebble.DataCorruptionInfo) {
		logger{}.Fatalf("%q is corrupt, and the next start restores it from the other replica: %v", info.Path, errors.Join(info.Details, r.markInvalid()))
	}))
	return err
}

func (r *replica) close() error {
	if r.database == nil {
		return nil
	}
	return r.database.Close()
}

// inspect writes nothing. It fails only for a cause that says nothing about the files, such as a lack of descriptors.
func (r *replica) inspect() (inspection, error) {
	var result inspection
	err := r.readAll(&result)
	if errors.Is(err, pebble.ErrDBDoesNotExist) || err == nil {
		return result, nil
	}
	errno, isErrno := errors.AsType[syscall.Errno](err)
	if isErrno && !slices.Contains([]syscall.Errno{syscall.EIO, syscall.ENOENT, syscall.EBADMSG, syscall.EUCLEAN}, errno) {
		return result, err
	}
	return inspection{damage: err}, nil
}

func (r *replica) readAll(result *inspection) error {
	names, err := r.filesystem.List(r.directory)
	if err != nil {
		return err
	}
	if slices.Contains(names, invalidMarkerName) {
		return fmt.Errorf("%q exists", r.getPath(invalidMarkerName))
	}
	for _, name := range names {
		if strings.HasPrefix(name, "MANIFEST-") && r.checkManifest(name) != nil {
			result.hasTornManifest = true
		}
	}
	options := r.newOptions(func(pebble.DataCorruptionInfo) {}) // The read returns the error.
	options.ReadOnly = true
	database, err := pebble.Open(r.directory, options)
	if err != nil {
		return err
	}
	hash := crc64.New(crc64.MakeTable(crc64.ECMA))
	err = visitRows(database, func(key, value []byte) error {
		if string(key) == sequenceKey && len(value) == 8 {
			result.sequence = binary.BigEndian.Uint64(value)
		}
		_, _ = hash.Write(key) // A hash never fails.
		_, _ = hash.Write(value)
		return nil
	})
	result.checksum = hash.Sum64()
	return errors.Join(err, database.Close())
}

func (r *replica) checkManifest(name string) error {
	file, err := r.filesystem.Open(r.getPath(name))
	if err != nil {
		return err
	}
	defer file.Close()
	for reader := record.NewReader(file, 0); ; {
		next, err := reader.Next()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err == nil {
			_, err = io.Copy(io.Discard, next)
		}
		if err != nil {
			return err
		}
	}
}

func visitRows(database *pebble.DB, visit func(key, value []byte) error) error {
	iterator, err := database.NewIter(nil)
	if err != nil {
		return err
	}
	for valid := iterator.First(); valid && err == nil; valid = iterator.Next() {
		var value []byte
		if value, err = iterator.ValueAndErr(); err == nil {
			err = visit(iterator.Key(), value)
		}
	}
	return errors.Join(err, iterator.Close())
}

func (r *replica) markInvalid() error {
	file, err := r.filesystem.Create(r.getPath(invalidMarkerName), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return errors.Join(file.Close(), pebblefs.SyncDirectory(r.filesystem, r.directory))
}

// replaceFiles calls dispose for each file of the database and then refill. After a crash in between, the replica is damaged.
func (r *replica) replaceFiles(dispose func(name string) error, refill func() error) error {
	names, err := r.filesystem.List(r.directory)
	if err == nil {
		err = r.markInvalid()
	}
	for _, name := range names {
		if err == nil && !slices.Contains([]string{invalidMarkerName, lockFileName, mirrorDirectoryName, salvageDirectoryName}, name) {
			err = dispose(name)
		}
	}
	if err == nil {
		err = refill()
	}
	if err == nil {
		err = r.filesystem.Remove(r.getPath(invalidMarkerName))
	}
	if err != nil {
		return err
	}
	return pebblefs.SyncDirectory(r.filesystem, r.directory)
}

// salvage empties the replica, and keeps its files for an investigation.
func (r *replica) salvage() error {
	directory := r.getPath(salvageDirectoryName)
	if err := r.filesystem.MkdirAll(directory, fs.ModePerm); err != nil {
		return err
	}
	return r.replaceFiles(
		func(name string) error {
			return r.filesystem.Rename(r.getPath(name), r.filesystem.PathJoin(directory, name))
		},
		func() error { return pebblefs.SyncDirectory(r.filesystem, r.directory) })
}

// rebuildFrom opens source, and opens this replica with a durable copy of its rows.
func (r *replica) rebuildFrom(source *replica) error {
	if err := source.open(); err != nil {
		return err
	}
	return r.replaceFiles(func(name string) error { return r.filesystem.RemoveAll(r.getPath(name)) }, func() error {
		if err := r.open(); err != nil {
			return err
		}
		batch := r.database.NewBatch()
		defer batch.Close()
		err := visitRows(source.database, func(key, value []byte) error {
			if batch.Len() > maxCopyBatchBytes {
				if err := batch.Commit(pebble.NoSync); err != nil {
					return err
				}
				batch.Reset()
			}
			return batch.Set(key, value, nil)
		})
		return errors.Join(err, batch.Commit(pebble.NoSync), r.database.Flush())
	})
}
