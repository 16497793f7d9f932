package fault

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
)

func TestAcknowledgedMountSurvivesAPowerLoss(t *testing.T) {
	runOnEachDisk(t, func(f *diskFixture) {
		for name, options := range map[string]client.MountOptions{"writable": {}, "read-only": {ReadOnly: true}} {
			mount, err := f.executor.Client.Mount(f.t.Context(), "ws", filepath.Join(f.disk.mountPoint, name), options)
			require.NoError(f.t, err)
			f.cutPower()
			f.reboot()
			_, err = f.executor.Client.GetStatus(f.t.Context(), mount.Path)
			require.NoError(f.t, err, name)
			require.Contains(f.t, f.runScript(mount.Path, "cat kept/file"), "old")
		}
	})
}
