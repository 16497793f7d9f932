package cache

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/proto/pb"
)

func TestManifestRecordsOfBothFormatsDecode(t *testing.T) {
	entry := manifest.Entry{Path: "link", Kind: manifest.Symlink, Target: "target", ModifiedNanos: 5}
	tree := manifest.Tree{}.Apply([]manifest.Entry{entry})
	digest := tree.PlainDigest()
	packed, _ := treeChange{key: TreeKey{Generation: 3}, tree: tree}.encode(nil)
	firstRelease := appendRecord(nil, &pb.CacheManifestRecord{Generation: 3, Entries: []*pb.Entry{entry.ToProto()}, Digest: digest[:]})
	for _, record := range [][]byte{packed, firstRelease} {
		require.Equal(t, manifestPage{key: TreeKey{Generation: 3}, changes: []manifest.Entry{entry}, digest: digest[:]},
			decodeManifestPage(record[recordHeaderSize:]))
	}
}

// The generations have too few changes for the maintenance to prune them.
func TestReclaimFreesDeadManifests(t *testing.T) {
	w, err := openCache(t, t.TempDir(), 100_000).Acquire(id.New[id.Workspace]())
	require.NoError(t, err)
	defer w.Release()
	var v version
	for err == nil {
		require.Less(t, int(v.generation), 100, "the manifests must exceed the limit")
		v = v.replaceFiles(0, 200, 8)
		err = w.PutTree(TreeKey{Generation: v.generation}, v.tree)
	}
	require.True(t, apierror.HasCode(err, apierror.NoSpace), "%v", err)
	require.True(t, w.Reclaim())
	require.NoError(t, w.PutTree(TreeKey{Generation: v.generation}, v.tree))
}

func TestPinnedManifestWithoutRoomIsStoredOnceThereIsRoom(t *testing.T) {
	directory, workspaceID, v := t.TempDir(), id.New[id.Workspace](), version{}.replaceFiles(0, 4000, 8)
	c, key := openCache(t, directory, 100_000), TreeKey{Generation: v.generation}
	w, err := c.Acquire(workspaceID)
	require.NoError(t, err)
	pin := w.Pin(id.Mount{}, key, v.tree)
	w.FlushManifests()
	require.NoError(t, w.manifestLog.rewrite(w.pruneManifests))
	logBytes, _ := w.manifestLog.getStatus()
	require.Zero(t, logBytes)
	_, found := pin.FindTree(v.tree.Digest())
	require.True(t, found)

	// A difference from the pinned manifest would fit, but could not be loaded.
	next := v.replaceFiles(0, 1, 8)
	nextKey := TreeKey{Generation: next.generation}
	require.True(t, apierror.HasCode(w.PutTree(nextKey, next.tree), apierror.NoSpace))
	c.config.SizeLimit = 10_000_000
	require.NoError(t, w.PutTree(key, v.tree))
	require.NoError(t, w.PutTree(nextKey, next.tree))
	pin.Release()
	w.Release()
	require.NoError(t, c.Close())

	w, err = openCache(t, directory, 0).Acquire(workspaceID)
	require.NoError(t, err)
	defer w.Release()
	_, found = w.GetTree(nextKey)
	require.True(t, found)
}
