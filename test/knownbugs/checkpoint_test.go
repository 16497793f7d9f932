//go:build integration

package knownbugs

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/testcluster"
)

func TestResumedMountHasTheAncestorOfALiveRebase(t *testing.T) {
	f := startFixture(t, testcluster.Config{Backend: testcluster.Copy, ExecutorCount: 2, StorageFlags: []string{"--retention=1s"}})
	cgroup := testcluster.NewCgroup(t, 0)
	f.createWorkspace("ws", map[string]string{"log.txt": "1\n"})
	replaceLog := func(content string) {
		directory := f.mountWorkspace("ws")
		f.writeFile(directory, "log.txt", content)
		f.commitMount(directory)
		require.NoError(t, f.client.Unmount(t.Context(), directory, client.UnmountOptions{}))
	}
	directory := f.Mount(f.executor, "ws", client.MountOptions{Cgroup: cgroup.Path}).Path
	replaceLog("1\n2\n")
	_, err := f.client.Rebase(t.Context(), directory, client.RebaseOptions{Live: true})
	require.NoError(t, err)
	f.writeFile(directory, "log.txt", "1\n2\nours\n")
	checkpoint, err := f.client.Checkpoint(t.Context(), directory, client.CheckpointOptions{TTL: time.Hour})
	require.NoError(t, err)
	replaceLog("1\n2\ntheirs\n")
	replaceLog("1\n2\ntheirs\nlater\n")
	collect := func() {
		testcluster.WaitUntil(t, "generation 3, and so each earlier one without a pin, is collected", func() bool {
			_, listErr := f.client.ListFiles(t.Context(), "ws", "", client.ListOptions{Generation: 3})
			_, err := f.client.Collect(t.Context(), "ws")
			return err == nil && errors.Is(listErr, client.ErrNotFound)
		})
	}
	collect()
	other := f.Executors[1]
	resumed := f.Mount(other, "ws", client.MountOptions{Checkpoint: checkpoint.ID})
	_, exitCode := f.RunCLI(other, "checkpoint", "--delete", checkpoint.ID)
	require.Zero(t, exitCode)
	collect()
	_, err = other.Client.Commit(t.Context(), resumed.Path, client.CommitOptions{Merge: client.MergeUnion})
	require.NoError(t, err)
	require.Equal(t, "1\n2\ntheirs\nlater\nours\n", f.readHeadFile("ws", "log.txt"))
}
