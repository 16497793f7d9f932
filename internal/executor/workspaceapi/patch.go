package workspaceapi

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"

	"connectrpc.com/connect"

	"github.com/quillfern/snapws/internal/cluster/storageclient"
	"github.com/quillfern/snapws/internal/executor/gitpatch"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/internal/platform/keyedsemaphore"
	"github.com/quillfern/snapws/internal/platform/memorylimit"
	"github.com/quillfern/snapws/proto/pb"
)

// patchMemory bounds the files that are being compared.
type patchMemory struct {
	// smallWindowSlots is held while a window of up to readWindowBytes is compared. Its output is sent afterwards, and counts as the export's own window.
	smallWindowSlots *keyedsemaphore.Shared
	// largeFileBytes is held until the patch of a larger file is sent. A tenant has one at a time.
	largeFileBytes *keyedsemaphore.Shared
}

func newPatchMemory() *patchMemory {
	maxSmallWindowBytes := readWindowBytes + gitpatch.EstimateWorkBytes(readWindowBytes)
	slotCount := memorylimit.GetBudget(6, 2*maxSmallWindowBytes, 8*maxSmallWindowBytes) / maxSmallWindowBytes
	return &patchMemory{keyedsemaphore.NewShared(slotCount, slotCount/2), keyedsemaphore.NewShared(memorylimit.GetBudget(3, 1, 2<<30), 1)}
}

// patchWriter sends what is written to it.
type patchWriter struct {
	stream *connect.ServerStream[pb.ReadPatchResponse]
}

func (w patchWriter) Write(output []byte) (int, error) {
	for data := range slices.Chunk(output, streamMessageBytes) {
		if err := w.stream.Send(&pb.ReadPatchResponse{Data: data}); err != nil {
			return 0, err
		}
	}
	return len(output), nil
}

// ReadPatch pins both generations, and reads only the files that differ.
func (s *Service) ReadPatch(ctx context.Context, request *pb.DiffRequest, stream *connect.ServerStream[pb.ReadPatchResponse]) error {
	if err := validateDiff(request); err != nil {
		return err
	}
	windows, err := s.exports.admitExport(ctx)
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
	sides, release, err := readList(ctx, s.lists, func(retain retainFunc) ([2][]manifest.Entry, error) { return s.readPatchSides(ctx, p, request, retain) })
	if err != nil {
		return err
	}
	defer release()
	if !slices.EqualFunc(sides[0], sides[1], func(before, after manifest.Entry) bool { return before.Path == after.Path }) {
		return fmt.Errorf("storage sent other paths from generation %d to %d than for the inverse", request.GetFromGeneration(), request.GetToGeneration())
	}
	changes := make([]gitpatch.Change, len(sides[1]))
	for index, after := range sides[1] {
		changes[index] = gitpatch.Change{Before: gitpatch.Side{Entry: sides[0][index]}, After: gitpatch.Side{Entry: after}}
	}
	return s.sendPatch(ctx, changes, s.newChunkReader(p.Request.WorkspaceID, p.Request.MinIndex), stream)
}

// sendPatch takes changes without their content. A patch cannot name a path in a Git directory, so a preamble lists those.
func (s *Service) sendPatch(ctx context.Context, changes []gitpatch.Change, read chunkReader, stream *connect.ServerStream[pb.ReadPatchResponse]) error {
	output := bufio.NewWriterSize(patchWriter{stream}, streamMessageBytes)
	changes = slices.DeleteFunc(changes, func(change gitpatch.Change) bool {
		reason := change.FindOmissionReason()
		if reason != "" {
			kind := manifest.NewPathChange(nil, change.Before.Exists(), change.After.Exists()).GetKind()
			fmt.Fprintf(output, "%s, and not in this patch: %s %s\n", reason, kind, gitpatch.QuotePath(change.After.Path))
		}
		return reason != ""
	})
	for len(changes) > 0 {
		count, byteCount := 1, measureChange(changes[0])
		for ; count < len(changes) && byteCount+measureChange(changes[count]) <= readWindowBytes; count++ {
			byteCount += measureChange(changes[count])
		}
		if err := cmp.Or(s.patches.writeWindow(ctx, read, slices.Clone(changes[:count]), output), output.Flush()); err != nil {
			return err
		}
		changes = changes[count:]
	}
	return output.Flush()
}

func measureChange(change gitpatch.Change) int64 {
	return change.Before.Size + change.After.Size + int64(len(change.After.Path))
}

// readPatchSides returns the entries that differ, as each of the two generations has them.
func (s *Service) readPatchSides(ctx context.Context, p *Pin, request *pb.DiffRequest, retain retainFunc) (sides [2][]manifest.Entry, _ error) {
	generations := [2]uint64{request.GetFromGeneration(), request.GetToGeneration()}
	for index, generation := range generations {
		pages, err := storageclient.ConvertManifest(ctx, s.storage, &pb.ReadManifestRequest{
			MinIndex: p.Request.MinIndex, WorkspaceId: p.Request.WorkspaceID.Bytes(), FromGeneration: generations[1-index], ToGeneration: generation, IgnoresTimes: true,
		}, func(page *pb.ManifestPage) (entries []manifest.Entry, err error) {
			if !retain(estimatePageBytes(page, len(page.GetEntries()))) {
				return nil, nil
			}
			entries = make([]manifest.Entry, len(page.GetEntries()))
			for index := 0; index < len(entries) && err == nil; index++ {
				entries[index], err = manifest.FromProto(page.GetEntries()[index])
			}
			return entries, err
		})
		if err != nil {
			return sides, err
		}
		sides[index] = slices.Concat(pages...)
	}
	return sides, nil
}

// writeWindow takes changes of up to readWindowBytes, or a single one. It reads the start of each file first, so that it fetches no more of a binary one.
func (m *patchMemory) writeWindow(ctx context.Context, read chunkReader, changes []gitpatch.Change, output *bufio.Writer) error {
	if err := readContents(ctx, read, changes, gitpatch.ProbeBytes); err != nil {
		return err
	}
	if first := changes[0]; measureChange(first) > readWindowBytes && first.NeedsContent() && !first.IsBinary {
		release, err := waitForMemory(ctx, m.largeFileBytes, measureChange(first)+gitpatch.EstimateWorkBytes(measureChange(first)), "patches of large files")
		if err != nil {
			return err
		}
		defer release()
		if err := readContents(ctx, read, changes, gitpatch.MaxTextBytes); err != nil {
			return err
		}
		return changes[0].Write(ctx, output)
	}
	if err := readContents(ctx, read, changes, gitpatch.MaxTextBytes); err != nil {
		return err
	}
	patch, err := m.formatSmallWindow(ctx, changes)
	if err == nil {
		_, err = output.Write(patch)
	}
	return err
}

func (m *patchMemory) formatSmallWindow(ctx context.Context, changes []gitpatch.Change) ([]byte, error) {
	release, err := m.smallWindowSlots.Acquire(ctx, getTenant(ctx), 1)
	if err != nil {
		return nil, err
	}
	defer release()
	var patch bytes.Buffer
	output := bufio.NewWriter(&patch)
	for _, change := range changes {
		if err := change.Write(ctx, output); err != nil {
			return nil, err
		}
	}
	clear(changes) // The contents need not wait for the reader.
	err = output.Flush()
	return patch.Bytes(), err
}

// readContents reads up to maxBytes of each file whose change needs more content, and sets IsBinary.
func readContents(ctx context.Context, read chunkReader, changes []gitpatch.Change, maxBytes int64) error {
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
		return err
	}
	for index, side := range sides {
		side.Content = contents[index]
	}
	for index, change := range changes {
		changes[index].IsBinary = gitpatch.IsBinary(change.Before.Size, change.Before.Content) || gitpatch.IsBinary(change.After.Size, change.After.Content)
	}
	return nil
}
