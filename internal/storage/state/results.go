package state

import (
	"bytes"
	"slices"

	"github.com/quillfern/snapws/internal/format"
	"github.com/quillfern/snapws/proto/pb"
)

// A recorded result lasts until its session has acknowledged it, and through the request window. One that had an effect for
// an executor also lasts for the retention: an executor that returns with an older disk would otherwise repeat that effect.
// See journal/state-size.md.

func (t *transaction) recordResult(r request, operationHash []byte, result *pb.Result) {
	record, kind := &pb.ResultRecord{OperationHash: operationHash, HasStableHash: t.isActive(format.StateVersion5)}, timerResult
	var owner []byte // Storage nodes acknowledge nothing.
	if r.GetUpdatePack() == nil && r.GetCompactWorkspace() == nil {
		owner = append(encodeNumber(t.global.Index), r.Session...)
	}
	if t.isActive(format.StateVersion4) {
		if owner == nil || result.Error != nil && !result.Replayed {
			kind = timerShortResult // The request_expired of a later repeat also says that nothing was applied.
		}
		record.IsAbridged = r.GetCommit() != nil && result.Error == nil && !result.Replayed && !result.Omissions.GetIsComplete()
	}
	if record.IsAbridged {
		info := &pb.GenerationInfo{Generation: result.Generation.Generation, GenerationId: result.Generation.GenerationId}
		result = &pb.Result{Generation: info, Omissions: result.Omissions}
	}
	record.Result = t.encodeResult(result)
	t.setRecord(makeKey(tableResult, r.RequestId), record)
	t.startTimer(kind, max(t.global.Clock, clampDuration(r.IssuedClock)), r.RequestId, owner)
}

// readResult completes an abridged result with the workspace as it is now, and with the generation unless that was collected or purged.
// The committing mount pins the generation, so its executor gets all of it.
func (t *transaction) readResult(r request, record *pb.ResultRecord) *pb.Result {
	result := t.decodeResult(record.Result)
	workspace := t.getWorkspace(r.GetCommit().GetWorkspaceId())
	if !record.IsAbridged || workspace == nil {
		return result
	}
	generation := result.Generation.Generation
	result.Workspace = describeWorkspace(workspace)
	result.Workspace.Generation = generation
	info := t.getGeneration(workspace, generation).GetInfo()
	if generation >= workspace.PurgedBefore && bytes.Equal(info.GetGenerationId(), result.Generation.GenerationId) {
		result.Generation, info.Tags = info, nil
	}
	return result
}

// pruneResult removes a result whose timer of that kind has fired, unless its session may still ask for it.
func (t *transaction) pruneResult(kind timerKind, requestID, owner []byte) {
	if len(owner) > 0 && !t.isRevoked(string(owner[8:])) {
		acknowledgement := getRecord[pb.AcknowledgementRecord](&t.store, makeKey(tableAcknowledgement, owner[8:]))
		isUnresolved := slices.ContainsFunc(acknowledgement.GetUnresolvedIds(), func(other []byte) bool { return bytes.Equal(other, requestID) })
		if isUnresolved || acknowledgement.GetObservedIndex() < decodeNumber(owner) {
			t.startTimer(kind, t.global.Clock, requestID, bytes.Clone(owner))
			return
		}
	}
	t.delete(makeKey(tableResult, requestID))
}
