package writeback

import (
	"context"
	"log/slog"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/executor/changeset"
	"github.com/quillfern/snapws/internal/executor/mountstore"
	"github.com/quillfern/snapws/internal/executor/snapshot"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/proto/pb"
)

// releasedRetainedID is the directory ID by which release 9f07e9e marked the target of a move.
const releasedRetainedID = 2

// maxTargetScopeCount bounds the preconditions of unchanged targets. Beyond it, their directories stand for them.
const maxTargetScopeCount = 1024

const reasonUnchangedTarget = "it has the content of a file that this commit deletes, which may have moved there"

const reasonUntracedMove = "regenerable files would be omitted, and the executor has not recorded whether one is a deleted file that was moved; " +
	"repeat the commit with --omit . and with --save PATH for each moved file to keep"

// findMoves returns the moves in capture, a capture of the mount of l, that matter for outputs.
func findMoves(ctx context.Context, l *CommitState, capture *snapshot.Capture, outputs *changeset.Outputs) (changeset.Moves, error) {
	if l.proposal == nil || l.proposal.forkMerge != nil { // A fork has no record of renames, so any of its deletions may be a move.
		return changeset.FindMoves(ctx, l.newBaseline(outputs), capture)
	}
	moves := changeset.ParseMoves(l.state.GetMoves()) // The checkpoint has found them, for a commit of all paths.
	if capture.Selection == nil {
		return moves, nil
	}
	return changeset.AddCopies(ctx, l.newBaseline(outputs), capture, moves)
}

// findStoredMoves is findMoves for the mount that takes over the changes of capture.
func (l *CommitState) findStoredMoves(ctx context.Context, capture *snapshot.Capture, outputs *changeset.Outputs) (changeset.Moves, error) {
	baseline := l.newBaseline(outputs)
	baseline.OutlivesInodes = true
	return changeset.FindMoves(ctx, baseline, capture)
}

func (l *CommitState) newBaseline(outputs *changeset.Outputs) changeset.Baseline {
	baseline := changeset.Baseline{Tree: l.savedTree, Outputs: outputs, Moves: slices.Clip(l.state.GetMoves()), GetID: l.getSavedDirectoryID}
	for path, saved := range l.saved {
		if saved.isMoveTarget {
			baseline.Moves = append(baseline.Moves, &pb.Move{Target: []byte(path)})
		}
	}
	return baseline
}

// storeMoves replaces the stored moves of l.
func storeMoves(l *CommitState, moves changeset.Moves) error {
	messages := moves.ToProto()
	if slices.EqualFunc(messages, l.state.GetMoves(), func(a, b *pb.Move) bool { return proto.Equal(a, b) }) {
		return nil
	}
	state := l.newState()
	state.Moves = messages
	return l.update(mountstore.Update{State: state}, mountstore.Synced)
}

// checkMoves follows every filter of c.changes. It fills c.moves and c.unchangedTargets,
// and refuses a commit that would save only the deletion of a moved file.
func (c *commit) checkMoves(ctx context.Context) (err error) {
	if c.sentPaths != nil {
		return nil
	}
	if err := c.checkOmittedPaths(); err != nil {
		return err
	}
	if c.moves, err = findMoves(ctx, c.CommitState, c.capture, c.outputs); err != nil || len(c.moves) == 0 {
		return err
	}
	c.unchangedTargets, err = c.checkMoveTargets()
	if isRefusal(err) {
		return explainedError{apierror.From(err)}
	} else if err != nil || !c.isPartial() {
		return err
	}
	if err := c.capture.WaitForFlush(ctx); err != nil {
		return err
	}
	return storeMoves(c.CommitState, c.moves) // The commit may save one half of a move.
}

// checkMoveTargets returns the targets of c.moves that the commit does not write, and that must be unchanged.
func (c *commit) checkMoveTargets() ([]string, error) {
	return changeset.CheckMoveTargets(changeset.TargetInput{
		Moves: c.moves, Outputs: c.outputs, Changes: c.changes, ExcludedPaths: c.listExcludedPaths(), Private: c.private,
		Selection: c.capture.Selection, Overrides: changeset.NewOverrides(c.request),
	})
}

// listExcludedPaths returns the new paths that the commit leaves out, in path order.
func (c *commit) listExcludedPaths() (paths []string) {
	for _, skipped := range slices.Concat(listSkipped(c.capture), c.skipped) { // c.skipped has only the selected paths.
		if reason := skipped.GetReason(); reason == snapshot.ReasonExcluded || reason == reasonExcluded {
			paths = append(paths, string(skipped.GetPath()))
		}
	}
	slices.Sort(paths)
	return paths
}

// checkOmittedPaths refuses --omit for a file or new directory that the commit would save, and at which it can decide no move.
func (c *commit) checkOmittedPaths() error {
	for _, encodedPath := range c.request.GetOmittedPaths() {
		path := string(encodedPath)
		change, _ := c.changes.Find(path)
		isWritten := change.After.Exists() && (!change.Before.Exists() || change.Before.Kind == change.After.Kind && !change.IsDirectory())
		if !isWritten || c.outputs.IsRegenerable(change.After) || changeset.NewOverrides(c.request).IsAncestor(path) {
			continue
		}
		if !slices.ContainsFunc(c.listExcludedPaths(), func(excludedPath string) bool { return manifest.IsWithin(excludedPath, path) }) {
			return apierror.New(apierror.InvalidArgument, "%q would be saved, because --omit only decides moves to excluded paths; nothing was committed: "+
				"to leave it out, undo its change or name the other changes with --path; to save it, repeat the commit without --omit %[1]q", path)
		}
	}
	return nil
}

// addTargetScopes makes the unchanged targets dependencies, because their content replaces that of a deleted file.
func (c *commit) addTargetScopes() {
	paths := slices.Compact(slices.Sorted(slices.Values(c.unchangedTargets)))
	for len(paths) > maxTargetScopeCount {
		for index, path := range paths {
			paths[index], _ = manifest.SplitPath(path)
		}
		paths = slices.Compact(slices.Sorted(slices.Values(paths)))
	}
	for _, path := range paths {
		c.scopes[changeset.Scope{Path: path}] = reasonUnchangedTarget
	}
}

// addMovePrecondition makes the commit conflict in place of an omission, if a regenerable file may be the unrecorded move of a deleted one.
func (c *commit) addMovePrecondition() {
	if len(c.moves) == 0 || !c.rules.HasRegenerableRules() || c.scopes[changeset.Scope{}] != "" {
		return
	}
	var outputPaths []string
	for change := range c.changes.All() {
		if change.After.Exists() && change.After.Kind != manifest.Directory && c.optional.Contains(change.After.Path) {
			outputPaths = append(outputPaths, change.After.Path)
		}
	}
	if _, _, exists := changeset.FindUntracedDeletion(c.moves, c.changes.ListDeletedPaths(), outputPaths, changeset.NewOverrides(c.request)); exists {
		c.scopes[changeset.Scope{}] = reasonUntracedMove
		c.preconditions = append(c.preconditions, &pb.Precondition{BaseGeneration: uint64(c.GetShownGeneration())})
	}
}

// clearMoves follows a commit with response, which is nil after an error. Once all changes are saved, no earlier move matters.
func (c *commit) clearMoves(response *pb.CommitResponse) {
	if response == nil || response.GetReplayed() || c.isPartial() {
		return
	}
	c.capture.TruncateRenames()
	if err := storeMoves(c.CommitState, nil); err != nil {
		slog.Warn("the next commit clears the stored moves of a mount", "directory", string(c.record.GetDirectory()), "error", err)
	}
}

// annotateMoveConflict adds the reason of addMovePrecondition to a conflict that storage found.
func (c *commit) annotateMoveConflict(err error) error {
	if !isRefusal(err) || c.scopes[changeset.Scope{}] != reasonUntracedMove {
		return err
	}
	return c.newConflictError(apierror.From(err).Conflicts, map[string]string{"": reasonUntracedMove}, "")
}
