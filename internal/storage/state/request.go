package state

import (
	"bytes"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/format"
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
		*pb.Command_SetQuota, *pb.Command_UpdateLabels, *pb.Command_UpdateConfiguration, *pb.Command_UpdatePack, *pb.Command_CompactWorkspace:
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
	if !isRecorded(r.Command) || r.GetUpdateConfiguration() != nil && !t.isActive(format.StateVersion4) { // An older replica records no unknown operation.
		return t.runAtomically(r)
	}
	hash := r.computeOperationHash()
	if record := getRecord[pb.ResultRecord](&t.store, makeKey(tableResult, r.RequestId)); record != nil {
		// A leader of an earlier release may have encoded the same operation in another order. Neither answer writes, so replicas stay equal.
		if record.HasStableHash && !bytes.Equal(record.OperationHash, hash) {
			return newRefusal(apierror.New(apierror.InvalidArgument, "request ID %x %s", r.RequestId, format.ReusedRequestMessage))
		}
		return t.readResult(r, record)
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
	t.recordResult(r, hash, result)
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
		result = newRefusal(err)
	}
	if quotaErr := t.checkResultQuotas(r.Command, result); quotaErr != nil {
		t.discard()
		result, err = newRefusal(quotaErr), quotaErr
	}
	if err != nil {
		t.abandonStage(r)
	} else if commit := r.GetCommit(); commit.GetIsDryRun() && !result.InProgress && t.isActive(format.StateVersion4) {
		t.discard()
		t.abandonStage(r)
		result = &pb.Result{Omissions: result.Omissions, Generation: t.describeHead(commit.WorkspaceId)}
	}
	t.flush()
	return result
}

// describeHead returns nil if the workspace does not exist.
func (s *store) describeHead(workspaceID []byte) *pb.GenerationInfo {
	if workspace := s.getWorkspace(workspaceID); workspace != nil {
		return s.getGeneration(workspace, workspace.Head).GetInfo()
	}
	return nil
}

func (t *transaction) isOutsideRequestWindow(r request) bool {
	return r.IssuedClock < t.global.Clock-int64(RequestWindow)
}

func newRequestExpired(r request) error {
	return apierror.New(apierror.RequestExpired, "request %x, issued at log clock %d, is too old to be applied", r.RequestId, r.IssuedClock)
}
