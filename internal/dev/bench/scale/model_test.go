package scale

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/proto/pb"
)

const testFileBytes = 32

// newCorrectModel records three commits, and a mount for each pair of generations.
func newCorrectModel(t *testing.T) (*workspaceModel, manifest.Tree) {
	entries, _ := Config{FileCount: 2}.generateImport(0)
	model, trees := &workspaceModel{firstGeneration: 1}, []manifest.Tree{manifest.Tree{}.Apply(entries)}
	for index, fileIndexes := range [][]int{{0, 2}, {1}, {2, 3}} {
		tree, generation := trees[index], uint64(index+2)
		for _, fileIndex := range fileIndexes {
			entry, _ := generateFile(fileIndex, generation, testFileBytes)
			tree = tree.Apply([]manifest.Entry{entry})
		}
		digest := tree.PlainDigest()
		trees = append(trees, tree)
		model.addCommit(commitRecord{generation: generation, seed: generation, fileIndexes: fileIndexes, digest: digest[:]})
	}
	for to := range trees {
		for from := range to + 1 {
			page, digest := &pb.ManifestPage{}, trees[to].PlainDigest()
			for before, after := range manifest.Diff(trees[from], trees[to]) {
				page.Entries, page.Existed = append(page.Entries, after.ToProto()), append(page.Existed, before.Exists())
			}
			sum, err := sumDifference(page)
			require.NoError(t, err)
			model.addMount(mountRecord{cachedGeneration: uint64(from + 1), generation: uint64(to + 1), digest: digest[:], differenceSum: sum})
		}
	}
	return model, trees[0]
}

func TestReplayFindsWrongResponses(t *testing.T) {
	for expectedError, corrupt := range map[string]func(*workspaceModel){
		"":                             func(m *workspaceModel) { slices.Reverse(m.commits) },
		"got generation 4, expected 3": func(m *workspaceModel) { m.commits = slices.Delete(m.commits, 1, 2) },
		"got generation 2, expected 3": func(m *workspaceModel) { m.commits[1].generation = 2 },
		"returned digest":              func(m *workspaceModel) { m.commits[1].seed++ },
		"no commit has produced":       func(m *workspaceModel) { m.mounts[1].digest = m.mounts[0].digest },
		"got generation 4 with digest": func(m *workspaceModel) { m.commits = m.commits[:2] },
		"wrong difference":             func(m *workspaceModel) { m.mounts[4].differenceSum = m.mounts[3].differenceSum },
	} {
		model, firstTree := newCorrectModel(t)
		corrupt(model)
		if _, err := model.replay(firstTree, testFileBytes); expectedError == "" {
			require.NoError(t, err)
		} else {
			require.ErrorContains(t, err, expectedError)
		}
	}
}
