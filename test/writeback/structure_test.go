package writeback

import (
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/testcluster"
)

const directoryContent = "directory"

// listing maps each path to its content or to directoryContent. An absent path has "".
type listing map[string]string

func (r *run) readListing() listing {
	result := listing{}
	for path, content := range r.readFiles() {
		if strings.HasSuffix(path, "/") {
			content = directoryContent
		}
		for path = filepath.Clean(path); path != "."; path = filepath.Dir(path) {
			result[path], content = content, directoryContent
		}
	}
	return result
}

// editRandomly deletes a path, or replaces it with a directory or a file that has content.
func editRandomly(t *testing.T, random *rand.Rand, root, content string) {
	names := []string{"a", "b", "__pycache__"}
	path := root
	for range 1 + random.IntN(3) {
		if info, err := os.Stat(path); err != nil || info.Mode().Type() != fs.ModeDir {
			require.NoError(t, os.RemoveAll(path))
			require.NoError(t, os.Mkdir(path, 0o755))
		}
		path = filepath.Join(path, names[random.IntN(len(names))])
	}
	require.NoError(t, os.RemoveAll(path))
	switch random.IntN(4) {
	case 0:
	case 1:
		require.NoError(t, os.Mkdir(path, 0o755))
	default:
		require.NoError(t, os.WriteFile(path, []byte(content), 0o644))
	}
}

// TestRandomTreesMergeWithoutLoss has mounts delete, create and swap files and directories. Whatever a merge
// accepts must keep the change of each side, outside regenerable paths. File contents are binary, so none merge.
func TestRandomTreesMergeWithoutLoss(t *testing.T) {
	runOnSharedClusters(t, func(t *testing.T, cluster *testcluster.Cluster) {
		for seed := range uint64(*seedCount) {
			t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) { checkRandomTrees(t, cluster, rand.New(rand.NewPCG(seed, 1))) })
		}
	})
}

func checkRandomTrees(t *testing.T, cluster *testcluster.Cluster, random *rand.Rand) {
	w := newWorkspace(t, cluster, "")
	runs, saved, head := []*run{w.mount(0, ""), w.mount(1, "")}, []listing{{}, {}}, listing{}
	for step := range 40 {
		index := random.IntN(len(runs))
		r := runs[index]
		for edit := range 1 + random.IntN(2) {
			editRandomly(t, random, r.Path, fmt.Sprint("\x00", step, ".", edit))
		}
		ours := r.readListing()
		result, err := r.client.Commit(t.Context(), r.Path, text)
		if err != nil {
			requireCode(t, err, client.ErrConflict)
			require.Equal(t, ours, r.readListing())
			options, winner := client.RebaseOptions{Ours: []string{"."}}, ours
			if random.IntN(2) == 0 {
				options, winner = client.RebaseOptions{Theirs: []string{"."}}, head
			}
			options.Deletions = client.DeletionsKeep
			r.rebase(options)
			rebased := r.readListing()
			for path, content := range winner {
				if content != saved[index][path] {
					require.Equal(t, content, rebased[path], "step %d: %+v lost %q", step, options, path)
				}
			}
			r.commit(plain)
			head, saved[index] = rebased, rebased
			continue
		}
		reader := w.mount(1, "")
		merged := reader.readListing()
		reader.unmount()
		for _, path := range slices.Concat(slices.Collect(maps.Keys(ours)), slices.Collect(maps.Keys(head)), slices.Collect(maps.Keys(merged))) {
			if strings.Contains(path, "__pycache__") {
				continue
			}
			expected := head[path]
			if ancestor := saved[index][path]; ours[path] != ancestor {
				require.Contains(t, []string{ancestor, ours[path]}, expected, "step %d overwrote %q", step, path)
				expected = ours[path]
			}
			require.Equal(t, expected, merged[path], "step %d, path %q", step, path)
		}
		for _, skipped := range result.Skipped { // An omitted output is not saved. A deletion that yields to upstream's change is.
			isOmitted := strings.HasPrefix(skipped.Reason, "regenerable") && (ours[skipped.Path] != "" || strings.Contains(skipped.Reason, "after it was mounted"))
			for _, path := range slices.Concat(slices.Collect(maps.Keys(ours)), slices.Collect(maps.Keys(saved[index]))) {
				if isOmitted && strings.HasPrefix(path+"/", skipped.Path+"/") {
					ours[path] = saved[index][path]
				}
			}
		}
		head, saved[index] = merged, ours
		require.Empty(t, r.listChanges())
	}
}
