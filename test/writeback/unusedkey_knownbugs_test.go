package writeback

import (
	"errors"
	"testing"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/expectedfailure"
	"github.com/quillfern/snapws/test/testcluster"
)

func TestConflictOfPreconditionsWithoutTheirGenerationLeavesItsKeyUnused(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Config{StorageCount: 1, ExecutorCount: 1})
	w := newWorkspace(t, cluster, "echo 1 > input")
	r := w.mount(0, "cp input output").commitWithoutReply(newClientWithoutExecutor(t, cluster), guardedJob)
	upstream := w.mount(0, "echo 2 > input")
	upstream.commit(plain)
	upstream.unmount()
	r.rebase(client.RebaseOptions{})
	testcluster.WaitUntil(t, "generation 1 is unpinned and purged", func() bool {
		_, exitCode := cluster.RunCLI(cluster.Executors[0], "purge", w.name, "--before=2")
		return exitCode == 0
	})
	r.failCommit(guardedJob, client.ErrConflict)
	rerun := w.mount(0, "cp input output")
	expectedfailure.Run(t, "conflict-without-its-generation-leaves-a-key-unused", `^the commit was accepted`, func() error {
		_, err := rerun.client.Commit(t.Context(), rerun.Path, guardedJob)
		if err == nil {
			return errors.New("the commit was accepted, although a conflict had used its request ID")
		}
		requireCode(t, err, client.ErrConflict)
		return nil
	})
}
