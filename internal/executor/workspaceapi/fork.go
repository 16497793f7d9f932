package workspaceapi

import (
	"bytes"
	"cmp"
	"context"
	"sync"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/quillfern/snapws/internal/access"
	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/cluster/cellclient"
	"github.com/quillfern/snapws/internal/cluster/storageclient"
	"github.com/quillfern/snapws/internal/executor/snapshot"
	"github.com/quillfern/snapws/internal/executor/writeback"
	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/proto/pb"
)

// A fork into another cell reads its source in windows of copyWindowBytes, of which it retains copyWindowCount.
const (
	copyWindowBytes = 8 << 20
	copyWindowCount = 8
)

func (r *Router) Fork(ctx context.Context, request *pb.ForkRequest) (response *pb.CreateResponse, _ error) {
	nameErr := cmp.Or(manifest.ValidateName("workspace", request.GetSource()), manifest.ValidateName("workspace", request.GetWorkspace()))
	if err := cmp.Or(nameErr, ValidateTTL(request.GetTtlNs())); err != nil {
		return nil, err
	}
	if err := r.checkSourceBeforeAssignment(ctx, request); err != nil {
		return nil, storageclient.MarkUnapplied(err)
	}
	operands := []cellclient.Operand{{Name: request.GetSource()}, {Name: request.GetWorkspace(), IsNew: true}}
	err := r.cells.RouteAll(ctx, operands, func(cells []*cellclient.Cell) (err error) {
		source, target := r.GetService(cells[0].Index), r.GetService(cells[1].Index)
		fork := &pb.ForkWorkspace{
			TtlNs: request.GetTtlNs(), Source: request.GetSource(), Generation: request.GetGeneration(), Name: request.GetWorkspace(),
			WorkspaceId: target.writer.NewWorkspaceID().Bytes(), Author: r.getAuthor(ctx), Subject: access.GetSubject(ctx),
		}
		if source == target {
			response, err = target.forkInCell(ctx, fork, request.GetRequestKey())
		} else {
			response, err = target.copyFork(ctx, fork, request.GetRequestKey(), source)
		}
		return err
	})
	return response, err
}

// checkSourceBeforeAssignment prevents a permanent assignment for a fork of a missing workspace.
// A repeated request needs no source, and its namespace already has a cell.
func (r *Router) checkSourceBeforeAssignment(ctx context.Context, request *pb.ForkRequest) error {
	needsAssignment, err := r.cells.NeedsAssignment(ctx, request.GetWorkspace())
	if needsAssignment {
		_, err = r.GetWorkspace(ctx, request.GetSource())
	}
	return err
}

func (s *Service) forkInCell(ctx context.Context, fork *pb.ForkWorkspace, requestKey string) (*pb.CreateResponse, error) {
	result, err := s.storage.Submit(ctx, &pb.Command{
		RequestKey: requestKey, RequestDescription: writeback.DescribeFork(fork), Operation: &pb.Command_ForkWorkspace{ForkWorkspace: fork},
	})
	if apierror.HasCode(err, apierror.UploadExpired) {
		err = apierror.New(apierror.Unavailable, "the fork was interrupted: %w", err)
	}
	return writeback.NewCreateResponse(result), err
}

// copyFork pins the generation in the cell of source until the fork exists, so no purge there can miss it.
func (s *Service) copyFork(ctx context.Context, fork *pb.ForkWorkspace, requestKey string, source *Service) (*pb.CreateResponse, error) {
	if response, err := s.writer.CheckNewFork(ctx, fork, requestKey); response != nil || err != nil {
		return response, err
	}
	p, err := source.OpenPin(ctx, &pb.OpenMount{Workspace: fork.GetSource(), Generation: fork.GetGeneration()})
	if err != nil {
		return nil, err
	}
	defer p.Close()
	tree, err := s.manifests.ReadTree(ctx, p.Request)
	if err != nil {
		return nil, err
	}
	return s.writer.CopyFork(ctx, fork, requestKey, writeback.PinnedTree{MountID: p.MountID, Result: p.Result, Tree: tree}, newWindowReader(ctx, p, tree))
}

// newWindowReader returns a reader of tree's chunks that is fastest in path order. It bypasses the cache, so any size fits.
func newWindowReader(ctx context.Context, p *Pin, tree manifest.Tree) snapshot.ChunkReader {
	windows, windowIndexes, byteCount := [][]chunk.Ref{nil}, map[chunk.Hash]int{}, 0
	for entry := range tree.All() {
		for _, ref := range entry.AllChunks() {
			if _, isListed := windowIndexes[ref.Hash]; isListed {
				continue
			}
			if byteCount += ref.Size; byteCount > copyWindowBytes {
				windows, byteCount = append(windows, nil), ref.Size
			}
			windowIndexes[ref.Hash], windows[len(windows)-1] = len(windows)-1, append(windows[len(windows)-1], ref)
		}
	}
	reads, _ := lru.New[int, func() (*sync.Map, error)](copyWindowCount) // The size is positive.
	startRead := func(windowIndex int) func() (*sync.Map, error) {
		read := sync.OnceValues(func() (*sync.Map, error) {
			contents := &sync.Map{}
			return contents, p.Cell.packs.ReadChunks(ctx, p.Request.WorkspaceID, p.Request.MinIndex, windows[windowIndex], func(hash chunk.Hash, data []byte) error {
				contents.Store(hash, bytes.Clone(data))
				return nil
			})
		})
		if previous, isStarted, _ := reads.PeekOrAdd(windowIndex, read); isStarted {
			return previous
		}
		return read
	}
	return func(_ context.Context, entry manifest.Entry, index int, buffer []byte) ([]byte, error) {
		contents, err := startRead(windowIndexes[entry.Chunks[index]])()
		if err != nil {
			return nil, err
		}
		data, _ := contents.Load(entry.Chunks[index])
		return append(buffer[:0], data.([]byte)...), nil
	}
}
