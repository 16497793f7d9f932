package fault

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/expectedfailure"
	"github.com/quillfern/snapws/test/testcluster"
)

// This file has the expected failures that need a disk which can lose power.

// The run outlives its executor, as during an orderly shutdown, and its file reaches the disk.
func TestCleanRebootRefusesAFileThatOutlivedTheExecutor(t *testing.T) {
	f := newDiskFixture(t, testcluster.Copy, "ext4")
	path := f.mountOnDisk("run")
	_, err := f.commit(path)
	require.NoError(t, err)
	f.executor.Kill()
	f.runScript(path, ": >edited; sync -f .")
	f.reboot()
	expectedfailure.Run(t, "check-for-torn-files-refuses-too-much", `^base_damaged: "edited" may be incomplete`, func() error {
		if _, err := f.commit(path); err != nil {
			return fmt.Errorf("%w: %w", client.GetCode(err), err)
		}
		return nil
	})
}

// On a slow machine the background flush can precede the power loss, so the test has several attempts.
func TestNewCopyCannotCommitASyncedFileAfterAPowerLoss(t *testing.T) {
	const maxAttemptCount = 10
	f := newDiskFixture(t, testcluster.Copy, "ext4")
	expectedfailure.Run(t, "new-copy-cannot-commit-after-a-power-loss", `^base_damaged: .*did not reach the disk`, func() error {
		for attempt := range maxAttemptCount {
			path := f.mountOnDisk(fmt.Sprint("run-", attempt))
			f.runScript(path, fmt.Sprintf("echo work >result-%[1]d; sync result-%[1]d .", attempt))
			f.cutPower()
			f.reboot()
			if _, err := f.commit(path); err != nil {
				return fmt.Errorf("%w: %w", client.GetCode(err), err)
			}
		}
		return nil
	})
}
