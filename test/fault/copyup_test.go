package fault

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/test/testcluster"
)

// Any journal commit before the power loss keeps the write, as after another program's sync, so the case has several rounds.
func TestFdatasyncAfterACopyUpSurvivesAPowerLoss(t *testing.T) {
	const roundCount = 5
	for _, variant := range []string{testcluster.Overlay, unlimitedOverlay} {
		t.Run(variant, func(t *testing.T) {
			f := newDiskFixture(t, variant, "ext4")
			for round := range roundCount {
				path := filepath.Join(f.mountOnDisk(fmt.Sprint("run", round)), "edited")
				f.executor.Kill()
				f.disk.syncFiles()
				file, err := os.OpenFile(path, os.O_WRONLY, 0)
				require.NoError(t, err)
				_, err = file.WriteString("new")
				require.NoError(t, err)
				require.NoError(t, unix.Fdatasync(int(file.Fd())))
				require.NoError(t, file.Close())
				f.cutPower()
				f.reboot()
				content, err := os.ReadFile(path)
				require.NoError(t, err)
				require.Equal(t, "new\n", string(content))
			}
		})
	}
}
