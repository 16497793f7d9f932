package writeback

import (
	"context"
	"fmt"
	"slices"
	"strings"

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
// fork also pins its mark. If it has one, source also pins headGeneration.
func (w *Writer) OpenFork(ctx context.Context, source, fork PinnedTree, headGeneration uint64) (*Proposal, error) {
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
		return assumeAllRead(slices.Compact(slices.Sorted(slices.Values(globs))), p.state.savedTree)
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
	if merged, err = p.removeExcludedPaths(ctx, merged, head); err != nil { // The merges have skipped those, so they are still new.
		return nil, err
	}
	if merged, err = p.removeSkippedCheckouts(ctx, merged, head); err != nil {
		return nil, err
	}
	return p, p.state.addSaved(listMergedPaths(source.Tree, merged, fork.Tree, head, headGeneration))
}

// assumeAllRead returns the reads of a fork, which has no record of what its runs have read. It is nil without globs.
func assumeAllRead(globs []string, tree manifest.Tree) *pb.TrackedReads {
	if len(globs) == 0 {
		return nil
	}
	tracked := &pb.TrackedReads{Globs: globs, IsAll: true}
	filter, _ := changeset.NewReadFilter(globs, tree) // The commit reports an invalid glob.
	for _, key := range filter.ListIndirectKeys() {
		tracked.Keys = append(tracked.Keys, []byte(key))
	}
	return tracked
}

// removeSkippedCheckouts returns merged without the private checkouts that the merges have skipped. If head has such a HEAD, one of them saved it.
func (p *Proposal) removeSkippedCheckouts(ctx context.Context, merged, head manifest.Tree) (manifest.Tree, error) {
	if !p.state.rules.HasPrivateCheckout() {
		return merged, nil
	}
	_, _, private, err := p.state.findCommittedChanges(ctx, snapshot.NewCapture(merged, nil, p.readChunk))
	for path := range private.Reasons {
		if strings.HasSuffix("/"+path, "/.git/HEAD") && head.Get(path).HasSameContent(merged.Get(path)) {
			return merged, nil
		}
	}
	return private.Undo(p.state.savedTree, merged), err
}

func (w *Writer) readOtherGeneration(ctx context.Context, pinned PinnedTree, generation uint64) (manifest.Tree, error) {
	pages, err := w.readChanges(ctx, &pb.ReadManifestRequest{
		MinIndex: pinned.Result.GetIndex(), WorkspaceId: pinned.Result.GetWorkspace().GetId(),
		FromGeneration: pinned.Result.GetGeneration().GetGeneration(), ToGeneration: generation,
	})
	return pinned.Tree.Apply(slices.Concat(pages...)), err
}

// listMergedPaths returns the saved paths of a mount of base whose commits have captured merged, and that now shows own.
// A path whose merged content the head has is based on the head. Any other one that differs from base has diverged.
func listMergedPaths(base, merged, own, head manifest.Tree, headGeneration uint64) (savedPaths []*pb.SavedPath) {
	isListed := map[string]bool{}
	// The second difference has the paths that the merges changed and changed back.
	for _, other := range []manifest.Tree{base, own} {
		for _, entry := range manifest.Diff(other, merged) {
			if isListed[entry.Path] {
				continue
			}
			saved := &pb.SavedPath{Entry: entry.ToProto()}
			if entry.HasSameContent(head.Get(entry.Path)) {
				saved.BaseGeneration = headGeneration
			} else {
				saved.Diverged = !entry.HasSameContent(base.Get(entry.Path))
			}
			isListed[entry.Path], savedPaths = true, append(savedPaths, saved)
		}
	}
	slices.SortFunc(savedPaths, func(a, b *pb.SavedPath) int { return slices.Compare(a.GetEntry().GetPath(), b.GetEntry().GetPath()) })
	return savedPaths
}

// getForkMerge returns nil unless p is a fork. p may be nil.
func (p *Proposal) getForkMerge() *pb.ForkMerge {
	if p == nil {
		return nil
	}
	return p.forkMerge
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
