package merge

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/go-git/go-git/v5/plumbing/filemode"
	"github.com/go-git/go-git/v5/plumbing/format/index"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/semaphore"

	"github.com/quillfern/snapws/internal/executor/changeset"
	"github.com/quillfern/snapws/internal/executor/gitindex"
	"github.com/quillfern/snapws/internal/executor/pathrules"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/proto/pb"
)

// toSource returns the tree of f with its directories.
func (f files) toSource() gitindex.Source {
	entries := map[string]manifest.Entry{}
	for entry := range f.toTree().All() {
		entries[entry.Path] = entry
		for ancestor := range manifest.Ancestors(entry.Path) {
			entries[ancestor] = manifest.Entry{Path: ancestor, Kind: manifest.Directory, Mode: 0o755}
		}
	}
	delete(entries, "")
	tree := manifest.Tree{}.Apply(slices.SortedFunc(maps.Values(entries), func(a, b manifest.Entry) int { return strings.Compare(a.Path, b.Path) }))
	return gitindex.Source{Tree: tree, ReadChunk: func(ctx context.Context, entry manifest.Entry, _ int, _ []byte) ([]byte, error) {
		return f.readFile(ctx, entry)
	}}
}

func (f files) hasPath(path string) bool {
	return slices.ContainsFunc(slices.Collect(maps.Keys(f)), func(other string) bool { return manifest.IsWithin(other, path) })
}

// setFile writes path, and removes whatever is in its way.
func (f files) setFile(path, content string) {
	maps.DeleteFunc(f, func(other, _ string) bool { return manifest.IsWithin(other, path) || manifest.IsWithin(path, other) })
	f[path] = content
}

func encodeIndex(t *testing.T, trackedPaths ...string) string {
	decoded := &index.Index{Version: 2}
	for _, path := range trackedPaths {
		decoded.Entries = append(decoded.Entries, &index.Entry{Name: path, Mode: filemode.Regular})
	}
	var buffer bytes.Buffer
	require.NoError(t, index.NewEncoder(&buffer).Encode(decoded))
	return buffer.String()
}

// newTestMerger returns a Merger of own onto upstream, both of which derive from base.
func newTestMerger(rules *pathrules.Rules, mode pb.MergeMode, optional *changeset.OptionalChanges, base, own, upstream files) *Merger {
	return NewMount(Input{
		Rules: rules, Optional: optional, Base: base.toSource().Tree, Saved: base.toSource().Tree, Own: own.toSource().Tree,
		ReadSaved: base.readFile, ReadOwn: own.readFile, ReadOwnChunk: own.toSource().ReadChunk, Memory: semaphore.NewWeighted(1 << 20), MaxBytes: 1 << 20,
		ListRequiredUpstream: func(context.Context, []string) ([]string, error) { return nil, nil },
	}).NewMerger(mode, upstream.toSource().Tree, upstream.readFile)
}

// An optionalCase is one commit under optionalRules.
type optionalCase struct {
	base, own files
	// trackedPaths are in either index. namedPath, savedPath and moveTarget may be empty.
	trackedPaths                     []string
	namedPath, savedPath, moveTarget string
}

var (
	optionalRules = &pb.PathRules{Regenerable: []string{"build/"}, RegenerableIfIgnored: []string{"target/"}, GitShared: []string{"/build/NOTES"}}
	optionalPaths = strings.Fields(`a s/build s/build/a build/a build/b build/d build/d/a build/NOTES build/x.db build/clone/a build/clone/.git
		target/a target/b data/target/a data/a cache/a cache/b cache/CACHEDIR.TAG __pycache__/a.pyc`)
	ignoreFiles = []string{"", "/data/\n", "target/\n", "target/\n", "target/\n/data/\n", "target/\n!/target/\n"}
)

// isOptional is the model. It applies the documented conditions to the file at path, and shares no code with changeset.
func (c optionalCase) isOptional(path string) bool {
	isIgnored := func(f files) bool {
		lines := strings.Fields(f[".gitignore"])
		return slices.Contains(lines, "target/") && (strings.HasPrefix(path, "target/") && !slices.Contains(lines, "!/target/") ||
			strings.HasPrefix(path, "data/target/") && !slices.Contains(lines, "/data/"))
	}
	switch {
	case path == c.moveTarget, path == "build/NOTES", path == "build/x.db", slices.Contains(c.trackedPaths, path):
		return false
	case c.savedPath != "" && manifest.IsWithin(path, c.savedPath), c.namedPath != "" && c.namedPath != "s" && c.namedPath != "data":
		return false
	case strings.HasPrefix(path, "build/clone/"):
		return !c.base.hasPath("build/clone/.git") && !c.own.hasPath("build/clone/.git")
	case strings.HasPrefix(path, "cache/"):
		const tag = "cache/CACHEDIR.TAG"
		return (c.base.hasPath(tag) || !c.base.hasPath("cache")) && (c.own.hasPath(tag) || !c.own.hasPath("cache"))
	case strings.Contains(path, "target/"):
		return isIgnored(c.base) && (isIgnored(c.own) || !c.own.hasPath(path[:strings.LastIndexByte(path, '/')]))
	}
	return strings.Contains(path, "build/") || strings.HasPrefix(path, "__pycache__/")
}

func editOutputs(random *rand.Rand, base files, side string, editCount int) files {
	edited := maps.Clone(base)
	for step := range editCount {
		switch path := optionalPaths[random.IntN(len(optionalPaths))]; random.IntN(8) {
		case 0:
			delete(edited, path)
		case 1:
			root, _, _ := strings.Cut(path, "/")
			maps.DeleteFunc(edited, func(other, _ string) bool { return manifest.IsWithin(other, root) })
		case 2:
			edited[".gitignore"] = ignoreFiles[random.IntN(len(ignoreFiles))]
		default:
			edited.setFile(path, fmt.Sprintln(side, step))
		}
	}
	return edited
}

func newOptionalCase(t *testing.T, random *rand.Rand) (c optionalCase) {
	pickPath := func(paths ...string) string { return paths[random.IntN(len(paths))] }
	c.base = editOutputs(random, files{".gitignore": pickPath(ignoreFiles...)}, "base", 14)
	c.trackedPaths = []string{pickPath(optionalPaths...)}
	c.base[".git/index"] = encodeIndex(t, c.trackedPaths...)
	c.own = editOutputs(random, c.base, "own", 8)
	if random.IntN(3) == 0 {
		c.trackedPaths = append(c.trackedPaths, pickPath(optionalPaths...))
		c.own[".git/index"] = encodeIndex(t, c.trackedPaths[1])
	}
	c.savedPath, c.namedPath = pickPath("", "", "", "build/a", "target"), pickPath("", "", "", "", "", "build", "target/a", "s", "data")
	if target := pickPath(optionalPaths...); c.own[target] != c.base[target] && c.own[target] != "" {
		c.moveTarget = target
	}
	return c
}

func (c optionalCase) findOptionalChanges(t *testing.T, rules *pathrules.Rules) (changeset.List, *changeset.OptionalChanges) {
	base, own := c.base.toSource(), c.own.toSource()
	input := changeset.OptionalInput{
		Outputs: changeset.NewOutputs(t.Context(), rules, base, base, own), Changes: changeset.ListContentChanges(base.Tree, own.Tree),
	}
	if c.namedPath != "" {
		selection := changeset.NewPathSelection([][]byte{[]byte(c.namedPath)})
		input.Selection = selection
		input.Changes = slices.DeleteFunc(input.Changes, func(listed changeset.ListedChange) bool { return !selection.Contains(listed.GetPath()) })
	}
	if c.savedPath != "" {
		input.Included = changeset.NewOverrides(&pb.CommitRequest{SavedPaths: [][]byte{[]byte(c.savedPath)}})
	}
	if c.moveTarget != "" {
		input.Moves = changeset.Moves{{Source: "source", Target: c.moveTarget}}
	}
	return input.Changes, changeset.FindOptionalChanges(input)
}

func TestOnlyChangesThatTheModelAllowsAreOmittedOrYield(t *testing.T) {
	rules, err := pathrules.New(optionalRules)
	require.NoError(t, err)
	omittedCounts, yieldCount := map[string]int{}, 0
	for seed := range uint64(2000) {
		random := rand.New(rand.NewPCG(seed, 3))
		c := newOptionalCase(t, random)
		changes, optional := c.findOptionalChanges(t, rules)
		var requiredEntries []manifest.Entry
		for change := range changes.All() {
			if path := change.After.Path; !optional.Contains(path) {
				requiredEntries = append(requiredEntries, change.After)
			} else if change.HasFileOrLink() {
				omittedCounts[strings.Split(path, "/")[0]]++
				require.True(t, c.isOptional(path), "seed %d omits %q: %q", seed, path, c)
			}
		}
		require.NoError(t, optional.GetError())
		if c.namedPath != "" {
			continue
		}
		saved := c.base.toSource().Tree
		require.NoError(t, saved.Apply(requiredEntries).ValidateSince(saved), "seed %d: %q", seed, c)

		m := newTestMerger(rules, pb.MergeMode_MERGE_MODE_TEXT, optional, c.base, c.own, editOutputs(random, c.base, "upstream", 2))
		require.NoError(t, m.Rebase(t.Context(), RebaseInput{Changes: changes.All()}))
		for change := range changes.All() {
			if path := change.After.Path; len(m.Unresolved) == 0 && change.HasFileOrLink() && m.Merged[path] == nil && !m.GetResult(path).HasSameContent(change.After) {
				yieldCount++
				require.True(t, c.isOptional(path), "seed %d: %q yields in a merge: %q", seed, path, c)
			}
		}
	}
	for _, root := range []string{"build", "s", "target", "data", "cache", "__pycache__"} {
		require.Greater(t, omittedCounts[root], 10, root)
	}
	require.Greater(t, yieldCount, 100)
}
