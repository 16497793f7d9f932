package purge

import (
	"fmt"
	"testing"

	"github.com/quillfern/snapws/test/expectedfailure"
	"github.com/quillfern/snapws/test/testcluster"
)

func TestWorkspaceWhoseCreationWasLostCannotBePurged(t *testing.T) {
	f := startFixture(t, testcluster.Config{})
	executor := f.Executors[0]
	marker, content := f.newSecret()
	f.stopSurvivor()
	f.Create("ws", "")
	f.commitFiles(executor, "ws", "", map[string]string{"secret": content})
	f.requireFiles(executor, "ws", map[string]string{"secret": content})
	f.DeclareLost()
	expectedfailure.Run(t, "lost-workspace-cannot-be-purged", `(?s)^the cache has the content, and the purge exits 1: .*not_found`, func() error {
		output, exitCode := f.RunCLI(executor, "delete", "ws", "--purge", "--json")
		if exitCode == 0 || len(findMarkers(t, []*node{executor}, marker)) == 0 {
			return nil
		}
		return fmt.Errorf("the cache has the content, and the purge exits %d: %s", exitCode, output)
	})
}
