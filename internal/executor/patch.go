package executor

import (
	"context"
	"fmt"
	"slices"

	"connectrpc.com/connect"

	"github.com/quillfern/snapws/internal/executor/gitpatch"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/proto/pb"
)

// maxConcurrentPatchWindows bounds the memory of the files that are being compared. A window that is being sent does not count.
const maxConcurrentPatchWindows = 2

// ReadPatch pins both generations, and reads only the files that differ.
func (s *service) ReadPatch(ctx context.Context, request *pb.DiffRequest, stream *connect.ServerStream[pb.ReadPatchResponse]) error {
	if err := validateDiff(request); err != nil {
		return err
	}
	windows, err := s.exports.admitExport(ctx)
	if err != nil {
		return err
	}
	defer windows.close()
	p, err := s.openPin(ctx, &pb.OpenMount{
		Workspace: request.GetWorkspace(), Generation: request.GetToGeneration(), SourceGeneration: request.GetFromGeneration(),
	})
	if err != nil {
		return err
	}
	defer s.session.CloseMount(p.mountID)
	if err := checkSocketWorkspace(ctx, p.result.GetWorkspace()); err != nil {
		return err
	}
	changes, output, err := s.listPatchChanges(ctx, p, request)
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
		output, err = s.formatPatchWindow(ctx, p, slices.Clone(changes[:count]))
		changes = changes[count:]
	}
	return err
}

// listPatchChanges returns the changes without their content. A patch cannot name a path in a Git directory, so preamble lists those.
func (s *service) listPatchChanges(ctx context.Context, p *pin, request *pb.DiffRequest) (changes []gitpatch.Change, preamble []byte, _ error) {
	var sides [2][]manifest.Entry
	generations := [2]uint64{request.GetFromGeneration(), request.GetToGeneration()}
	for index, generation := range generations {
		page, err := s.storage.ReadManifest(ctx, &pb.ReadManifestRequest{
			MinIndex: p.request.MinIndex, WorkspaceId: p.request.WorkspaceID.Bytes(), FromGeneration: generations[1-index], ToGeneration: generation, IgnoresTimes: true,
		})
		if err != nil {
			return nil, nil, err
		}
		for _, message := range page.GetEntries() {
			entry, err := manifest.FromProto(message)
			if err != nil {
				return nil, nil, err
			}
			sides[index] = append(sides[index], entry)
		}
	}
	if !slices.EqualFunc(sides[0], sides[1], func(before, after manifest.Entry) bool { return before.Path == after.Path }) {
		return nil, nil, fmt.Errorf("storage sent other paths for the difference of generations %d than for its inverse", generations)
	}
	for index, after := range sides[1] {
		change := gitpatch.Change{Before: gitpatch.Side{Entry: sides[0][index]}, After: gitpatch.Side{Entry: after}}
		if reason := change.FindOmissionReason(); reason != "" {
			kind := manifest.NewPathChange(nil, change.Before.Exists(), after.Exists()).GetKind()
			preamble = fmt.Appendf(preamble, "%s, and not in this patch: %s %s\n", reason, kind, gitpatch.QuotePath(after.Path))
		} else {
			changes = append(changes, change)
		}
	}
	return changes, preamble, nil
}

// formatPatchWindow reads the start of each file first, so that it fetches no more of a binary one.
func (s *service) formatPatchWindow(ctx context.Context, p *pin, changes []gitpatch.Change) (output []byte, _ error) {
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
		contents, err := s.readRanges(ctx, p.request.WorkspaceID, p.request.MinIndex, ranges)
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
