package fault

import (
	"errors"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/expectedfailure"
	"github.com/quillfern/snapws/test/testcluster"
)

func TestChmodConfirmsATornFileAfterAFailedScan(t *testing.T) {
	f := newDiskFixture(t, testcluster.Copy, "ext4")
	path := f.mountOnDisk("run")
	// A path of over 4,095 bytes fails recovery's scan.
	f.runScript(path, `: >torn; mkdir -p deep/$(printf '%0250d/' $(seq 17)); sync -f .`)
	f.cutPower()
	f.reboot()
	_, err := f.commit(path) // It waits for the recovery.
	require.Error(t, err)
	f.runScript(path, "rm -r deep; chmod 600 torn")
	expectedfailure.Run(t, "failed-scan-leaves-torn-files-unmarked", `^the head has a torn file with the content ""$`, func() error {
		_, err := f.commit(path)
		if errors.Is(err, client.ErrBaseDamaged) {
			return nil
		}
		require.NoError(t, err)
		return fmt.Errorf("the head has a torn file with the content %q", f.runScript(f.mountHead(), "cat torn"))
	})
}
