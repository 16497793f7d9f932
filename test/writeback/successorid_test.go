package writeback

import (
	"errors"
	"path/filepath"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/internal/executor/mountstore"
	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/test/testcluster"
)

// Before format version 4, storage finds the commits that follow a forgotten rebase by this tag.
func TestRebaseTagsTheMountIDWithThePublicID(t *testing.T) {
	testcluster.RequireIntegration(t)
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Config{StorageCount: 1, ExecutorCount: 2})
	w := newWorkspace(t, cluster, "")
	r := w.mount(0, "echo 1 > own")
	w.mount(1, "echo 1 > other").commit(plain)
	r.rebase(client.RebaseOptions{})
	cluster.Executors[0].Stop()

	store, err := mountstore.Open(vfs.Default, filepath.Join(cluster.Executors[0].DataDirectory, "state"))
	require.NoError(t, err)
	mounts, err := store.Load()
	require.NoError(t, errors.Join(err, store.Close()))
	index := slices.IndexFunc(mounts, func(m *mountstore.Mount) bool { return id.IsSuccessor(m.ID.Bytes(), m.Record.GetPublicId()) })
	require.NotEqual(t, -1, index)
	require.False(t, id.IsSuccessor(mounts[index].ID.Bytes(), id.New[id.Mount]().String()))
}
