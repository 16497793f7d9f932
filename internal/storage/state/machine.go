// Package state is the deterministic replicated state machine: workspaces and
// their versioned manifests, the commit rules, pins, recorded results and the
// pack catalog. It reads no clock, and each log entry does bounded work (I4).
//
// A Machine applies commands, and a View answers reads. rows.go describes how
// manifests are stored, delta.go the commit rules, and stage.go large commits.
package state

import (
	"encoding/binary"
	"math"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/format"
	"github.com/quillfern/snapws/internal/format/chunk"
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

// minCacheBytes is the size of the record cache of NewMachine.
const minCacheBytes = 1 << 20

// Machine applies log entries. It is not safe for concurrent use.
type Machine struct {
	// global and cache mirror the database, including batches that are not yet committed.
	global *pb.GlobalRecord
	cache  *recordCache
	counts accessCounts
	// prefetcher is set between Prefetch and its stop.
	prefetcher *prefetcher
	// pending and rowWrites are the buffers of each transaction.
	pending   map[string][]byte
	rowWrites pebble.Batch
}

// NewMachine returns a machine with a small record cache.
func NewMachine() *Machine { return NewMachineWithCache(minCacheBytes) }

// NewMachineWithCache returns a machine that caches cacheBytes of records. An open mount takes about 500 bytes, and a workspace in use about 1,500.
func NewMachineWithCache(cacheBytes int) *Machine { return &Machine{cache: newRecordCache(cacheBytes)} }

// Reload drops the cached records, and refuses a state in a newer format.
func (m *Machine) Reload(reader pebble.Reader) (err error) {
	defer catchFailure(&err)
	m.load(reader)
	return nil
}

func (m *Machine) load(reader pebble.Reader) {
	s := &store{reader: reader, counts: &accessCounts{}}
	m.global = s.getGlobal()
	m.cache.load(s)
}

func (m *Machine) beginTransaction(batch *pebble.Batch, membership *pb.Membership) *transaction {
	if m.global == nil {
		m.load(batch)
	}
	t := &transaction{
		store: store{reader: batch, counts: &m.counts, cache: m.cache, pending: m.pending, prefetcher: m.prefetcher},
		batch: batch, rowWrites: &m.rowWrites, membership: membership, global: m.global,
	}
	t.discard()
	return t
}

// Apply applies one encoded pb.Command to an indexed batch and returns its *pb.Result.
// A bad command gives a result with an error. Apply itself fails only if the database does, or with ErrOldEntry.
func (m *Machine) Apply(batch *pebble.Batch, index uint64, membership *pb.Membership, encoded []byte) (_ any, err error) {
	defer catchFailure(&err)
	t := m.beginTransaction(batch, membership)
	t.global.Index = index
	if format.IsRestoredEpoch(t.global.ClusterEpoch) {
		hash := chunk.ComputeHash(encoded) // A command has a random request ID.
		t.global.ClusterEpoch = format.NewClusterEpoch(t.global.FenceIndex, binary.BigEndian.Uint64(hash[:]))
	}

	var result *pb.Result
	var decodeErr error
	command := m.prefetcher.startEntry(index)
	if command == nil {
		command = &pb.Command{}
		decodeErr = proto.Unmarshal(encoded, command)
	}
	if decodeErr != nil {
		// The text of a protobuf error differs between builds, so it stays out of the result.
		result = newRefusal(apierror.New(apierror.InvalidArgument, "the command of %d bytes cannot be decoded", len(encoded)))
	} else {
		if command.GetRaiseFormatVersion() == nil && command.GetTick() == nil && command.GetRenewSession() == nil {
			t.requireOldestVersion()
		}
		t.global.Clock = clampDuration(t.global.Clock + clampDuration(command.ElapsedNs))
		result = t.execute(request{Command: command, encoded: encoded})
	}
	t.setRecord(makeKey(tableGlobal), t.global)
	t.flush()
	m.pending = t.pending
	result.Index, result.Clock, result.FormatVersion = index, t.global.Clock, t.global.FormatVersion
	result.ClusterEpoch = format.GetClusterEpoch(t.global.ClusterEpoch, t.global.FenceIndex)
	return result, nil
}

func clampDuration(nanoseconds int64) int64 { return min(max(nanoseconds, 0), maxDuration) }

func newRefusal(err error) *pb.Result { return &pb.Result{Error: apierror.ToProto(err)} }

// dispatch runs the operation. After an error the caller discards its writes.
func (t *transaction) dispatch(r request) (*pb.Result, error) {
	switch operation := r.Operation.(type) {
	case *pb.Command_OpenMount:
		return t.openMount(r, operation.OpenMount)
	case *pb.Command_PinRebasedGenerations:
		return t.pinRebasedGenerations(r, operation.PinRebasedGenerations)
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
	case *pb.Command_SetQuota:
		return t.setQuota(operation.SetQuota)
	case *pb.Command_UpdateLabels:
		return t.updateLabels(operation.UpdateLabels)
	case *pb.Command_UpdateConfiguration:
		return t.updateConfiguration(operation.UpdateConfiguration)
	case *pb.Command_PurgeWorkspace:
		return t.purgeGenerations(r, operation.PurgeWorkspace)
	case *pb.Command_FinishPurge:
		return t.finishPurge(operation.FinishPurge)
	case *pb.Command_DeclareOrigins:
		return t.declareOrigins(operation.DeclareOrigins)
	case *pb.Command_ConfirmExecutors:
		return t.confirmExecutors(operation.ConfirmExecutors)
	case *pb.Command_AssignNamespace:
		return t.assignNamespace(operation.AssignNamespace)
	case *pb.Command_ClaimNamespace:
		return t.claimNamespace(operation.ClaimNamespace)
	case *pb.Command_RecordRemoteFork:
		return t.recordRemoteFork(operation.RecordRemoteFork)
	case *pb.Command_SetMapEpoch:
		return t.setMapEpoch(operation.SetMapEpoch)
	case *pb.Command_ImportNamespaces:
		return t.importNamespaces(operation.ImportNamespaces)
	case *pb.Command_YieldNamespace:
		return t.yieldNamespace(operation.YieldNamespace)
	case *pb.Command_LowerRevocationHorizon:
		return t.lowerRevocationHorizon(operation.LowerRevocationHorizon)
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
		return nil, newUnknownOperationError()
	}
}

// newUnknownOperationError is also the result of an operation whose version is not active, because an older replica gives that.
func newUnknownOperationError() error {
	return apierror.New(apierror.InvalidArgument, "the command has no operation that this build knows")
}
