// Package mountstore keeps an executor's mounts and commit state in one mirrored Pebble
// database, so that concurrent requests share their fsyncs.
package mountstore

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/singleflight"
	"google.golang.org/protobuf/proto"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/proto/pb"
)

const (
	formatVersion = 1
	// The version rises with the first page of a pending commit, and with the first value in pieces. Earlier builds would misread those.
	pagedFormatVersion, piecesFormatVersion = 2, 3
	// maxPointDeletions is the number of a mount's keys above which one range tombstone is cheaper.
	maxPointDeletions = 4096
	// deferredSyncDelay bounds how long a Deferred write waits for another write's fsync.
	deferredSyncDelay = 10 * time.Millisecond
	// reservedBytes is the free space below which new work is refused, so that running work need not wait for space.
	reservedBytes = 32 << 20
)

// A mount's keys are mountPrefix, its ID, one of these tags, and a suffix. The record sorts first.
const (
	versionKey  = "v"
	clusterKey  = "c"
	sequenceKey = "s"
	mountPrefix = 'm'
	claimPrefix = "r"
	// The key of a tombstone continues with its time and its mount's ID.
	tombstonePrefix = 't'
	// The key of a cached name continues with the name, a zero byte and the workspace's ID.
	cachedNamePrefix = "n"

	tagRecord      = 'a'
	tagCommitState = 'c'
	tagContent     = 'd' // The suffix is a path.
	tagPendingPage = 'g' // The suffix is the page's index.
	tagResponse    = 'k' // The suffix is a request key.
	tagSavedPath   = 'p' // The suffix is a path.
	tagPiece       = 'z' // The suffix is a value's ID and the piece's offset.
)

// Durability says when a write reaches the disk.
type Durability bool

const (
	// Synced writes are durable when the call returns.
	Synced Durability = true
	// Deferred writes are durable after the next Synced write, Sync or deferredSyncDelay.
	Deferred Durability = false
)

// Store is safe for concurrent use. The caller serializes the writes of one mount.
type Store struct {
	database   *mirroredDatabase
	filesystem vfs.FS
	directory  string

	cachedNameWrites singleflight.Group

	// versionMutex serializes the writes of version.
	versionMutex sync.Mutex
	version      atomic.Int64

	// closing keeps the timer's Sync and Close apart.
	closing sync.RWMutex
	closed  bool
	timer   *time.Timer

	mutex sync.Mutex
	// The numbers of Deferred writes that are complete, and that are also durable.
	deferredCount, syncedCount uint64
	timerPending               bool
	prunedTime                 time.Time
}

// Mount is the stored state of one mount, without file contents and keyed responses.
type Mount struct {
	ID          id.Mount
	Record      *pb.LocalMount
	CommitState *pb.CommitState
	SavedPaths  []*pb.SavedPath
}

// Update is an atomic change of a mount's commit state.
type Update struct {
	// State is kept if this is nil.
	State               *pb.CommitState
	SavedPaths          []*pb.SavedPath
	DeletesPendingPages bool
	// Response, if set, is stored under RequestKey.
	RequestKey string
	Response   *pb.CommitResponse
}

// Open opens or creates the store, and locks directory against other processes.
// A failed write ends the process, so filesystem should be a pebblefs.SpaceGuard.
func Open(filesystem vfs.FS, directory string) (*Store, error) {
	database, err := openMirrored(filesystem, directory)
	if err != nil {
		return nil, fmt.Errorf("open the mount store %q: %w", directory, err)
	}
	s := &Store{database: database, filesystem: filesystem, directory: directory}
	text, err := s.get([]byte(versionKey))
	if text == nil {
		text = []byte(strconv.Itoa(formatVersion))
	}
	version, _ := strconv.ParseInt(string(text), 10, 64) // 0 is no version.
	if s.version.Store(version); err == nil && (version < formatVersion || version > piecesFormatVersion) {
		err = fmt.Errorf("the mount store %q has format version %q, and this build reads versions %d to %d", directory, text, formatVersion, piecesFormatVersion)
	} else if err == nil && database.sequence == 0 { // The mirror counts only once it has a sequence number.
		err = s.set(versionKey, string(text))
	}
	if err != nil {
		return nil, errors.Join(err, database.Close())
	}
	s.timer = time.AfterFunc(deferredSyncDelay, s.syncDeferred)
	return s, nil
}

// raiseVersion precedes the first write that needs version.
func (s *Store) raiseVersion(version int64) error {
	s.versionMutex.Lock()
	defer s.versionMutex.Unlock()
	if s.version.Load() >= version {
		return nil
	}
	err := s.write(Deferred, func(batch *pebble.Batch) error {
		return batch.Set([]byte(versionKey), strconv.AppendInt(nil, version, 10), nil)
	})
	if err == nil {
		s.version.Store(version)
	}
	return err
}

// BindToCluster records the cluster of a new store, and refuses another one. A cluster that was restored
// from a backup reuses workspace IDs and generation numbers, so cached content could be wrong for it.
func (s *Store) BindToCluster(clusterID string) error {
	bound, err := s.get([]byte(clusterKey))
	if err == nil && bound == nil {
		return s.set(clusterKey, clusterID)
	} else if err == nil && string(bound) != clusterID {
		return fmt.Errorf("%q belongs to cluster %s, and the certificate to cluster %s; use an empty data directory", s.directory, bound, clusterID)
	}
	return err
}

// Close makes all writes durable. No other call may be running.
func (s *Store) Close() error {
	s.closing.Lock()
	defer s.closing.Unlock()
	s.closed = true
	s.timer.Stop()
	return errors.Join(s.Sync(), s.database.Close())
}

func makeKey(mountID id.Mount, tag byte, suffix string) []byte {
	return slices.Concat([]byte{mountPrefix}, mountID[:], []byte{tag}, []byte(suffix))
}

// Load returns all mounts.
func (s *Store) Load() ([]*Mount, error) {
	iterator, err := s.database.NewIter(&pebble.IterOptions{LowerBound: []byte{mountPrefix}, UpperBound: []byte{mountPrefix + 1}})
	if err != nil {
		return nil, err
	}
	var mounts []*Mount
	for valid := iterator.First(); valid && err == nil; valid = iterator.Next() {
		key, value := iterator.Key(), iterator.Value()
		if len(key) > 1+id.Size && key[1+id.Size] == tagCommitState {
			value, err = s.resolveReference(key, value)
		}
		if err == nil {
			mounts, err = decodeRow(mounts, key, value)
		}
	}
	if err = errors.Join(err, iterator.Close()); err != nil {
		return nil, fmt.Errorf("load the mount store %q: %w", s.directory, err)
	}
	return mounts, nil
}

// decodeRow adds one row to mounts. Rows arrive in key order.
func decodeRow(mounts []*Mount, key, value []byte) ([]*Mount, error) {
	if len(key) < 2+id.Size {
		return nil, fmt.Errorf("key %x is too short", key)
	}
	mountID, tag := id.Mount(key[1:]), key[1+id.Size]
	if tag == tagRecord {
		mount := &Mount{ID: mountID, Record: &pb.LocalMount{}, CommitState: &pb.CommitState{}}
		return append(mounts, mount), proto.Unmarshal(value, mount.Record)
	}
	if len(mounts) == 0 || mounts[len(mounts)-1].ID != mountID {
		return nil, fmt.Errorf("key %x has no mount record", key)
	}
	switch mount := mounts[len(mounts)-1]; tag {
	case tagCommitState:
		return mounts, proto.Unmarshal(value, mount.CommitState)
	case tagSavedPath:
		saved := &pb.SavedPath{}
		mount.SavedPaths = append(mount.SavedPaths, saved)
		return mounts, proto.Unmarshal(value, saved)
	}
	return mounts, nil
}

// CheckSpace returns NoSpace unless the disk has room for a write of byteCount bytes.
// Callers check before they start work, so that the writes that finish work find room.
func (s *Store) CheckSpace(byteCount int) error {
	usage, err := s.filesystem.GetDiskUsage(s.directory)
	if required := uint64(reservedBytes + 4*byteCount); err == nil && usage.AvailBytes < required {
		return apierror.New(apierror.NoSpace, "the filesystem of %q has %d free bytes, and the executor needs %d", s.directory, usage.AvailBytes, required)
	}
	return err
}

// Add durably stores a new mount.
func (s *Store) Add(mountID id.Mount, record *pb.LocalMount) error {
	return s.write(Synced, func(batch *pebble.Batch) error { return setMessage(batch, makeKey(mountID, tagRecord, ""), record) })
}

// Delete durably replaces everything that is stored about a mount with a tombstone.
func (s *Store) Delete(mountID id.Mount) error {
	return s.write(Synced, func(batch *pebble.Batch) error {
		if err := s.addTombstone(batch, mountID, time.Now()); err != nil {
			return err
		}
		// Point deletions, because thousands of range tombstones would slow every read of the memtable.
		end := makeKey(mountID, 0xff, "")
		iterator, err := s.database.NewIter(&pebble.IterOptions{LowerBound: makeKey(mountID, 0, ""), UpperBound: end})
		if err != nil {
			return err
		}
		for valid := iterator.First(); valid && err == nil; valid = iterator.Next() {
			if batch.Count() > maxPointDeletions {
				err = batch.DeleteRange(iterator.Key(), end, nil)
				break
			}
			err = batch.Delete(iterator.Key(), nil)
		}
		return errors.Join(err, iterator.Close())
	})
}

// Apply stores an update.
func (s *Store) Apply(mountID id.Mount, update Update, durability Durability) error {
	return s.write(durability, func(batch *pebble.Batch) (err error) {
		if update.State != nil {
			value, err := proto.Marshal(update.State)
			if err == nil {
				err = s.setValue(batch, makeKey(mountID, tagCommitState, ""), value)
			}
			if err != nil {
				return err
			}
		}
		if update.DeletesPendingPages {
			err = s.deletePendingPages(batch, mountID)
		}
		for _, saved := range update.SavedPaths {
			path, metadata := string(saved.GetEntry().GetPath()), saved
			if len(saved.GetContent()) > 0 { // The content has a key of its own, which Load does not read.
				metadata = proto.CloneOf(saved)
				metadata.Content = nil
			}
			err = errors.Join(err, setMessage(batch, makeKey(mountID, tagSavedPath, path), metadata))
			if saved.GetDiverged() || len(saved.GetContent()) > 0 {
				err = errors.Join(err, s.setValue(batch, makeKey(mountID, tagContent, path), saved.GetContent()))
			}
		}
		if update.RequestKey != "" && update.Response != nil {
			err = errors.Join(err, setMessage(batch, makeKey(mountID, tagResponse, update.RequestKey), update.Response))
		}
		return err
	})
}

// GetContent returns the content that was last stored with path, or nil.
func (s *Store) GetContent(mountID id.Mount, path string) ([]byte, error) {
	return s.getValue(makeKey(mountID, tagContent, path))
}

// GetResponse returns the response that is stored under requestKey, or nil.
func (s *Store) GetResponse(mountID id.Mount, requestKey string) (*pb.CommitResponse, error) {
	value, err := s.get(makeKey(mountID, tagResponse, requestKey))
	if value == nil {
		return nil, err
	}
	response := &pb.CommitResponse{}
	return response, proto.Unmarshal(value, response)
}

// Sync makes all completed writes durable.
func (s *Store) Sync() error {
	s.mutex.Lock()
	clean := s.deferredCount == s.syncedCount
	s.mutex.Unlock()
	if clean {
		return nil
	}
	return s.write(Synced, func(batch *pebble.Batch) error { return batch.LogData(nil, nil) })
}

func (s *Store) syncDeferred() {
	s.closing.RLock()
	defer s.closing.RUnlock()
	s.mutex.Lock()
	s.timerPending = false
	s.mutex.Unlock()
	if !s.closed {
		if err := s.Sync(); err != nil {
			slog.Error("cannot sync the mount store", "error", err)
		}
	}
}

func (s *Store) write(durability Durability, fill func(*pebble.Batch) error) error {
	batch := s.database.NewBatch()
	defer batch.Close()
	if err := fill(batch); err != nil {
		return err
	}
	s.mutex.Lock()
	coveredCount := s.deferredCount
	s.mutex.Unlock()
	if err := s.database.commitBatch(batch, durability); err != nil {
		return fmt.Errorf("write the mount store %q: %w", s.directory, err)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if durability == Synced {
		if s.syncedCount = max(s.syncedCount, coveredCount); s.syncedCount == s.deferredCount && s.timerPending {
			s.timerPending = !s.timer.Stop()
		}
		return nil
	}
	s.deferredCount++
	if !s.timerPending {
		s.timerPending = true
		s.timer.Reset(deferredSyncDelay)
	}
	return nil
}

func (s *Store) set(key, value string) error {
	return s.write(Synced, func(batch *pebble.Batch) error { return batch.Set([]byte(key), []byte(value), nil) })
}

func (s *Store) get(key []byte) ([]byte, error) {
	value, closer, err := s.database.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, nil
	} else if err != nil {
		return nil, fmt.Errorf("read the mount store %q: %w", s.directory, err)
	}
	defer closer.Close()
	return bytes.Clone(value), nil
}

func setMessage(batch *pebble.Batch, key []byte, message proto.Message) error {
	value, err := proto.Marshal(message)
	if err != nil {
		return err
	}
	return batch.Set(key, value, nil)
}

type logger struct{}

func (logger) Infof(format string, arguments ...any) { slog.Debug(fmt.Sprintf(format, arguments...)) }
func (logger) Errorf(format string, arguments ...any) {
	slog.Error(fmt.Sprintf(format, arguments...))
}

// Fatalf follows a failed write, after which the content of the store is unknown until it is opened again.
func (l logger) Fatalf(format string, arguments ...any) {
	l.Errorf(format, arguments...)
	os.Exit(1)
}
