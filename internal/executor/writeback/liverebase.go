package writeback

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/executor/changeset"
	"github.com/quillfern/snapws/internal/executor/gitindex"
	"github.com/quillfern/snapws/internal/executor/mountstore"
	"github.com/quillfern/snapws/internal/executor/pathrules"
	"github.com/quillfern/snapws/internal/executor/snapshot"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/internal/platform/failpoint"
	"github.com/quillfern/snapws/proto/pb"
)

// A LivePlan is a rebase of a mount that stays in place.
//
// It has the result of PlanRebase, except for what no commit saves, such as lock files: that stays as it is.
// Afterwards savedTree is the head, through a saved path for each difference. The mount keeps its pin,
// so those paths are no source of chunks, and GetShownGeneration takes the place of the pinned one as every path's least base.
type LivePlan struct {
	*RebasePlan
	// From is what the mount shows, with Git's indexes in their stored form, and To what it must show.
	From, To manifest.Tree

	state      *CommitState
	capture    *snapshot.Capture
	head       Base
	localTimes []*pb.SavedPath
	// isChanged has the paths that differ between From and To, other than by a directory's time. isAncestor has the other directories that are touched.
	isChanged, isAncestor map[string]bool
	// recreatedDirectories are the captured directories that have another ID than the saved ones.
	recreatedDirectories []string
	// groups are the atomic groups and Git directories of those paths.
	groups []*pathrules.Group
	// GroupFiles are the mount's files in those atomic groups. A program that has one open would miss the change of another.
	GroupFiles []manifest.Entry
}

// baseWithTree shows other modification times than its Base.
type baseWithTree struct {
	Base
	tree manifest.Tree
}

func (b baseWithTree) Tree() manifest.Tree { return b.tree }

// GetRebased returns the result of the last live rebase, or nil.
func (l *CommitState) GetRebased() *pb.RebasedBase { return l.state.GetRebased() }

// GetShownGeneration returns the generation that the mount was made from or last rebased onto.
func (l *CommitState) GetShownGeneration() manifest.Generation {
	return max(l.getGeneration(), manifest.Generation(l.GetRebased().GetGeneration()))
}

// SetRebasedBase attaches the content of GetRebased's generation, which storage may collect.
func (l *CommitState) SetRebasedBase(base Base) { l.rebasedBase = base }

// SetRecord adopts a record that differs in its workspace's path rules.
func (l *CommitState) SetRecord(record *pb.LocalMount) error {
	rules, err := pathrules.New(record.GetWorkspace().GetRules())
	if err == nil {
		l.record, l.rules = record, rules
	}
	return err
}

// findRebasedEntry returns entry, of savedTree, if a live rebase brought it in. Storage has it at that path whenever it accepts a change of it.
func (l *CommitState) findRebasedEntry(entry manifest.Entry) manifest.Entry {
	if saved, isSaved := l.saved[entry.Path]; isSaved && l.GetRebased() != nil && !saved.diverged && saved.baseGeneration == 0 {
		return entry
	}
	return manifest.Entry{}
}

// wasShownAsDirectory reports whether GetShownGeneration has a directory at a path whose deletion is saved.
// Without that generation's manifest, any deletion that the mount has committed since counts.
func (l *CommitState) wasShownAsDirectory(path string) bool {
	if l.GetRebased() == nil {
		return l.base.Tree().Get(path).Kind == manifest.Directory
	} else if l.rebasedBase != nil {
		return l.rebasedBase.Tree().Get(path).Kind == manifest.Directory
	}
	return l.saved[path].baseGeneration > l.GetShownGeneration()
}

// PlanLiveRebase merges the changes of capture into head, which has the given generation. The caller closes the plan.
func (l *CommitState) PlanLiveRebase(
	ctx context.Context, request *pb.RebaseRequest, capture *snapshot.Capture, head Base, generation manifest.Generation,
) (_ *LivePlan, err error) {
	p := &LivePlan{
		state: l, capture: capture, head: baseWithTree{head, l.keepLocalTimes(head.Tree())}, isChanged: map[string]bool{}, isAncestor: map[string]bool{},
	}
	next := &CommitState{Writer: l.Writer, workspaceID: l.workspaceID, rules: l.rules, base: p.head, record: &pb.LocalMount{Generation: uint64(generation)}}
	l.isRebasingLive = true
	defer func() { l.isRebasingLive = false }()
	if p.RebasePlan, err = l.PlanRebase(ctx, request, capture, next); err != nil {
		return nil, markHeadMoved(err)
	}
	if p.localTimes, err = l.orderRebaseTimes(ctx, p.RebasePlan, capture, p.head); err == nil {
		p.findTarget()
		p.findRecreatedDirectories()
		err = p.findGroups(ctx)
	}
	if err != nil {
		p.Close()
		return nil, markHeadMoved(err)
	}
	return p, nil
}

// keepLocalTimes returns head with the times that earlier rebases gave to the files that upstream has not changed or touched since.
func (l *CommitState) keepLocalTimes(head manifest.Tree) manifest.Tree {
	previous := l.rebasedBase
	if l.GetRebased() == nil {
		previous = l.base
	}
	var kept []manifest.Entry
	for before, after := range manifest.Diff(l.savedTree, head) {
		if l.saved[after.Path].hasLocalTime && before.HasSameContent(after) && (previous == nil || previous.Tree().Get(after.Path).Equal(after)) {
			kept = append(kept, before)
		}
	}
	return head.Apply(kept)
}

func (p *LivePlan) findTarget() {
	head, saved := p.head.Tree(), p.state.savedTree
	result := head.Apply(p.Changes)
	p.From = p.capturedTree
	var changes []manifest.Entry
	for before, after := range manifest.Diff(p.From, result) {
		path := after.Path
		parent, _ := manifest.SplitPath(path)
		_, isOwnChange := p.ownChanges.Find(path)
		isDecided := isOwnChange || !after.Equal(head.Get(path))
		hasParent := parent == "" || p.From.Get(parent).Kind == manifest.Directory && result.Get(parent).Kind == manifest.Directory
		switch isTimeOnly := before.HasSameContent(after); {
		case !isTimeOnly && hasParent && !isDecided && saved.Get(path).HasSameContent(after):
		case isTimeOnly && (!isDecided && saved.Get(path).Equal(after) || gitindex.IsIndex(result, after)):
		case isTimeOnly && after.Kind == manifest.Directory:
			if after.ModifiedNanos > before.ModifiedNanos {
				changes = append(changes, after)
				p.addAncestors(path + "/")
			}
		default:
			changes, p.isChanged[path] = append(changes, after), true
			p.addAncestors(path)
		}
	}
	p.To = p.From.Apply(changes)
}

// findRecreatedDirectories reads the IDs of all scanned directories, so it must precede the freeze of the run.
func (p *LivePlan) findRecreatedDirectories() {
	p.recreatedDirectories = slices.DeleteFunc(p.capture.ListScannedDirectories(), func(path string) bool {
		return p.From.Get(path).Kind != manifest.Directory || p.state.savedTree.Get(path).Kind != manifest.Directory ||
			p.capture.GetDirectoryID(path) == p.state.getSavedDirectoryID(path)
	})
}

func (p *LivePlan) addAncestors(path string) {
	for ancestor := range manifest.Ancestors(path) {
		p.isAncestor[ancestor] = true
	}
}

func (p *LivePlan) findGroups(ctx context.Context) error {
	classifier := newClassifier(ctx, p.state.rules, p.capture, p.capture.Tree, p.To)
	groups := map[string]*pathrules.Group{}
	for path := range p.isChanged {
		if p.From.Get(path).HasSameContent(p.To.Get(path)) {
			continue
		}
		if directory, ok := classifier.FindGitDirectory(path); ok {
			groups[directory] = pathrules.NewSubtreeGroup(directory)
		} else if group := classifier.Classify(path).Group; group != nil && groups["/"+group.GetKey()] == nil {
			groups["/"+group.GetKey()] = group
			p.addGroupFiles(group)
		}
	}
	p.groups = slices.Collect(maps.Values(groups))
	return classifier.readErr
}

func (p *LivePlan) addGroupFiles(group *pathrules.Group) {
	for root := range group.AllRoots(p.From) {
		for _, entry := range slices.AppendSeq([]manifest.Entry{root}, p.From.Descendants(root.Path)) {
			if entry.Kind == manifest.File {
				p.GroupFiles = append(p.GroupFiles, entry)
			}
		}
	}
}

// HasSteps reports whether the mount's files must change.
func (p *LivePlan) HasSteps() bool { return len(p.isChanged) > 0 }

// ReadTargetChunk is the ChunkReader for the entries of To.
func (p *LivePlan) ReadTargetChunk(ctx context.Context, entry manifest.Entry, index int, buffer []byte) ([]byte, error) {
	if slices.Equal(p.head.Tree().Get(entry.Path).Chunks, entry.Chunks) {
		data, err := p.head.ReadChunk(ctx, entry.GetChunk(index), buffer)
		return data, markHeadMoved(err)
	}
	return p.ReadChunk(ctx, entry, index, buffer)
}

// Contains implements snapshot.Selection for the paths that the plan depends on. A later change
// of any other path is independent of the rebase, and so could have followed it.
func (p *LivePlan) Contains(path string) bool {
	for ancestor := range manifest.Ancestors(path + "/") {
		if p.isChanged[ancestor] && (p.From.Get(ancestor).Kind != manifest.Directory || p.To.Get(ancestor).Kind != manifest.Directory) {
			return true
		}
	}
	return slices.ContainsFunc(p.groups, func(group *pathrules.Group) bool { return group.Contains(path) })
}

// IsAncestor implements snapshot.Selection.
func (p *LivePlan) IsAncestor(path string) bool { return p.isAncestor[path] || p.isChanged[path] }

// CheckCurrent returns busy unless the plan still holds for the mount, whose run is frozen.
func (p *LivePlan) CheckCurrent(ctx context.Context) error {
	for path := range p.isChanged {
		if changeset.IsInGitDirectory(path) && p.From.Get(path+".lock").Exists() && !p.isChanged[path+".lock"] {
			return apierror.New(apierror.Busy, "Git has locked %q, and the rebase must change it", path)
		}
	}
	return p.capture.CheckUnchanged(ctx, p)
}

// listAdoptedDirectories returns the directories that the run put in place of saved ones, and that count as those from now on:
// all of them, as after a plain rebase, unless the run's changes still replace them.
func (p *LivePlan) listAdoptedDirectories() map[string]snapshot.DirectoryID {
	head, candidates, isStillReplaced := p.head.Tree(), maps.Clone(p.isAncestor), map[string]bool{}
	for _, directory := range p.recreatedDirectories {
		candidates[directory] = true
	}
	for _, directory := range p.replacedDirectories {
		candidates[directory], isStillReplaced[directory] = true, slices.ContainsFunc(p.Changes, func(c manifest.Entry) bool {
			return manifest.IsWithin(c.Path, directory) && !c.HasSameContent(head.Get(c.Path))
		})
		for entry := range p.From.Descendants(directory) {
			candidates[entry.Path] = true
		}
	}
	directoryIDs := map[string]snapshot.DirectoryID{}
	for path := range candidates {
		if p.From.Get(path).Kind == manifest.Directory && head.Get(path).Kind == manifest.Directory && !changeset.IsBelowAny(path+"/", isStillReplaced) {
			if directoryID := p.capture.GetDirectoryID(path); directoryID != p.state.getSavedDirectoryID(path) {
				directoryIDs[path] = directoryID
			}
		}
	}
	return directoryIDs
}

// ListSavedPaths returns what turns the mount's saved paths into the head. newDirectoryIDs has the directories and files that the rebase creates.
func (p *LivePlan) ListSavedPaths(newDirectoryIDs map[string]snapshot.DirectoryID) []*pb.SavedPath {
	l, head := p.state, p.head.Tree()
	directoryIDs := p.listAdoptedDirectories()
	maps.Copy(directoryIDs, newDirectoryIDs)
	messages := map[string]*pb.SavedPath{}
	addPath := func(path string) {
		before, after, saved := l.savedTree.Get(path), head.Get(path), l.saved[path]
		message := &pb.SavedPath{Entry: after.ToProto()}
		if before.HasSameContent(after) && !saved.diverged {
			message.BaseGeneration = uint64(saved.baseGeneration)
		}
		if after.Kind == manifest.Directory && before.Kind != manifest.Directory && p.From.Get(path).Kind == manifest.Directory {
			saved.directoryID = p.capture.GetDirectoryID(path) // Both sides created it.
		}
		if after.Exists() {
			message.DirectoryId = uint64(cmp.Or(directoryIDs[path], saved.directoryID))
		}
		messages[path] = message
	}
	for difference := range manifest.AllDifferences(l.savedTree, head) {
		addPath(difference.GetPath())
	}
	for path, saved := range l.saved {
		if saved.diverged {
			addPath(path)
		}
	}
	for path := range directoryIDs {
		addPath(path)
	}
	for _, message := range p.localTimes {
		path := string(message.GetEntry().GetPath())
		message.DirectoryId, messages[path] = uint64(cmp.Or(directoryIDs[path], l.saved[path].directoryID)), message
	}
	for path, message := range messages {
		if target := p.To.Get(path); !target.HasSameContent(head.Get(path)) {
			message.ResumedDigest = rebaseResumedDigest(l.saved[path].resumedDigest, p.From.Get(path), target)
		}
	}
	return slices.Collect(convertAll(slices.Values(sortKeys(messages)), func(path string) *pb.SavedPath { return messages[path] }))
}

// FinishLiveRebase stores the commit state of a journal whose steps are durable. If a crash loses the write, the journal supplies it again.
// A journal without steps was never written, so its state is synced.
func (l *CommitState) FinishLiveRebase(journal *pb.UpdateJournal) error {
	failpoint.Reach("liverebase.step")
	state := l.newState()
	state.Rebased, state.OmitsOutputs, state.OmittedDigest = journal.GetBase(), false, nil
	durability := mountstore.Deferred
	if len(journal.GetSteps()) == 0 && (len(journal.GetSavedPaths()) > 0 || state.Rebased.GetGeneration() != uint64(l.GetShownGeneration())) {
		durability = mountstore.Synced
	}
	return l.update(mountstore.Update{State: state, SavedPaths: journal.GetSavedPaths()}, durability)
}
