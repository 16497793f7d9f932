package state

import (
	"github.com/cockroachdb/pebble/v2"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/format"
	"github.com/quillfern/snapws/proto/pb"
)

// A mount names its base by generation number. After a restore, or after members were declared lost, the
// numbers of lost commits are used again, so P3 cannot be checked for an earlier mount. GlobalRecord.fence_index
// invalidates all of those at once (I4). Renewals and lease expiry then release their pins.

// FenceHoldings applies the log entry at index, which removed a member that was declared lost. nonce is random.
func (m *Machine) FenceHoldings(batch *pebble.Batch, index, nonce uint64) (err error) {
	defer catchFailure(&err)
	t := m.beginTransaction(batch, nil)
	t.global.Index, t.global.FenceIndex = index, index
	if t.global.ClusterEpoch = nil; t.isActive(format.StateVersion4) {
		t.global.ClusterEpoch = format.NewClusterEpoch(index, nonce)
		record := t.getCellRecord()
		record.IsUnreconciled = true
		t.saveCellRecord(record)
	}
	if t.isActive(format.StateVersion5) {
		t.global.FenceClock = t.global.Clock
	}
	t.setRecord(makeKey(tableGlobal), t.global)
	t.flush()
	return nil
}

// isFenced reports whether the session opened a holding before the fence.
func (t *transaction) isFenced(session string, holdingID []byte) bool {
	return t.global.FenceIndex > 0 && decodeNumber(t.get(makeHoldingKey(session, holdingID))) <= t.global.FenceIndex
}

// checkNewestGeneration detects a loss that set no fence, as when a majority returns with older disks and the mount's pin survives.
// The mount pins its newest generation, so one that is missing was lost. Since version 5.
func (t *transaction) checkNewestGeneration(workspace *pb.WorkspaceRecord, commit *pb.Commit) error {
	if len(commit.NewestGenerationId) == 0 || !t.isActive(format.StateVersion5) ||
		format.HasGenerationID(t.getGeneration(workspace, commit.NewestGeneration).GetInfo(), commit.NewestGenerationId) {
		return nil
	}
	return apierror.New(apierror.HistoryLost, "workspace %q lacks the generation %d with ID %.16x, which the mount has read or committed",
		workspace.Name, commit.NewestGeneration, commit.NewestGenerationId)
}

func makeSurvivorKey(workspaceID []byte, generation uint64) []byte {
	return makeKey(tableSurvivor, workspaceID, encodeNumber(generation))
}

// hasSurvivors reports whether tableSurvivor is in use.
func (t *transaction) hasSurvivors() bool {
	return t.global.FenceIndex > 0 && t.isActive(format.StateVersion5)
}

// recordSurvivor precedes the collection of a generation. If that predates a loss, an executor that is down may still ask whether it survived.
func (t *transaction) recordSurvivor(workspace *pb.WorkspaceRecord, record *pb.GenerationRecord) {
	if !t.hasSurvivors() || record.Clock > t.global.FenceClock {
		return
	}
	generationID := record.Info.GenerationId
	if len(generationID) == 0 {
		generationID = format.ComputeTimeBasedID(record.Info)
	}
	t.set(makeSurvivorKey(workspace.Id, record.Info.Generation), generationID)
}
