package writeback

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/testcluster"
)

func TestDeletedSourceDirectoryConflictsOnlyWithMovedOutputs(t *testing.T) {
	testcluster.RequireIntegration(t)
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Config{StorageCount: 1})
	const move, rebuild = "mv r p/build/moved; echo edit >> p/build/moved", "echo 2 | tee p/build/output p/build/moved"
	const rename = "mv p/build/moved p/build/renamed; echo 2 > p/build/output"
	renamedPaths := []string{"p/build/output", "p/build/renamed"}
	for name, c := range map[string]struct {
		beforeMount, afterMount []string
		expected                []string
	}{
		"renamed and edited":        {nil, []string{move}, []string{"p/build/moved"}},
		"onto an output":            {nil, []string{"mv r p/build/output; echo edit >> p/build/output"}, []string{"p/build/output"}},
		"created after the base":    {nil, []string{"echo 1 > new", "mv new p/build/moved"}, []string{"p/build/moved"}},
		"touched and rewritten":     {nil, []string{move, "touch -d 2020-01-01 p/build/moved", rebuild, "echo 3 > p/build/moved"}, []string{"p/build/moved"}},
		"large commit":              {nil, []string{move + "; mkdir many; cd many; seq 1100 | xargs touch"}, []string{"p/build/moved"}},
		"renamed beside a build":    {nil, []string{move, rename}, renamedPaths},
		"renamed twice":             {nil, []string{move, "cd p/build; mv moved a; echo 3 > output", "mv p/build/a p/build/moved; " + rename}, renamedPaths},
		"replaced and renamed":      {nil, []string{move, "sed -i 1,2d p/build/moved; " + rename}, renamedPaths},
		"renamed in a large commit": {nil, []string{move, rename + "; mkdir many; cd many; seq 1100 | xargs touch"}, renamedPaths},
		"renamed beside a clean":    {nil, []string{move, "cd p/build; seq 300 | xargs touch", rename + "; rm p/build/[0-9]*"}, renamedPaths},
		"rotated from another directory": {nil, []string{
			"mkdir build; mv r build/a; echo edit >> build/a", "mv build/a p/build/renamed; echo 2 | tee build/a p/build/output",
		}, renamedPaths},
		"renamed after the base": {[]string{move}, []string{rename}, nil},
		"output renamed":         {nil, []string{"echo 3 > p/build/moved", rename}, nil},
		"rebuilt":                {nil, []string{"rm r; " + rebuild, "touch -d 2020-01-01 p/build/*"}, nil},
		"deleted and rebuilt":    {nil, []string{move, "rm p/build/moved", rebuild}, nil},
		"moved before the base":  {[]string{move}, []string{rebuild}, nil},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorkspace(t, cluster, "mkdir -p p/build; seq 3 > r; echo 1 | tee p/source p/build/output").setRules(moveRules)
			for _, script := range c.beforeMount {
				w.change(script)
			}
			committed, rebased := w.mount(0, "rm -r p"), w.mount(0, "rm -r p")
			for _, script := range c.afterMount {
				w.change(script)
			}
			if c.expected != nil {
				require.Equal(t, c.expected, listConflictPaths(rebased.failRebase(mergeText)))
				require.Equal(t, c.expected, listConflictPaths(committed.failCommit(text, client.ErrConflict)))
				committed.rebase(client.RebaseOptions{Ours: []string{"p"}, Deletions: client.DeletionsKeep})
			} else {
				rebased.rebase(mergeText)
			}
			committed.commit(text)
			for path := range w.readHead() {
				require.NotContains(t, path, "p/")
			}
		})
	}
}
