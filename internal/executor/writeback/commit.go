package writeback

import (
	"cmp"
	"context"
	"iter"
	"slices"
	"sync"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/cluster/storageclient"
	"github.com/quillfern/snapws/internal/executor/mountstore"
	"github.com/quillfern/snapws/internal/executor/pathrules"
	"github.com/quillfern/snapws/internal/executor/snapshot"
	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/proto/pb"
	"github.com/quillfern/snapws/proto/pb/pbconnect"
)

// CaptureFunc captures the content of a mount. The caller closes the capture.
type CaptureFunc func(context.Context) (*snapshot.Capture, error)

// commit is one call of Commit that has changes. It decides what to send, and package state decides whether that is accepted.
//
// Invariants:
//
//   - Every attempt derives from one capture. changes is its difference from savedTree, without what is skipped or not selected.
//   - Each write names a base: the last generation in which storage had the mount's version of the path, or else the one that a merge read.
//     Storage refuses it if the path changed later, so no decision of the executor can overwrite a change that it has not seen (P3).
//   - What must conflict beyond the written paths is a precondition, and every attempt has them all. A merge renews only those of Git directories.
//   - A refusal changes neither the mount nor savedTree (I6). After acceptance, savedTree has the captured entries, not the merged ones.
type commit struct {
	*CommitState
	request       *pb.CommitRequest
	capture       *snapshot.Capture
	changes       changeList
	skipped       []*pb.SkippedPath
	preconditions []*pb.Precondition
	times         timePlan
	uploader      *uploader
	attemptCount  uint32
	// scopes gives the reason for each precondition.
	scopes              map[scope]string
	replacedDirectories []string
	// gitGroups maps the changed groups that merge as Git directories to those. gitPreconditions are the preconditions that they alone cause.
	gitGroups        map[*pathrules.Group]string
	gitPreconditions []*pb.Precondition
}

// proposal is what one attempt writes, and what its acceptance saves.
type proposal struct {
	writes     iter.Seq[write]
	savedPaths iter.Seq[*pb.SavedPath]
	skipped    []*pb.SkippedPath
	read       snapshot.ChunkReader
}

// Commit saves the mount's changes as one generation. For a mount, only the ExecuteFunc of AnswerCommit calls it.
func (l *CommitState) Commit(ctx context.Context, request *pb.CommitRequest, captureMount CaptureFunc) (*pb.CommitResponse, error) {
	capture, err := captureMount(ctx)
	if err != nil {
		return nil, err
	}
	defer capture.Close()
	c := &commit{CommitState: l, request: request, capture: capture, uploader: l.newUploader(l.workspaceID, l.mountID.Bytes())}
	if c.changes, c.skipped, err = l.findSavableChanges(ctx, capture); err != nil {
		return nil, err
	}
	if err := c.checkRebasedPreconditions(ctx); err != nil {
		return nil, err
	}
	if err := c.resolveReplayedChanges(ctx); err != nil {
		return nil, err
	}
	c.gitGroups = c.findGitGroups()
	c.addDivergedParents()
	if err := c.planTimes(ctx); err != nil {
		return nil, err
	}
	if err := l.repairCapturedChunks(ctx, capture); err != nil {
		return nil, err
	}
	if len(c.changes) == 0 && len(c.times.touches) == 0 {
		return c.finishUnchanged(ctx, c.newVerbatimProposal())
	}
	// The copy backend cannot prevent the writes.
	if l.record.GetReadOnly() {
		return nil, apierror.New(apierror.PermissionDenied,
			"%q is a read-only mount, but %q has changed: save it with `snapws commit --to-fork NAME`, or unmount with --discard",
			l.record.GetDirectory(), c.changes[0].GetPath())
	}
	addPreconditions := func() error { return c.addPreconditions(ctx) }
	if err := c.runSteps(func() error { return l.checkBase(c.changes) }, addPreconditions, func() error { c.addSources(); return nil }); err != nil {
		return nil, err
	}
	if err := l.followRenamedChanges(ctx, capture, c.changes, capture.Selection == nil); err != nil {
		return nil, err
	}
	if err := l.recoverChangeSets(ctx, c.changes); err != nil {
		return nil, err
	}
	c.adoptEarlyUploads()
	defer func() {
		if !l.HasPending() {
			c.uploader.releaseStage()
		}
	}()
	var response *pb.CommitResponse
	if len(c.changes) == 0 {
		response, err = c.commitTimes(ctx)
	} else if !c.mayMerge() {
		response, err = c.attempt(ctx, c.newVerbatimProposal(), request.GetReservationId())
	} else {
		response, err = c.mergeOrReplay(ctx)
	}
	if apierror.HasCode(err, apierror.Conflict) {
		l.conflictGlobs.recordConflicts(l.workspaceID.Bytes(), apierror.From(err).Conflicts, c.scopes)
	}
	return response, l.explainRefusal(err)
}

// addDivergedParents writes again each skipped directory that gains an entry, because storage may not have it.
func (c *commit) addDivergedParents() {
	parents := map[string]bool{}
	for change := range c.changes.all() {
		for parent := range manifest.Ancestors(change.after.Path) {
			// The merge of a Git directory restores its directories itself.
			if !change.after.Exists() || !c.saved[parent].diverged || c.isGitChange(change) && change.group.Contains(parent) {
				break
			}
			if _, isChanged := c.changes.find(parent); !isChanged {
				parents[parent] = true
			}
		}
	}
	for parent := range parents {
		c.changes = append(c.changes, listedChange{Difference: manifest.NewAddition(c.capture.Tree.Get(parent))})
	}
	if len(parents) > 0 {
		slices.SortFunc(c.changes, func(a, b listedChange) int { return cmp.Compare(a.GetPath(), b.GetPath()) })
	}
}

// addSources finds the chunks that storage has already. The old content of the changed paths covers renames,
// mode changes and edits. Copies need a scan of the base, which is done only if it costs less than the upload.
func (c *commit) addSources() {
	const scannedEntriesPerChunk = 4096
	base := c.base.Tree()
	for change := range c.changes.all() {
		original := change.before
		if saved, ok := c.saved[original.Path]; ok {
			if !saved.diverged && saved.baseGeneration != 0 {
				c.uploader.addSource(saved.baseGeneration, change.before)
			}
			original = base.Get(original.Path)
		}
		c.uploader.addSource(c.getGeneration(), original)
	}
	if c.uploader.expectedBytes = c.countMissingBytes(nil); c.uploader.expectedBytes <= manifest.MaxInlineBytes ||
		int64(base.Len()) > c.uploader.expectedBytes/chunk.MaxSize*scannedEntriesPerChunk {
		return
	}
	isMissing := map[chunk.Hash]bool{}
	c.countMissingBytes(isMissing)
	for entry := range base.All() {
		if slices.ContainsFunc(entry.Chunks, func(hash chunk.Hash) bool { return isMissing[hash] }) {
			c.uploader.addSource(c.getGeneration(), entry)
		}
	}
	c.uploader.expectedBytes = c.countMissingBytes(nil)
}

// countMissingBytes returns the size of the changes' chunks that have no source, and adds them to isMissing unless that is nil.
func (c *commit) countMissingBytes(isMissing map[chunk.Hash]bool) (byteCount int64) {
	for change := range c.changes.all() {
		for _, ref := range change.after.AllChunks() {
			if _, hasSource := c.uploader.sources[ref.Hash]; hasSource {
				continue
			}
			if byteCount += int64(ref.Size); isMissing != nil {
				isMissing[ref.Hash] = true
			}
		}
	}
	return byteCount
}

func (c *commit) newVerbatimProposal() *proposal {
	return &proposal{
		writes: convertAll(c.changes.all(), func(change change) write {
			return write{entry: change.after, baseGeneration: c.getBaseGeneration(change.after.Path), replaced: c.findRebasedEntry(change.before)}
		}),
		savedPaths: convertAll(c.changes.all(), func(change change) *pb.SavedPath { return &pb.SavedPath{Entry: change.after.ToProto()} }),
		read:       c.capture.ReadChunk,
	}
}

// attempt has storage judge one delta.
func (c *commit) attempt(ctx context.Context, p *proposal, reservationID []byte) (*pb.CommitResponse, error) {
	response, err := retryExpired(func() (*pb.CommitResponse, error) {
		response, err := c.sendProposal(ctx, p, reservationID)
		if apierror.HasCode(err, apierror.UploadExpired) {
			clear(c.uploader.uploaded)
		}
		return response, err
	})
	if err == nil {
		commitAttempts.WithLabelValues("accepted").Inc()
		c.endReservation(reservationID, c.uploader.hasStage())
	} else if apierror.HasCode(err, apierror.Conflict) {
		commitAttempts.WithLabelValues("conflict").Inc()
		c.endReservation(reservationID, c.uploader.hasStage())
	}
	c.attemptCount++
	return response, err
}

func (c *commit) sendProposal(ctx context.Context, p *proposal, reservationID []byte) (*pb.CommitResponse, error) {
	p, err := c.addTimes(p)
	if err != nil {
		return nil, err
	}
	var payload *pb.Payload
	var pageBytes int
	pending, buildSavedTree := &pb.PendingCommit{IsTimeOnly: len(c.changes) == 0}, sync.OnceValue(c.buildSavedTree)
	if err := c.runSteps(
		func() (err error) { payload, err = c.uploader.buildPayload(ctx, p.writes, p.read); return err },
		func() (err error) {
			pageBytes, err = c.addPendingPaths(pending, c.addDirectoryIDs(p.savedPaths))
			return err
		},
		func() error { buildSavedTree(); return nil },
	); err != nil {
		return nil, err
	}
	command := c.storage.NewCommand()
	command.RequestKey, command.RequestArguments = c.request.GetRequestKey(), c.listRequestArguments(c.request)
	command.Operation = &pb.Command_Commit{Commit: &pb.Commit{
		MountId: c.mountID.Bytes(), WorkspaceId: c.workspaceID.Bytes(), Payload: payload, Preconditions: c.preconditions,
		Author: c.request.GetAuthor(), Message: c.request.GetMessage(), ReservationId: selectReservationID(payload, reservationID),
		OutputInputs: c.times.outputInputs, RemovedOutputs: c.times.removedOutputs, HeldReservationId: c.record.GetReservationId(),
		ChangeSetIds: c.listChangeSetIDs(c.changes), RebasedGeneration: c.GetRebased().GetGeneration(),
		Provisional: c.request.GetProvisional() || len(c.changes) == 0 || c.mayMerge(),
	}}
	response := c.newResponse(p)
	response.Changed, response.Attempts = true, c.attemptCount+1
	pending.Command, pending.Response = command, response
	return c.send(ctx, pending, pageBytes, buildSavedTree)
}

// runSteps runs steps that share only data which none of them writes, concurrently if the commit is large. It returns the first error in their order.
func (c *commit) runSteps(steps ...func() error) error {
	errs := make([]error, len(steps))
	var group sync.WaitGroup
	for index, step := range steps {
		if len(c.changes) > manifest.MaxBatchChanges {
			group.Go(func() { errs[index] = step() })
		} else if err := step(); err != nil {
			return err
		}
	}
	group.Wait()
	return cmp.Or(errs...)
}

// buildSavedTree returns savedTree with the changes applied, as an edit of the captured tree.
// The next capture derives from that too, so comparing the two will cost only what is new by then.
func (c *commit) buildSavedTree() manifest.Tree {
	var unsaved []manifest.Entry
	remaining := c.changes
	for before := range manifest.Diff(c.savedTree, c.capture.Tree) {
		for len(remaining) > 0 && remaining[0].GetPath() < before.Path {
			remaining = remaining[1:]
		}
		if len(remaining) == 0 || remaining[0].GetPath() != before.Path {
			unsaved = append(unsaved, before)
		}
	}
	return c.capture.Tree.Apply(unsaved)
}

func (c *commit) newResponse(p *proposal) *pb.CommitResponse {
	return &pb.CommitResponse{
		Workspace: c.record.GetWorkspace().GetName(), Generation: max(c.state.GetLastGeneration(), uint64(c.GetShownGeneration())),
		Attempts: c.attemptCount, Skipped: slices.Concat(c.skipped, p.skipped),
	}
}

// finishUnchanged ends a commit that has nothing to write.
func (c *commit) finishUnchanged(ctx context.Context, p *proposal) (*pb.CommitResponse, error) {
	key, response := c.request.GetRequestKey(), c.newResponse(p)
	if key != "" && !c.record.GetReadOnly() {
		if err := c.CheckNoLostCommit(ctx); err != nil { // A repeat would get the recorded success.
			return nil, err
		}
		earlier, err := c.claimRequestKey(ctx, c.request, response.GetGeneration())
		if err != nil {
			return nil, c.explainRefusal(err)
		} else if earlier != nil {
			return c.newReplayedResponse(earlier), nil
		}
	}
	if key == "" && len(c.changes) == 0 {
		return response, nil
	}
	savedPaths := slices.Collect(c.addDirectoryIDs(p.savedPaths))
	state := c.newState()
	state.Superseding = removeCoveredPaths(state.GetSuperseding(), func(path string) bool { _, isSaved := c.changes.find(path); return isSaved })
	return response, c.update(mountstore.Update{State: state, SavedPaths: savedPaths, RequestKey: key, Response: response}, mountstore.Synced)
}

// lookUpRequest returns the result that storage recorded under the command's request key, or nil. A refusal is an error.
func (w *Writer) lookUpRequest(ctx context.Context, command *pb.Command) (*pb.Result, error) {
	response, err := Read(ctx, w, pbconnect.StorageServiceClient.LookupRequest, &pb.LookupRequestRequest{Command: command})
	if err != nil {
		return nil, err
	}
	return response.GetResult(), apierror.FromProto(response.GetResult().GetError())
}

// Read calls a read method of any storage node.
func Read[Request, Response any](
	ctx context.Context, w *Writer, method func(pbconnect.StorageServiceClient, context.Context, Request) (Response, error), request Request,
) (Response, error) {
	return storageclient.Read(ctx, w.storage, func(ctx context.Context, client pbconnect.StorageServiceClient) (Response, error) {
		return method(client, ctx, request)
	})
}
