package cache

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/format/chunk"
)

func TestRemoveDuplicatesKeepsTheFirstOfEachHash(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, count := range []int{0, 1, 2, 5000} {
		var refs, expected []chunk.Ref
		listed := map[chunk.Hash]bool{}
		for index := range count {
			// Distinct hashes share their first bytes, and so a counter.
			ref := chunk.Ref{Hash: chunk.Hash{0: byte(random.Uint32()), 1: byte(random.IntN(8)), 31: byte(random.IntN(2))}, Size: index}
			if refs = append(refs, ref); !listed[ref.Hash] {
				listed[ref.Hash], expected = true, append(expected, ref)
			}
		}
		require.Equal(t, expected, removeDuplicates(refs))
	}
}
