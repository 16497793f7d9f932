package state

import (
	"bytes"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/chunk"
	"github.com/quillfern/snapws/internal/id"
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
		*pb.Command_UpdatePack, *pb.Command_CompactWorkspace:
		return true
	default:
		return false
	}
}

// getScopedKey returns the key under which the command's request_key is recorded, or nil.
func getScopedKey(command *pb.Command) []byte {
	var scope string
	switch operation := command.GetOperation().(type) {
	case *pb.Command_Commit:
		scope = "c" + string(operation.Commit.GetWorkspaceId())
	case *pb.Command_CreateWorkspace:
		scope = "n" + operation.CreateWorkspace.GetName()
	case *pb.Command_ForkWorkspace:
		scope = "f" + operation.ForkWorkspace.GetName()
	}
	if scope == "" || command.RequestKey == "" {
		return nil
	}
	return makeKey(tableRequestKey, []byte(scope), separator, []byte(command.RequestKey))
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
		return decodeRecord[pb.Result](record.Result)
	}
	// A request that a stage is still working on has no result yet, and may outlast the window.
	if t.isOutsideRequestWindow(r) && !bytes.Equal(t.getOwnStage(r, getStageID(r.Command)).GetRequestId(), r.RequestId) {
		return newRefusal(newRequestExpired(r))
	}

	var result *pb.Result
	scopedKey := getScopedKey(r.Command)
	if scopedKey != nil {
		result = getRecord[pb.Result](&t.store, scopedKey)
	}
	if result != nil {
		result.Replayed = true
		t.abandonStage(r)
	} else if result = t.runAtomically(r); result.InProgress {
		return result
	}
	encoded := encodeRecord(result)
	t.setRecord(makeKey(tableResult, r.RequestId), &pb.ResultRecord{OperationHash: hash, Result: encoded})
	t.startResultTimer(r)
	if scopedKey != nil && !result.Replayed && isFinalForKey(r.Command, result) {
		t.set(scopedKey, encoded)
		t.startTimer(timerRequestKey, t.global.Clock, scopedKey, nil)
	}
	t.flush()
	return result
}

func (t *transaction) runAtomically(r request) *pb.Result {
	var result *pb.Result
	err := apierror.FromProto(r.Rejection)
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

// isFinalForKey excludes the refusals after which the sender tries again with the same request_key.
func isFinalForKey(command *pb.Command, result *pb.Result) bool {
	code := apierror.Code(result.Error.GetCode())
	return result.Error == nil || !command.GetCommit().GetProvisional() && !code.IsRetryable() && code != apierror.UploadExpired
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
	if len(owner) > 0 {
		acknowledgement := getRecord[pb.AcknowledgementRecord](&t.store, makeKey(tableAcknowledgement, owner[8:]))
		isUnresolved := slices.ContainsFunc(acknowledgement.GetUnresolvedIds(), func(other []byte) bool { return bytes.Equal(other, requestID) })
		if isUnresolved || acknowledgement.GetObservedIndex() < decodeNumber(owner) {
			t.startTimer(timerResult, t.global.Clock, requestID, bytes.Clone(owner))
			return
		}
	}
	t.delete(makeKey(tableResult, requestID))
}
