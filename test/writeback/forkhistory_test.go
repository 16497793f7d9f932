package writeback

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/testcluster"
)

// One mount makes the same commits in a twin of each workspace.
func TestLaterForkMergeConflictsAsAMountDoes(t *testing.T) {
	t.Parallel()
	cluster := testcluster.GetShared(t, testcluster.Copy)
	for _, c := range []struct {
		own, other []string
		last       string
		conflicts  []string
	}{
		{[]string{"echo 1 > x"}, []string{"echo 2 > a", "echo 1 > a"}, "echo 3 > a", []string{"a"}},
		{[]string{"echo 1 > x"}, []string{"echo 2 > x", "echo 1 > x"}, "rm x", []string{"x"}},
		{[]string{"echo 1 > x"}, []string{"echo 2 > y", "rm y"}, "echo 3 > y", []string{"y"}},
		{[]string{"mkdir d"}, []string{"rmdir d", "mkdir d"}, "echo 3 > d/a", []string{"d"}},
		{[]string{"mkdir d"}, []string{"chmod 700 d", "chmod 755 d", "echo 2 > d/b"}, "echo 3 > d/a", nil},
		{[]string{"echo 2 > a", "echo 1 > a"}, []string{"touch -d 2020-01-01 a"}, "echo 3 > a", nil},
		{[]string{"echo 1 > x", "rm x"}, []string{"echo 2 > y"}, "echo 3 > x", nil},
	} {
		const content = "umask 022; echo 1 > a"
		source, twin := newWorkspace(t, cluster, content), newWorkspace(t, cluster, content)
		fork, mount := source.createFork(), twin.mount(0, "true")
		saveChange := func(script string, options client.CommitOptions) (mergeErr, commitErr error) {
			fork.change("umask 022; " + script)
			_, mergeErr = source.mergeFork(fork, options)
			_, commitErr = mount.execute("umask 022; "+script).client.Commit(t.Context(), mount.Path, options)
			return mergeErr, commitErr
		}
		for _, script := range c.own {
			require.NoError(t, errors.Join(saveChange(script, plain)), c)
		}
		for _, script := range c.other {
			source.change("umask 022; " + script)
			twin.change("umask 022; " + script)
		}
		mergeErr, commitErr := saveChange(c.last, plain)
		for _, err := range []error{commitErr, mergeErr} {
			if c.conflicts == nil {
				require.NoError(t, err, c)
			} else {
				require.Equal(t, c.conflicts, listConflictPaths(requireCode(t, err, client.ErrConflict)), c)
			}
		}
		mergeErr, commitErr = saveChange("echo 1 > z", text)
		require.Equal(t, client.GetCode(commitErr), client.GetCode(mergeErr), c)
		require.Equal(t, twin.readHead(), source.readHead(), c)
	}
}
