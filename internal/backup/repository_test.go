package backup

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/quillfern/snapws/internal/objectstore"
	"github.com/quillfern/snapws/internal/pack"
	"github.com/quillfern/snapws/internal/storage/state"
	"github.com/quillfern/snapws/proto/pb"
)

func TestPruneDeletesOnlyUnusedObjectsOfBackups(t *testing.T) {
	store, err := objectstore.Open(t.TempDir())
	require.NoError(t, err)
	obsolete, current := "20200101T000000.000Z-aaaa", newBackupName()
	usedPack, unusedPack := "packs/"+strings.Repeat("a", 32), "packs/"+strings.Repeat("b", 32)
	for _, name := range []string{usedPack, unusedPack, getPageName(nil), "packs/notes.txt", "state/cafe", "backups/README", "backups/" + obsolete} {
		require.NoError(t, store.Put(t.Context(), name, nil))
	}
	require.NoError(t, store.Put(t.Context(), "backups/"+current, []byte(`{"format_version": 1, "objects": ["`+usedPack+`"]}`)))
	require.NoError(t, checkOwner(t.Context(), store, ""))
	require.NoError(t, prune(t.Context(), store, current, 1))
	for kind, expected := range map[string][]string{packKind: {usedPack, "packs/notes.txt"}, pageKind: {"state/cafe"}, recordKind: {"backups/" + current, "backups/README"}} {
		names, err := store.List(t.Context(), kind)
		require.NoError(t, err)
		require.Equal(t, expected, names)
	}
}

func FuzzParseRecord(f *testing.F) {
	f.Add([]byte(`{"format_version": 1, "objects": ["state/00"]}`))
	f.Add([]byte(`{"format_version": 2}`))
	f.Fuzz(func(t *testing.T, data []byte) {
		if record, err := parseRecord("name", data); err == nil {
			require.EqualValues(t, formatVersion, record.GetFormatVersion())
		}
	})
}

// FuzzRestoreRow passes a row through the decoders of a backup and of a restore.
func FuzzRestoreRow(f *testing.F) {
	layout := pack.Layout{FrameBytes: 10, ChunkCount: 1, DataShards: 1}
	value, err := proto.Marshal(&pb.PackRecord{Pack: layout.ToProto([]*pb.Shard{{NodeId: 1}})})
	require.NoError(f, err)
	for _, key := range []string{"sP", "sS", "sG", "sr"} {
		f.Add([]byte(key), value)
	}
	f.Fuzz(func(t *testing.T, key, value []byte) {
		expected, _, inspectErr := state.InspectRow(key, value)
		adopted, err := state.AdoptRow(key, value, func(record *pb.Pack) (*pb.Pack, error) {
			layout, err := pack.ParseLayout(record)
			if err == nil {
				require.LessOrEqual(t, layout.GetPackSize(), pack.MaxSize)
			}
			return record, err
		})
		if err == nil && inspectErr == nil {
			actual, _, err := state.InspectRow(key, adopted)
			require.NoError(t, err)
			require.True(t, proto.Equal(expected, actual))
		}
	})
}
