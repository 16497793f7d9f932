package workspaceapi

import (
	"context"
	"fmt"
	"slices"

	"connectrpc.com/connect"

	"github.com/quillfern/snapws/internal/access"
	"github.com/quillfern/snapws/internal/executor/gitpatch"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/proto/pb"
)

// maxConcurrentPatchWindows bounds the memory of the files that are being compared. A window that is being sent does not count.
const maxConcurrentPatchWindows = 2

// ReadPatch pins both generations, and reads only the files that differ.
func (s *Service) ReadPatch(ctx context.Context, request *pb.DiffRequest, stream *connect.ServerStream[pb.ReadPatchResponse]) error {
	if err := validateDiff(request); err != nil {
		return err
	}
	windows, err := s.exports.admitExport(ctx, access.GetPrefix(ctx))
	if err != nil {
		return err
	}
	defer windows.close()
	if request.GetCheckpoint() != "" {
		return s.readCheckpointPatch(ctx, request, stream)
	}
	p, err := s.OpenPin(ctx, &pb.OpenMount{
		Workspace: request.GetWorkspace(), Generation: request.GetToGeneration(), SourceGeneration: request.GetFromGeneration(),
	})
	if err != nil {
		return err
	}
	defer s.session.CloseMount(p.MountID)
	if err := checkScope(ctx, p.Result.GetWorkspace()); err != nil {
		return err
	}
	changes, err := s.listPatchChanges(ctx, p, request)
	if err != nil {
		return err
	}
	return s.sendPatch(ctx, changes, s.newChunkReader(p.Request.WorkspaceID, p.Request.MinIndex), stream)
}

// sendPatch takes changes without their content. A patch cannot name a path in a Git directory, so a preamble lists those.
func (s *Service) sendPatch(ctx context.Context, changes []gitpatch.Change, read chunkReader, stream *connect.ServerStream[pb.ReadPatchResponse]) (err error) {
	var output []byte
	changes = slices.DeleteFunc(changes, func(change gitpatch.Change) bool {
		reason := change.FindOmissionReason()
		if reason != "" {
			kind := manifest.NewPathChange(nil, change.Before.Exists(), change.After.Exists()).GetKind()
			output = fmt.Appendf(output, "%s, and not in this patch: %s %s\n", reason, kind, gitpatch.QuotePath(change.After.Path))
		}
		return reason != ""
	})
	for err == nil {
		for data := range slices.Chunk(output, streamMessageBytes) {
			if err := stream.Send(&pb.ReadPatchResponse{Data: data}); err != nil {
				return err
			}
		}
		if len(changes) == 0 {
			break
		}
		count := 0
		for byteCount := int64(0); count < len(changes) && byteCount < readWindowBytes; count++ {
			byteCount += changes[count].Before.Size + changes[count].After.Size + int64(len(changes[count].After.Path))
		}
		output, err = s.formatPatchWindow(ctx, read, slices.Clone(changes[:count]))
		changes = changes[count:]
	}
	return err
}

// listPatchChanges returns the changes without their content.
func (s *Service) listPatchChanges(ctx context.Context, p *Pin, request *pb.DiffRequest) (changes []gitpatch.Change, _ error) {
	var sides [2][]manifest.Entry
	generations := [2]uint64{request.GetFromGeneration(), request.GetToGeneration()}
	for index, generation := range generations {
		page, err := s.storage.ReadManifest(ctx, &pb.ReadManifestRequest{
			MinIndex: p.Request.MinIndex, WorkspaceId: p.Request.WorkspaceID.Bytes(), FromGeneration: generations[1-index], ToGeneration: generation, IgnoresTimes: true,
		})
		if err != nil {
			return nil, err
		}
		for _, message := range page.GetEntries() {
			entry, err := manifest.FromProto(message)
			if err != nil {
				return nil, err
			}
			sides[index] = append(sides[index], entry)
		}
	}
	if !slices.EqualFunc(sides[0], sides[1], func(before, after manifest.Entry) bool { return before.Path == after.Path }) {
		return nil, fmt.Errorf("storage sent other paths for the difference of generations %d than for its inverse", generations)
	}
	for index, after := range sides[1] {
		changes = append(changes, gitpatch.Change{Before: gitpatch.Side{Entry: sides[0][index]}, After: gitpatch.Side{Entry: after}})
	}
	return changes, nil
}

// formatPatchWindow reads the start of each file first, so that it fetches no more of a binary one.
func (s *Service) formatPatchWindow(ctx context.Context, read chunkReader, changes []gitpatch.Change) (output []byte, _ error) {
	if err := s.exports.patchWindows.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer s.exports.patchWindows.Release(1)
	for _, maxBytes := range []int64{gitpatch.ProbeBytes, gitpatch.MaxTextBytes} {
		var sides []*gitpatch.Side
		var ranges []storedRange
		for index := range changes {
			change := &changes[index]
			for _, side := range []*gitpatch.Side{&change.Before, &change.After} {
				if change.NeedsContent() && !change.IsBinary && int64(len(side.Content)) < side.Size {
					sides, ranges = append(sides, side), append(ranges, storedRange{side.Entry, 0, min(side.Size, maxBytes)})
				}
			}
		}
		contents, err := readRanges(ctx, read, ranges)
		if err != nil {
			return nil, err
		}
		for index, side := range sides {
			side.Content = contents[index]
		}
		for index, change := range changes {
			changes[index].IsBinary = gitpatch.IsBinary(change.Before.Size, change.Before.Content) || gitpatch.IsBinary(change.After.Size, change.After.Content)
		}
	}
	for _, change := range changes {
		output = change.Append(output)
	}
	return output, nil
}
