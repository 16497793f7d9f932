package state

import (
	"bytes"
	"cmp"
	"slices"
	"strings"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/format"
	"github.com/quillfern/snapws/proto/pb"
)

// A fork that ForkWorkspace has made since version 4 can be merged into its source, any number of times.
//
//   - Its mark is the generation that it last merged. The mark is a root of collection, unless it was purged.
//   - Since version 5 so is its source's generation, from the fork's publication until it can no longer be undeleted.
//   - A merge names the mark that it started from, and moves it in the entry that publishes the commit. So no change is merged twice.
//   - The mount of a merge inherits the commits of the earlier ones, as if one mount had made them all (inherited.go).

// recordForkSource precedes the publication of fork, whose first generation has info.
func (t *transaction) recordForkSource(fork, source *pb.WorkspaceRecord, generation uint64, info *pb.GenerationInfo) {
	if t.isActive(format.StateVersion4) {
		fork.ForkSource = &pb.ForkSource{WorkspaceId: source.Id, Workspace: source.Name, Generation: generation}
		info.Source, info.SourceGeneration = source.Name, generation
	}
	t.pinForkSource(fork)
}

func makeSourcePinKey(fork *pb.WorkspaceRecord) []byte {
	return makeKey(tableSourcePin, fork.ForkSource.WorkspaceId, encodeNumber(fork.ForkSource.Generation), fork.Id)
}

// pinForkSource reports whether fork has a source in this cell, whose generation it then pins.
func (t *transaction) pinForkSource(fork *pb.WorkspaceRecord) bool {
	hasSource := t.isActive(format.StateVersion5) && fork.ForkSource != nil && t.getWorkspace(fork.ForkSource.WorkspaceId) != nil
	if hasSource {
		t.set(makeSourcePinKey(fork), nil)
	}
	return hasSource
}

// releaseForkSource reads and saves the record of the source, so the caller must not hold it.
func (t *transaction) releaseForkSource(fork *pb.WorkspaceRecord) {
	if fork.ForkSource == nil || !t.isActive(format.StateVersion5) {
		return
	}
	t.delete(makeSourcePinKey(fork))
	// The release of a base pin notes its own garbage.
	isBase := len(fork.Bases) > 0 && bytes.Equal(fork.Bases[0].WorkspaceId, fork.ForkSource.WorkspaceId)
	if source, err := t.findWorkspaceByID(fork.ForkSource.WorkspaceId); err == nil && !isBase && fork.ForkSource.Generation < source.Head {
		t.noteGarbage(source, t.getRetentionStart())
		t.saveWorkspace(source)
	}
}

func (s *store) isForkSource(workspace *pb.WorkspaceRecord, generation uint64) bool {
	for range s.scan(makeKey(tableSourcePin, workspace.Id, encodeNumber(generation)), nil) {
		return true
	}
	return false
}

// migrateForks does one bounded step (I4) for the forks that predate version 5, and reports whether more is left. Any of them may have been merged.
func (t *transaction) migrateForks() (hasMore bool) {
	if !t.global.IsMigratingForks {
		return false
	}
	cursorKey, budget := makeKey(tableCursor, []byte{byte(tableSourcePin)}), workBudget(tickBudget)
	for workspaceID, value := range t.scan(makeKey(tableAncestry), t.get(cursorKey)) {
		if !budget.spend(1) {
			t.set(cursorKey, bytes.Clone(workspaceID))
			return true
		}
		if fork := t.getWorkspace(workspaceID); !isLiveOrDeleted(fork) {
			t.recordRemovedForkUploads(workspaceID, decodeRecord[pb.AncestryRecord](value))
		} else if t.pinForkSource(fork) {
			t.recordMergeUploads(fork)
		}
	}
	t.delete(cursorKey)
	t.global.IsMigratingForks = false
	return false
}

// recordTrackedGlobs adds the globs of a commit to those of fork, which the caller saves. Beyond their bounds, one that matches everything replaces them.
func recordTrackedGlobs(fork *pb.WorkspaceRecord, commit *pb.Commit) {
	const maxGlobBytes = 16 << 10
	if fork.ForkSource == nil || len(commit.TrackReads) == 0 {
		return
	}
	globs := slices.Compact(slices.Sorted(slices.Values(slices.Concat(fork.ForkSource.TrackReads, commit.TrackReads))))
	if len(globs) > format.MaxRuleGlobs || len(strings.Join(globs, "")) > maxGlobBytes {
		globs = []string{"**"}
	}
	fork.ForkSource.TrackReads = globs
}

func (t *transaction) findMergedFork(workspaceID, forkID []byte) (*pb.WorkspaceRecord, error) {
	fork := t.getWorkspace(forkID)
	if fork == nil || fork.Status != statusLive || !bytes.Equal(fork.ForkSource.GetWorkspaceId(), workspaceID) {
		return nil, apierror.New(apierror.NotFound, "the workspace with ID %.16x has no fork with ID %.16x", workspaceID, forkID)
	}
	return fork, nil
}

// listForkMerges returns the commits that a mount inherits if it merges the fork with forkID, which may be empty.
func (t *transaction) listForkMerges(workspace *pb.WorkspaceRecord, forkID []byte) ([]*pb.InheritedCommits, error) {
	if len(forkID) == 0 || !t.isActive(format.StateVersion4) {
		return nil, nil
	}
	fork, err := t.findMergedFork(workspace.Id, forkID)
	if err == nil {
		t.recordMergeUploads(fork)
	}
	return fork.GetForkMerges(), err
}

// checkForkMerge returns the fork that commit merges, or nil. It runs in every log entry of a commit.
func (t *transaction) checkForkMerge(commit *pb.Commit) (*pb.WorkspaceRecord, error) {
	merge := commit.ForkMerge
	if merge == nil || !t.isActive(format.StateVersion4) {
		return nil, nil
	}
	fork, err := t.findMergedFork(commit.WorkspaceId, merge.ForkId)
	if err != nil {
		return nil, err
	} else if mark := fork.ForkSource.MergedGeneration; mark != merge.PreviousGeneration {
		return nil, apierror.New(apierror.Superseded, "the fork was last merged at generation %d, expected %d", mark, merge.PreviousGeneration)
	}
	_, err = t.findGeneration(fork, merge.Generation)
	return fork, cmp.Or(err, checkLimit("the number of merges of one fork", len(fork.ForkMerges)+1, maxInheritedCount))
}

// moveForkMark records the merge of commit, if it is one. mount is nil if the merge has written nothing.
func (t *transaction) moveForkMark(commit *pb.Commit, mount *pb.MountRecord) error {
	fork, err := t.checkForkMerge(commit)
	if fork == nil || err != nil {
		return err
	}
	if fork.ForkSource.MergedGeneration = commit.ForkMerge.Generation; mount != nil {
		fork.ForkMerges = append(fork.ForkMerges, &pb.InheritedCommits{MountId: mount.Id, Writer: mount.Writer, LastGeneration: mount.LastGeneration})
	}
	t.noteGarbage(fork, t.getRetentionStart())
	t.saveWorkspace(fork)
	return nil
}
