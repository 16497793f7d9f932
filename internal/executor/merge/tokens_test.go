package merge

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/executor/changeset"
	"github.com/quillfern/snapws/internal/executor/gitindex"
	"github.com/quillfern/snapws/internal/executor/pathrules"
	"github.com/quillfern/snapws/internal/executor/snapshot"
	"github.com/quillfern/snapws/internal/executor/snapshot/renames"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/proto/pb"
)

// A tokenFile has the content of the base's file at origin, or new content if that is empty.
type tokenFile struct {
	origin, content string
	modifiedNanos   int64
}

type tokenTree map[string]tokenFile

var (
	tokenRules = &pb.PathRules{Regenerable: []string{"build/"}, Exclude: []string{"tmp/"}}
	tokenPaths = []string{"a", "b", "c", "equal", "x", "y", "build/copy", "build/x", "tmp/x"}
	// tokenBase has a source and an output that are equal to other sources.
	tokenBase = tokenTree{"a": {"a", "A\n", 1}, "b": {"b", "B\n", 2}, "c": {"c", "C\n", 3}, "equal": {"equal", "A\n", 4}, "build/copy": {"", "B\n", 5}}
)

func (tree tokenTree) toFiles() files {
	converted := files{}
	for path, file := range tree {
		converted[path] = file.content
	}
	return converted
}

func (tree tokenTree) toSource() gitindex.Source {
	source := tree.toFiles().toSource()
	for path, file := range tree {
		source.Tree = source.Tree.Apply([]manifest.Entry{source.Tree.Get(path).WithTime(file.modifiedNanos)})
	}
	return source
}

func (tree tokenTree) hasOrigin(origin string) bool {
	return slices.ContainsFunc(slices.Collect(maps.Values(tree)), func(file tokenFile) bool { return file.origin == origin })
}

// isTarget reports whether path has the file of a source that is no longer at its own path.
func (tree tokenTree) isTarget(path string) bool {
	origin := tree[path].origin
	return origin != "" && tree[origin].origin != origin
}

// editTokens moves, copies, links, overwrites and deletes files. No step is recorded as a rename.
func editTokens(random *rand.Rand, side string, targets []string) tokenTree {
	tree := maps.Clone(tokenBase)
	for step := range 1 + random.IntN(3) {
		path, target, now := sortKeys(tree)[random.IntN(len(tree))], targets[random.IntN(len(targets))], 10+random.Int64N(1<<40)
		switch file := tree[path]; random.IntN(7) {
		case 0:
			delete(tree, path)
		case 1:
			tree[target] = tokenFile{"", fmt.Sprintln(side, step), now}
		case 2:
			tree[target] = file
		case 3:
			delete(tree, path)
			tree[target] = tokenFile{file.origin, file.content, now}
		case 4:
			tree[path], tree[target] = tokenFile{"", fmt.Sprintln(side, step), now}, file
		default:
			delete(tree, path)
			tree[target] = file
		}
	}
	return tree
}

// A tokenCase is a mount and a head that both derive from tokenBase.
type tokenCase struct {
	own, upstream tokenTree
	rules         *pathrules.Rules
	capture       *snapshot.Capture
	input         changeset.OptionalInput
}

func newTokenCase(t *testing.T, random *rand.Rand, selection snapshot.Selection) tokenCase {
	c := tokenCase{own: editTokens(random, "own", tokenPaths), upstream: editTokens(random, "upstream", tokenPaths[:len(tokenPaths)-1])}
	var err error
	c.rules, err = pathrules.New(tokenRules)
	require.NoError(t, err)
	base, own := tokenBase.toSource(), c.own.toSource()
	c.capture = snapshot.NewCapture(own.Tree, nil, own.ReadChunk)
	c.capture.Selection = selection
	c.input = changeset.OptionalInput{Outputs: changeset.NewOutputs(t.Context(), c.rules, base, base, own), Selection: selection}
	c.input.Changes, _ = changeset.KeepSelected(c.capture, changeset.ListContentChanges(base.Tree, own.Tree), nil)
	moves, err := changeset.FindMoves(t.Context(), changeset.Baseline{Tree: base.Tree, Outputs: c.input.Outputs, GetID: snapshot.GetBaseDirectoryID}, c.capture)
	require.NoError(t, err)
	// The capture has no record, whose gap would refuse most cases. A complete one without a rename has only these moves.
	c.input.Moves = slices.DeleteFunc(moves, func(move renames.Move) bool { return move.Target == "" })
	return c
}

// requireTokens asserts that result has each deleted or overwritten source that both sides still have.
func (c tokenCase) requireTokens(t *testing.T, seed uint64, result manifest.Tree, isCovered func(source string) bool) (checkedCount int) {
	for source, file := range tokenBase {
		if file.origin == "" || c.own[source] == file || !c.own.hasOrigin(source) || !c.upstream.hasOrigin(source) || !isCovered(source) {
			continue
		}
		key := getContentKey(tokenBase.toSource().Tree.Get(source))
		isRetained := slices.ContainsFunc(slices.Collect(result.All()), func(entry manifest.Entry) bool { return getContentKey(entry) == key })
		require.True(t, isRetained, "seed %d loses %q: %v and %v", seed, source, c.own, c.upstream)
		checkedCount++
	}
	return checkedCount
}

func TestRandomCommitsLoseNoCopyOfADeletedSource(t *testing.T) {
	checkedCount := 0
	for seed := range uint64(3000) {
		random := rand.New(rand.NewPCG(seed, 1))
		var selection snapshot.Selection
		if random.IntN(4) == 0 {
			selection = changeset.NewPathSelection([][]byte{[]byte("a"), []byte("b"), []byte("x")})
		}
		c := newTokenCase(t, random, selection)
		c.input.Changes = slices.DeleteFunc(c.input.Changes, func(listed changeset.ListedChange) bool { return manifest.IsWithin(listed.GetPath(), "tmp") })
		dependencies, err := changeset.CheckMoveTargets(changeset.TargetInput{
			Moves: c.input.Moves, Outputs: c.input.Outputs, Changes: c.input.Changes, ExcludedPaths: []string{"tmp"}, Selection: selection,
		})
		// This is storage's rule after another commit.
		optional, result := changeset.FindOptionalChanges(c.input), c.upstream.toSource().Tree
		for change := range c.input.Changes.All() {
			if !optional.Contains(change.After.Path) {
				dependencies, result = append(dependencies, change.After.Path), result.Apply([]manifest.Entry{change.After})
			}
		}
		if err == nil && !slices.ContainsFunc(dependencies, func(path string) bool { return c.upstream[path].content != tokenBase[path].content }) {
			checkedCount += c.requireTokens(t, seed, result, func(source string) bool { return slices.Contains(c.input.Changes.ListDeletedPaths(), source) })
		}
	}
	require.Greater(t, checkedCount, 200)
}

func TestRandomRebasesLoseNoContentThatBothSidesHave(t *testing.T) {
	checkedCount, refusalCount := 0, 0
	for seed := range uint64(3000) {
		random := rand.New(rand.NewPCG(seed, 2))
		c, choices := newTokenCase(t, random, nil), Choices{}
		for _, path := range tokenPaths {
			if origin := c.own[path].origin; c.own.isTarget(path) && c.own[origin].content != "" { // Only the record tells a rotation from a build.
				c.input.Moves = append(c.input.Moves, renames.Move{Source: origin, Target: path})
			}
			choices[path] = Side(random.IntN(3))
		}
		m := newTestMerger(c.rules, pb.MergeMode(random.IntN(2)), changeset.FindOptionalChanges(c.input), tokenBase.toFiles(), c.own.toFiles(), c.upstream.toFiles())
		m.Saved, m.Own, m.Head = tokenBase.toSource().Tree, c.capture.Tree, c.upstream.toSource().Tree
		m.ListRequiredUpstream = func(_ context.Context, paths []string) ([]string, error) {
			return slices.DeleteFunc(paths, func(path string) bool { return !c.upstream.isTarget(path) }), nil
		}
		require.NoError(t, m.Rebase(t.Context(), RebaseInput{Changes: c.input.Changes.All(), Choices: choices}))
		if len(m.Unresolved) > 0 {
			continue
		}
		decision := []pb.Deletions{pb.Deletions_DELETIONS_UNSPECIFIED, pb.Deletions_DELETIONS_RESTORE}[random.IntN(2)]
		require.NoError(t, m.ResolveDeletions(t.Context(), decision, c.input.Moves))
		if len(m.Unresolved) > 0 {
			refusalCount++
			continue
		}
		checkedCount += c.requireTokens(t, seed, m.Head.Apply(m.ListEntries()), func(string) bool { return true })
	}
	require.Greater(t, checkedCount, 500)
	require.Greater(t, refusalCount, 50)
}

func TestRandomMergesConsumeEachTaskOnce(t *testing.T) {
	mergedCount := 0
	for seed := range uint64(1000) {
		random := rand.New(rand.NewPCG(seed, 7))
		base, consumerCounts := files{"todo/empty": ""}, map[string]int{}
		for index := range 4 {
			base[fmt.Sprint("todo/", index)] = fmt.Sprintln("task", index)
		}
		consumeTask := func(side string) files {
			tree, task := maps.Clone(base), sortKeys(base)[random.IntN(len(base))]
			consumerCounts[task]++
			if target := []string{"", "done", side}[random.IntN(3)]; target != "" {
				tree[strings.Replace(task, "todo", target, 1)] = tree[task] + []string{"", side + "\n"}[random.IntN(2)]
			}
			delete(tree, task)
			return tree
		}
		own, upstream := consumeTask("own"), consumeTask("upstream")
		saved, changes := base.toSource(), changeset.ListContentChanges(base.toSource().Tree, own.toSource().Tree)
		outputs := changeset.NewOutputs(t.Context(), pathrules.Default, saved, saved, own.toSource())
		optional := changeset.FindOptionalChanges(changeset.OptionalInput{Outputs: outputs, Changes: changes})
		m := newTestMerger(pathrules.Default, pb.MergeMode(1+random.IntN(2)), optional, base, own, upstream)
		require.NoError(t, m.Rebase(t.Context(), RebaseInput{Changes: changes.All()}))
		require.Equal(t, len(consumerCounts) == 2, len(m.Unresolved) == 0, "seed %d: %q and %q", seed, own, upstream)
		mergedCount += len(consumerCounts) - 1
	}
	require.Greater(t, mergedCount, 500)
}
