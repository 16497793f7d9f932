package fetch

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/executor/cache"
	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/internal/platform/memorylimit"
)

func TestForkOfEqualSizeCountsAsALargeLoadUnlessItIsEqual(t *testing.T) {
	const entryCount = 2000
	f, err := Open(Config{Directory: t.TempDir()})
	require.NoError(t, err)
	defer f.Close()
	entries := make([]manifest.Entry, entryCount)
	for index := range entries {
		entries[index] = manifest.Entry{Path: fmt.Sprintf("%04d", index), Kind: manifest.Directory, Mode: 0o755}
	}
	rootID, sibling := id.New[id.Workspace](), manifest.Tree{}.Apply(entries)
	w, err := f.cache.Acquire(rootID)
	require.NoError(t, err)
	defer w.Release()
	require.NoError(t, w.PutTree(cache.TreeKey{ForkID: id.New[id.Workspace](), Generation: 1}, sibling))

	request := Request{WorkspaceID: id.New[id.Workspace](), RootID: rootID, Generation: 1, EntryCount: entryCount}
	_, byteCount := f.estimateLoad(request, minViewBytesPerEntry)
	require.Greater(t, byteCount, int64(memorylimit.MaxSmallBytes))
	request.Digest = sibling.PlainDigest()
	_, byteCount = f.estimateLoad(request, minViewBytesPerEntry)
	require.Zero(t, byteCount)
}
