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

func TestRenameConfirmsATornFileThatRecoveryCannotScan(t *testing.T) {
	f := newDiskFixture(t, testcluster.Copy, "ext4")
	path := f.mountOnDisk("run")
	// Recovery's scan omits a path of over 4,095 bytes.
	const setHalfPath = `half=$(printf '%0250d/' $(seq 9)); `
	f.runScript(path, setHalfPath+`mkdir -p deep/$half inner/$half; : >inner/$half/torn; mv inner deep/$half; sync -f .`)
	f.cutPower()
	f.reboot()
	_, err := f.commit(path) // It waits for the recovery.
	require.Error(t, err)
	f.runScript(path, setHalfPath+"mv deep/$half/inner .; mv inner/$half/torn .; rm -r deep inner")
	expectedfailure.Run(t, "failed-scan-leaves-torn-files-unmarked", `^the head has a torn file with the content ""$`, func() error {
		_, err := f.commit(path)
		if errors.Is(err, client.ErrBaseDamaged) {
			return nil
		}
		require.NoError(t, err)
		return fmt.Errorf("the head has a torn file with the content %q", f.runScript(f.mountHead(), "cat torn"))
	})
}
