//go:build integration

package fanout

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/internal/cluster/identity"
	"github.com/quillfern/snapws/internal/cluster/transport"
	"github.com/quillfern/snapws/proto/pb"
	"github.com/quillfern/snapws/proto/pb/pbconnect"
	"github.com/quillfern/snapws/test/testcluster"
)

func TestStalledManifestReadersDoNotBlockColdMounts(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Config{StorageCount: 1})
	// The manifest of 16 MB exceeds the buffers of a socket.
	source := cluster.NewDirectory()
	for index := range 4000 {
		require.NoError(t, os.Symlink(strings.Repeat("x", 4000), filepath.Join(source, fmt.Sprint(index))))
	}
	cluster.Create("large", source)
	small := cluster.NewDirectory()
	require.NoError(t, os.WriteFile(filepath.Join(small, "file"), []byte("content"), 0o644))
	cluster.Create("small", small)

	self, err := identity.Load(cluster.Executors[0].IdentityDirectory)
	require.NoError(t, err)
	withoutCompression := connect.WithAcceptCompression("gzip", nil, nil)
	api := pbconnect.NewStorageServiceClient(transport.NewClient(self, identity.Storage), "https://"+cluster.Storage[0].Address, withoutCompression)
	workspace, err := api.GetWorkspace(t.Context(), &pb.GetWorkspaceRequest{Workspace: "large"})
	require.NoError(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), testcluster.WaitTimeout/4)
	defer cancel()
	var streams []*connect.ServerStreamForClient[pb.ManifestPage]
	for len(streams) < 24 {
		stream, err := api.ReadManifest(ctx, &pb.ReadManifestRequest{WorkspaceId: workspace.GetId(), ToGeneration: 1})
		require.NoError(t, err, "after %d stalled readers", len(streams))
		if stream.Receive() {
			streams = append(streams, stream)
		}
	}
	mount := cluster.Mount(cluster.Executors[1], "small", client.MountOptions{Lazy: true})
	require.FileExists(t, filepath.Join(mount.Path, "file"))

	// No stream had to end for that.
	entryCount := len(streams[0].Msg().GetEntries())
	for streams[0].Receive() {
		entryCount += len(streams[0].Msg().GetEntries())
	}
	require.NoError(t, streams[0].Err())
	require.Equal(t, 4000, entryCount)
}
