//go:build integration

package upgrade

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/testcluster"
)

func TestHistoryOfTheReleaseGetsTheNewGuarantees(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Config{Binary: testcluster.BuildCommit(t, version1Commit), ExecutorCount: 1})
	f := &fixture{Cluster: cluster, t: t}
	executor, ctx := f.Executors[0], t.Context()
	readDigests := func(workspace string) (digests []string) {
		log, err := executor.Client.ReadLog(ctx, workspace, client.LogOptions{})
		require.NoError(t, err)
		for _, generation := range log {
			digests = append(digests, generation.Manifest)
		}
		return digests
	}
	f.Create("old", "")
	mount := f.Mount(executor, "old", client.MountOptions{})
	commitFile := func(arguments ...string) {
		require.NoError(t, os.WriteFile(filepath.Join(mount.Path, filepath.Base(f.NewPath())), nil, 0o644))
		f.runRelease(executor, 0, append([]string{"commit", mount.Path}, arguments...)...)
	}
	commitFile("--request-id", "commit")
	f.runRelease(executor, 0, "fork", "old", "reused", "--request-id", "fork")
	f.runRelease(executor, 0, "delete", "reused")
	f.Create("reused", "")
	f.runRelease(executor, 0, "delete", "reused")
	oldDigests := readDigests("old")

	f.UpgradeStopped()
	f.waitForNewestFormatVersion()

	// A fork's digest is computed from its rows, with the key.
	testcluster.WaitUntil(t, "a new generation of the old workspace has a keyed digest", func() bool {
		commitFile()
		name := "fork-" + filepath.Base(f.NewPath())
		f.runRelease(executor, 0, "fork", "old", name)
		return readDigests(name)[0] == readDigests("old")[0]
	})
	digests := readDigests("old")
	require.Equal(t, oldDigests, digests[len(digests)-len(oldDigests):])
	f.runRelease(executor, 0, "fork", "old", "second", "--generation", "2")
	require.NotEqual(t, oldDigests[0], readDigests("second")[0])
	for _, generation := range []uint64{2, 0} {
		f.Mount(executor, "old", client.MountOptions{Generation: generation})
	}
	f.runRelease(executor, 0, "verify")

	_, err := executor.Client.Restore(ctx, "old", 1, client.RestoreOptions{RequestID: "commit"})
	require.ErrorIs(t, err, client.ErrInvalidArgument)
	_, err = executor.Client.Fork(ctx, "old", "reused", client.ForkOptions{RequestID: "fork"})
	require.ErrorIs(t, err, client.ErrNotFound)
	deleted, err := executor.Client.ListDeletedWorkspaces(ctx)
	require.NoError(t, err)
	require.Len(t, deleted, 2)
	for _, workspace := range deleted {
		_, err := executor.Client.UndeleteWithOptions(ctx, "reused", client.UndeleteOptions{ID: workspace.ID, NewName: workspace.ID})
		require.NoError(t, err)
	}
}
