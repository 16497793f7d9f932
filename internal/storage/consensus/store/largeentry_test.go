package store

import (
	"bytes"
	"math"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/quillfern/snapws/internal/storage/consensus/replica"
	"github.com/quillfern/snapws/proto/pb"
)

func TestLargeEntriesReplaceEachOther(t *testing.T) {
	s, err := Open(Options{FS: vfs.NewMem(), Directory: "data", OnFailure: func(error) {}})
	require.NoError(t, err)
	defer s.Close()
	for term, size := range []int{2*maxUnsplitBytes + 1, maxUnsplitBytes + partBytes, 10, maxUnsplitBytes + 1} {
		expected := []*raftpb.Entry{newEntry(1, 1), newEntry(uint64(term+1), 2), newEntry(uint64(term+1), 3)}
		expected[1].Data = bytes.Repeat([]byte{1, 2, byte(term)}, size)[:size]
		require.NoError(t, s.WriteLog([]*replica.Write{{Entries: expected, State: &pb.LogState{Version: 1}}}))
		entries, err := s.ReadEntries(1, 4, math.MaxUint64)
		require.NoError(t, err)
		require.Len(t, entries, 3)
		for index, entry := range entries {
			require.True(t, proto.Equal(expected[index], entry), "entry %d beside one of %d bytes", index, size)
		}
	}
	entries, err := s.ReadEntries(1, 4, maxUnsplitBytes)
	require.NoError(t, err)
	require.Len(t, entries, 1, "the parts count toward maxBytes")

	require.NoError(t, s.log.Delete(encodePartKey(encodeEntryKey(2), 3), nil))
	_, err = s.ReadEntries(1, 4, math.MaxUint64)
	require.ErrorContains(t, err, "log entry 2")
}
