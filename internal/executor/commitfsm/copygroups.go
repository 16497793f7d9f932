package commitfsm

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/proto/pb"
)

// A checkpoint copies uncommitted work to any number of mounts. Those and the original form a copy group, of which only one may commit.
//
// Storage records the generation of each commit of a group. A mount's epoch is the newest generation up to which it has every such commit,
// and storage refuses it as superseded if the group has a later one. See journal/copy-groups.md.

// GetCopyEpoch returns the epoch of a mount that shows baseGeneration, and made or inherited the commit of lastGeneration.
// Both count, because each rebase and each commit has checked the groups.
func GetCopyEpoch(groups *pb.CopyGroups, baseGeneration, lastGeneration uint64) uint64 {
	if lastGeneration == groups.GetUncheckedGeneration() {
		lastGeneration = 0
	}
	return max(baseGeneration, lastGeneration, groups.GetAcceptedGeneration())
}

func cloneCopyGroups(groups *pb.CopyGroups) *pb.CopyGroups {
	return &pb.CopyGroups{
		Ids: slices.Clone(groups.GetIds()), CreatedCount: groups.GetCreatedCount(),
		AcceptedGeneration: groups.GetAcceptedGeneration(), UncheckedGeneration: groups.GetUncheckedGeneration(),
	}
}

// AddCopyGroups returns groups once the mount with publicMountID has created createdCount of them.
// An ID derives from those two values, so an executor that restarts from an older disk recovers it from the count that storage has.
func AddCopyGroups(groups *pb.CopyGroups, publicMountID string, createdCount uint64) *pb.CopyGroups {
	for groups = cloneCopyGroups(groups); groups.CreatedCount < createdCount; {
		groups.CreatedCount++
		hash := chunk.ComputeHash(fmt.Appendf(nil, "%s/%d", publicMountID, groups.CreatedCount))
		groups.Ids = append(groups.Ids, hash[:id.Size])
	}
	return groups
}

// PlanCheckpointGroups returns the groups of a mount after a checkpoint, and those of each mount that resumes it.
// Copies without uncommitted content can duplicate nothing, so they are independent.
func PlanCheckpointGroups(groups *pb.CopyGroups, publicMountID string, hasUncommittedContent bool) (original, resumed *pb.CopyGroups) {
	if !hasUncommittedContent {
		return groups, &pb.CopyGroups{}
	}
	if len(groups.GetIds()) == 0 {
		groups = AddCopyGroups(groups, publicMountID, groups.GetCreatedCount()+1)
	}
	return groups, groups
}

// IsSuperseded interprets storage's report on a mount's groups. Missing evidence counts as another copy's commit.
func IsSuperseded(report *pb.CheckCopyGroupsResponse) bool {
	return len(report.GetSupersededIds()) > 0 || report.GetIsHistoryCollected()
}

// LeaveCopyGroups returns the groups of a mount that has committed all its changes. It shares no work any more, so no copy can supersede it.
func LeaveCopyGroups(groups *pb.CopyGroups) *pb.CopyGroups {
	if len(groups.GetIds()) > 0 {
		groups = cloneCopyGroups(groups)
		groups.Ids = nil
	}
	return groups
}

// AcceptSuperseded returns the groups with which a superseded mount commits again. It stays in them, so that its commit
// supersedes each copy that still has checkpointed changes, such as the winner of a commit of some paths.
func AcceptSuperseded(groups *pb.CopyGroups, report *pb.CheckCopyGroupsResponse) *pb.CopyGroups {
	groups = cloneCopyGroups(groups)
	groups.AcceptedGeneration = report.GetHeadGeneration()
	return groups
}

// MayMergeFiles is false after AcceptSuperseded, because any file may then hold a change that another copy has committed.
func MayMergeFiles(groups *pb.CopyGroups) bool { return groups.GetAcceptedGeneration() == 0 }

// MigrateCopyGroups gives state a copy group for each change set that an earlier release has stored in it or in savedPaths.
// Storage has recorded the commits of a change set as it does those of a group, but has checked them only by path.
func MigrateCopyGroups(state *pb.CommitState, savedPaths []*pb.SavedPath) {
	groupIDs := state.GetForgottenChangeSetIds()
	for _, saved := range savedPaths {
		if len(saved.GetChangeSetId()) > 0 {
			groupIDs = append(groupIDs, saved.GetChangeSetId())
		}
	}
	if state.GetCopyGroups() != nil || len(groupIDs) == 0 && state.GetChangeSetCount() == 0 {
		return
	}
	slices.SortFunc(groupIDs, bytes.Compare)
	state.CopyGroups = &pb.CopyGroups{
		Ids: slices.CompactFunc(groupIDs, bytes.Equal), CreatedCount: state.GetChangeSetCount(), UncheckedGeneration: state.GetLastGeneration(),
	}
}
