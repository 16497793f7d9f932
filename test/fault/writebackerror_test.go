package fault

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/internal/platform/pidfile"
	"github.com/quillfern/snapws/test/testcluster"
)

// listOpenImages returns the paths of the executor's descriptors of unlinked files in the directory of its overlay backend.
func (f *diskFixture) listOpenImages() (paths []string) {
	processID, err := pidfile.GetHolder(f.executor.PIDFile)
	require.NoError(f.t, err)
	links, err := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", processID))
	require.NoError(f.t, err)
	for _, link := range links {
		if target, _ := os.Readlink(link); strings.Contains(target, "/mounts/overlay/#") {
			paths = append(paths, link)
		}
	}
	return paths
}

func TestMountOfAnUnwrittenImageCannotCommit(t *testing.T) {
	for name, endExecutor := range map[string]func(*node){"running": nil, "stopped": (*node).Stop, "killed": (*node).Kill} {
		t.Run(name, func(t *testing.T) { testUnwrittenImage(t, endExecutor) })
	}
}

func testUnwrittenImage(t *testing.T, endExecutor func(*node)) {
	f := newDiskFixture(t, testcluster.Overlay, "ext4")
	thin := f.attachThinDisk()
	point := f.executor.BlockAt("overlay.write-images")
	mount := f.Mount(f.executor, "ws", client.MountOptions{Complete: true})
	images := f.listOpenImages()
	require.NotEmpty(t, images)
	for _, image := range images { // The sync gives each page a block, and the first page is then dirty again.
		f.runScript("/", fmt.Sprintf("sync %[1]s; dd if=%[1]s of=%[1]s bs=4096 count=1 conv=notrunc status=none", image))
	}
	f.failWriteback(thin, images, images...)
	point.Disable()
	if endExecutor != nil {
		endExecutor(f.executor)
		f.executor.Restart()
	}
	f.runScript(mount.Path, "touch result")
	for range 2 {
		_, err := f.commit(mount.Path)
		require.ErrorIs(t, err, client.ErrBaseDamaged)
		require.ErrorContains(t, err, "an image of its base")
		next := f.Mount(f.executor, "ws", client.MountOptions{})
		f.runScript(next.Path, "grep -q old kept/file; echo new >>edited")
		requireCommit(t, f.executor, next)
		require.NoError(t, f.executor.Client.Unmount(t.Context(), next.Path, client.UnmountOptions{}))
		f.executor.Kill()
		f.executor.Restart()
	}
}

// The disk has other bytes than the page cache, and no descriptor has an error left to report, as after a failed writeback and a kill.
func TestSegmentIsVerifiedOnDiskAfterAKill(t *testing.T) {
	f := newDiskFixture(t, testcluster.Overlay, "ext4")
	source, content := f.NewDirectory(), make([]byte, 1<<20)
	rand.Read(content)
	require.NoError(t, os.WriteFile(source+"/file", content, 0o644))
	_, err := f.Executors[1].Client.Create(t.Context(), "large", client.CreateOptions{From: source})
	require.NoError(t, err)
	earlier := f.Mount(f.executor, "large", client.MountOptions{Complete: true})
	require.NoError(t, f.executor.Client.Unmount(t.Context(), earlier.Path, client.UnmountOptions{}))
	f.executor.Kill()
	f.disk.syncFiles()
	segments, err := filepath.Glob(f.executor.DataDirectory + "/cache/*/*.segment")
	require.NoError(t, err)
	f.runScript("/", "cat "+strings.Join(segments, " ")+" >/dev/null")
	punchBlocks(t, f.disk, segments...)
	f.executor.Restart()
	mount := f.Mount(f.executor, "large", client.MountOptions{Complete: true})
	for _, path := range segments {
		if file, err := os.Open(path); err == nil { // The executor deletes a damaged one.
			require.NoError(t, errors.Join(unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED), file.Close()))
		}
	}
	actual, err := os.ReadFile(mount.Path + "/file")
	require.NoError(t, err)
	require.True(t, bytes.Equal(content, actual))
}

func TestExecutorStartsAfterAnUnreportedWritebackError(t *testing.T) {
	f := newDiskFixture(t, testcluster.Overlay, "ext4")
	thin := f.attachThinDisk()
	f.executor.Stop()
	f.runScript(thin.mountPoint, "fallocate --length=1M lost; yes | head -c 1M | dd of=lost conv=notrunc status=none")
	f.failWriteback(thin, []string{thin.mountPoint + "/lost"}, thin.mountPoint+"/lost")
	f.executor.Restart()
	require.Equal(t, testcluster.Overlay, f.Mount(f.executor, "ws", client.MountOptions{}).Backend)
}
