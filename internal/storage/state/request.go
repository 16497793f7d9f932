package state

import (
	"bytes"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/proto/pb"
)

// firstOperationField is the lowest field number of Command.operation.
const firstOperationField = 10

// A request is a command and the bytes that it was decoded from.
type request struct {
	*pb.Command
	encoded []byte
}

// computeOperationHash hashes the log entry's own bytes, which all replicas agree on whatever their build.
func (r request) computeOperationHash() []byte {
	var hash chunk.Hash
	for rest := r.encoded; len(rest) > 0; {
		number, _, length := protowire.ConsumeField(rest)
		abortOnError(protowire.ParseError(length))
		if number >= firstOperationField {
			hash = chunk.ComputeHash(rest[:length])
		}
		rest = rest[length:]
	}
	return hash[:id.Size]
}

// isRecorded selects the operations whose repetition could have a second effect or another result.
func isRecorded(command *pb.Command) bool {
	switch command.Operation.(type) {
	case *pb.Command_Commit, *pb.Command_CreateWorkspace, *pb.Command_ForkWorkspace, *pb.Command_SetTag,
		*pb.Command_DeleteWorkspace, *pb.Command_UndeleteWorkspace, *pb.Command_SetRules,
		*pb.Command_CreateCheckpoint, *pb.Command_DeleteCheckpoint, *pb.Command_SetMaxBytes, *pb.Command_PurgeWorkspace,
		*pb.Command_UpdatePack, *pb.Command_CompactWorkspace:
		return true
	default:
		return false
	}
}

// execute runs a command at most once (I5), and flushes its writes.
func (t *transaction) execute(r request) *pb.Result {
	if err := validateEnvelope(r.Command); err != nil {
		return newRefusal(err)
	}
	if !isRecorded(r.Command) {
		return t.runAtomically(r)
	}
	hash := r.computeOperationHash()
	if record := getRecord[pb.ResultRecord](&t.store, makeKey(tableResult, r.RequestId)); record != nil {
		if !bytes.Equal(record.OperationHash, hash) {
			return newRefusal(apierror.New(apierror.InvalidArgument, "request ID %x was already used for another operation", r.RequestId))
		}
		return t.decodeResult(record.Result)
	}
	// A request that a stage is still working on has no result yet, and may outlast the window.
	if t.isOutsideRequestWindow(r) && !bytes.Equal(t.getOwnStage(r, getStageID(r.Command)).GetRequestId(), r.RequestId) {
		return newRefusal(newRequestExpired(r))
	}

	result := t.findKeyedResult(t.global, r.Command)
	if result != nil {
		t.abandonStage(r)
	} else if result = t.runAtomically(r); result.InProgress {
		return result
	}
	t.setRecord(makeKey(tableResult, r.RequestId), &pb.ResultRecord{OperationHash: hash, Result: t.encodeResult(result)})
	t.startResultTimer(r)
	t.recordKeyedResult(r, result)
	t.flush()
	return result
}

func (t *transaction) runAtomically(r request) *pb.Result {
	var result *pb.Result
	err := apierror.FromProto(r.Rejection)
	if t.isRevoked(r.Session) {
		err = apierror.New(apierror.PermissionDenied, "the identity %q is revoked", r.Session)
	}
	if err == nil {
		result, err = t.dispatch(r)
	}
	if err != nil {
		t.discard()
		t.abandonStage(r)
		result = newRefusal(err)
	}
	t.flush()
	return result
}

func (t *transaction) isOutsideRequestWindow(r request) bool {
	return r.IssuedClock < t.global.Clock-int64(RequestWindow)
}

func newRequestExpired(r request) error {
	return apierror.New(apierror.RequestExpired, "request %x, issued at log clock %d, is too old to be applied", r.RequestId, r.IssuedClock)
}

func (t *transaction) startResultTimer(r request) {
	var owner []byte // Storage nodes acknowledge nothing.
	if r.GetUpdatePack() == nil && r.GetCompactWorkspace() == nil {
		owner = append(encodeNumber(t.global.Index), r.Session...)
	}
	t.startTimer(timerResult, max(t.global.Clock, clampDuration(r.IssuedClock)), r.RequestId, owner)
}

// pruneResult removes a result that is old enough, unless its session may still ask for it.
func (t *transaction) pruneResult(requestID, owner []byte) {
	if len(owner) > 0 && !t.isRevoked(string(owner[8:])) {
		acknowledgement := getRecord[pb.AcknowledgementRecord](&t.store, makeKey(tableAcknowledgement, owner[8:]))
		isUnresolved := slices.ContainsFunc(acknowledgement.GetUnresolvedIds(), func(other []byte) bool { return bytes.Equal(other, requestID) })
		if isUnresolved || acknowledgement.GetObservedIndex() < decodeNumber(owner) {
			t.startTimer(timerResult, t.global.Clock, requestID, bytes.Clone(owner))
			return
		}
	}
	t.delete(makeKey(tableResult, requestID))
}
