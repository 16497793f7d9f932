package state

import (
	"bytes"
	"cmp"
	"slices"
	"strings"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/proto/pb"
)

// Version 1 writes no row for a merged creation of a directory (overlap.go), and its apply cannot change. The leader compensates:
//
//  1. A merged creation waits while a stage that removes the directory is being published, which version 1 would not notice.
//  2. It is refused unless the commit also writes below the directory, so the directory's summary records every merged creation.
//  3. A commit that removes or changes a directory conflicts with a creation of it that its mount has not seen.

// GuardVersion1Commit sets the Rejection of a Commit that version 1 would apply wrongly, or returns busy if the command must wait.
// The view must show every commit of the workspace that precedes command in the log.
func (v *View) GuardVersion1Commit(command *pb.Command) (err error) {
	defer catchFailure(&err)
	commit := command.GetCommit()
	mount := v.getMount(commit.GetMountId())
	if mount == nil {
		// Version 1 would record this refusal as the result of the request key.
		if v.findKeyedResult(v.getGlobal(), command) == nil {
			command.RequestKey, command.Rejection = "", apierror.ToProto(newMountExpired(commit.GetMountId()))
		}
		return nil
	}
	rows := v.openRows(v.getWorkspace(mount.WorkspaceId))
	defer rows.close()
	stageID, changes := commit.GetPayload().GetStageId(), commit.GetPayload().GetDelta().GetChanges()
	refusal := cmp.Or(rows.checkVersion1Changes(mount, changes, nil), rows.checkVersion1Stage(stageID))
	if refusal != nil {
		command.Rejection = apierror.ToProto(refusal)
		return nil
	}
	if len(stageID) == 0 {
		return rows.checkStagedRemovals(mount, changes)
	}
	for _, queued := range rows.workspace.PublishQueue { // This entry may prepare the next batch of any of them.
		if refusal := rows.checkVersion1Stage(queued.Id); refusal != nil {
			refused := decodeRecord[pb.Command](v.get(makeKey(tableBatch, queued.Id)))
			refused.Rejection = apierror.ToProto(refusal)
			return &QueuedRefusalError{refused, apierror.New(apierror.Busy, "an earlier large commit of workspace %q is being refused", rows.workspace.Name)}
		}
	}
	return nil
}

// A QueuedRefusalError is the busy error of a commit that must follow Command in the log.
type QueuedRefusalError struct {
	// Command is a queued commit with its Rejection. Its sender may have died, so the leader appends it.
	Command *pb.Command
	error
}

func (e *QueuedRefusalError) Unwrap() error { return e.error }

// checkStagedRemovals checks rule 1 for a direct commit.
func (r *rowReader) checkStagedRemovals(mount *pb.MountRecord, changes []*pb.Change) error {
	for _, change := range changes {
		entry, err := manifest.FromProto(change.GetEntry())
		if err != nil || entry.Kind != manifest.Directory {
			continue // Apply refuses an invalid entry.
		}
		head, staged := r.findVersionAndStaged(entry.Path, newestGeneration)
		if staged.RowRecord != nil && !staged.IsGuard && r.isMergedCreation(entry, head, cmp.Or(change.BaseGeneration, mount.Generation)) {
			return apierror.New(apierror.Busy, "a large commit that changes directory %q of workspace %q is being published", entry.Path, r.workspace.Name)
		}
	}
	return nil
}

// checkVersion1Stage checks rules 2 and 3 for the batch of a commit's stage that is prepared next.
func (r *rowReader) checkVersion1Stage(stageID []byte) error {
	stage := r.getStage(stageID)
	if len(stageID) == 0 || !bytes.Equal(stage.GetWorkspaceId(), r.workspace.Id) {
		return nil
	}
	mount := r.getMount(stage.MountId)
	if mount == nil {
		return nil
	}
	readChanges := func(batchIndex uint32) []*pb.Change {
		return decodeRecord[pb.Delta](r.get(makeBatchKey(stage, batchIndex))).Changes
	}
	return r.checkVersion1Changes(mount, readChanges(stage.PreparedBatchCount), readChanges(stage.PreparedBatchCount+1))
}

// checkVersion1Changes checks rules 2 and 3 for changes, which nextChanges follow in their delta.
func (r *rowReader) checkVersion1Changes(mount *pb.MountRecord, changes, nextChanges []*pb.Change) error {
	var conflicts []*pb.Conflict
	for _, change := range changes {
		entry, err := manifest.FromProto(change.GetEntry())
		if err != nil {
			return nil //nolint:nilerr // Apply refuses the commit.
		}
		head, base := r.findVersion(entry.Path, newestGeneration), cmp.Or(change.BaseGeneration, mount.Generation)
		if r.isMergedCreation(entry, head, base) && !hasDescendant(changes, entry.Path) && !hasDescendant(nextChanges, entry.Path) {
			return apierror.New(apierror.Unavailable, "generation %d also created the directory %q, which this commit leaves empty; "+
				"merging the two needs format version 2, so rebase, or commit again once every storage node is upgraded", head.generation, entry.Path)
		}
		if head.getKind() == manifest.Directory && head.generation <= base && !entry.HasSameContent(head.parseEntry(entry.Path)) {
			if generation := r.findUnseenCreation(mount, entry.Path, head, base); generation != 0 {
				conflicts = append(conflicts, &pb.Conflict{Path: []byte(entry.Path), Generation: generation})
			}
		}
	}
	if len(conflicts) == 0 {
		return nil
	}
	return r.newConflictError(r.workspace, conflicts[:min(len(conflicts), maxVersion1StageConflicts)])
}

// hasDescendant reports whether the sorted changes have a path below directory.
func hasDescendant(changes []*pb.Change, directory string) bool {
	prefix := manifest.GetPrefix(directory)
	index, _ := slices.BinarySearchFunc(changes, prefix, func(change *pb.Change, prefix string) int {
		return strings.Compare(string(change.GetEntry().GetPath()), prefix)
	})
	return index < len(changes) && strings.HasPrefix(string(changes[index].GetEntry().GetPath()), prefix)
}

// findUnseenCreation returns a generation of another mount that has or may have created the directory head, unseen by mount, or 0.
func (r *rowReader) findUnseenCreation(mount *pb.MountRecord, directory string, head row, base uint64) uint64 {
	isOwnGeneration := func(record *pb.GenerationRecord) bool { return bytes.Equal(record.GetMountId(), mount.Id) }
	if head.generation > mount.Generation && head.Writer != mount.Writer && isOwnGeneration(r.getGeneration(r.workspace, base)) {
		return head.generation // The mount's own creation was the merged one.
	}
	changed := getForeignSubtreeGeneration(r.getSummary(r.workspace, directory), mount)
	for generation := changed; generation > base; generation-- {
		record := r.getGeneration(r.workspace, generation)
		if record == nil || !isOwnGeneration(record) && record.Info.BaseGeneration < head.generation && r.hasChanged(record, directory) {
			return changed
		}
	}
	return 0
}

// GuardVersion1Expiry removes from expiry the generations that a collector of version 1 lists although they are within the retention.
func (v *View) GuardVersion1Expiry(expiry *pb.ExpireGenerations) (err error) {
	defer catchFailure(&err)
	global, workspace := v.getGlobal(), v.getWorkspace(expiry.GetWorkspaceId())
	if workspace == nil {
		return nil
	}
	expiry.Generations = slices.DeleteFunc(expiry.Generations, func(generation uint64) bool {
		record := v.getGeneration(workspace, generation)
		return record != nil && v.getLatestSupersededClock(workspace, record)+global.RetentionNs > global.Clock
	})
	return nil
}
