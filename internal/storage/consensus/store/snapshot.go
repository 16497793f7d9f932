package store

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	"github.com/quillfern/snapws/internal/platform/pebblefs"
	"github.com/quillfern/snapws/proto/pb"
)

// A snapshot is a sequence of SSTables that tile the state's key range. Each one deletes its part of
// the range and sets its rows, so that ingesting them all replaces the state in one atomic step.

const progressName = "progress"

// IsComplete reports whether progress covers the whole state.
func IsComplete(progress *pb.SnapshotProgress) bool {
	return bytes.Equal(progress.GetNextKey(), stateEndKey)
}

// ExportTable writes the table that starts at startKey, which is empty for the first one, and holds
// about maxBytes of rows. It returns the start key of the next table.
func (s *Store) ExportTable(snapshot pebble.Reader, startKey []byte, maxBytes int, output io.Writer) (nextKey []byte, err error) {
	if len(startKey) == 0 {
		startKey = appliedKey
	}
	if bytes.Compare(startKey, appliedKey) < 0 || bytes.Compare(startKey, stateEndKey) >= 0 {
		return nil, fmt.Errorf("snapshot key %q is outside the state", startKey)
	}
	iterator, err := snapshot.NewIter(&pebble.IterOptions{LowerBound: startKey, UpperBound: stateEndKey})
	if err != nil {
		return nil, err
	}
	lastLevel := len(s.stateOptions.Levels) - 1
	table := sstable.NewWriter(streamWritable{output}, s.stateOptions.MakeWriterOptions(lastLevel, s.state.TableFormat()))
	defer func() {
		readErr := iterator.Close()
		if readErr != nil { // Members download only from the leader, so this one must not go on leading.
			s.onFailure(fmt.Errorf("read the state for a snapshot: %w", readErr))
		}
		err = errors.Join(err, readErr, table.Close())
	}()
	nextKey = stateEndKey
	for byteCount, isValid := 0, iterator.First(); isValid; isValid = iterator.Next() {
		if byteCount >= maxBytes {
			nextKey = bytes.Clone(iterator.Key())
			break
		}
		value, err := iterator.ValueAndErr()
		if err != nil {
			return nil, err
		}
		if err := table.Set(iterator.Key(), value); err != nil {
			return nil, err
		}
		byteCount += len(iterator.Key()) + len(value)
	}
	return nextKey, table.DeleteRange(startKey, nextKey)
}

type streamWritable struct{ output io.Writer }

func (w streamWritable) Write(data []byte) error {
	_, err := w.output.Write(data)
	return err
}
func (streamWritable) Finish() error { return nil }
func (streamWritable) Abort()        {}

func (s *Store) getDownloadPath(name string) string {
	return s.fs.PathJoin(s.directory, "download", name)
}

func (s *Store) getTablePath(index uint32) string {
	return s.getDownloadPath(fmt.Sprintf("%06d.sst", index))
}

// ReadProgress returns the last saved progress. An error means that there is nothing to resume.
func (s *Store) ReadProgress() (*pb.SnapshotProgress, error) {
	file, err := s.fs.Open(s.getDownloadPath(progressName))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	data, err := io.ReadAll(file)
	if err != nil {
		return nil, err
	}
	progress := &pb.SnapshotProgress{}
	if err := DecodeRecord(data, progress); err != nil {
		return nil, err
	}
	for index := range progress.GetTableCount() {
		if _, err := s.fs.Stat(s.getTablePath(index)); err != nil {
			return nil, err
		}
	}
	return progress, nil
}

// ImportTable durably stores the table that follows progress, and advances progress. getNextKey is
// called once table is exhausted.
func (s *Store) ImportTable(progress *pb.SnapshotProgress, table io.Reader, getNextKey func() ([]byte, error)) error {
	if err := s.fs.MkdirAll(s.getDownloadPath(""), 0o700); err != nil {
		return err
	}
	if err := s.writeFile(s.getTablePath(progress.GetTableCount()), table); err != nil {
		return err
	}
	nextKey, err := getNextKey()
	if err != nil {
		return err
	}
	if bytes.Compare(nextKey, progress.GetNextKey()) <= 0 {
		return fmt.Errorf("snapshot table %d ends at key %q, which is not after its start", progress.GetTableCount(), nextKey)
	}
	progress.NextKey = nextKey
	progress.TableCount++
	data, err := proto.Marshal(progress)
	if err != nil {
		return err
	}
	return s.writeFile(s.getDownloadPath(progressName), bytes.NewReader(data))
}

// writeFile publishes the file only once its content is durable. For a download the rename need not be:
// ReadProgress checks that the tables exist, and ingestion links them durably.
func (s *Store) writeFile(path string, content io.Reader) error {
	file, err := s.fs.Create(path+".tmp", vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	// Writing back in small steps keeps the log's fsyncs from queueing behind a whole table.
	file = vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: 1 << 20})
	if _, err = io.Copy(file, content); err == nil {
		err = file.Sync()
	}
	if err = errors.Join(err, file.Close()); err != nil {
		return err
	}
	return s.fs.Rename(path+".tmp", path)
}

// DiscardDownload durably removes a partial or complete download, so that a crash cannot mix its
// files with those of the next one.
func (s *Store) DiscardDownload() error {
	if err := s.fs.RemoveAll(s.fs.PathJoin(s.directory, "download")); err != nil {
		return err
	}
	return pebblefs.SyncDirectory(s.fs, s.directory)
}

// InstallDownload durably replaces the state by the complete download. Open views keep the old state.
func (s *Store) InstallDownload() (*pb.AppliedState, error) {
	progress, err := s.ReadProgress()
	if err != nil {
		return nil, err
	}
	if !IsComplete(progress) {
		return nil, fmt.Errorf("the snapshot download ends at key %q and is incomplete", progress.GetNextKey())
	}
	paths := make([]string, progress.GetTableCount())
	for index := range paths {
		paths[index] = s.getTablePath(uint32(index))
	}
	// A download that fails to ingest is discarded too, or every restart would try it again.
	if err := errors.Join(s.state.Ingest(context.Background(), paths), s.DiscardDownload()); err != nil {
		return nil, err
	}
	return ReadApplied(s.state)
}
