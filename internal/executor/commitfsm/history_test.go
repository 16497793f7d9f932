package commitfsm

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/quillfern/snapws/proto/pb"
)

// TestMountIsReadmittedExactlyIfItsHistorySurvives loses a random suffix of a history, and lets other commits take the lost numbers.
func TestMountIsReadmittedExactlyIfItsHistorySurvives(t *testing.T) {
	for seed := range uint64(500) {
		random, generationIDs := rand.New(rand.NewPCG(seed, 0)), [][]byte{nil, []byte("first")}
		record, state, incorporated := &pb.LocalMount{Generation: 1, GenerationId: generationIDs[1]}, &pb.CommitState{}, uint64(1)
		for range random.IntN(8) {
			head := uint64(len(generationIDs))
			generationIDs = append(generationIDs, fmt.Append(nil, head))
			switch random.IntN(5) {
			case 0:
				state.LastGeneration, state.LastGenerationId, incorporated = head, generationIDs[head], head
			case 1:
				state.Rebased, incorporated = &pb.RebasedBase{Generation: head, GenerationId: generationIDs[head]}, head
			case 2:
				record, state, incorporated = &pb.LocalMount{Generation: head, GenerationId: generationIDs[head]}, &pb.CommitState{}, head
			}
		}
		firstLost := 1 + random.Uint64N(uint64(len(generationIDs)))
		for index := range generationIDs[firstLost:] {
			generationIDs[firstLost:][index] = [][]byte{nil, []byte("another commit")}[random.IntN(2)]
		}
		newest := GetNewestGeneration(record, state, nil)
		if actual, expected := newest.IsStoredAs(generationIDs[newest.Generation]), incorporated < firstLost; actual != expected {
			t.Errorf("seed %d: IsStoredAs is %t for a mount of generation %d after a loss from %d on", seed, actual, incorporated, firstLost)
		}
	}
	if (GenerationReference{Generation: 2}).IsStoredAs(nil) {
		t.Error("a mount without a generation ID is readmitted")
	}
}
