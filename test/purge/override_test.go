//go:build integration

package purge

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/internal/format"
	"github.com/quillfern/snapws/test/testcluster"
)

// stopSurvivor stops the node that DeclareLost continues with, so every later log entry is lost.
func (f *fixture) stopSurvivor() {
	// A pin whose release was lost would refuse a purge until its executor returns.
	testcluster.WaitUntil(f.t, "no generation is pinned", func() bool {
		mounts, err := f.api.ListOpenMounts(f.t.Context())
		return err == nil && len(mounts) == 0
	})
	f.waitForReplicas()
	f.Storage[0].Stop()
}

// afterLoss is what a purge lists until finishRecovery.
var afterLoss = []string{"unknown_executors cluster confirm-executors", "lost_history cluster discard-lost"}

func (f *fixture) runAsOperator(arguments ...string) string {
	f.t.Helper()
	output, exitCode := f.RunCLI(f.Executors[0], slices.Concat([]string{"cluster"}, arguments, []string{"--identity-dir", f.Storage[0].IdentityDirectory})...)
	require.Zero(f.t, exitCode, output)
	return output
}

// finishRecovery makes the declarations that purges wait for after a loss.
func (f *fixture) finishRecovery() {
	f.runAsOperator("confirm-executors", "executor-0", "executor-1")
	f.runAsOperator("discard-lost")
}

func (f *fixture) getAppliedIndex() (index uint64) {
	status, err := f.api.GetClusterStatus(f.t.Context())
	require.NoError(f.t, err)
	for _, n := range status.Nodes {
		index = max(index, n.AppliedIndex)
	}
	return index
}

// extendLog appends entries until the log has reached index.
func (f *fixture) extendLog(index uint64) {
	for range int(index) - int(f.getAppliedIndex()) {
		f.Create("padding-"+f.newRandomText(16), "")
	}
}

func TestPurgeAfterAnOverrideIgnoresTheErasedIndexOfTheLostLog(t *testing.T) {
	f := startFixture(t, testcluster.Config{})
	first, second := f.Executors[0], f.Executors[1]
	marker, content := f.newSecret()
	f.Create("ws", "")
	f.Create("other", "")
	f.commitFiles(second, "ws", "", map[string]string{"secret": content})
	f.requireFiles(second, "ws", map[string]string{"secret": content})
	f.stopSurvivor()
	f.extendLog(f.getAppliedIndex() + 200)
	f.runPurge("delete", "other", "--purge")
	f.waitForRemaining([]string{"storage storage-0"}, "delete", "other", "--purge")
	lostIndex := f.getAppliedIndex()
	second.Stop()
	f.DeclareLost()

	before := fmt.Sprint("--before=", f.commitFiles(first, "ws", "", map[string]string{"secret": ""}))
	f.runPurge("purge", "ws", before)
	f.waitForRemaining(append([]string{"executor executor-1"}, afterLoss...), "purge", "ws", before)
	f.extendLog(lostIndex)
	f.runPurge("delete", "other", "--purge")
	f.waitForRemaining(append([]string{"executor executor-1"}, afterLoss...), "delete", "other", "--purge")
	requireFound(t, findMarkers(t, []*node{second}, marker)[marker], "segment")

	second.Restart()
	f.waitForRemaining(afterLoss, "purge", "ws", before)
	require.Empty(t, findMarkers(t, []*node{f.Storage[0], first, second}, marker))
}

func TestPurgeAfterAnOverrideErasesLostGenerations(t *testing.T) {
	f := startFixture(t, testcluster.Config{})
	first, second := f.Executors[0], f.Executors[1]
	marker, content := f.newSecret()
	f.Create("ws", "")
	f.Create("unrelated", "")
	unrelatedMarker, unrelatedContent := f.newSecret()
	f.commitFiles(first, "unrelated", "", map[string]string{"file": unrelatedContent})
	f.requireFiles(first, "unrelated", map[string]string{"file": unrelatedContent})
	f.runPurge("purge", "unrelated", "--before=2") // The override must not repeat it.
	f.waitForRemaining(nil, "purge", "unrelated", "--before=2")
	f.commitFiles(first, "ws", "", map[string]string{"secret": content, "kept": "kept"})
	f.stopSurvivor()
	for index := range 3 {
		f.commitFiles(first, "ws", "", map[string]string{"lost": fmt.Sprint(index)})
	}
	f.requireFiles(second, "ws", map[string]string{"secret": content})
	f.extendLog(f.getAppliedIndex() + 200)
	lost := f.Mount(first, "ws", client.MountOptions{})
	f.DeclareLost()

	head := f.commitFiles(first, "ws", "", map[string]string{"secret": ""})
	require.Less(t, head, lost.Generation)
	current := f.Mount(second, "ws", client.MountOptions{}) // It pins an older generation number than the cache's newest.
	before := fmt.Sprint("--before=", head)
	f.runPurge("purge", "ws", before)
	f.waitForRemaining(append([]string{"executor executor-0", "executor executor-1"}, afterLoss...), "purge", "ws", before)
	// An executor that has finished a later purge has begun this one.
	f.Create("later", "")
	f.runPurge("delete", "later", "--purge")
	f.waitForRemaining(afterLoss, "delete", "later", "--purge")
	testcluster.WaitUntil(t, "the mount of the lost generation is fenced", func() bool {
		mounts, err := first.Client.ListMounts(t.Context())
		require.NoError(t, err)
		return mounts[0].Problem == "history_lost"
	})
	f.unmount(second, current)
	f.waitForRemaining(append([]string{"executor executor-0"}, afterLoss...), "purge", "ws", before)
	require.Empty(t, findMarkers(t, []*node{second}, marker))

	f.unmount(first, lost)
	f.waitForRemaining(afterLoss, "purge", "ws", before)
	require.Empty(t, findMarkers(t, []*node{f.Storage[0], first, second}, marker))
	f.requireFiles(first, "ws", map[string]string{"kept": "kept"})
	// After a loss, a cache may have the last copy of a file.
	requireFound(t, findMarkers(t, []*node{first}, unrelatedMarker)[unrelatedMarker], "segment")
}

func TestExecutorErasesAPurgeBetweenTwoOverridesAtVersion2(t *testing.T) {
	t.Parallel()
	require.Empty(t, purgeBetweenTwoOverrides(t, testcluster.BuildCommit(t, format.IntermediateRelease)))
}

// purgeBetweenTwoOverrides purges while an executor that ran executorBinary is down, and restarts it with the current build.
// It returns that executor's files that have the purged content once remaining is empty.
func purgeBetweenTwoOverrides(t *testing.T, executorBinary string) []string {
	cluster := testcluster.Init(t, testcluster.Config{StorageCount: 5, Binary: testcluster.BuildCommit(t, format.IntermediateRelease)})
	cluster.Executors[1].Argv[0] = executorBinary
	allNodes := cluster.Storage
	survivor, oldNode := allNodes[0], allNodes[1]
	oldNode.Argv[0] = testcluster.BuildCommit(t, "9f07e9e") // It keeps the cluster at format version 2.
	f := startInitializedFixture(t, cluster)
	first, second := f.Executors[0], f.Executors[1]
	marker, content := f.newSecret()
	f.Create("ws", "")
	f.Create("other", "")
	testcluster.WaitUntil(t, "format version 2 is active", func() bool { _, err := f.api.ListUsage(t.Context(), ""); return err == nil })
	f.commitFiles(second, "ws", "", map[string]string{"secret": content})
	f.requireFiles(second, "ws", map[string]string{"secret": content})
	f.stopSurvivor()
	oldNode.Stop()
	f.extendLog(f.getAppliedIndex() + 200)
	f.runPurge("delete", "other", "--purge")
	f.waitForRemaining([]string{"storage storage-0", "storage storage-1"}, "delete", "other", "--purge")
	second.Stop()
	f.DeclareLostWithSurvivors(2)

	f.runPurge("delete", "ws", "--purge")
	testcluster.WaitUntil(t, "storage has finished the purge", func() bool {
		return !slices.ContainsFunc(f.runPurge("delete", "ws", "--purge").Remaining, func(holder client.ContentHolder) bool { return holder.Kind == "storage" })
	})
	f.Storage = allNodes[:2]
	f.DeclareLost()
	f.Storage = allNodes
	f.Create("after-the-fence", "")
	f.waitForRemaining([]string{"executor executor-1"}, "delete", "ws", "--purge")
	requireFound(t, findMarkers(t, []*node{second}, marker)[marker], "segment")

	f.UpgradeStopped()
	f.runAsOperator("declare-origins", "--confirm")
	f.waitForRemaining(afterLoss, "delete", "ws", "--purge")
	require.Empty(t, findMarkers(t, []*node{survivor, first}, marker))
	return findMarkers(t, []*node{second}, marker)[marker]
}

func TestPurgeErasesALostWorkspaceOfTheSameName(t *testing.T) {
	f := startFixture(t, testcluster.Config{})
	ctx, first, second := t.Context(), f.Executors[0], f.Executors[1]
	f.Create("root", "")
	f.Create("parent", "")
	f.stopSurvivor()
	markers, files := map[string]string{}, map[string]map[string]string{}
	names := []string{"mounted", "imported", "fork", "saved"}
	for _, name := range append(slices.Clone(names), "unrelated") {
		marker, content := f.newSecret()
		markers[name], files[name] = marker, map[string]string{"secret": content}
	}
	_, err := f.api.Fork(ctx, "root", "fork", client.ForkOptions{})
	require.NoError(t, err)
	f.Create("mounted", "")
	f.Create("unrelated", "")
	for _, name := range []string{"mounted", "fork", "unrelated"} {
		f.commitFiles(first, name, "", files[name])
		f.requireFiles(second, name, files[name])
	}
	// An executor caches what it uploads in packs, and neither of these workspaces is ever mounted.
	source, mount := f.NewDirectory(), f.Mount(first, "parent", client.MountOptions{})
	for name, directory := range map[string]string{"imported": source, "saved": mount.Path} {
		f.writeFiles(directory, map[string]string{"secret": files[name]["secret"] + f.newRandomText(1<<20)})
	}
	f.Create("imported", source)
	output, exitCode := f.RunCLI(first, "commit", mount.Path, "--to-fork=saved")
	require.Zero(t, exitCode, output)
	f.unmount(first, mount)
	second.Stop()
	f.DeclareLost()

	for _, name := range names {
		requireFound(t, findMarkers(t, f.Executors, markers[name])[markers[name]], "/cache/")
	}
	for _, name := range names {
		if name != "mounted" {
			f.Create(name, "")
		}
		require.Equal(t, name == "mounted", f.runPurge("delete", name, "--purge").UnknownName)
	}
	f.waitForRemaining(append([]string{"executor executor-1"}, afterLoss...), "delete", "mounted", "--purge")
	second.Restart()
	for _, name := range names {
		f.waitForRemaining(afterLoss, "delete", name, "--purge")
		require.Empty(t, findMarkers(t, []*node{f.Storage[0], first, second}, markers[name]), name)
	}
	// After a loss, a cache may have the last copy of a file.
	requireFound(t, findMarkers(t, []*node{second}, markers["unrelated"])[markers["unrelated"]], "segment")

	f.finishRecovery()
	f.waitForRemaining(nil, "delete", "fork", "--purge")
	require.Empty(t, findMarkers(t, f.Executors, markers["unrelated"]))
}
