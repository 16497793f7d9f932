package writeback

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/executor/changeset"
	"github.com/quillfern/snapws/internal/executor/commitfsm"
	"github.com/quillfern/snapws/internal/executor/snapshot"
	"github.com/quillfern/snapws/internal/executor/upload"
	"github.com/quillfern/snapws/internal/format"
	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/internal/protoschema"
	"github.com/quillfern/snapws/proto/pb"
)

// A checkpoint's files are descriptionPath, a pb.CheckpointDescription, and the data files. Those hold, in path order,
// each chunk that the mount shows and that is in no generation which the checkpoint pins.
const (
	descriptionPath   = "checkpoint"
	dataPathFormat    = "data-%08x"
	maxDataFileChunks = 1024
)

// CheckpointOptions holds what the commit state does not know about a checkpoint.
type CheckpointOptions struct {
	// TTL is 0 for the retention.
	TTL           time.Duration
	HasReadFailed bool
	Fence         commitfsm.Fence
	// IsLimitedByQuota is as in pb.CreateCheckpoint.
	IsLimitedByQuota bool
	// IsProposal is as in pb.CheckpointInfo.
	IsProposal bool

	requiredVersion format.StateVersion
}

// HasUnsavedWork reports whether capture has a change that status lists, or the next commit must report an earlier one's result.
func (l *CommitState) HasUnsavedWork(ctx context.Context, capture *snapshot.Capture) (bool, error) {
	capture = new(*capture)
	capture.Included = l.getUnsavedSelection()
	changes, _, private, err := l.findUnsavedChanges(ctx, capture)
	hasChanges := len(changes) > 0 || len(l.describeRevertedReplays(capture, changes)) > 0
	return hasChanges || l.DescribeUnacknowledged() != nil || len(l.findSavedTouches(ctx, capture, private)) > 0, err
}

// Checkpoint stores capture, which must include the excluded paths, with the commit state. The caller has resolved the pending commit.
func (l *CommitState) Checkpoint(ctx context.Context, capture *snapshot.Capture, options CheckpointOptions) (_ *pb.CheckpointResponse, err error) {
	if err := l.checkChangesAreUncommitted(ctx); err != nil {
		return nil, l.explainCheckpointRefusal(err)
	}
	if err := l.recoverCopyGroups(ctx); err != nil {
		return nil, err
	}
	previousGroups := l.GetCopyGroups()
	defer func() {
		if err != nil && !apierror.HasCode(err, apierror.OutcomeUnknown) { // No copy exists, so none can supersede the mount.
			if err := l.StoreCopyGroups(previousGroups); err != nil {
				slog.Warn("a mount stays in the copy group of a checkpoint that was not made", "directory", string(l.record.GetDirectory()), "error", err)
			}
		}
	}()
	capture = new(*capture) // The caller's keeps the indexes that the mount has.
	description, err := l.describeMount(ctx, capture)
	if err != nil {
		return nil, err
	}
	description.HasReadFailed, description.Fence, description.IsProposal = options.HasReadFailed, options.Fence, options.IsProposal
	description.ExemptFiles = capture.CountExemptFiles(l.base.Tree(), l.record.GetExemptFiles())
	options.requiredVersion = protoschema.GetRequiredVersion(description)
	encoded, err := proto.Marshal(description)
	if err != nil {
		return nil, apierror.New(apierror.LimitExceeded, "encode the checkpoint of %q: %w", l.record.GetDirectory(), err)
	}
	if err := l.repairCapturedChunks(ctx, capture); err != nil {
		return nil, err
	}
	files, read := l.planCheckpointFiles(capture, encoded)
	uploaded := l.listReusablePacks()
	result, err := retryExpired(func() (*pb.Result, error) {
		result, err := l.submitCheckpoint(ctx, files, read, uploaded, options)
		if err != nil {
			clear(uploaded)
		}
		return result, err
	})
	l.checkpointPacks = map[chunk.Hash]*upload.PackSet{}
	if err != nil {
		return nil, l.explainCheckpointRefusal(err)
	}
	for _, file := range files {
		for _, hash := range file.Chunks {
			if packs := uploaded[hash]; packs != nil {
				l.checkpointPacks[hash] = packs
			}
		}
	}
	result.GetCheckpoint().Generation = uint64(l.GetShownGeneration()) // Storage gives the pinned one.
	return &pb.CheckpointResponse{Checkpoint: result.GetCheckpoint(), Skipped: listSkipped(capture)}, nil
}

func (l *CommitState) explainCheckpointRefusal(err error) error {
	if apierror.HasCode(err, apierror.BaseExpired) {
		return fmt.Errorf("no checkpoint was made: %w", l.explainRefusal(err))
	}
	return err
}

// listReusablePacks returns the packs of the last checkpoint and the early uploads. Storage refuses one that it has collected as expired.
func (l *CommitState) listReusablePacks() map[chunk.Hash]*upload.PackSet {
	uploaded := l.early.ListPacks()
	maps.Copy(uploaded, l.checkpointPacks)
	return uploaded
}

func (l *CommitState) submitCheckpoint(
	ctx context.Context, files []manifest.Entry, read snapshot.ChunkReader, uploaded map[chunk.Hash]*upload.PackSet, options CheckpointOptions,
) (*pb.Result, error) {
	u := l.uploads.NewUploader(l.NewWorkspaceID(), nil)
	u.Owner = l.workspaceID.Bytes()
	defer u.ReleaseStage()
	u.Uploaded, u.IsCheckpoint = uploaded, true
	for _, file := range files {
		u.ExpectedBytes += file.Size
	}
	payload, err := u.BuildPayload(ctx, convertAll(slices.Values(files), func(file manifest.Entry) upload.Write { return upload.Write{Entry: file} }), read)
	if err != nil {
		return nil, err
	}
	return l.storage.Submit(ctx, &pb.Command{Operation: &pb.Command_CreateCheckpoint{CreateCheckpoint: &pb.CreateCheckpoint{
		CheckpointId: u.WorkspaceID.Bytes(), Payload: payload, MountId: l.mountID.Bytes(), WorkspaceId: l.workspaceID.Bytes(),
		LastGeneration: l.state.GetLastGeneration(), TtlNs: int64(options.TTL), PublicMountId: l.record.GetPublicId(),
		ChangeSetCount: l.GetCopyGroups().GetCreatedCount(), RequiredVersion: options.requiredVersion,
		RebasedGeneration: l.GetRebased().GetGeneration(), IsLimitedByQuota: options.IsLimitedByQuota, IsProposal: options.IsProposal,
	}}})
}

// describeMount gives the mount its copy group, and returns all that a resumed mount needs apart from chunks.
// Afterwards capture has Git's indexes in their stored form.
func (l *CommitState) describeMount(ctx context.Context, capture *snapshot.Capture) (*pb.CheckpointDescription, error) {
	changes, _, err := l.findSavableChanges(ctx, capture)
	if err != nil {
		return nil, err
	}
	isOmitted, err := l.findOmittedOutputs(ctx, capture, changes)
	if err != nil {
		return nil, err
	}
	omittedCount := len(changes)
	changes, _ = removeOmittedOutputs(changes, isOmitted)
	omittedCount -= len(changes)
	savedPaths, err := l.store.ReadSavedPaths(l.mountID)
	if err != nil {
		return nil, err
	}
	hasUncommittedContent := len(changeset.ListContentChanges(l.savedTree, capture.Tree)) > omittedCount
	ownGroups, resumedGroups := commitfsm.PlanCheckpointGroups(l.GetCopyGroups(), l.record.GetPublicId(), hasUncommittedContent)
	if err := l.StoreCopyGroups(ownGroups); err != nil {
		return nil, err
	}
	state := proto.CloneOf(l.state)
	// An executor of 53cc2b5 names a path's change set only if it saves that path, and the forgotten ones in every commit.
	state.CopyGroups, state.ForgottenChangeSetIds = resumedGroups, resumedGroups.GetIds()
	for c := range changes.All() {
		if hasUncommittedContent && c.HasFileOrLink() {
			l.getSavedMessage(savedPaths, c.After.Path).ChangeSetId = resumedGroups.GetIds()[0]
		}
	}
	moves, err := l.findStoredMoves(ctx, capture, l.outputs)
	if err != nil {
		return nil, err
	}
	state.Moves = moves.ToProto()
	description := &pb.CheckpointDescription{Rules: l.record.GetWorkspace().GetRules(), State: state, Directories: l.locateDirectories(capture, savedPaths)}
	l.markDirectoryChanges(savedPaths, changes)
	for _, path := range sortKeys(savedPaths) {
		description.SavedPaths = append(description.SavedPaths, savedPaths[path])
	}
	var entries []manifest.Entry
	for _, entry := range manifest.Diff(l.base.Tree(), capture.Tree) {
		entries, description.Changes = append(entries, entry), append(description.Changes, entry.ToProto())
	}
	l.RecordLinks(capture)
	description.RunPreconditions, description.TrackedReads = l.record.GetRunPreconditions(), l.readTrackedReads()
	description.RunOverrides = l.record.GetRunOverrides()
	description.Layouts = capture.ListFileLayouts(entries)
	l.verifyReplacedChunks(changes)
	if damage := l.base.CheckIntegrity(); damage != nil {
		description.BaseDamage = strings.ToValidUTF8(damage.Error(), "\uFFFD")
	}
	return description, nil
}

// locateDirectories says where the mount now has its saved directories, whose IDs mean nothing in another mount.
// It leaves out those of the base that are in place or deleted, and clears the IDs of the others in savedPaths.
func (l *CommitState) locateDirectories(capture *snapshot.Capture, savedPaths map[string]*pb.SavedPath) (locations []*pb.DirectoryLocation) {
	changes, includeAll := changeset.ListContentChanges(l.savedTree, capture.Tree), func(changeset.Change) bool { return true }
	paths := slices.Concat(changeset.ListChangedDirectories(l.savedTree, changes, includeAll), changeset.ListChangedDirectories(capture.Tree, changes, includeAll))
	paths = append(paths, capture.ListScannedDirectories()...) // One may be a replacement that has equal content so far.
	for path, saved := range savedPaths {
		if saved.GetEntry().GetKind() == pb.EntryKind_ENTRY_KIND_DIRECTORY {
			paths = append(paths, path)
		}
	}
	slices.Sort(paths)
	paths = slices.Compact(paths)
	pathsByID := map[snapshot.DirectoryID]string{}
	for _, path := range paths {
		if capture.Tree.Get(path).Kind == manifest.Directory {
			pathsByID[capture.GetDirectoryID(path)] = path
		}
	}
	for _, path := range paths {
		location := pathsByID[l.getSavedDirectoryID(path)]
		isDeleted := location == "" && capture.Tree.Get(path).Kind != manifest.Directory
		if l.savedTree.Get(path).Kind != manifest.Directory || savedPaths[path] == nil && (location == path || isDeleted) {
			continue
		}
		if l.getSavedMessage(savedPaths, path).DirectoryId = noDirectoryID; location != "" {
			locations = append(locations, &pb.DirectoryLocation{SavedPath: []byte(path), Path: []byte(location)})
		}
	}
	return locations
}

// planCheckpointFiles returns the files of a checkpoint in path order, and the reader of their chunks.
func (l *CommitState) planCheckpointFiles(capture *snapshot.Capture, description []byte) ([]manifest.Entry, snapshot.ChunkReader) {
	// The first pass finds the chunks of the mount's own commits.
	c := &commit{CommitState: l, uploader: l.uploads.NewUploader(l.workspaceID, l.mountID.Bytes())}
	for _, tree := range []manifest.Tree{l.base.Tree(), capture.Tree} {
		c.changes = changeset.ListContentChanges(l.savedTree, tree)
		c.addSources()
	}
	files := []manifest.Entry{{Path: descriptionPath, Kind: manifest.File, Size: int64(len(description)), Chunks: chunk.Split(description)}}
	origins := map[chunk.Hash]upload.Chunk{}
	for change := range changeset.ListContentChanges(l.base.Tree(), capture.Tree).All() {
		for index, ref := range change.After.AllChunks() {
			if c.uploader.HasSource(ref.Hash) || origins[ref.Hash].Entry != nil {
				continue
			}
			origins[ref.Hash] = upload.Chunk{Entry: &change.After, Index: index}
			if last := files[len(files)-1]; len(files) == 1 || last.Size%chunk.MaxSize != 0 || len(last.Chunks) == maxDataFileChunks {
				files = append(files, manifest.Entry{Path: fmt.Sprintf(dataPathFormat, len(files)), Kind: manifest.File})
			}
			last := &files[len(files)-1]
			last.Size, last.Chunks = last.Size+int64(ref.Size), append(last.Chunks, ref.Hash)
		}
	}
	readCapture := l.explainCollected(capture.ReadChunk)
	return files, func(ctx context.Context, file manifest.Entry, index int, buffer []byte) ([]byte, error) {
		if file.Path == descriptionPath {
			return append(buffer[:0], description[index*chunk.MaxSize:][:file.GetChunk(index).Size]...), nil
		}
		origin := origins[file.Chunks[index]]
		return readCapture(ctx, *origin.Entry, origin.Index, buffer)
	}
}

// getSavedMessage returns the element of savedPaths for path. It adds one that says what the mount's base does, if there is none.
func (l *CommitState) getSavedMessage(savedPaths map[string]*pb.SavedPath, path string) *pb.SavedPath {
	if savedPaths[path] == nil {
		savedPaths[path] = &pb.SavedPath{Entry: l.savedTree.Get(path).ToProto()}
	}
	return savedPaths[path]
}
