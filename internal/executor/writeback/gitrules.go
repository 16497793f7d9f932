package writeback

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/executor/changeset"
	"github.com/quillfern/snapws/internal/executor/gitindex"
	"github.com/quillfern/snapws/internal/executor/pathrules"
	"github.com/quillfern/snapws/internal/executor/snapshot"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/proto/pb"
)

func (l *CommitState) newSavedSource() gitindex.Source {
	return gitindex.Source{Tree: l.savedTree, ReadChunk: l.readSavedChunk}
}

// newOutputs decides which paths of capture are regenerable under rules.
func (l *CommitState) newOutputs(ctx context.Context, capture *snapshot.Capture, rules *pathrules.Rules) *changeset.Outputs {
	base := l.newSavedSource() // A live rebase changes the saved tree, and the mount need not have that generation.
	if mounted := l.base; l.GetRebased() == nil {
		base = gitindex.Source{Tree: mounted.Tree(), ReadChunk: func(ctx context.Context, entry manifest.Entry, index int, buffer []byte) ([]byte, error) {
			return mounted.ReadChunk(ctx, entry.GetChunk(index), buffer)
		}}
	}
	capture = new(*capture) // The caller's gets other indexes.
	return changeset.NewOutputs(ctx, rules, base, l.newSavedSource(), gitindex.Source{Tree: capture.Tree, ReadChunk: capture.ReadChunk})
}

// findCommittedChanges is findSharedChanges without the outputs that an earlier omission covers.
func (l *CommitState) findCommittedChanges(
	ctx context.Context, capture *snapshot.Capture,
) (changeset.List, []*pb.SkippedPath, changeset.PrivateCheckouts, error) {
	changes, skipped, private, err := l.findSharedChanges(ctx, capture)
	if err != nil {
		return changes, skipped, private, err
	}
	isOmitted, err := l.findOmittedOutputs(ctx, capture, changes)
	changes, omitted := removeOmittedOutputs(changes, isOmitted)
	return changes, append(skipped, omitted...), private, err
}

// findSharedChanges is findSavableChanges without the private checkouts. A checkpoint, a rebase and a commit to a fork keep those.
func (l *CommitState) findSharedChanges(
	ctx context.Context, capture *snapshot.Capture,
) (changes changeset.List, skipped []*pb.SkippedPath, private changeset.PrivateCheckouts, err error) {
	if changes, skipped, err = l.findSavableChanges(ctx, capture); err != nil || !l.rules.HasPrivateCheckout() || l.sentPaths != nil {
		return changes, skipped, private, err
	}
	private, err = changeset.FindPrivateCheckouts(ctx, l.newCheckoutInput(ctx, capture, changes))
	if apierror.HasCode(err, apierror.NotFound) { // The saved content was collected after the lease expired, so nothing is proved.
		err = nil
	}
	return slices.DeleteFunc(changes, func(listed changeset.ListedChange) bool {
		reason := private.Reasons[listed.GetPath()]
		if reason != "" {
			skipped = append(skipped, &pb.SkippedPath{Path: []byte(listed.GetPath()), Reason: reason})
		}
		return reason != ""
	}), skipped, private, err
}

func (l *CommitState) newCheckoutInput(ctx context.Context, capture *snapshot.Capture, changes changeset.List) changeset.CheckoutInput {
	return changeset.CheckoutInput{
		Rules: l.rules, Outputs: l.outputs, Changes: changes, Selection: capture.Selection, Included: capture.Included,
		Saved: l.newSavedSource(), Own: gitindex.Source{Tree: capture.Tree, ReadChunk: capture.ReadChunk},
		FindMoves: func() (changeset.Moves, error) { return findMoves(ctx, l, capture, l.outputs) },
	}
}

// checkGitChanges refuses a commit through which the run's Git commands would damage the workspace's checkout or its shared paths.
func (c *commit) checkGitChanges(ctx context.Context) error {
	if err := c.checkPrivateConflicts(); err != nil || c.sentPaths != nil {
		return err
	}
	listReplaced := sync.OnceValue(func() []string { return c.findReplacedDirectories(c.capture, c.changes) })
	isReplaced := func(directory string) bool { return slices.Contains(listReplaced(), directory) }
	if err := changeset.CheckGitChanges(ctx, c.newCheckoutInput(ctx, c.capture, c.changes), isReplaced); !apierror.HasCode(err, apierror.NotFound) {
		return err
	}
	return nil // The saved content was collected after the lease expired, so storage refuses the commit.
}

// findUnsavedChanges is findCommittedChanges for a mount that may be in use. A checkout that changes while it is proved counts as unsaved.
func (l *CommitState) findUnsavedChanges(
	ctx context.Context, capture *snapshot.Capture,
) (changeset.List, []*pb.SkippedPath, changeset.PrivateCheckouts, error) {
	changes, skipped, private, err := l.findCommittedChanges(ctx, capture)
	if len(changes) > 0 && apierror.HasCode(err, apierror.Busy) {
		err = nil
	}
	return changes, skipped, private, err
}

// findSavedTouches is findTouches without the outputs of private checkouts, which would look current beside the saved sources.
func (l *CommitState) findSavedTouches(ctx context.Context, capture *snapshot.Capture, private changeset.PrivateCheckouts) []manifest.Entry {
	return slices.DeleteFunc(l.findTouches(ctx, capture), func(entry manifest.Entry) bool { return private.IsSkippedOutput(l.outputs, entry) })
}

// checkPrivateConflicts refuses a commit that would move the workspace's branch without a checkout of its new commit.
func (c *commit) checkPrivateConflicts() error {
	if len(c.private.Conflicts) == 0 {
		return nil
	}
	refusal := &apierror.Error{Code: apierror.Conflict}
	for _, path := range sortKeys(c.private.Conflicts) {
		refusal.Conflicts = append(refusal.Conflicts, &pb.Conflict{Path: []byte(path), Generation: uint64(c.GetShownGeneration())})
		refusal.Message = fmt.Sprintf("the run moved the workspace's Git branch %q, and then checked out other content, which a private checkout does not save; "+
			"nothing was committed: run `git switch %[1]s`, and commit again", c.private.Conflicts[path])
	}
	return explainedError{refusal}
}

// hidePrivateCheckouts returns c.capture as if the run had restored the skipped paths, for a merge.
func (c *commit) hidePrivateCheckouts() *snapshot.Capture {
	if len(c.private.Reasons) == 0 {
		return c.capture
	}
	tree := c.private.Undo(c.savedTree, c.capture.Tree)
	capture := snapshot.NewCapture(tree, nil, func(ctx context.Context, entry manifest.Entry, index int, buffer []byte) ([]byte, error) {
		if c.private.Reasons[entry.Path] != "" {
			return c.readSavedChunk(ctx, entry, index, buffer)
		}
		return c.capture.ReadChunk(ctx, entry, index, buffer)
	})
	capture.Selection = c.capture.Selection
	return capture
}
