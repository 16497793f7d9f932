package writeback

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/testcluster"
)

func TestRerunReservesTheGlobThatItConflictedOn(t *testing.T) {
	t.Parallel()
	cluster := testcluster.GetShared(t, "")
	for _, isAtomic := range []bool{false, true} {
		w := newWorkspace(t, cluster, "mkdir index; touch index/first.seg")
		options, script := client.RunOptions{Retries: 1, ScratchDirectory: cluster.NewDirectory()}, "ls index > summary"
		if isAtomic {
			_, err := w.getClient(0).UpdateRules(t.Context(), w.name, client.PathRules{Atomic: []string{"index/*.seg"}})
			require.NoError(t, err)
			script = "ls index > index/own.seg"
		} else {
			options.Commit.RequireUnchanged = []string{"index/*.seg"}
		}
		result, err := w.getClient(0).Run(t.Context(), w.name, options, func(ctx context.Context, mount client.Mount) error {
			if runShell(t, mount.Path, script); mount.Generation == 1 {
				w.change("touch index/second.seg")
				return nil
			}
			ctx, cancel := context.WithTimeout(ctx, time.Second)
			defer cancel()
			_, err := w.getClient(1).Put(ctx, w.name, "index/third.seg", strings.NewReader("x"),
				testcluster.GetPutOptions(t, w.getClient(1), w.name, mount.Generation))
			require.Error(t, err, "a new match waits for the rerun")
			return nil
		})
		require.NoError(t, err)
		require.Equal(t, 2, result.Executions)
	}
}
