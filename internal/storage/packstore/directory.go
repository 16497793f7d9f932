package packstore

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"maps"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
	"golang.org/x/time/rate"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/format/pack"
	"github.com/quillfern/snapws/internal/platform/pebblefs"
)

const (
	temporarySuffix = ".tmp"
	// writebackInterval bounds an upload's dirty pages, which would otherwise delay the log's fsyncs.
	writebackInterval = 1 << 20
	// minUncachedSize is the size from which a shard leaves the page cache once it is written, and is read around it.
	// Executors cache what they read, so a node rarely sends it again soon, and filling pages costs more than the read.
	minUncachedSize = 4 << 20
	// The headroom is the disk space that only the log and the state may use: a twentieth of the disk, within these limits.
	minHeadroom = 16 << 20
	maxHeadroom = 2 << 30
	// A rewrite that frees space may use the headroom down to a two-hundredth of the disk, or to this.
	maxReserveHeadroom = 64 << 20
)

// shardDirectory holds one immutable file per shard. A file under its final name is complete and fsynced.
type shardDirectory struct {
	fs       vfs.FS
	path     string
	onDamage func()
	// failure ends, with the cause, when an fsync fails: the kernel may then have dropped dirty pages of any file.
	failure context.Context
	fail    context.CancelCauseFunc
	// reservedBytes is the size of the writes in progress.
	reservedBytes atomic.Int64
	monitor       diskMonitor
	// hasRefusedWrite and allocationTrials belong to isOverQuota.
	hasRefusedWrite  atomic.Bool
	allocationTrials rate.Sometimes

	mutex sync.Mutex
	// isLocked has the shards that are being written or deleted.
	isLocked  map[pack.ShardID]bool
	isDamaged map[pack.ShardID]bool
	// storedClocks has the clock of this boot's latest receipt for a shard, until the upload horizon passes it.
	storedClocks map[pack.ShardID]int64
	// owners has the packclient.OwnerHeader of those shards.
	owners map[pack.ShardID]string
}

func openShardDirectory(fileSystem vfs.FS, path string, onDamage func()) (*shardDirectory, error) {
	d := &shardDirectory{
		fs: fileSystem, path: path, onDamage: onDamage, monitor: diskMonitor{timeout: DiskTimeout, startTimes: map[*time.Time]struct{}{}},
		isLocked: map[pack.ShardID]bool{}, isDamaged: map[pack.ShardID]bool{}, storedClocks: map[pack.ShardID]int64{}, owners: map[pack.ShardID]string{},
	}
	d.allocationTrials.Interval = allocationTrialInterval
	d.failure, d.fail = context.WithCancelCause(context.Background())
	if err := d.fs.MkdirAll(path, 0o700); err != nil {
		return nil, err
	}
	names, err := d.fs.List(path)
	if err != nil {
		return nil, err
	}
	for _, name := range names {
		if strings.HasSuffix(name, temporarySuffix) {
			if err := d.fs.Remove(d.fs.PathJoin(path, name)); err != nil {
				return nil, err
			}
		}
	}
	// A killed process may have renamed a file without the directory's fsync.
	return d, errors.Join(d.syncDirectory(path), d.syncDirectory(d.fs.PathDir(path)))
}

func (d *shardDirectory) getPath(shardID pack.ShardID) string {
	return d.fs.PathJoin(d.path, shardID.String())
}

// lockShard returns false if the shard is locked already.
func (d *shardDirectory) lockShard(shardID pack.ShardID) (unlock func(), ok bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.isLocked[shardID] {
		return nil, false
	}
	d.isLocked[shardID] = true
	return func() {
		d.mutex.Lock()
		defer d.mutex.Unlock()
		delete(d.isLocked, shardID)
	}, true
}

// getAvailableBytes returns the space that new shards may use, without and with the reserve.
func (d *shardDirectory) getAvailableBytes() (available, withReserve int64, err error) {
	usage, err := d.fs.GetDiskUsage(d.path)
	if err != nil {
		return 0, 0, fmt.Errorf("read the free space of %q: %w", d.path, err)
	}
	free := int64(usage.AvailBytes) - d.reservedBytes.Load()
	available = free - min(max(int64(usage.TotalBytes/20), minHeadroom), maxHeadroom)
	availableDiskBytes.Set(float64(max(0, available)))
	return available, free - min(int64(usage.TotalBytes/200), maxReserveHeadroom), nil
}

// writeShard stores a shard durably and returns the clock of its receipt. source is positioned after the header. check may be nil.
func (d *shardDirectory) writeShard(header pack.ShardHeader, source io.Reader, usesReserve bool, check fileCheck, getClock func() int64) (int64, error) {
	unlock, ok := d.lockShard(header.ID)
	if !ok {
		return 0, apierror.New(apierror.Busy, "shard %s is being written or deleted", header.ID)
	}
	defer unlock()
	d.reservedBytes.Add(header.GetFileSize())
	defer d.reservedBytes.Add(-header.GetFileSize())
	if available, withReserve, err := d.getAvailableBytes(); err != nil {
		return 0, err
	} else if available < 0 && (!usesReserve || withReserve < 0) {
		return 0, apierror.New(apierror.NoSpace, "the disk has no room for a shard of %d bytes: %d more bytes are required", header.GetFileSize(), -available)
	}

	path := d.getPath(header.ID)
	err := d.writeFile(path+temporarySuffix, header, source, check)
	if err == nil {
		err = d.fs.Rename(path+temporarySuffix, path)
	}
	if err != nil {
		_ = d.fs.Remove(path + temporarySuffix) // The next start removes it otherwise.
		if pebblefs.IsDiskFull(err) {
			d.hasRefusedWrite.Store(true)
		}
		return 0, fmt.Errorf("store shard %s: %w", header.ID, err)
	}
	if err := errors.Join(d.syncDirectory(d.path), context.Cause(d.failure)); err != nil {
		return 0, err
	}
	writtenBytes.Add(float64(header.GetFileSize()))
	clock := getClock()
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.storedClocks[header.ID] = max(clock, d.storedClocks[header.ID])
	delete(d.isDamaged, header.ID)
	return clock, nil
}

// renewReceipt records a receipt at clock, if the shard is stored with header.
func (d *shardDirectory) renewReceipt(header pack.ShardHeader, clock int64) error {
	unlock, ok := d.lockShard(header.ID)
	if !ok {
		return apierror.New(apierror.Busy, "shard %s is being written or deleted", header.ID)
	}
	defer unlock()
	return d.readShard(header.ID, func(stored pack.ShardHeader, _ io.ReaderAt) error {
		if stored != header || !d.hasShard(header) {
			return apierror.New(apierror.NotFound, "shard %s is damaged or belongs to another pack", header.ID)
		}
		d.mutex.Lock()
		defer d.mutex.Unlock()
		d.storedClocks[header.ID] = max(clock, d.storedClocks[header.ID])
		return nil
	})
}

// writeShardOfPack stores the shard that header names, given the data of the whole pack.
func (d *shardDirectory) writeShardOfPack(layout pack.Layout, data []byte, header pack.ShardHeader, check fileCheck, getClock func() int64) error {
	shards, err := layout.EncodeShards(data)
	if err != nil {
		return err
	}
	source := header.NewFileReader(shards[header.ID.Index])
	if _, err := pack.ReadShardHeader(source, header.ID); err != nil {
		return err
	}
	_, err = d.writeShard(header, source, false, check, getClock)
	return err
}

func (d *shardDirectory) writeFile(path string, header pack.ShardHeader, source io.Reader, check fileCheck) error {
	finish := d.monitor.startOperation()
	file, err := d.fs.Create(path, vfs.WriteCategoryUnspecified)
	finish()
	if err != nil {
		return err
	}
	defer file.Close()
	if err := header.CopyFile(&writebackWriter{file: file, monitor: &d.monitor}, source); err != nil {
		return err
	}
	if check != nil {
		if err := check(header, file); err != nil {
			return err
		}
	}
	defer d.monitor.startOperation()()
	err = file.Sync()
	if err != nil && !pebblefs.IsDiskFull(err) { // Delayed allocation reports a full disk here, for this file only.
		d.fail(fmt.Errorf("fsync %q: %w", path, err))
	}
	if header.GetFileSize() >= minUncachedSize {
		_ = unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED) // It is only advice.
	}
	return err
}

// writebackWriter starts the writeback of a file's pages as they are written.
type writebackWriter struct {
	file                vfs.File
	monitor             *diskMonitor
	offset, flushOffset int64
}

func (w *writebackWriter) Write(data []byte) (int, error) {
	defer w.monitor.startOperation()()
	count, err := w.file.Write(data)
	if w.offset += int64(count); err == nil && w.offset-w.flushOffset >= writebackInterval {
		w.flushOffset = w.offset &^ 4095 // Rewriting a page under writeback would wait for it.
		_, err = w.file.SyncTo(w.flushOffset)
	}
	return count, err
}

func (d *shardDirectory) syncDirectory(path string) error {
	defer d.monitor.startOperation()()
	directory, err := d.fs.OpenDir(path)
	if err != nil {
		return err
	}
	defer directory.Close()
	if err = directory.Sync(); err != nil {
		d.fail(fmt.Errorf("fsync %q: %w", path, err))
	}
	return err
}

// readShard opens a shard and calls read. It marks the shard as damaged if that finds corruption, or cannot open or read the file.
func (d *shardDirectory) readShard(shardID pack.ShardID, read func(pack.ShardHeader, io.ReaderAt) error) (err error) {
	defer func() {
		if _, isFileError := errors.AsType[fileError](err); errors.Is(err, chunk.ErrCorrupt) || isFileError && !isResourceShortage(err) {
			d.markDamaged(shardID, err)
		}
	}()
	finish := d.monitor.startOperation()
	file, err := d.fs.Open(d.getPath(shardID))
	finish()
	if errors.Is(err, fs.ErrNotExist) {
		return apierror.New(apierror.NotFound, "shard %s is missing", shardID)
	} else if err != nil {
		return fileError{err}
	}
	defer file.Close()
	header, err := pack.ReadShardHeader(io.NewSectionReader(fileErrorReader{file, &d.monitor}, 0, int64(pack.ShardHeaderSize)), shardID)
	if err != nil {
		return err
	}
	if header.GetFileSize() >= minUncachedSize {
		return read(header, fileErrorReader{bypassPageCache(file), &d.monitor})
	}
	return read(header, fileErrorReader{file, &d.monitor})
}

// fileError is a failure of a shard's file, as opposed to one of the connection that receives its data.
type fileError struct{ error }

func (e fileError) Unwrap() error { return e.error }

// fileErrorReader returns each error other than io.EOF as a fileError, and reports each read to monitor.
type fileErrorReader struct {
	file    io.ReaderAt
	monitor *diskMonitor
}

func (r fileErrorReader) ReadAt(destination []byte, offset int64) (int, error) {
	defer r.monitor.startOperation()()
	count, err := r.file.ReadAt(destination, offset)
	if err != nil && !errors.Is(err, io.EOF) {
		err = fileError{err}
	}
	return count, err
}

// isResourceShortage reports whether err says nothing about the file.
func isResourceShortage(err error) bool {
	return errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE) || errors.Is(err, syscall.ENOMEM) || errors.Is(err, syscall.EINTR)
}

// markDamaged keeps the file: its other blocks stay readable, and repair may need them.
func (d *shardDirectory) markDamaged(shardID pack.ShardID, cause error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if !d.isDamaged[shardID] {
		d.isDamaged[shardID] = true
		damagedShardCount.Inc()
		slog.Error("a shard is damaged and will be rebuilt", "shard", shardID.String(), "error", cause)
		d.onDamage()
	}
}

// hasShard reports whether the shard's file has the right size and no known damage.
func (d *shardDirectory) hasShard(header pack.ShardHeader) bool {
	info, err := d.fs.Stat(d.getPath(header.ID))
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return err == nil && info.Size() == header.GetFileSize() && !d.isDamaged[header.ID]
}

func (d *shardDirectory) listShards() ([]pack.ShardID, error) {
	names, err := d.fs.List(d.path)
	shardIDs := make([]pack.ShardID, 0, len(names))
	for _, name := range names {
		if shardID, err := pack.ParseShardID(name); err == nil {
			shardIDs = append(shardIDs, shardID)
		}
	}
	return shardIDs, err
}

// removeShardIf deletes a shard if isRemovable accepts the clock of its latest receipt, which
// is 0 if this boot knows none. No upload of that shard can finish in between.
func (d *shardDirectory) removeShardIf(shardID pack.ShardID, isRemovable func(storedClock int64) bool) error {
	unlock, ok := d.lockShard(shardID)
	if !ok {
		return nil
	}
	defer unlock()
	if !isRemovable(d.getStoredClock(shardID)) {
		return nil
	}
	info, err := d.fs.Stat(d.getPath(shardID))
	if err == nil {
		err = d.fs.Remove(d.getPath(shardID))
	}
	if err != nil {
		return err
	}
	sweptBytes.Add(float64(info.Size()))
	d.mutex.Lock()
	defer d.mutex.Unlock()
	delete(d.isDamaged, shardID)
	return nil
}

func (d *shardDirectory) getStoredClock(shardID pack.ShardID) int64 {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.storedClocks[shardID]
}

// forgetReceipts drops the clocks below horizon.
func (d *shardDirectory) forgetReceipts(horizon int64) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	maps.DeleteFunc(d.storedClocks, func(_ pack.ShardID, clock int64) bool { return clock < horizon })
	maps.DeleteFunc(d.owners, func(shardID pack.ShardID, _ string) bool {
		_, hasReceipt := d.storedClocks[shardID]
		return !hasReceipt
	})
}
