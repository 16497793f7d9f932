//go:build integration

package knownbugs

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/internal/platform/pidfile"
	"github.com/quillfern/snapws/test/testcluster"
)

func TestImportSeparatesFilesWithOneInodeNumber(t *testing.T) {
	testcluster.RequirePrivilege(t)
	f := startFixture(t, testcluster.Config{Backend: testcluster.Copy})
	source := f.mountSource(func(root *fs.Inode) {
		addFile(root, "config.txt", "first", fs.StableAttr{Ino: 7, Gen: 1})
		addFile(addDirectory(root, "config", nil), "local", "other", fs.StableAttr{Ino: 7, Gen: 2})
	})
	f.Create("ws", source)
	require.Equal(t, "first", f.readHeadFile("ws", "config.txt"))
	require.Equal(t, "other", f.readHeadFile("ws", "config/local"))
}

func TestImportRepeatsAnInterruptedCall(t *testing.T) {
	testcluster.RequirePrivilege(t)
	f := startFixture(t, testcluster.Config{Backend: testcluster.Copy})
	var wasInterrupted atomic.Bool
	source := f.mountSource(func(root *fs.Inode) {
		addDirectory(root, "directory", func() syscall.Errno {
			if wasInterrupted.Swap(true) {
				return fs.OK
			}
			return syscall.EINTR
		})
	})
	f.Create("ws", source)
}

func TestImportThroughFUSEEqualsADirectOne(t *testing.T) {
	testcluster.RequirePrivilege(t)
	f := startFixture(t, testcluster.Config{Backend: testcluster.Copy})
	f.Create("other", "")
	source, mount := f.NewDirectory(), f.mountWorkspace("other")
	require.NoError(t, os.Symlink(source, filepath.Join(mount, "link")))
	output, err := exec.Command("sh", "-ec", `cd "$0"; head -c 9000000 /dev/urandom >large; echo 1 >"$(printf 'name\377')"; touch empty; ln -s "$1" mount
		git init -q; git add .; mkfifo fifo; mkdir directory`, source, mount).CombinedOutput()
	require.NoError(t, err, "%s", output)
	root, err := fs.NewLoopbackRoot(source)
	require.NoError(t, err)
	mirror := f.mountFUSE(f.NewDirectory(), root, nil)

	expected, err := f.client.Create(t.Context(), "direct", client.CreateOptions{From: source})
	require.NoError(t, err)
	actual, err := f.client.Create(t.Context(), "mirrored", client.CreateOptions{From: mirror})
	require.NoError(t, err)
	require.NotEmpty(t, expected.Skipped)
	require.Equal(t, expected.Skipped, actual.Skipped)
	for workspace, directory := range map[string]string{"direct": mirror, "mirrored": source} {
		comparison, err := f.client.CompareSource(t.Context(), workspace, directory)
		require.NoError(t, err)
		require.Empty(t, comparison.DifferentPath)
	}
	for _, path := range []string{"missing", "large", "mount/link"} {
		_, expectedErr := f.client.Create(t.Context(), "refused", client.CreateOptions{From: filepath.Join(source, path)})
		require.Error(t, expectedErr)
		_, err := f.client.Create(t.Context(), "refused", client.CreateOptions{From: filepath.Join(mirror, path)})
		require.ErrorIs(t, err, client.GetCode(expectedErr), path)
	}
	processID, err := pidfile.GetHolder(f.executor.PIDFile)
	require.NoError(t, err)
	testcluster.WaitUntil(t, "the executor has no child", func() bool {
		paths, _ := filepath.Glob("/proc/[0-9]*/status") // The pattern is valid.
		return !slices.ContainsFunc(paths, func(path string) bool {
			status, _ := os.ReadFile(path) // The process may have ended.
			return bytes.Contains(status, fmt.Appendf(nil, "\nPPid:\t%d\n", processID))
		})
	})
}
