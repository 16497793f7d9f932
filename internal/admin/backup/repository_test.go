package backup

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/google/renameio/v2"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/quillfern/snapws/internal/admin/objectstore"
	"github.com/quillfern/snapws/internal/format/pack"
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
	before, err := readRecords(t.Context(), store)
	require.NoError(t, err)
	before.sizes, err = listObjects(t.Context(), store)
	require.NoError(t, err)
	require.Equal(t, []string{"backups/" + obsolete, unusedPack, getPageName(nil)},
		before.listObsolete(&pb.BackupRecord{Name: current, Objects: []string{usedPack}}, 1))
}

func TestPruneCountsOnlyCompleteBackupsAndKeepsOneFromBeforeALoss(t *testing.T) {
	before := &inventory{sizes: map[string]int64{"packs/a": 1, "packs/b": 1}, records: []*pb.BackupRecord{
		{Name: "oldest", Objects: []string{"packs/a"}}, {Name: "complete", Objects: []string{"packs/b"}}, {Name: "incomplete", Objects: []string{"packs/c"}},
	}}
	require.Equal(t, []string{"backups/oldest", "packs/a"}, before.listObsolete(&pb.BackupRecord{}, 2))
	require.Equal(t, []string{"backups/oldest", "packs/a"}, before.listObsolete(&pb.BackupRecord{LostPacks: []string{"packs/d"}}, 1))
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
		adopted, err := state.AdoptRow(key, value, 1, func(record *pb.Pack) (*pb.Pack, error) {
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

func TestPruneKeepsWhatItCannotAttribute(t *testing.T) {
	before := &inventory{sizes: map[string]int64{"packs/a": 1, "packs/b": 1}, records: []*pb.BackupRecord{
		{Name: "foreign", ClusterId: "other", Objects: []string{"packs/a"}}, {Name: "own", Objects: []string{"packs/b"}},
	}}
	require.Equal(t, []string{"backups/own", "packs/b"}, before.listObsolete(&pb.BackupRecord{}, 1))
	before.damagedRecords, before.sizes["packs/c"] = map[string]error{"damaged": errDamagedRecord}, 1
	require.Empty(t, before.listObsolete(&pb.BackupRecord{}, 3))
	require.Equal(t, []string{"backups/damaged", "packs/c"}, before.listObsolete(&pb.BackupRecord{}, 2))
}

func TestFileBesideARecordIsNoBackup(t *testing.T) {
	name := newBackupName()
	require.True(t, isBackupName(name))
	for _, suffix := range []string{".bak", ".sha256", "~", "2"} {
		require.False(t, isBackupName(name+suffix), suffix)
	}
}

func TestEveryFlippedBitOfARecordIsRefused(t *testing.T) {
	data, err := encodeRecord(&pb.BackupRecord{FormatVersion: formatVersion, Name: newBackupName(), LogIndex: 7, Objects: []string{getPageName(nil)}})
	require.NoError(t, err)
	_, err = parseRecord("name", data)
	require.NoError(t, err)
	for bit := range 8 * len(data) {
		data[bit/8] ^= 1 << (bit % 8)
		_, err := parseRecord("name", data)
		require.ErrorIs(t, err, errDamagedRecord, "%s", data)
		data[bit/8] ^= 1 << (bit % 8)
	}
}

func TestPruneDeletesTheTemporaryFileOfAKilledBackup(t *testing.T) {
	location := t.TempDir()
	store, err := objectstore.Open(location)
	require.NoError(t, err)
	require.NoError(t, store.Put(t.Context(), "packs/.keep", nil))
	directory := filepath.Join(location, packKind)
	unfinished, err := renameio.NewPendingFile(filepath.Join(directory, strings.Repeat("a", 32)), renameio.WithTempDir(directory))
	require.NoError(t, err)
	require.NoError(t, unfinished.File.Close())
	before := &inventory{}
	before.sizes, err = listObjects(t.Context(), store)
	require.NoError(t, err)
	require.Equal(t, []string{"packs/" + filepath.Base(unfinished.Name())}, before.listObsolete(&pb.BackupRecord{}, 1))
}

func TestFlippedVersionOfARecordWithoutAChecksumIsDamage(t *testing.T) {
	store, err := objectstore.Open(t.TempDir())
	require.NoError(t, err)
	intact, other := newBackupName(), "20200101T000000.000Z-aaaa"
	require.NoError(t, store.Put(t.Context(), recordKind+"/"+intact, []byte(`{"format_version": 1}`)))
	for bit := range 8 {
		require.NoError(t, store.Put(t.Context(), recordKind+"/"+other, append([]byte(`{"format_version": `), '1'^1<<bit, '}')))
		_, names, err := List(t.Context(), store)
		require.NoError(t, err)
		require.Equal(t, [][]string{{intact}}, names)
	}

	// Pruning must not take the record of a newer format for a damaged one.
	newer, err := encodeRecord(&pb.BackupRecord{FormatVersion: formatVersion + 1})
	require.NoError(t, err)
	require.NoError(t, store.Put(t.Context(), recordKind+"/"+other, newer))
	_, _, err = List(t.Context(), store)
	require.ErrorContains(t, err, "has format version 2")
}

func TestBackupOfTheFirstReleaseCanFollowALaterReleasesBackup(t *testing.T) {
	store, err := objectstore.Open(t.TempDir())
	require.NoError(t, err)
	var expected []string
	for index, sequence := range []uint64{0, 1, 0, 2} {
		expected = append(expected, fmt.Sprintf("2020010%dT000000.000Z-aaaa", index+1))
		data, err := encodeRecord(&pb.BackupRecord{FormatVersion: formatVersion, Sequence: sequence, LogIndex: uint64(index)})
		require.NoError(t, err)
		require.NoError(t, store.Put(t.Context(), recordKind+"/"+expected[index], data))
	}
	_, names, err := List(t.Context(), store)
	require.NoError(t, err)
	require.Equal(t, [][]string{expected}, names)
}

func TestPruneKeepsTheSameBackupsInEveryCell(t *testing.T) {
	for name, test := range map[string]struct {
		keepCount  int
		editSecond func(cell *inventory, current *pb.BackupRecord)
	}{
		"lost packs": {1, func(cell *inventory, current *pb.BackupRecord) {
			cell.records[2].LostPacks, current.LostPacks = []string{"packs/a"}, []string{"packs/a"}
		}},
		"missing object": {2, func(cell *inventory, _ *pb.BackupRecord) { cell.records[2].Objects = []string{"packs/a"} }},
		"damaged record": {2, func(cell *inventory, _ *pb.BackupRecord) {
			cell.records, cell.damagedRecords = cell.records[:2], map[string]error{"defective": errDamagedRecord}
		}},
	} {
		cells, current := []*inventory{{}, {}}, []*pb.BackupRecord{{Name: "current"}, {Name: "current"}}
		for _, cell := range cells {
			cell.records = []*pb.BackupRecord{{Name: "oldest", CellCount: 2}, {Name: "valid", CellCount: 2}, {Name: "defective", CellCount: 2}}
		}
		test.editSecond(cells[1], current[1])
		for _, obsolete := range listObsoleteByCell(cells, current, test.keepCount) {
			require.Contains(t, obsolete, "backups/oldest", name)
			require.NotContains(t, obsolete, "backups/valid", name)
		}
	}
}
