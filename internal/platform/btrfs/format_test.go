package btrfs

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFormattedImagesPassTheCheckerAndDiffer(t *testing.T) {
	if _, err := exec.LookPath("btrfs"); err != nil {
		t.Skip(err)
	}
	var uuids []string
	for _, size := range []int64{MinFormatBytes, MinResizeBytes - 16<<20} {
		image, err := os.Create(filepath.Join(t.TempDir(), "image"))
		require.NoError(t, err)
		require.NoError(t, image.Truncate(size))
		require.NoError(t, Format(image))
		require.NoError(t, image.Close())
		output, err := exec.Command("btrfs", "check", "--force", image.Name()).CombinedOutput() // The flag skips the search of the machine's mounts.
		require.NoError(t, err, "%s", output)
		uuids = append(uuids, regexp.MustCompile(`UUID: \S+`).FindString(string(output)))
		output, err = exec.Command("btrfs", "inspect-internal", "dump-tree", "-t", "chunk", image.Name()).CombinedOutput()
		require.NoError(t, err, "%s", output)
		require.Contains(t, string(output), fmt.Sprint("total_bytes ", size))
	}
	require.NotEqual(t, uuids[0], uuids[1])
}
