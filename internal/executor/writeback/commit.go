package writeback

import (
	"cmp"
	"context"
	"iter"
	"slices"
	"sync"

	"github.com/quillfern/snapws/internal/access"
	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/cluster/storageclient"
	"github.com/quillfern/snapws/internal/executor/changeset"
	"github.com/quillfern/snapws/internal/executor/pathrules"
	"github.com/quillfern/snapws/internal/executor/snapshot"
	"github.com/quillfern/snapws/internal/executor/upload"
	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/internal/platform/progress"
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
//   - Whatever leaves a change out, package disposition checks each attempt and each commit that has nothing to write.
//   - The capture's flush runs beside the upload. It has succeeded before an attempt is stored, a path is saved or reserved, or a refusal is returned.
//   - A refusal changes neither the mount nor savedTree (I6). After acceptance, savedTree has the captured entries, not the merged ones.
//     It never has an omitted one (omitted.go).
type commit struct {
	*CommitState
	request       *pb.CommitRequest
	capture       *snapshot.Capture
	changes       changeset.List
	skipped       []*pb.SkippedPath
	private       changeset.PrivateCheckouts
	moves         changeset.Moves
	preconditions []*pb.Precondition
	times         timePlan
	uploader      *upload.Uploader
	attemptCount  uint32
	optional      *changeset.OptionalChanges
	// unchangedTargets are the targets of moves that have their saved content.
	unchangedTargets []string
	// scopes gives the reason for each precondition.
	scopes              map[changeset.Scope]string
	replacedDirectories []string
	// gitGroups maps the changed groups that merge as Git directories to those. gitPreconditions are the preconditions that they alone cause.
	gitGroups        map[*pathrules.Group]string
	gitPreconditions []*pb.Precondition
	// readPreconditions are those of the last validation of reads.
	reads             changeset.TrackedReads
	readPreconditions []*pb.Precondition
	// hasCopyPrecondition is set by addCopyPrecondition.
	hasCopyPrecondition bool
}

// proposal is what one attempt writes, and what its acceptance saves.
type proposal struct {
	writes     iter.Seq[upload.Write]
	savedPaths iter.Seq[*pb.SavedPath]
	skipped    []*pb.SkippedPath
	read       snapshot.ChunkReader
	// omitsOutputs is pb.PendingCommit.OmitsOutputs.
	omitsOutputs bool
	isMerged     bool
}

// Commit saves the mount's changes as one generation. For a mount, only MountAccess.Execute calls it.
func (l *CommitState) Commit(ctx context.Context, request *pb.CommitRequest, captureMount CaptureFunc) (response *pb.CommitResponse, err error) {
	capture, err := captureMount(ctx)
	if err != nil {
		return nil, err
	}
	defer capture.Close()
	defer func() {
		// A lost write can be the cause of another error. Without a complete flush nothing was sent, so no outcome is hidden.
		if flushErr := capture.WaitForFlush(ctx); flushErr != nil && (err == nil || ctx.Err() == nil) {
			response, err = nil, flushErr
		}
	}()
	c := &commit{CommitState: l, request: request, capture: capture, uploader: l.uploads.NewUploader(l.workspaceID, l.mountID.Bytes())}
	if c.changes, c.skipped, c.private, err = l.findCommittedChanges(ctx, capture); err != nil {
		return nil, err
	}
	releaseMemory, err := c.chargeMemory(ctx)
	if err != nil {
		return nil, err
	}
	defer releaseMemory()
	if response, err = c.saveChanges(ctx); err != nil {
		response, err = c.resolveRejection(ctx, err)
	}
	if response.GetReplayed() && len(response.GetGenerationId()) == 0 { // The result of a commit without changes has only a number.
		response.GenerationId, _ = l.readGenerationID(ctx, response.GetGeneration()) // The result holds without it.
	}
	return response, err
}

// saveChanges plans and sends the commit. Its caller checks and explains each error.
func (c *commit) saveChanges(ctx context.Context) (response *pb.CommitResponse, err error) {
	l, request, capture := c.CommitState, c.request, c.capture
	if l.getReads != nil || len(request.GetRequireUnchanged()) > 0 {
		l.RecordLinks(capture)
	}
	if !request.GetAcceptStaleReads() {
		if c.reads, err = changeset.NewTrackedReads(l.readTrackedReads()); err != nil {
			return nil, err
		}
	}
	if err := c.checkForkIsComplete(); err != nil {
		return nil, err
	}
	if err := c.resolveReplayedChanges(ctx); err != nil {
		return nil, err
	}
	if err := c.checkGitChanges(ctx); err != nil {
		return nil, err
	}
	if err := c.checkMoves(ctx); err != nil {
		return nil, err
	}
	defer func() { c.clearMoves(response); c.storeOmittedDigest(response) }()
	c.recordMovedEntries()
	c.gitGroups = c.findGitGroups()
	c.optional = l.findOptionalChanges(capture, c.changes, c.moves)
	if err := cmp.Or(c.planTimes(ctx), l.outputs.GetError()); err != nil {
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
	checkCopies := c.addCopyPrecondition
	if capture.Selection != nil {
		checkCopies = l.checkNotSuperseded // Before version 4, storage would accept it unchecked, and the other changes could then be merged twice.
	}
	if err := checkCopies(ctx); err != nil && !apierror.HasCode(err, apierror.Superseded) { // Storage looks up the request key first.
		return nil, err
	}
	c.adoptEarlyUploads()
	defer func() {
		if !l.HasPending() {
			c.uploader.ReleaseStage()
		}
	}()
	if len(c.changes) == 0 {
		response, err = c.commitTimes(ctx)
	} else if !c.mayMerge() {
		response, err = c.attempt(ctx, c.newVerbatimProposal(), request.GetReservationId())
	} else {
		response, err = c.mergeUntilAccepted(ctx)
	}
	if err == nil && !response.GetReplayed() {
		c.addUnlistedTimes(ctx, response)
	} else if apierror.HasCode(err, apierror.Conflict) {
		l.conflictGlobs.recordConflicts(l.workspaceID.Bytes(), apierror.From(err).Conflicts, c.scopes)
	}
	return response, c.annotateMoveConflict(c.convertCopyConflict(err))
}

// addSources finds the chunks that storage has already. The old content of the changed paths covers renames,
// mode changes and edits. Copies need a scan of the base, which is done only if it costs less than the upload.
func (c *commit) addSources() {
	const scannedEntriesPerChunk = 4096
	base := c.base.Tree()
	for change := range c.changes.All() {
		original := change.Before
		if saved, ok := c.saved[original.Path]; ok {
			if !saved.diverged && saved.baseGeneration != 0 {
				c.uploader.AddSource(saved.baseGeneration, change.Before)
			}
			original = base.Get(original.Path)
		}
		c.uploader.AddSource(c.getGeneration(), original)
	}
	if c.uploader.ExpectedBytes = c.countMissingBytes(nil); c.uploader.ExpectedBytes <= manifest.MaxInlineBytes ||
		int64(base.Len()) > c.uploader.ExpectedBytes/chunk.MaxSize*scannedEntriesPerChunk {
		return
	}
	isMissing := map[chunk.Hash]bool{}
	c.countMissingBytes(isMissing)
	for entry := range base.All() {
		if slices.ContainsFunc(entry.Chunks, func(hash chunk.Hash) bool { return isMissing[hash] }) {
			c.uploader.AddSource(c.getGeneration(), entry)
		}
	}
	c.uploader.ExpectedBytes = c.countMissingBytes(nil)
}

// countMissingBytes returns the size of the changes' chunks that have no source, and adds them to isMissing unless that is nil.
func (c *commit) countMissingBytes(isMissing map[chunk.Hash]bool) (byteCount int64) {
	for change := range c.changes.All() {
		for _, ref := range change.After.AllChunks() {
			if c.uploader.HasSource(ref.Hash) {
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
		writes: convertAll(c.changes.All(), func(change changeset.Change) upload.Write {
			return upload.Write{
				Entry: change.After, BaseGeneration: c.getBaseGeneration(change.After.Path), Replaced: c.findRebasedEntry(change.Before),
				ParentBaseGeneration: c.getParentBase(change),
			}
		}),
		savedPaths: convertAll(c.changes.All(), func(change changeset.Change) *pb.SavedPath { return &pb.SavedPath{Entry: change.After.ToProto()} }),
		read:       c.capture.ReadChunk,
	}
}

func (c *commit) attemptOnce(ctx context.Context, p *proposal, reservationID []byte) (*pb.CommitResponse, error) {
	response, err := retryExpired(func() (*pb.CommitResponse, error) {
		response, err := c.sendProposal(ctx, p, reservationID)
		if apierror.HasCode(err, apierror.UploadExpired) {
			clear(c.uploader.Uploaded)
		}
		return response, err
	})
	if err == nil {
		commitAttempts.WithLabelValues("accepted").Inc()
		c.endReservation(reservationID, c.uploader.HasStage())
	} else if apierror.HasCode(err, apierror.Conflict) {
		commitAttempts.WithLabelValues("conflict").Inc()
		c.endReservation(reservationID, c.uploader.HasStage())
	}
	if !apierror.HasCode(err, apierror.Busy) { // Storage has not judged that one.
		c.attemptCount++
	}
	return response, err
}

func (c *commit) sendProposal(ctx context.Context, p *proposal, reservationID []byte) (*pb.CommitResponse, error) {
	p, err := c.addTimes(p)
	if err != nil {
		return nil, err
	}
	var payload *pb.Payload
	var pageBytes int
	pending, buildSavedTree := &pb.PendingCommit{IsTimeOnly: len(c.changes) == 0, IsWhole: c.capture.Selection == nil}, sync.OnceValue(c.buildSavedTree)
	if err := c.runSteps(
		func() error { return c.checkDispositions(p) },
		func() (err error) { payload, err = c.uploader.BuildPayload(ctx, p.writes, p.read); return err },
		func() (err error) {
			pageBytes, err = c.addPendingPaths(pending, c.addDirectoryIDs(p.savedPaths))
			return err
		},
		func() error { buildSavedTree(); return nil },
		func() error { pending.ChangesDigest = c.computeKeyedDigest(); return nil },
	); err != nil {
		return nil, err
	}
	progress.From(ctx).Enter(progress.PhasePersist)
	if err := c.capture.WaitForFlush(ctx); err != nil {
		return nil, err
	}
	command := c.storage.NewCommand()
	command.RequestKey, command.RequestArguments = c.request.GetRequestKey(), c.listRequestArguments(c.request)
	command.Operation = &pb.Command_Commit{Commit: &pb.Commit{
		MountId: c.mountID.Bytes(), WorkspaceId: c.workspaceID.Bytes(), Payload: payload, Preconditions: slices.Concat(c.preconditions, c.readPreconditions),
		Author: c.request.GetAuthor(), Message: c.request.GetMessage(), ReservationId: selectReservationID(payload, reservationID),
		OutputInputs: c.times.outputInputs, RemovedOutputs: c.times.removedOutputs, HeldReservationId: c.record.GetReservationId(),
		ChangeSetIds: c.GetCopyGroups().GetIds(), CopyEpoch: c.getCopyEpoch(), RebasedGeneration: c.GetRebased().GetGeneration(),
		Provisional: c.request.GetProvisional() || c.mayMerge() || len(c.readPreconditions) > 0 || c.hasCopyPrecondition,
		Subject:     access.GetSubject(ctx), ForkMerge: c.proposal.getForkMerge(), SkippedReport: c.newSkippedReport(p),
	}}
	if c.record.GetWorkspace().GetForkSource() != nil {
		command.GetCommit().TrackReads = slices.Concat(c.record.GetTrackedReads().GetGlobs(), c.reads.GetGlobs())
	}
	response := c.newResponse(p)
	response.Changed, response.Attempts = true, c.attemptCount+1
	pending.Command, pending.Response, pending.OmitsOutputs = command, response, p.omitsOutputs
	if c.proposal != nil && c.proposal.isDryRun {
		return c.judgeDryRun(ctx, pending)
	}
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

// buildSavedTree returns savedTree with the changes applied, as an edit of the captured tree, unless most differences stay unsaved.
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
		if len(unsaved) > len(c.changes) {
			saved := make([]manifest.Entry, len(c.changes))
			for index, change := range c.changes {
				saved[index] = c.capture.Tree.Get(change.GetPath())
			}
			return c.savedTree.Apply(saved)
		}
	}
	return c.capture.Tree.Apply(unsaved)
}

func (c *commit) newResponse(p *proposal) *pb.CommitResponse {
	return &pb.CommitResponse{
		Workspace: c.record.GetWorkspace().GetName(), Generation: c.getNewestGeneration(), GenerationId: c.getNewestGenerationID(),
		Attempts: c.attemptCount, Skipped: slices.Concat(c.skipped, p.skipped), Warnings: c.private.Warnings,
	}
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
