package backup

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"os"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	"github.com/quillfern/snapws/internal/format/pack"
	"github.com/quillfern/snapws/proto/pb"
)

const (
	// The key of every row of a state sorts between firstRowKey and indexKeyPrefix. Pebble cannot iterate over a range deletion with an empty start key.
	firstRowKey, indexKeyPrefix = "\x00", "\xff"
	// scratchFlushBytes bounds the writes that are only in memory.
	scratchFlushBytes = 32 << 20
)

// scratchState is a temporary database with the state of one backup at a time, and the indexes of the packs of all.
// Neither needs to fit in memory.
//
// Pebble retries a failed flush for ever, and its write stalls cannot be interrupted. So they are disabled, and set waits for the flushes.
type scratchState struct {
	directory string
	database  *pebble.DB
	// failure is canceled with the first error of a flush or compaction.
	failure context.Context

	mutex          sync.Mutex
	unflushedBytes int
}

type quietLogger struct{ pebble.Logger }

func (quietLogger) Infof(string, ...any) {}

func openScratchState(fileSystem vfs.FS) (*scratchState, error) {
	directory, err := os.MkdirTemp("", "snapws-verify")
	if err != nil {
		return nil, err
	}
	failure, fail := context.WithCancelCause(context.Background())
	database, err := pebble.Open(directory, &pebble.Options{
		FS: fileSystem, DisableWAL: true, Logger: quietLogger{pebble.DefaultLogger},
		MemTableStopWritesThreshold: math.MaxInt32, L0StopWritesThreshold: math.MaxInt32,
		EventListener: &pebble.EventListener{BackgroundError: func(err error) {
			fail(fmt.Errorf("cannot write the temporary copy of a backup's state in $TMPDIR: %w", err))
		}},
	})
	if err != nil {
		fail(err)
		return nil, errors.Join(err, os.RemoveAll(directory))
	}
	return &scratchState{directory: directory, database: database, failure: failure}, nil
}

func (s *scratchState) close() {
	if err := errors.Join(s.database.Close(), os.RemoveAll(s.directory)); err != nil {
		slog.Warn("cannot remove the temporary copy of a backup's state", "directory", s.directory, "error", err)
	}
}

func (s *scratchState) set(ctx context.Context, key, value []byte) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.unflushedBytes >= scratchFlushBytes {
		flushed, err := s.database.AsyncFlush()
		if err != nil {
			return err
		}
		select {
		case <-flushed:
			s.unflushedBytes = 0
		case <-s.failure.Done():
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	if err := context.Cause(s.failure); err != nil {
		return err
	}
	s.unflushedBytes += len(key) + len(value)
	return s.database.Set(key, value, pebble.NoSync)
}

func (s *scratchState) deleteRows() error {
	return s.database.DeleteRange([]byte(firstRowKey), []byte(indexKeyPrefix), pebble.NoSync)
}

func (s *scratchState) saveIndex(ctx context.Context, object string, encoded []byte) error {
	return s.set(ctx, []byte(indexKeyPrefix+object), encoded)
}

// loadIndex returns the index of the object that record has for listed, or nil if there is none.
func (s *scratchState) loadIndex(record *pb.BackupRecord, listed *pb.Pack) (*pack.Index, error) {
	source := proto.CloneOf(listed)
	object, isStored := locatePack(record, source)
	if !isStored {
		return nil, nil
	}
	layout, err := pack.ParseLayout(source)
	if err != nil {
		return nil, err
	}
	encoded, closer, err := s.database.Get([]byte(indexKeyPrefix + object))
	if err != nil {
		return nil, fmt.Errorf("the index of object %s: %w", object, err)
	}
	defer closer.Close()
	return pack.ParseIndex(layout, slices.Clone(encoded))
}
