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

// The second script syncs a state that a power loss can leave of an unsynced write of 20,000 bytes "n" over 10,000 bytes "o".
func TestTornFileIsCommittedAfterAnExtension(t *testing.T) {
	f := newDiskFixture(t, testcluster.Copy, "ext4")
	path := f.mountOnDisk("run")
	f.runScript(path, `head -c 10000 /dev/zero | tr '\0' o >edited`)
	_, err := f.commit(path)
	require.NoError(t, err)
	f.runScript(path, `head -c 15904 /dev/zero | tr '\0' n | dd of=edited bs=4096 seek=1 conv=notrunc status=none; sync -f .`)
	f.cutPower()
	f.reboot()
	expectedfailure.Run(t, "torn-uncommitted-edit-is-committed", `^the head has a torn file with runs of the bytes "on"$`, func() error {
		_, err := f.commit(path)
		if errors.Is(err, client.ErrBaseDamaged) {
			return nil
		}
		require.NoError(t, err)
		return fmt.Errorf("the head has a torn file with runs of the bytes %q", f.runScript(f.mountHead(), "tr -s on <edited"))
	})
}
