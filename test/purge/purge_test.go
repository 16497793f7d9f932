//go:build integration

// Package purge tests usage, size limits and purges on real processes.
package purge

import (
	"cmp"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/test/testcluster"
)

func TestMain(m *testing.M) { testcluster.RunInMountNamespace(m) }

type node = testcluster.Node

type fixture struct {
	*testcluster.Cluster
	t      *testing.T
	api    *client.Client
	random *rand.ChaCha8
}

// startFixture has an executor of the default backend, and one of the copy backend.
func startFixture(t *testing.T, config testcluster.Config) *fixture {
	t.Parallel()
	return startInitializedFixture(t, testcluster.Init(t, config))
}

func startInitializedFixture(t *testing.T, cluster *testcluster.Cluster) *fixture {
	cluster.Executors[1].SetFlag("--backend", testcluster.Copy)
	cluster.StartAll()
	return &fixture{Cluster: cluster, t: t, api: cluster.Executors[0].Client, random: rand.NewChaCha8([32]byte{})}
}

func (f *fixture) newRandomText(byteCount int) string {
	data := make([]byte, byteCount/2)
	_, _ = f.random.Read(data) // It cannot fail.
	return hex.EncodeToString(data)
}

// newSecret returns a marker, and content with it. Compression replaces a part of the marker by a reference, so no stored copy shows its bytes.
func (f *fixture) newSecret() (marker, content string) {
	marker = f.newRandomText(40)
	content = strings.Repeat(marker[:20], 200) + marker + f.newRandomText(4000)
	require.NotContains(f.t, string(chunk.Encode(nil, []byte(content))), marker)
	return marker, content
}

func (f *fixture) unmount(executor *node, mount client.Mount) {
	f.t.Helper()
	require.NoError(f.t, executor.Client.Unmount(f.t.Context(), mount.Path, client.UnmountOptions{Discard: true}))
}

// writeFiles syncs each file, so that it reaches the pool's file. It deletes those without content.
func (f *fixture) writeFiles(directory string, files map[string]string) {
	f.t.Helper()
	for name, content := range files {
		path := filepath.Join(directory, name)
		if content == "" {
			require.NoError(f.t, os.Remove(path))
			continue
		}
		file, err := os.Create(path)
		require.NoError(f.t, err)
		_, err = file.WriteString(content)
		require.NoError(f.t, errors.Join(err, file.Sync(), file.Close()))
	}
}

func (f *fixture) commitFiles(executor *node, workspace, message string, files map[string]string) uint64 {
	f.t.Helper()
	mount := f.Mount(executor, workspace, client.MountOptions{Lazy: true})
	f.writeFiles(mount.Path, files)
	result, err := executor.Client.Commit(f.t.Context(), mount.Path, client.CommitOptions{Message: message, RequestID: f.newRandomText(8)})
	require.NoError(f.t, err)
	f.unmount(executor, mount)
	return result.Generation
}

func (f *fixture) requireFiles(executor *node, workspace string, expected map[string]string) {
	f.t.Helper()
	mount := f.Mount(executor, workspace, client.MountOptions{Complete: true})
	for name, content := range expected {
		actual, err := os.ReadFile(filepath.Join(mount.Path, name))
		require.NoError(f.t, err)
		require.True(f.t, content == string(actual), "%s of %s on %s has other content", name, workspace, executor.Name)
	}
	f.unmount(executor, mount)
}

// runPurge runs a command line that must succeed. It repeats one that is refused, because an unmount releases its pin in the background.
func (f *fixture) runPurge(arguments ...string) (result client.PurgeResult) {
	f.t.Helper()
	testcluster.WaitUntil(f.t, "the purge is accepted", func() bool {
		output, exitCode := f.RunCLI(f.Executors[0], append(arguments, "--json")...)
		require.Contains(f.t, []int{0, 75}, exitCode, output)
		return exitCode == 0 && json.Unmarshal([]byte(output), &result) == nil
	})
	return result
}

// waitForRemaining repeats a purge until it names exactly expected, each as "KIND NAME".
func (f *fixture) waitForRemaining(expected []string, arguments ...string) {
	f.t.Helper()
	start := time.Now()
	var previous []string
	testcluster.WaitUntil(f.t, fmt.Sprintf("%q names %q", arguments, expected), func() bool {
		result := f.runPurge(arguments...)
		require.Zero(f.t, result.PurgedGenerations)
		var remaining []string
		for _, holder := range result.Remaining {
			remaining = append(remaining, holder.Kind+" "+holder.Name)
		}
		if !slices.Equal(remaining, previous) {
			f.t.Logf("after %.1f s: %q", time.Since(start).Seconds(), remaining)
		}
		previous = remaining
		time.Sleep(100 * time.Millisecond)
		return slices.Equal(remaining, expected)
	})
}

// waitForReplicas returns once every storage node has applied all earlier commands.
func (f *fixture) waitForReplicas() {
	f.t.Helper()
	var index uint64
	testcluster.WaitUntil(f.t, "every storage node has applied the log", func() bool {
		status, err := f.api.GetClusterStatus(f.t.Context())
		require.NoError(f.t, err)
		if slices.ContainsFunc(status.Nodes, func(n client.Node) bool { return n.State != client.StateReady }) {
			return false
		}
		index = cmp.Or(index, slices.MaxFunc(status.Nodes, func(a, b client.Node) int { return cmp.Compare(a.AppliedIndex, b.AppliedIndex) }).AppliedIndex)
		return !slices.ContainsFunc(status.Nodes, func(n client.Node) bool { return n.AppliedIndex < index })
	})
}

func (f *fixture) requireVerified() {
	f.t.Helper()
	problems, err := f.api.Verify(f.t.Context(), "")
	require.NoError(f.t, err)
	require.Empty(f.t, problems)
}

// requireFound requires a path for each pattern.
func requireFound(t *testing.T, paths []string, patterns ...string) {
	t.Helper()
	for _, pattern := range patterns {
		require.True(t, slices.ContainsFunc(paths, regexp.MustCompile(pattern).MatchString), "none of %q matches %q", paths, pattern)
	}
}

func listShardNames(nodes []*node) (names []string) {
	for _, n := range nodes {
		entries, _ := os.ReadDir(filepath.Join(n.DataDirectory, "packs")) // A running node has it.
		for _, entry := range entries {
			names = append(names, entry.Name())
		}
	}
	slices.Sort(names)
	return names
}

func TestPurgedContentIsInNoFileOfAnyNode(t *testing.T) {
	// An early upload of the large files would leave the small ones to go inline.
	f := startFixture(t, testcluster.Config{ExecutorCount: 3, ExecutorFlags: []string{"--no-early-upload"}})
	ctx, first, second := t.Context(), f.Executors[0], f.Executors[1]
	coded, codedContent := f.newSecret()
	packed, packedContent := f.newSecret()
	inline, inlineContent := f.newSecret()
	checkpointed, checkpointedContent := f.newSecret()
	message := f.newRandomText(40)
	markers := []string{coded, packed, inline, checkpointed, message}
	// Over 99% of each pack stays live, so ordinary collection would keep it.
	kept := map[string]string{"large-1": f.newRandomText(2 << 20), "large-2": f.newRandomText(2 << 20)}

	f.Create("ws", "")
	f.commitFiles(first, "ws", "", map[string]string{"coded": codedContent, "large-1": kept["large-1"]})
	var codedLayout string
	testcluster.WaitUntil(t, "one erasure-coded pack is left", func() bool {
		_, err := f.api.Collect(ctx, "ws")
		require.NoError(t, err)
		names := listShardNames(f.Storage)
		codedLayout, _, _ = strings.Cut(names[0], ".")
		return slices.Equal(names, []string{codedLayout + ".0", codedLayout + ".1", codedLayout + ".2"})
	})
	f.commitFiles(second, "ws", "", map[string]string{"packed": packedContent, "large-2": kept["large-2"]})
	f.commitFiles(first, "ws", message, map[string]string{"inline": inlineContent})
	for _, executor := range f.Executors {
		f.requireFiles(executor, "ws", map[string]string{"coded": codedContent, "packed": packedContent, "inline": inlineContent})
	}
	mount := f.Mount(first, "ws", client.MountOptions{Lazy: true})
	f.writeFiles(mount.Path, map[string]string{"checkpointed": checkpointedContent})
	checkpoint, err := f.api.Checkpoint(ctx, mount.Path, client.CheckpointOptions{})
	require.NoError(t, err)
	f.unmount(first, mount)
	f.unmount(second, f.Mount(second, "ws", client.MountOptions{Checkpoint: checkpoint.ID, Lazy: true}))
	head := f.commitFiles(first, "ws", "", map[string]string{"coded": "", "packed": "", "inline": ""})
	before := fmt.Sprint("--before=", head)
	f.Create("unrelated", "")
	f.Mount(first, "unrelated", client.MountOptions{Lazy: true}) // It must not get a layer that had the secrets, and must delay nothing.
	f.waitForReplicas()

	// One storage node has its state in tables, and a copy of it set aside, as after corruption.
	downNode, downExecutor := f.Storage[2], f.Executors[2]
	downNode.Stop()
	testcluster.RunTool(t, "cp", "-a", filepath.Join(downNode.DataDirectory, "raft"), filepath.Join(downNode.DataDirectory, "raft.corrupt"))
	downExecutor.Kill()
	found := findMarkers(t, f.ListNodes(), markers...)
	for _, marker := range markers[:3] {
		requireFound(t, found[marker], "^executor-0/.*segment", "^executor-1/.*segment", "^executor-2/.*segment")
	}
	requireFound(t, found[coded], "packs/"+codedLayout)
	requireFound(t, found[packed], `packs/\w+\.0$`)
	requireFound(t, found[inline], "^storage-0/.*raft/log/", "^storage-1/.*raft/log/", `^storage-2/.*raft/state/.*sst`, `raft\.corrupt/`, "^executor-0/.*state/")
	requireFound(t, found[checkpointed], `^storage-2/.*raft/state/.*sst`)
	requireFound(t, found[message], `^storage-2/.*raft/state/.*sst`)

	_, err = f.api.Purge(ctx, "ws", head)
	require.ErrorIs(t, err, client.ErrBusy)
	_, err = f.api.DeleteCheckpoint(ctx, checkpoint.ID)
	require.NoError(t, err)
	require.EqualValues(t, head-1, f.runPurge("purge", "ws", before).PurgedGenerations)
	_, err = second.Client.Mount(ctx, "ws", f.NewPath(), client.MountOptions{Generation: head - 1, Lazy: true})
	require.ErrorIs(t, err, client.ErrNotFound)
	_, err = f.api.Put(ctx, "ws", "file", strings.NewReader("content"), testcluster.GetPutOptions(t, f.api, "ws", head-1))
	require.ErrorIs(t, err, client.ErrBaseExpired)
	for _, arguments := range [][]string{{"cat", "ws", "inline", "--generation=4"}, {"diff", "ws", "4", "5", "--patch"}, {"restore", "ws", "4"}} {
		output, _ := f.RunCLI(first, append(arguments, "--json")...)
		require.Contains(t, output, "not_found", arguments)
	}
	f.waitForRemaining([]string{"storage storage-2", "executor executor-2"}, "purge", "ws", before)
	require.Empty(t, findMarkers(t, []*node{f.Storage[0], f.Storage[1], first, second}, markers...))

	f.StartAll()
	f.waitForRemaining(nil, "purge", "ws", before)
	require.Empty(t, findMarkers(t, f.ListNodes(), markers...))
	require.NotContains(t, listShardNames(f.Storage), codedLayout+".2") // No search can read a parity shard.
	for _, executor := range f.Executors {
		f.requireFiles(executor, "ws", kept)
	}
	f.requireVerified()
}

func TestForksAndMountsAreNamedUntilTheyReleaseTheContent(t *testing.T) {
	f := startFixture(t, testcluster.Config{})
	ctx, first, second := t.Context(), f.Executors[0], f.Executors[1]
	marker, content := f.newSecret()
	f.Create("template", "")
	f.commitFiles(first, "template", "", map[string]string{"secret": content, "kept": "kept"})
	_, err := f.api.Fork(ctx, "template", "early", client.ForkOptions{})
	require.NoError(t, err)
	f.commitFiles(first, "template", "", map[string]string{"secret": ""})
	_, err = f.api.Fork(ctx, "template", "late", client.ForkOptions{})
	require.NoError(t, err)
	f.requireFiles(second, "early", map[string]string{"secret": content})
	f.requireFiles(first, "early", map[string]string{"secret": content})
	open := f.Mount(first, "late", client.MountOptions{Lazy: true}) // It shares the segment that has the secret.

	require.EqualValues(t, 3, f.runPurge("delete", "template", "--purge").PurgedGenerations)
	_, err = f.api.Undelete(ctx, "template")
	require.ErrorIs(t, err, client.ErrNotFound)
	// The caches may keep the generations of those forks.
	f.waitForRemaining([]string{"fork early", "fork late"}, "delete", "template", "--purge")
	f.requireFiles(second, "early", map[string]string{"secret": content})

	testcluster.WaitUntil(t, "the fork has no pin", func() bool {
		_, err = f.api.Delete(ctx, "early")
		return !errors.Is(err, client.ErrBusy)
	})
	require.NoError(t, err)
	require.EqualValues(t, 1, f.runPurge("delete", "early", "--purge").PurgedGenerations)
	f.waitForRemaining([]string{"executor executor-0"}, "delete", "early", "--purge")
	found := findMarkers(t, f.ListNodes(), marker)[marker]
	requireFound(t, found, "^executor-0/.*segment")
	require.Empty(t, slices.DeleteFunc(found, regexp.MustCompile("^executor-0/").MatchString))

	f.unmount(first, open)
	f.waitForRemaining(nil, "delete", "early", "--purge")
	require.Empty(t, findMarkers(t, f.ListNodes(), marker))
	f.requireFiles(second, "late", map[string]string{"kept": "kept"})
	f.requireVerified()
}
