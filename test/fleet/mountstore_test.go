// Package fleet_test checks executors as a platform runs them: with its certificates, its memory limits and its disks.
package fleet_test

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/testcluster"
)

// flipNewestFile flips one bit in the newest file that matches pattern. getOffset is given its length without trailing zeros.
func flipNewestFile(t *testing.T, pattern string, getOffset func(length int) int) {
	paths, err := filepath.Glob(pattern)
	require.NoError(t, err)
	for _, path := range slices.Backward(paths) {
		data, err := os.ReadFile(path)
		require.NoError(t, err)
		if length := len(bytes.TrimRight(data, "\x00")); length > 20 { // A kill can leave a new file empty.
			data[getOffset(length)] ^= 4
			require.NoError(t, os.WriteFile(path, data, 0))
			return
		}
	}
	require.FailNow(t, "no file has content", pattern)
}

func TestMountsSurviveAFlippedBitInTheMountStore(t *testing.T) {
	t.Parallel()
	testcluster.RunOnEachBackend(t, func(t *testing.T, backend string) {
		t.Parallel()
		cluster := testcluster.Start(t, testcluster.Config{StorageCount: 1, ExecutorCount: 1, Backend: backend})
		executor := cluster.Executors[0]
		cluster.Create("notes", "")
		mounts := []client.Mount{cluster.Mount(executor, "notes", client.MountOptions{})}
		executor.Restart() // It moves the log's rows into a table.
		for index, damage := range []struct {
			pattern   string
			getOffset func(length int) int
		}{
			{"*.sst", func(int) int { return 10 }},
			{"*.log", func(length int) int { return length - 10 }},
			{"MANIFEST-*", func(length int) int { return length - 10 }},
		} {
			mounts = append(mounts, cluster.Mount(executor, "notes", client.MountOptions{}))
			executor.Kill()
			flipNewestFile(t, filepath.Join(executor.DataDirectory, "state", damage.pattern), damage.getOffset)
			executor.Restart()
			for _, mount := range mounts {
				// The second commit of a path conflicts unless the store has kept the first.
				require.NoError(t, os.WriteFile(filepath.Join(mount.Path, mount.ID), make([]byte, index+1), 0o644))
				_, err := executor.Client.Commit(t.Context(), mount.Path, client.CommitOptions{})
				require.NoError(t, err, damage.pattern)
			}
		}
		for _, mount := range mounts {
			require.NoError(t, executor.Client.Unmount(t.Context(), mount.Path, client.UnmountOptions{}))
		}
	})
}
