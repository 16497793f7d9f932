package manifest

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/proto/pb"
)

var pathGenerator = rapid.Custom(func(t *rapid.T) string {
	return strings.Join(rapid.SliceOfN(rapid.SampledFrom([]string{"a", "a-", "a0", "b", "\xff"}), 1, 3).Draw(t, "names"), "/")
})

func listModel(model map[string]Entry, include func(path string) bool) []Entry {
	var entries []Entry
	for _, path := range slices.Sorted(maps.Keys(model)) {
		if include(path) {
			entries = append(entries, model[path])
		}
	}
	return entries
}

func TestTreeMatchesModel(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var tree Tree
		model := map[string]Entry{}
		for range 8 {
			previousTree, previousModel := tree, maps.Clone(model)
			var changes []Entry
			for _, path := range rapid.SliceOfN(pathGenerator, 0, 30).Draw(t, "paths") {
				entry := Entry{Path: path}
				delete(model, path)
				if size := rapid.Int64Range(0, 3).Draw(t, "size"); size > 0 {
					entry = Entry{Path: path, Kind: File, Size: size, Chunks: []chunk.Hash{{1}}}
					model[path] = entry
				}
				changes = append(changes, entry)
			}
			tree = tree.Apply(changes)

			all := listModel(model, func(string) bool { return true })
			require.Equal(t, all, slices.Collect(tree.All()))
			require.Equal(t, listModel(previousModel, func(string) bool { return true }), slices.Collect(previousTree.All()))
			rebuilt := Tree{}.Apply(all)
			require.Equal(t, rebuilt.Digest(), tree.Digest())
			require.Equal(t, rebuilt.TotalBytes(), tree.TotalBytes())
			require.Equal(t, len(model), tree.Len())
			require.Empty(t, ListChanges(rebuilt, tree))

			differences := map[string]Entry{}
			for _, change := range changes {
				if !previousModel[change.Path].Equal(model[change.Path]) {
					differences[change.Path] = tree.Get(change.Path)
				}
			}
			require.Equal(t, listModel(differences, func(string) bool { return true }), ListChanges(previousTree, tree))

			for _, directory := range []string{"", pathGenerator.Draw(t, "directory")} {
				isDescendant := func(path string) bool { return path != directory && IsWithin(path, directory) }
				require.Equal(t, listModel(model, isDescendant), slices.Collect(tree.Descendants(directory)))
				require.Equal(t, listModel(model, func(path string) bool { parent, _ := SplitPath(path); return parent == directory }),
					slices.Collect(tree.Children(directory)))
			}
		}
	})
}

func TestSmallChangeSharesTheTree(t *testing.T) {
	entries := make([]Entry, 80_000)
	for i := range entries {
		entries[i] = Entry{Path: fmt.Sprintf("%06d", i), Kind: Directory}
	}
	base := Tree{}.Apply(entries)
	allocationCount := testing.AllocsPerRun(1, func() {
		require.Len(t, ListChanges(base, base.Apply([]Entry{{Path: "000007"}, {Path: "040000x", Kind: Directory}})), 2)
	})
	require.Less(t, allocationCount, 1000.0)
}

func TestValidateSince(t *testing.T) {
	base := Tree{}.Apply([]Entry{{Path: "d", Kind: Directory}, {Path: "d/f", Kind: File}})
	for _, change := range []Entry{{Path: "d"}, {Path: "d", Kind: File}, {Path: "d/f/g", Kind: File}, {Path: "x/y", Kind: File}} {
		changes := []Entry{change}
		require.Error(t, base.Apply(changes).ValidateSince(base), change.Path)
	}
	changes := []Entry{{Path: "d", Kind: File}, {Path: "d/f"}}
	require.NoError(t, base.Apply(changes).ValidateSince(base))
}

func TestValidateSinceFindsExactlyTheTreesWithOrphans(t *testing.T) {
	random := rand.New(rand.NewPCG(5, 6))
	paths := []string{"a", "a.b", "a.b/c", "a/b", "a/b.c", "a/b/c", "a/c", "a0", "a0/a", "b"}
	var previous Tree
	for range 5000 {
		tree := previous
		for range 1 + random.IntN(6) {
			tree = tree.Apply([]Entry{{Path: paths[random.IntN(len(paths))], Kind: []Kind{Absent, File, Directory, Directory}[random.IntN(4)]}})
		}
		hasOrphan := slices.ContainsFunc(slices.Collect(tree.All()), func(entry Entry) bool { return tree.IsOrphan(entry.Path) })
		require.Equal(t, hasOrphan, tree.ValidateSince(previous) != nil)
		require.Equal(t, hasOrphan, tree.ValidateSince(Tree{}) != nil)
		if !hasOrphan {
			previous = tree
		}
	}
}

func TestValidatePath(t *testing.T) {
	for _, path := range []string{"", "/a", "a/", "a//b", ".", "a/../b", "a\x00", strings.Repeat("x", 256), strings.Repeat("x/", 2048) + "x"} {
		require.Error(t, ValidatePath(path), "%q", path)
	}
	for _, path := range []string{".wh.x", "a/\xff\n", "...", strings.Repeat("x/", 2047) + "x"} {
		require.NoError(t, ValidatePath(path), "%q", path)
	}
}

// The digest is stored in every generation record, so its value must never change.
func TestDigestIsStable(t *testing.T) {
	entry := Entry{Path: "a", Kind: File, Mode: 0o644, Size: 1, ModifiedNanos: 2, Chunks: chunk.Split([]byte("x"))}
	require.Equal(t, "789fb88c8f79c678510ff5cb96c0b3b1b352649782a92e61630b7fdfb1f48f1a", entry.ComputeDigest().String())
}

func FuzzFromProto(f *testing.F) {
	seed, _ := proto.Marshal(Entry{Path: "a/b", Kind: File, Size: 1, Chunks: []chunk.Hash{{1}}}.ToProto())
	f.Add(seed)
	f.Fuzz(func(t *testing.T, data []byte) {
		var message pb.Entry
		if proto.Unmarshal(data, &message) != nil {
			return
		}
		if entry, err := FromProto(&message); err == nil {
			again, err := FromProto(entry.ToProto())
			require.NoError(t, err)
			require.True(t, entry.Equal(again))
		}
	})
}

func TestLargeTreeHasTheSumOfItsDigests(t *testing.T) {
	var entries []Entry
	var expected Digest
	for index := range 20_001 {
		entry := Entry{Path: fmt.Sprintf("%06d", index), Kind: Directory, Mode: 0o755}
		if index%7 == 0 {
			entry = Entry{Path: entry.Path}
		}
		entries, expected = append(entries, entry), expected.Add(entry.ComputeDigest())
	}
	require.Equal(t, expected, Tree{}.Apply(entries).PlainDigest())
}
