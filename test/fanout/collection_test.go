//go:build integration

package fanout

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/internal/dev/bench/tree"
	"github.com/quillfern/snapws/test/testcluster"
)

// A lazy mount is paused as soon as it returns, and collection replaces every pack that it has
// yet to read. Another executor then fetches the same generation while collection runs again.
func TestCollectionUnderLazyMountsAndPeers(t *testing.T) {
	for name, flags := range map[string][]string{"storage": {"--no-peer-sharing"}, "peers": nil} {
		t.Run(name, func(t *testing.T) {
			cluster := testcluster.Start(t, testcluster.Config{
				ExecutorCount: 5, Backend: testcluster.Overlay, StorageFlags: []string{"--retention=1ms"}, ExecutorFlags: flags,
			})
			// Executors 1 and 4 share a zone.
			writer, lazyReader, lateReader := cluster.Executors[0], cluster.Executors[1], cluster.Executors[4]
			source := cluster.NewDirectory()
			require.NoError(t, tree.Generate(source+"/old", tree.NewSpec(1, 300, 30e6)))
			cluster.Create("notes", source)
			edited := cluster.Mount(writer, "notes", client.MountOptions{Lazy: true})
			lazy := cluster.Mount(lazyReader, "notes", client.MountOptions{Lazy: true})
			lazyReader.Pause()

			require.NoError(t, os.RemoveAll(edited.Path+"/old"))
			require.NoError(t, tree.Generate(edited.Path+"/new", tree.NewSpec(2, 300, 5e6)))
			_, err := writer.Client.Commit(t.Context(), edited.Path, client.CommitOptions{})
			require.NoError(t, err)
			require.NoError(t, writer.Client.Unmount(t.Context(), edited.Path, client.UnmountOptions{}))
			_, err = writer.Client.Collect(t.Context(), "")
			require.NoError(t, err)
			require.Positive(t, cluster.Storage[0].ReadMetric("snapws_pack_swept_bytes_total")+cluster.Storage[1].ReadMetric("snapws_pack_swept_bytes_total"))
			lazyReader.Resume()

			var collection errgroup.Group
			collection.Go(func() error {
				_, err := writer.Client.Collect(t.Context(), "")
				return err
			})
			late := cluster.Mount(lateReader, "notes", client.MountOptions{Generation: lazy.Generation, Lazy: true})
			require.NoError(t, tree.Compare(source, lazy.Path))
			require.NoError(t, tree.Compare(source, late.Path))
			require.NoError(t, collection.Wait())
			t.Logf("bytes from peers: %.0f", lateReader.ReadMetric("snapws_fetch_bytes_total", "source=peer"))
		})
	}
}
