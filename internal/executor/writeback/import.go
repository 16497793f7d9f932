package writeback

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/executor/snapshot"
	"github.com/quillfern/snapws/internal/format"
	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/proto/pb"
	"github.com/quillfern/snapws/proto/pb/pbconnect"
)

// Import creates a workspace. create lacks the ID and the payload. With a nil captureContent the workspace is empty.
// source identifies the origin of the content, which a repeat with the same requestKey must share.
func (w *Writer) Import(ctx context.Context, create *pb.CreateWorkspace, requestKey, source string, captureContent CaptureFunc) (*pb.CreateResponse, error) {
	command := newCreateCommand(create, requestKey, createDescription)
	command.RequestArguments = digestArguments("source " + source)
	var response *pb.CreateResponse
	submit := func() (isPending bool, _ error) {
		result, err := w.storage.Submit(ctx, command)
		response = NewCreateResponse(result)
		return false, err
	}
	if captureContent == nil {
		err := w.publishTree(ctx, create, id.New[id.Workspace], manifest.Tree{}, nil, nil, submit)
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
	if err := w.publishTree(ctx, create, id.New[id.Workspace], tree, capture.ReadChunk, nil, submit); err != nil {
		return nil, err
	}
	response.Skipped = ListUnimportedPaths(capture, locks)
	return response, nil
}

// ListUnimportedPaths returns what an import of capture leaves out. locks comes from RemoveLockFiles.
func ListUnimportedPaths(capture *snapshot.Capture, locks []*pb.SkippedPath) []*pb.SkippedPath {
	return append(listSkipped(capture), locks...)
}

// CommitToFork saves the content of the mount as a new workspace. It needs no pin, so it works after the lease expired.
func (l *CommitState) CommitToFork(ctx context.Context, request *pb.CommitRequest, captureMount CaptureFunc) (*pb.CommitResponse, error) {
	create := &pb.CreateWorkspace{Name: request.GetToFork(), Author: request.GetAuthor(), Message: request.GetMessage(), Rules: l.record.GetWorkspace().GetRules()}
	command := newCreateCommand(create, request.GetRequestKey(), describeCommitToFork(l.record.GetWorkspace().GetName()))
	if earlier, err := l.checkNewWorkspace(ctx, command); err != nil {
		return nil, err
	} else if earlier != nil {
		return &pb.CommitResponse{Workspace: earlier.GetWorkspace(), Generation: earlier.GetGeneration(), Changed: true, Attempts: 1, Replayed: true}, nil
	}
	capture, err := captureMount(ctx)
	if err != nil {
		return nil, err
	}
	defer capture.Close()
	changes, skipped, err := l.findSavableChanges(ctx, capture)
	if err != nil {
		return nil, err
	}
	if err := l.checkBase(changes); err != nil {
		return nil, err
	}
	// The fork gets a store that was only read as the mount has it, because its saved version may have been collected.
	skipped = slices.DeleteFunc(skipped, func(path *pb.SkippedPath) bool { return strings.HasPrefix(path.GetReason(), readerReasonPrefix) })
	var excluded []manifest.Entry
	for _, path := range skipped[len(capture.Skipped):] {
		excluded = append(excluded, manifest.Entry{Path: string(path.GetPath())})
	}
	tree := capture.Tree.Apply(excluded)
	var response *pb.CommitResponse
	read := l.explainCollected(capture.ReadChunk)
	submit := func() (isPending bool, err error) {
		response, err = l.submitFork(ctx, command, skipped)
		return l.HasPending(), err
	}
	if hasParent, err := l.publishDifference(ctx, create, tree, read, submit); hasParent {
		return response, err
	}
	err = l.publishTree(ctx, create, l.newIDWithOrigin, tree, read, l.newPackSharing(tree), submit)
	return response, err
}

// newIDWithOrigin returns the ID for a fork that has content of the mount's workspace, and inherits none of it.
func (l *CommitState) newIDWithOrigin() id.Workspace {
	return id.NewWithOrigin(l.workspaceID, l.record.GetGeneration())
}

// publishDifference is publishTree for a workspace that inherits the mount's base, and sends only what differs from it.
// It does nothing and reports false if storage no longer has that generation, or the mount predates format version 2.
func (l *CommitState) publishDifference(
	ctx context.Context, create *pb.CreateWorkspace, tree manifest.Tree, read snapshot.ChunkReader, submit func() (isPending bool, _ error),
) (hasParent bool, err error) {
	if len(l.record.GetKeyedDigest()) == 0 || !l.storage.IsActive(format.StateVersion2) {
		return false, nil
	}
	if err := manifest.ValidateTotals(int64(tree.Len()), tree.TotalBytes()); err != nil {
		return true, err
	}
	generation, sharing := manifest.Generation(l.record.GetGeneration()), l.newCommittedSharing()
	writes := func(yield func(write) bool) {
		for _, entry := range manifest.Diff(l.base.Tree(), tree) {
			if !yield(write{entry: entry}) {
				return
			}
		}
	}
	newID := func() id.Workspace { return id.NewWithUploadSource(l.workspaceID) }
	if l.base.Tree().Len() == 0 && len(l.saved)+l.savedTree.Len() > 0 { // Storage records no empty parent, but the fork has what the mount committed.
		newID = l.newIDWithOrigin
	}
	_, err = retryExpired(func() (isPending bool, err error) {
		u := l.newUploader(newID(), nil)
		u.owner = l.workspaceID.Bytes()
		u.sharing, sharing = sharing, nil
		u.parent, create.WorkspaceId = l.record, u.workspaceID.Bytes()
		rootID, _ := id.FromBytes[id.Workspace](l.record.GetWorkspace().GetRootId()) // It is zero unless the parent is a fork.
		l.RecordCachedName(&pb.WorkspaceInfo{Name: create.GetName(), Id: create.WorkspaceId, RootId: cmp.Or(rootID, l.workspaceID).Bytes()})
		for before, after := range manifest.Diff(l.base.Tree(), tree) {
			u.addSource(generation, before)
			u.expectedBytes += after.Size
		}
		create.Payload, err = u.buildPayload(ctx, writes, read)
		if hasParent = !apierror.HasCode(err, apierror.NotFound); err == nil {
			isPending, err = submit()
		}
		if !isPending {
			u.releaseStage()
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
			return NewCreateResponse(result), nil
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
	ctx context.Context, create *pb.CreateWorkspace, newID func() id.Workspace,
	tree manifest.Tree, read snapshot.ChunkReader, sharing *packSharing, submit func() (isPending bool, _ error),
) error {
	if err := manifest.ValidateTotals(int64(tree.Len()), tree.TotalBytes()); err != nil {
		return err
	}
	writes := convertAll(tree.All(), func(entry manifest.Entry) write { return write{entry: entry} })
	_, err := retryExpired(func() (isPending bool, err error) {
		u := w.newUploader(newID(), nil)
		u.owner = []byte(create.GetName())
		w.RecordCachedName(&pb.WorkspaceInfo{Name: create.GetName(), Id: u.workspaceID.Bytes()})
		u.sharing, sharing = sharing, nil
		create.WorkspaceId, u.expectedBytes = u.workspaceID.Bytes(), tree.TotalBytes()
		if create.Payload, err = u.buildPayload(ctx, writes, read); err == nil {
			isPending, err = submit()
		}
		if !isPending {
			u.releaseStage()
		}
		return isPending, err
	})
	return err
}

// NewCreateResponse converts the result of a command that creates a workspace.
func NewCreateResponse(result *pb.Result) *pb.CreateResponse {
	return &pb.CreateResponse{Workspace: result.GetWorkspace().GetName(), Generation: result.GetGeneration().GetGeneration(), Replayed: result.GetReplayed()}
}
