package nomount

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/testcluster"
)

func TestForkMerges(t *testing.T) {
	runSubtests(t, testcluster.Config{}, map[string]func(*testing.T, *fixture){
		"EqualCommitsOfOneMount": testForkMergesEqualCommitsOfOneMount, "Concurrent": testConcurrentForkMerges,
		"Unchanged": testUnchangedForkMergeMovesTheMark, "Source": testForkMergeNeedsItsSource, "TrackedReads": testForkMergeCountsEveryMatchAsRead,
		"MountsReads": testForkMergeHasTheGlobsOfItsMounts, "RevertedRead": testForkMergeSeesARevertedRead, "Excluded": testForkMergeSkipsNoExcludedPath,
		"RepeatWithoutTheFork": testForkMergeIsReplayedWithoutItsFork,
	})
}

// fork returns the fixture of a new fork.
func (f *fixture) fork(suffix string) *fixture {
	f.t.Helper()
	fork := *f
	fork.workspace += "-" + suffix
	_, err := f.writer.Fork(f.t.Context(), f.workspace, fork.workspace, client.ForkOptions{})
	require.NoError(f.t, err)
	return &fork
}

// The same random work is committed from one mount to a workspace, and merged from a fork into its twin. A conflict starts a new mount and fork.
func testForkMergesEqualCommitsOfOneMount(t *testing.T, f *fixture) {
	testcluster.RequireIntegration(t)
	twin, random := f.newTwin(), rand.New(rand.NewPCG(44, 1))
	for _, each := range []*fixture{f, twin} {
		each.create("mkdir d index && echo start | tee a b log.md")
		rules := client.PathRules{Atomic: []string{"index/"}, Merge: []client.MergeRule{{Glob: "*.md", Mode: "union"}}}
		_, err := each.writer.SetRules(t.Context(), each.workspace, rules)
		require.NoError(t, err)
	}
	edits := []string{
		"echo %s >> log.md", "echo %s >> log.md", "echo %s >> log.md", "echo %s > a", "echo %s > b", "echo %s > d/x", "echo %s > d/y", "echo %s > index/1",
		"echo %s > index/2", "rm -f own # %s", "echo %s > own",
	}
	var fork *fixture
	var directory string
	acceptedCount, longestCount := 0, 0
	for step := range 50 {
		if fork == nil {
			fork, directory, acceptedCount = twin.fork(fmt.Sprint(step)), f.mount(client.MountOptions{}), 0
		}
		if random.IntN(2) == 0 {
			script := fmt.Sprintf(edits[random.IntN(len(edits)-2)], fmt.Sprint("other-", step))
			f.commit(script)
			twin.commit(script)
		}
		script := fmt.Sprintf(edits[random.IntN(len(edits))], fmt.Sprint("own-", step))
		f.runScript(directory, script)
		fork.commit(script)
		result, err := f.writer.Commit(t.Context(), directory, client.CommitOptions{})
		require.Equal(t, summarizeCommit(result, err), summarizeCommit(twin.merge(client.MergeOptions{Fork: fork.workspace})), "step %d: %s", step, script)
		require.Equal(t, f.readAllFiles(), twin.readAllFiles(), "step %d: %s", step, script)
		if acceptedCount, longestCount = acceptedCount+1, max(longestCount, acceptedCount); err != nil {
			fork = nil
		}
	}
	require.Greater(t, longestCount, 5)
}

func testForkMergeIsReplayedWithoutItsFork(t *testing.T, f *fixture) {
	f.create("echo start > log")
	fork := f.fork("fork")
	fork.commit("echo work >> log")
	options := client.MergeOptions{Fork: fork.workspace, Commit: client.CommitOptions{RequestID: "merge"}}
	first, err := f.merge(options)
	require.NoError(t, err)
	testcluster.WaitUntil(t, "the fork is deleted", func() bool {
		_, err := f.writer.Delete(t.Context(), fork.workspace) // It is busy until the merge's pin is released.
		return err == nil
	})

	repeat, err := f.merge(options)
	require.NoError(t, err)
	require.True(t, repeat.Replayed)
	require.Equal(t, first.Generation, repeat.Generation)
	options.Commit.RequestID = "other"
	_, err = f.merge(options)
	require.ErrorIs(t, err, client.ErrNotFound)
}

func testConcurrentForkMerges(t *testing.T, f *fixture) {
	f.create("echo start > log")
	fork, expected := f.fork("fork"), "start\n"
	for round := range 3 {
		fork.commit(fmt.Sprintf("echo fork-%d >> log", round))
		f.commit(fmt.Sprintf("echo source-%d >> log", round))
		var merges sync.WaitGroup
		isChanged := make([]bool, 4)
		for index := range isChanged {
			merges.Go(func() {
				result, err := f.merge(client.MergeOptions{Fork: fork.workspace, Commit: client.CommitOptions{Merge: client.MergeUnion}})
				isChanged[index] = assert.NoError(t, err) && result.Changed
			})
		}
		merges.Wait()
		require.ElementsMatch(t, []bool{true, false, false, false}, isChanged)
		expected += fmt.Sprintf("source-%d\nfork-%[1]d\n", round)
		f.requireContent("log", expected)
	}
}

func testUnchangedForkMergeMovesTheMark(t *testing.T, f *fixture) {
	f.create("echo old > file")
	fork := f.fork("fork")
	options := client.MergeOptions{Fork: fork.workspace, Commit: client.CommitOptions{Merge: client.MergeText}}
	fork.commit("echo stale > .ninja_log")
	f.commit("echo new > file")
	omitted := f.requireMerge(options)
	require.Equal(t, []any{false, 1}, []any{omitted.Changed, len(omitted.Skipped)})
	fork.commit("echo added > added")

	options.DryRun = true
	require.True(t, f.requireMerge(options).Changed)
	options.DryRun, options.Commit.RequestID = false, "key"
	first := f.requireMerge(options)
	require.Equal(t, map[string]string{"file": "new\n", "added": "added\n"}, f.readAllFiles())
	require.Equal(t, omitted.Skipped, first.Skipped)
	repeat := f.requireMerge(options)
	require.Equal(t, []any{true, first.Generation}, []any{repeat.Replayed, repeat.Generation})
}

func testForkMergeNeedsItsSource(t *testing.T, f *fixture) {
	f.create("echo old > file")
	f.commit("echo new > file")
	fork := f.fork("fork")
	listed, err := f.reader.ListWorkspacesWithPrefix(t.Context(), fork.workspace)
	require.NoError(t, err)
	log, err := f.reader.ReadLog(t.Context(), fork.workspace, client.LogOptions{})
	require.NoError(t, err)
	require.Equal(t, []any{f.workspace, uint64(2), f.workspace, uint64(2)},
		[]any{listed[0].Source, listed[0].SourceGeneration, log[0].Source, log[0].SourceGeneration})

	_, err = f.writer.Commit(t.Context(), f.mount(client.MountOptions{}), client.CommitOptions{ToFork: f.workspace + "-rescued"})
	require.NoError(t, err)
	for _, options := range []client.MergeOptions{
		{Fork: f.workspace}, {Fork: fork.fork("nested").workspace}, {Fork: f.workspace + "-rescued"}, {},
		{Fork: fork.workspace, Checkpoint: "00"}, {Fork: fork.workspace, Commit: client.CommitOptions{Paths: []string{"file"}}},
	} {
		_, err := f.merge(options)
		require.ErrorIs(t, err, client.ErrInvalidArgument, "%+v", options)
	}
	fork.commit("echo forked > file")
	require.Contains(t, f.runScript(t.TempDir(), "snapws merge $WS --fork $WS-fork"), "Committed generation 3")
}

func testForkMergeCountsEveryMatchAsRead(t *testing.T, f *fixture) {
	f.create("echo 500 > limit")
	_, err := f.writer.UpdateConfiguration(t.Context(), f.workspace, client.ConfigurationUpdate{TrackReads: []string{"limit"}})
	require.NoError(t, err)
	fork := f.fork("trial")
	options := client.MergeOptions{Fork: fork.workspace}
	fork.commit("echo 400 > refund")
	f.commit("echo 1 > other")
	_, err = f.writer.Merge(t.Context(), f.workspace, options)
	require.NoError(t, err)

	fork.commit("echo 450 > refund")
	f.commit("echo 50 > limit")
	_, err = f.writer.Merge(t.Context(), f.workspace, options)
	require.ErrorIs(t, err, client.ErrConflict)
	require.ErrorContains(t, err, `"limit"`)
	options.Commit.AcceptStaleReads = true
	_, err = f.writer.Merge(t.Context(), f.workspace, options)
	require.NoError(t, err)
}

func testForkMergeSeesARevertedRead(t *testing.T, f *fixture) {
	f.create("echo 50 > limit")
	_, err := f.writer.UpdateConfiguration(t.Context(), f.workspace, client.ConfigurationUpdate{TrackReads: []string{"limit"}})
	require.NoError(t, err)
	fork := f.fork("trial")
	fork.commit("echo 500 > limit")
	f.requireMerge(client.MergeOptions{Fork: fork.workspace})
	f.commit("echo 50 > limit")
	fork.commit("cat limit > refund")
	_, err = f.merge(client.MergeOptions{Fork: fork.workspace})
	require.ErrorIs(t, err, client.ErrConflict)
	require.ErrorContains(t, err, `"limit"`)
}

func testForkMergeSkipsNoExcludedPath(t *testing.T, f *fixture) {
	f.create("echo 1 > file")
	fork := f.fork("trial")
	_, err := f.writer.SetRules(t.Context(), f.workspace, client.PathRules{Exclude: []string{"*.env"}})
	require.NoError(t, err)
	options := client.MergeOptions{Fork: fork.workspace, Commit: client.CommitOptions{Save: []string{"saved.env", "late.env"}}}
	for _, script := range []string{"echo 1 | tee secret.env saved.env", "echo 1 | tee secret.env late.env; echo 2 > saved.env"} {
		fork.commit(script)
		_, err = f.merge(options)
		require.ErrorIs(t, err, client.ErrInvalidArgument)
		require.ErrorContains(t, err, `"secret.env"`)
		fork.commit("rm secret.env")
		require.Empty(t, f.requireMerge(options).Skipped)
	}
	require.Equal(t, map[string]string{"file": "1\n", "saved.env": "2\n", "late.env": "1\n"}, f.readAllFiles())
}

func testForkMergeHasTheGlobsOfItsMounts(t *testing.T, f *fixture) {
	f.create("echo 500 | tee limit other")
	fork := f.fork("trial")
	directory := fork.mount(client.MountOptions{TrackReads: []string{"limit"}})
	f.runScript(directory, "cat limit > refund")
	_, err := f.writer.Commit(t.Context(), directory, client.CommitOptions{})
	require.NoError(t, err)
	f.commit("echo 50 > other")
	f.requireMerge(client.MergeOptions{Fork: fork.workspace, DryRun: true})
	f.commit("echo 50 > limit")
	_, err = f.merge(client.MergeOptions{Fork: fork.workspace})
	require.ErrorIs(t, err, client.ErrConflict)
	require.ErrorContains(t, err, `"limit"`)
}
