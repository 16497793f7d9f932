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
	f := newDiskFixtureWithBinary(t, testcluster.Copy, "ext4", testcluster.BuildCommit(t, releaseCommit))
	path := f.mountOnDisk("run")
	f.runScript(path, ": >empty; sync -f .")
	f.executor.Stop()
	f.Upgrade(f.Storage[0])
	f.executor.Argv[0] = f.Storage[0].Argv[0]
	f.reboot()
	expectedfailure.Run(t, "upgrade-after-a-clean-reboot-refuses-empty-files", `^base_damaged: .* is fenced`, func() error {
		if _, err := f.commit(path); err != nil {
			return fmt.Errorf("%w: %w", client.GetCode(err), err)
		}
		return nil
	})
}
