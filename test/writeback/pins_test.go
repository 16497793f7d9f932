package writeback

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/testcluster"
)

// collectUntilGone collects the workspace until the log lacks generation.
func (w *workspace) collectUntilGone(generation uint64) {
	testcluster.WaitUntil(w.t, "the generation is collected", func() bool {
		_, exitCode := w.cluster.RunCLI(w.cluster.Executors[0], "gc", w.name)
		require.Zero(w.t, exitCode)
		for _, entry := range w.readLog() {
			if entry.Generation == generation {
				return false
			}
		}
		return true
	})
}

func TestRebasedMountPinsItsCommits(t *testing.T) {
	t.Parallel()
	w := newWorkspace(t, testcluster.Start(t, testcluster.Config{StorageFlags: []string{"--retention=1s"}}), "")
	r := w.mount(0, "echo 1 > a")
	committed := r.commit(plain).Generation
	unpinned := w.change("touch b")
	w.change("touch c")
	r.rebase(client.RebaseOptions{})
	w.collectUntilGone(1)
	w.collectUntilGone(unpinned)
	require.Equal(t, files{"a": "1\n"}, w.mountWith(1, client.MountOptions{Generation: committed}).readFiles())
}

func TestRepeatOfAPurgedRestoreIsReplayed(t *testing.T) {
	t.Parallel()
	w := newWorkspace(t, testcluster.GetShared(t, ""), "touch a")
	w.change("touch b")
	options := client.RestoreOptions{RequestID: "restore"}
	restored, err := w.getClient(0).Restore(t.Context(), w.name, 1, options)
	require.NoError(t, err)
	require.Equal(t, uint64(4), w.change("touch c"))
	testcluster.WaitUntil(t, "the mounts' pins are released", func() bool {
		_, exitCode := w.cluster.RunCLI(w.cluster.Executors[0], "purge", w.name, "--before", "4")
		return exitCode == 0
	})
	repeated, err := w.getClient(0).Restore(t.Context(), w.name, 1, options)
	require.NoError(t, err)
	require.Equal(t, restored, repeated)
}
