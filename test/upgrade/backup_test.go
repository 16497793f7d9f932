//go:build integration

package upgrade

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/internal/dev/bench/tree"
	"github.com/quillfern/snapws/test/testcluster"
)

// createBackup returns the name of a backup that the command line of binary has written.
func (f *fixture) createBackup(binary, location string) string {
	output := testcluster.RunTool(f.t, binary, "backup", "create", location, "--json", "--identity-dir", f.Storage[0].IdentityDirectory)
	var summary struct{ Name string }
	require.NoError(f.t, json.Unmarshal([]byte(output), &summary), output)
	return summary.Name
}

// scanHistory returns the content of each generation of the workspaces, by "workspace@generation".
func (f *fixture) scanHistory(cluster *testcluster.Cluster, workspaces []string) map[string]tree.Listing {
	executor, history := cluster.Executors[0], map[string]tree.Listing{}
	for _, workspace := range workspaces {
		entries, err := executor.Client.ReadLog(f.t.Context(), workspace, client.LogOptions{})
		require.NoError(f.t, err)
		for _, entry := range entries {
			mount := cluster.Mount(executor, workspace, client.MountOptions{Generation: entry.Generation})
			history[fmt.Sprint(workspace, "@", entry.Generation)] = f.scanTree(mount.Path)
			require.NoError(f.t, executor.Client.Unmount(f.t.Context(), mount.Path, client.UnmountOptions{}))
		}
	}
	return history
}

// checkRestore restores a backup with the current build, and compares the new cluster with expectedHistory.
func (f *fixture) checkRestore(location, name string, workspaces []string, expectedHistory map[string]tree.Listing) {
	restored := testcluster.Start(f.t, testcluster.Config{ExecutorCount: 1, BackupLocation: location, BackupName: name})
	executor := restored.Executors[0]
	history := f.scanHistory(restored, workspaces)
	require.Len(f.t, history, len(expectedHistory))
	for key, expected := range expectedHistory {
		require.NoError(f.t, tree.CompareListings(expected, history[key]), key)
	}
	for _, arguments := range [][]string{{"undelete", "deleted"}, {"verify"}} {
		output, exitCode := restored.RunCLI(executor, arguments...)
		require.Zero(f.t, exitCode, output)
	}
	require.NoError(f.t, tree.CompareListings(f.content, f.scanTree(restored.Mount(executor, "deleted", client.MountOptions{}).Path)))

	entries, err := executor.Client.ReadLog(f.t.Context(), "base", client.LogOptions{})
	require.NoError(f.t, err)
	require.Equal(f.t, []string{"first"}, entries[len(entries)-1].Tags)

	mount := restored.Mount(executor, "base", client.MountOptions{})
	for _, name := range []string{"saved", "excluded.tmp"} {
		require.NoError(f.t, os.WriteFile(filepath.Join(mount.Path, name), []byte(name), 0o644))
	}
	result, err := executor.Client.Commit(f.t.Context(), mount.Path, client.CommitOptions{})
	require.NoError(f.t, err)
	require.Equal(f.t, mount.Generation+1, result.Generation)
	head := restored.Mount(executor, "base", client.MountOptions{}).Path
	require.FileExists(f.t, filepath.Join(head, "saved"))
	require.NoFileExists(f.t, filepath.Join(head, "excluded.tmp"), "the restored workspace keeps its exclude rule")
}

func TestBackupOfTheReleaseRestoresAfterARollingUpgrade(t *testing.T) {
	t.Parallel()
	runOnEachRelease(t, testBackupOfTheRelease)
}

func testBackupOfTheRelease(t *testing.T, commit string) {
	f := startRelease(t, commit)
	location, workspaces := f.NewPath(), []string{"base", f.mounts[0].workspace}
	releaseHistory := f.scanHistory(f.Cluster, workspaces)
	releaseBackup := f.createBackup(f.releaseBinary, location)

	for _, n := range f.ListNodes() {
		n.Stop()
		f.startBinary(n, f.currentBinary)
		n.WaitReady()
	}
	f.waitForNewestFormatVersion()
	f.runRelease(f.mounts[0].executor, 0, "commit", f.mounts[0].path)
	currentHistory := f.scanHistory(f.Cluster, workspaces)
	require.Len(t, currentHistory, len(releaseHistory)+1)
	// This backup reuses the release's objects.
	currentBackup := f.createBackup(f.currentBinary, location)

	f.checkRestore(location, releaseBackup, workspaces, releaseHistory)
	f.checkRestore(location, currentBackup, workspaces, currentHistory)
}
