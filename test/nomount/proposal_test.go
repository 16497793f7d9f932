package nomount

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/testcluster"
)

func TestProposals(t *testing.T) {
	runSubtests(t, testcluster.Config{}, map[string]func(*testing.T, *fixture){
		"EqualsACommit": testMergeEqualsACommit, "Read": testProposalIsReadWithoutExcludedPaths, "OnlyOnce": testCheckpointIsMergedOnlyOnce,
		"Large": testLargeMerge, "Git": testProposalsOfGitBranches, "CommandLine": testProposalCommands,
		"Review": testRunThatProposesCannotCommit, "ReadOnly": testSocketOfAReadOnlyMountStoresNothing, "EmptyPart": testKeyOfAnEmptyPartLeavesTheProposal,
	})
}

// propose returns the ID of a proposal of script's changes to the newest generation.
func (f *fixture) propose(script string) string {
	f.t.Helper()
	directory := f.mount(client.MountOptions{})
	f.runScript(directory, script)
	return f.proposeMount(directory)
}

func (f *fixture) proposeMount(directory string) string {
	f.t.Helper()
	proposal, err := f.writer.Checkpoint(f.t.Context(), directory, client.CheckpointOptions{Propose: true})
	require.NoError(f.t, err)
	require.NoError(f.t, f.writer.Unmount(f.t.Context(), directory, client.UnmountOptions{Discard: true}))
	return proposal.ID
}

// merge uses another executor than propose.
func (f *fixture) merge(options client.MergeOptions) (client.CommitResult, error) {
	return f.reader.Merge(f.t.Context(), f.workspace, options)
}

func (f *fixture) requireMerge(options client.MergeOptions) client.CommitResult {
	f.t.Helper()
	result, err := f.merge(options)
	require.NoError(f.t, err)
	return result
}

// newTwin returns a fixture for a second workspace.
func (f *fixture) newTwin() *fixture {
	twin := *f
	twin.workspace += "-twin"
	return &twin
}

// pickScript returns up to three edits. Each succeeds whatever the others have done.
func pickScript(random *rand.Rand, label string) string {
	edits := []string{
		"echo %s >> log.md", "echo %s >> log.md", "echo %s > a", "echo %s > b", "rm -f b # %s", "mkdir -p d && echo %s > d/x", "mkdir -p d && echo %s > d/y",
		"rm -rf d # %s", "rm -rf d && mkdir d && echo %s > d/z", "mkdir -p index && echo %s > index/1", "mkdir -p index && echo %s > index/2",
		"mkdir -p out && echo %s > out/built", "mkdir -p tmp && echo %s > tmp/scratch", "if [ -f a ]; then mkdir -p tmp && mv a tmp/a; fi # %s",
		"if [ -f b ]; then mkdir -p out && mv b out/b; fi # %s", "if [ -f a ]; then mv a c; fi # %s",
	}
	var lines []string
	for range 1 + random.IntN(3) {
		lines = append(lines, fmt.Sprintf(edits[random.IntN(len(edits))], label))
	}
	return strings.Join(lines, "\n")
}

func summarizeCommit(result client.CommitResult, err error) string {
	var paths []string
	for _, skipped := range result.Skipped {
		paths = append(paths, skipped.Path)
	}
	return fmt.Sprint(client.GetCode(err), result.Changed, paths)
}

// The same random work is committed from a mount to one workspace, and merged as a proposal into its twin.
func testMergeEqualsACommit(t *testing.T, f *fixture) {
	testcluster.RequireIntegration(t)
	fixtures, random, codes := []*fixture{f, f.newTwin()}, rand.New(rand.NewPCG(44, 0)), map[client.Code]int{}
	for _, each := range fixtures {
		each.create("echo start | tee a b log.md")
		_, err := each.writer.SetRules(t.Context(), each.workspace, client.PathRules{
			Atomic: []string{"index/"}, Regenerable: []string{"out/"}, Exclude: []string{"tmp/"}, Merge: []client.MergeRule{{Glob: "*.md", Mode: "union"}},
		})
		require.NoError(t, err)
	}
	for step := range 40 {
		var scripts [3]string // The mount's earlier commit, its changes, and a concurrent commit.
		for index := range scripts {
			if index == 1 || random.IntN(3) > 0 {
				scripts[index] = pickScript(random, fmt.Sprint(step, "-", index))
			}
		}
		isOtherFirst, options := random.IntN(2) == 0, client.CommitOptions{Merge: []client.MergeMode{client.MergeNone, client.MergeText}[random.IntN(2)]}
		var summaries []string
		for _, each := range fixtures {
			commitScript := func(directory, script string) {
				each.runScript(directory, script)
				_, _ = each.writer.Commit(t.Context(), directory, client.CommitOptions{}) // Both workspaces give the same result.
			}
			own, other := each.mount(client.MountOptions{}), each.mount(client.MountOptions{})
			if isOtherFirst {
				commitScript(other, scripts[2])
			}
			if commitScript(own, scripts[0]); !isOtherFirst {
				commitScript(other, scripts[2])
			}
			require.NoError(t, each.writer.Unmount(t.Context(), other, client.UnmountOptions{Discard: true}))
			if each.runScript(own, scripts[1]); each == f {
				result, err := each.writer.Commit(t.Context(), own, options)
				summaries, codes[client.GetCode(err)] = append(summaries, summarizeCommit(result, err)), codes[client.GetCode(err)]+1
				require.NoError(t, each.writer.Unmount(t.Context(), own, client.UnmountOptions{Discard: true}))
				continue
			}
			checkpoint, before := each.proposeMount(own), each.readAllFiles()
			summaries = append(summaries, summarizeCommit(each.merge(client.MergeOptions{Checkpoint: checkpoint, Commit: options, DryRun: true})))
			require.Equal(t, before, each.readAllFiles())
			summaries = append(summaries, summarizeCommit(each.merge(client.MergeOptions{Checkpoint: checkpoint, Commit: options})))
		}
		require.Equal(t, []string{summaries[0], summaries[0], summaries[0]}, summaries, "step %d: %q", step, scripts)
		require.Equal(t, f.readAllFiles(), fixtures[1].readAllFiles(), "step %d: %q", step, scripts)
	}
	require.Positive(t, codes[""]*codes[client.ErrConflict], "%v", codes)
}

func testKeyOfAnEmptyPartLeavesTheProposal(t *testing.T, f *fixture) {
	f.create("touch unchanged")
	options := client.MergeOptions{Checkpoint: f.propose("echo work > new"), Commit: client.CommitOptions{Paths: []string{"unchanged"}, RequestID: "part"}}
	result, err := f.merge(options)
	require.NoError(t, err)
	require.False(t, result.Changed)
	options.Commit.Paths = nil
	_, err = f.merge(options)
	require.ErrorIs(t, err, client.ErrInvalidArgument)
	options.Commit.RequestID = "whole"
	f.requireMerge(options)
	f.requireContent("new", "work\n")
}

func testProposalIsReadWithoutExcludedPaths(t *testing.T, f *fixture) {
	f.create("echo kept > kept; echo old > edited; echo old > deleted")
	_, err := f.writer.UpdateRules(t.Context(), f.workspace, client.PathRules{Exclude: []string{"secrets/"}})
	require.NoError(t, err)
	checkpoint := f.propose("echo new > edited; rm deleted; mkdir secrets d; echo token > secrets/key; touch secrets/x.sqlite-shm; ln -s ../kept d/link")
	f.commit("echo later > later")

	require.Equal(t, []string{"d", "d/link", "edited", "kept"}, f.listPaths("", client.ListOptions{Checkpoint: checkpoint, Recursive: true}))
	for path, expected := range map[string]string{"kept": "ept\n", "edited": "ew\n"} {
		content, err := f.readFile(path, client.ReadOptions{Checkpoint: checkpoint, Offset: 1})
		require.NoError(t, err)
		require.Equal(t, expected, content)
	}
	for _, path := range []string{"secrets/key", "deleted", "later"} {
		_, err := f.readFile(path, client.ReadOptions{Checkpoint: checkpoint})
		require.ErrorIs(t, err, client.ErrNotFound, path)
	}
	changes, err := f.reader.DiffCheckpoint(t.Context(), f.workspace, checkpoint)
	require.NoError(t, err)
	require.Equal(t, "[{d added} {d/link added} {deleted deleted} {edited modified}]", fmt.Sprint(changes))
	var patch, archive bytes.Buffer
	require.NoError(t, f.reader.ReadCheckpointPatch(t.Context(), f.workspace, checkpoint, &patch))
	require.NoError(t, f.reader.ExportWithOptions(t.Context(), f.workspace, &archive, client.ExportOptions{Checkpoint: checkpoint}))
	for _, output := range []string{patch.String(), archive.String()} {
		require.Contains(t, output, "new\n")
		require.NotContains(t, output, "secrets")
	}

	twin := f.newTwin()
	twin.create("true")
	_, err = twin.merge(client.MergeOptions{Checkpoint: checkpoint})
	require.ErrorIs(t, err, client.ErrNotFound)
	_, err = f.readFile("kept", client.ReadOptions{Checkpoint: checkpoint, Generation: 1})
	require.ErrorIs(t, err, client.ErrInvalidArgument)
	f.requireMerge(client.MergeOptions{Checkpoint: checkpoint, Commit: client.CommitOptions{Save: []string{"secrets/key"}}})
	f.requireContent("secrets/key", "token\n")
}

func testCheckpointIsMergedOnlyOnce(t *testing.T, f *fixture) {
	f.create("echo start > log")
	directory := f.mount(client.MountOptions{})
	f.runScript(directory, "echo entry >> log")
	checkpoint, err := f.writer.Checkpoint(t.Context(), directory, client.CheckpointOptions{})
	require.NoError(t, err)
	f.commit("echo other >> log")
	options, codes := client.MergeOptions{Checkpoint: checkpoint.ID, Commit: client.CommitOptions{Merge: client.MergeUnion}}, make([]client.Code, 4)
	var merges sync.WaitGroup
	for index := range codes {
		merges.Go(func() {
			_, err := f.merge(options)
			codes[index] = client.GetCode(err)
		})
	}
	merges.Wait()
	require.ElementsMatch(t, []client.Code{"", client.ErrSuperseded, client.ErrSuperseded, client.ErrSuperseded}, codes)
	_, err = f.writer.Commit(t.Context(), directory, options.Commit)
	require.ErrorIs(t, err, client.ErrSuperseded)
	f.requireContent("log", "start\nother\nentry\n")

	// The fence is in the next checkpoint, and its acceptance merges no file.
	options.Checkpoint = f.proposeMount(directory)
	_, err = f.merge(options)
	require.ErrorIs(t, err, client.ErrSuperseded)
	options.Commit.AcceptSuperseded = true
	_, err = f.merge(options)
	require.ErrorIs(t, err, client.ErrConflict)

	// The repeat of a merge of some paths does not stand for the whole proposal.
	options = client.MergeOptions{Checkpoint: f.propose("touch a b"), Commit: client.CommitOptions{Paths: []string{"a"}, RequestID: "part"}}
	f.requireMerge(options)
	require.True(t, f.requireMerge(options).Replayed)
	options.Commit.Paths = nil
	_, err = f.merge(options)
	require.ErrorIs(t, err, client.ErrInvalidArgument)
	require.Equal(t, []string{"a", "log"}, f.listPaths("", client.ListOptions{}))
}

// The delta is staged, and its chunks are in packs.
func testLargeMerge(t *testing.T, f *fixture) {
	f.create("true")
	checkpoint := f.propose("mkdir d && cd d && seq 3000 | split -l 1 -a 4 && seq 500000 > ../large")
	require.Equal(t, uint64(1), f.requireMerge(client.MergeOptions{Checkpoint: checkpoint, DryRun: true}).Generation)
	require.Empty(t, f.listPaths("", client.ListOptions{}))
	require.Equal(t, uint64(2), f.requireMerge(client.MergeOptions{Checkpoint: checkpoint}).Generation)
	f.runScript(f.mount(client.MountOptions{}), `seq 500000 | cmp - large && test "$(cat d/*)" = "$(seq 3000)"`)
}

func testProposalsOfGitBranches(t *testing.T, f *fixture) {
	const git = "git -c user.name=test -c user.email=test@example.com"
	f.create("git init -q -b main && echo start > file && git add . && " + git + " commit -qm start")
	var checkpoints []string
	for _, branch := range []string{"one", "two"} {
		checkpoints = append(checkpoints, f.propose(fmt.Sprintf("git switch -qc %s && echo %[1]s > file && %s commit -qam %[1]s && git switch -q main", branch, git)))
	}
	checkpoints = append(checkpoints, f.propose("echo staged > added && git add added"))
	for _, checkpoint := range checkpoints {
		f.requireMerge(client.MergeOptions{Checkpoint: checkpoint})
	}
	output := f.runScript(f.mount(client.MountOptions{}), "git fsck --no-progress --no-dangling && git show one:file two:file && git status --short")
	require.Equal(t, "one\ntwo\nA  added", strings.TrimSpace(output))
}

func testProposalCommands(t *testing.T, f *fixture) {
	f.create("echo 500 > limit")
	runCommand := func(expectedCode int, arguments ...string) string {
		output, exitCode := f.RunCLI(f.Executors[0], arguments...)
		assert.Equal(t, expectedCode, exitCode, "%q: %s", arguments, output)
		return output
	}
	var run client.RunResult
	output := runCommand(0, "run", f.workspace, "--json", "--no-isolation", "--propose", "--require-unchanged", "limit", "--", "sh", "-c", "echo 400 > refund")
	require.NoError(t, json.Unmarshal([]byte(output), &run))
	require.Empty(t, run.KeptPath)
	flag := "--checkpoint=" + run.Checkpoint
	require.Equal(t, "400\n", runCommand(0, "cat", f.workspace, "refund", flag))
	require.Contains(t, runCommand(0, "ls", f.workspace, flag), "refund")
	require.Contains(t, runCommand(0, "diff", f.workspace, flag, "--patch"), "+400")
	require.Contains(t, runCommand(0, "export", f.workspace, flag), "refund")
	require.Contains(t, runCommand(0, "merge", f.workspace, flag, "--dry-run"), "would be accepted on generation 1")
	runCommand(2, "diff", f.workspace, "1", flag)
	runCommand(2, "merge", f.workspace)
	runCommand(1, "run", f.workspace, "--propose", "-m", "lost", "--", "true")

	f.commit("echo 50 > limit")
	require.Contains(t, runCommand(3, "merge", f.workspace, flag, "--json"), `"path":"limit"`)
	require.Contains(t, runCommand(0, "checkpoint", "--list", f.workspace, "--json"), `"proposal":true`)
}

func testRunThatProposesCannotCommit(t *testing.T, f *fixture) {
	f.create("echo old > file")
	options := client.RunOptions{Propose: true, CreatesSockets: true, ScratchDirectory: f.NewDirectory()}
	result, err := f.writer.Run(t.Context(), f.workspace, options, func(_ context.Context, mount client.Mount) error {
		require.Contains(t, f.runScript(mount.Path, "echo new > file; ! snapws --socket "+mount.Socket+" commit . 2>&1"), "permission_denied")
		return nil
	})
	require.NoError(t, err)
	f.requireContent("file", "old\n")
	f.requireMerge(client.MergeOptions{Checkpoint: result.Checkpoint})
	f.requireContent("file", "new\n")
}

// A token with only the right to read can make such a mount.
func testSocketOfAReadOnlyMountStoresNothing(t *testing.T, f *fixture) {
	f.create("echo old > file")
	socket := filepath.Join(f.NewDirectory(), "socket")
	directory := f.mount(client.MountOptions{ReadOnly: true, Socket: socket})
	f.commit("echo new > file")
	require.Contains(t, f.runScript(directory, "! snapws --socket "+socket+" commit . --require-head --request-id key 2>&1"), "conflict")
	writable := f.mount(client.MountOptions{})
	f.runScript(writable, "echo newer > file")
	_, err := f.writer.Commit(t.Context(), writable, client.CommitOptions{RequireHead: true, RequestID: "key"})
	require.NoError(t, err)
	require.Contains(t, f.runScript(directory, "! snapws --socket "+socket+" checkpoint . --propose 2>&1"), "permission_denied")
}
