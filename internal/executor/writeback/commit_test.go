package writeback

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/cluster/storageclient"
	"github.com/quillfern/snapws/internal/executor/changeset"
	"github.com/quillfern/snapws/internal/executor/merge"
	"github.com/quillfern/snapws/internal/executor/snapshot"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/internal/storage/state"
	"github.com/quillfern/snapws/proto/pb"
)

func encodePaths(paths string) (encoded [][]byte) {
	for path := range strings.FieldsSeq(paths) {
		encoded = append(encoded, []byte(path))
	}
	return encoded
}

func TestSelectionDecisions(t *testing.T) {
	const database = `printf 'SQLite format 3\0' > m; truncate -s 4096 m; `
	for name, c := range map[string]struct {
		paths, base, script string
		expected            decisions
		captureCount        int
	}{
		"a name is no prefix":       {"a", "", "touch a ab; mkfifo ac", decisions{saved: "a"}, 1},
		"new directories":           {"d/e/a", "", "mkdir -p d/e d/f; touch d/e/a d/b", decisions{saved: "d d/e d/e/a"}, 1},
		"a parent's mode":           {"d/a", "mkdir d", "chmod 700 d; touch d/a", decisions{saved: "d/a"}, 1},
		"a file became the parent":  {"d/a", "touch d", "rm d; mkdir d; touch d/a", decisions{saved: "d d/a"}, 1},
		"a deleted parent":          {"d/a", "mkdir d; touch d/a d/b", "rm -r d", decisions{saved: "d/a"}, 1},
		"nothing in a new parent":   {"d/a", "", "mkdir d; touch d/b", decisions{}, 1},
		"the log of a database":     {"m", database, "echo 1 | tee m-wal other", decisions{saved: "m-wal", grouped: "m-wal"}, 2},
		"the database of a log":     {"m-wal", "", database + "echo 1 > m-wal", decisions{saved: "m m-wal", grouped: "m m-wal"}, 2},
		"a group within the path":   {"d", "mkdir d; cd d; " + database, "echo 1 > d/m-wal", decisions{saved: "d/m-wal", grouped: "d/m-wal"}, 1},
		"a part of a group":         {".git/a", "mkdir .git", "touch .git/a .git/b", decisions{saved: ".git/a .git/b", grouped: ".git/a .git/b"}, 2},
		"an unchanged part of one":  {".git/a", "mkdir .git", "touch .git/b", decisions{}, 1},
		"skipped paths of the path": {"d", "", "mkdir d; mkfifo d/a b", decisions{saved: "d", skipped: "d/a"}, 1},
	} {
		t.Run(name, func(t *testing.T) {
			l, mount := editDirectory(t, nil, c.base, c.script)
			capture, err := l.CapturePaths(t.Context(), mount, snapshot.CaptureOptions{}, encodePaths(c.paths))
			require.NoError(t, err)
			defer capture.Close()
			require.Equal(t, c.expected, findDecisions(t, l, capture))
			require.Equal(t, c.captureCount, mount.captureCount)

			// What counts as saved afterwards is a valid tree that has exactly those changes.
			changes, _, err := l.findSavableChanges(t.Context(), capture)
			require.NoError(t, err)
			savedTree := (&commit{CommitState: l, capture: capture, changes: changes}).buildSavedTree()
			require.NoError(t, savedTree.ValidateSince(l.savedTree))
			var savedPaths []string
			for _, entry := range manifest.ListChanges(l.savedTree, savedTree) {
				savedPaths = append(savedPaths, entry.Path)
			}
			require.Equal(t, c.expected.saved, strings.Join(savedPaths, " "))
		})
	}
}

func TestPreconditionDecisions(t *testing.T) {
	const repository = "mkdir -p .git/objects .git/refs; touch .git/HEAD; "
	for name, c := range map[string]struct {
		required, base, script string
		// expected has each precondition, with "?" if a merge may renew it.
		expected string
	}{
		"plain files":              {"", "touch a", "echo 1 > a", ""},
		"a database":               {"", "", "echo 1 > a.sqlite", "a.sqlite a.sqlite-journal a.sqlite-shm a.sqlite-wal"},
		"a required database":      {"a.sqlite", "touch a.sqlite", "touch b", "a.sqlite a.sqlite-journal a.sqlite-shm a.sqlite-wal"},
		"a replaced directory":     {"", "mkdir d; touch d/a", "rm -r d; mkdir d", "d"},
		"a Git directory":          {"b", repository, "touch .git/refs/a", ".git? b"},
		"a required one":           {".git", repository, "touch .git/refs/a", ".git"},
		"a new one":                {"", "", repository, ".git"},
		"only the name of one":     {"", "mkdir .git", "touch .git/a", ".git"},
		"one in a replaced parent": {"", "mkdir d; cd d; " + repository, "mv d e; mkdir d; mv e/.git d; rmdir e; touch d/a d/.git/refs/a", "d/.git? d"},
	} {
		t.Run(name, func(t *testing.T) {
			loop, _ := newTestLoop(t, pb.MergeMode_MERGE_MODE_NONE, c.base, c.script, "")
			loop.storage, loop.request.RequireUnchanged = &storageclient.Client{}, encodePaths(c.required)
			require.NoError(t, loop.addPreconditions(t.Context()))
			loop.adoptGitMerge(&merge.Merger{}, 9)
			var described []string
			for _, precondition := range loop.preconditions {
				described = append(described, string(precondition.GetPath())+map[uint64]string{1: "", 9: "?"}[precondition.GetBaseGeneration()])
			}
			require.Equal(t, c.expected, strings.Join(described, " "))
		})
	}
}

func TestRoleDecisions(t *testing.T) {
	loop, _ := newTestLoop(t, pb.MergeMode_MERGE_MODE_NONE,
		`printf 'out: in\n\tcp in out\n' > Makefile; mkdir -p .git __pycache__ cleaned/__pycache__; touch in __pycache__/old cleaned/__pycache__/old`,
		"echo 1 | tee in out m.py .git/a __pycache__/new; rm __pycache__/old cleaned/__pycache__/old; mkdir target; touch target/CACHEDIR.TAG target/a.db", "")
	loop.times.roles = map[string]pb.ChangeRole{}
	classifier := changeset.NewBuildClassifier(loop.outputs.IsOutput, loop.capture.Tree, loop.capture.ReadChunk)
	require.True(t, loop.classifyChanges(t.Context(), classifier))
	roles := map[string]pb.ChangeRole{}
	for change := range loop.changes.All() {
		roles[change.After.Path] = loop.times.getRole(change.After)
	}
	require.Equal(t, fmt.Sprint(map[string]pb.ChangeRole{
		"in": changeset.RoleSource, "m.py": changeset.RolePythonSource, "out": changeset.RoleOutput, ".git/a": changeset.RoleNone,
		"__pycache__/new": changeset.RoleRegenerable, "__pycache__/old": changeset.RoleRegenerable,
		"cleaned/__pycache__/old": changeset.RoleNone, // Nothing was rebuilt there.
		// A member of an atomic group is never omitted, so neither is its directory.
		"target": changeset.RoleNone, "target/a.db": changeset.RoleOutput, "target/CACHEDIR.TAG": changeset.RoleRegenerable,
	}), fmt.Sprint(roles))
}

func TestFinalCheckRejectsAChangeThatAFilterDropped(t *testing.T) {
	loop, _ := newTestLoop(t, pb.MergeMode_MERGE_MODE_NONE, "touch a b", "echo 1 | tee a b", "")
	require.NoError(t, loop.checkDispositions(loop.newVerbatimProposal()))
	loop.changes, loop.skipped = loop.changes[:1], []*pb.SkippedPath{{Path: []byte("b"), Reason: reasonTimeYielded}}
	_, err := loop.sendProposal(t.Context(), loop.newVerbatimProposal(), nil)
	require.ErrorContains(t, err, `"b" is neither saved nor reported`)
	loop.changes = nil
	_, err = loop.finishUnchanged(t.Context(), loop.newVerbatimProposal())
	require.ErrorContains(t, err, `"a" is neither saved nor reported`)
}

func TestReplacedDirectoriesBeyondTheLimitBecomeTheirParents(t *testing.T) {
	require.Equal(t, state.MaxPreconditions, maxPreconditionCount)
	directories := strings.Fields("a b/c b/d/e b/d/f")
	for maxCount, expected := range map[int]string{4: "a b/c b/d/e b/d/f", 3: "a b/c b/d", 2: "a b", 1: "a b"} {
		require.Equal(t, expected, strings.Join(coarsenDirectories(directories, maxCount), " "))
	}
}
