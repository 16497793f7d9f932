//go:build integration

package warmrun

import (
	"os"
	"path/filepath"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/client"
)

func TestMountsBeyondTheDescriptorLimitAreRetryable(t *testing.T) {
	const descriptorLimit, descriptorsPerMount = 400, 4
	f := startFixture(t, 1)
	f.editFile()
	descriptors, err := os.ReadDir("/proc/" + strconv.Itoa(f.getProcessID()) + "/fd")
	require.NoError(t, err)
	require.NoError(t, unix.Prlimit(f.getProcessID(), unix.RLIMIT_NOFILE, &unix.Rlimit{Cur: descriptorLimit, Max: descriptorLimit}, nil))
	var paths []string
	for err == nil {
		paths = append(paths, f.NewPath())
		_, err = f.executor.Client.Mount(t.Context(), "ws", paths[len(paths)-1], client.MountOptions{})
	}
	require.ErrorIs(t, err, client.ErrBusy)
	require.ErrorContains(t, err, "RLIMIT_NOFILE")
	require.Greater(t, len(paths), (descriptorLimit*3/4-len(descriptors))/(descriptorsPerMount+1))

	require.NoError(t, os.WriteFile(filepath.Join(paths[0], "new"), []byte("work"), 0o644))
	_, err = f.executor.Client.Commit(t.Context(), paths[0], client.CommitOptions{})
	require.NoError(t, err)
	for _, path := range paths[:10] {
		require.NoError(t, f.executor.Client.Unmount(t.Context(), path, client.UnmountOptions{}))
	}
	f.editFile()
}
