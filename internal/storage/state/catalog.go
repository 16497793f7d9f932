package state

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/format"
	"github.com/quillfern/snapws/internal/format/redundancy"
	"github.com/quillfern/snapws/proto/pb"
)

// getUploadHorizon returns the oldest stored_clock that a receipt may have. It never decreases, so
// a node may delete a file that is older than its horizon and that its catalog does not list.
func getUploadHorizon(global *pb.GlobalRecord) int64 { return global.Clock - int64(UploadGrace) }

func (s *store) getPack(packID []byte) *pb.PackRecord {
	return getRecord[pb.PackRecord](s, makeKey(tablePack, packID))
}

func getDebt(workspace *pb.WorkspaceRecord) *pb.CompactionDebt {
	if workspace.Debt == nil {
		workspace.Debt = &pb.CompactionDebt{}
	}
	return workspace.Debt
}

// storeChunks adds the inline chunks and packs of delta to the workspace, which the caller saves.
func (t *transaction) storeChunks(workspace *pb.WorkspaceRecord, delta *pb.Delta, progress *pb.DeltaProgress) error {
	previousBytes := workspace.StoredBytes
	for _, inline := range delta.GetInlineChunks() {
		t.storeInlineChunk(workspace, inline.Hash, inline.Data)
	}
	t.registerSharedPacks(workspace, delta.GetPacks())
	for _, pack := range delta.GetPacks() {
		if err := t.addPack(workspace, pack); err != nil {
			return err
		}
		getDebt(workspace).PackCount++
	}
	if t.isActive(format.StateVersion4) {
		progress.StoredBytes += workspace.StoredBytes - previousBytes
	}
	return nil
}

// storeInlineChunk also renews the index of a chunk that exists, which protects it from a sweep in progress.
func (t *transaction) storeInlineChunk(workspace *pb.WorkspaceRecord, hash, data []byte) {
	key := makeKey(tableInlineChunk, workspace.Id, hash)
	value := slices.Concat(encodeNumber(t.global.Index), data)
	workspace.StoredBytes += int64(len(value) - max(len(t.get(key)), 8))
	t.set(key, value)
	debt := getDebt(workspace)
	debt.InlineCount++
	debt.InlineBytes += int64(len(data))
}

func (t *transaction) addPack(workspace *pb.WorkspaceRecord, pack *pb.Pack) error {
	if err := validatePack(pack); err != nil {
		return err
	}
	record := t.getPack(pack.Id)
	if record == nil {
		accepted, err := t.acceptShards(pack, nil)
		if err != nil {
			return err
		}
		accepted.Version, accepted.WrittenIndex, accepted.WrittenClock = 1, t.global.Index, t.global.Clock
		record = &pb.PackRecord{Pack: accepted}
	}
	t.referencePack(workspace, record)
	return nil
}

func (t *transaction) referencePack(workspace *pb.WorkspaceRecord, record *pb.PackRecord) {
	key := makeKey(tablePackReference, workspace.Id, record.Pack.Id)
	if t.get(key) == nil {
		record.ReferenceCount++
		workspace.StoredBytes += record.Pack.Size
		t.setRecord(makeKey(tablePack, record.Pack.Id), record)
	}
	t.set(key, encodeNumber(t.global.Index))
}

// releasePack removes a workspace's reference to a pack, and the pack with its last reference.
func (t *transaction) releasePack(workspace *pb.WorkspaceRecord, packID []byte) {
	t.delete(makeKey(tablePackReference, workspace.Id, packID))
	record := t.getPack(packID)
	workspace.StoredBytes -= record.Pack.Size
	if record.ReferenceCount--; record.ReferenceCount > 0 {
		t.setRecord(makeKey(tablePack, packID), record)
		return
	}
	t.delete(makeKey(tablePack, packID))
	t.dropLayout(record.Pack.LayoutId)
}

// dropLayout lets nodes delete the layout's files for the next UploadGrace. Its record
// stays twice as long, until the receipt of every file that they deleted has expired.
func (t *transaction) dropLayout(layoutID []byte) {
	t.set(makeKey(tableDroppedLayout, layoutID), encodeClock(t.global.Clock))
	t.startTimer(timerDroppedLayout, t.global.Clock, layoutID, nil)
}

func validatePack(pack *pb.Pack) error {
	if err := cmp.Or(
		validateID("the ID of a pack", pack.GetId()), validateID("the layout ID of a pack", pack.GetLayoutId()),
		checkLimit("the number of shards of a pack", len(pack.GetShards()), maxShards),
	); err != nil {
		return err
	}
	if pack.Size < 0 || pack.DataShards == 0 || pack.DataShards > maxShards || pack.ParityShards > maxShards {
		return apierror.New(apierror.InvalidArgument, "pack %x has size %d, %d data shards and %d parity shards",
			pack.Id, pack.Size, pack.DataShards, pack.ParityShards)
	}
	for _, shard := range pack.Shards {
		if shard.Index >= pack.DataShards+pack.ParityShards {
			return apierror.New(apierror.InvalidArgument, "pack %x has no shard with index %d", pack.Id, shard.Index)
		}
	}
	return nil
}

// findShard returns the element of shards that is the same file as shard, or nil.
func findShard(shards []*pb.Shard, shard *pb.Shard) *pb.Shard {
	for _, other := range shards {
		if other.NodeId == shard.NodeId && other.Index == shard.Index {
			return other
		}
	}
	return nil
}

// acceptShards returns pack with those shards that have a valid receipt or are in listed, and checks I1.
// Adding shards to listed is always allowed, so that a pack can be repaired one shard at a time.
func (t *transaction) acceptShards(pack *pb.Pack, listed []*pb.Shard) (*pb.Pack, error) {
	if t.get(makeKey(tableDroppedLayout, pack.LayoutId)) != nil {
		return nil, apierror.New(apierror.UploadExpired, "layout %x of pack %x was collected", pack.LayoutId, pack.Id)
	}
	accepted := &pb.Pack{
		Id: pack.Id, LayoutId: pack.LayoutId, Size: pack.Size, ChunkCount: pack.ChunkCount, DataShards: pack.DataShards, ParityShards: pack.ParityShards,
	}
	keptCount := 0
	for _, shard := range pack.Shards {
		member, previous := redundancy.FindMember(t.membership, shard.NodeId), findShard(listed, shard)
		isFresh := member != nil && member.BootId == shard.BootId && shard.StoredClock >= getUploadHorizon(t.global)
		if findShard(accepted.Shards, shard) != nil || !isFresh && previous == nil {
			continue
		}
		if previous != nil {
			keptCount++
		}
		if !isFresh {
			shard = previous
		}
		accepted.Shards = append(accepted.Shards, shard)
	}
	isDurable := redundancy.IsDurable(t.membership, accepted, func(_ *pb.Shard, member *pb.Member) bool { return !redundancy.IsLeaving(member) }) ||
		redundancy.IsDurableAfterRemovals(t.membership, accepted)
	isExtension := len(listed) > 0 && keptCount == len(listed) && len(accepted.Shards) == len(pack.Shards)
	if !isExtension && !isDurable {
		return nil, apierror.New(apierror.UploadExpired, "pack %x has %d valid shard(s), and needs %d on distinct nodes that are not leaving",
			pack.Id, len(accepted.Shards), int(pack.DataShards)+redundancy.CountToleratedFailures(t.membership))
	}
	return accepted, nil
}

func (t *transaction) updatePack(pack *pb.Pack) (*pb.Result, error) {
	if err := validatePack(pack); err != nil {
		return nil, err
	}
	record := t.getPack(pack.Id)
	if record == nil {
		return nil, apierror.New(apierror.NotFound, "pack %x is not in the catalog", pack.Id)
	}
	old := record.Pack
	if old.Version != pack.Version {
		return nil, apierror.New(apierror.Conflict, "pack %x is at version %d, not %d", pack.Id, old.Version, pack.Version)
	}
	listed := old.Shards
	if !bytes.Equal(old.LayoutId, pack.LayoutId) {
		listed = nil
		t.dropLayout(old.LayoutId)
	} else if old.DataShards != pack.DataShards {
		return nil, apierror.New(apierror.InvalidArgument, "layout %x has %d data shards, not %d", old.LayoutId, old.DataShards, pack.DataShards)
	}
	accepted, err := t.acceptShards(pack, listed)
	if err != nil {
		return nil, err
	}
	accepted.Size, accepted.ChunkCount = old.Size, old.ChunkCount
	accepted.Version, accepted.WrittenIndex, accepted.WrittenClock = old.Version+1, old.WrittenIndex, old.WrittenClock
	record.Pack = accepted
	t.setRecord(makeKey(tablePack, pack.Id), record)
	return &pb.Result{}, nil
}
