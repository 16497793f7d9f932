package knownbugs

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/expectedfailure"
	"github.com/quillfern/snapws/test/testcluster"
)

func TestExcludedFileAboveTheLimitBlocksUnmount(t *testing.T) {
	f := startFixture(t, testcluster.Config{Backend: testcluster.Copy})
	f.Create("ws", "")
	_, exitCode := f.RunCLI(f.executor, "config", "ws", "--exclude", "scratch/")
	require.Zero(t, exitCode)
	directory := f.mountWorkspace("ws")
	f.writeFile(directory, "scratch/sparse", "")
	require.NoError(t, os.Truncate(filepath.Join(directory, "scratch/sparse"), 200<<30))
	expectedfailure.Run(t, "cache-and-limit-refusals", `would have 2147483648\d\d bytes`, func() error {
		return f.client.Unmount(t.Context(), directory, client.UnmountOptions{})
	})
}
