//go:build integration

package purge

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/testcluster"
)

// requireForkIsListed saves mount as a fork, which the purge of "ws" must list until the fork is purged too.
func (f *fixture) requireForkIsListed(mount client.Mount, expectedRemaining ...string) {
	_, err := f.api.Commit(f.t.Context(), mount.Path, client.CommitOptions{ToFork: "holder"})
	require.NoError(f.t, err)
	f.unmount(f.Executors[0], mount)
	var names []string
	for _, holder := range f.runPurge("delete", "ws", "--purge").Remaining {
		names = append(names, holder.Name)
	}
	require.Contains(f.t, names, "holder")
	f.runPurge("delete", "holder", "--purge")
	f.waitForRemaining(expectedRemaining, "delete", "ws", "--purge")
}

func TestPurgeListsACommitToForkFromAnEmptyBase(t *testing.T) {
	f := startFixture(t, testcluster.Config{StorageCount: 1})
	_, content := f.newSecret()
	f.Create("ws", "")
	mount := f.Mount(f.Executors[0], "ws", client.MountOptions{})
	f.writeFiles(mount.Path, map[string]string{"secret": content})
	_, err := f.api.Commit(t.Context(), mount.Path, client.CommitOptions{})
	require.NoError(t, err)
	f.writeFiles(mount.Path, map[string]string{"secret": "", "renamed": content})
	f.requireForkIsListed(mount)
}

func TestPurgeListsACommitToForkFromAMissingBase(t *testing.T) {
	f := startFixture(t, testcluster.Config{})
	_, content := f.newSecret()
	f.Create("ws", "")
	f.commitFiles(f.Executors[0], "ws", "", map[string]string{"secret": content})
	f.stopSurvivor()
	f.commitFiles(f.Executors[0], "ws", "", map[string]string{"other": "1"})
	mount := f.Mount(f.Executors[0], "ws", client.MountOptions{})
	f.DeclareLost()
	f.requireForkIsListed(mount, afterLoss...)
}

func TestPurgeOfACommitToForkErasesItsUploadsToTheSource(t *testing.T) {
	f := startFixture(t, testcluster.Config{StorageCount: 1})
	marker, content := f.newSecret()
	f.Create("ws", "")
	mount := f.Mount(f.Executors[0], "ws", client.MountOptions{})
	f.commitFiles(f.Executors[0], "ws", "", map[string]string{"shared": "1"})
	f.writeFiles(mount.Path, map[string]string{"a-secret": content + f.newRandomText(600_000), "shared": "2"})
	for index := range 3000 { // The commit needs a stage.
		require.NoError(t, os.WriteFile(filepath.Join(mount.Path, fmt.Sprint("file-", index)), fmt.Append(nil, index), 0o600))
	}
	_, err := f.api.Commit(t.Context(), mount.Path, client.CommitOptions{})
	require.ErrorContains(t, err, "shared")
	_, err = f.api.Commit(t.Context(), mount.Path, client.CommitOptions{ToFork: "fork"})
	require.NoError(t, err)
	f.unmount(f.Executors[0], mount)
	f.runPurge("delete", "fork", "--purge")
	f.waitForRemaining(nil, "delete", "fork", "--purge")
	require.Empty(t, findMarkers(t, f.Storage, marker))
	f.requireFiles(f.Executors[0], "ws", map[string]string{"shared": "1"})
}

func TestPurgeOfACommitToForkIgnoresALostPackFromBeforeItsMount(t *testing.T) {
	f := startFixture(t, testcluster.Config{StorageFlags: []string{"--retention=0s"}})
	executor, source := f.Executors[0], f.NewDirectory()
	f.writeFiles(source, map[string]string{"retained": f.newRandomText(8 << 20), "dead": f.newRandomText(100)})
	f.Create("ws", source)
	f.commitFiles(executor, "ws", "", map[string]string{"dead": ""})
	testcluster.WaitUntil(t, "the pack is erasure coded, and has a dead chunk", func() bool {
		_, err := f.api.Collect(t.Context(), "ws")
		require.NoError(t, err)
		log, err := f.api.ReadLog(t.Context(), "ws", client.LogOptions{})
		require.NoError(t, err)
		return len(log) == 1
	})
	mount := f.Mount(executor, "ws", client.MountOptions{})
	marker, content := f.newSecret()
	f.writeFiles(mount.Path, map[string]string{"secret": content, "retained": ""})
	f.waitForReplicas()
	f.DeclareLost()

	_, err := f.api.Commit(t.Context(), mount.Path, client.CommitOptions{ToFork: "fork"})
	require.NoError(t, err)
	f.unmount(executor, mount)
	f.runPurge("delete", "fork", "--purge")
	f.waitForRemaining(afterLoss, "delete", "fork", "--purge")
	require.Empty(t, findMarkers(t, f.Storage[:1], marker))
}
