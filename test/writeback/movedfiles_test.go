package writeback

import (
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/testcluster"
)

func TestMovedFilesDoNotCountAgainstTheSizeLimit(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Config{StorageCount: 1, ExecutorCount: 1, Backend: testcluster.Overlay})
	executor, source := cluster.Executors[0], cluster.NewDirectory()
	testcluster.RunTool(t, "sh", "-ec", `cd "$0"; head -c 3M /dev/urandom >moved; head -c 3M /dev/urandom >private`, source)
	cluster.Create("ws", source)
	mount := cluster.Mount(executor, "ws", client.MountOptions{SizeLimit: 1 << 20})
	testcluster.RunTool(t, "sh", "-ec", `cd "$0"; mv moved renamed; chmod 600 private`, mount.Path)
	for range 2 {
		_, err := executor.Client.Rebase(t.Context(), mount.Path, client.RebaseOptions{})
		require.NoError(t, err)
	}
	checkpoint, err := executor.Client.Checkpoint(t.Context(), mount.Path, client.CheckpointOptions{})
	require.NoError(t, err)
	resumed := cluster.Mount(executor, "ws", client.MountOptions{Checkpoint: checkpoint.ID, SizeLimit: 1 << 20})
	require.EqualValues(t, 1<<20, resumed.SizeLimit)
	executor.Kill()
	executor.Restart()
	for _, path := range []string{mount.Path, resumed.Path} {
		testcluster.RunTool(t, "cmp", source+"/moved", path+"/renamed")
		require.NoError(t, os.WriteFile(path+"/fits", make([]byte, 1<<19), 0o644))
		require.ErrorIs(t, os.WriteFile(path+"/beyond", make([]byte, 1<<20), 0o644), syscall.EDQUOT)
	}
}

func TestLinkedAndUpstreamDeletedFilesDoNotCountAgainstTheSizeLimit(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Config{StorageCount: 1, ExecutorCount: 1, Backend: testcluster.Overlay})
	executor, source := cluster.Executors[0], cluster.NewDirectory()
	testcluster.RunTool(t, "sh", "-ec", `cd "$0"; for name in moved linked; do head -c 3M /dev/urandom >$name; done; head -c 700K /dev/urandom >small`, source)
	cluster.Create("ws", source)
	mount := cluster.Mount(executor, "ws", client.MountOptions{SizeLimit: 1 << 20})
	testcluster.RunTool(t, "sh", "-ec", `cd "$0"; mv moved renamed; ln linked link; cat small >copied`, mount.Path)
	other := cluster.Mount(executor, "ws", client.MountOptions{})
	require.NoError(t, os.Remove(other.Path+"/moved"))
	_, err := executor.Client.Commit(t.Context(), other.Path, client.CommitOptions{})
	require.NoError(t, err)
	for range 2 {
		_, err := executor.Client.Rebase(t.Context(), mount.Path, client.RebaseOptions{Ours: []string{"moved"}})
		require.NoError(t, err)
		executor.Kill()
		executor.Restart()
	}
	checkpoint, err := executor.Client.Checkpoint(t.Context(), mount.Path, client.CheckpointOptions{})
	require.NoError(t, err)
	resumed := cluster.Mount(executor, "ws", client.MountOptions{Checkpoint: checkpoint.ID, SizeLimit: 1 << 20})
	for _, path := range []string{mount.Path, resumed.Path} {
		testcluster.RunTool(t, "cmp", source+"/moved", path+"/renamed")
		testcluster.RunTool(t, "cmp", source+"/linked", path+"/link")
		require.ErrorIs(t, os.WriteFile(path+"/beyond", make([]byte, 900<<10), 0o644), syscall.EDQUOT, "the copied file still counts")
	}
}

func TestHolesAndHardLinksSurviveARebaseAndAResume(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Config{StorageCount: 1, ExecutorCount: 1, Backend: testcluster.Overlay})
	w, options := newWorkspace(t, cluster, "head -c 3M /dev/urandom >base"), client.MountOptions{SizeLimit: 4 << 20}
	r := w.mountWith(0, options).execute(`mkdir d; head -c 2M /dev/urandom >new; ln new d/a; ln new d/b; for i in 1 2 3; do ln base base$i; done
		for i in $(seq 60); do echo $i | dd of=sparse bs=200K seek=$i conv=notrunc status=none; done; truncate -s 16M sparse; ln sparse d/sparse
		head -c 8K /dev/zero >zeros`)
	const listing = "sha256sum base* new sparse zeros d/*; stat -c %h new; test $(stat -c %b zeros) -ge 16"
	expected := runShell(t, r.Path, listing)
	w.change("echo 1 >other")
	r.rebase(client.RebaseOptions{})
	r.rebase(client.RebaseOptions{})
	options.Checkpoint = r.checkpoint()
	for _, r := range []*run{r, w.mountWith(0, options)} {
		require.Equal(t, expected, runShell(t, r.Path, listing))
		require.ErrorIs(t, os.WriteFile(r.Path+"/beyond", make([]byte, 3<<20), 0o644), syscall.EDQUOT)
	}
}

func TestMovedDirectoriesDoNotCountAgainstTheSizeLimit(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Config{StorageCount: 1, ExecutorCount: 1, Backend: testcluster.Overlay})
	w, options := newWorkspace(t, cluster, "mkdir packages; cd packages; seq 4000 | xargs mkdir"), client.MountOptions{SizeLimit: 1 << 20}
	r := w.mountWith(0, options).execute("mv packages vendor")
	w.change("echo 1 >other")
	r.rebase(client.RebaseOptions{})
	options.Checkpoint = r.checkpoint()
	for _, r := range []*run{r, w.mountWith(0, options)} {
		require.Equal(t, "4000\n", runShell(t, r.Path, "head -c 512K /dev/zero >fits; ls vendor | wc -l"))
	}
}

func TestFullMountCanBeRebasedAndResumed(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Config{StorageCount: 1, ExecutorCount: 1, Backend: testcluster.Overlay})
	w, options := newWorkspace(t, cluster, ""), client.MountOptions{SizeLimit: 256 << 10}
	r := w.mountWith(0, options).execute("for i in $(seq 5000); do mkdir directory$i 2>/dev/null || exit 0; done; exit 1")
	expected := runShell(t, r.Path, "ls -d directory*")
	w.change("echo 1 >other")
	r.rebase(client.RebaseOptions{})
	options.Checkpoint = r.checkpoint()
	for _, r := range []*run{r, w.mountWith(0, options)} {
		require.Equal(t, expected, runShell(t, r.Path, "ls -d directory*"))
	}
}

func TestLimitedMountAcceptsADirectWriteOfOneSector(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Config{StorageCount: 1, ExecutorCount: 1, Backend: testcluster.Overlay})
	r := newWorkspace(t, cluster, "").mount(0, "dd if=/dev/zero of=journal bs=512 count=3 oflag=direct status=none")
	require.Equal(t, "1536\n", runShell(t, r.Path, "dd if=journal bs=512 iflag=direct status=none | wc -c"))
}
