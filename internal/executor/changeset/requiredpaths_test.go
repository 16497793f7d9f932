package changeset

import (
	"fmt"
	"runtime/debug"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/format/manifest"
)

func buildSortedTree(entries []manifest.Entry) manifest.Tree {
	slices.SortFunc(entries, func(a, b manifest.Entry) int { return strings.Compare(a.Path, b.Path) })
	return manifest.Tree{}.Apply(entries)
}

// It is not parallel, because the limit applies to every goroutine. An overflow ends the process.
func TestChainOfLinksTakesNoStack(t *testing.T) {
	const directoryCount = 20_000
	var entries []manifest.Entry
	for index := range directoryCount {
		entries = append(entries, manifest.Entry{Path: fmt.Sprint(index), Kind: manifest.Directory},
			manifest.Entry{Path: fmt.Sprint(index, "/next"), Kind: manifest.Symlink, Target: fmt.Sprint("../", index+1)})
	}
	tree := buildSortedTree(entries)
	defer debug.SetMaxStack(debug.SetMaxStack(8 << 20))
	scopes, err := ResolveRequiredPaths(tree, tree, [][]byte{[]byte("0")})
	require.NoError(t, err)
	require.Len(t, scopes, directoryCount+1)
}

func TestResolutionChargesItsWork(t *testing.T) {
	entries := []manifest.Entry{{Path: "d", Kind: manifest.Directory}}
	for index := range 100 {
		entries = append(entries, manifest.Entry{Path: fmt.Sprintf("%04d%s", index, strings.Repeat("a", 250)), Kind: manifest.File},
			manifest.Entry{Path: fmt.Sprint("d/", index), Kind: manifest.Symlink, Target: strings.Repeat("./", 2000) + ".."})
	}
	tree := buildSortedTree(entries)
	for name, argument := range map[string]string{
		"matches": "{" + strings.Repeat(strings.Repeat("*?", 120)+"*x,", 4) + "b}", "names": strings.Repeat("absent/../", 2000) + "a", "link targets": "d",
	} {
		const remainingSteps = 100_000
		r := &pathResolver{tree: tree, stepCount: maxResolutionSteps - remainingSteps, isFollowed: map[string]bool{}, isCovered: map[string]bool{}}
		names := strings.Split(argument, "/")
		_, err := r.resolvePath("", names, len(names))
		if err == nil {
			err = r.resolvePendingLinks()
		}
		require.True(t, apierror.HasCode(err, apierror.LimitExceeded), "%s: %v", name, err)
	}
}
