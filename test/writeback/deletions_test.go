package writeback

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/testcluster"
)

func TestChoiceThatDropsAMoveTargetNeedsADecision(t *testing.T) {
	runOnSharedClusters(t, func(t *testing.T, cluster *testcluster.Cluster) {
		const move, create = "sed -i s/$/!/ d/draft; mv d/draft final; rmdir d", "echo stub >final"
		for deletions, expected := range map[client.Deletions]files{
			client.DeletionsKeep: {"final": "stub\n"}, client.DeletionsRestore: {"final": "stub\n", "d/draft": "confirmed\n"},
		} {
			for _, c := range []struct {
				own, upstream string
				options       client.RebaseOptions
			}{{move, create, chooseTheirs(".")}, {create, move, chooseOurs("final")}} {
				w := newWorkspace(t, cluster, "mkdir d; echo confirmed >d/draft")
				r := w.mount(0, c.own)
				w.change(c.upstream)
				refusal := r.failRebase(c.options)
				require.Equal(t, []string{"d/draft"}, listConflictPaths(refusal))
				require.Contains(t, refusal.Message, "--deletions keep|restore")
				c.options.Deletions = deletions
				r.rebase(c.options)
				r.commit(plain)
				require.Equal(t, expected, w.readHead())
			}
		}
	})
}

func TestChoiceBesideOtherDeletionsNeedsNoDecision(t *testing.T) {
	runOnSharedClusters(t, func(t *testing.T, cluster *testcluster.Cluster) {
		w := newWorkspace(t, cluster, "mkdir __pycache__; for name in a moved theirs both __pycache__/a; do echo $name >$name; done; touch empty")
		r := w.mount(0, "echo own >a; mv moved target; rm both empty __pycache__/a")
		w.change("echo upstream >a; rm theirs both")
		_, err := r.client.Rebase(t.Context(), r.Path, client.RebaseOptions{Deletions: "undo"})
		requireCode(t, err, client.ErrInvalidArgument)
		r.rebase(chooseTheirs("."))
		require.Equal(t, files{"a": "upstream\n", "target": "moved\n", "__pycache__/": ""}, r.readFiles())
	})
}
