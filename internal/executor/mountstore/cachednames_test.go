package mountstore

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/proto/pb"
)

func TestCachedNamesAreListedByExactNameAndPruned(t *testing.T) {
	store, err := Open(vfs.Default, t.TempDir())
	require.NoError(t, err)
	defer func() { require.NoError(t, store.Close()) }()
	for index, name := range []string{"a", "a", "ab", "a", "a"} {
		require.NoError(t, store.AddCachedName(&pb.CachedName{Name: name, WorkspaceId: []byte{byte(index)}, RecordedNs: int64(index)}))
	}
	listIDs := func(name string) (workspaceIDs []byte) {
		records, err := store.ListCachedNames(name)
		require.NoError(t, err)
		for _, record := range records {
			workspaceIDs = append(workspaceIDs, record.GetWorkspaceId()...)
		}
		return workspaceIDs
	}
	require.Equal(t, []byte{0, 1, 3, 4}, listIDs("a"))
	require.NoError(t, store.PruneCachedNames(3, func(record *pb.CachedName) bool { return record.GetRecordedNs() == 3 }))
	require.Equal(t, []byte{1, 4}, listIDs("a"))
	require.Equal(t, []byte{2}, listIDs("ab"))
	mounts, err := store.Load()
	require.NoError(t, err)
	require.Empty(t, mounts)
}

// freeSpaceFS reports free space, which a vfs.MemFS does not.
type freeSpaceFS struct{ vfs.FS }

func (freeSpaceFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: 1 << 30, TotalBytes: 1 << 30}, nil
}

func TestCachedNameSurvivesACrash(t *testing.T) {
	filesystem := vfs.NewCrashableMem()
	require.NoError(t, openStore(t, freeSpaceFS{filesystem}, "state").AddCachedName(&pb.CachedName{Name: "a", WorkspaceId: []byte{1}}))
	records, err := openStore(t, filesystem.CrashClone(vfs.CrashCloneCfg{}), "state").ListCachedNames("a")
	require.NoError(t, err)
	require.Len(t, records, 1)
}
