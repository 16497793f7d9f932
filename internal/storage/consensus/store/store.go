// Package store keeps a member's Raft log and replicated state in two Pebble databases.
//
// The log has a write-ahead log and is synced once per batch. The state has none: it becomes durable
// when Pebble flushes it, and after a crash the entries since then are applied again. So a command's
// bytes are fsynced once, and a stall of the state's compactions never delays an acknowledgement.
package store

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"strings"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	"github.com/quillfern/snapws/internal/platform/pebblefs"
	"github.com/quillfern/snapws/internal/storage/consensus/replica"
	"github.com/quillfern/snapws/proto/pb"
)

const (
	databasesName  = "raft"
	quarantineName = "raft.corrupt"
	// corruptionMarkerName is created among the databases when a read finds corruption.
	corruptionMarkerName = "CORRUPT"
)

// The state database holds the applied record, then the state machine's keys, which start with 's'.
var (
	appliedKey      = []byte("r")
	machineStartKey = []byte("s")
	stateEndKey     = []byte("t")
)

// ErrCorrupt marks damage of the databases. The next Open moves them aside.
var ErrCorrupt = errors.New("the Raft databases are corrupt")

// Options configures a Store.
type Options struct {
	FS         vfs.FS
	Directory  string
	CacheBytes int64 // the state's block cache, which is allocated as it fills
	// IsShortLived, if not nil, selects the keys whose deletions start no flush, because no hot path iterates over many of them.
	IsShortLived func(key []byte) bool
	// OnFailure receives errors of background work. The node must then stop.
	OnFailure func(error)
}

// Store is safe for concurrent use by one writer of the log, one of the state, and any readers.
type Store struct {
	fs                     vfs.FS
	directory              string
	log, state             *pebble.DB
	logEraser, stateEraser *pebblefs.Eraser
	stateOptions           *pebble.Options
	deletedIndex           atomic.Uint64 // entries up to it were deleted by this process
	onFailure              func(error)
	deletions              deletionFlusher
}

// Open opens or creates the databases. If they are corrupt it moves them aside and starts empty,
// which the recovery rule makes safe.
func Open(options Options) (*Store, error) {
	fs := options.FS
	s := &Store{fs: fs, directory: fs.PathJoin(options.Directory, databasesName), onFailure: options.OnFailure}
	s.deletions.isShortLived = options.IsShortLived
	err := ErrCorrupt
	if _, statErr := fs.Stat(fs.PathJoin(s.directory, corruptionMarkerName)); statErr != nil {
		err = s.openDatabases(options)
	}
	if isDamage(err) {
		quarantine := fs.PathJoin(options.Directory, quarantineName)
		slog.Error("the Raft databases are corrupt; moving them aside to recover from the other members", "directory", quarantine, "error", err.Error())
		if err = errors.Join(fs.RemoveAll(quarantine), fs.Rename(s.directory, quarantine)); err == nil {
			err = s.openDatabases(options)
		}
	}
	if err != nil {
		return nil, fmt.Errorf("open the Raft databases in %q: %w", s.directory, err)
	}
	return s, nil
}

// isDamage adds missing and truncated files, which Pebble does not report as corruption. A database without its format marker is "not pristine".
func isDamage(err error) bool {
	return errors.Is(err, ErrCorrupt) || errors.Is(err, os.ErrNotExist) || errors.Is(err, pebble.ErrDBNotPristine) ||
		err != nil && (pebble.IsCorruptionError(err) || strings.Contains(err.Error(), "object size mismatch"))
}

// reportCorruption marks the databases for the next Open, stops the node, and returns cause as an ErrCorrupt.
func (s *Store) reportCorruption(cause error) error {
	marker, err := s.fs.Create(s.fs.PathJoin(s.directory, corruptionMarkerName), vfs.WriteCategoryUnspecified)
	if err == nil {
		err = marker.Close()
	}
	err = errors.Join(fmt.Errorf("%w, and a restart recovers from the other members: %w", ErrCorrupt, cause), err)
	s.onFailure(err)
	return err
}

func (s *Store) openDatabases(options Options) (err error) {
	filesystem := pebblefs.PrefillLogs(pebblefs.OrderMarkers(s.fs))
	logPath, statePath := s.fs.PathJoin(s.directory, "log"), s.fs.PathJoin(s.directory, "state")
	s.logEraser, s.stateEraser = pebblefs.NewEraser(filesystem, logPath), pebblefs.NewEraser(filesystem, statePath)
	logOptions := s.newPebbleOptions(options, s.logEraser)
	// All members flush the same entries at the same time, so a large memtable stalls a whole quorum's fsyncs.
	logOptions.MemTableSize, logOptions.MemTableStopWritesThreshold = 4<<20, 32
	// A table that leaves level 0 alone and overlaps no other is moved instead of written again.
	logOptions.Experimental.SpanPolicyFunc, logOptions.L0CompactionThreshold = s.findLogTableEnd, 2
	logOptions.CacheSize = 8 << 20
	logOptions.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	if s.log, err = pebble.Open(logPath, logOptions); err != nil {
		return err
	}
	s.stateOptions = s.newPebbleOptions(options, s.stateEraser)
	s.stateOptions.DisableWAL = true
	s.stateOptions.MemTableSize = 64 << 20
	s.stateOptions.CacheSize = options.CacheBytes
	// Each flush spans the whole key space, so a compaction of level 0 rewrites the base level. These settings start one after two flushes.
	s.stateOptions.LBaseMaxBytes, s.stateOptions.L0CompactionThreshold = 64<<20, 4
	s.stateOptions.CompactionConcurrencyRange = func() (int, int) { return 1, 3 }
	s.stateOptions.Experimental.DisableIngestAsFlushable = func() bool { return true } // it relies on a write-ahead log
	s.stateOptions.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionFastest })
	for level := range s.stateOptions.Levels {
		s.stateOptions.Levels[level].FilterPolicy = bloom.FilterPolicy(10)
		s.stateOptions.Levels[level].BlockSize = 8 << 10
		s.stateOptions.Levels[level].IndexBlockSize = 64 << 10
	}
	s.stateOptions.EnsureDefaults()
	if s.state, err = pebble.Open(statePath, s.stateOptions); err != nil {
		return errors.Join(err, s.log.Close())
	}
	_, logErr := s.ReadLogState()
	_, stateErr := ReadApplied(s.state)
	if err := errors.Join(logErr, stateErr); err != nil {
		return errors.Join(err, s.Close())
	}
	return nil
}

func (s *Store) newPebbleOptions(options Options, filesystem vfs.FS) *pebble.Options {
	pebbleOptions := &pebble.Options{
		FS: filesystem, FormatMajorVersion: pebble.FormatTableFormatV6, Logger: pebbleLogger{},
		MemTableStopWritesThreshold: 4, L0StopWritesThreshold: 100, MaxOpenFiles: 4096,
		EventListener: &pebble.EventListener{
			BackgroundError: options.OnFailure,
			DataCorruption: func(info pebble.DataCorruptionInfo) {
				_ = s.reportCorruption(fmt.Errorf("%q is corrupt: %w", info.Path, info.Details)) // Pebble returns its own error to the reader.
			},
		},
	}
	pebbleOptions.TargetFileSizes[0] = 8 << 20
	return pebbleOptions
}

// Close closes both databases. State since the last flush is lost, as in a crash.
func (s *Store) Close() error { return errors.Join(s.state.Close(), s.log.Close()) }

// State returns the state database. Write to it only through CommitState.
func (s *Store) State() *pebble.DB { return s.state }

// CommitState commits batch and the position that it reaches, without waiting for the disk.
func (s *Store) CommitState(batch *pebble.Batch, applied *pb.AppliedState) error {
	if err := writeRecord(batch, appliedKey, applied); err != nil {
		return err
	}
	if err := s.deletions.countDeletions(batch); err != nil {
		return err
	}
	if err := batch.Commit(pebble.NoSync); err != nil {
		return err
	}
	return s.deletions.flushIfDue(s.state)
}

// ReplaceState replaces the state and its position with the keys that load writes. It is not
// atomic: the state has no position, and so counts as empty, until CommitState.
func (s *Store) ReplaceState(load func(write func(key, value []byte) error) error) error {
	if err := s.state.DeleteRange(appliedKey, stateEndKey, pebble.NoSync); err != nil {
		return err
	}
	return load(func(key, value []byte) error { return s.state.Set(key, value, pebble.NoSync) })
}

// ReadApplied returns the position and configuration of a view of the state database.
func ReadApplied(reader pebble.Reader) (*pb.AppliedState, error) {
	applied := &pb.AppliedState{}
	return applied, readRecord(reader, appliedKey, applied)
}

// Record is a stored message that carries its format version.
type Record interface {
	proto.Message
	GetVersion() uint32
}

// DecodeRecord decodes data and refuses a newer format.
func DecodeRecord(data []byte, record Record) error {
	name := record.ProtoReflect().Descriptor().Name()
	if err := proto.Unmarshal(data, record); err != nil {
		return fmt.Errorf("decode %s: %w", name, err)
	}
	if version := record.GetVersion(); version == 0 || version > replica.FormatVersion {
		return fmt.Errorf("%s has format version %d, but this build of snapws reads versions 1 to %d", name, version, replica.FormatVersion)
	}
	return nil
}

// readRecord leaves record empty if key is absent.
func readRecord(reader pebble.Reader, key []byte, record Record) error {
	data, closer, err := reader.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil
	} else if err != nil {
		return err
	}
	defer closer.Close()
	// A record of a newer format is intact.
	if err = DecodeRecord(data, record); err != nil && record.GetVersion() <= replica.FormatVersion {
		return fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	return err
}

func writeRecord(batch *pebble.Batch, key []byte, message proto.Message) error {
	data, err := proto.Marshal(message)
	if err != nil {
		return err
	}
	return batch.Set(key, data, nil)
}

// pebbleLogger turns Pebble's unrecoverable errors, such as a failed fsync, into a panic.
type pebbleLogger struct{}

func (pebbleLogger) Infof(string, ...any)           {}
func (pebbleLogger) Errorf(format string, v ...any) { slog.Error(fmt.Sprintf(format, v...)) }
func (pebbleLogger) Fatalf(format string, v ...any) { panic(fmt.Sprintf(format, v...)) }
