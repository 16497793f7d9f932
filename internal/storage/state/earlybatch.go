package state

import (
	"bytes"
	"slices"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/format"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/proto/pb"
)

// Since version 2 a sender may have several batches of a commit in flight, so a batch can arrive before its predecessors. Such an early
// batch has only changes. It is stored like any other, with a record of its first and last path, and counts once its predecessors have arrived.

func makeEarlyBatchKey(stage *pb.StageRecord, batchIndex uint32) []byte {
	return append(makeBatchKey(stage, batchIndex), separator...)
}

func (t *transaction) getBatchWindow() uint32 {
	return uint32(manifest.GetMaxBatchesInFlight(t.isActive(format.StateVersion4)))
}

func (t *transaction) isEarlyBatch(stage *pb.StageRecord, batch *pb.StageDelta) bool {
	hasOnlyChanges := len(batch.Delta.GetChanges()) > 0 && len(batch.Delta.GetPacks())+len(batch.Delta.GetInlineChunks()) == 0
	isInWindow := batch.BatchIndex > stage.BatchCount && batch.BatchIndex < min(stage.BatchCount+t.getBatchWindow(), maxStageBatches)
	return hasOnlyChanges && isInWindow && len(stage.MountId) > 0 && len(stage.RequestId) == 0
}

func (t *transaction) storeEarlyBatch(stage *pb.StageRecord, batch *pb.StageDelta) error {
	entries, err := parseDelta(batch.Delta, string(stage.LastPath))
	if err != nil {
		return err
	}
	t.setRecord(makeBatchKey(stage, batch.BatchIndex), batch.Delta)
	t.set(makeEarlyBatchKey(stage, batch.BatchIndex), slices.Concat([]byte(entries[0].Path), separator, []byte(entries[len(entries)-1].Path)))
	return nil
}

// countEarlyBatches adds to the stage the early batches that follow its last one.
func (t *transaction) countEarlyBatches(stage *pb.StageRecord) error {
	for ; len(stage.MountId) > 0; stage.BatchCount++ {
		key := makeEarlyBatchKey(stage, stage.BatchCount)
		firstPath, lastPath, isStored := bytes.Cut(t.get(key), separator)
		if !isStored {
			break
		}
		if bytes.Compare(firstPath, stage.LastPath) <= 0 {
			return apierror.New(apierror.InvalidArgument, "changes must be sorted by path, but %q follows %q", firstPath, stage.LastPath)
		}
		stage.LastPath = lastPath
		t.delete(key)
	}
	return nil
}

// checkNoEarlyBatch refuses to publish a stage that has a gap.
func (t *transaction) checkNoEarlyBatch(stage *pb.StageRecord) error {
	for index := stage.BatchCount + 1; index < stage.BatchCount+t.getBatchWindow(); index++ {
		if t.get(makeEarlyBatchKey(stage, index)) != nil {
			return apierror.New(apierror.InvalidArgument, "stage %x has batch %d and lacks batch %d", stage.Id, index, stage.BatchCount)
		}
	}
	return nil
}
