package writeback

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"iter"
	"path/filepath"
	"slices"
	"time"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/executor/changeset"
	"github.com/quillfern/snapws/internal/executor/mountstore"
	"github.com/quillfern/snapws/internal/executor/pathrules"
	"github.com/quillfern/snapws/internal/executor/snapshot"
	"github.com/quillfern/snapws/internal/executor/spool"
	"github.com/quillfern/snapws/internal/executor/upload"
	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/internal/platform/progress"
	"github.com/quillfern/snapws/proto/pb"
	"github.com/quillfern/snapws/proto/pb/pbconnect"
)

// FileCommit is a commit without a mount.
type FileCommit struct {
	Request *pb.CommitFilesRequest
	Base    manifest.Tree
	Changes []FileChange
	// Spool has the chunks of Changes.
	Spool *spool.Spool
	// Stream has uploaded some of those. It may be nil.
	Stream *upload.Stream
}

// describe returns the request description. That of one change is a put's, in whichever call it came.
func (f FileCommit) describe() string {
	if len(f.Changes) > 1 {
		return "commit-files"
	} else if f.Changes[0].GetDelete() {
		return "put --delete"
	}
	return "put"
}

// listArguments returns what a repeat of the request key may not add to.
func (f FileCommit) listArguments() (arguments []string) {
	for _, change := range f.Changes {
		if change.GetDelete() && len(f.Changes) > 1 {
			arguments = append(arguments, "delete "+change.File.Path)
		} else {
			arguments = append(arguments, "path "+change.File.Path)
		}
	}
	return arguments
}

// CheckWorkspaceID fails unless expectedID is empty or the ID of workspace. Workspaces that had one name share their generation numbers.
func CheckWorkspaceID(workspace *pb.WorkspaceInfo, expectedID []byte) error {
	if len(expectedID) == 0 || bytes.Equal(workspace.GetId(), expectedID) {
		return nil
	} else if len(expectedID) != id.Size {
		return apierror.New(apierror.InvalidArgument, "workspace_id has %d bytes, expected %d", len(expectedID), id.Size)
	}
	return apierror.New(apierror.NotFound, "workspace %q has ID %x, expected %x: the name belongs to another workspace than the one that was read",
		workspace.GetName(), workspace.GetId(), expectedID)
}

// NewStreamUploader returns the uploader of an upload.Stream whose content will be committed on base.
func (w *Writer) NewStreamUploader(workspaceID id.Workspace, generation manifest.Generation, base manifest.Tree) *upload.Uploader {
	u := w.uploads.NewUploader(workspaceID, nil)
	for entry := range base.All() {
		if entry.Size >= chunk.MaxSize { // A stream has only full chunks.
			u.AddSource(generation, entry)
		}
	}
	return u
}

// CommitFiles commits as a mount of the pinned generation would after the same changes, so every rule of a commit applies.
// It stores nothing on the executor: only a repeat with the request's key resolves an unknown outcome.
func (w *Writer) CommitFiles(ctx context.Context, mountID id.Mount, pinned *pb.Result, files FileCommit) (*pb.CommitResponse, error) {
	if err := CheckGenerationID(pinned.GetGeneration(), files.Request.GetGenerationId()); err != nil {
		return nil, err
	}
	tree, err := applyFileChanges(files.Base, files.Changes, time.Now().UnixNano())
	if err != nil {
		return nil, err
	}
	l, err := w.openTransientState(mountID, pinned, files.Request.GetBaseGeneration())
	if err != nil {
		return nil, err
	}
	defer l.Close()
	l.requestDescription, l.requestArguments, l.sentPaths = files.describe(), files.listArguments(), map[string]bool{}
	for _, change := range files.Changes {
		l.sentPaths[change.File.Path] = true
	}
	l.SetBase(storedBase{l, files.Base})
	if err := l.addSaved(listRecreatedDirectories(files.Base, tree, files.Changes)); err != nil {
		return nil, err
	}
	if files.Stream != nil {
		progress.From(ctx).Begin("upload", 0)
		l.early.Early = files.Stream.Finish(pinned.GetWorkspace().GetId())
	}
	capture := snapshot.NewCapture(tree, nil, func(ctx context.Context, entry manifest.Entry, index int, buffer []byte) ([]byte, error) {
		if files.Spool.HasChunk(entry.Chunks[index]) {
			return files.Spool.ReadChunk(ctx, entry, index, buffer)
		}
		return l.base.ReadChunk(ctx, entry.GetChunk(index), buffer)
	})
	response, err := l.commitSentFiles(ctx, files.Request, capture)
	return response, explainFileCommitError(files.Request, err)
}

func (l *CommitState) commitSentFiles(ctx context.Context, files *pb.CommitFilesRequest, capture *snapshot.Capture) (*pb.CommitResponse, error) {
	request := &pb.CommitRequest{
		Message: files.GetMessage(), Author: files.GetAuthor(), RequestKey: files.GetRequestKey(),
		Merge: files.GetMerge(), RequireUnchanged: files.GetRequireUnchanged(), RequireHead: files.GetRequireHead(),
	}
	classifier := l.newChangeClassifier(ctx, capture)
	isMergeable := map[string]bool{}
	var unchangedPaths []string // Only the mergeable ones.
	budget := l.rules.NewWorkBudget()
	for _, path := range sortKeys(l.sentPaths) {
		if err := budget.Charge(path); err != nil {
			return nil, err
		}
		entry, group := capture.Tree.Get(path), classifier.Classify(path).Group
		isMergeable[path] = entry.Kind == manifest.File && group == nil && l.rules.GetMergeMode(path, request.GetMerge()) != pathrules.MergeNone
		if !entry.Equal(l.savedTree.Get(path)) {
			if err := l.checkSavedLogs(classifier, capture, path); err != nil {
				return nil, err
			}
		} else if !isMergeable[path] {
			l.confirmedScopes = append(l.confirmedScopes, listConfirmedScopes(capture.Tree, path, group)...)
		} else {
			unchangedPaths = append(unchangedPaths, path)
		}
	}
	head, err := l.readHead(ctx, unchangedPaths)
	if err := cmp.Or(classifier.readErr, err); err != nil {
		return nil, err
	}
	for _, path := range unchangedPaths {
		if head.entries[path].entry.Kind != manifest.File { // No merge keeps the sent content of a deleted file.
			l.confirmedScopes = append(l.confirmedScopes, changeset.Scope{Path: path})
		}
	}
	response, err := l.Commit(ctx, request, func(context.Context) (*snapshot.Capture, error) { return capture, nil })
	if err != nil || response.GetGeneration() == files.GetBaseGeneration()+1 && response.GetChanged() {
		return response, err
	}
	for _, path := range sortKeys(l.sentPaths) {
		// This call has not seen the saved content of a replayed write, nor that of a file which it left out as unchanged.
		isUnseen := response.GetReplayed() || response.GetChanged() && capture.Tree.Get(path).Equal(l.base.Tree().Get(path))
		upstream, isRead := head.entries[path]
		if l.saved[path].diverged || isMergeable[path] && isUnseen || isRead && !upstream.entry.HasSameContent(capture.Tree.Get(path)) {
			response.MergedPaths = append(response.MergedPaths, []byte(path))
		}
	}
	return response, nil
}

// openTransientState returns the CommitState of a pin that has no mount. The caller closes it.
func (w *Writer) openTransientState(mountID id.Mount, pinned *pb.Result, generation uint64) (*CommitState, error) {
	record := &pb.LocalMount{Workspace: pinned.GetWorkspace(), Generation: generation, Index: pinned.GetIndex()}
	record.GenerationId = ComputeGenerationID(pinned.GetGeneration())
	l, err := w.OpenCommitState(&mountstore.Mount{ID: mountID, Record: record, CommitState: &pb.CommitState{}})
	if err != nil {
		return nil, err
	}
	l.isTransient = true
	return l, nil
}

// checkSavedLogs refuses a change of a database without its log, which its next reader would apply to other content.
func (l *CommitState) checkSavedLogs(classifier *classifier, capture *snapshot.Capture, path string) error {
	for _, logPath := range pathrules.ListLogPaths(path) {
		if capture.Tree.Get(logPath).Size == 0 || l.sentPaths[logPath] {
			continue
		}
		if group := classifier.Classify(logPath).Group; group != nil && slices.Contains(group.Names, filepath.Base(logPath)) && group.Contains(path) {
			return cmp.Or[error](classifier.readErr, apierror.New(apierror.InvalidArgument,
				"the database %q has the saved log %q, which fits only its present content: change both in one commit, or delete the log first", path, logPath))
		}
	}
	return nil
}

// listConfirmedScopes returns the preconditions of a path that was sent with the base's own content. Storage gets no change to judge,
// and success would tell the caller that the file has this content. An unchanged Git directory merges, so its group adds none.
func listConfirmedScopes(tree manifest.Tree, path string, group *pathrules.Group) []changeset.Scope {
	scopes := []changeset.Scope{{Path: path}}
	if group == nil {
		return scopes
	} else if _, isGit := group.FindGitDirectory(tree); isGit {
		return scopes
	}
	return append(scopes, listGroupScopes(group)...)
}

// describeFileConflict is the message of newConflictError for a commit without a mount.
func describeFileConflict(workspace string, baseGeneration uint64, conflicts string) string {
	return fmt.Sprintf("other commits changed %q after generation %d:\n%sRead the newest generation, and use it as the base.",
		workspace, baseGeneration, conflicts)
}

// explainFileCommitError replaces the advice for a mount.
func explainFileCommitError(request *pb.CommitFilesRequest, err error) error {
	if err == nil {
		return nil
	}
	explained := apierror.From(err)
	switch explained.Code {
	case apierror.Conflict:
		if isRefusal(err) {
			explained.Message = describeFileConflict(request.GetWorkspace(), request.GetBaseGeneration(), describeConflicts(explained.Conflicts, nil))
		}
	case apierror.BaseExpired:
		explained.Message = fmt.Sprintf("generation %d of %q is no longer a valid base: read the newest one, and use it as the base",
			request.GetBaseGeneration(), request.GetWorkspace())
	case apierror.OutcomeUnknown:
		explained.Message = fmt.Sprintf("the commit to %q may have been applied, and its result did not arrive in time; a repeat with the same request ID returns it",
			request.GetWorkspace())
	}
	return explained
}

// ResolveMissingBase ends a commit whose base could not be pinned with notFoundErr.
// The first request with its key may have succeeded before the base was collected.
func (w *Writer) ResolveMissingBase(ctx context.Context, files FileCommit, notFoundErr error) (*pb.CommitResponse, error) {
	request := files.Request
	workspace, err := Read(ctx, w, pbconnect.StorageServiceClient.GetWorkspace, &pb.GetWorkspaceRequest{Workspace: request.GetWorkspace()})
	if err == nil {
		err = CheckWorkspaceID(workspace, request.GetWorkspaceId())
	}
	if err != nil {
		return nil, err
	}
	if key := request.GetRequestKey(); key != "" {
		lookup := newCommitLookup(workspace.GetId(), key, files.describe())
		lookup.RequestArguments = digestPreconditions(request.GetRequireUnchanged(), request.GetRequireHead(), files.listArguments()...)
		if result, err := w.lookUpRequest(ctx, lookup); err != nil {
			return nil, explainFileCommitError(request, err)
		} else if result != nil {
			response := (&CommitState{record: &pb.LocalMount{Workspace: workspace}, isTransient: true}).newReplayedResponse(result)
			for _, change := range files.Changes { // The rules of that time are unknown.
				if !change.GetDelete() && response.GetGeneration() > request.GetBaseGeneration()+1 {
					response.MergedPaths = append(response.MergedPaths, change.GetPath())
				}
			}
			return response, nil
		}
	}
	if request.GetBaseGeneration() >= workspace.GetGeneration() {
		return nil, notFoundErr
	}
	return nil, explainFileCommitError(request, &apierror.Error{Code: apierror.BaseExpired})
}

// storedBase is a Base that reads from storage, so no cache can damage it.
type storedBase struct {
	state *CommitState
	tree  manifest.Tree
}

func (b storedBase) Tree() manifest.Tree             { return b.tree }
func (storedBase) VerifyChunks(iter.Seq[chunk.Hash]) {}
func (storedBase) CheckIntegrity() error             { return nil }

func (b storedBase) ReadChunk(ctx context.Context, ref chunk.Ref, _ []byte) ([]byte, error) {
	return b.state.readStored(ctx, manifest.Entry{Size: int64(ref.Size), Chunks: []chunk.Hash{ref.Hash}}, b.state.getMinIndex(), nil)
}
