package fault

import (
	"fmt"
	"testing"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/expectedfailure"
	"github.com/quillfern/snapws/test/testcluster"
)

// TestCleanRebootLeavesEveryFileCommittable has the same steps without an earlier release.
func TestUpgradeAfterACleanRebootRefusesAnEmptyFile(t *testing.T) {
	const releaseCommit = "9f07e9e"
	f := newDiskFixture(t, testcluster.Copy, "ext4")
	currentBinary := f.executor.Argv[0]
	f.executor.Wipe()
	f.executor.Argv[0] = testcluster.BuildCommit(t, releaseCommit)
	f.executor.Restart()
	path := f.mountOnDisk("run")
	f.runScript(path, ": >empty; sync -f .")
	f.executor.Stop()
	f.executor.Argv[0] = currentBinary
	f.reboot()
	expectedfailure.Run(t, "upgrade-after-a-clean-reboot-refuses-empty-files", `^base_damaged: "empty" may be incomplete`, func() error {
		if _, err := f.commit(path); err != nil {
			return fmt.Errorf("%w: %w", client.GetCode(err), err)
		}
		return nil
	})
}
