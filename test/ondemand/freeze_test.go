//go:build integration

package ondemand

import (
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/internal/dev/bench/tree"
	"github.com/quillfern/snapws/internal/executor/cgroup"
	"github.com/quillfern/snapws/test/testcluster"
)

func TestRunThatWaitsForContentIsBusyAndNotLeftFrozen(t *testing.T) {
	forEachAttachmentWithConfig(t, onlyOnDemand, newSmallConfig(), smallSpec, func(f *fixture) {
		for _, version := range []int{2, 1} {
			group, uncached := testcluster.NewCgroup(f, version), fmt.Sprint("version-", version)
			f.Create(uncached, f.source)
			mount := f.Mount(f.executor, uncached, client.MountOptions{Cgroup: group.Path, Lazy: f.onDemand.Lazy})
			f.forEachStorageNode((*testcluster.Node).Pause)
			marker := f.NewPath()
			reader := exec.Command("sh", "-c", `cmp "$0/$2" "$1/$2" && touch "$3"`, mount.Path, f.source, f.getLargePath(0), marker)
			group.StartProcess(reader)
			testcluster.WaitUntil(f, "the reader waits", func() bool {
				children, _ := os.ReadFile(fmt.Sprintf("/proc/%[1]d/task/%[1]d/children", reader.Process.Pid))
				return isWaitingForRead(string(children), mount.Path)
			})
			require.ErrorIs(f, f.commitFile(mount, client.CommitOptions{AllowOpenFiles: true}), client.ErrBusy)
			require.False(f, group.IsFrozen())
			f.forEachStorageNode((*testcluster.Node).Resume)
			testcluster.WaitUntil(f, "the reader has finished", func() bool { _, err := os.Stat(marker); return err == nil })
			require.NoError(f, f.commitFile(mount, client.CommitOptions{AllowOpenFiles: true}))
		}
	})
}

// isWaitingForRead reports whether a process is blocked in read(2) on a file in directory.
func isWaitingForRead(processID, directory string) bool {
	var number, pid, descriptor int
	_, _ = fmt.Sscan(processID, &pid) // Without one, the file is missing.
	call, _ := os.ReadFile(fmt.Sprintf("/proc/%d/syscall", pid))
	if _, err := fmt.Sscanf(string(call), "%d 0x%x", &number, &descriptor); err != nil || number != unix.SYS_READ {
		return false
	}
	path, _ := os.Readlink(fmt.Sprintf("/proc/%d/fd/%d", pid, descriptor))
	return strings.HasPrefix(path, directory+"/")
}

func TestLiveRebaseOfAnIncompleteMountFetchesWhatItChanges(t *testing.T) {
	forEachAttachmentWithConfig(t, onlyOnDemand, newSmallConfig(), smallSpec, func(f *fixture) {
		mount := f.Mount(f.executor, workspace, client.MountOptions{Cgroup: testcluster.NewCgroup(f, cgroup.AnyVersion).Path, Lazy: f.onDemand.Lazy})
		other := f.Mount(f.Executors[0], workspace, client.MountOptions{Complete: true})
		script := `cd "$0" && head -c 5000000 /dev/urandom >new && echo end >>"$1" && touch "$2" && rm "$3"`
		testcluster.RunTool(f, "sh", "-c", script, other.Path, f.getLargePath(0), f.getLargePath(1), f.getLargePath(2))
		_, err := f.Executors[0].Client.Commit(f.Context(), other.Path, client.CommitOptions{})
		require.NoError(f, err)
		_, err = f.executor.Client.Rebase(f.Context(), mount.Path, client.RebaseOptions{Live: true})
		require.NoError(f, err)
		require.False(f, f.describe(mount).Complete)
		f.executor.Restart()
		require.NoError(f, tree.Compare(other.Path, mount.Path))
		require.NoError(f, f.commitFile(mount, client.CommitOptions{}))
	})
}
