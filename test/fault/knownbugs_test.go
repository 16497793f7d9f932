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
	expectedfailure.Run(t, "check-for-torn-files-refuses-too-much", `^base_damaged: .* is fenced`, func() error {
		if _, err := f.commit(path); err != nil {
			return fmt.Errorf("%w: %w", client.GetCode(err), err)
		}
		return nil
	})
}
