package chunk

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMapAgreesWithABuiltInMap(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var actual Map[int]
	expected := map[Hash]int{}
	for step := range 5 * mapPageLength {
		// The hashes repeat, and include the zero hash.
		hash := Hash{0: byte(random.IntN(min(step+1, 256))), 31: byte(random.IntN(1 + step/256))}
		expectedValue, isExpected := expected[hash]
		value, found := actual.Get(hash)
		require.Equal(t, isExpected, found)
		require.Equal(t, expectedValue, value)
		stored, isNew := actual.Add(hash, step)
		require.Equal(t, !isExpected, isNew)
		if isNew {
			expectedValue = step
		}
		require.Equal(t, expectedValue, *stored)
		*stored, expected[hash] = -step, -step
		require.Len(t, expected, actual.Len())
	}
	require.Greater(t, actual.Len(), 2*mapPageLength)
	for hash, expectedValue := range expected {
		value, _ := actual.Get(hash)
		require.Equal(t, expectedValue, value)
	}
}

func TestMapDistinguishesHashesWithEqualKeys(t *testing.T) {
	hashes := map[uint32]Hash{}
	for number := 0; ; number++ {
		second := Hash{byte(number), byte(number >> 8), byte(number >> 16)}
		first, found := hashes[computeKey(&second)]
		if hashes[computeKey(&second)] = second; !found {
			continue
		}
		var m Map[int]
		m.Add(first, 1)
		_, isNew := m.Add(second, 2)
		require.True(t, isNew)
		for index, hash := range []Hash{first, second} {
			value, _ := m.Get(hash)
			require.Equal(t, index+1, value)
		}
		return
	}
}
