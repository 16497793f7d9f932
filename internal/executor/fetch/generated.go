package fetch

import (
	"context"
	"errors"
	"fmt"
	"os"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/proto/pb"
)

const (
	generatedBlockSize = 4096
	maxRegenerateReads = 32
)

type chunkReader = func(ctx context.Context, ref chunk.Ref, buffer []byte) ([]byte, error)

func padToBlock(size int) int { return (size + generatedBlockSize - 1) &^ (generatedBlockSize - 1) }

// OpenGeneratedFile returns a virtual file whose content generate returns at the first read, which may come after the view's end.
// That content replaces the chunks of refs, each padded to a block. After a restart of the executor, an unread file shows those chunks.
// A failed read counts as one of the attached segment at segmentPath.
func (v *View) OpenGeneratedFile(segmentPath string, refs []chunk.Ref, generate func(context.Context, chunkReader) ([]byte, error)) (*os.File, error) {
	segment := v.FindSegment(segmentPath)
	if v.session == nil || segment == nil {
		return nil, fmt.Errorf("a generated file needs a device server and the attached segment %q", segmentPath)
	}
	plan, size := &pb.SegmentPlan{WorkspaceId: v.WorkspaceID().Bytes()}, 0
	for _, ref := range refs {
		plan.Hashes, plan.Sizes, size = append(plan.Hashes, ref.Hash[:]...), append(plan.Sizes, uint32(ref.Size)), size+padToBlock(ref.Size)
	}
	encodedPlan, _ := proto.Marshal(plan) // It has no field that can be invalid.
	f, workspaceID := v.workspace.fetcher, v.WorkspaceID()
	return v.session.OpenGeneratedFile(segment.ID(), int64(size), encodedPlan, func(ctx context.Context) ([]byte, error) {
		return f.runGenerator(ctx, workspaceID, generate)
	})
}

// RegenerateFile returns the chunks that a generated file of an earlier executor was to replace.
func (f *Fetcher) RegenerateFile(ctx context.Context, encodedPlan []byte) ([]byte, error) {
	var plan pb.SegmentPlan
	err := proto.Unmarshal(encodedPlan, &plan)
	workspaceID, idErr := id.FromBytes[id.Workspace](plan.GetWorkspaceId())
	if err != nil || idErr != nil || len(plan.GetHashes()) != len(plan.GetSizes())*len(chunk.Hash{}) {
		return nil, errors.New("the plan of a generated file is malformed")
	}
	return f.runGenerator(ctx, workspaceID, func(ctx context.Context, read chunkReader) ([]byte, error) {
		offsets := []int{0}
		for index, size := range plan.GetSizes() {
			offsets = append(offsets, offsets[index]+padToBlock(int(size)))
		}
		content := make([]byte, offsets[len(offsets)-1])
		var group errgroup.Group
		group.SetLimit(maxRegenerateReads)
		for index, size := range plan.GetSizes() {
			group.Go(func() error {
				data, err := read(ctx, chunk.Ref{Hash: chunk.Hash(plan.GetHashes()[index*len(chunk.Hash{}):]), Size: int(size)}, nil)
				copy(content[offsets[index]:], data)
				return err
			})
		}
		return content, group.Wait()
	})
}

// runGenerator waits through outages, as any read does. The mount that reads the file pins its chunks.
func (f *Fetcher) runGenerator(
	ctx context.Context, workspaceID id.Workspace, generate func(context.Context, chunkReader) ([]byte, error),
) (content []byte, _ error) {
	w, err := f.acquire(workspaceID)
	if err != nil {
		return nil, err
	}
	defer w.release()
	err = retryTransient(ctx, func() (err error) {
		content, err = generate(ctx, func(ctx context.Context, ref chunk.Ref, buffer []byte) ([]byte, error) {
			return w.readOrFetchChunk(ctx, ref, buffer, w.ReadChunk)
		})
		return err
	})
	return content, err
}
