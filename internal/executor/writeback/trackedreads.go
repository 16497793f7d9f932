package writeback

import (
	"cmp"
	"context"
	"iter"
	"slices"
	"strings"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/executor/changeset"
	"github.com/quillfern/snapws/internal/executor/merge"
	"github.com/quillfern/snapws/internal/executor/snapshot"
	"github.com/quillfern/snapws/internal/executor/snapshot/reads"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/internal/platform/failpoint"
	"github.com/quillfern/snapws/proto/pb"
	"github.com/quillfern/snapws/proto/pb/pbconnect"
)

// Storage has no record of tracked reads. Before each attempt the executor compares them with a head, and the attempt has preconditions
// that nothing which covers them has changed since that head. So an accepted commit has read what its predecessor has. See journal/tracked-reads.md.

const (
	reasonStaleRead   = "the run has opened it, or listed its directory"
	reasonRebasedRead = "the run read or listed it before a rebase changed it, and not since"
	staleReadAdvice   = "Run it again on the newest generation, or rebase and read those paths again. --accept-stale-reads commits all the same."
	// maxReadValidationCount bounds the attempts of one delta that another commit overtakes without making a read stale.
	maxReadValidationCount = 256
	// readPreconditionsPerAttempt trades the work of storage for one attempt against the chance that another is needed.
	readPreconditionsPerAttempt = 128
)

// SetReadSource makes getReads the origin of the mount's tracked reads. Each commit and checkpoint calls it once, after its capture.
func (l *CommitState) SetReadSource(getReads func() *pb.TrackedReads) { l.getReads = getReads }

// GetSavedTree returns the mount's generation with its own commits and live rebases applied.
func (l *CommitState) GetSavedTree() manifest.Tree { return l.savedTree }

// RecordLinks notes the symbolic links that the run has made, unless capture has only some paths. A read or a precondition can pass through those too.
func (l *CommitState) RecordLinks(capture *snapshot.Capture) {
	if capture.Selection != nil {
		return
	}
	l.ownLinks = nil
	for before, after := range manifest.Diff(l.savedTree, capture.Tree) {
		if after.Kind == manifest.Symlink && !before.HasSameContent(after) {
			l.ownLinks = append(l.ownLinks, after)
		}
	}
}

// ListLinkTrees returns the trees in which the run may have followed symbolic links: the saved one, and that with the links of RecordLinks.
func (l *CommitState) ListLinkTrees() []manifest.Tree {
	if len(l.ownLinks) == 0 {
		return []manifest.Tree{l.savedTree}
	}
	return []manifest.Tree{l.savedTree, l.savedTree.Apply(l.ownLinks)}
}

func (l *CommitState) readTrackedReads() *pb.TrackedReads {
	if l.getReads == nil {
		return nil
	}
	return l.getReads()
}

// recordMovedEntries notes the changes that may be moves or links. A read is recorded under the path at which the executor has put
// its inode, so a later one would miss the path that this commit saves. The other files with new content were opened, and count as read anyway.
func (c *commit) recordMovedEntries() {
	if c.getReads == nil || c.proposal != nil {
		return
	} else if c.movedEntries == nil {
		c.movedEntries = map[string]manifest.Entry{}
	}
	isSourceID := map[snapshot.DirectoryID]bool{}
	for change := range c.changes.All() {
		if change.Before.Kind == manifest.Directory {
			isSourceID[c.getSavedDirectoryID(change.Before.Path)] = true
		}
		if change.After.Kind == manifest.File && (change.Before.Kind != manifest.File || !slices.Equal(change.Before.Chunks, change.After.Chunks)) {
			c.movedEntries[change.After.Path] = change.After
		}
	}
	for before, after := range manifest.Diff(c.savedTree, c.capture.Tree) { // With equal content, only the inode shows a move.
		if after.Kind == manifest.File && slices.Equal(before.Chunks, after.Chunks) && before.Kind == manifest.File {
			if origin, savedID := c.capture.FindFileOrigin(after.Path), c.getSavedDirectoryID(after.Path); origin.ID != savedID && origin.BaseID != savedID {
				c.movedEntries[after.Path] = after
			}
		}
	}
	for _, path := range c.unchangedTargets {
		c.movedEntries[path] = c.capture.Tree.Get(path)
	}
	if len(isSourceID) == 0 {
		return
	}
	for _, path := range changeset.ListChangedDirectories(c.capture.Tree, c.changes, func(changeset.Change) bool { return true }) {
		if directoryID := c.capture.GetDirectoryID(path); isSourceID[directoryID] && directoryID != c.getSavedDirectoryID(path) {
			c.movedEntries[reads.GetListingKey(path)] = c.capture.Tree.Get(path)
		}
	}
}

// TakeMovedKeys returns the paths to which the mount's commits since the last call have saved a move. They count as read. No commit may be pending.
func (l *CommitState) TakeMovedKeys() (keys []string) {
	for key, entry := range l.movedEntries {
		if l.savedTree.Get(entry.Path).HasSameContent(entry) {
			keys = append(keys, key)
		}
	}
	l.movedEntries = nil
	return keys
}

// A headTree is a generation that was the newest during the call that returned it.
type headTree struct {
	manifest.Tree
	generation uint64
}

// readHeadTree starts again if the head was collected while it was read, because no pin protects it once a newer one exists.
func (l *CommitState) readHeadTree(ctx context.Context) (head headTree, _ error) {
	for {
		current, err := Read(ctx, l.Writer, pbconnect.StorageServiceClient.ReadEntries, &pb.ReadEntriesRequest{WorkspaceId: l.workspaceID.Bytes()})
		if err != nil {
			return head, err
		} else if current.GetHeadGeneration() == head.generation {
			return head, l.explainRefusal(apierror.New(apierror.BaseExpired, "it was collected"))
		}
		if head = (headTree{l.base.Tree(), current.GetHeadGeneration()}); head.generation == l.record.GetGeneration() {
			return head, nil
		}
		if head.Tree, err = l.readTreeAt(ctx, current.GetIndex(), head.generation); !apierror.HasCode(err, apierror.NotFound) {
			return head, err
		}
	}
}

// readTreeAt reads generation as a difference from the mount's, on a node that has minIndex.
func (l *CommitState) readTreeAt(ctx context.Context, minIndex, generation uint64) (manifest.Tree, error) {
	pages, err := l.readChanges(ctx, &pb.ReadManifestRequest{
		MinIndex: minIndex, WorkspaceId: l.workspaceID.Bytes(), FromGeneration: l.record.GetGeneration(), ToGeneration: generation,
	})
	return l.base.Tree().Apply(slices.Concat(pages...)), err
}

// listUpstreamChanges yields what the mount last saved and what head has, for each path whose content another commit has changed.
func (l *CommitState) listUpstreamChanges(head headTree) iter.Seq2[manifest.Entry, manifest.Entry] {
	return func(yield func(saved, upstream manifest.Entry) bool) {
		for saved, upstream := range manifest.Diff(l.savedTree, head.Tree) {
			if !saved.HasSameContent(upstream) && !yield(saved, upstream) {
				return
			}
		}
	}
}

// findStaleReads returns the reason for each path that makes a tracked read stale.
func (l *CommitState) findStaleReads(tracked changeset.TrackedReads, head headTree) map[string]string {
	reasons := map[string]string{}
	for _, key := range tracked.GetStaleKeys() {
		reasons[strings.TrimSuffix(string(key), "/")] = reasonRebasedRead
	}
	if tracked.GetHasUnknownStaleKeys() {
		reasons[""] = "a rebase may have changed what the run had read, and the record of that is incomplete"
	}
	for saved, upstream := range l.listUpstreamChanges(head) {
		if len(tracked.ListStaleKeys(l.savedTree, saved, upstream)) > 0 {
			reasons[saved.Path] = reasonStaleRead
		}
	}
	return reasons
}

// newStaleError returns the conflict of the paths in reasons, or nil if there are none.
func (l *CommitState) newStaleError(ctx context.Context, reasons map[string]string, head headTree, advice string) error {
	if len(reasons) == 0 {
		return nil
	}
	paths := sortKeys(reasons)
	paths = paths[:min(len(paths), MaxReservedPaths)]
	// A replaced directory conflicts with the commit that changed a path below it.
	var upstreamPaths []string
	for _, upstream := range l.listUpstreamChanges(head) {
		upstreamPaths = append(upstreamPaths, upstream.Path)
	}
	causes := slices.Clone(paths)
	for index, path := range paths {
		if reasons[path] == merge.ReasonReplaced {
			causes[index] = findChangeWithin(upstreamPaths, path)
		}
	}
	changed, err := l.readHead(ctx, slices.DeleteFunc(slices.Clone(causes), func(path string) bool { return manifest.ValidatePath(path) != nil }))
	if err != nil {
		return err
	}
	var conflicts []*pb.Conflict
	for index, path := range paths {
		entry := changed.entries[causes[index]]
		if reasons[path] == reasonRebasedRead && entry.entry.Kind == manifest.Directory {
			entry = headEntry{} // The directory's own last change says nothing about that of its listing.
		}
		generation := cmp.Or(uint64(entry.changedGeneration), head.generation)
		conflicts = append(conflicts, &pb.Conflict{Path: []byte(path), Generation: generation, Author: entry.author, Labels: entry.labels})
	}
	conflict := apierror.New(apierror.Conflict, "other commits changed what the run relies on in %q:\n%s%s",
		l.record.GetWorkspace().GetName(), describeConflicts(conflicts, reasons), advice)
	conflict.Conflicts = conflicts
	return explainedError{conflict}
}

// validateReads sets c.readPreconditions, or returns the conflict of the stale reads.
func (c *commit) validateReads(ctx context.Context) error {
	if c.readPreconditions = nil; c.reads.IsEmpty() {
		return nil
	}
	head, err := c.readHeadTree(ctx)
	if err != nil {
		return err
	}
	if reasons := c.findStaleReads(c.reads, head); len(reasons) > 0 {
		return c.newStaleError(ctx, reasons, head, staleReadAdvice)
	}
	isContended := map[string]bool{}
	for _, upstream := range manifest.Diff(c.savedTree, head.Tree) {
		for path := upstream.Path; !isContended[path]; path, _ = manifest.SplitPath(path) {
			isContended[path] = true
		}
	}
	preconditions := c.reads.ListPreconditions(isContended, readPreconditionsPerAttempt*int(c.attemptCount+1))
	if c.readPreconditions, err = c.addSidecarPreconditions(ctx, preconditions); err != nil {
		return err
	}
	for _, precondition := range c.readPreconditions {
		precondition.BaseGeneration = head.generation
	}
	return failpoint.Inject(ctx, "commit.reads-validated")
}

// addSidecarPreconditions adds those of the logs of each database that preconditions cover. If they are too many, the root stands for all.
func (c *commit) addSidecarPreconditions(ctx context.Context, preconditions []*pb.Precondition) ([]*pb.Precondition, error) {
	var scopes []changeset.Scope
	for _, precondition := range preconditions {
		scopes = append(scopes, changeset.Scope{Path: string(precondition.GetPath()), Glob: precondition.GetGlob()})
	}
	sidecars, err := c.listSidecarScopes(ctx, scopes)
	for _, sidecar := range sidecars {
		preconditions = append(preconditions, &pb.Precondition{Path: []byte(sidecar.Path), Glob: sidecar.Glob})
	}
	if len(sidecars) > 0 && len(preconditions) > changeset.MaxReadPreconditionCount {
		return []*pb.Precondition{{}}, err
	}
	return preconditions, err
}

// attempt has storage judge one delta. With tracked reads, it sends it again if a commit after their validation has caused a conflict.
func (c *commit) attempt(ctx context.Context, p *proposal, reservationID []byte) (*pb.CommitResponse, error) {
	for range maxReadValidationCount {
		if err := c.validateReads(ctx); err != nil {
			c.endReservation(reservationID, false)
			return nil, err
		}
		response, err := c.attemptOnce(ctx, p, reservationID)
		if len(c.readPreconditions) == 0 || !isRefusal(err) || !slices.ContainsFunc(apierror.From(err).Conflicts, func(conflict *pb.Conflict) bool {
			return conflict.GetGeneration() > c.readPreconditions[0].GetBaseGeneration()
		}) {
			return response, err
		}
		reservationID = nil // The attempt has ended it.
	}
	return nil, apierror.New(apierror.Busy, "other commits overtook this one %d times while its tracked reads were validated; repeat it, or track fewer paths",
		maxReadValidationCount)
}
