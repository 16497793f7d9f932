package writeback

import (
	"context"
	"fmt"

	"github.com/quillfern/snapws/internal/executor/snapshot"
	"github.com/quillfern/snapws/internal/format"
	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/proto/pb"
	"github.com/quillfern/snapws/proto/pb/pbconnect"
)

// This file has what reaches from one cell into another: a fork, and a commit to a fork. Both copy their content.

// Cells has the Writers of a process.
type Cells interface {
	// GetWriter takes the index of a known cell.
	GetWriter(cell int) *Writer
	// RouteWriter passes call the Writer of the workspace with this name, which call creates if isNew is set. It may repeat the call.
	RouteWriter(ctx context.Context, name string, isNew bool, call func(*Writer) error) error
}

// JoinCells makes w the Writer of the cell with this index. It precedes every other call.
func (w *Writer) JoinCells(cell int, cells Cells) {
	w.cell, w.cells, w.disk = cell, cells, cells.GetWriter(0).disk
}

// NewWorkspaceID returns the ID for a new workspace or checkpoint of the cell.
func (w *Writer) NewWorkspaceID() id.Workspace { return id.NewWorkspace(w.cell) }

// getOwner returns the Writer of the cell that a known workspace's ID names.
func (w *Writer) getOwner(workspaceID []byte) *Writer {
	if cell := id.GetCell(workspaceID); cell != w.cell && len(workspaceID) > 0 {
		return w.cells.GetWriter(cell)
	}
	return w
}

// getAttemptWriter returns the Writer of the cell to which the pending commit goes.
func (l *CommitState) getAttemptWriter() *Writer {
	return l.getOwner(l.protocol.Attempt().GetCommand().GetCreateWorkspace().GetWorkspaceId())
}

// addAncestors completes the source of a workspace of another cell.
func (w *Writer) addAncestors(ctx context.Context, source *pb.CreationSource) error {
	response, err := Read(ctx, w, pbconnect.StorageServiceClient.ListAncestors, source)
	if err == nil {
		source.Ancestors = response.GetAncestors()
	}
	return err
}

// CheckNewFork precedes CopyFork. It returns the first result of requestKey, if there is one.
func (w *Writer) CheckNewFork(ctx context.Context, fork *pb.ForkWorkspace, requestKey string) (*pb.CreateResponse, error) {
	return w.checkNewWorkspace(ctx, newCreateCommand(&pb.CreateWorkspace{Name: fork.GetName(), IsFork: true}, requestKey, DescribeFork(fork)))
}

// CopyFork executes fork, whose source is pinned in another cell.
func (w *Writer) CopyFork(
	ctx context.Context, fork *pb.ForkWorkspace, requestKey string, pinned PinnedTree, read snapshot.ChunkReader,
) (response *pb.CreateResponse, _ error) {
	source, generation := pinned.Result.GetWorkspace(), pinned.Result.GetGeneration().GetGeneration()
	create := &pb.CreateWorkspace{
		Name: fork.GetName(), Author: fork.GetAuthor(), Subject: fork.GetSubject(), Message: fmt.Sprintf(format.ForkMessage, source.GetName(), generation),
		Rules: source.GetRules(), IsFork: true, ForkTtlNs: fork.GetTtlNs(),
		Source: &pb.CreationSource{WorkspaceId: source.GetId(), Generation: generation, Name: source.GetName(), RootId: source.GetRootId()},
	}
	create.Source.ClusterEpoch = pinned.Result.GetClusterEpoch()
	if err := w.getOwner(source.GetId()).addAncestors(ctx, create.Source); err != nil {
		return nil, err
	}
	command := newCreateCommand(create, requestKey, DescribeFork(fork))
	err := w.publishTree(ctx, create, pinned.Tree, read, nil, func() (isPending bool, _ error) {
		result, err := w.storage.Submit(ctx, command)
		response = NewCreateResponse(result)
		return false, err
	})
	return response, err
}
