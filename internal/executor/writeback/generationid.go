package writeback

import (
	"bytes"
	"fmt"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/proto/pb"
)

// ComputeGenerationID distinguishes generations that had one number, as after declare-lost or a restore.
// Callers store it, so its encoding must not change. It returns nil if generation has no digest, as in the result of a commit without changes.
func ComputeGenerationID(generation *pb.GenerationInfo) []byte {
	if len(generation.GetDigest()) == 0 {
		return nil
	}
	hash := chunk.ComputeHash(fmt.Appendf(nil, "%d %d %x", generation.GetGeneration(), generation.GetTimeNs(), generation.GetDigest()))
	return hash[:id.Size]
}

// ValidateGenerationID accepts an empty generationID.
func ValidateGenerationID(generationID []byte) error {
	if len(generationID) != 0 && len(generationID) != id.Size {
		return apierror.New(apierror.InvalidArgument, "generation_id has %d bytes, expected %d", len(generationID), id.Size)
	}
	return nil
}

// CheckGenerationID fails unless expectedID is empty or the ID of generation.
func CheckGenerationID(generation *pb.GenerationInfo, expectedID []byte) error {
	if actualID := ComputeGenerationID(generation); len(expectedID) > 0 && !bytes.Equal(actualID, expectedID) {
		return apierror.New(apierror.BaseExpired,
			"generation %d has ID %x, expected %x: the number belongs to another commit than the one that was read; read the workspace again",
			generation.GetGeneration(), actualID, expectedID)
	}
	return nil
}

// addGenerationID gives the response of a put the ID of generation, if that is the response's generation.
func (l *CommitState) addGenerationID(response *pb.CommitResponse, generation *pb.GenerationInfo) *pb.CommitResponse {
	if l.putPath != "" && response != nil && response.GetGeneration() == generation.GetGeneration() {
		response.GenerationId = ComputeGenerationID(generation)
	}
	return response
}
