package writeback

import (
	"bytes"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/executor/commitfsm"
	"github.com/quillfern/snapws/internal/format"
	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/proto/pb"
)

// ComputeGenerationID distinguishes generations that had one number, in two workspaces or before and after a loss.
// It returns nil if generation has no digest, as in the result of a commit without changes.
func ComputeGenerationID(generation *pb.GenerationInfo) []byte {
	if stored := generation.GetGenerationId(); len(stored) > 0 {
		return stored
	}
	return format.ComputeTimeBasedID(generation)
}

// ValidateGenerationID requires an ID with each generation but 0, which has none.
func ValidateGenerationID(generation uint64, generationID []byte) error {
	if generation == 0 && len(generationID) > 0 {
		return apierror.New(apierror.InvalidArgument, "generation_id needs the number of its generation, which is unset or 0")
	} else if generation > 0 && len(generationID) != id.Size {
		return apierror.New(apierror.InvalidArgument, "generation_id has %d bytes, expected the %d that came with generation %d",
			len(generationID), id.Size, generation)
	}
	return nil
}

// CheckGenerationID fails unless expectedID is the ID of generation.
func CheckGenerationID(generation *pb.GenerationInfo, expectedID []byte) error {
	if actualID := ComputeGenerationID(generation); !bytes.Equal(actualID, expectedID) && !format.HasGenerationID(generation, expectedID) {
		return apierror.New(apierror.BaseExpired,
			"generation %d has ID %x, expected %x: the number belongs to another commit than the one that was read; read the workspace again",
			generation.GetGeneration(), actualID, expectedID)
	}
	return nil
}

// addGenerationID gives response the ID of its generation, if that is generation or the mount's newest.
// The result of a commit without changes has only a number.
func (l *CommitState) addGenerationID(response *pb.CommitResponse, generation *pb.GenerationInfo) *pb.CommitResponse {
	if generationID := ComputeGenerationID(generation); response.GetGeneration() == generation.GetGeneration() && generationID != nil {
		response.GenerationId = generationID
	} else if response.GetGeneration() == l.getNewestGeneration() {
		response.GenerationId = l.getNewestGenerationID()
	}
	return response
}

// getNewestGeneration returns the newest generation that the mount has shown or committed.
func (l *CommitState) getNewestGeneration() uint64 {
	return max(l.state.GetLastGeneration(), uint64(l.GetShownGeneration()))
}

// getNewestGenerationID returns the ID of getNewestGeneration. Release 53cc2b5 stored none.
func (l *CommitState) getNewestGenerationID() []byte {
	return commitfsm.GetNewestGeneration(l.record, l.state, nil).ID
}
