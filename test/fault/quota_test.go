package fault

import (
	"fmt"
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/testcluster"
)

// statfs does not show the quota of a Btrfs subvolume, which is below the mount's size limit here.
func TestRunUnderABtrfsQuotaLosesNoAcceptedWrite(t *testing.T) {
	f := newDiskFixture(t, testcluster.Overlay, "btrfs")
	f.executor.Stop()
	if output, err := exec.Command("btrfs", "quota", "enable", f.disk.mountPoint).CombinedOutput(); err != nil {
		t.Skipf("%v: %s", err, output)
	}
	f.runScript(f.disk.mountPoint, fmt.Sprintf("btrfs subvolume create limited; mv %q limited/data; btrfs quota rescan -w .; btrfs qgroup limit 160M limited",
		f.executor.DataDirectory))
	f.executor.DataDirectory = f.disk.mountPoint + "/limited/data"
	f.executor.SetFlag("--data-dir", f.executor.DataDirectory)
	f.executor.Restart()
	filling, other := f.Mount(f.executor, "ws", client.MountOptions{SizeLimit: 250 << 20}), f.Mount(f.executor, "ws", client.MountOptions{})
	require.NoError(t, os.WriteFile(other.Path+"/note", fillBlock, 0o644))
	byteCount := fillFile(t, filling.Path+"/large")
	require.Greater(t, byteCount, int64(8<<20))
	requireFilled(t, filling.Path+"/large", byteCount)
	requireCommit(t, f.executor, other)
	requireCommit(t, f.executor, filling)
}
