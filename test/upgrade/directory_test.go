//go:build integration

package upgrade

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/internal/format"
	"github.com/quillfern/snapws/test/testcluster"
)

func TestDirectoryThatTheReleaseSavedIsNotReplaced(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Config{Binary: testcluster.BuildCommit(t, version1Commit), StorageCount: 1, ExecutorCount: 1})
	f, executor := &fixture{Cluster: cluster, t: t}, cluster.Executors[0]
	directory := f.NewPath()
	source := f.NewDirectory()
	const createDirectory = `cd "$0"; rm -rf recreated; mkdir recreated; touch recreated/$1`
	testcluster.RunTool(t, "sh", "-ec", createDirectory, source, "first")
	f.runRelease(executor, 0, "create", "ws", "--from", source)
	f.runRelease(executor, 0, "mount", "ws", directory)
	require.NoError(t, os.Mkdir(filepath.Join(directory, "created"), 0o755))
	testcluster.RunTool(t, "sh", "-ec", createDirectory, directory, "second")
	f.runRelease(executor, 0, "commit", directory)
	f.UpgradeStopped()
	testcluster.WaitUntil(t, "the format version rises", func() bool { return f.readFormatVersion() == format.NewestStateVersion })

	for _, path := range []string{f.Mount(executor, "ws", client.MountOptions{}).Path, directory} {
		for _, name := range []string{"created", "recreated"} {
			require.NoError(t, os.WriteFile(filepath.Join(path, name, filepath.Base(path)), nil, 0o644))
		}
		_, err := executor.Client.Commit(t.Context(), path, client.CommitOptions{})
		require.NoError(t, err)
	}
}
