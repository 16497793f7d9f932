package pebblefs

import (
	"errors"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// zeroFillBytes is how far a write-ahead log is extended at a time. The fsync that follows takes about a millisecond longer.
	zeroFillBytes = 256 << 10
	// maxFilledWriteBytes is the size of a batch at which writing its blocks twice costs more than their metadata.
	maxFilledWriteBytes = 64 << 10
	// unfilledSyncCount syncs after such a batch get no zeros either: they usually finish its operation, and the next is large again.
	unfilledSyncCount = 4
)

var zeros [4 << 10]byte

// PrefillLogs returns a file system that writes zeros ahead of the records of a write-ahead log. The fsync of a
// record then overwrites blocks, and has no size or extent to persist. Pebble gets this only from the logs that it recycles,
// and reads zeros as it reads a recycled log's old records: as the end of the log.
func PrefillLogs(fs vfs.FS) vfs.FS { return prefillingFS{fs} }

type prefillingFS struct{ vfs.FS }

func (fs prefillingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(name, category)
	return prefillLog(name, file, err)
}

func (fs prefillingFS) ReuseForWrite(oldName, name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.ReuseForWrite(oldName, name, category)
	return prefillLog(name, file, err)
}

func prefillLog(name string, file vfs.File, err error) (vfs.File, error) {
	if err != nil || !strings.HasSuffix(name, ".log") {
		return file, err
	}
	info, err := file.Stat()
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &prefilledLog{File: file, size: info.Size()}, nil
}

// prefilledLog is written sequentially from its start, by one goroutine.
type prefilledLog struct {
	vfs.File
	// offset is the end of the records, syncedOffset that end at the last fsync, and size the end of the file.
	offset, syncedOffset, size int64
	// skippedSyncCount is the number of coming syncs that write no zeros.
	skippedSyncCount int
}

func (l *prefilledLog) Write(data []byte) (int, error) {
	count, err := l.File.Write(data)
	l.offset += int64(count)
	return count, err
}

func (l *prefilledLog) SyncData() error {
	if l.offset-l.syncedOffset >= maxFilledWriteBytes {
		l.skippedSyncCount = unfilledSyncCount
	} else if l.skippedSyncCount > 0 {
		l.skippedSyncCount--
	} else if l.offset > l.size {
		// One page at a time, because the kernel would write a larger folio whole for each record.
		for l.size = l.offset; l.size < l.offset+zeroFillBytes; {
			count, err := l.WriteAt(zeros[l.size%int64(len(zeros)):], l.size)
			if l.size += int64(count); err != nil {
				return err
			}
		}
	}
	l.syncedOffset = l.offset
	return l.File.SyncData()
}

// SkipLogSyncs returns a file system on which a write-ahead log is synced only when it is closed. A synced write then waits
// for the page cache, so it survives the end of the process. A power loss leaves a prefix of the writes, or a corrupt log.
func SkipLogSyncs(fs vfs.FS) vfs.FS { return unsyncedLogFS{fs} }

type unsyncedLogFS struct{ vfs.FS }

func (fs unsyncedLogFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(name, category)
	return skipLogSyncs(name, file, err)
}

func (fs unsyncedLogFS) ReuseForWrite(oldName, name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.ReuseForWrite(oldName, name, category)
	return skipLogSyncs(name, file, err)
}

func skipLogSyncs(name string, file vfs.File, err error) (vfs.File, error) {
	if err != nil || !strings.HasSuffix(name, ".log") {
		return file, err
	}
	return unsyncedLog{file}, nil
}

type unsyncedLog struct{ vfs.File }

func (unsyncedLog) Sync() error                    { return nil }
func (unsyncedLog) SyncData() error                { return nil }
func (unsyncedLog) Preallocate(int64, int64) error { return nil }
func (l unsyncedLog) Close() error                 { return errors.Join(l.File.SyncData(), l.File.Close()) }
