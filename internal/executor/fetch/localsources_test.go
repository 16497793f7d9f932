package fetch

import (
	"fmt"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/format/id"
)

const sharedFileCount, sharedFileSize = 40, 300_000

// newSiblings returns two unrelated workspaces. The second has the files of the first, and one more.
func newSiblings(storage *fakeStorage, firstName, secondName string) (first, second Request) {
	first, second = storage.commit(0, sharedFileCount, sharedFileSize), storage.commit(sharedFileCount, 1, sharedFileSize)
	first.Name, second.Name, second.WorkspaceID = firstName, secondName, id.New[id.Workspace]()
	return first, second
}

func TestDownloadCopiesOnlyFromWorkspacesOfItsScope(t *testing.T) {
	for _, c := range []struct {
		sharing               Sharing
		firstName, secondName string
		isShared              bool
	}{
		{"", "acme/users/a", "acme/users/b", true},
		{"", "acme/a", "acme/users/b", false},
		{"", "acme/users/7/a", "acme/users/8/a", false},
		{ShareNamespace, "acme/a", "other/a", false},
		{ShareNamespace, "acme/a", "acme", false},
		{ShareNamespace, "a", "b", false},
		{ShareNone, "acme/a", "acme/b", false},
		{ShareAll, "acme/a", "b", true},
	} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			storage := newStorage()
			f := openFetcher(t, storage, Config{Sharing: c.sharing})
			first, second := newSiblings(storage, c.firstName, c.secondName)
			require.NoError(t, mountOnce(t.Context(), f, storage, first))
			storage.sentBytes.Store(0)
			require.NoError(t, mountOnce(t.Context(), f, storage, second))
			expectedBytes := sharedFileSize
			if !c.isShared {
				expectedBytes += sharedFileCount * sharedFileSize
			}
			require.EqualValues(t, expectedBytes, storage.sentBytes.Load())
		})
	}
}

func TestDownloadCopiesFromTheWorkspacesThatHaveItsContent(t *testing.T) {
	for _, fileSize := range []int{10_000, sharedFileSize} {
		storage := newStorage()
		f := openFetcher(t, storage, Config{})
		mountAs := func(name string, request Request) {
			request.Name, request.WorkspaceID = name, id.New[id.Workspace]()
			require.NoError(t, mountOnce(t.Context(), f, storage, request))
		}
		const fileCount = 10
		mountAs("acme/first-half", storage.commit(0, fileCount, fileSize))
		firstHalf := storage.trees[storage.head]
		storage.trees[storage.head] = storage.trees[0]
		mountAs("acme/second-half", storage.commit(fileCount, fileCount, fileSize))
		whole := storage.trees[storage.head].Apply(slices.Collect(firstHalf.All()))
		for index := range maxSourceCount {
			storage.trees[storage.head] = storage.trees[0]
			mountAs(fmt.Sprint("acme/unrelated-", index), storage.commit(0, 1, fileSize))
		}
		storage.trees[storage.head] = whole
		storage.sentBytes.Store(0)
		mountAs("acme/whole", storage.commit(2*fileCount, 1, fileSize))
		require.EqualValues(t, fileSize, storage.sentBytes.Load(), "files of %d bytes", fileSize)
	}
}

func TestDownloadCopiesFromAWorkspaceThatIsNotLoaded(t *testing.T) {
	storage, directory := newStorage(), t.TempDir()
	first, second := newSiblings(storage, "acme/a", "acme/b")
	previous, err := Open(Config{Directory: directory, FindStorage: storage.findStorage})
	require.NoError(t, err)
	require.NoError(t, mountOnce(t.Context(), previous, storage, first))
	require.NoError(t, previous.Close())
	f := openFetcher(t, storage, Config{Directory: directory})
	f.recordLocalSource(first)
	storage.sentBytes.Store(0)
	require.NoError(t, mountOnce(t.Context(), f, storage, second))
	require.EqualValues(t, sharedFileSize, storage.sentBytes.Load())
}

func TestDownloadCopiesNothingOfAForkInAnotherNamespace(t *testing.T) {
	storage := newStorage()
	f := openFetcher(t, storage, Config{})
	root := storage.commit(0, 1, sharedFileSize)
	fork, reader := newSiblings(storage, "other/fork", "acme/reader")
	root.Name, fork.RootID, fork.WorkspaceID = "acme/root", root.WorkspaceID, id.New[id.Workspace]()
	for _, request := range []Request{root, fork} {
		require.NoError(t, mountOnce(t.Context(), f, storage, request))
	}
	storage.sentBytes.Store(0)
	require.NoError(t, mountOnce(t.Context(), f, storage, reader))
	require.EqualValues(t, (sharedFileCount+1)*sharedFileSize, storage.sentBytes.Load())
}

func TestCorruptChunkOfAnotherWorkspaceIsDownloaded(t *testing.T) {
	storage := newStorage()
	f := openFetcher(t, storage, Config{})
	first, second := newSiblings(storage, "acme/a", "acme/b")
	view, err := f.OpenView(t.Context(), first)
	require.NoError(t, err)
	defer view.Release()
	path, offset, _ := view.LocateChunkFile(view.Tree().Get(getFileName(3)).Chunks[0])
	segment, err := os.OpenFile(path, os.O_WRONLY, 0)
	require.NoError(t, err)
	defer segment.Close()
	_, err = segment.WriteAt([]byte("corruption"), offset)
	require.NoError(t, err)
	require.NoError(t, mountOnce(t.Context(), f, storage, second))
}

func TestUnknownSharingIsRejected(t *testing.T) {
	_, err := Open(Config{Directory: t.TempDir(), Sharing: "tenant"})
	require.True(t, apierror.HasCode(err, apierror.InvalidArgument), "%v", err)
}
