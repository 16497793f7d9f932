package writeback

import (
	"fmt"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/testcluster"
)

func TestConcurrentConfigCommandsKeepEveryKind(t *testing.T) {
	t.Parallel()
	cluster := testcluster.GetShared(t, "")
	w := newWorkspace(t, cluster, "")
	for _, glob := range []string{"a", "b", "c", "d", "e", ""} {
		expected := client.PathRules{Atomic: []string{}, Regenerable: []string{}, Exclude: []string{}, Merge: []client.MergeRule{}}
		mergeRule := ""
		if glob != "" {
			globs := []string{glob}
			expected = client.PathRules{Atomic: globs, Regenerable: globs, Exclude: globs, Merge: []client.MergeRule{{Glob: glob, Mode: "text"}}}
			mergeRule = glob + "=text"
		}
		var commands sync.WaitGroup
		for flag, value := range map[string]string{"--atomic": glob, "--regenerable": glob, "--exclude": glob, "--merge": mergeRule} {
			commands.Go(func() {
				output, exitCode := cluster.RunCLI(cluster.Executors[0], "config", w.name, flag, value)
				assert.Zero(t, exitCode, output)
			})
		}
		commands.Wait()
		rules, err := w.getClient(1).GetRules(t.Context(), w.name)
		require.NoError(t, err)
		expected.Labels = map[string]string{}
		require.Equal(t, expected, rules)
	}
}

func TestPathRulesAtTheLimitsAreStored(t *testing.T) {
	t.Parallel()
	w := newWorkspace(t, testcluster.GetShared(t, ""), "")
	var globs []string
	var merge []client.MergeRule
	for index := range 256 {
		globs = append(globs, fmt.Sprintf("%s%04d", strings.Repeat("directory/", 102), index))
		merge = append(merge, client.MergeRule{Glob: globs[index], Mode: "union"})
	}
	// The defaults count too.
	expected := client.PathRules{Atomic: globs[1:], Regenerable: globs[4:], Exclude: globs, Merge: merge}
	rules, err := w.getClient(0).SetRules(t.Context(), w.name, expected)
	require.NoError(t, err)
	expected.Labels = map[string]string{}
	require.Equal(t, expected, rules)
	w.change("touch a")
	require.Equal(t, files{"a": ""}, w.readHead())
}
