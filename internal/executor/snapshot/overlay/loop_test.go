package overlay

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/executor/snapshot/erofs"
	"github.com/quillfern/snapws/internal/format/chunk"
)

// Recent kernels do not merge the reads, so TestAdjacentOffsetsInDifferentSegments cannot fail on them.
func TestNoChunkContinuesAnotherDevicesAddress(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	var expectedSegment, previousDevice string
	var expectedOffset, previousOffset int64
	locate := separateAdjacentChunks(func(chunk.Hash) (string, int64, bool) { return expectedSegment, expectedOffset, true })
	for range 10_000 {
		expectedSegment = []string{"first", "second"}[random.IntN(2)]
		expectedOffset = (expectedOffset + chunk.MaxSize - random.Int64N(2)*erofs.BlockSize) % (8 * chunk.MaxSize)
		device, offset, _ := locate(chunk.Hash{})
		segment, deviceOffset := parseDevice(device)
		require.Equal(t, expectedSegment, segment)
		require.Equal(t, expectedOffset, int64(deviceOffset)+offset)
		require.GreaterOrEqual(t, offset, int64(0))
		require.False(t, device != previousDevice && offset == previousOffset+chunk.MaxSize)
		previousDevice, previousOffset = device, offset
	}
}
