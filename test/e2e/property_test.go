//go:build integration

package e2e

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/internal/dev/bench/tree"
	"github.com/quillfern/snapws/test/history"
	"github.com/quillfern/snapws/test/testcluster"
	"github.com/quillfern/snapws/test/workload"
)

var (
	firstSeed = flag.Uint64("seed", 1, "first seed of the property test")
	seedCount = flag.Uint64("seeds", 4, "number of seeds of the property test")
)

// Two mounts on two executors alternate at random edits, commits, rebases and migrations. Every edit also goes to a
// plain directory, and the history checker compares each verdict, status and later mount with its model.
func TestRandomEditsMatchModel(t *testing.T) {
	const stepCount = 30
	testcluster.RunOnEachBackend(t, func(t *testing.T, backend string) {
		cluster := testcluster.Start(t, testcluster.Config{Backend: backend})
		totals := map[string]int{}
		for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
			random, record, workspace := rand.New(rand.NewPCG(seed, 0)), history.New(), fmt.Sprint("seed-", seed)
			source := cluster.NewDirectory()
			require.NoError(t, workload.GenerateTree(random, source, 40))
			listing, err := tree.Scan(source)
			require.NoError(t, err)
			record.AddWorkspace(workspace, listing)
			cluster.Create(workspace, source)

			var sessions [2]*workload.Session
			replaceSession := func(index int) {
				if sessions[index] != nil {
					sessions[index].Close(t.Context())
				}
				executor := &workload.Executor{Name: cluster.Executors[index].Name, Client: cluster.Executors[index].Client}
				driver := &workload.Driver{
					History: record, Executor: executor, Random: random, NewPath: cluster.NewPath, CallTimeouts: []time.Duration{testcluster.WaitTimeout},
				}
				other := cluster.Executors[1-index]
				driver.Peers = []*workload.Executor{executor, {Name: other.Name, Client: other.Client}}
				if sessions[index] = driver.OpenSession(t.Context(), workspace, client.MountOptions{Lazy: random.IntN(4) != 0}); sessions[index] == nil {
					require.FailNow(t, "the mount failed", "seed %d: %v %v", seed, record.CountOutcomes(), record.Check())
				}
			}
			replaceSession(0)
			replaceSession(1)
			for range stepCount {
				if index := random.IntN(2); !sessions[index].PlayEditStep(t.Context()) || !sessions[index].CheckContent() || random.IntN(4) == 0 {
					replaceSession(index)
				}
			}
			for index := range sessions {
				replaceSession(index)
				sessions[index].Close(t.Context())
			}
			require.NoError(t, record.Check(), "seed %d", seed)
			for outcome, count := range record.CountOutcomes() {
				totals[outcome] += count
			}
		}
		t.Log(totals)
		require.Positive(t, totals["commit succeeded"])
		require.Positive(t, totals["commit refused"])
		for _, kind := range []history.Kind{history.Commit, history.Status, history.Rebase, history.Checkpoint, history.Resume} {
			// The checker has confirmed that each invalid commit had a precondition that leaves the mount or loops.
			invalidCount := totals[fmt.Sprintf("%s call %s", kind, client.ErrInvalidArgument)]
			require.Equal(t, invalidCount, totals[fmt.Sprintf("%s %s", kind, history.NotApplied)], "a %s failed without a fault", kind)
		}
	})
}
