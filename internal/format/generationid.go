package format

import (
	"bytes"
	"fmt"

	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/proto/pb"
)

// ComputeTimeBasedID returns the ID of a generation from before format version 4, or nil if generation has no digest.
// An executor of release 53cc2b5 gives it for every generation. Callers store it, so its encoding must not change.
func ComputeTimeBasedID(generation *pb.GenerationInfo) []byte {
	if len(generation.GetDigest()) == 0 {
		return nil
	}
	hash := chunk.ComputeHash(fmt.Appendf(nil, "%d %d %x", generation.GetGeneration(), generation.GetTimeNs(), generation.GetDigest()))
	return hash[:id.Size]
}

// HasGenerationID reports whether generationID is the stored or the time-based ID of generation, which may be nil.
func HasGenerationID(generation *pb.GenerationInfo, generationID []byte) bool {
	return len(generationID) > 0 && (bytes.Equal(generation.GetGenerationId(), generationID) || bytes.Equal(ComputeTimeBasedID(generation), generationID))
}
