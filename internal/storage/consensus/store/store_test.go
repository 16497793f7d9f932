package store

import (
	"io"
	"math"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/quillfern/snapws/internal/storage/consensus/replica"
	"github.com/quillfern/snapws/proto/pb"
)

func TestNewerFormatIsRefused(t *testing.T) {
	s := openStore(t, vfs.NewMem(), "data")
	defer s.Close()
	require.NoError(t, s.WriteLog([]*replica.Write{{State: &pb.LogState{Version: replica.FormatVersion + 1}}}))
	_, err := s.ReadLogState()
	require.ErrorContains(t, err, "LogState has format version 2")
}

func TestDamagedDatabasesAreMovedAside(t *testing.T) {
	flipByte := func(path string) error {
		data, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		data[20] ^= 1
		return os.WriteFile(path, data, 0o600)
	}
	for name, test := range map[string]struct {
		pattern string
		damage  func(string) error
	}{
		"flipped bit in a table":    {"state/*.sst", flipByte},
		"flipped bit in a manifest": {"state/MANIFEST-*", flipByte},
		"missing table":             {"state/*.sst", os.Remove},
		"truncated table":           {"state/*.sst", func(path string) error { return os.Truncate(path, 10) }},
	} {
		t.Run(name, func(t *testing.T) {
			directory := t.TempDir()
			s := openStore(t, vfs.Default, directory)
			commitRows(t, s, 1, 10)
			require.NoError(t, s.state.Flush())
			require.NoError(t, s.Close())
			paths, err := filepath.Glob(filepath.Join(directory, databasesName, test.pattern))
			require.NoError(t, err)
			require.NoError(t, test.damage(paths[len(paths)-1]))

			// Damage is found either at once, or by a read that stops the node until its next start.
			for range 2 {
				s, err = Open(Options{FS: vfs.Default, Directory: directory, OnFailure: func(error) {}})
				require.NoError(t, err)
				applied, err := ReadApplied(s.state)
				require.NoError(t, s.Close())
				if err == nil {
					require.Zero(t, applied.GetPosition().GetIndex())
					require.DirExists(t, filepath.Join(directory, quarantineName))
					return
				}
			}
			t.Fatal("the damaged databases are still in use")
		})
	}
}

func TestLogEntriesAreNotRewritten(t *testing.T) {
	const flushCount, entriesPerFlush, retainedCount, entryBytes = 48, 16, 128, 8 << 10
	s := openStore(t, vfs.NewMem(), "data")
	defer s.Close()
	state := &pb.LogState{Version: 1}
	for index := uint64(1); index <= flushCount*entriesPerFlush; index++ {
		if index%retainedCount == 0 {
			state.Compacted = &pb.LogPosition{Index: index - retainedCount}
		}
		entry := &raftpb.Entry{Index: &index, Data: make([]byte, entryBytes)}
		require.NoError(t, s.WriteLog([]*replica.Write{{Entries: []*raftpb.Entry{entry}, State: state}}))
		if index%entriesPerFlush == 0 {
			require.NoError(t, s.log.Flush())
			require.Eventually(t, func() bool { return s.log.Metrics().Compact.NumInProgress == 0 }, time.Minute, time.Millisecond)
		}
	}
	total := s.log.Metrics().Total()
	require.Less(t, total.TableBytesCompacted, uint64(flushCount*entriesPerFlush*entryBytes/2))
	entries, err := s.ReadEntries(state.GetCompacted().GetIndex()+1, math.MaxUint64, math.MaxUint64)
	require.NoError(t, err)
	require.Len(t, entries, retainedCount)
}

func TestExportRefusesKeysOutsideTheState(t *testing.T) {
	s := openStore(t, vfs.NewMem(), "data")
	defer s.Close()
	for _, key := range []string{"a", "t"} {
		_, err := s.ExportTable(s.state, []byte(key), 1, io.Discard)
		require.ErrorContains(t, err, "outside the state")
	}
}
