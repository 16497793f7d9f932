package writeback

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/internal/executor/cgroup"
	"github.com/quillfern/snapws/test/testcluster"
)

func TestResumedMountMergesWithLargeAncestorsOfALiveRebase(t *testing.T) {
	t.Parallel()
	options := client.MountOptions{Cgroup: testcluster.NewCgroup(t, cgroup.AnyVersion).Path}
	cluster := testcluster.Start(t, testcluster.Config{StorageCount: 1, ExecutorCount: 2, Backend: testcluster.Copy, StorageFlags: []string{"--retention=1s"}})
	w := newWorkspace(t, cluster, "printf '%034000000d\\n1\\n' 0 | tee smaller > larger")
	original := w.mountWith(0, options)
	commitChange := func(script string) uint64 { // The second executor's cache must not get the ancestors.
		other := w.mount(0, script)
		defer other.unmount()
		return other.commit(plain).Generation
	}
	commitChange("echo a >>smaller; echo bb >>larger")
	original.rebase(client.RebaseOptions{Live: true})
	unpinned := commitChange("echo theirs >>smaller")
	commitChange("echo theirs >>larger")
	testcluster.WaitUntil(t, "a generation after that of the rebase is collected", func() bool {
		_, listErr := original.client.ListFiles(t.Context(), w.name, "", client.ListOptions{Generation: unpinned})
		_, err := original.client.Collect(t.Context(), w.name)
		return err == nil && errors.Is(listErr, client.ErrNotFound)
	})
	checkpoint, err := original.client.Checkpoint(t.Context(), original.Path, client.CheckpointOptions{TTL: time.Hour})
	require.NoError(t, err)
	w.resume(1, checkpoint.ID).execute("echo ours >>larger").commit(union)
}
