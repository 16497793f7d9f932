package writeback

import (
	"testing"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/testcluster"
)

func TestPreconditionResolvesParentsAfterLinks(t *testing.T) {
	runOnSharedClusters(t, func(t *testing.T, cluster *testcluster.Cluster) {
		w := newWorkspace(t, cluster, "mkdir -p releases/v1; echo 1 | tee releases/config releases/other input > other; ln -s releases/v1 current")
		r := w.mount(0, "mkdir output; echo 1 > output/a")
		w.change("echo 2 | tee releases/config input > other")
		for _, path := range []string{"current/../config", "current/../c*", "output/../input", "releases/../input"} {
			r.failCommit(client.CommitOptions{RequireUnchanged: []string{path}}, client.ErrConflict)
		}
		r.commit(client.CommitOptions{RequireUnchanged: []string{"current/../other"}})
	})
}
