package disposition

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/format/manifest"
)

// newRandomTree returns a valid tree whose links have one of two targets.
func newRandomTree(random *rand.Rand) (tree manifest.Tree) {
	for path := range strings.FieldsSeq("a a.b a/a a/a/a a/b b b/a c") {
		parent, _ := manifest.SplitPath(path)
		if kind := random.IntN(5); kind > 0 && (parent == "" || tree.Get(parent).Kind == manifest.Directory) {
			entry := manifest.Entry{Path: path, Kind: manifest.Directory, Mode: 0o755}
			if kind > 2 {
				entry = manifest.Entry{Path: path, Kind: manifest.Symlink, Target: strings.Repeat("x", kind)}
			}
			tree = tree.Apply([]manifest.Entry{entry})
		}
	}
	return tree
}

// Each change gets a random disposition, which is sometimes a mistake. Check accepts exactly if there is none, and both results of storage are valid trees.
func TestCheckAgreesWithTheModel(t *testing.T) {
	counts := map[string]int{}
	for seed := range uint64(20000) {
		random := rand.New(rand.NewPCG(seed, 8))
		isUnselected, isRequested := map[string]bool{}, map[string]bool{}
		c := Commit{
			Saved: newRandomTree(random), Captured: newRandomTree(random), LeftOut: map[string]Rule{},
			IsSelected: func(path string) bool { return !isUnselected[path] }, IsRequested: func(path string) bool { return isRequested[path] },
		}
		var writes []Write
		var records []Record
		var accepted, required []manifest.Entry
		mistake := ""
		for before, after := range manifest.Diff(c.Saved, c.Captured) {
			path, write, record := after.Path, []Write{{Entry: after}}, []Record{{Path: after.Path}}
			merged := manifest.Entry{Path: path, Kind: manifest.Symlink, Target: "merged"}
			switch random.IntN(40) {
			case 0:
				write, record, mistake = nil, nil, "dropped"
			case 1:
				write, mistake = nil, "recorded without a write"
			case 2:
				record, mistake = nil, "written without a record"
			case 3:
				write[0].Entry, mistake = merged, "merged as verbatim"
			case 4:
				write[0].IsOptional, isRequested[path], mistake = true, true, "requested and optional"
			case 5:
				write, record, c.LeftOut[path], isRequested[path], mistake = nil, nil, PrivateCheckout, true, "requested and left out"
			case 6:
				if write, record, c.LeftOut[path] = nil, nil, Excluded; before.Exists() {
					mistake = "excluded and not new"
				}
			case 7:
				write, record, isUnselected[path] = nil, nil, true
			case 8:
				write, record, c.LeftOut[path], isRequested[path] = nil, nil, NotWork, true
			case 9, 10:
				write[0].IsOptional = true
			case 11:
				write[0].Entry, record[0].IsMerged = merged, true
			case 12:
				write, record[0].IsInGitMerge = nil, true
			}
			if writes, records = append(writes, write...), append(records, record...); record != nil {
				if accepted = append(accepted, after); write == nil || !write[0].IsOptional {
					required = append(required, after)
				}
			}
		}
		if mistake == "" && (c.Saved.Apply(accepted).ValidateSince(c.Saved) != nil || c.Saved.Apply(required).ValidateSince(c.Saved) != nil) {
			mistake = "invalid tree"
		}
		c.Writes, c.Records = slices.Values(writes), slices.Values(records)
		err := Check(c)
		require.Equal(t, mistake != "", err != nil, "seed %d: mistake %q, error %v", seed, mistake, err)
		counts[mistake]++
	}
	require.Len(t, counts, 9)
	require.Greater(t, counts[""], 2000)
}

func TestOnlyTheDeletionOfAnOutputCountsAsSavedWhenItYields(t *testing.T) {
	output := manifest.Tree{}.Apply([]manifest.Entry{{Path: "build", Kind: manifest.Directory}, {Path: "build/a", Kind: manifest.File}})
	c := Commit{
		Saved: output, LeftOut: map[string]Rule{"build": Regenerable}, Writes: slices.Values([]Write{}),
		Records:    slices.Values([]Record{{Path: "build", IsMerged: true}, {Path: "build/a", IsMerged: true}}),
		IsSelected: func(string) bool { return true }, IsRequested: func(string) bool { return false },
	}
	require.NoError(t, Check(c))
	c.Saved, c.Captured = c.Captured, c.Saved
	require.ErrorContains(t, Check(c), "would count as saved")
	c.Records = slices.Values([]Record{})
	require.NoError(t, Check(c))
}
