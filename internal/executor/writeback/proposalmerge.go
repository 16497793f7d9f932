package writeback

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"

	"google.golang.org/protobuf/proto"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/executor/changeset"
	"github.com/quillfern/snapws/internal/executor/commitfsm"
	"github.com/quillfern/snapws/internal/executor/snapshot"
	"github.com/quillfern/snapws/internal/executor/spool"
	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/internal/platform/progress"
	"github.com/quillfern/snapws/proto/pb"
	"github.com/quillfern/snapws/proto/pb/pbconnect"
)

// describeProposalMerge returns the request description of the merge of the proposal with this name.
// Storage compares no arguments with those of a request without changes, and the replay of a whole merge deletes the proposal.
func describeProposalMerge(name string, request *pb.CommitRequest) string {
	if len(request.GetPaths()) > 0 {
		return "merge of some paths of " + name
	}
	return "merge of " + name
}

// Merge commits the proposal as a mount with its changes would. It downloads the new chunks into files.
// Only a repeat with the request's key resolves an unknown outcome.
func (p *Proposal) Merge(ctx context.Context, merge *pb.MergeRequest, files *spool.Spool) (*pb.CommitResponse, error) {
	request := proto.CloneOf(merge.GetOptions())
	p.isDryRun, p.state.requestDescription = merge.GetDryRun(), describeProposalMerge(p.name, request)
	p.state.requestArguments = []string{"all paths"} // Storage does not compare a repeat with an empty list.
	if len(request.GetPaths()) > 0 {
		p.state.requestArguments = []string{fmt.Sprintf("paths %q", request.GetPaths())}
	}
	request, err := p.inheritOpenRequest(ctx, request)
	if err != nil {
		return nil, err
	}
	request = AddRunOptions(request, p.description)
	if err := p.checkFence(request); err != nil {
		return nil, err
	}
	if err := p.downloadChanges(ctx, request, files); err != nil {
		return nil, err
	}
	response, err := p.commitOnce(ctx, request)
	// Another copy can commit after the acceptance. Each repetition follows such a commit.
	for request.GetAcceptSuperseded() && apierror.HasCode(err, apierror.Superseded) {
		response, err = p.commitOnce(ctx, request)
	}
	if err == nil {
		err = p.markUnchangedFork(ctx, response)
	}
	if err != nil {
		return nil, p.explainError(err)
	}
	response.Skipped = removeNestedExclusions(response.GetSkipped())
	return response, nil
}

// inheritOpenRequest returns request with the options of the commit that the checkpoint's mount had not applied.
// With that commit's key, the work is saved once, by this merge or by a rerun.
func (p *Proposal) inheritOpenRequest(ctx context.Context, request *pb.CommitRequest) (*pb.CommitRequest, error) {
	if p.openRequest == nil || p.openRequest.GetToFork() != "" {
		return request, nil
	}
	l, key := p.state, p.openRequest.GetRequestKey()
	inherited, isSameRequest := commitfsm.InheritRequest(request, p.openRequest)
	if key == "" {
		return inherited, nil
	}
	first, err := l.lookUpRequest(ctx, newCommitLookup(l.workspaceID.Bytes(), key, commitDescription))
	switch {
	case first == nil && err != nil:
		return nil, err
	case first.GetError() != nil: // The key names a conflict or another operation, so no rerun can save the work with it.
		inherited.RequestKey = request.GetRequestKey()
		return inherited, nil
	case !isSameRequest:
		return nil, apierror.New(apierror.InvalidArgument, "%s is not merged: its mount had sent its changes with request ID %q, which a rerun may use; "+
			"merge it with that request ID and without --path, or resume it with `snapws mount --checkpoint`", p.name, key)
	case p.isDryRun && first == nil:
		inherited.RequestKey = ""
	}
	// The key's result must be valid for the repeat of the commit and for that of the merge, so it has no description.
	p.hasInheritedKey, l.requestDescription, l.requestArguments = true, "", nil
	return inherited, nil
}

func (p *Proposal) commitOnce(ctx context.Context, request *pb.CommitRequest) (*pb.CommitResponse, error) {
	l := p.state
	if request.GetAcceptSuperseded() {
		if err := l.AcceptSuperseded(ctx); err != nil {
			return nil, err
		}
	}
	capture, err := p.captureSelection(ctx, request)
	if err == nil && !request.GetAcceptSuperseded() { // Another copy may precede that merge.
		err = p.continuePartialMerges(ctx, capture)
	}
	if err != nil {
		return nil, err
	}
	return l.Commit(ctx, request, func(context.Context) (*snapshot.Capture, error) { return capture, nil })
}

// captureSelection is CapturePaths for a proposal.
func (p *Proposal) captureSelection(ctx context.Context, request *pb.CommitRequest) (capture *snapshot.Capture, err error) {
	capture = p.newCapture()
	p.state.RecordLinks(capture)
	capture.Included = changeset.NewOverrides(request)
	if selection := changeset.NewPathSelection(request.GetPaths()); len(request.GetPaths()) > 0 && !selection.Contains("") {
		capture.Selection = selection
		for isExtended := true; isExtended && err == nil; {
			isExtended, err = p.state.extendSelection(ctx, capture, selection)
		}
	}
	return capture, err
}

// downloadChanges fetches in one pass the chunks that the commit will probably read. readChunk fetches any other one by itself.
func (p *Proposal) downloadChanges(ctx context.Context, request *pb.CommitRequest, files *spool.Spool) error {
	changes, overrides := changeset.ListContentChanges(p.state.savedTree, p.tree), changeset.NewOverrides(request)
	isListed := map[chunk.Hash]bool{}
	for change := range changes.All() {
		for _, hash := range change.Before.Chunks {
			isListed[hash] = true
		}
	}
	var refs []chunk.Ref
	var byteCount int64
	outputs := p.state.newOutputs(ctx, p.newCapture(), p.state.rules)
	for change := range changes.All() {
		isOmitted := p.state.state.GetOmitsOutputs() && !overrides.Contains(change.After.Path) && outputs.IsRegenerableChange(change)
		if isOmitted || !change.Before.Exists() && isCoveredByExclude(p.state.rules, overrides, change.After.Path, false) {
			continue
		}
		for _, ref := range change.After.AllChunks() {
			if !isListed[ref.Hash] && p.isInHolder(ref.Hash) {
				isListed[ref.Hash], refs, byteCount = true, append(refs, ref), byteCount+int64(ref.Size)
			}
		}
	}
	progress.From(ctx).Begin("download", byteCount)
	var mutex sync.Mutex
	var spoolErr error
	// ReadChunks would wait for the busy of a token's limit to end, and count each repeated chunk again.
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	err := p.ReadChunks(ctx, refs, func(_ chunk.Hash, data []byte) error {
		mutex.Lock()
		defer mutex.Unlock()
		progress.From(ctx).Add(int64(len(data)))
		if spoolErr == nil {
			_, spoolErr = files.AddFile(manifest.Entry{}, bytes.NewReader(data))
		}
		if spoolErr != nil {
			cancel()
		}
		return spoolErr
	})
	p.downloaded = files
	return cmp.Or(spoolErr, err, files.Flush())
}

// judgeDryRun has storage judge the command of pending and write nothing. The response has the head at that moment.
func (l *CommitState) judgeDryRun(ctx context.Context, pending *pb.PendingCommit) (*pb.CommitResponse, error) {
	command, response := pending.GetCommand(), pending.GetResponse()
	command.GetCommit().IsDryRun = true
	proposed, err := l.storage.Propose(ctx, &pb.ProposeRequest{Command: command})
	result := proposed.GetResult()
	if err := cmp.Or(apierror.FromProto(result.GetError()), err); err != nil {
		return nil, err
	}
	applyResult(pending.GetSavedPaths(), result, response)
	response.Replayed = result.GetReplayed()
	response.Changed, response.Skipped = !result.GetOmissions().GetIsComplete(), slices.Concat(response.GetSkipped(), listYieldedTimes(result))
	response.Generation, response.GenerationId = result.GetGeneration().GetGeneration(), ComputeGenerationID(result.GetGeneration())
	return response, nil
}

// describeConflict is the message of newConflictError for a proposal.
func (p *Proposal) describeConflict(conflicts string, mayMergeFiles bool) string {
	message := fmt.Sprintf("other commits changed %q after generation %d, the base of %s:\n%s",
		p.state.record.GetWorkspace().GetName(), p.state.GetShownGeneration(), p.name, conflicts)
	if mayMergeFiles {
		message += "--merge text merges text files, and --merge union also keeps both sides' insertions.\n"
	}
	if p.forkMerge != nil {
		return message + "Otherwise commit the resolved content to a new fork, and merge that."
	}
	return message + "To choose a side, resume it with `snapws mount --checkpoint`, and use `snapws rebase`."
}

// explainError replaces the advice for a mount.
func (p *Proposal) explainError(err error) error {
	switch code := apierror.From(err).Code; code {
	case apierror.Superseded:
		return p.newFenceError(code)
	case apierror.BaseExpired:
		return apierror.New(apierror.Unavailable, "%s is not merged, because the pin of its base ended; repeat the merge", p.name)
	case apierror.OutcomeUnknown:
		if p.isDryRun {
			return apierror.New(apierror.Unavailable, "the result of the dry run of %s did not arrive in time", p.name)
		}
		return apierror.New(code, "%s may have been merged, and the result did not arrive in time; a repeat with the same request ID returns it", p.name)
	}
	return err
}

// ResolveMissingProposal ends a merge that failed with notFoundErr, because its checkpoint, its fork or a generation of that is gone.
// The first request with its key may have succeeded before that.
func (w *Writer) ResolveMissingProposal(ctx context.Context, merge *pb.MergeRequest, notFoundErr error) (*pb.CommitResponse, error) {
	key, name := merge.GetOptions().GetRequestKey(), "checkpoint "+merge.GetCheckpoint()
	if key == "" {
		return nil, notFoundErr
	} else if merge.GetFork() != "" {
		name = describeForkProposal(merge.GetFork())
	}
	workspace, err := Read(ctx, w, pbconnect.StorageServiceClient.GetWorkspace, &pb.GetWorkspaceRequest{Workspace: merge.GetWorkspace()})
	if err != nil {
		return nil, err
	}
	lookup := newCommitLookup(workspace.GetId(), key, describeProposalMerge(name, merge.GetOptions()))
	lookup.RequestArguments = digestPreconditions(merge.GetOptions().GetRequireUnchanged(), merge.GetOptions().GetRequireHead())
	result, err := w.lookUpRequest(ctx, lookup)
	if result == nil || err != nil {
		return nil, cmp.Or(err, notFoundErr)
	}
	return (&CommitState{record: &pb.LocalMount{Workspace: workspace}, isTransient: true}).newReplayedResponse(result), nil
}
