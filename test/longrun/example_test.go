//go:build integration

package longrun

import (
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/quillfern/snapws/internal/executor/cgroup"
	"github.com/quillfern/snapws/test/testcluster"
)

func TestAgentLoopExample(t *testing.T) {
	t.Parallel()
	if _, err := exec.LookPath("bwrap"); err != nil {
		t.Skip("this test needs bubblewrap")
	}
	runOnEachBackend(t, testcluster.Config{StorageCount: 1, ExecutorCount: 1}, func(t *testing.T, cluster *testcluster.Cluster, _ string) {
		runScript(t, cluster, cgroup.AnyVersion, `
			snapws create $WS
			rules=$(snapws config $WS --merge state.json=json --json)
			`+filepath.Join(testcluster.GetModuleRoot(t), "examples/shell/agent-loop.sh")+` $WS >notes
			equals "$(wc -l <notes) $(sort -u notes | wc -l)" "9 9"
			equals "$(snapws config $WS --json)" "$rules"
			snapws mount $WS m
			equals "$(ls m/work | xargs) $(cat m/work/* | wc -l)" "ada.txt ben.txt cy.txt 9"
			# The agent that committed last has seen more than its own notes.
			awk '$4 >= $2 { found = 1 } END { exit !found }' m/work/*`)
	})
}
