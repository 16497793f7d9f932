package mountstore

import (
	"bytes"
	"os"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/proto/pb"
)

type freeDisk struct{ vfs.FS }

func (freeDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: 1 << 40}, nil
}

// storeEverywhere stores content as a pending commit's, a page's and a saved path's.
func storeEverywhere(t *testing.T, store *Store, content []byte) {
	savedPaths := []*pb.SavedPath{{Entry: &pb.Entry{Path: []byte("log")}, Diverged: true, Content: content}}
	_, err := store.SetPendingPage(id.Mount{1}, 0, savedPaths)
	require.NoError(t, err)
	state := &pb.CommitState{Pending: &pb.PendingCommit{SavedPaths: savedPaths}}
	require.NoError(t, store.Apply(id.Mount{1}, Update{State: state, SavedPaths: savedPaths}, Synced))
}

func requireStoredEverywhere(t *testing.T, store *Store, expected []byte) {
	mounts, err := store.Load()
	require.NoError(t, err)
	page, err := store.GetPendingPage(id.Mount{1}, 0)
	require.NoError(t, err)
	content, err := store.GetContent(id.Mount{1}, "log")
	require.NoError(t, err)
	for _, actual := range [][]byte{mounts[0].CommitState.GetPending().GetSavedPaths()[0].GetContent(), page[0].GetContent(), content} {
		require.True(t, bytes.Equal(expected, actual))
	}
}

func measureRows(t *testing.T, store *Store) (maxValueBytes, totalBytes int) {
	require.NoError(t, visitRows(store.database.DB, func(_, value []byte) error {
		maxValueBytes, totalBytes = max(maxValueBytes, len(value)), totalBytes+len(value)
		return nil
	}))
	return maxValueBytes, totalBytes
}

func TestLargeContentIsStoredInPieces(t *testing.T) {
	filesystem := vfs.NewCrashableMem()
	store := openStore(t, freeDisk{filesystem}, "state")
	require.NoError(t, store.Add(id.Mount{1}, &pb.LocalMount{}))
	large, lookalike := bytes.Repeat([]byte("a line\n"), 190_000), append([]byte(referencePrefix), make([]byte, valueIDBytes+8)...)
	for _, content := range [][]byte{large[:5*pieceBytes], lookalike, []byte("small"), large} {
		storeEverywhere(t, store, content)
		requireStoredEverywhere(t, openStore(t, filesystem.CrashClone(vfs.CrashCloneCfg{}), "state"), content)
		maxValueBytes, totalBytes := measureRows(t, store)
		require.LessOrEqual(t, maxValueBytes, pieceBytes)
		require.Less(t, totalBytes, 3*len(content)+1000, "the pieces of a replaced value are deleted")
	}
	require.NoError(t, store.Apply(id.Mount{1}, Update{State: &pb.CommitState{}, DeletesPendingPages: true}, Synced))
	_, totalBytes := measureRows(t, store)
	require.Less(t, totalBytes, len(large)+1000)
	require.NoError(t, store.Delete(id.Mount{1}))
	_, totalBytes = measureRows(t, store)
	require.Less(t, totalBytes, 1000)
}

func TestPiecesFixtureOpens(t *testing.T) {
	const fixtureDirectory = "testdata/version3"
	content := bytes.Repeat([]byte("a"), maxPlainValueBytes+1)
	if *writeFixture {
		store, err := Open(vfs.Default, fixtureDirectory)
		require.NoError(t, err)
		require.NoError(t, store.Add(id.Mount{1}, &pb.LocalMount{}))
		storeEverywhere(t, store, content)
		require.NoError(t, store.database.Flush())
		require.NoError(t, store.Close())
	}
	directory := t.TempDir()
	require.NoError(t, os.CopyFS(directory, os.DirFS(fixtureDirectory)))
	requireStoredEverywhere(t, openStore(t, vfs.Default, directory), content)
}
