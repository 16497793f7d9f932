package writeback

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/executor/changeset"
	"github.com/quillfern/snapws/internal/executor/merge"
	"github.com/quillfern/snapws/internal/executor/upload"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/internal/platform/failpoint"
	"github.com/quillfern/snapws/proto/pb"
)

// maxShortMergeBytes bounds the changed files of a merge whose reservation the leader may revoke.
const maxShortMergeBytes = 1 << 20

// errRevoked says that storage did not judge an attempt, because another writer had overtaken its revoked reservation.
var errRevoked = errors.New("the reservation was revoked")

// mergeLoop is the state of a commit with --merge, or of one to which a merge rule applies, or that changes a Git directory.
//
// The first attempt is optimistic. Each later one waits in the workspace's queue: it
// reserves the changed paths, merges with their current entries, and commits. All other writers
// of those paths wait during a reservation, so whatever does not depend on the head is done before it.
type mergeLoop struct {
	*commit
	own *merge.Mount
	// isContended has the changed paths that are known to conflict.
	isContended map[string]bool
	// needsTree says that a conflict involves a directory, a move or a Git directory, so that single entries do not suffice.
	needsTree bool
	// mergedGeneration is the head that the last attempt merged with.
	mergedGeneration manifest.Generation
	// chainedAttemptCount counts the merges with predicted content. predictedPath is the path of the last merge that had such content.
	chainedAttemptCount int
	predictedPath       string
}

func (c *commit) mergeUntilAccepted(ctx context.Context) (response *pb.CommitResponse, err error) {
	loop := &mergeLoop{
		commit: c, own: c.newMergeMount(c.hidePrivateCheckouts(), c.optional),
		isContended: map[string]bool{}, needsTree: len(c.gitGroups) > 0,
	}
	defer loop.own.Close()
	for change := range c.changes.All() {
		if c.saved[change.After.Path].diverged {
			loop.isContended[change.After.Path] = true
			loop.needsTree = loop.needsTree || change.IsDirectory()
		}
	}
	// A diverged path conflicts for certain, but only a commit ends the caller's own reservation.
	if len(loop.isContended) == 0 || c.request.GetReservationId() != nil {
		response, err = c.attempt(ctx, c.newVerbatimProposal(), c.request.GetReservationId())
	} else {
		response, err = loop.reserveAndMerge(ctx)
	}
	for errors.Is(err, errRevoked) || isRefusal(err) {
		if isRefusal(err) {
			if err = loop.addConflicts(err); err != nil {
				return nil, err
			}
		}
		response, err = loop.reserveAndMerge(ctx)
	}
	return response, err
}

// isRefusal reports whether err is a conflict that storage found, and not one that a merge left.
func isRefusal(err error) bool {
	_, isExplained := err.(explainedError) //nolint:errorlint // See explainRefusal.
	return !isExplained && apierror.HasCode(err, apierror.Conflict)
}

// addConflicts prepares the next attempt, or returns the final error if no merge can resolve refusal.
func (l *mergeLoop) addConflicts(refusal error) error {
	conflicts := apierror.From(refusal).Conflicts
	hadTree, hasNewConflict := l.needsTree, false
	reasons := map[string]string{}
	for _, conflict := range conflicts {
		path := string(conflict.GetPath())
		if reason := l.findPreconditionReason(path); reason != "" {
			reasons[path] = reason
		}
		change, isChanged := l.changes.Find(path)
		isNew := manifest.Generation(conflict.GetGeneration()) > l.mergedGeneration || isChanged && (!l.isContended[path] || l.predictedPath != "")
		if isChanged {
			l.isContended[path] = true
		}
		hasNewConflict = hasNewConflict || isNew
		l.needsTree = l.needsTree || !isNew || !isChanged || change.IsDirectory()
	}
	if len(reasons) > 0 || !hasNewConflict && hadTree == l.needsTree {
		return l.newConflictError(conflicts, reasons, "")
	}
	return nil
}

// listPaths returns the paths whose current entries an attempt needs, the contended ones first. Directories
// that did not conflict are left out: many writers create the same one, and storage merges that.
func (l *mergeLoop) listPaths() []string {
	paths := sortKeys(l.isContended)
	for change := range l.changes.All() {
		if path := change.After.Path; !l.isContended[path] && !change.IsDirectory() {
			paths = append(paths, path)
		}
	}
	if len(paths) == 0 {
		paths = append(paths, l.changes[0].GetPath())
	}
	return paths
}

func (l *mergeLoop) reserveAndMerge(ctx context.Context) (*pb.CommitResponse, error) {
	if err := l.capture.WaitForFlush(ctx); err != nil {
		return nil, err
	}
	if err := l.checkNotSuperseded(ctx); err != nil {
		return nil, err
	}
	if err := l.checkChangesAreUncommitted(ctx); err != nil {
		return nil, err
	}
	var contendedFiles []changeset.Change
	for change := range l.changes.All() {
		path := change.After.Path
		isMergeable := change.After.Kind == manifest.File && max(change.Before.Size, change.After.Size) <= merge.MaxFileBytes
		if l.isContended[path] && isMergeable && !l.optional.MayYield(path) && change.Group == nil {
			contendedFiles = append(contendedFiles, change)
		}
	}
	if err := l.readSides(ctx, contendedFiles); err != nil {
		return nil, err
	}
	if len(l.gitGroups) > 0 && l.mergedGeneration == 0 {
		if err := l.checkMergeable(ctx); err != nil {
			return nil, err
		}
	}
	_ = failpoint.Inject(ctx, "commit.before-reservation") // A test only delays it.
	paths := append(l.listGitReservations(), l.listPaths()...)
	reservedCount := min(len(paths), MaxReservedPaths)
	head, err := l.readHead(ctx, paths[reservedCount:])
	if err != nil {
		return nil, err
	}
	request := l.newEntriesRequest(paths[:reservedCount])
	request.MaxInlineBytes = maxHeadInlineBytes
	kind, chainedAttemptCount := l.getReservationKind(), l.chainedAttemptCount
	reservation, entries, err := l.reservePaths(ctx, &pb.ReserveRequest{
		Read: request, Kind: kind, Append: l.findAppend(), HeldReservationId: l.record.GetReservationId(),
	}, contendedFiles)
	if err != nil {
		return nil, err
	}
	defer reservation.Release()
	if err := head.add(entries); err != nil {
		return nil, err
	}
	if err := l.addPendingAppends(ctx, head, paths[0], entries.GetPendingAppends()); err != nil {
		return nil, err
	}
	l.mergedGeneration = head.firstGeneration
	m, err := l.mergeWithHead(ctx, head)
	if err != nil {
		return nil, err
	}
	defer m.Close()
	// Storage checks a prediction only as part of a write, so every other outcome needs the real head.
	if _, isWritten := m.Entries[l.predictedPath]; l.predictedPath != "" && (!isWritten || len(m.Unresolved) > 0) {
		reservation.Release()
		l.chainedAttemptCount = maxChainedAttempts
		return l.reserveAndMerge(ctx)
	}
	if len(m.Unresolved) > 0 {
		reservation.Release()
		return nil, l.newUnresolvedError(ctx, m, head.lastGeneration, l.getMergeAdvice())
	}
	l.adoptGitMerge(m, head.lastGeneration)
	if err := l.repairMergedChunks(ctx, m); err != nil {
		return nil, err
	}
	p := l.newMergedProposal(m, head)
	if len(m.Entries) == 0 && len(l.times.touches) == 0 {
		reservation.Release()
		return l.finishUnchanged(ctx, p)
	}
	response, err := l.attempt(ctx, p, reservation.ID.Bytes())
	if kind == pb.ReservationKind_RESERVATION_KIND_SHORT_MERGE && apierror.HasCode(err, apierror.Busy) && !l.HasPending() && ctx.Err() == nil {
		l.chainedAttemptCount = chainedAttemptCount
		l.endReservation(reservation.ID.Bytes(), l.uploader.HasStage())
		return nil, errRevoked
	}
	return response, err
}

// readSides waits for the memory of the merges of files, and reads the mount's two contents of each.
func (l *mergeLoop) readSides(ctx context.Context, files []changeset.Change) error {
	if len(l.record.GetReservationId()) == 0 {
		if err := l.own.WaitForMemory(ctx, files); err != nil {
			return err
		}
	}
	for _, change := range files {
		if _, err := l.own.ReadSides(ctx, change); err != nil && !apierror.HasCode(err, apierror.NotFound) {
			return err
		}
	}
	return nil
}

// reservePaths is Reserve, but holds no budget during a long wait. It then repeats readSides for files.
func (l *mergeLoop) reservePaths(
	ctx context.Context, request *pb.ReserveRequest, files []changeset.Change,
) (reservation *Reservation, entries *pb.ReadEntriesResponse, err error) {
	isReleased := releaseDuringLongWait(l.own.ReleaseQueuedMemory, func() {
		l.charge.waitForWriters(func() { reservation, entries, err = l.Reserve(ctx, request) })
	})
	if err == nil && isReleased {
		if err = l.readSides(ctx, files); err != nil {
			reservation.Release()
		}
	}
	return reservation, entries, err
}

// getReservationKind calls a merge short if its work during the reservation is small, whatever the head contains.
func (l *mergeLoop) getReservationKind() pb.ReservationKind {
	if l.needsTree || len(l.changes) > maxChainedChanges {
		return pb.ReservationKind_RESERVATION_KIND_UNSPECIFIED
	}
	var byteCount int64
	for change := range l.changes.All() {
		byteCount += change.After.Size
	}
	if byteCount > maxShortMergeBytes {
		return pb.ReservationKind_RESERVATION_KIND_UNSPECIFIED
	}
	return pb.ReservationKind_RESERVATION_KIND_SHORT_MERGE
}

func (l *mergeLoop) isStale(head *headReading, path string) bool {
	entry, ok := head.entries[path]
	return ok && (entry.changedGeneration > l.getBaseGeneration(path) || l.saved[path].diverged)
}

func (l *mergeLoop) mergeWithHead(ctx context.Context, head *headReading) (*merge.Merger, error) {
	// Without the whole head, the paths that were not read are taken to be unchanged. Storage checks that.
	tree := l.savedTree
	for change := range l.changes.All() {
		// Upstream may have moved any file onto a deleted output.
		if path := change.After.Path; !change.After.Exists() && l.isStale(head, path) {
			l.needsTree = l.needsTree || l.outputs.IsRegenerable(change.Before)
		}
	}
	if l.capture.Selection != nil {
		for before, after := range manifest.Diff(l.savedTree, l.capture.Tree) {
			// A merged file may be a move whose source is not selected.
			l.needsTree = l.needsTree || before.Kind == manifest.File && after.Kind != manifest.File && !changeset.IsSelected(l.capture, after.Path) &&
				!l.outputs.IsRegenerable(before)
		}
	}
	if l.needsTree {
		upstream, err := l.readChanges(ctx, &pb.ReadManifestRequest{
			MinIndex: head.index, WorkspaceId: l.workspaceID.Bytes(), FromGeneration: l.record.GetGeneration(), ToGeneration: uint64(head.lastGeneration),
		})
		if err != nil {
			return nil, markHeadMoved(err)
		}
		tree = l.base.Tree().Apply(slices.Concat(upstream...))
	}
	entries := make([]manifest.Entry, 0, len(head.entries))
	for _, path := range sortKeys(head.entries) {
		// A complete tree stays that of one generation. Storage refuses a write that relies on an outdated entry.
		if !l.needsTree || head.entries[path].readGeneration == head.lastGeneration {
			entries = append(entries, head.entries[path].entry)
		}
	}
	tree = tree.Apply(entries)
	if err := l.repairChunks(ctx, l.listLocalFiles(l.capture), l.capture.ReadChunk, tree.All()); err != nil {
		return nil, err
	}
	m := l.own.NewMerger(l.request.GetMerge(), tree, func(ctx context.Context, entry manifest.Entry) ([]byte, error) {
		content, err := l.readStored(ctx, entry, head.index, head.chunks)
		return content, markHeadMoved(err)
	})
	m.YieldsOutputs = l.optional.SavesCacheFiles
	// The head does not show a deletion in a private checkout, so none conflicts with upstream's.
	isPrivateTarget := map[string]bool{}
	for _, move := range l.moves {
		if l.private.Reasons[move.Source] == changeset.ReasonPrivateCheckout && l.outputs.IsSource(l.capture.Tree.Get(move.Target)) {
			isPrivateTarget[move.Target] = true
		}
	}
	for change := range l.changes.All() {
		switch path := change.After.Path; {
		case l.isGitChange(change):
		case l.optional.Contains(path):
			// Another commit came first, so storage would omit it.
			m.Skipped = append(m.Skipped, &pb.SkippedPath{Path: []byte(path), Reason: reasonStaleRegenerable})
		case l.proposal != nil && l.proposal.hasUnknownAncestor[path] && !l.optional.IsDisplaceable(path) && change.After.Exists():
			m.Unresolved[path] = "an earlier merge may have omitted this output, so its common ancestor is unknown"
		case !l.isStale(head, path):
			m.Entries[path] = change.After
		case isPrivateTarget[path] && !change.Before.Exists() && tree.Get(path).Exists() && !tree.Get(path).HasSameContent(change.After):
			m.Unresolved[path] = "both sides created it, and may have moved the same tracked file there on their private branches"
		default:
			if err := m.MergeChange(ctx, change); err != nil {
				return nil, err
			}
		}
	}
	if err := l.mergeGitGroups(ctx, m, head); err != nil {
		return nil, err
	}
	return m, m.Finish(ctx)
}

// markHeadMoved converts the error of reading a head, which no pin protects once a newer one exists.
func markHeadMoved(err error) error {
	if apierror.HasCode(err, apierror.NotFound) {
		return apierror.New(apierror.Unavailable, "the generation to merge with was collected while it was read: %w", err)
	}
	return err
}

func (l *mergeLoop) newMergedProposal(m *merge.Merger, head *headReading) *proposal {
	writes := convertAll(slices.Values(m.ListEntries()), func(entry manifest.Entry) upload.Write {
		w := upload.Write{Entry: entry, BaseGeneration: l.getBaseGeneration(entry.Path)}
		change, isChanged := l.changes.Find(entry.Path)
		if w.ParentBaseGeneration = l.getParentBase(change); !isChanged || l.isStale(head, entry.Path) || l.isGitChange(change) {
			w.BaseGeneration, w.Replaced = cmp.Or(head.entries[entry.Path].readGeneration, head.lastGeneration), m.Head.Get(entry.Path)
			w.ExpectsReplaced = entry.Path == l.predictedPath
		}
		return w
	})
	// An output that yields stays unsaved, and is optional from then on. The deletion of one never is, so it counts as merged.
	isOmitted := map[string]bool{}
	for _, skipped := range m.Skipped {
		if path := string(skipped.GetPath()); l.optional.Contains(path) || l.optional.MayYield(path) && l.capture.Tree.Get(path).Exists() {
			isOmitted[path] = true
		}
	}
	merged := l.changes
	if len(isOmitted) > 0 {
		merged = slices.DeleteFunc(slices.Clone(merged), func(listed changeset.ListedChange) bool { return isOmitted[listed.GetPath()] })
	}
	savedPaths := convertAll(merged.All(), func(c changeset.Change) *pb.SavedPath {
		path := c.After.Path
		saved := &pb.SavedPath{Entry: c.After.ToProto()}
		// The precondition of a Git directory proves that the new generation has the entries that were left as they are.
		_, isConfirmed := m.Entries[path]
		if isConfirmed = isConfirmed || l.isGitChange(c) && len(m.Entries) > 0; !isConfirmed || !m.GetResult(path).HasSameContent(c.After) {
			saved.Diverged, saved.BaseGeneration, saved.Content = true, uint64(l.saved[path].baseGeneration), l.own.Sides[path].Ours
		}
		return saved
	})
	return &proposal{writes: writes, savedPaths: savedPaths, skipped: m.Skipped, read: m.ReadChunk, omitsOutputs: len(isOmitted) > 0, isMerged: true}
}
