//go:build integration

package longrun

import (
	"os/exec"
	"testing"

	"github.com/quillfern/snapws/internal/executor/cgroup"
	"github.com/quillfern/snapws/test/testcluster"
)

func TestLiveRebaseOfAnAppendOnlyFileChangesNothing(t *testing.T) {
	testcluster.RequirePrivilege(t)
	if output, err := exec.Command("sh", "-ec", `chattr +a "$0"; chattr -a "$0"`, t.TempDir()).CombinedOutput(); err != nil {
		t.Skipf("cannot make a file append-only: %s", output)
	}
	runOnEachBackend(t, testcluster.Config{StorageCount: 1, ExecutorCount: 1}, func(t *testing.T, cluster *testcluster.Cluster, _ string) {
		runScript(t, cluster, cgroup.AnyVersion, `
			snapws create "$WS"
			upstream 'echo old | tee a log z'
			snapws mount "$WS" m --cgroup "$CGROUP"
			upstream 'echo new | tee a log z'
			touch -r m/log m/log
			chattr +a m/log
			trap 'chattr -a m/log' EXIT
			fails permission_denied snapws rebase m --live
			equals "$(cat m/a m/log m/z | xargs)" "old old old"
			chattr -a m/log
			snapws rebase m --live
			equals "$(cat m/a m/log m/z | xargs)" "new new new"`)
	})
}
