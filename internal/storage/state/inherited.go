package state

import (
	"bytes"
	"cmp"
	"encoding/hex"
	"slices"

	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/proto/pb"
)

// A mount that resumes a checkpoint has a writer of its own, because the original and other resumed mounts can go on committing.
//
// It inherits the original's commits up to the checkpoint: it pins them, and they are not foreign to it. An other_generation is
// written from its writer's point of view, and is read only by that writer and by the mounts that inherit that commit, which
// inherit all that the writer did. So it means the same to each of its readers.
//
// A change set is a copy group (copygroups.go). Executors of the previous release ask FindCommittedChanges about its single paths.

// maxInheritedCount bounds the mounts whose commits one mount inherits (I4).
const maxInheritedCount = 1024

// A writer is a MountRecord or a PublicationRecord.
type writer interface {
	GetWriter() uint64
	GetInherited() []*pb.InheritedCommits
}

// isOwnCommit reports whether w made or inherits the commit that committer made as generation.
func isOwnCommit(w writer, committer, generation uint64) bool {
	return committer == w.GetWriter() || slices.ContainsFunc(w.GetInherited(), func(commits *pb.InheritedCommits) bool {
		return commits.Writer == committer && generation <= commits.LastGeneration
	})
}

// listInheritedCommits returns what a checkpoint of mount inherits. lastGeneration is the mount's last commit, which may be inherited too.
func listInheritedCommits(mount *pb.MountRecord, lastGeneration uint64) ([]*pb.InheritedCommits, error) {
	inherited := mount.Inherited
	if count := len(inherited); lastGeneration > mount.Generation && (count == 0 || lastGeneration > inherited[count-1].LastGeneration) {
		inherited = append(inherited, &pb.InheritedCommits{MountId: mount.Id, Writer: mount.Writer, LastGeneration: lastGeneration})
	}
	return inherited, checkLimit("the number of resumed mounts that have committed since the last rebase", len(inherited), maxInheritedCount)
}

// addInheritedPins pins all commits of the inherited mounts, also after those have closed. The caller saves the workspace.
func (t *transaction) addInheritedPins(workspace *pb.WorkspaceRecord, inherited []*pb.InheritedCommits, delta int64) {
	for _, commits := range inherited {
		t.addCommitPins(workspace, commits.MountId, delta)
	}
}

func (t *transaction) addCommitPins(workspace *pb.WorkspaceRecord, mountID []byte, delta int64) {
	key := makeKey(tableInheritedMount, workspace.Id, mountID)
	if count := int64(decodeNumber(t.get(key))) + delta; count > 0 {
		t.set(key, encodeNumber(uint64(count)))
	} else {
		t.delete(key)
		t.noteGarbage(workspace, t.getRetentionStart())
	}
}

// isMountPinned reports whether a mount is open, or a checkpoint or an open mount inherits its commits or has it as an origin.
func (s *store) isMountPinned(workspace *pb.WorkspaceRecord, mountID []byte) bool {
	return len(mountID) > 0 && (s.get(makeKey(tableMount, mountID)) != nil || s.get(makeKey(tableInheritedMount, workspace.Id, mountID)) != nil)
}

// pinsCommitsOf reports whether mount pins the generations that the mount with mountID committed.
func pinsCommitsOf(mount *pb.MountRecord, mountID []byte) bool {
	isOfMount := func(commits *pb.InheritedCommits) bool { return bytes.Equal(commits.MountId, mountID) }
	return bytes.Equal(mount.Id, mountID) || slices.ContainsFunc(mount.Inherited, isOfMount)
}

// recordChangeSets records that the next generation commits changes of the commit's change sets.
func (e *editor) recordChangeSets(commit *pb.Commit) error {
	for _, changeSetID := range commit.ChangeSetIds {
		if err := validateID("an element of change_set_ids", changeSetID); err != nil {
			return err
		}
		e.t.set(makeKey(tableChangeSet, e.workspace.Id, changeSetID, encodeNumber(e.getNextGeneration())), nil)
	}
	return checkLimit("the number of change_set_ids", len(commit.ChangeSetIds), MaxListLength)
}

// getCounterID returns the ID under which tableChangeSet holds a mount's change set count.
func getCounterID(publicMountID string) []byte {
	hash := chunk.ComputeHash([]byte(publicMountID))
	return hash[:id.Size]
}

// recordChangeSetCount lets a restarted executor find the change sets that it has forgotten. The record outlasts
// the checkpoint and the mount's lease, and is collected with the generations from which those changes can be merged.
func (t *transaction) recordChangeSetCount(create *pb.CreateCheckpoint) {
	if create.ChangeSetCount > t.getChangeSetCount(create.WorkspaceId, create.PublicMountId) {
		prefix, nextGeneration := makeKey(tableChangeSet, create.WorkspaceId, getCounterID(create.PublicMountId)), t.getWorkspace(create.WorkspaceId).Head+1
		var earlierKeys [][]byte
		for suffix := range t.scan(prefix, nil) {
			earlierKeys = append(earlierKeys, slices.Concat(prefix, suffix))
		}
		for _, key := range earlierKeys {
			t.delete(key)
		}
		t.set(slices.Concat(prefix, encodeNumber(nextGeneration)), encodeNumber(create.ChangeSetCount))
	}
}

func (s *store) getChangeSetCount(workspaceID []byte, publicMountID string) uint64 {
	for _, value := range s.scan(makeKey(tableChangeSet, workspaceID, getCounterID(publicMountID)), nil) {
		return decodeNumber(value)
	}
	return 0
}

// markChangeSets lists the records of commits that every retained base already contains.
func (m *marker) markChangeSets() {
	for suffix := range m.scan(makeKey(tableChangeSet, m.workspace.Id), nil) {
		if decodeNumber(suffix[id.Size:]) <= m.OldestGeneration {
			m.add(tableChangeSet, suffix)
		}
	}
}

// FindCommittedChanges returns the changes whose path a later commit of their change set has changed.
// If collection has removed the evidence, every path that has changed since its base counts. So does a path
// without a row, if two collected generations can have added and deleted it. Its conflict names the last collected one.
func (v *View) FindCommittedChanges(request *pb.FindCommittedChangesRequest) (_ *pb.FindCommittedChangesResponse, err error) {
	defer catchFailure(&err)
	workspace, err := v.findWorkspaceByID(request.GetWorkspaceId())
	if err := cmp.Or(err, checkLimit("the number of changes", len(request.GetChanges()), MaxListLength)); err != nil {
		return nil, err
	}
	rows := v.openRows(workspace)
	defer rows.close()
	oldestGeneration := v.findOldestGeneration(workspace)
	response, authors := &pb.FindCommittedChangesResponse{}, v.newAuthorCache(workspace)
	if request.PublicMountId != "" {
		response.ChangeSetCount = v.getChangeSetCount(workspace.Id, request.PublicMountId)
	}
	if len(request.MountId) > 0 {
		return v.findForgottenChanges(workspace, rows, request)
	}
	for _, change := range request.Changes {
		if err := cmp.Or(validatePathOrRoot(change.Path), validateID("change_set_id", change.ChangeSetId)); err != nil {
			return nil, err
		}
		generation := rows.findVersion(string(change.Path), workspace.Head).getContentGeneration()
		if generation > change.BaseGeneration && change.BaseGeneration >= oldestGeneration {
			generation = rows.findCommitOfChange(change)
		} else if generation == 0 && change.BaseGeneration+2 < oldestGeneration {
			generation = oldestGeneration - 1
		}
		if generation > change.BaseGeneration {
			author, labels := authors.describeGeneration(generation)
			response.Conflicts = append(response.Conflicts, &pb.Conflict{Path: change.Path, Generation: generation, Author: author, Labels: labels})
		}
	}
	return response, nil
}

// isCommitOfMount reports whether the request's mount made generation, also under the ID that a later rebase gave it.
// Before version 4 a generation has only its origin: the mount's first ID, which is its public ID, or its first since its lease expired.
// In the last case only the tag in the mount's ID links the two.
func isCommitOfMount(generation *pb.GenerationRecord, request *pb.FindCommittedChangesRequest) bool {
	publicID := cmp.Or(generation.PublicMountId, hex.EncodeToString(generation.OriginId))
	return bytes.Equal(generation.MountId, request.MountId) || bytes.Equal(generation.OriginId, request.MountId) ||
		publicID != "" && publicID == request.PublicMountId || generation.PublicMountId == "" && id.IsSuccessor(generation.MountId, request.PublicMountId)
}

// findForgottenChanges returns the changes whose path the request's mount has committed after the last generation that its executor knows.
func (v *View) findForgottenChanges(
	workspace *pb.WorkspaceRecord, rows *rowReader, request *pb.FindCommittedChangesRequest,
) (*pb.FindCommittedChangesResponse, error) {
	var generations []uint64
	for suffix, value := range v.scan(makeKey(tableGeneration, workspace.Id), encodeNumber(request.LastGeneration+1)) {
		if isCommitOfMount(decodeRecord[pb.GenerationRecord](value), request) {
			generations = append(generations, decodeNumber(suffix))
		}
	}
	response, authors := &pb.FindCommittedChangesResponse{HasLaterCommit: len(generations) > 0}, v.newAuthorCache(workspace)
	for _, change := range request.Changes {
		if err := validatePathOrRoot(change.Path); err != nil {
			return nil, err
		}
		if index := slices.IndexFunc(generations, func(generation uint64) bool {
			return generation > change.BaseGeneration && rows.findVersion(string(change.Path), generation).getContentGeneration() == generation
		}); index >= 0 {
			author, labels := authors.describeGeneration(generations[index])
			response.Conflicts = append(response.Conflicts, &pb.Conflict{Path: change.Path, Generation: generations[index], Author: author, Labels: labels})
		}
	}
	return response, nil
}

// findCommitOfChange returns the first commit of the change's set after its base that changed its path or was collected, or 0.
func (r *rowReader) findCommitOfChange(change *pb.CheckpointedChange) uint64 {
	for suffix := range r.scan(makeKey(tableChangeSet, r.workspace.Id, change.ChangeSetId), encodeNumber(change.BaseGeneration+1)) {
		generation := decodeNumber(suffix)
		if r.getGeneration(r.workspace, generation) == nil || r.findVersion(string(change.Path), generation).getContentGeneration() == generation {
			return generation
		}
	}
	return 0
}
