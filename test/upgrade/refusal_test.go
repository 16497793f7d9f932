//go:build integration

package upgrade

import (
	"context"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/internal/dev/bench/tree"
	"github.com/quillfern/snapws/internal/format"
	"github.com/quillfern/snapws/test/testcluster"
)

// version2Commit is the last release before releaseCommit.
const version2Commit = "9f07e9e"

// waitForRefusedCreate waits until executor fails a create with an error that names the intermediate release.
func (f *fixture) waitForRefusedCreate(executor *node) {
	testcluster.WaitUntil(f.t, executor.Name+" names the intermediate release", func() bool {
		output, exitCode := f.RunCLI(executor, "create", "refused", "--json", "--timeout=3s")
		require.NotZero(f.t, exitCode, output)
		return strings.Contains(output, releaseCommit)
	})
}

func TestNewExecutorRefusesOldStorage(t *testing.T) {
	t.Parallel()
	config := testcluster.Config{Binary: testcluster.BuildCommit(t, version2Commit), StorageCount: 1, ExecutorCount: 1, Backend: testcluster.Copy}
	f := &fixture{Cluster: testcluster.Start(t, config), t: t}
	executor := f.Executors[0]
	executor.Stop()
	f.Binary = testcluster.GetBinary(t)
	f.startBinary(executor, f.Binary)
	f.waitForRefusedCreate(executor)
}

func TestOldNodesAreRefused(t *testing.T) {
	t.Parallel()
	oldBinary := testcluster.BuildCommit(t, version2Commit)
	f := &fixture{Cluster: testcluster.Start(t, testcluster.Config{ExecutorCount: 2, Backend: testcluster.Copy}), t: t}
	oldStorage, oldExecutor := f.Storage[0], f.Executors[1]
	oldStorage.Wipe()
	f.startBinary(oldStorage, oldBinary)
	testcluster.WaitUntil(t, "another node names the intermediate release", func() bool {
		return strings.Contains(readLog(t, f.Storage[1])+readLog(t, f.Storage[2]), "a rolling upgrade goes through release "+releaseCommit)
	})
	f.Create("beside-the-old-node", "")
	require.Error(t, oldStorage.CheckReady(t.Context()))
	oldStorage.Stop()
	f.startBinary(oldStorage, f.Binary)

	oldExecutor.Wipe()
	f.startBinary(oldExecutor, oldBinary)
	f.waitForRefusedCreate(oldExecutor)
}

func TestUnappliedOldEntriesNeedTheIntermediateRelease(t *testing.T) {
	t.Parallel()
	for _, commit := range []string{version1Commit, version2Commit} {
		t.Run(commit, func(t *testing.T) {
			t.Parallel()
			config := testcluster.Config{Binary: testcluster.BuildCommit(t, commit), StorageCount: 1, ExecutorCount: 1, Backend: testcluster.Copy}
			f := &fixture{Cluster: testcluster.Start(t, config), t: t}
			storage, executor, source := f.Storage[0], f.Executors[0], f.NewDirectory()
			require.NoError(t, tree.Generate(filepath.Join(source, "directory"), tree.NewSpec(1, 20, 600_000)))
			f.runRelease(executor, 0, "create", "ws", "--from", source)
			storage.Kill() // Its state on disk lacks the last entries.
			executor.Wipe()

			ctx, cancel := context.WithTimeout(t.Context(), testcluster.WaitTimeout)
			defer cancel()
			output, err := exec.CommandContext(ctx, testcluster.GetBinary(t), storage.Argv[1:]...).CombinedOutput()
			require.Error(t, err)
			require.NoError(t, ctx.Err(), "%s", output)
			require.Contains(t, string(output), "run release "+releaseCommit)

			for _, n := range f.ListNodes() {
				n.Argv[0] = testcluster.BuildCommit(t, releaseCommit)
			}
			f.StartAll()
			testcluster.WaitUntil(t, "format version 3 is active", func() bool { return f.readFormatVersion() == format.StateVersion3 })
			f.UpgradeStopped()
			f.waitForNewestFormatVersion()
			require.NoError(t, tree.Compare(source, f.Mount(executor, "ws", client.MountOptions{}).Path))
			f.runRelease(executor, 0, "verify")
		})
	}
}
