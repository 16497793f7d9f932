package writeback

import (
	"cmp"
	"context"
	"math"
	"slices"
	"strings"

	"github.com/quillfern/snapws/internal/access"
	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/cluster/storageclient"
	"github.com/quillfern/snapws/internal/executor/changeset"
	"github.com/quillfern/snapws/internal/executor/snapshot"
	"github.com/quillfern/snapws/internal/executor/upload"
	"github.com/quillfern/snapws/internal/format"
	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/proto/pb"
	"github.com/quillfern/snapws/proto/pb/pbconnect"
)

// Import creates a workspace. create lacks the ID and the payload. With a nil captureContent the workspace is empty.
// source identifies the origin of the content, which a repeat with the same requestKey must share.
func (w *Writer) Import(ctx context.Context, create *pb.CreateWorkspace, requestKey, source string, captureContent CaptureFunc) (*pb.CreateResponse, error) {
	create.Source = &pb.CreationSource{}
	command := newCreateCommand(create, requestKey, createDescription)
	command.RequestArguments = digestArguments("source " + source)
	var response *pb.CreateResponse
	submit := func() (isPending bool, _ error) {
		result, err := w.storage.Submit(ctx, command)
		response = NewCreateResponse(result)
		return false, err
	}
	if captureContent == nil {
		err := w.publishTree(ctx, create, manifest.Tree{}, nil, nil, submit)
		return response, err
	}
	if response, err := w.checkNewWorkspace(ctx, command); response != nil || err != nil {
		return response, err
	}
	capture, err := captureContent(ctx)
	if err != nil {
		return nil, err
	}
	defer capture.Close()
	tree, locks, err := RemoveLockFiles(ctx, capture)
	if err != nil {
		return nil, err
	}
	skipped := ListUnimportedPaths(capture, locks)
	create.SkippedReport = newSkippedReport(requestKey, skipped, noSavedPaths)
	if err := w.publishTree(ctx, create, tree, capture.ReadChunk, nil, submit); err != nil {
		return nil, err
	}
	response.Skipped = skipped
	return response, nil
}

// ListUnimportedPaths returns what an import of capture leaves out. locks comes from RemoveLockFiles.
func ListUnimportedPaths(capture *snapshot.Capture, locks []*pb.SkippedPath) []*pb.SkippedPath {
	return append(listSkipped(capture), locks...)
}

// CommitToFork saves the content of the mount as a new workspace. It needs no pin, so it works after the lease expired.
func (l *CommitState) CommitToFork(ctx context.Context, request *pb.CommitRequest, captureMount CaptureFunc) (response *pb.CommitResponse, _ error) {
	err := l.cells.RouteWriter(ctx, request.GetToFork(), true, func(target *Writer) (err error) {
		response, err = l.commitToForkIn(ctx, target, request, captureMount)
		return err
	})
	return response, err
}

// commitToForkIn takes the Writer of the fork's cell.
func (l *CommitState) commitToForkIn(ctx context.Context, target *Writer, request *pb.CommitRequest, captureMount CaptureFunc) (*pb.CommitResponse, error) {
	create := &pb.CreateWorkspace{Name: request.GetToFork(), Author: request.GetAuthor(), Message: request.GetMessage(), Rules: l.record.GetWorkspace().GetRules()}
	create.Subject = access.GetSubject(ctx)
	source := l.record.GetWorkspace()
	create.Source = &pb.CreationSource{WorkspaceId: source.GetId(), Generation: l.record.GetGeneration(), Name: source.GetName(), RootId: source.GetRootId()}
	create.Source.MinUploadIndex = l.record.GetMinUploadIndex()
	command := newCreateCommand(create, request.GetRequestKey(), describeCommitToFork(l.record.GetWorkspace().GetName()))
	if earlier, err := target.checkNewWorkspace(ctx, command); err != nil {
		return nil, err
	} else if earlier != nil {
		return &pb.CommitResponse{
			Workspace: earlier.GetWorkspace(), Generation: earlier.GetGeneration(), GenerationId: earlier.GetGenerationId(), Changed: true, Attempts: 1, Replayed: true,
			Skipped: earlier.GetSkipped(),
		}, nil
	}
	capture, err := captureMount(ctx)
	if err != nil {
		return nil, err
	}
	defer capture.Close()
	if l.base == nil {
		return l.publishWithoutBase(ctx, target, command, capture)
	}
	changes, skipped, err := l.findSavableChanges(ctx, capture)
	if err != nil {
		return nil, err
	}
	c := &commit{CommitState: l, request: request, capture: capture, changes: changes, skipped: skipped}
	if err := cmp.Or(l.checkBase(changes), c.checkMoves(ctx)); err != nil {
		return nil, err
	}
	// The fork gets a store that was only read as the mount has it, because its saved version may have been collected.
	skipped = slices.DeleteFunc(skipped, func(path *pb.SkippedPath) bool { return strings.HasPrefix(path.GetReason(), readerReasonPrefix) })
	tree := removeSkippedPaths(capture.Tree, skipped[len(capture.Skipped):])
	create.SkippedReport = newSkippedReport(request.GetRequestKey(), skipped, noSavedPaths)
	var response *pb.CommitResponse
	read := l.explainCollected(capture.ReadChunk)
	submit := func() (isPending bool, err error) {
		response, err = l.submitFork(ctx, command, skipped, l.computeChangesDigest(capture))
		return l.HasPending(), err
	}
	if target != l.Writer {
		if err = l.prepareRemoteFork(ctx, target, create); err == nil {
			err = target.publishTree(ctx, create, tree, read, nil, submit)
		}
		return response, err
	}
	if hasParent, err := l.publishDifference(ctx, create, tree, read, submit); hasParent {
		return response, err
	}
	err = l.publishTree(ctx, create, tree, read, l.newPackSharing(tree), submit)
	return response, err
}

// prepareRemoteFork completes the source of a fork in the cell of target. It tells the mount's cell, which may have uploads of the same content.
func (l *CommitState) prepareRemoteFork(ctx context.Context, target *Writer, create *pb.CreateWorkspace) error {
	source := create.GetSource()
	if l.storage.GetFenceIndex() > 0 {
		source.Generation = 1 // The mount's number may be that of a lost generation.
	}
	isActive, err := l.storage.QueryActive(ctx, format.StateVersion5)
	if isActive {
		parent := &pb.Parent{WorkspaceId: source.GetWorkspaceId(), Generation: math.MaxUint64, HasUploads: true, MinUploadIndex: source.GetMinUploadIndex()}
		fork := &pb.Ancestor{WorkspaceId: target.NewWorkspaceID().Bytes(), Record: &pb.AncestryRecord{Name: create.GetName(), Parents: []*pb.Parent{parent}}}
		_, err = l.storage.Submit(ctx, &pb.Command{Operation: &pb.Command_RecordRemoteFork{RecordRemoteFork: fork}})
	}
	if err != nil {
		return storageclient.MarkUnapplied(err)
	}
	return l.addAncestors(ctx, source)
}

// publishWithoutBase ends commitToForkIn for a mount whose base is lost. The fork gets all of capture but its excluded paths.
func (l *CommitState) publishWithoutBase(
	ctx context.Context, target *Writer, command *pb.Command, capture *snapshot.Capture,
) (response *pb.CommitResponse, _ error) {
	create := command.GetCreateWorkspace()
	if target != l.Writer {
		if err := l.prepareRemoteFork(ctx, target, create); err != nil {
			return nil, err
		}
	}
	_, skipped := l.removeExcluded(capture, changeset.ListContentChanges(manifest.Tree{}, capture.Tree))
	tree := removeSkippedPaths(capture.Tree, skipped)
	skipped = append(listSkipped(capture), skipped...)
	create.SkippedReport = newSkippedReport(command.GetRequestKey(), skipped, noSavedPaths)
	err := target.publishTree(ctx, create, tree, capture.ReadChunk, nil, func() (isPending bool, err error) {
		response, err = l.submitFork(ctx, command, skipped, nil)
		return l.HasPending(), err
	})
	return response, err
}

func removeSkippedPaths(tree manifest.Tree, skipped []*pb.SkippedPath) manifest.Tree {
	var removals []manifest.Entry
	for _, path := range skipped {
		removals = append(removals, manifest.Entry{Path: string(path.GetPath())})
	}
	return tree.Apply(removals)
}

// publishDifference is publishTree for a workspace that inherits the mount's base, and sends only what differs from it.
// It does nothing and reports false if storage no longer has that generation, or the mount predates format version 2.
func (l *CommitState) publishDifference(
	ctx context.Context, create *pb.CreateWorkspace, tree manifest.Tree, read snapshot.ChunkReader, submit func() (isPending bool, _ error),
) (hasParent bool, err error) {
	if len(l.record.GetKeyedDigest()) == 0 {
		return false, nil
	}
	if err := manifest.ValidateTotals(int64(tree.Len()), tree.TotalBytes()); err != nil {
		return true, err
	}
	generation, sharing := manifest.Generation(l.record.GetGeneration()), l.newCommittedSharing()
	writes := func(yield func(upload.Write) bool) {
		for _, entry := range manifest.Diff(l.base.Tree(), tree) {
			if !yield(upload.Write{Entry: entry}) {
				return
			}
		}
	}
	var changeCount int
	for range writes {
		changeCount++
	}
	releaseMemory, err := waitForCommitMemory(ctx, create.GetName(), changeCount)
	if err != nil {
		return true, err
	}
	defer releaseMemory()
	_, err = retryExpired(func() (isPending bool, err error) {
		u := l.uploads.NewUploader(l.NewWorkspaceID(), nil)
		u.Owner = l.workspaceID.Bytes()
		u.Sharing, sharing = sharing, nil
		u.Parent, create.WorkspaceId = l.record, u.WorkspaceID.Bytes()
		rootID, _ := id.FromBytes[id.Workspace](l.record.GetWorkspace().GetRootId()) // It is zero unless the parent is a fork.
		l.RecordCachedName(&pb.WorkspaceInfo{Name: create.GetName(), Id: create.WorkspaceId, RootId: cmp.Or(rootID, l.workspaceID).Bytes()})
		for before, after := range manifest.Diff(l.base.Tree(), tree) {
			u.AddSource(generation, before)
			u.ExpectedBytes += after.Size
		}
		create.Payload, err = u.BuildPayload(ctx, writes, read)
		if hasParent = !apierror.HasCode(err, apierror.NotFound); err == nil {
			isPending, err = submit()
		}
		if !isPending {
			u.ReleaseStage()
		}
		return isPending, err
	})
	return hasParent, err
}

// checkNewWorkspace avoids an upload that storage would refuse or ignore. It returns the first result of the command's key, if there is one.
func (w *Writer) checkNewWorkspace(ctx context.Context, command *pb.Command) (*pb.CreateResponse, error) {
	create := command.GetCreateWorkspace()
	existing, err := Read(ctx, w, pbconnect.StorageServiceClient.GetWorkspace, &pb.GetWorkspaceRequest{Workspace: create.GetName()})
	if err != nil && !apierror.HasCode(err, apierror.NotFound) {
		return nil, err
	}
	if command.GetRequestKey() != "" {
		result, err := w.lookUpRequest(ctx, command)
		if err != nil {
			return nil, err
		} else if result != nil {
			response := NewCreateResponse(result)
			if !create.GetIsFork() { // A fork leaves nothing out.
				response.Skipped = listRecordedSkipped(result)
			}
			return response, nil
		}
	}
	if existing == nil || existing.GetDeleted() {
		return nil, nil
	}
	return nil, apierror.New(apierror.AlreadyExists, "workspace %q already exists", create.GetName())
}

// publishTree uploads tree, completes create with it, and calls submit, which reports whether a pending commit still needs the upload.
// It uses sharing, which may be nil, only for its first attempt.
func (w *Writer) publishTree(
	ctx context.Context, create *pb.CreateWorkspace, tree manifest.Tree,
	read snapshot.ChunkReader, sharing *upload.Sharing, submit func() (isPending bool, _ error),
) error {
	if err := manifest.ValidateTotals(int64(tree.Len()), tree.TotalBytes()); err != nil {
		return err
	}
	releaseMemory, err := waitForCommitMemory(ctx, create.GetName(), tree.Len())
	if err != nil {
		return err
	}
	defer releaseMemory()
	writes := convertAll(tree.All(), func(entry manifest.Entry) upload.Write { return upload.Write{Entry: entry} })
	_, err = retryExpired(func() (isPending bool, err error) {
		u := w.uploads.NewUploader(w.NewWorkspaceID(), nil)
		if u.Owner = []byte(create.GetName()); len(create.GetSource().GetWorkspaceId()) > 0 {
			u.Owner, u.Source = nil, create.GetSource() // A purge of the source or of the name must cancel the uploads.
		}
		w.RecordCachedName(&pb.WorkspaceInfo{Name: create.GetName(), Id: u.WorkspaceID.Bytes()})
		u.Sharing, sharing = sharing, nil
		create.WorkspaceId, u.ExpectedBytes = u.WorkspaceID.Bytes(), tree.TotalBytes()
		if create.Payload, err = u.BuildPayload(ctx, writes, read); err == nil {
			isPending, err = submit()
		}
		if !isPending {
			u.ReleaseStage()
		}
		return isPending, err
	})
	return err
}

// NewCreateResponse converts the result of a command that creates a workspace.
func NewCreateResponse(result *pb.Result) *pb.CreateResponse {
	return &pb.CreateResponse{
		Workspace: result.GetWorkspace().GetName(), Generation: result.GetGeneration().GetGeneration(), Replayed: result.GetReplayed(),
		GenerationId: ComputeGenerationID(result.GetGeneration()), ExpiresNs: result.GetWorkspace().GetExpiresNs(),
	}
}
