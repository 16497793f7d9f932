package writeback

import (
	"context"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/executor/snapshot"
	"github.com/quillfern/snapws/internal/id"
	"github.com/quillfern/snapws/internal/manifest"
	"github.com/quillfern/snapws/proto/pb"
	"github.com/quillfern/snapws/proto/pb/pbconnect"
)

// Import creates a workspace. create lacks the ID and the payload. With a nil captureContent the workspace is empty.
func (w *Writer) Import(ctx context.Context, create *pb.CreateWorkspace, requestKey string, captureContent CaptureFunc) (*pb.CreateResponse, error) {
	if captureContent == nil {
		return w.publishTree(ctx, create, requestKey, manifest.Tree{}, nil, nil)
	}
	if response, err := w.checkNewWorkspace(ctx, create, requestKey); response != nil || err != nil {
		return response, err
	}
	capture, err := captureContent(ctx)
	if err != nil {
		return nil, err
	}
	defer capture.Close()
	response, err := w.publishTree(ctx, create, requestKey, capture.Tree, capture.ReadChunk, nil)
	if err != nil {
		return nil, err
	}
	response.Skipped = listSkipped(capture)
	return response, nil
}

// CommitToFork saves the content of the mount as a new workspace. It needs no pin, so it works after the lease expired.
func (l *Ledger) CommitToFork(ctx context.Context, request *pb.CommitRequest, captureMount CaptureFunc) (*pb.CommitResponse, error) {
	create := &pb.CreateWorkspace{Name: request.GetToFork(), Author: request.GetAuthor(), Message: request.GetMessage(), Rules: l.record.GetWorkspace().GetRules()}
	if earlier, err := l.checkNewWorkspace(ctx, create, request.GetRequestKey()); err != nil {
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
	var excluded []manifest.Entry
	for _, path := range skipped[len(capture.Skipped):] {
		excluded = append(excluded, manifest.Entry{Path: string(path.GetPath())})
	}
	tree := capture.Tree.Apply(excluded)
	created, err := l.publishTree(ctx, create, request.GetRequestKey(), tree, capture.ReadChunk, l.newPackSharing(tree))
	if err != nil {
		return nil, err
	}
	return &pb.CommitResponse{Workspace: created.GetWorkspace(), Generation: created.GetGeneration(), Changed: true, Attempts: 1, Skipped: skipped}, nil
}

// checkNewWorkspace avoids an upload that storage would refuse or ignore. It returns the first result of requestKey, if there is one.
func (w *Writer) checkNewWorkspace(ctx context.Context, create *pb.CreateWorkspace, requestKey string) (*pb.CreateResponse, error) {
	existing, err := Read(ctx, w, pbconnect.StorageServiceClient.GetWorkspace, &pb.GetWorkspaceRequest{Workspace: create.GetName()})
	if apierror.HasCode(err, apierror.NotFound) || err == nil && existing.GetDeleted() {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	if requestKey != "" {
		result, err := w.lookUpRequest(ctx, &pb.Command{RequestKey: requestKey, Operation: &pb.Command_CreateWorkspace{CreateWorkspace: create}})
		if err != nil {
			return nil, err
		} else if result != nil {
			return NewCreateResponse(result), nil
		}
	}
	return nil, apierror.New(apierror.AlreadyExists, "workspace %q already exists", create.GetName())
}

// publishTree uses sharing, which may be nil, only for its first attempt.
func (w *Writer) publishTree(ctx context.Context, create *pb.CreateWorkspace, requestKey string, tree manifest.Tree, read snapshot.ChunkReader, sharing *packSharing) (*pb.CreateResponse, error) {
	if err := manifest.ValidateTotals(int64(tree.Len()), tree.TotalBytes()); err != nil {
		return nil, err
	}
	writes := convertAll(tree.All(), func(entry manifest.Entry) write { return write{entry: entry} })
	return retryExpired(func() (*pb.CreateResponse, error) {
		u := w.newUploader(id.New[id.Workspace](), nil)
		defer u.releaseStage()
		u.sharing, sharing = sharing, nil
		var err error
		create.WorkspaceId, u.expectedBytes = u.workspaceID.Bytes(), tree.TotalBytes()
		if create.Payload, err = u.buildPayload(ctx, writes, read); err != nil {
			return nil, err
		}
		result, err := w.storage.Submit(ctx, &pb.Command{RequestKey: requestKey, Operation: &pb.Command_CreateWorkspace{CreateWorkspace: create}})
		return NewCreateResponse(result), err
	})
}

// NewCreateResponse converts the result of a command that creates a workspace.
func NewCreateResponse(result *pb.Result) *pb.CreateResponse {
	return &pb.CreateResponse{Workspace: result.GetWorkspace().GetName(), Generation: result.GetGeneration().GetGeneration()}
}
