package fault

import (
	"errors"
	"fmt"
	"path/filepath"
	"strings"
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

func TestFailedAppendConfirmsATornFile(t *testing.T) {
	f := newDiskFixture(t, testcluster.Overlay, "ext4")
	mount, err := f.executor.Client.Mount(t.Context(), "ws", filepath.Join(f.disk.mountPoint, "run"), client.MountOptions{SizeLimit: 32 << 20})
	require.NoError(t, err)
	f.runScript(mount.Path, "seq 9999 | head -c 8192 >torn; sync -f .")
	f.cutPower()
	f.reboot()
	_, err = f.commit(mount.Path)
	require.ErrorIs(t, err, client.ErrBaseDamaged)
	output := f.runScript(mount.Path, "for name in filler filler torn; do LC_ALL=C cat /dev/zero 2>&1 >>$name || sync -f .; done; rm filler")
	require.Equal(t, 3, strings.Count(output, "No space left"), output)
	expectedfailure.Run(t, "failed-append-confirms-a-torn-file", `^the torn file was committed$`, func() error {
		_, err := f.commit(mount.Path)
		if errors.Is(err, client.ErrBaseDamaged) {
			return nil
		}
		require.NoError(t, err)
		return errors.New("the torn file was committed")
	})
}

// The second chmod repeats until the file system's clock has advanced.
func TestChmodUndoesTheConfirmationOfAnOverwrittenFile(t *testing.T) {
	f := newDiskFixture(t, testcluster.Copy, "ext4")
	path := f.mountOnDisk("run")
	f.runScript(path, "seq 9999 | head -c 8192 >torn; sync -f .")
	f.cutPower()
	f.reboot()
	_, err := f.commit(path)
	require.ErrorIs(t, err, client.ErrBaseDamaged)
	f.runScript(path, `echo x | dd of=torn conv=notrunc status=none; touch -a torn; chmod +x torn; `+
		`while [ "$(stat -c %x torn)" = "$(stat -c %z torn)" ]; do chmod +x torn; done`)
	expectedfailure.Run(t, "confirmation-after-a-write-is-lost", `"torn" may be incomplete`, func() error {
		_, err := f.commit(path)
		return err
	})
}

func TestAppendAndCopiedTimesConfirmATornFile(t *testing.T) {
	f := newDiskFixture(t, testcluster.Copy, "ext4")
	path := f.mountOnDisk("run")
	f.runScript(path, "seq 9999 | head -c 8192 >torn; sync -f .")
	f.cutPower()
	f.reboot()
	_, err := f.commit(path)
	require.ErrorIs(t, err, client.ErrBaseDamaged)
	f.runScript(path, defineWait+"wait_for_tick; echo 1 >reference; wait_for_tick; touch -a reference; wait_for_tick; echo a >>torn; touch -r reference torn")
	expectedfailure.Run(t, "copied-times-confirm-a-torn-file", `^the torn file was committed$`, func() error {
		_, err := f.commit(path)
		if errors.Is(err, client.ErrBaseDamaged) {
			return nil
		}
		require.NoError(t, err)
		return errors.New("the torn file was committed")
	})
}
