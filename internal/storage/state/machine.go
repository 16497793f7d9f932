// Package state is the deterministic replicated state machine: workspaces and
// their versioned manifests, the commit rules, pins, recorded results and the
// pack catalog. It reads no clock, and each log entry does bounded work (I4).
//
// A Machine applies commands, and a View answers reads. rows.go describes how
// manifests are stored, delta.go the commit rules, and stage.go large commits.
package state

import (
	"math"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/hashicorp/golang-lru/v2/simplelru"
	"google.golang.org/protobuf/proto"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/proto/pb"
)

// The settings that hold until the first Tick.
const (
	DefaultRetention = 7 * 24 * time.Hour
	DefaultLeaseTTL  = 24 * time.Hour
)

// Durations on the log clock. They are part of the format: all replicas must agree on them.
const (
	// RequestWindow is how long after it was issued a request ID can be applied.
	RequestWindow = 10 * time.Minute
	// UploadGrace is how long an upload receipt is valid.
	UploadGrace = 10 * time.Minute
	// StageTimeout is how long a stage survives without progress.
	StageTimeout = 15 * time.Minute
	// ForkTimeout replaces StageTimeout for a fork since version 2. Its steps wait for no upload, and it keeps its source from being deleted.
	ForkTimeout = 90 * time.Second
)

// maxDuration caps clocks and settings at about 73 years, so that their sums cannot overflow.
const maxDuration = math.MaxInt64 / 4

const cachedRecordCount = 1 << 16

// Machine applies log entries. It is not safe for concurrent use.
type Machine struct {
	// global and cache mirror the database, including batches that are not yet committed.
	global *pb.GlobalRecord
	cache  *simplelru.LRU[string, []byte]
	counts accessCounts
	// rowWrites is the buffer of each transaction.
	rowWrites pebble.Batch
}

// NewMachine returns a machine with nothing cached.
func NewMachine() *Machine {
	cache, _ := simplelru.NewLRU[string, []byte](cachedRecordCount, nil) // It fails only for a size below 1.
	return &Machine{cache: cache}
}

// Reload drops the cached records, and refuses a state in a newer format.
func (m *Machine) Reload(reader pebble.Reader) (err error) {
	defer catchFailure(&err)
	m.cache.Purge()
	m.global = (&store{reader: reader, counts: &m.counts}).getGlobal()
	return nil
}

// Apply applies one encoded pb.Command to an indexed batch and returns its *pb.Result.
// A bad command gives a result with an error. Apply itself fails only if the database does.
func (m *Machine) Apply(batch *pebble.Batch, index uint64, membership *pb.Membership, encoded []byte) (_ any, err error) {
	defer catchFailure(&err)
	t := &transaction{store: store{reader: batch, counts: &m.counts, cache: m.cache}, batch: batch, rowWrites: &m.rowWrites, membership: membership}
	t.discard()
	if m.global == nil {
		m.global = t.getGlobal()
	}
	t.global = m.global
	t.global.Index = index

	var result *pb.Result
	command := &pb.Command{}
	if decodeErr := proto.Unmarshal(encoded, command); decodeErr != nil {
		// The text of a protobuf error differs between builds, so it stays out of the result.
		result = newRefusal(apierror.New(apierror.InvalidArgument, "the command of %d bytes cannot be decoded", len(encoded)))
	} else {
		t.global.Clock = clampDuration(t.global.Clock + clampDuration(command.ElapsedNs))
		result = t.execute(request{Command: command, encoded: encoded})
	}
	t.setRecord(makeKey(tableGlobal), t.global)
	t.flush()
	result.Index, result.Clock, result.FormatVersion = index, t.global.Clock, t.global.FormatVersion
	return result, nil
}

func clampDuration(nanoseconds int64) int64 { return min(max(nanoseconds, 0), maxDuration) }

func newRefusal(err error) *pb.Result { return &pb.Result{Error: apierror.ToProto(err)} }

// dispatch runs the operation. After an error the caller discards its writes.
func (t *transaction) dispatch(r request) (*pb.Result, error) {
	switch operation := r.Operation.(type) {
	case *pb.Command_OpenMount:
		return t.openMount(r, operation.OpenMount)
	case *pb.Command_CloseMounts:
		return t.closeMounts(r, operation.CloseMounts)
	case *pb.Command_RenewSession:
		return t.renewSession(r, operation.RenewSession)
	case *pb.Command_StageDelta:
		return t.stageDelta(r, operation.StageDelta)
	case *pb.Command_AbortStage:
		t.abortStage(t.getOwnStage(r, operation.AbortStage.StageId))
		return &pb.Result{}, nil
	case *pb.Command_Commit:
		return t.commit(r, operation.Commit)
	case *pb.Command_CreateWorkspace:
		return t.createWorkspace(r, operation.CreateWorkspace)
	case *pb.Command_ForkWorkspace:
		return t.forkWorkspace(r, operation.ForkWorkspace)
	case *pb.Command_SetTag:
		return t.setTag(operation.SetTag)
	case *pb.Command_DeleteWorkspace:
		return t.deleteWorkspace(r, operation.DeleteWorkspace)
	case *pb.Command_UndeleteWorkspace:
		return t.undeleteWorkspace(operation.UndeleteWorkspace)
	case *pb.Command_SetRules:
		return t.setRules(operation.SetRules)
	case *pb.Command_CreateCheckpoint:
		return t.createCheckpoint(r, operation.CreateCheckpoint)
	case *pb.Command_DeleteCheckpoint:
		return t.deleteCheckpoint(operation.DeleteCheckpoint)
	case *pb.Command_SetMaxBytes:
		return t.setMaxBytes(operation.SetMaxBytes)
	case *pb.Command_PurgeWorkspace:
		return t.purgeGenerations(r, operation.PurgeWorkspace)
	case *pb.Command_FinishPurge:
		return t.finishPurge(operation.FinishPurge)
	case *pb.Command_DropUploads:
		return t.dropUploads(operation.DropUploads)
	case *pb.Command_MarkReserved:
		return t.markReserved(operation.MarkReserved)
	case *pb.Command_Tick:
		return t.applyTick(r, operation.Tick), nil
	case *pb.Command_UpdatePack:
		return t.updatePack(operation.UpdatePack.Pack)
	case *pb.Command_ExpireGenerations:
		return t.expireGenerations(operation.ExpireGenerations)
	case *pb.Command_PruneRecords:
		return t.pruneRecords(operation.PruneRecords)
	case *pb.Command_CompactWorkspace:
		return t.compactWorkspace(operation.CompactWorkspace)
	case *pb.Command_FinishCollection:
		return t.finishCollection(operation.FinishCollection)
	case *pb.Command_RevokeIdentity:
		return t.revokeIdentity(operation.RevokeIdentity)
	case *pb.Command_RaiseFormatVersion:
		return t.raiseFormatVersion(operation.RaiseFormatVersion)
	case *pb.Command_CompleteKeyedSum:
		return t.completeKeyedSum(operation.CompleteKeyedSum)
	default:
		return nil, apierror.New(apierror.InvalidArgument, "the command has no operation that this build knows")
	}
}
