package writeback

import (
	"fmt"
	"testing"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/expectedfailure"
	"github.com/quillfern/snapws/test/testcluster"
)

func TestRecreatedDirectoryAcceptsAStaleAddition(t *testing.T) {
	runOnEachBackend(t, func(t *testing.T, cluster *testcluster.Cluster) {
		for name, selectRecreator := range map[string]func(*workspace, *run) *run{
			"by the mount that created it": func(_ *workspace, deleter *run) *run { return deleter },
			"after a rebase":               func(_ *workspace, deleter *run) *run { deleter.rebase(client.RebaseOptions{}); return deleter },
			"by another mount":             func(w *workspace, _ *run) *run { return w.mount(0, "true") },
		} {
			t.Run(name, func(t *testing.T) {
				w := newWorkspace(t, cluster, "echo 0 >unrelated")
				deleter := w.mount(0, "mkdir job; echo 1 >job/input")
				deleter.commit(plain)
				stale := w.mount(1, "cp job/input job/result")
				deleter.execute("rm -r job").commit(plain)
				selectRecreator(w, deleter).execute("mkdir job; echo 2 >job/input").commit(plain)
				stale.failCommit(client.CommitOptions{RequireUnchanged: []string{"job/input"}}, client.ErrConflict)
				expectedfailure.Run(t, "recreated-directory-accepts-a-stale-addition", `^the stale addition was accepted: .*job/result`, func() error {
					if _, err := stale.client.Commit(t.Context(), stale.Path, plain); err != nil {
						requireCode(t, err, client.ErrConflict)
						return nil
					}
					return fmt.Errorf("the stale addition was accepted: %q", w.readHead())
				})
			})
		}
	})
}
