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
