package state_test

import (
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/storage/state"
	"github.com/quillfern/snapws/internal/storage/state/statetest"
	"github.com/quillfern/snapws/proto/pb"
)

// checkPrefetchedReplay applies the log of c to an empty database, in batches whose sizes nextSize gives, and compares the states.
// Every other batch is prefetched in full before it starts, on a machine with an empty record cache.
func checkPrefetchedReplay(c *statetest.Cluster, nextSize func() int) {
	database, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem(), DisableWAL: true})
	require.NoError(c.T, err)
	defer database.Close()
	machine, index := state.NewMachine(), uint64(1)
	for entries, isComplete := c.Log, false; len(entries) > 0; isComplete = !isComplete {
		commands, prefetch := entries[:min(nextSize(), len(entries))], machine.Prefetch
		if isComplete {
			require.NoError(c.T, machine.Reload(database))
			prefetch = machine.PrefetchAll
		}
		batch, stop := database.NewIndexedBatch(), prefetch(database, index, commands)
		for _, command := range commands {
			_, err := machine.Apply(batch, index, c.Membership, command)
			require.NoError(c.T, err)
			index, entries = index+1, entries[1:]
		}
		stop()
		require.NoError(c.T, batch.Commit(pebble.NoSync))
		require.NoError(c.T, batch.Close())
	}
	require.Equal(c.T, c.ReadRecords(), (&statetest.Cluster{T: c.T, DB: database}).ReadRecords())
}

// prefetchedSeedCount bounds the histories of each model that are replayed.
const prefetchedSeedCount = 3

// checkRandomBatches is checkPrefetchedReplay for a model's history, before collection removes its traces.
func checkRandomBatches(c *statetest.Cluster, seed uint64) {
	random := rand.New(rand.NewPCG(seed, 2))
	checkPrefetchedReplay(c, func() int { return 1 + random.IntN(40) })
}

func TestPrefetchedReadsYieldToTheBatch(t *testing.T) {
	t.Parallel()
	for name, applyBatch := range map[string]func(*statetest.Cluster, []byte){
		"a repeated request and chunk": func(c *statetest.Cluster, _ []byte) {
			commit := c.Open("fork", 0).NewCommit(statetest.NewDelta("b=same"))
			c.Accept(commit)
			c.Accept(commit)
			c.Commit("fork", statetest.NewDelta("c=same"))
		},
		"a fork of a new generation": func(c *statetest.Cluster, _ []byte) {
			c.Commit("w", statetest.NewDelta("a=2"))
			c.Fork("w", 0, "new")
			c.Commit("new", statetest.NewDelta("a=3"))
		},
		"a reused workspace ID": func(c *statetest.Cluster, forkID []byte) {
			c.Accept(statetest.NewCommand(&pb.DeleteWorkspace{Workspace: "fork"}))
			c.Advance(state.DefaultRetention)
			c.Accept(statetest.NewCommand(&pb.CreateWorkspace{Name: "new", WorkspaceId: forkID, Payload: &pb.Payload{}}))
			c.Commit("new", statetest.NewDelta("x=chunk"))
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := statetest.New(t)
			c.Create("w", "a=1")
			forkID := c.Fork("w", 0, "fork")
			c.Commit("fork", statetest.NewDelta("x=chunk"))
			setupCount := len(c.Log)
			applyBatch(c, forkID)
			sizes := []int{setupCount, len(c.Log)}
			checkPrefetchedReplay(c, func() (size int) { size, sizes = sizes[0], sizes[1:]; return size })
		})
	}
}
