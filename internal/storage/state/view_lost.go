package state

import (
	"context"
	"slices"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/internal/format/redundancy"
	"github.com/quillfern/snapws/proto/pb"
)

// CheckNoLostPack refuses a command that would share or inherit a lost pack. Each refusal makes its sender upload the content that it has.
func (v *View) CheckNoLostPack(command *pb.Command, membership *pb.Membership) (err error) {
	defer catchFailure(&err)
	isLost := func(record *pb.Pack) bool { return record != nil && redundancy.IsLost(membership, record) }
	for _, shared := range GetDelta(command).GetPacks() {
		if isLost(v.getPack(shared.GetId()).GetPack()) {
			return apierror.New(apierror.UploadExpired, "pack %x is lost", shared.GetId())
		}
	}
	parentID, idErr := id.FromBytes[id.Workspace](command.GetStageDelta().GetParentId())
	if idErr != nil {
		return nil //nolint:nilerr // The command has no parent, or apply refuses it.
	}
	inherited := v.listReferencedPacks(parentID)
	if index := slices.IndexFunc(inherited, isLost); index >= 0 {
		return apierror.New(apierror.NotFound, "pack %x of the workspace with ID %s is lost", inherited[index].GetId(), parentID)
	}
	return nil
}

// ListRetainedCopies returns those of hashes that are not inline, and the packs that are not lost, in the layers up to the first that has a lost pack.
// That layer's rows can reference chunks that no pinned generation of a later layer does, so collection may remove a later layer's copy.
func (v *View) ListRetainedCopies(workspaceID id.Workspace, membership *pb.Membership, hashes []chunk.Hash) (packed []chunk.Hash, packs []*pb.Pack, err error) {
	defer catchFailure(&err)
	packed = slices.Clone(hashes)
	for _, layerID := range v.listChunkOwners(workspaceID) {
		packed = slices.DeleteFunc(packed, func(hash chunk.Hash) bool { return v.getInlineChunk([][]byte{layerID}, hash[:]) != nil })
		intact, hasLostPack := v.listIntactPacks(layerID, membership)
		if packs = append(packs, intact...); hasLostPack {
			break
		}
	}
	return packed, packs, nil
}

func (v *View) listIntactPacks(layerID []byte, membership *pb.Membership) (packs []*pb.Pack, hasLostPack bool) {
	for packID := range v.scan(makeKey(tablePackReference, layerID), nil) {
		if record := v.getPack(packID).GetPack(); redundancy.IsLost(membership, record) {
			hasLostPack = true
		} else {
			packs = append(packs, record)
		}
	}
	return packs, hasLostPack
}

// MarkInherited marks the chunks of a fork's oldest retained generation, which shows every inherited row that a later one does.
// It does nothing unless a base may have lost a chunk, because only then can the fork have the only copy of an inherited row's chunk.
func (v *View) MarkInherited(ctx context.Context, workspaceID id.Workspace, membership *pb.Membership, mark func(chunk.Hash)) (err error) {
	defer catchFailure(&err)
	workspace, err := v.findStoredWorkspace(workspaceID.Bytes())
	if err != nil || len(workspace.Bases) == 0 {
		return err
	}
	isLost := func(record *pb.Pack) bool { return redundancy.IsLost(membership, record) }
	if v.getGlobal().FenceIndex == 0 && !slices.ContainsFunc(v.listReferencedPacks(workspaceID), isLost) {
		return nil
	}
	var oldestGeneration uint64
	for generation := range v.scan(makeKey(tableGeneration, workspace.Id), nil) {
		oldestGeneration = decodeNumber(generation)
		break
	}
	rows := v.openRows(workspace)
	defer rows.close()
	for path := range rows.scanPaths(nil) {
		if err := ctx.Err(); err != nil {
			return err
		}
		version, _ := rows.advance(path, oldestGeneration)
		markRow(version.RowRecord, false, func(hash chunk.Hash, _ bool) { mark(hash) })
	}
	return nil
}
