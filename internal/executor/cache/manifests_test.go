package cache

import (
	"testing"

	"github.com/stretchr/testify/require"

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
