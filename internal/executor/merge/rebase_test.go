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
	"golang.org/x/sync/semaphore"

	"github.com/quillfern/snapws/internal/executor/changeset"
	"github.com/quillfern/snapws/internal/executor/gitindex"
	"github.com/quillfern/snapws/internal/executor/pathrules"
	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/proto/pb"
)

// files maps paths to contents, in which every line is unique. The first line of a base file identifies it, and is never edited.
type files map[string]string

var baseFiles = files{"a": "a\na1\na2\n", "b": "b\nb1\nb2\n", "c": "c\nc1\nc2\n", "empty": ""}

func (f files) toTree() (tree manifest.Tree) {
	for path, content := range f {
		tree = tree.Apply([]manifest.Entry{{Path: path, Kind: manifest.File, Mode: 0o644, Size: int64(len(content)), Chunks: chunk.Split([]byte(content))}})
	}
	return tree
}

func (f files) readFile(_ context.Context, entry manifest.Entry) ([]byte, error) {
	return []byte(f[entry.Path]), nil
}

func (f files) hasLine(line string) bool {
	return slices.ContainsFunc(sortKeys(f), func(path string) bool { return strings.Contains("\n"+f[path], "\n"+line) })
}

func editRandomly(random *rand.Rand, side string) files {
	edited := maps.Clone(baseFiles)
	for step := range 1 + random.IntN(3) {
		path, target := sortKeys(edited)[random.IntN(len(edited))], []string{"x", "y", "empty"}[random.IntN(3)]
		switch content, line := edited[path], fmt.Sprintln(side, step); random.IntN(6) {
		case 0:
			delete(edited, path)
		case 1:
			edited[target] += line
		case 2:
			edited[path] = strings.Replace(content, path+"1\n", "", 1) + line
		default:
			delete(edited, path)
			if edited[target] = content; random.IntN(2) == 0 {
				edited[target] = strings.Replace(content, path+"2\n", "", 1)
			}
		}
	}
	return edited
}

// rebaseFiles returns the merger of a rebase under union, and its result, which is nil after a conflict.
func rebaseFiles(t *testing.T, own, upstream files, choice Side, deletions pb.Deletions) (*Merger, files) {
	saved := gitindex.Source{Tree: baseFiles.toTree()}
	outputs := changeset.NewOutputs(t.Context(), pathrules.Default, saved, saved, gitindex.Source{Tree: own.toTree()})
	mount := NewMount(Input{
		Optional: changeset.FindOptionalChanges(changeset.OptionalInput{Outputs: outputs}),
		Rules:    pathrules.Default, Base: baseFiles.toTree(), Saved: baseFiles.toTree(), Own: own.toTree(), ReadSaved: baseFiles.readFile, ReadOwn: own.readFile,
		ReadOwnChunk:         own.toSource().ReadChunk,
		ListRequiredUpstream: func(context.Context, []string) ([]string, error) { return nil, nil },
		Memory:               semaphore.NewWeighted(1 << 20), MaxBytes: 1 << 20,
	})
	var changes []changeset.Change
	for before, after := range manifest.Diff(mount.Saved, mount.Own) {
		changes = append(changes, changeset.Change{Before: before, After: after})
	}
	m := mount.NewMerger(pb.MergeMode_MERGE_MODE_UNION, upstream.toTree(), upstream.readFile)
	require.NoError(t, m.Rebase(t.Context(), RebaseInput{Changes: slices.Values(changes), Choices: Choices{"": choice}}))
	if len(m.Unresolved) == 0 && choice != Neither {
		require.NoError(t, m.ResolveDeletions(t.Context(), deletions, nil))
	}
	if len(m.Unresolved) > 0 {
		return m, nil
	}
	result := files{}
	for entry := range m.Head.Apply(m.ListEntries()).All() {
		if content, isMerged := m.Merged[entry.Path]; isMerged {
			result[entry.Path] = string(content)
		} else if entry.HasSameContent(m.Head.Get(entry.Path)) {
			result[entry.Path] = upstream[entry.Path]
		} else {
			result[entry.Path] = own[entry.Path]
		}
	}
	return m, result
}

func TestRandomMergesRestoreAndRepeatNoLine(t *testing.T) {
	mergedCount := 0
	for seed := range uint64(5000) {
		random := rand.New(rand.NewPCG(seed, 0))
		own, upstream := editRandomly(random, "own"), editRandomly(random, "upstream")
		m, result := rebaseFiles(t, own, upstream, Neither, pb.Deletions_DELETIONS_UNSPECIFIED)
		for path := range m.Merged {
			for line := range strings.Lines(result[path]) {
				mergedCount++
				require.Equal(t, 1, strings.Count("\n"+result[path], "\n"+line), "%q and %q give %q", own, upstream, result)
				require.True(t, !baseFiles.hasLine(line) || own.hasLine(line) && upstream.hasLine(line), "%q and %q give %q", own, upstream, result)
			}
		}
	}
	require.Greater(t, mergedCount, 100)
}

func TestRandomChoicesLoseNoMovedFile(t *testing.T) {
	refusalCount := 0
	for seed := range uint64(2000) {
		random := rand.New(rand.NewPCG(seed, 0))
		own, upstream := editRandomly(random, "own"), editRandomly(random, "upstream")
		for choice, sides := range map[Side][2]files{Ours: {own, upstream}, Theirs: {upstream, own}} {
			_, result := rebaseFiles(t, own, upstream, choice, pb.Deletions_DELETIONS_UNSPECIFIED)
			if result == nil {
				refusalCount++
				_, result = rebaseFiles(t, own, upstream, choice, pb.Deletions_DELETIONS_RESTORE)
				require.NotNil(t, result, "%q and %q", own, upstream)
			}
			for _, path := range []string{"a", "b", "c"} {
				if chosen, other := sides[0], sides[1]; chosen[path] == baseFiles[path] && other.hasLine(path+"\n") {
					require.True(t, result.hasLine(path+"\n"), "%q and %q give %q for choice %d", own, upstream, result, choice)
				}
			}
		}
	}
	require.Greater(t, refusalCount, 100)
}
