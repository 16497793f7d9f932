package pebblefs

import (
	"context"
	"errors"
	"io/fs"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

const erasurePollInterval = 20 * time.Millisecond

// An Eraser is the file system of one database, and can remove the database's deleted and overwritten values from its files.
//
// Pebble keeps such a value in four places: in a table until a compaction without an older snapshot rewrites it, in a replaced
// table while an iterator uses that, in a write-ahead log that waits to be recycled, and after the end of a recycled log's records.
type Eraser struct {
	vfs.FS
	directory string

	mutex sync.Mutex
	// lastStaleLog is the highest file number of a log that must not be recycled.
	lastStaleLog uint64
}

// NewEraser returns the file system for the database in directory.
func NewEraser(filesystem vfs.FS, directory string) *Eraser {
	return &Eraser{FS: filesystem, directory: directory}
}

// parseFileNumber returns 0 for a name that does not end with suffix.
func parseFileNumber(name, suffix string) uint64 {
	text, hasSuffix := strings.CutSuffix(name, suffix)
	if number, err := strconv.ParseUint(text, 10, 64); hasSuffix && err == nil {
		return number
	}
	return 0
}

// ReuseForWrite implements vfs.FS. It creates a new file in place of a stale log.
func (e *Eraser) ReuseForWrite(oldName, name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if parseFileNumber(e.PathBase(oldName), ".log") > e.lastStaleLog {
		return e.FS.ReuseForWrite(oldName, name, category)
	}
	if err := e.Remove(oldName); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	return e.Create(name, category)
}

// EraseDeleted returns once no file has a value that was deleted from keyRanges before the call. It flushes the database.
// Each range is a start key and an exclusive end key. The database must have no range keys.
func (e *Eraser) EraseDeleted(ctx context.Context, database *pebble.DB, keyRanges [][2][]byte) error {
	sequence, err := writeSpans(database, keyRanges)
	if err != nil {
		return err
	}
	if err := pollUntil(ctx, func() (bool, error) {
		snapshots := database.Metrics().Snapshots
		return snapshots.Count == 0 || snapshots.EarliestSeqNum > sequence, nil
	}); err != nil {
		return err
	}
	if _, err := writeSpans(database, keyRanges); err != nil {
		return err
	}
	if err := e.replaceLogs(ctx, database); err != nil {
		return err
	}
	for _, keyRange := range keyRanges {
		if err := database.Compact(ctx, keyRange[0], keyRange[1], false); err != nil {
			return err
		}
	}
	if err := e.waitForReplacedTables(ctx, database); err != nil {
		return err
	}
	return SyncDirectory(e, e.directory)
}

// writeSpans changes no value. Its records overlap every table of the ranges, so a compaction can neither skip nor move one.
func writeSpans(database *pebble.DB, keyRanges [][2][]byte) (pebble.SeqNum, error) {
	batch := database.NewBatch()
	defer batch.Close()
	for _, keyRange := range keyRanges {
		if err := batch.RangeKeyDelete(keyRange[0], keyRange[1], nil); err != nil {
			return 0, err
		}
	}
	if err := batch.Commit(pebble.NoSync); err != nil {
		return 0, err
	}
	return batch.SeqNum(), nil
}

// replaceLogs flushes the database into a new log, and removes all earlier ones.
func (e *Eraser) replaceLogs(ctx context.Context, database *pebble.DB) error {
	e.mutex.Lock()
	names, err := e.List(e.directory)
	for _, name := range names {
		e.lastStaleLog = max(e.lastStaleLog, parseFileNumber(name, ".log"))
	}
	e.mutex.Unlock()
	if err != nil {
		return err
	}
	flushed, err := database.AsyncFlush()
	if err != nil {
		return err
	}
	select {
	case <-flushed:
	case <-ctx.Done():
		return ctx.Err()
	}
	for _, name := range names {
		if parseFileNumber(name, ".log") == 0 {
			continue
		}
		if err := e.Remove(e.PathJoin(e.directory, name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

// waitForReplacedTables returns once each table file that exists at the call is either deleted or part of the database.
func (e *Eraser) waitForReplacedTables(ctx context.Context, database *pebble.DB) error {
	names, err := e.List(e.directory)
	if err != nil {
		return err
	}
	remaining := map[uint64]string{}
	for _, name := range names {
		remaining[parseFileNumber(name, ".sst")] = name
	}
	delete(remaining, 0)
	return pollUntil(ctx, func() (bool, error) {
		levels, err := database.SSTables()
		for _, level := range levels {
			for _, table := range level {
				delete(remaining, uint64(table.BackingSSTNum))
			}
		}
		for number, name := range remaining {
			if _, err := e.Stat(e.PathJoin(e.directory, name)); errors.Is(err, fs.ErrNotExist) {
				delete(remaining, number)
			}
		}
		return len(remaining) == 0, err
	})
}

func pollUntil(ctx context.Context, isDone func() (bool, error)) error {
	for ticks := time.Tick(erasurePollInterval); ; {
		if done, err := isDone(); done || err != nil {
			return err
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-ticks:
		}
	}
}
