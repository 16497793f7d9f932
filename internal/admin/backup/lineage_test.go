package backup

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/admin/objectstore"
	"github.com/quillfern/snapws/proto/pb"
)

func TestOnlyALaterRestoreThatLacksAPartOfTheBackupAbandonsIt(t *testing.T) {
	store, err := objectstore.Open(t.TempDir())
	require.NoError(t, err)
	records := map[string]*pb.BackupRecord{
		"older": {ClusterId: "first", LogIndex: 10}, "newer": {ClusterId: "first", LogIndex: 20}, "restored": {ClusterId: "second", LogIndex: 30},
	}
	for name, record := range records {
		record.FormatVersion, record.Name = formatVersion, name
		data, err := encodeRecord(record)
		require.NoError(t, err)
		require.NoError(t, store.Put(t.Context(), recordKind+"/"+name, data))
	}
	for _, test := range []struct {
		previous       []RestoreRecord
		name, expected string
	}{
		{nil, "newer", ""},
		{[]RestoreRecord{{0, "first", "newer"}}, "newer", ""},
		{[]RestoreRecord{{0, "first", "newer"}}, "older", ""},
		{[]RestoreRecord{{0, "first", "older"}, {0, "second", "restored"}}, "restored", ""},
		{[]RestoreRecord{{0, "first", "newer"}, {1, "other", "older"}}, "newer", ""},
		{[]RestoreRecord{{0, "first", "older"}}, "newer", "older"},
		{[]RestoreRecord{{0, "first", "older"}, {0, "second", "newer"}}, "newer", "older"},
		{[]RestoreRecord{{0, "first", "pruned"}}, "newer", "pruned"},
		{[]RestoreRecord{{0, "", "older"}, {0, "second", "newer"}}, "newer", "older"},
	} {
		require.Equal(t, test.expected, findAbandoningRestore(t.Context(), store, test.previous, 0, records[test.name]), "%+v", test)
	}
}
