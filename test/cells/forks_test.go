package cells

import (
	"bytes"
	"context"
	"crypto/rand"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/internal/dev/bench/tree"
	"github.com/quillfern/snapws/test/testcluster"
)

func (f *fixture) scanTree(directory string) tree.Listing {
	listing, err := tree.Scan(directory)
	require.NoError(f.t, err)
	return listing
}

func TestForkIntoAnotherCellCopies(t *testing.T) {
	f, ctx := startCells(t, testcluster.Config{CellCount: 3}), t.Context()
	source := f.NewDirectory()
	require.NoError(t, tree.Generate(filepath.Join(source, "tree"), tree.NewSpec(1, 60, 10_000_000))) // It exceeds one window of the copy.
	f.Create("one/source", source)
	f.runJSON(0, nil, "config", "one/source", "--exclude", "*.tmp")
	f.commitFile(f.Executors[0], "one/source", "later")
	options := client.ForkOptions{Generation: 1, TTL: time.Hour, RequestID: "request"}
	created, err := f.api.Fork(ctx, "one/source", "two/fork", options)
	require.NoError(t, err)
	_, err = f.api.Fork(ctx, "one/absent", "two/other", client.ForkOptions{})
	require.ErrorIs(t, err, client.ErrNotFound)
	_, err = f.api.Merge(ctx, "one/source", client.MergeOptions{Fork: "two/fork"})
	require.ErrorIs(t, err, client.ErrInvalidArgument)

	directory := f.mountChanged(f.Executors[0], "one/source", "unsaved")
	_, err = f.api.Commit(ctx, directory, client.CommitOptions{ToFork: "zero/rescue", RequestID: "rescue"})
	require.NoError(t, err)
	replayed, err := f.api.Commit(ctx, directory, client.CommitOptions{ToFork: "zero/rescue", RequestID: "rescue"})
	require.NoError(t, err)
	require.True(t, replayed.Replayed)
	expectedRescue := f.scanTree(directory)

	f.runJSON(0, nil, "fork", "one/source", "one/deleted")
	f.runJSON(0, nil, "delete", "one/deleted")
	_, err = f.api.UndeleteWithOptions(ctx, "one/deleted", client.UndeleteOptions{NewName: "two/recovered"})
	require.ErrorIs(t, err, client.ErrInvalidArgument)
	_, err = f.api.UndeleteWithOptions(ctx, "one/deleted", client.UndeleteOptions{NewName: "new/recovered"})
	require.NoError(t, err)
	require.Equal(t, 1, f.getCells()["new"])

	f.stopCell(1)
	require.NoError(t, tree.CompareListings(f.scanTree(source), f.scanTree(f.Mount(f.Executors[1], "two/fork", client.MountOptions{}).Path)))
	require.NoError(t, tree.CompareListings(expectedRescue, f.scanTree(f.Mount(f.Executors[1], "zero/rescue", client.MountOptions{}).Path)))
	repeated, err := f.api.Fork(ctx, "one/source", "two/fork", options)
	require.NoError(t, err)
	require.Equal(t, []any{true, created.GenerationID}, []any{repeated.Replayed, repeated.GenerationID})
	forks, err := f.api.ListWorkspacesWithPrefix(ctx, "two/")
	require.NoError(t, err)
	require.Equal(t, []any{"one/source", uint64(1), false}, []any{forks[0].Source, forks[0].SourceGeneration, forks[0].ExpiresTime.IsZero()})
	rules, err := f.api.GetRules(ctx, "two/fork")
	require.NoError(t, err)
	require.Equal(t, []string{"*.tmp"}, rules.Exclude)
}

func TestPendingCommitToAnotherCellSurvivesACrash(t *testing.T) {
	testcluster.RequireIntegration(t)
	f := startCells(t, testcluster.Config{CellCount: 2, ExecutorCount: 1})
	executor := f.Executors[0]
	f.Create("zero/source", "")
	directory := f.mountChanged(executor, "zero/source", "text")
	var isPending atomic.Bool
	sending := executor.HandleAt("commit.before-effect", func(ctx context.Context, effect string) error {
		if effect == "commitfsm.Send" {
			isPending.Store(true)
			<-ctx.Done()
		}
		return nil
	})
	options, ended := client.CommitOptions{ToFork: "one/fork"}, make(chan error)
	go func() {
		_, err := f.api.Commit(t.Context(), directory, options)
		ended <- err
	}()
	testcluster.WaitUntil(t, "the commit is pending", isPending.Load)
	executor.Kill()
	sending.Disable()
	require.ErrorIs(t, <-ended, client.ErrOutcomeUnknown)
	f.StartAll()
	result, err := f.api.Commit(t.Context(), directory, options)
	require.NoError(t, err)
	require.Equal(t, "one/fork", result.Workspace)
	f.requireFile(f.api, "one/fork", "text")
}

func TestDeletedForkOfAnUnreportedCommitFailsOneCommit(t *testing.T) {
	testcluster.RequireIntegration(t)
	f := startCells(t, testcluster.Config{CellCount: 2, ExecutorCount: 1})
	executor := f.Executors[0]
	f.Create("zero/source", "")
	directory := f.mountChanged(executor, "zero/source", "text")
	var isSent atomic.Bool
	failing := executor.HandleAt("commit.before-effect", func(_ context.Context, effect string) error {
		if isSent.CompareAndSwap(false, effect == "commitfsm.Send") {
			return nil
		}
		return io.ErrClosedPipe // The result is not stored.
	})
	_, err := f.api.Commit(t.Context(), directory, client.CommitOptions{ToFork: "one/fork"})
	require.ErrorIs(t, err, client.ErrOutcomeUnknown)
	failing.Disable()
	_, err = f.api.AbortCommit(t.Context(), directory)
	require.ErrorIs(t, err, client.ErrAlreadyExists)
	_, err = f.api.Delete(t.Context(), "one/fork")
	require.NoError(t, err)
	_, err = f.api.Commit(t.Context(), directory, client.CommitOptions{})
	require.ErrorIs(t, err, client.ErrNotFound)
	_, err = f.api.Commit(t.Context(), directory, client.CommitOptions{})
	require.NoError(t, err)
	f.requireFile(f.api, "zero/source", "text")
}

func TestPurgeListsAndErasesForksInOtherCells(t *testing.T) {
	f, ctx := startCells(t, testcluster.Config{CellCount: 3, ExecutorCount: 1}), t.Context()
	secret := rand.Text() + rand.Text()
	f.Create("one/source", "")
	f.commitFile(f.Executors[0], "one/source", secret)
	chain := []string{"one/source", "one/near", "two/far", "two/child", "zero/farther", "one/returned"}
	for index := 1; index < len(chain)-1; index++ {
		f.runJSON(0, nil, "fork", chain[index-1], chain[index])
	}
	directory := f.Mount(f.Executors[0], "zero/farther", client.MountOptions{}).Path
	f.runJSON(0, nil, "commit", directory, "--to-fork", "one/returned")
	f.runJSON(0, nil, "unmount", directory)
	f.commitFile(f.Executors[0], "one/source", "removed")
	f.runJSON(0, nil, "fork", "one/source", "two/later")

	listRemaining := func() (forks []string, otherCount int) {
		result, err := f.api.Purge(ctx, "one/source", 3)
		require.NoError(t, err)
		for _, holder := range result.Remaining {
			if require.Contains(t, []string{"fork", "storage", "executor"}, holder.Kind); holder.Kind == "fork" {
				forks = append(forks, holder.Name)
			}
		}
		return forks, len(result.Remaining) - len(forks)
	}
	require.NotEmpty(t, f.findFiles(secret))
	for index, name := range chain[1:] {
		forks, _ := listRemaining()
		require.ElementsMatch(t, chain[index+1:], forks)
		_, err := f.api.DeleteAndPurge(ctx, name)
		require.NoError(t, err)
	}
	testcluster.WaitUntil(t, "nothing remains", func() bool {
		forks, otherCount := listRemaining()
		return len(forks)+otherCount == 0
	})
	require.Empty(t, f.findFiles(secret))
	f.requireFile(f.api, "two/later", "removed")
}

// findFiles returns the files of the storage nodes and of the executors' caches that contain text.
func (f *fixture) findFiles(text string) (paths []string) {
	for _, node := range slices.Concat(f.Storage, f.Executors) {
		directory := node.DataDirectory
		if node.Client != nil {
			directory = filepath.Join(directory, "cache")
		}
		require.NoError(f.t, filepath.WalkDir(directory, func(path string, _ fs.DirEntry, _ error) error {
			if data, _ := os.ReadFile(path); bytes.Contains(data, []byte(text)) { // A node deletes files meanwhile.
				paths = append(paths, path)
			}
			return nil
		}))
	}
	return paths
}

func TestPurgeOfAForkErasesWhatItsMountUploadedToAnotherCell(t *testing.T) {
	testPurgeOfUploadsToAnotherCell(t, false)
}

func TestPurgeOfALostForkErasesWhatItsMountUploadedToAnotherCell(t *testing.T) {
	testPurgeOfUploadsToAnotherCell(t, true)
}

func testPurgeOfUploadsToAnotherCell(t *testing.T, isForkLost bool) {
	testcluster.RequireIntegration(t)
	f, ctx := startCells(t, testcluster.Config{CellCount: 2, ExecutorCount: 1}), t.Context()
	f.Create("zero/source", "")
	location, name := f.createBackup()
	content := make([]byte, 2<<20)
	_, _ = rand.Read(content) // It never fails.
	secret := string(content[1000:1064])
	directory := f.mountChanged(f.Executors[0], "zero/source", string(content))
	f.commitFile(f.Executors[0], "zero/source", "other")
	f.runJSON(3, nil, "commit", directory)
	require.NotEmpty(t, f.findFiles(secret))
	f.runJSON(0, nil, "commit", directory, "--to-fork", "one/rescue")
	f.runJSON(0, nil, "unmount", directory, "--discard")
	if isForkLost {
		f.stopCell(1)
		directory := f.FoundCell(1, location, name)[0].IdentityDirectory
		for _, arguments := range [][]string{{"add-cell"}, {"confirm-executors", f.Executors[0].Name}, {"discard-lost"}} {
			f.runJSON(0, nil, append([]string{"cluster", "--identity-dir", directory}, arguments...)...)
		}
	}
	testcluster.WaitUntil(t, "nothing remains", func() bool {
		result, err := f.api.DeleteAndPurge(ctx, "one/rescue")
		require.NoError(t, err)
		return len(result.Remaining) == 0
	})
	require.Empty(t, f.findFiles(secret))
}

func TestForkOfAMissingWorkspaceAssignsNoNamespace(t *testing.T) {
	f, ctx := startCells(t, testcluster.Config{CellCount: 2}), t.Context()
	for _, source := range []string{"one/absent", "unassigned/absent"} {
		_, err := f.api.Fork(ctx, source, "new/fork", client.ForkOptions{})
		require.ErrorIs(t, err, client.ErrNotFound)
	}
	require.Equal(t, map[string]int{"zero": 0, "one": 1}, f.getCells())

	// An executor that has not cached the namespace repeats the request without its source.
	f.Create("zero/source", "")
	options := client.ForkOptions{RequestID: "request"}
	created, err := f.api.Fork(ctx, "zero/source", "new/fork", options)
	require.NoError(t, err)
	f.runJSON(0, nil, "delete", "zero/source")
	replayed, err := f.Executors[1].Client.Fork(ctx, "zero/source", "new/fork", options)
	require.NoError(t, err)
	require.True(t, replayed.Replayed)
	require.Equal(t, created.GenerationID, replayed.GenerationID)
}

func TestPurgeErasesARefusedForkInAnotherCell(t *testing.T) {
	f, secret := startCells(t, testcluster.Config{CellCount: 2, ExecutorCount: 1}), rand.Text()+rand.Text()
	f.Create("zero/source", "")
	f.commitFile(f.Executors[0], "zero/source", secret)
	f.Create("one/only", "")
	f.runJSON(0, nil, "quota", "set", "one/", "--workspaces", "1")
	f.runJSON(1, nil, "fork", "zero/source", "one/copy")
	f.waitForPurge("zero/source")
	require.Empty(t, f.findFiles(secret))
}

func TestPurgeOfAForkErasesItsExpiredSourceInAnotherCell(t *testing.T) {
	testcluster.RequireIntegration(t)
	f, secret := startCells(t, testcluster.Config{CellCount: 2, ExecutorCount: 1, StorageFlags: []string{"--retention=0s"}}), rand.Text()+rand.Text()
	f.Create("zero/source", "")
	f.commitFile(f.Executors[0], "zero/source", secret)
	f.runJSON(0, nil, "unmount", f.Mount(f.Executors[0], "zero/source", client.MountOptions{Complete: true}).Path)
	f.runJSON(0, nil, "fork", "zero/source", "one/moved")
	f.runJSON(0, nil, "delete", "zero/source")
	f.runJSON(0, nil, "gc")
	f.waitForPurge("one/moved")
	require.Empty(t, f.findFiles(secret))
}

func (f *fixture) waitForPurge(workspace string) {
	testcluster.WaitUntil(f.t, "nothing remains", func() bool {
		result, err := f.api.DeleteAndPurge(f.t.Context(), workspace)
		require.NoError(f.t, err)
		return len(result.Remaining) == 0
	})
}
