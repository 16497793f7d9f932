package writeback

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/executor/commitfsm"
	"github.com/quillfern/snapws/internal/executor/mountstore"
	"github.com/quillfern/snapws/internal/executor/pathrules"
	"github.com/quillfern/snapws/internal/executor/snapshot"
	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/internal/platform/progress"
	"github.com/quillfern/snapws/proto/pb"
)

// ResumePlan is a checkpoint, expressed on top of the base of the mount that resumes it.
type ResumePlan struct {
	Description *pb.CheckpointDescription
	Changes     []manifest.Entry

	commitState  *CommitState
	checkpointID id.Workspace
	// isInCheckpoint has the chunks of the checkpoint's data files.
	isInCheckpoint map[chunk.Hash]bool
	// spool holds the downloaded chunks at offsets, because the writer asks for one at a time.
	spool   *os.File
	offsets map[chunk.Hash]int64
}

// PlanResume reads the checkpoint with which the new mount of l was opened.
func (l *CommitState) PlanResume(ctx context.Context, checkpointID id.Workspace) (*ResumePlan, error) {
	pages, err := l.readChanges(ctx, &pb.ReadManifestRequest{MinIndex: l.getMinIndex(), WorkspaceId: checkpointID.Bytes(), ToGeneration: 1})
	if err != nil {
		return nil, explainRemovedCheckpoint(checkpointID, err)
	}
	files := slices.Concat(pages...)
	if len(files) == 0 || files[0].Path != descriptionPath {
		return nil, fmt.Errorf("checkpoint %s has no file %q", checkpointID, descriptionPath)
	}
	holder := &CommitState{Writer: l.Writer, workspaceID: checkpointID}
	encoded, err := holder.readStored(ctx, files[0], l.getMinIndex(), nil)
	if err != nil {
		return nil, explainRemovedCheckpoint(checkpointID, err)
	}
	plan := &ResumePlan{Description: &pb.CheckpointDescription{}, commitState: l, checkpointID: checkpointID, isInCheckpoint: map[chunk.Hash]bool{}}
	if err := proto.Unmarshal(encoded, plan.Description); err != nil {
		return nil, fmt.Errorf("decode checkpoint %s: %w", checkpointID, err)
	}
	for _, file := range files[1:] {
		for _, hash := range file.Chunks {
			plan.isInCheckpoint[hash] = true
		}
	}
	for _, message := range plan.Description.GetChanges() {
		entry, err := manifest.FromProto(message)
		if err != nil {
			return nil, fmt.Errorf("decode checkpoint %s: %w", checkpointID, err)
		}
		plan.Changes = append(plan.Changes, entry)
	}
	return plan, nil
}

func explainRemovedCheckpoint(checkpointID id.Workspace, err error) error {
	if apierror.HasCode(err, apierror.NotFound) {
		return apierror.New(apierror.NotFound, "checkpoint %s expired or was deleted while it was read: %w", checkpointID, err)
	}
	return err
}

// Download fetches the chunks of the changes that isInBase does not accept, into an unnamed file that createSpool returns. The caller closes p.
func (p *ResumePlan) Download(ctx context.Context, isInBase func(chunk.Hash) bool, createSpool func(size int64) (*os.File, error)) (err error) {
	l, size, refsByOwner := p.commitState, int64(0), map[id.Workspace][]chunk.Ref{}
	p.offsets = map[chunk.Hash]int64{}
	for _, entry := range p.Changes {
		if entry.HasSameContent(l.base.Tree().Get(entry.Path)) {
			continue
		}
		for _, ref := range entry.AllChunks() {
			ownerID := l.workspaceID
			if p.isInCheckpoint[ref.Hash] {
				ownerID = p.checkpointID
			}
			if _, isListed := p.offsets[ref.Hash]; !isListed && (ownerID == p.checkpointID || !isInBase(ref.Hash)) {
				p.offsets[ref.Hash], size, refsByOwner[ownerID] = size, size+int64(ref.Size), append(refsByOwner[ownerID], ref)
			}
		}
	}
	if size == 0 {
		return nil
	}
	if p.spool, err = createSpool(size); err != nil {
		return err
	}
	progress.From(ctx).Begin("download", size)
	for ownerID, refs := range refsByOwner {
		err := l.packs.ReadChunks(ctx, ownerID, l.getMinIndex(), refs, func(hash chunk.Hash, data []byte) error {
			_, err := p.spool.WriteAt(data, p.offsets[hash])
			progress.From(ctx).Add(int64(len(data)))
			return err
		})
		if err != nil {
			return explainRemovedCheckpoint(p.checkpointID, err)
		}
	}
	return nil
}

// CountNewBytes returns the size of the files in Changes whose bytes differ from the base's.
func (p *ResumePlan) CountNewBytes() (byteCount int64) {
	for _, entry := range p.Changes {
		if !slices.Equal(entry.Chunks, p.commitState.base.Tree().Get(entry.Path).Chunks) {
			byteCount += entry.Size
		}
	}
	return byteCount
}

// ReadChunk is the snapshot.ChunkReader of Changes, after Download.
func (p *ResumePlan) ReadChunk(ctx context.Context, entry manifest.Entry, index int, buffer []byte) ([]byte, error) {
	ref := entry.GetChunk(index)
	offset, isSpooled := p.offsets[ref.Hash]
	if !isSpooled {
		return p.commitState.base.ReadChunk(ctx, ref, buffer)
	}
	data := slices.Grow(buffer[:0], ref.Size)[:ref.Size]
	_, err := p.spool.ReadAt(data, offset)
	return data, errors.Join(err, chunk.Verify(ref.Hash, data))
}

// Close frees the downloaded chunks.
func (p *ResumePlan) Close() {
	if p.spool != nil {
		p.spool.Close()
	}
}

// Inherit stores the original's commit state as that of the new mount, whose record must exist.
// It calls captureMount, which must return the mount before any change, only if it needs the IDs of directories.
func (p *ResumePlan) Inherit(ctx context.Context, captureMount CaptureFunc) (err error) {
	l, description := p.commitState, p.Description
	if l.rules, err = pathrules.New(description.GetRules()); err != nil {
		return err
	}
	if len(description.GetDirectories()) > 0 {
		capture, err := captureMount(ctx)
		if err != nil {
			return err
		}
		defer capture.Close()
		directoryIDs := map[string]snapshot.DirectoryID{}
		for _, location := range description.GetDirectories() {
			if path := string(location.GetPath()); capture.Tree.Get(path).Kind == manifest.Directory {
				directoryIDs[string(location.GetSavedPath())] = capture.GetDirectoryID(path)
			}
		}
		for _, saved := range description.GetSavedPaths() {
			if directoryID, ok := directoryIDs[string(saved.GetEntry().GetPath())]; ok {
				saved.DirectoryId = uint64(directoryID)
			}
		}
	}
	markResumedChanges(description.GetSavedPaths(), l.base.Tree(), p.Changes)
	state := &pb.CommitState{}
	proto.Merge(state, description.GetState())
	commitfsm.MigrateCopyGroups(state, description.GetSavedPaths())
	return l.updateProtocol(l.decodeProtocol(state), mountstore.Update{State: state, SavedPaths: description.GetSavedPaths()}, mountstore.Deferred)
}

// rebaseResumedDigest returns the resumed_digest of a change that a rebase turns from captured into result.
// It matches only if the run has not edited the change.
func rebaseResumedDigest(digest string, captured, result manifest.Entry) []byte {
	if digest != "" && digest == computeChangeDigest(captured) {
		digest = computeChangeDigest(result)
	}
	return []byte(digest)
}
