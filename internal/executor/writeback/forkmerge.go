package writeback

import (
	"context"
	"fmt"
	"slices"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/executor/changeset"
	"github.com/quillfern/snapws/internal/executor/snapshot"
	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/proto/pb"
)

// A PinnedTree is a pinned generation with its manifest.
type PinnedTree struct {
	MountID id.Mount
	Result  *pb.Result
	Tree    manifest.Tree
}

// describeForkProposal returns the Proposal.name of a fork.
func describeForkProposal(fork string) string { return fmt.Sprintf("fork %q", fork) }

// OpenFork returns the changes of fork since its last merge, as those of one mount of source that has made all of its merges.
// fork also pins its mark. If it has one, source also pins headGeneration. isOwnMerge is nil if storage cannot tell the generations of those merges.
func (w *Writer) OpenFork(ctx context.Context, source, fork PinnedTree, headGeneration uint64, isOwnMerge func(generation uint64) bool) (*Proposal, error) {
	info := fork.Result.GetWorkspace()
	p, err := w.openProposal(source.MountID, source.Result, source.Tree, describeForkProposal(info.GetName()))
	if err != nil {
		return nil, err
	}
	if p.holderID, err = id.FromBytes[id.Workspace](info.GetId()); err != nil {
		return nil, err
	}
	p.tree, p.isInHolder = fork.Tree, func(chunk.Hash) bool { return true }
	p.forkMerge = &pb.ForkMerge{
		ForkId: info.GetId(), PreviousGeneration: info.GetForkSource().GetMergedGeneration(), Generation: fork.Result.GetGeneration().GetGeneration(),
	}
	p.readDiverged = func(ctx context.Context, entry manifest.Entry) ([]byte, error) {
		return (&CommitState{Writer: w, workspaceID: p.holderID}).readStored(ctx, entry, p.state.getMinIndex(), nil)
	}
	p.state.SetReadSource(func() *pb.TrackedReads {
		globs := slices.Concat(source.Result.GetWorkspace().GetRules().GetTrackReads(), info.GetRules().GetTrackReads(), info.GetForkSource().GetTrackReads())
		return assumeAllRead(slices.Compact(slices.Sorted(slices.Values(globs))), p.state.ListLinkTrees())
	})
	if p.forkMerge.GetPreviousGeneration() == 0 {
		return p, nil
	}
	merged, err := w.readOtherGeneration(ctx, fork, p.forkMerge.GetPreviousGeneration())
	if err != nil {
		return nil, err
	}
	head, err := w.readOtherGeneration(ctx, source, headGeneration)
	if err != nil {
		return nil, err
	}
	history := forkHistory{base: source.Tree, merged: merged, own: fork.Tree, head: head, headGeneration: headGeneration}
	history.baseGeneration, history.isOwnMerge = p.state.record.GetGeneration(), isOwnMerge
	reading, err := p.state.readHead(ctx, history.listAmbiguousPaths())
	if err != nil {
		return nil, err
	}
	history.entries = reading.entries
	// The head has the work of the earlier merges, so it stands for their last generation.
	state := p.state.state
	state.LastGeneration = headGeneration
	if state.LastGenerationId, err = p.state.readGenerationID(ctx, headGeneration); err != nil {
		return nil, err
	}
	hasUnsavedChanges := history.removeUnsavedChanges()
	// The saved tree is still the source generation, so these are the changes that any of the merges may have omitted.
	mark := snapshot.NewCapture(merged, nil, p.readChunk)
	changes, _, err := p.state.findChanges(ctx, mark)
	if err != nil {
		return nil, err
	}
	p.hasUnknownAncestor = history.removeContendedOutputs(p.state.findOptionalChanges(mark, changes, nil).Contains)
	state.OmitsOutputs = len(p.hasUnknownAncestor) > 0 || hasUnsavedChanges && history.hasOtherCommit()
	if err := p.state.addSaved(history.listSavedPaths()); err != nil {
		return nil, err
	}
	state.OmittedDigest = p.state.computeOmittedDigest(merged, p.state.outputs)
	return p, p.state.outputs.GetError()
}

// assumeAllRead returns the reads of a fork, which has no record of what its runs have read. It is nil without globs.
func assumeAllRead(globs []string, trees []manifest.Tree) *pb.TrackedReads {
	if len(globs) == 0 {
		return nil
	}
	tracked := &pb.TrackedReads{Globs: globs, IsAll: true}
	for _, tree := range trees {
		filter, _ := changeset.NewReadFilter(globs, tree, nil) // The commit reports an invalid glob.
		for _, key := range filter.ListIndirectKeys() {
			tracked.Keys = append(tracked.Keys, []byte(key))
		}
	}
	return tracked
}

func (w *Writer) readOtherGeneration(ctx context.Context, pinned PinnedTree, generation uint64) (manifest.Tree, error) {
	pages, err := w.readChanges(ctx, &pb.ReadManifestRequest{
		MinIndex: pinned.Result.GetIndex(), WorkspaceId: pinned.Result.GetWorkspace().GetId(),
		FromGeneration: pinned.Result.GetGeneration().GetGeneration(), ToGeneration: generation,
	})
	return pinned.Tree.Apply(slices.Concat(pages...)), err
}

// getForkMerge returns nil unless p is a fork. p may be nil.
func (p *Proposal) getForkMerge() *pb.ForkMerge {
	if p == nil {
		return nil
	}
	return p.forkMerge
}

// checkForkIsComplete rejects the merge of a fork that would leave out more than outputs. Its mark would cover the rest, as if that were saved.
func (c *commit) checkForkIsComplete() error {
	if c.proposal.getForkMerge() == nil {
		return nil
	}
	excludedPaths := c.listExcludedPaths()
	for change := range c.changes.All() { // A merge of an earlier release may have skipped the path, so only the source generation shows that it is not new.
		path, isFile := change.After.Path, change.After.Exists() && change.After.Kind != manifest.Directory
		if isFile && change.Group == nil && !c.base.Tree().Get(path).Exists() && isCoveredByExclude(c.rules, c.capture.Included, path, false) {
			excludedPaths = append(excludedPaths, path)
		}
	}
	if len(excludedPaths) > 0 {
		return apierror.New(apierror.InvalidArgument, "%s is not merged, because a fork is merged completely, and the path rules exclude %q: "+
			"repeat the merge with --save %[2]q, or delete that path in the fork", c.proposal.name, excludedPaths[0])
	}
	if len(c.private.Reasons) > 0 {
		return apierror.New(apierror.InvalidArgument, "%s is not merged, because a fork is merged completely, and %q belongs to a private Git checkout: "+
			"switch the fork back to the workspace's branch, or repeat the merge with --save for its .git directory", c.proposal.name, sortKeys(c.private.Reasons)[0])
	}
	return nil
}

// markUnchangedFork moves the mark after a merge that had nothing to write, so that the next one does not offer those changes again.
func (p *Proposal) markUnchangedFork(ctx context.Context, response *pb.CommitResponse) error {
	if p.isDryRun || response.GetChanged() || response.GetReplayed() || p.forkMerge.GetGeneration() == p.forkMerge.GetPreviousGeneration() {
		return nil
	}
	commit := &pb.Commit{WorkspaceId: p.state.workspaceID.Bytes(), UnchangedGeneration: response.GetGeneration(), ForkMerge: p.forkMerge}
	_, err := p.state.storage.Submit(ctx, &pb.Command{Operation: &pb.Command_Commit{Commit: commit}})
	return err
}
