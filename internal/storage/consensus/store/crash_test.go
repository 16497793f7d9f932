package store

import (
	"bytes"
	"fmt"
	"io"
	"log/slog"
	"math"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/quillfern/snapws/internal/storage/consensus/replica"
	"github.com/quillfern/snapws/proto/pb"
	"github.com/quillfern/snapws/test/integration"
)

func openStore(t testing.TB, fs vfs.FS, directory string) *Store {
	s, err := Open(Options{FS: fs, Directory: directory, OnFailure: func(err error) { t.Error(err) }})
	require.NoError(t, err)
	return s
}

func newEntry(term, index uint64) *raftpb.Entry {
	return &raftpb.Entry{Term: &term, Index: &index, Data: fmt.Appendf(nil, "%02000d", term*1000+index)}
}

// getExpectedRows returns the state at index. Keys come and go, so a stale row is noticed.
func getExpectedRows(index uint64) map[string]string {
	rows := map[string]string{}
	for key := max(index, 6) - 5; key <= index; key++ {
		rows[fmt.Sprintf("s%04d", key)] = fmt.Sprint("value at ", index)
	}
	return rows
}

func readRows(t testing.TB, reader pebble.Reader) map[string]string {
	iterator, err := reader.NewIter(&pebble.IterOptions{LowerBound: []byte("s")})
	require.NoError(t, err)
	rows := map[string]string{}
	for isValid := iterator.First(); isValid; isValid = iterator.Next() {
		rows[string(iterator.Key())] = string(iterator.Value())
	}
	require.NoError(t, iterator.Close())
	return rows
}

func commitRows(t testing.TB, s *Store, term, index uint64) {
	batch := s.state.NewBatch()
	defer batch.Close()
	for key := range readRows(t, s.state) {
		require.NoError(t, batch.Delete([]byte(key), nil))
	}
	for key, value := range getExpectedRows(index) {
		require.NoError(t, batch.Set([]byte(key), []byte(value), nil))
	}
	require.NoError(t, s.CommitState(batch, &pb.AppliedState{Version: 1, Position: &pb.LogPosition{Term: term, Index: index}}))
}

// finishDownload continues a download from source, two rows to a table.
func finishDownload(t testing.TB, s, source *Store) {
	progress, err := s.ReadProgress()
	if err != nil {
		require.NoError(t, s.DiscardDownload())
		progress = &pb.SnapshotProgress{Version: 1}
	}
	for !IsComplete(progress) {
		var table bytes.Buffer
		nextKey, err := source.ExportTable(source.state, progress.GetNextKey(), 20, &table)
		require.NoError(t, err)
		require.NoError(t, s.ImportTable(progress, &table, func() ([]byte, error) { return nextKey, nil }))
	}
}

// logVersion is the log's content after one write. The version's number is stored as the vote.
type logVersion struct {
	compacted *pb.LogPosition
	entries   []*raftpb.Entry
}

// crashImage is the disk after a crash, and what had been promised before it.
type crashImage struct {
	fs                     *vfs.MemFS
	operation              string
	minVersion, minDurable uint64
}

// guardedFS keeps CrashClone away from the two MemFS methods that would deadlock with it.
type guardedFS struct {
	*vfs.MemFS
	mutex *sync.Mutex
}

func (fs guardedFS) Lock(name string) (io.Closer, error) {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	return fs.MemFS.Lock(name)
}

func (fs guardedFS) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	return fs.MemFS.ReuseForWrite(oldName, newName, category)
}

// TestCrashAtEveryWrite crashes before each mutating I/O, once dropping all unsynced data and once
// a random half of it.
func TestCrashAtEveryWrite(t *testing.T) {
	integration.RequireTag(t)
	const snapshotIndex = 40
	source := openStore(t, vfs.NewMem(), "source")
	t.Cleanup(func() { require.NoError(t, source.Close()) })
	commitRows(t, source, 3, snapshotIndex)

	var mutex sync.Mutex
	var images []crashImage
	var syncedVersion, durableIndex atomic.Uint64
	memory, random := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 1))
	saveImages := func(operation string) {
		mutex.Lock()
		defer mutex.Unlock()
		for _, percent := range []int{0, 50} {
			image := crashImage{operation: operation, minVersion: syncedVersion.Load(), minDurable: durableIndex.Load()}
			image.fs = memory.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: random})
			images = append(images, image)
		}
	}
	fs := errorfs.Wrap(guardedFS{memory, &mutex}, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			saveImages(fmt.Sprint(operation))
		}
		return nil
	}))

	s := openStore(t, fs, "data")
	versions := []logVersion{{}}
	// write replaces the entries from first onward by count entries of term, and compacts the log.
	write := func(term, first, count uint64, compacted *pb.LogPosition) {
		version, w := logVersion{compacted: compacted}, &replica.Write{}
		for _, entry := range versions[len(versions)-1].entries {
			if entry.GetIndex() > compacted.GetIndex() && entry.GetIndex() < first {
				version.entries = append(version.entries, entry)
			}
		}
		for index := first; index < first+count; index++ {
			w.Entries = append(w.Entries, newEntry(term, index))
		}
		version.entries = append(version.entries, w.Entries...)
		number := uint64(len(versions))
		w.State = &pb.LogState{Version: 1, Term: term, Vote: number, Compacted: compacted, Last: &pb.LogPosition{Term: term, Index: first + count - 1}}
		versions = append(versions, version)
		require.NoError(t, s.WriteLog([]*replica.Write{w}))
		syncedVersion.Store(number)
		saveImages("after a write")
	}
	write(1, 1, 8, nil)
	write(1, 9, 20, nil)
	commitRows(t, s, 1, 4)
	write(2, 12, 3, nil) // shortens the log
	commitRows(t, s, 1, 10)
	require.NoError(t, s.state.Flush())
	durableIndex.Store(10)
	truncated := &pb.LogPosition{Term: 1, Index: 10}
	write(2, 15, 1, truncated)
	require.NoError(t, s.log.Flush())
	write(2, 16, 2, truncated)
	require.NoError(t, s.Close())
	s = openStore(t, fs, "data")
	commitRows(t, s, 2, 19) // ahead of the log
	finishDownload(t, s, source)
	view := s.state.NewSnapshot()
	applied, err := s.InstallDownload()
	require.NoError(t, err)
	durableIndex.Store(snapshotIndex)
	require.Equal(t, getExpectedRows(19), readRows(t, view), "an open view keeps the old state")
	require.NoError(t, view.Close())
	write(3, snapshotIndex+1, 2, applied.GetPosition())
	write(3, snapshotIndex+3, 1, applied.GetPosition())
	require.NoError(t, s.Close())

	t.Logf("%d crash images", len(images))
	require.Greater(t, len(images), 300)
	for imageIndex, image := range images {
		t.Run(fmt.Sprint(imageIndex), func(t *testing.T) {
			t.Parallel()
			s := openStore(t, image.fs, "data")
			_, err := image.fs.Stat("data/" + quarantineName)
			require.Error(t, err, "a crash at %s looks like corruption", image.operation)

			logState, err := s.ReadLogState()
			require.NoError(t, err)
			require.GreaterOrEqual(t, logState.GetVote(), image.minVersion, "a crash at %s lost a synced write", image.operation)
			if expected := versions[logState.GetVote()].entries; len(expected) > 0 {
				actual, err := s.ReadEntries(logState.GetCompacted().GetIndex()+1, logState.GetLast().GetIndex()+1, math.MaxUint64)
				require.NoError(t, err)
				require.Len(t, actual, len(expected))
				for index := range expected {
					require.Equal(t, expected[index].GetData(), actual[index].GetData())
				}
			}

			applied, err := ReadApplied(s.state)
			require.NoError(t, err)
			index := applied.GetPosition().GetIndex()
			require.GreaterOrEqual(t, index, max(image.minDurable, logState.GetCompacted().GetIndex()), "a crash at %s lost flushed state", image.operation)
			require.Equal(t, getExpectedRows(index), readRows(t, s.state))
			_, err = replica.New(replica.Options{
				ID: 1, BootID: 1, Random: rand.New(rand.NewPCG(1, uint64(imageIndex))), Logger: slog.Default(), Disk: s, Log: logState, Applied: applied,
			})
			require.NoError(t, err)

			finishDownload(t, s, source)
			_, err = s.InstallDownload()
			require.NoError(t, err)
			require.Equal(t, getExpectedRows(snapshotIndex), readRows(t, s.state))
			require.NoError(t, s.Close())
		})
	}
}
