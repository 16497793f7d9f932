package state

import (
	"bytes"
	"slices"
	"strings"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/proto/pb"
)

// Since version 2 a fork inherits rows and chunks from its bases: generations of its ancestors, nearest first. Its layers are itself and its bases.
//
//   - Bases never change, and those after a base are that workspace's own bases. So every suffix of the list is a committed manifest.
//   - A workspace pins each of its bases from the entry that creates it to the one that erases it (I7). A deleted workspace that is
//     a base is hidden when its retention ends, and collection shrinks it to its pinned generations.
//   - Every chunk of a layer's row is inline or in a pack in that layer or a later one.
//   - A tombstone above an inherited entry is never pruned.
//   - A summary describes the workspace's own rows, so its child count is a difference: see countInheritedChildren.
//
// A fork that would have too many bases copies the nearest ones into its generation 1. See journal/shared-bases.md.

const (
	// maxBaseCount bounds the seeks of a lookup.
	maxBaseCount = 4
	// A fork that copies layers also copies the next one, unless that is the last or has over baseGrowthFactor times their rows.
	baseGrowthFactor = 2
	// maxCountedPaths bounds the paths that countInheritedChildren visits in one log entry (I4).
	maxCountedPaths = 8 * manifest.MaxBatchChanges
)

// listLayerIDs returns the IDs of the workspace and its bases.
func listLayerIDs(workspace *pb.WorkspaceRecord) [][]byte {
	layerIDs := [][]byte{workspace.Id}
	for _, base := range workspace.Bases {
		layerIDs = append(layerIDs, base.WorkspaceId)
	}
	return layerIDs
}

// listLayers returns the layers that make up a generation of workspace.
func listLayers(workspace *pb.WorkspaceRecord, generation *pb.GenerationRecord) []*pb.BaseReference {
	own := &pb.BaseReference{WorkspaceId: workspace.Id, Generation: generation.Info.Generation, RowCount: generation.ChangeCount}
	return slices.Concat([]*pb.BaseReference{own}, workspace.Bases)
}

// countCopiedLayers returns how many of the first layers a fork copies. The others become its bases.
func countCopiedLayers(layers []*pb.BaseReference) int {
	if len(layers) <= maxBaseCount {
		return 0
	}
	count, rowCount := 1, layers[0].RowCount
	for ; count < len(layers)-1 && layers[count].RowCount <= baseGrowthFactor*rowCount; count++ {
		rowCount += layers[count].RowCount
	}
	return count
}

// startFork pins a generation of source for stage, gives workspace its bases, and returns the progress for copyLayers.
func (t *transaction) startFork(
	workspace *pb.WorkspaceRecord, stage *pb.StageRecord, source *pb.WorkspaceRecord, generation *pb.GenerationRecord,
) *pb.ForkProgress {
	progress := &pb.ForkProgress{SourceId: source.Id, Generation: generation.Info.Generation}
	t.addPin(source, progress.Generation, 1)
	t.saveWorkspace(source)
	if workspace.RootId = source.RootId; len(workspace.RootId) == 0 {
		workspace.RootId = source.Id
	}
	layers := listLayers(source, generation)
	if len(generation.KeyedSum) == 0 {
		workspace.CopiedLayers = layers
		t.registerCopy(workspace)
		return progress // The generation predates the digest key, and copying it computes the sum.
	}
	// Since version 3, a layer without rows stays if it stores chunks: after a repair, it has the only copy of an inherited row's chunk.
	mayHaveRepairedChunks := len(source.Bases) > 0 && source.StoredBytes > 0
	if layers[0].RowCount == 0 && !mayHaveRepairedChunks {
		if generation.Info.EntryCount > 0 {
			workspace.CopiedLayers = []*pb.BaseReference{layers[0]} // There is nothing to copy, but a purge of the source must find this fork.
		}
		layers = layers[1:]
	}
	copiedCount := countCopiedLayers(layers)
	if workspace.CopiedLayers, workspace.Bases = append(workspace.CopiedLayers, layers[:copiedCount]...), layers[copiedCount:]; copiedCount == 0 {
		progress.Phase = pb.ForkPhase_FORK_PHASE_DONE
	}
	if len(workspace.Bases) > 0 {
		base := t.getGeneration(&pb.WorkspaceRecord{Id: workspace.Bases[0].WorkspaceId}, workspace.Bases[0].Generation)
		stage.Progress.Totals = &pb.Totals{Digest: base.Info.Digest, EntryCount: base.Info.EntryCount, TotalBytes: base.Info.TotalBytes, KeyedSum: base.KeyedSum}
	}
	t.addBasePins(workspace, 1)
	t.registerCopy(workspace)
	return progress
}

func makeBasePinKey(workspace *pb.WorkspaceRecord, generation uint64) []byte {
	return makeKey(tableBasePin, workspace.Id, encodeNumber(generation))
}

// addBasePins reads and saves the records of the workspace's bases, so the caller must hold none of them.
func (t *transaction) addBasePins(workspace *pb.WorkspaceRecord, delta int64) {
	for _, reference := range workspace.Bases {
		base := t.getWorkspace(reference.WorkspaceId)
		key := makeBasePinKey(base, reference.Generation)
		if count := int64(decodeNumber(t.get(key))) + delta; count > 0 {
			t.set(key, encodeNumber(uint64(count)))
		} else if t.delete(key); reference.Generation < base.Head || base.Status == statusHidden {
			t.noteGarbage(base, t.getRetentionStart())
		}
		if reference.Generation < base.PurgedBefore && t.get(key) == nil {
			t.startErasure(base, nil)
		}
		if base.BasePinCount += delta; base.BasePinCount == 0 && base.Status == statusHidden {
			t.startPurge(base)
		} else {
			t.saveWorkspace(base)
		}
	}
}

// hideWorkspace keeps a deleted workspace for the forks that inherit from it.
func (t *transaction) hideWorkspace(workspace *pb.WorkspaceRecord) {
	workspace.Status = statusHidden
	t.deletePrefix(makeKey(tableSummary, workspace.Id))
	t.deletePrefix(makeKey(tableTag, workspace.Id))
	t.noteGarbage(workspace, t.getRetentionStart())
	t.saveWorkspace(workspace)
}

// countInheritedChildren records the inherited children of each directory that changes or earlier batches remove, for checkRemovedDirectories.
// A base's summaries describe its head and not the pinned generation, so its rows are counted. It reports whether it finished.
// Collection may prune a count, so it is valid only in this log entry, or while the workspace is being built.
func (t *transaction) countInheritedChildren(rows *rowReader, changes []*pb.Change, removedDirectories [][]byte) bool {
	workspace := rows.workspace
	if len(workspace.Bases) == 0 {
		return true
	}
	paths := slices.Clone(removedDirectories)
	for _, change := range changes[:min(len(changes), manifest.MaxBatchChanges)] {
		if change.Entry.GetKind() != pb.EntryKind_ENTRY_KIND_DIRECTORY && manifest.ValidatePath(string(change.Entry.GetPath())) == nil {
			paths = append(paths, change.Entry.Path)
		}
	}
	budget := workBudget(maxCountedPaths)
	if rows.inheritedRows == nil {
		rows.inheritedRows = make(map[string]row, len(paths))
	}
	for _, path := range paths {
		directory := string(path)
		inherited := rows.findInherited(directory)
		rows.inheritedRows[directory] = inherited
		// A base that version 1 damaged can have children below a directory that only the workspace has.
		if inherited.getKind() != manifest.Directory && rows.findVersion(directory, newestGeneration).getKind() != manifest.Directory {
			continue
		}
		summary := t.getSummary(workspace, directory)
		if summary.InheritedChildren == nil {
			summary.InheritedChildren = &pb.InheritedChildren{Cursor: []byte(manifest.GetPrefix(directory))}
		} else if len(summary.InheritedChildren.Cursor) == 0 {
			continue
		}
		t.countChildren(workspace.Bases, directory, summary.InheritedChildren, &budget)
		if t.setRecord(makeSummaryKey(workspace, directory), summary); len(summary.InheritedChildren.Cursor) > 0 {
			return false
		}
	}
	return true
}

// countChildren continues the count of the children that directory has in bases.
func (t *transaction) countChildren(bases []*pb.BaseReference, directory string, children *pb.InheritedChildren, budget *workBudget) {
	rows := t.openRows(&pb.WorkspaceRecord{Id: bases[0].WorkspaceId, Bases: bases[1:]})
	defer rows.close()
	prefix := manifest.GetPrefix(directory)
	for start := children.Cursor; start != nil; {
		paths := rows.scanPaths(start)
		start, children.Cursor = nil, nil
		for path := range paths {
			if !strings.HasPrefix(path, prefix) {
				return
			}
			if !budget.spend(1) {
				children.Cursor = []byte(path)
				return
			}
			if name, _, isNested := strings.Cut(path[len(prefix):], "/"); isNested {
				start = []byte(prefix + name + "0") // "0" follows "/", so this skips the subtree.
				break
			}
			if version, _ := rows.advance(path, bases[0].Generation); version.getKind() != manifest.Absent {
				children.Count++
			}
		}
	}
}

// setStageParent makes the new workspace of stage a fork, whose generation 1 also gets the changes of the later batches.
func (t *transaction) setStageParent(workspace *pb.WorkspaceRecord, stage *pb.StageRecord, batch *pb.StageDelta) error {
	if len(batch.MountId) > 0 || len(batch.Delta.GetChanges()) > 0 {
		return apierror.New(apierror.InvalidArgument, "a batch with parent_id must have neither mount_id nor changes")
	}
	parent := t.getWorkspace(batch.ParentId)
	if parent == nil || parent.Status != statusLive {
		return apierror.New(apierror.NotFound, "the workspace with ID %.16x does not exist", batch.ParentId)
	}
	generation, err := t.findGeneration(parent, batch.ParentGeneration)
	if err != nil {
		return err
	}
	if digest := t.describeMount(parent, generation).Generation.KeyedDigest; len(digest) == 0 || !bytes.Equal(digest, batch.ParentKeyedDigest) {
		return apierror.New(apierror.NotFound, "generation %d of workspace %q does not have keyed digest %.32x",
			batch.ParentGeneration, parent.Name, batch.ParentKeyedDigest)
	}
	stage.Parent = t.startFork(workspace, stage, parent, generation)
	t.recordParents(workspace, &pb.Parent{WorkspaceId: parent.Id, Generation: stage.Parent.Generation, HasUploads: true})
	return nil
}

// applyToParent is applyBatch for a stage that has a parent. Nothing can conflict, and a row replaces one that copyLayers wrote.
func (e *editor) applyToParent(delta *pb.Delta, entries []manifest.Entry, origins *chunkOrigins) error {
	e.entries = entries
	for index, entry := range entries {
		if err := e.checkRemovedDirectories(entry.Path); err != nil {
			return err
		}
		old := e.rows.findVersion(entry.Path, 1).parseEntry(entry.Path)
		if old.Kind == manifest.Directory && entry.Kind != manifest.Directory {
			e.progress.RemovedDirectories = append(e.progress.RemovedDirectories, []byte(entry.Path))
		} else if entry.Exists() && !old.Exists() {
			if err := e.checkParent(entry.Path); err != nil {
				return err
			}
		}
		if err := origins.addChange(entry, row{}, delta.Changes[index].Sources); err != nil {
			return err
		}
		if entry.Exists() || old.Exists() {
			if len(e.workspace.CopiedLayers) > 0 && e.workspace.MetadataBytes > 0 { // The copied row has the same key, and must not count twice.
				e.t.deleteRow(e.workspace, appendRowKey(nil, e.workspace.Id, entry.Path, 1, 0))
			}
			e.writeRow(old, entry, row{}, false)
		}
	}
	return origins.checkPackCapacity()
}

// checkImportIsComplete finishes the checks of a stage that has a parent.
func (t *transaction) checkImportIsComplete(workspace *pb.WorkspaceRecord, stage *pb.StageRecord) error {
	if stage.Parent == nil {
		return nil
	}
	if stage.BatchCount == 0 {
		return apierror.New(apierror.InvalidArgument, "stage %x has not finished batch 0", stage.Id)
	}
	e := t.openEditor(workspace, nil, stage.Progress)
	defer e.close()
	return e.checkRemovedDirectories("")
}
