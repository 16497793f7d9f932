package writeback

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/internal/executor/cgroup"
	"github.com/quillfern/snapws/test/expectedfailure"
	"github.com/quillfern/snapws/test/testcluster"
)

func TestResumedMountLacksAncestorsBeyondTheLimit(t *testing.T) {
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
	rebased := commitChange("echo a >>smaller; echo bb >>larger")
	original.rebase(client.RebaseOptions{Live: true})
	commitChange("echo theirs | tee -a smaller larger")
	testcluster.WaitUntil(t, "the generation of the rebase is collected", func() bool {
		_, listErr := original.client.ListFiles(t.Context(), w.name, "", client.ListOptions{Generation: rebased})
		_, err := original.client.Collect(t.Context(), w.name)
		return err == nil && errors.Is(listErr, client.ErrNotFound)
	})
	checkpoint, err := original.client.Checkpoint(t.Context(), original.Path, client.CheckpointOptions{TTL: time.Hour})
	require.NoError(t, err)
	resumed := w.resume(1, checkpoint.ID).execute("echo ours >>larger")
	expectedfailure.Run(t, "checkpoint-omits-large-ancestors", `"larger"`, func() error {
		_, err := resumed.client.Commit(t.Context(), resumed.Path, union)
		if err != nil {
			requireCode(t, err, client.ErrConflict)
		}
		return err
	})
	original.execute("echo ours >>larger").commit(union)
}
