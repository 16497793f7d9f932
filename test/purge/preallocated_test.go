//go:build integration

package purge

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/testcluster"
)

func TestKillDuringTheErasureUnderAPreallocatedFileLosesNothing(t *testing.T) {
	const fileBytes, sizeLimit = 12 << 20, 16 << 20
	f := startFixture(t, testcluster.Config{Backend: testcluster.Overlay})
	executor := f.Executors[0]
	f.Create("ws", "")
	f.Create("other", "")
	live := f.Mount(executor, "other", client.MountOptions{SizeLimit: sizeLimit})
	marker, content := f.newSecret()
	writer := f.Mount(executor, "ws", client.MountOptions{})
	f.writeFiles(writer.Path, map[string]string{"secret": strings.Repeat(content, 2*fileBytes/len(content))})
	f.writeFiles(writer.Path, map[string]string{"secret": ""})
	f.writeFiles(live.Path, map[string]string{"first": "first"})
	file, err := os.Create(filepath.Join(live.Path, "table"))
	require.NoError(t, err)
	defer file.Close()
	// The sync frees the secret's blocks.
	require.NoError(t, errors.Join(unix.Syncfs(int(file.Fd())), unix.Fallocate(int(file.Fd()), 0, 0, fileBytes)))
	expected := make([]byte, fileBytes)
	writeRow := func(offset int) {
		row := expected[offset:][:copy(expected[offset:], f.newRandomText(5000))]
		_, err := file.WriteAt(row, int64(offset))
		require.NoError(t, errors.Join(err, file.Sync()))
	}
	writeRow(0)
	// Wherever Btrfs has put the file, the block under this hole makes the erasure replace its extent.
	require.NoError(t, unix.Fallocate(int(file.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, 0, 4096))
	clear(expected[:4096])
	f.unmount(executor, writer)
	require.NotEmpty(t, findMarkers(t, []*node{executor}, marker))

	executor.CrashAt("pool.range-replaced")
	f.runPurge("delete", "ws", "--purge")
	executor.WaitForCrash()
	writeRow(100)
	writeRow(fileBytes / 2)
	executor.Start()
	executor.WaitReady()
	f.waitForRemaining(nil, "delete", "ws", "--purge")
	require.Empty(t, findMarkers(t, f.ListNodes(), marker))

	// The old extent no longer counts, and the limit holds again.
	require.NoError(t, file.Close())
	f.writeFiles(live.Path, map[string]string{"fits": strings.Repeat("x", 2<<20)})
	require.ErrorIs(t, os.WriteFile(filepath.Join(live.Path, "excess"), make([]byte, 3<<20), 0o644), unix.EDQUOT)
	require.NoError(t, os.Remove(filepath.Join(live.Path, "excess")))
	_, err = executor.Client.Commit(t.Context(), live.Path, client.CommitOptions{})
	require.NoError(t, err)
	actual, err := os.ReadFile(filepath.Join(f.Mount(f.Executors[1], "other", client.MountOptions{}).Path, "table"))
	require.NoError(t, err)
	require.True(t, bytes.Equal(expected, actual))
}
