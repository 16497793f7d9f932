package commitfsm

import (
	"bytes"

	"github.com/quillfern/snapws/proto/pb"
)

// After declare-lost or a restore, storage has a prefix of its earlier history, and a new cluster epoch. A mount of an earlier epoch is
// readmitted if storage has the newest generation that the mount ever incorporated, and otherwise fenced. See journal/lost-history.md.

// A GenerationReference identifies a generation in every history. ID is empty if an earlier release did not store it.
type GenerationReference struct {
	Generation uint64
	ID         []byte
}

// GetNewestGeneration returns the newest generation that a mount has shown or committed, or must still report as a commit's result.
func GetNewestGeneration(record *pb.LocalMount, state *pb.CommitState, outcome *pb.CommitOutcome) GenerationReference {
	newest := GenerationReference{record.GetGeneration(), record.GetGenerationId()}
	candidates := []GenerationReference{
		{state.GetLastGeneration(), state.GetLastGenerationId()}, {state.GetRebased().GetGeneration(), state.GetRebased().GetGenerationId()},
	}
	if response := outcome.GetResponse(); response.GetChanged() && outcome.GetToFork() == "" {
		candidates = append(candidates, GenerationReference{response.GetGeneration(), response.GetGenerationId()})
	}
	for _, candidate := range candidates {
		if candidate.Generation > newest.Generation {
			newest = candidate
		}
	}
	return newest
}

// IsStoredAs reports whether storedID, which storage has for r.Generation, proves that it has r and everything before it.
func (r GenerationReference) IsStoredAs(storedID []byte) bool {
	return len(r.ID) > 0 && bytes.Equal(r.ID, storedID)
}

// MayHaveCommitted reports whether a mount can hold the only copy of a lost commit. The rebase of an earlier release left no trace of commits.
func MayHaveCommitted(record *pb.LocalMount, state *pb.CommitState) bool {
	return !record.GetReadOnly() && (state.GetLastGeneration() != 0 || state.GetLastGenerationBeforeRebase() != 0 || len(record.GetGenerationId()) == 0)
}
