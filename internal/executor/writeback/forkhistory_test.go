package writeback

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/format/manifest"
)

// linkTree maps paths to the targets of symbolic links, which stand for any content.
type linkTree map[string]string

func (links linkTree) toTree() (tree manifest.Tree) {
	for path, target := range links {
		if target != "" {
			tree = tree.Apply([]manifest.Entry{{Path: path, Kind: manifest.Symlink, Target: target}})
		}
	}
	return tree
}

// A forkModel sends the changes of a fork through a mount, whose saved tree is the ancestor that forkHistory must find.
type forkModel struct {
	base, mark, own, head, saved linkTree
	headGeneration               uint64
	entries                      map[string]headEntry
	isOwnMerge                   map[uint64]bool
	hasOtherCommit               bool
}

var forkModelPaths = []string{"a", "b", "c", "output-a", "output-b"}

func isModelOutput(path string) bool { return strings.HasPrefix(path, "output") }

func (m *forkModel) writeHead(path, content string) {
	m.head[path], m.entries[path] = content, headEntry{changedGeneration: manifest.Generation(m.headGeneration)}
}

// mergeFork saves each source, with merged content if the head has changed it. It omits the outputs after any other commit.
func (m *forkModel) mergeFork() {
	m.headGeneration++
	m.isOwnMerge[m.headGeneration], m.mark = true, maps.Clone(m.own)
	for path, content := range m.own {
		switch {
		case content == m.saved[path], isModelOutput(path) && m.hasOtherCommit:
			continue
		case m.head[path] == m.saved[path]:
			m.writeHead(path, content)
		default:
			m.writeHead(path, m.head[path]+"+"+content)
		}
		m.saved[path] = content
	}
}

func TestRandomForkHistoriesGiveTheAncestorOfAMount(t *testing.T) {
	unsavedCount, divergedCount := 0, 0
	for seed := range uint64(2000) {
		random, base := rand.New(rand.NewPCG(seed, 5)), linkTree{"a": "0", "b": "0", "output-a": "0"}
		m := forkModel{
			base: base, own: maps.Clone(base), head: maps.Clone(base), saved: maps.Clone(base),
			headGeneration: 1, entries: map[string]headEntry{}, isOwnMerge: map[uint64]bool{},
		}
		// An edit may also delete a source, or restore its first content.
		pickEdit := func(step int) (path, content string) {
			if path = forkModelPaths[random.IntN(len(forkModelPaths))]; isModelOutput(path) {
				return path, fmt.Sprint(step)
			}
			return path, []string{fmt.Sprint(step), "", base[path]}[random.IntN(3)]
		}
		for step := 1; step < 12 || m.mark == nil; step++ {
			switch path, content := pickEdit(step); random.IntN(4) {
			case 0:
				m.mergeFork()
			case 1:
				if m.head[path] != content {
					m.headGeneration, m.hasOtherCommit = m.headGeneration+1, true
					m.writeHead(path, content)
				}
			default:
				m.own[path] = content
			}
		}
		history := forkHistory{
			base: base.toTree(), merged: m.mark.toTree(), own: m.own.toTree(), head: m.head.toTree(), baseGeneration: 1, headGeneration: m.headGeneration,
			isOwnMerge: func(generation uint64) bool { return m.isOwnMerge[generation] }, entries: map[string]headEntry{},
		}
		for _, path := range history.listAmbiguousPaths() {
			history.entries[path] = m.entries[path]
		}
		if history.removeUnsavedChanges() {
			unsavedCount++
		}
		hasUnknownAncestor := history.removeContendedOutputs(isModelOutput)
		l := &CommitState{base: commitStateBase{}, savedTree: history.base, saved: map[string]savedPath{}}
		require.NoError(t, l.addSaved(history.listSavedPaths()))
		for _, path := range forkModelPaths {
			description := fmt.Sprintf("seed %d, path %s: mark %v, head %v, saved %v", seed, path, m.mark, m.head, m.saved)
			if hasUnknownAncestor[path] { // It conflicts if it must be saved, which is needless unless a commit has changed it.
				require.NotZero(t, m.entries[path].changedGeneration, description)
				continue
			}
			require.Equal(t, m.saved[path], l.savedTree.Get(path).Target, description)
			if m.saved[path] != m.head[path] { // A later change of it must conflict or merge.
				require.Zero(t, l.saved[path].baseGeneration, description)
				divergedCount++
			}
		}
	}
	require.Greater(t, unsavedCount, 200)
	require.Greater(t, divergedCount, 200)
}
