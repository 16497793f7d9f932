package workspaceapi

import (
	"cmp"
	"context"
	"slices"

	"connectrpc.com/connect"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/cluster/packclient"
	"github.com/quillfern/snapws/internal/executor/writeback"
	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/proto/pb"
)

// This file has ls and cat. They read single rows and chunks from storage, and put nothing into the cache.

const (
	// readWindowBytes is how much of a file is in memory at once.
	readWindowBytes    = ownWindowBytes
	streamMessageBytes = 256 << 10
)

// readPath is linearizable. It takes the path as the user wrote it.
func (s *Service) readPath(ctx context.Context, request *pb.ReadPathRequest) ([]*pb.ReadPathResponse, error) {
	return s.filterPath(ctx, request, func(int64) bool { return true })
}

// filterPath is readPath for a scope with descendants.
func (s *Service) filterPath(ctx context.Context, request *pb.ReadPathRequest, retain retainFunc) ([]*pb.ReadPathResponse, error) {
	path, err := normalizePath(request.GetPath())
	if err := cmp.Or(err, manifest.ValidateName("workspace", request.GetWorkspace())); err != nil {
		return nil, err
	}
	request.Path = []byte(path)
	pages, err := s.storage.FilterPath(ctx, request, func(page *pb.ReadPathResponse) bool {
		return retain(estimatePageBytes(page, len(page.GetDescendants())))
	})
	if err != nil {
		return nil, err
	}
	return pages, checkScope(ctx, pages[0].GetWorkspace())
}

func (s *Service) ListFiles(ctx context.Context, request *pb.ListFilesRequest, stream *connect.ServerStream[pb.ListFilesResponse]) error {
	if request.GetCheckpoint() != "" {
		return s.listCheckpointFiles(ctx, request, stream)
	}
	scope := pb.PathScope_PATH_SCOPE_CHILDREN
	if request.GetRecursive() {
		scope = pb.PathScope_PATH_SCOPE_DESCENDANTS
	}
	read := &pb.ReadPathRequest{Workspace: request.GetWorkspace(), Generation: request.GetGeneration(), Path: request.GetPath(), Scope: scope}
	pages, release, err := readList(ctx, s.lists, func(retain retainFunc) ([]*pb.ReadPathResponse, error) { return s.filterPath(ctx, read, retain) })
	if err != nil {
		return err
	}
	defer release()
	first := pages[0]
	if first.GetEntry().GetKind() != pb.EntryKind_ENTRY_KIND_DIRECTORY {
		first.Descendants = []*pb.Entry{first.GetEntry()}
	}
	for _, page := range pages {
		response := &pb.ListFilesResponse{
			Generation: first.GetGeneration().GetGeneration(), WorkspaceId: first.GetWorkspace().GetId(),
			GenerationId: writeback.ComputeGenerationID(first.GetGeneration()),
		}
		for _, entry := range page.GetDescendants() {
			response.Entries = append(response.Entries, describeEntry(entry, first.GetGeneration().GetTimeNs()))
		}
		if err := stream.Send(response); err != nil {
			return err
		}
	}
	return nil
}

// describeEntry gives a directory whose time was never saved that of its generation, as export does.
func describeEntry(entry *pb.Entry, generationNanos int64) *pb.FileInfo {
	info := &pb.FileInfo{Path: entry.GetPath(), Type: "file", Size: entry.GetSize(), Mode: entry.GetMode(), ModifiedNs: entry.GetModifiedNs()}
	switch manifest.Kind(entry.GetKind()) {
	case manifest.Directory:
		info.Type, info.ModifiedNs = "directory", cmp.Or(entry.GetDirectoryModifiedNs(), generationNanos)
	case manifest.Symlink:
		info.Type, info.Size, info.Mode, info.Target = "symlink", int64(len(entry.GetTarget())), 0o777, entry.GetTarget()
	}
	return info
}

// ReadFile saves the log entry of a pin if the range fits one window. Nothing has been sent when
// such a read finds that its generation was collected meanwhile, so it starts again with a pin.
func (s *Service) ReadFile(ctx context.Context, request *pb.ReadFileRequest, stream *connect.ServerStream[pb.ReadFileResponse]) error {
	if request.GetOffset() < 0 || request.GetLength() < 0 {
		return apierror.New(apierror.InvalidArgument, "offset is %d and length is %d, and neither may be negative", request.GetOffset(), request.GetLength())
	} else if request.GetCheckpoint() != "" {
		return s.readCheckpointFile(ctx, request, stream)
	}
	file, err := s.openFileRange(ctx, request, request.GetGeneration())
	if err != nil {
		return err
	}
	if file.end-file.start > streamMessageBytes {
		windows, err := s.exports.admitExport(ctx)
		if err != nil {
			return err
		}
		defer windows.close()
	}
	if file.end-file.start <= readWindowBytes {
		if err := sendFileRange(ctx, file, stream); !apierror.HasCode(err, apierror.NotFound) {
			return err
		}
	}
	p, err := s.OpenPin(ctx, &pb.OpenMount{Workspace: request.GetWorkspace(), WorkspaceId: file.workspaceID.Bytes(), Generation: request.GetGeneration()})
	if err != nil {
		return err
	}
	defer s.session.CloseMount(p.MountID)
	if pinned := uint64(p.Request.Generation); pinned != file.generation {
		if file, err = s.openFileRange(ctx, request, pinned); err != nil {
			return err
		}
	}
	return sendFileRange(ctx, file, stream)
}

// A storedRange is the bytes [start, end) of a committed file.
type storedRange struct {
	entry      manifest.Entry
	start, end int64
}

// A chunkReader delivers verified chunks, possibly concurrently.
type chunkReader = func(ctx context.Context, refs []chunk.Ref, deliver packclient.DeliverFunc) error

// newChunkReader reads the chunks that a workspace had at the log index minIndex.
func (s *Service) newChunkReader(workspaceID id.Workspace, minIndex uint64) chunkReader {
	return func(ctx context.Context, refs []chunk.Ref, deliver packclient.DeliverFunc) error {
		return s.packs.ReadChunks(ctx, workspaceID, minIndex, refs, deliver)
	}
}

// A fileRange is a storedRange with its origin.
type fileRange struct {
	storedRange
	workspaceID  id.Workspace
	generation   uint64
	generationID []byte
	read         chunkReader
}

func (s *Service) openFileRange(ctx context.Context, request *pb.ReadFileRequest, generation uint64) (file fileRange, _ error) {
	pages, err := s.readPath(ctx, &pb.ReadPathRequest{Workspace: request.GetWorkspace(), Generation: generation, Path: request.GetPath()})
	if err != nil {
		return file, err
	}
	if file.storedRange, err = selectRange(pages[0].GetEntry(), request); err != nil {
		return file, err
	}
	file.generation, file.generationID = pages[0].GetGeneration().GetGeneration(), writeback.ComputeGenerationID(pages[0].GetGeneration())
	file.workspaceID, err = id.FromBytes[id.Workspace](pages[0].GetWorkspace().GetId())
	file.read = s.newChunkReader(file.workspaceID, pages[0].GetIndex())
	return file, err
}

// selectRange returns the requested bytes of entry, which must be a file.
func selectRange(entry *pb.Entry, request *pb.ReadFileRequest) (file storedRange, err error) {
	switch manifest.Kind(entry.GetKind()) {
	case manifest.Directory:
		return file, apierror.New(apierror.InvalidArgument, "%q is a directory, expected a file", request.GetPath())
	case manifest.Symlink:
		return file, apierror.New(apierror.InvalidArgument, "%q is a symbolic link to %q, expected a file", request.GetPath(), entry.GetTarget())
	}
	file.entry, err = manifest.FromProto(entry)
	if file.start, file.end = min(request.GetOffset(), file.entry.Size), file.entry.Size; request.Length != nil {
		file.end = file.start + min(request.GetLength(), file.end-file.start)
	}
	return file, err
}

func sendFileRange(ctx context.Context, file fileRange, stream *connect.ServerStream[pb.ReadFileResponse]) error {
	response := &pb.ReadFileResponse{
		Generation: file.generation, FileSize: file.entry.Size, WorkspaceId: file.workspaceID.Bytes(), GenerationId: file.generationID,
	}
	if file.start == file.end {
		return stream.Send(response)
	}
	for start := file.start; start < file.end; start += readWindowBytes {
		contents, err := readRanges(ctx, file.read, []storedRange{{file.entry, start, min(start+readWindowBytes, file.end)}})
		if err != nil {
			return err
		}
		for response.Data = range slices.Chunk(contents[0], streamMessageBytes) {
			if err := stream.Send(response); err != nil {
				return err
			}
		}
	}
	return nil
}

// readRanges returns the verified bytes of each range. It fetches only the chunks that they overlap.
func readRanges(ctx context.Context, read chunkReader, ranges []storedRange) ([][]byte, error) {
	type destination struct {
		buffer      []byte
		chunkOffset int64
	}
	var refs []chunk.Ref
	contents, destinations := make([][]byte, len(ranges)), map[chunk.Hash][]destination{}
	for index, r := range ranges {
		contents[index] = make([]byte, r.end-r.start)
		for offset := r.start; offset < r.end; offset += chunk.MaxSize - offset%chunk.MaxSize {
			ref := r.entry.GetChunk(int(offset / chunk.MaxSize))
			refs = append(refs, ref)
			destinations[ref.Hash] = append(destinations[ref.Hash], destination{contents[index][offset-r.start:], offset % chunk.MaxSize})
		}
	}
	return contents, read(ctx, refs, func(hash chunk.Hash, data []byte) error {
		for _, d := range destinations[hash] {
			copy(d.buffer, data[d.chunkOffset:])
		}
		return nil
	})
}
