package state

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/quillfern/snapws/internal/format"
	"github.com/quillfern/snapws/proto/pb"
)

// Only release 53cc2b5 reads what this file writes, and version 3 must apply entries exactly as that release does.
//
// A fork that both copied and was copied leaves a copy link with its copied_layers when its record is erased. tableCopyReference shows
// whether a link is still needed. Version 4 adds neither, migrates the links to ancestry records, and lets their timers remove them.

func (s *store) getCopyLink(workspaceID []byte) *pb.WorkspaceRecord {
	return getRecord[pb.WorkspaceRecord](s, makeKey(tableCopyLink, workspaceID))
}

func makeCopyReferenceKey(layer *pb.BaseReference, fork *pb.WorkspaceRecord) []byte {
	return makeKey(tableCopyReference, layer.WorkspaceId, fork.Id)
}

func (t *transaction) addCopyReferences(fork *pb.WorkspaceRecord) {
	if t.isActive(format.StateVersion4) {
		return
	}
	for _, layer := range fork.CopiedLayers {
		t.set(makeCopyReferenceKey(layer, fork), encodeNumber(layer.Generation))
	}
}

func (t *transaction) removeCopyReferences(fork *pb.WorkspaceRecord) {
	for _, layer := range fork.CopiedLayers {
		t.delete(makeCopyReferenceKey(layer, fork))
	}
}

// releaseCopiedLayers precedes the erasure of the record of fork.
func (t *transaction) releaseCopiedLayers(fork *pb.WorkspaceRecord) {
	if t.isActive(format.StateVersion4) || len(fork.CopiedLayers) == 0 || fork.CopiedIndex == 0 {
		t.removeCopyReferences(fork)
		return
	}
	if t.get(makeCopyReferenceKey(fork.CopiedLayers[0], fork)) == nil {
		// It predates version 3, so its copies may have no references. This one, without a fork ID, represents them.
		t.set(makeKey(tableCopyReference, fork.Id), encodeNumber(0))
	}
	t.saveCopyLink(&pb.WorkspaceRecord{Id: fork.Id, CopiedLayers: fork.CopiedLayers})
}

func (t *transaction) saveCopyLink(link *pb.WorkspaceRecord) {
	t.addCopyReferences(link)
	t.setRecord(makeKey(tableCopyLink, link.Id), link)
	t.startTimer(timerCopyLink, t.global.Clock, link.Id, nil)
}

// pruneCopyLink removes a link that has no reference or leads to no purgeable workspace. Otherwise it compresses the link's paths.
func (t *transaction) pruneCopyLink(workspaceID []byte, budget *workBudget) {
	link := t.getCopyLink(workspaceID)
	t.migrateWorkspace(link)
	t.removeCopyReferences(link)
	link.CopiedLayers = t.compressCopiedLayers(link.CopiedLayers, budget)
	if len(link.CopiedLayers) > 0 && t.hasCopyReference(workspaceID) && !t.isActive(format.StateVersion4) {
		t.saveCopyLink(link)
		return
	}
	t.delete(makeKey(tableCopyReference, workspaceID))
	t.delete(makeKey(tableCopyLink, workspaceID))
}

func (s *store) hasCopyReference(workspaceID []byte) bool {
	for range s.scan(makeKey(tableCopyReference, workspaceID), nil) {
		return true
	}
	return false
}

// compressCopiedLayers replaces each layer that no purge can name by the layers of its link, so that a chain of links stays short.
// It follows at most tickBudget links (I4), and keeps the remaining layers for the next call.
func (s *store) compressCopiedLayers(layers []*pb.BaseReference, budget *workBudget) (compressed []*pb.BaseReference) {
	isReplaced := map[string]bool{}
	for pending := slices.Clone(layers); len(pending) > 0; pending = pending[1:] {
		layerID := pending[0].WorkspaceId
		if isReplaced[string(layerID)] {
			continue
		}
		budget.spend(1)
		if len(isReplaced) == tickBudget || s.getWorkspace(layerID) != nil || s.getTombstone(layerID) != nil || s.getPurge(layerID) != nil {
			compressed = append(compressed, pending[0])
		} else {
			isReplaced[string(layerID)] = true
			pending = append(pending, s.getCopyLink(layerID).GetCopiedLayers()...)
		}
	}
	compareLayers := func(a, b *pb.BaseReference) int {
		return cmp.Or(bytes.Compare(a.WorkspaceId, b.WorkspaceId), cmp.Compare(a.Generation, b.Generation))
	}
	slices.SortStableFunc(compressed, compareLayers)
	return slices.CompactFunc(compressed, func(a, b *pb.BaseReference) bool { return compareLayers(a, b) == 0 })
}

// disableTombstone keeps release 53cc2b5 from purging a workspace whose forks it can no longer find.
func (t *transaction) disableTombstone(workspaceID []byte) {
	if tombstone := t.getTombstone(workspaceID); tombstone.GetHead() > 0 && !t.isActive(format.StateVersion4) {
		t.saveDisabledTombstone(tombstone, 0)
	}
}
