package tracker

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/format/id"
)

// Each cold run reads 50 common chunks and 100 random ones, and reports those that were not fetched ahead of it.
func TestOnlyChunksThatMostRunsReadAreFetchedAhead(t *testing.T) {
	const runCount, commonCount, randomCount = 400, 50, 100
	for _, chunkCount := range []uint64{2000, 20_000} {
		store, random, now := newHintStore(), rand.New(rand.NewPCG(1, chunkCount)), time.Now()
		var commonMissCount, unreadCount int
		for run := range runCount {
			var keys []uint64
			for index := range uint64(commonCount) {
				keys = append(keys, chunkCount+uint64(run/(runCount/2))*commonCount+index) // The common chunks change once.
			}
			hints := store.listHints(id.Workspace{})
			popular := hints.GetKeys()[:hints.GetRepeatedCount()]
			keys = slices.DeleteFunc(keys, func(key uint64) bool { return slices.Contains(popular, key) })
			commonMissCount, unreadCount = commonMissCount+len(keys), unreadCount+len(popular)-(commonCount-len(keys))
			for range randomCount {
				if key := random.Uint64N(chunkCount); !slices.Contains(popular, key) {
					keys = append(keys, key)
				}
			}
			now = now.Add(4 * time.Second)
			store.addHints(id.Workspace{}, fmt.Sprint("executor", run%3), keys, now)
		}
		t.Logf("%d chunks: each run missed %.1f common ones, and fetched %.1f others ahead",
			chunkCount, float64(commonMissCount)/runCount, float64(unreadCount)/runCount)
		require.Less(t, commonMissCount, runCount*commonCount/20)
		require.Less(t, unreadCount, runCount*commonCount)
	}
}
