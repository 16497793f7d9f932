//go:build integration

package upgrade

import (
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/internal/dev/bench/tree"
	"github.com/quillfern/snapws/test/testcluster"
)

// createCheckpoint returns the ID of a checkpoint that the release's command line has requested.
func (f *fixture) createCheckpoint(executor *node, path string) string {
	output, exitCode := f.RunCLI(executor, "checkpoint", path, "--json")
	require.Zero(f.t, exitCode, output)
	var result struct{ Checkpoint string }
	require.NoError(f.t, json.Unmarshal([]byte(output), &result))
	return result.Checkpoint
}

// resumeElsewhere mounts the checkpoint of m on the next executor, which must show the same files.
func (f *fixture) resumeElsewhere(m openMount) (executor *node, path string) {
	executor = f.Executors[(slices.Index(f.Executors, m.executor)+1)%len(f.Executors)]
	path = f.Mount(executor, m.workspace, client.MountOptions{Checkpoint: m.checkpoint}).Path
	require.NoError(f.t, tree.CompareListings(m.content, f.scanTree(path)), "the checkpoint of %s", m.workspace)
	return executor, path
}

// commitOneCopy commits the original of m or its checkpoint's copy, and requires that the other is superseded.
func (f *fixture) commitOneCopy(m openMount, isOriginalFirst bool) {
	loser := m
	loser.executor, loser.path = f.resumeElsewhere(m)
	if !isOriginalFirst {
		m, loser = loser, m
	}
	f.runRelease(m.executor, 0, "commit", m.path)
	f.runRelease(m.executor, 0, "unmount", m.path)
	_, err := loser.executor.Client.Commit(f.t.Context(), loser.path, client.CommitOptions{Merge: client.MergeUnion})
	require.ErrorIs(f.t, err, client.ErrSuperseded, m.workspace)
	f.runRelease(loser.executor, 0, "unmount", "--discard", loser.path)
}

// leavePendingCommits gives each executor a mount whose commit has exited 76. Each has appended its path to one file.
func (f *fixture) leavePendingCommits() (pending []openMount) {
	f.runRelease(f.Executors[0], 0, "create", "pending")
	for _, executor := range f.Executors {
		m := openMount{executor: executor, path: f.Mount(executor, "pending", client.MountOptions{}).Path}
		require.NoError(f.t, os.WriteFile(filepath.Join(m.path, journalName), []byte(m.path+"\n"), 0o644))
		pending = append(pending, m)
	}
	for _, m := range pending {
		testcluster.WaitUntil(f.t, "the outcome of a commit is unknown", func() bool {
			f.runRelease(m.executor, 0, "tag", "pending", "contact", "--generation=1") // An executor that knows no leader sends no commit.
			for _, n := range f.Storage {
				n.Pause()
				defer n.Resume()
			}
			_, exitCode := f.RunCLI(m.executor, "commit", m.path, "--merge=union", "--request-id", m.executor.Name, "--timeout=2s")
			require.Contains(f.t, []int{75, 76}, exitCode)
			return exitCode == 76
		})
	}
	return pending
}

// resolvePendingCommits repeats each commit with this build's client, and requires that the workspace has each line once.
func (f *fixture) resolvePendingCommits(pending []openMount) {
	var expectedLines []string
	for _, m := range pending {
		result, err := m.executor.Client.Commit(f.t.Context(), m.path, client.CommitOptions{Merge: client.MergeUnion, RequestID: m.executor.Name})
		require.NoError(f.t, err)
		require.True(f.t, result.Changed)
		f.runRelease(m.executor, 0, "unmount", m.path)
		expectedLines = append(expectedLines, m.path+"\n")
	}
	head := f.Mount(f.Executors[0], "pending", client.MountOptions{})
	require.EqualValues(f.t, 1+len(pending), head.Generation)
	journal, err := os.ReadFile(filepath.Join(head.Path, journalName))
	require.NoError(f.t, err)
	require.ElementsMatch(f.t, expectedLines, slices.Collect(strings.Lines(string(journal))))
}
