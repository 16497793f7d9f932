package writeback

import (
	"cmp"
	"context"
	"slices"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/cluster/packclient"
	"github.com/quillfern/snapws/internal/executor/commitfsm"
	"github.com/quillfern/snapws/internal/executor/pathrules"
	"github.com/quillfern/snapws/internal/executor/snapshot"
	"github.com/quillfern/snapws/internal/executor/spool"
	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/proto/pb"
)

// A Proposal is unmerged work that storage holds, in a checkpoint or a fork. It has the commit state of a mount with those changes, but no mount,
// and stores nothing. It is valid while its pins last, serves one call, and is closed by its caller. See journal/proposals.md.
type Proposal struct {
	state *CommitState
	// name says what holds the changes, as in `checkpoint 5be1`.
	name string
	// description has what a mount keeps in its record. It is nil for a fork.
	description *pb.CheckpointDescription
	tree        manifest.Tree
	// holderID is the stored workspace that has the chunks for which isInHolder is true. The workspace of state has the others.
	holderID   id.Workspace
	isInHolder func(chunk.Hash) bool
	// readDiverged returns the content of a diverged entry of the saved tree, or nil.
	readDiverged func(context.Context, manifest.Entry) ([]byte, error)
	// openRequest is the commit of the checkpoint's mount that was not applied, or nil. hasInheritedKey says that the merge has its key.
	openRequest     *pb.CommitRequest
	hasInheritedKey bool
	// mergedGeneration is that of the last merge of other paths of the checkpoint, or 0.
	mergedGeneration uint64
	// forkMerge is nil for a checkpoint.
	forkMerge *pb.ForkMerge
	// hasUnknownAncestor has the outputs of a fork that its merges may have saved or omitted. They conflict unless they yield.
	hasUnknownAncestor map[string]bool
	// retainedChunks has the content of the diverged entries that ListChanges has returned.
	retainedChunks map[chunk.Hash][]byte
	// downloaded is nil until Merge.
	downloaded *spool.Spool
	isDryRun   bool
}

// OpenCheckpoint reads the checkpoint with which mountID was pinned. base is the manifest of the pinned generation.
func (w *Writer) OpenCheckpoint(ctx context.Context, mountID id.Mount, pinned *pb.Result, base manifest.Tree, checkpointID id.Workspace) (*Proposal, error) {
	p, err := w.openProposal(mountID, pinned, base, "checkpoint "+checkpointID.String())
	if err != nil {
		return nil, err
	}
	plan, err := p.state.PlanResume(ctx, checkpointID)
	if err != nil {
		return nil, err
	}
	p.description, p.tree = plan.Description, base.Apply(plan.Changes)
	p.holderID, p.isInHolder = checkpointID, func(hash chunk.Hash) bool { return plan.isInCheckpoint[hash] }
	contents := map[string][]byte{}
	for _, saved := range plan.Description.GetSavedPaths() {
		if len(saved.GetContent()) > 0 {
			contents[string(saved.GetEntry().GetPath())] = saved.GetContent()
		}
	}
	p.readDiverged = func(_ context.Context, entry manifest.Entry) ([]byte, error) { return contents[entry.Path], nil }
	if state := plan.Description.GetState(); state != nil {
		// A request that is not applied lends its options to the mount's next commit. An unreported result concerns no caller of a merge.
		p.openRequest = state.GetOpenRequest().GetRequest()
		state.OpenRequest, state.Unreported, state.IsRequestUnexecuted = nil, nil, false
	}
	p.state.SetReadSource(plan.Description.GetTrackedReads)
	p.state.record.Workspace.Rules = plan.Description.GetRules()
	return p, plan.Inherit(ctx, func(context.Context) (*snapshot.Capture, error) { return p.newCapture(), nil })
}

func (w *Writer) openProposal(mountID id.Mount, pinned *pb.Result, base manifest.Tree, name string) (*Proposal, error) {
	l, err := w.openTransientState(mountID, pinned, pinned.GetGeneration().GetGeneration())
	if err != nil {
		return nil, err
	}
	l.proposal = &Proposal{state: l, name: name}
	l.record.KeyedDigest = pinned.GetGeneration().GetKeyedDigest()
	l.SetBase(storedBase{l, base})
	return l.proposal, nil
}

// Close releases what an unresolved commit holds.
func (p *Proposal) Close() { p.state.Close() }

// IsRemovedByMerge reports whether the checkpoint was made as a proposal, and response is the result of its own merge.
func (p *Proposal) IsRemovedByMerge(response *pb.CommitResponse) bool {
	return p.description.GetIsProposal() && (!p.hasInheritedKey || !response.GetReplayed())
}

func (p *Proposal) newCapture() *snapshot.Capture {
	return snapshot.NewCapture(p.tree, nil, p.readChunk)
}

// ReadChunks delivers the verified chunks of entries of the proposal or its base, possibly concurrently.
func (p *Proposal) ReadChunks(ctx context.Context, refs []chunk.Ref, deliver packclient.DeliverFunc) error {
	refsByOwner := map[id.Workspace][]chunk.Ref{}
	for _, ref := range refs {
		if data, isRetained := p.retainedChunks[ref.Hash]; isRetained {
			if err := deliver(ref.Hash, data); err != nil {
				return err
			}
			continue
		}
		ownerID := p.state.workspaceID
		if p.isInHolder(ref.Hash) {
			ownerID = p.holderID
		}
		refsByOwner[ownerID] = append(refsByOwner[ownerID], ref)
	}
	for ownerID, owned := range refsByOwner {
		if err := p.state.packs.ReadChunks(ctx, ownerID, p.state.getMinIndex(), owned, deliver); apierror.HasCode(err, apierror.NotFound) {
			return apierror.New(apierror.NotFound, "%s expired or was deleted while it was read: %w", p.name, err)
		} else if err != nil {
			return err
		}
	}
	return nil
}

func (p *Proposal) readChunk(ctx context.Context, entry manifest.Entry, index int, buffer []byte) ([]byte, error) {
	if p.downloaded != nil && p.downloaded.HasChunk(entry.Chunks[index]) {
		return p.downloaded.ReadChunk(ctx, entry, index, buffer)
	}
	err := p.ReadChunks(ctx, []chunk.Ref{entry.GetChunk(index)}, func(_ chunk.Hash, data []byte) error {
		buffer = append(buffer[:0], data...)
		return nil
	})
	return buffer, err
}

// GetVisibleTree returns the proposal's content without its excluded paths.
func (p *Proposal) GetVisibleTree(ctx context.Context) (manifest.Tree, error) {
	tree := p.tree
	if !p.state.rules.HasExcludeRules() {
		return tree, nil
	}
	changes, skipped, err := p.state.findChanges(ctx, snapshot.NewCapture(tree, nil, p.readChunk))
	isHidden := p.state.findExcludedPaths(tree, changes, nil, pathrules.ListMainPaths)
	for _, unsaved := range skipped { // These are lock files and the side effects of reads, which findExcludedPaths does not see.
		if path := string(unsaved.GetPath()); !p.state.savedTree.Get(path).Exists() && isCoveredByExclude(p.state.rules, nil, path, false) {
			isHidden[path] = true
		}
	}
	var deletions []manifest.Entry
	for _, path := range sortKeys(isHidden) {
		deletions = append(deletions, manifest.Entry{Path: path})
	}
	return tree.Apply(deletions), err
}

// GetBaseGeneration returns the generation that the proposal's mount was made from or last rebased onto.
func (p *Proposal) GetBaseGeneration() uint64 { return uint64(p.state.GetShownGeneration()) }

// ListChanges returns the entries before and after each uncommitted change that is not excluded, in path order, and the files whose time alone has changed.
// As for a merge, a change is relative to what the mount last saved. ReadChunks has the content of both entries.
func (p *Proposal) ListChanges(ctx context.Context) (changes [][2]manifest.Entry, touches []manifest.Entry, _ error) {
	visible, err := p.GetVisibleTree(ctx)
	if err != nil {
		return nil, nil, err
	}
	p.retainedChunks = map[chunk.Hash][]byte{}
	for before, after := range manifest.Diff(p.state.savedTree, visible) {
		if before.HasSameContent(after) {
			continue
		}
		if p.state.saved[before.Path].diverged && before.Size > 0 { // Storage never had that version.
			content, err := p.readDiverged(ctx, before)
			if err != nil {
				return nil, nil, err
			} else if !slices.Equal(chunk.Split(content), before.Chunks) { // Only the versions of merged files are retained.
				before = manifest.Entry{Path: before.Path}
			}
			for index, ref := range before.AllChunks() {
				p.retainedChunks[ref.Hash] = content[index*chunk.MaxSize:][:ref.Size]
			}
		}
		changes = append(changes, [2]manifest.Entry{before, after})
	}
	return changes, p.state.findTouches(ctx, snapshot.NewCapture(visible, nil, p.readChunk)), nil
}

// checkFence applies the fence and the failures that the proposal's mount had.
func (p *Proposal) checkFence(request *pb.CommitRequest) error {
	fence := commitfsm.Fence(p.description.GetFence())
	if len(p.description.GetTornPaths()) > 0 {
		fence = fence.Add(apierror.BaseDamaged)
	}
	flags := commitfsm.FenceRequest{AcceptsSuperseded: request.GetAcceptSuperseded(), AcceptsTornFiles: request.GetAcceptTornFiles()}
	switch _, err := fence.Pass(flags, ""); {
	case err != nil:
		return p.newFenceError(apierror.From(err).Code)
	case p.description.GetHasReadFailed():
		return apierror.New(apierror.BaseReadFailed, "%s is not merged: a read failed in its mount, so its changes may be wrong", p.name)
	case p.description.GetBaseDamage() != "":
		return apierror.New(apierror.BaseDamaged, "%s is not merged: the cache under its mount was damaged (%s)", p.name, p.description.GetBaseDamage())
	}
	return nil
}

func (p *Proposal) newFenceError(code apierror.Code) error {
	causes := map[apierror.Code]string{
		apierror.Superseded:  "it or another copy of its changes was committed, or may have been; --accept-superseded commits it without merging any file",
		apierror.BaseDamaged: "a power loss may have left files of its mount incomplete; --accept-torn-files commits them as they are",
	}
	return apierror.New(code, "%s is not merged: %s", p.name, cmp.Or(causes[code], "its mount was fenced as "+string(code)))
}

// removeNestedExclusions leaves only the outermost excluded paths, as the capture of a mount does.
func removeNestedExclusions(skipped []*pb.SkippedPath) []*pb.SkippedPath {
	isExcluded := map[string]bool{}
	for _, entry := range skipped {
		isExcluded[string(entry.GetPath())] = entry.GetReason() == reasonExcluded
	}
	return slices.DeleteFunc(skipped, func(entry *pb.SkippedPath) bool {
		parent, _ := manifest.SplitPath(string(entry.GetPath()))
		return isExcluded[parent]
	})
}
