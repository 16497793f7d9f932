package writeback

import (
	"context"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/semaphore"

	"github.com/quillfern/snapws/internal/executor/merge"
	"github.com/quillfern/snapws/internal/executor/pathrules"
	"github.com/quillfern/snapws/internal/executor/snapshot"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/proto/pb"
)

func captureMount(t *testing.T, mount *directoryMount) *snapshot.Capture {
	capture, err := mount.Capture(t.Context(), snapshot.CaptureOptions{})
	require.NoError(t, err)
	t.Cleanup(capture.Close)
	return capture
}

// newTestLoop returns the merge loop of a mount that ran ownScript, and a merger whose head is the result of upstreamScript.
func newTestLoop(t *testing.T, mode pb.MergeMode, baseScript, ownScript, upstreamScript string) (*mergeLoop, *merge.Merger) {
	l, mount := editDirectory(t, nil, baseScript, ownScript)
	l.Writer, l.record = &Writer{mergeBytes: semaphore.NewWeighted(getMaxMergeBytes())}, &pb.LocalMount{Generation: 1}
	l.indexConversions = map[string]indexConversion{}
	_, upstreamMount := editDirectory(t, nil, baseScript, upstreamScript)
	upstream := captureMount(t, upstreamMount)
	c := &commit{CommitState: l, request: &pb.CommitRequest{Merge: mode}, capture: captureMount(t, mount)}
	var err error
	c.changes, _, err = l.findSavableChanges(t.Context(), c.capture)
	require.NoError(t, err)
	c.gitGroups, c.optional = c.findGitGroups(), l.findOptionalChanges(c.capture, c.changes, nil)
	loop := &mergeLoop{commit: c, own: l.newMergeMount(c.capture, c.optional)}
	return loop, loop.own.NewMerger(mode, upstream.Tree, func(ctx context.Context, entry manifest.Entry) ([]byte, error) {
		return readCaptured(ctx, upstream, entry)
	})
}

// mergeOutcome lists paths, separated by spaces. A deletion has the prefix "-", and merged content follows "=".
type mergeOutcome struct{ written, skipped, unresolved string }

func describeMerge(m *merge.Merger) mergeOutcome {
	if len(m.Unresolved) > 0 {
		return mergeOutcome{unresolved: strings.Join(sortKeys(m.Unresolved), " ")}
	}
	var written, skipped []string
	for _, entry := range m.ListEntries() {
		if content, isMerged := m.Merged[entry.Path]; isMerged {
			written = append(written, entry.Path+"="+strings.Join(strings.Fields(string(content)), ","))
		} else if !entry.Exists() {
			written = append(written, "-"+entry.Path)
		} else {
			written = append(written, entry.Path)
		}
	}
	for _, entry := range m.Skipped {
		skipped = append(skipped, string(entry.GetPath()))
	}
	return mergeOutcome{written: strings.Join(written, " "), skipped: strings.Join(skipped, " ")}
}

func TestMergeDecisions(t *testing.T) {
	const none, text, union = pb.MergeMode_MERGE_MODE_NONE, pb.MergeMode_MERGE_MODE_TEXT, pb.MergeMode_MERGE_MODE_UNION
	const neither, ours, theirs = merge.Neither, merge.Ours, merge.Theirs
	for name, c := range map[string]struct {
		mode                pb.MergeMode
		choice              merge.Side
		base, own, upstream string
		expected            mergeOutcome
	}{
		"no mode":                   {none, neither, "seq 3 > a", "sed -i s/1/x/ a", "sed -i s/3/y/ a", mergeOutcome{unresolved: "a"}},
		"separate edits":            {text, neither, "seq 3 > a", "sed -i s/1/x/ a", "sed -i s/3/y/ a", mergeOutcome{written: "a=x,2,y"}},
		"equal edits":               {text, neither, "echo 1 > a", "echo 2 > a", "echo 2 > a", mergeOutcome{unresolved: "a"}},
		"appends":                   {union, neither, "echo 1 > a", "echo 2 >> a", "echo 3 >> a", mergeOutcome{written: "a=1,3,2"}},
		"a mode and an edit":        {text, neither, "echo 1 > a", "chmod 700 a", "echo 2 > a", mergeOutcome{written: "a=2"}},
		"two modes":                 {text, neither, "echo 1 > a", "chmod 700 a", "chmod 750 a", mergeOutcome{unresolved: "a"}},
		"deleted and edited":        {text, neither, "echo 1 > a", "rm a", "echo 2 > a", mergeOutcome{unresolved: "a"}},
		"different moves":           {text, neither, "echo 1 > a", "mv a b", "mv a c", mergeOutcome{unresolved: "a"}},
		"ours of different moves":   {none, ours, "echo 1 > a; touch -d @1000000000 a", "mv a b", "mv a c", mergeOutcome{written: "-a b -c"}},
		"added to a deleted":        {text, neither, "mkdir d", "echo 1 > d/a", "rmdir d", mergeOutcome{unresolved: "d/a"}},
		"ours restores a directory": {none, ours, "mkdir d", "echo 1 > d/a", "rmdir d", mergeOutcome{written: "d d/a"}},
		"theirs keeps a directory":  {none, theirs, "mkdir d; echo 1 > d/a", "rm -r d", "echo 2 > d/b", mergeOutcome{written: "-d/a"}},
		"regenerable":               {text, neither, "mkdir __pycache__", "echo 1 > __pycache__/a", "echo 2 > __pycache__/a", mergeOutcome{skipped: "__pycache__/a"}},
		"atomic":                    {union, neither, "echo 1 > a.db", "echo 2 >> a.db", "echo 3 >> a.db", mergeOutcome{unresolved: "a.db"}},
	} {
		t.Run(name, func(t *testing.T) {
			loop, m := newTestLoop(t, c.mode, c.base, c.own, c.upstream)
			require.NoError(t, m.Rebase(t.Context(), merge.RebaseInput{
				Changes: loop.changes.All(), Choices: merge.Choices{"": c.choice},
				Classifier: newClassifier(t.Context(), loop.rules, loop.capture, m.Own, m.Saved, m.Head).Classifier,
			}))
			require.Equal(t, c.expected, describeMerge(m))
		})
	}
}

// TestGitMergeDecisions works in a bare repository at the root. $x is an object's name, and $p a pack's.
func TestGitMergeDecisions(t *testing.T) {
	const variables = "x=objects/ab/$(printf %038d 0) p=objects/pack/pack-$(printf %064d 0).pack; "
	const base = variables + "mkdir -p objects/ab objects/pack refs/heads/d refs/remotes logs/refs/remotes; " +
		"echo ref: refs/heads/main > HEAD; echo 0 > refs/heads/d/a; "
	object, pack := "objects/ab/"+strings.Repeat("0", 38), "objects/pack/pack-"+strings.Repeat("0", 64)+".pack"
	for name, c := range map[string]struct {
		base, own, upstream string
		expected            mergeOutcome
	}{
		"equal objects":                 {"", "echo 1 > $x", "echo 1 > $x", mergeOutcome{}},
		"another encoding of an object": {"", "echo 1 > $x", "echo 2 > $x", mergeOutcome{skipped: object}},
		"different packs of one name":   {"", "echo 1 > $p", "echo 2 > $p", mergeOutcome{unresolved: "objects " + pack}},
		"a temporary file":              {"", "echo 1 > objects/ab/tmp_obj_1", "echo 2 > refs/a", mergeOutcome{unresolved: "refs"}},
		"an invalid ref name":           {"", "echo 1 > refs/a..b", "echo 2 > $x", mergeOutcome{unresolved: "objects"}},
		"reftable":                      {"", "mkdir reftable; echo 1 > reftable/a", "echo 2 > $x", mergeOutcome{unresolved: "objects"}},
		"a directory removed here":      {"", "rm -r refs/heads/d", "echo 2 > refs/heads/d/b", mergeOutcome{written: "-refs/heads/d/a"}},
		"a directory removed upstream":  {"", "echo 1 > refs/heads/d/b", "rm -r refs/heads/d", mergeOutcome{written: "refs/heads/d refs/heads/d/b"}},
		"a ref in place of a directory": {"", "rm -r refs/heads/d; echo 1 > refs/heads/d", "echo 2 > refs/heads/d/b", mergeOutcome{unresolved: "refs"}},
		"a ref and its reflog":          {"", "echo 1 > logs/refs/a", "echo 2 > refs/a", mergeOutcome{unresolved: "refs"}},
		"equal remote refs": {
			"", "echo 1 | tee refs/remotes/a logs/refs/remotes/a", "echo 1 > refs/remotes/a; echo 2 > logs/refs/remotes/a", mergeOutcome{skipped: "logs/refs/remotes/a"},
		},
		"a branch behind a symbolic ref": {"echo ref: refs/heads/d/a > refs/heads/main",
			": > MERGE_HEAD", "echo 2 > refs/heads/d/a", mergeOutcome{unresolved: "refs"}},
		"FETCH_HEAD beside a deletion": {"echo 0 > $x", "echo 1 > FETCH_HEAD", "rm $x", mergeOutcome{unresolved: "objects"}},
		"a deletion beside FETCH_HEAD": {"echo 0 > $x", "rm $x", "echo 2 > FETCH_HEAD", mergeOutcome{unresolved: "FETCH_HEAD"}},
		"an empty packed-refs":         {"", "echo '# pack-refs with: peeled' > packed-refs", "echo 2 > refs/a", mergeOutcome{written: "packed-refs"}},
	} {
		t.Run(name, func(t *testing.T) {
			loop, m := newTestLoop(t, pb.MergeMode_MERGE_MODE_NONE, base+c.base, variables+c.own, variables+c.upstream)
			require.Equal(t, []string{""}, slices.Collect(maps.Values(loop.gitGroups)))
			require.NoError(t, loop.mergeGitGroups(t.Context(), m, &headReading{}))
			require.NoError(t, m.Finish(t.Context()))
			require.Equal(t, c.expected, describeMerge(m))
			if len(m.Unresolved) == 0 {
				require.NoError(t, m.Head.Apply(m.ListEntries()).ValidateSince(m.Head))
			}
		})
	}
}

// A merged write names the generation that it was merged with, and its path's base does not advance unless storage takes the mount's content.
func TestMergedProposal(t *testing.T) {
	loop, m := newTestLoop(t, pb.MergeMode_MERGE_MODE_UNION, "echo 1 | tee a b", "echo 2 | tee -a a b", "echo 3 >> a")
	head := &headReading{lastGeneration: 7, entries: map[string]headEntry{"a": {changedGeneration: 5, readGeneration: 6}}}
	merged, _ := loop.changes.Find("a")
	require.NoError(t, m.MergeChange(t.Context(), merged))
	m.Entries["b"] = loop.capture.Tree.Get("b")
	p := loop.newMergedProposal(m, head)

	bases := map[string]manifest.Generation{}
	for w := range p.writes {
		bases[w.Entry.Path] = w.BaseGeneration
	}
	require.Equal(t, map[string]manifest.Generation{"a": 6, "b": 1}, bases)
	saved := applyResult(slices.Collect(p.savedPaths), &pb.Result{Generation: &pb.GenerationInfo{Generation: 8}}, &pb.CommitResponse{})
	require.True(t, saved[0].GetDiverged())
	require.Zero(t, saved[0].GetBaseGeneration())
	require.Equal(t, "1\n2\n", string(saved[0].GetContent()))
	require.False(t, saved[1].GetDiverged())
	require.EqualValues(t, 8, saved[1].GetBaseGeneration())
}

func TestListDifferences(t *testing.T) {
	for _, counts := range [][2]string{{"3", "3"}, {"400", "3"}, {"3", "400"}, {"400", "400"}} {
		l, mount := editDirectory(t, nil, "mkdir g other; (cd g; touch a b $(seq "+counts[0]+"))",
			"rm g/a; echo 1 | tee g/b g/c; touch g/1; cd other; touch $(seq "+counts[1]+")")
		require.Equal(t, []string{"g/a", "g/b", "g/c"}, merge.ListDifferences(l.savedTree, captureMount(t, mount).Tree, pathrules.NewSubtreeGroup("g")), counts)
	}
}
