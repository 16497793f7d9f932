package fault

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/test/testcluster"
)

func TestSavedGitIndexIsNoChangeAfterAPowerLoss(t *testing.T) {
	for _, variant := range []string{testcluster.Overlay, testcluster.Copy} {
		t.Run(variant, func(t *testing.T) {
			f := newDiskFixture(t, variant, "ext4")
			path := f.mountOnDisk("run")
			f.runScript(path, "git init -q; touch $(seq 200); git add .")
			_, err := f.commit(path)
			require.NoError(t, err)
			f.runScript(path, "sync -f .")
			f.cutPower()
			f.reboot()
			status, err := f.executor.Client.GetStatus(t.Context(), path)
			require.NoError(t, err)
			require.Empty(t, status.Changes)
			f.commitTornFiles(path)

			f.runScript(path, "dd if=/dev/zero of=.git/index bs=4096 seek=1 count=1 conv=notrunc status=none; sync -f .")
			f.cutPower()
			f.reboot()
			f.requireFenced(path)
		})
	}
}
