package writeback

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/testcluster"
)

const twoDrafts = "mkdir p; echo A > p/a; echo B > p/b; touch -d 2020-01-01 p/a; touch -d 2020-01-02 p/b"

func TestMovesOfDifferentFilesToOneNameConflict(t *testing.T) {
	runOnEachBackend(t, func(t *testing.T, cluster *testcluster.Cluster) {
		for _, c := range [][2]string{
			{"mv p/a a", "mv p/b a"},
			{"mv p/a a; echo x >> a", "mv p/b a"},
			{"mv p/a a", "mv p/b a; echo x >> a"},
			{"mv p/b a; sed -i s/B/Bx/ a", "mv p/a a"},
		} {
			w := newWorkspace(t, cluster, twoDrafts)
			r := w.mount(0, c[0]+"; rm -r p")
			w.change(c[1] + "; rm -r p")
			require.Equal(t, []string{"a"}, listConflictPaths(r.failCommit(text, client.ErrConflict)), c)
			require.Equal(t, []string{"a"}, listConflictPaths(r.failRebase(mergeText)), c)
		}
	})
}

func TestSameMoveOfADirectoryMergesWithSeveralEdits(t *testing.T) {
	runOnEachBackend(t, func(t *testing.T, cluster *testcluster.Cluster) {
		const move, edit = "mv p q", "; sed -i s/$/x/ q/a q/b"
		for _, c := range [][2]string{{move, move + edit}, {move + edit, move}} {
			w := newWorkspace(t, cluster, twoDrafts)
			r := w.mount(0, c[0])
			w.change(c[1])
			r.commit(text)
			require.Equal(t, files{"q/a": "Ax\n", "q/b": "Bx\n"}, w.readHead(), c)
		}
	})
}
