package writeback

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"iter"
	"maps"
	"slices"
	"time"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/executor/mountstore"
	"github.com/quillfern/snapws/internal/executor/snapshot"
	"github.com/quillfern/snapws/internal/executor/spool"
	"github.com/quillfern/snapws/internal/format"
	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/proto/pb"
	"github.com/quillfern/snapws/proto/pb/pbconnect"
)

// Put is the change of one file without a mount.
type Put struct {
	Request *pb.PutRequest
	Base    manifest.Tree
	// File has the path, and the chunks of the new content, which Spool holds.
	File  manifest.Entry
	Spool *spool.Spool
}

func describePut(request *pb.PutRequest) string {
	if request.GetDelete() {
		return "put --delete"
	}
	return "put"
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

// Put commits as a mount of the pinned generation would after the same change, so every rule of a commit applies, except merge rules.
// It stores nothing on the executor: only a repeat with the request's key resolves an unknown outcome.
func (w *Writer) Put(ctx context.Context, mountID id.Mount, pinned *pb.Result, put Put) (*pb.CommitResponse, error) {
	request := put.Request
	if err := CheckGenerationID(pinned.GetGeneration(), request.GetGenerationId()); err != nil {
		return nil, err
	}
	tree, err := put.applyToBase(time.Now().UnixNano())
	if err != nil {
		return nil, err
	}
	if rules := pinned.GetWorkspace().GetRules(); rules != nil {
		rules.Merge = nil
	}
	l, err := w.openTransientState(mountID, pinned, request.GetBaseGeneration())
	if err != nil {
		return nil, err
	}
	defer l.Close()
	l.requestDescription, l.putPath = describePut(request), put.File.Path
	l.SetBase(storedBase{l, put.Base})
	capture := snapshot.NewCapture(tree, nil, func(ctx context.Context, entry manifest.Entry, index int, buffer []byte) ([]byte, error) {
		if put.Spool.HasChunk(entry.Chunks[index]) {
			return put.Spool.ReadChunk(ctx, entry, index, buffer)
		}
		return l.base.ReadChunk(ctx, entry.GetChunk(index), buffer)
	})
	if tree.Get(put.File.Path).Equal(put.Base.Get(put.File.Path)) {
		if err := l.checkUnchanged(ctx, request, capture); err != nil {
			return nil, explainPutError(request, err)
		}
	}
	commit := &pb.CommitRequest{Message: request.GetMessage(), Author: request.GetAuthor(), RequestKey: request.GetRequestKey()}
	response, err := l.Commit(ctx, commit, func(context.Context) (*snapshot.Capture, error) { return capture, nil })
	return l.addGenerationID(response, pinned.GetGeneration()), explainPutError(request, err)
}

// openTransientState returns the CommitState of a pin that has no mount. The caller closes it.
func (w *Writer) openTransientState(mountID id.Mount, pinned *pb.Result, generation uint64) (*CommitState, error) {
	record := &pb.LocalMount{Workspace: pinned.GetWorkspace(), Generation: generation, Index: pinned.GetIndex()}
	l, err := w.OpenCommitState(&mountstore.Mount{ID: mountID, Record: record, CommitState: &pb.CommitState{}})
	if err != nil {
		return nil, err
	}
	l.isTransient = true
	return l, nil
}

// applyToBase returns the base with the change. Content that equals the base's is no change, and keeps its time.
func (p Put) applyToBase(nowNanos int64) (manifest.Tree, error) {
	path := p.File.Path
	old, file := p.Base.Get(path), p.File.WithTime(nowNanos)
	switch file.Mode = 0o644; {
	case old.Kind == manifest.Directory:
		return p.Base, apierror.New(apierror.InvalidArgument, "%q is a directory, expected a file", path)
	case p.Request.GetDelete() && !old.Exists():
		return p.Base, apierror.New(apierror.NotFound, "generation %d of workspace %q has no path %q", p.Request.GetBaseGeneration(), p.Request.GetWorkspace(), path)
	case p.Request.GetDelete():
		file = manifest.Entry{Path: path}
	case old.Kind == manifest.Symlink:
		return p.Base, apierror.New(apierror.InvalidArgument, "%q is a symbolic link, which is not followed: delete it first", path)
	case old.Exists():
		if file.Mode = old.Mode; file.HasSameContent(old) {
			return p.Base, nil
		}
		return p.Base.Apply([]manifest.Entry{file}), nil
	}
	changes := []manifest.Entry{file}
	for ancestor := range manifest.Ancestors(path) {
		if parent := p.Base.Get(ancestor); parent.Kind == manifest.Directory {
			changes = append(changes, parent.WithTime(nowNanos))
			break
		} else if parent.Exists() {
			return p.Base, apierror.New(apierror.InvalidArgument, "%q is below %q, which is not a directory", path, ancestor)
		} else if ancestor != "" {
			changes = append(changes, manifest.Entry{Path: ancestor, Kind: manifest.Directory, Mode: 0o755, ModifiedNanos: nowNanos})
		}
	}
	return p.Base.Apply(changes), nil
}

// checkUnchanged refuses a put of the base's own content if another commit changed the path or its atomic group.
// Storage gets no change to judge, and success would tell the caller that the file has this content.
func (l *CommitState) checkUnchanged(ctx context.Context, request *pb.PutRequest, capture *snapshot.Capture) error {
	path := string(request.GetPath())
	head, err := l.readHead(ctx, []string{path})
	if err != nil {
		return err
	}
	var conflicts []*pb.Conflict
	if entry := head.entries[path]; uint64(entry.changedGeneration) > request.GetBaseGeneration() {
		conflicts = []*pb.Conflict{{Path: request.GetPath(), Generation: uint64(entry.changedGeneration), Author: entry.author, Labels: entry.labels}}
	} else if uint64(head.lastGeneration) > request.GetBaseGeneration() {
		conflicts, err = l.listGroupConflicts(ctx, path, capture)
	}
	if len(conflicts) == 0 {
		return err
	}
	if key := request.GetRequestKey(); key != "" {
		var preconditions []*pb.Precondition
		for _, conflict := range conflicts {
			preconditions = append(preconditions, &pb.Precondition{Path: conflict.GetPath()})
		}
		c := &commit{CommitState: l, request: &pb.CommitRequest{RequestKey: key}, capture: capture}
		if result, err := c.recordConflict(ctx, l.mountID, preconditions); result != nil || err != nil {
			return cmp.Or(err, apierror.FromProto(result.GetError())) // Commit replays an earlier success of key.
		}
		// Format version 1 records no such conflict, but key may have an earlier result.
		if first, err := l.lookUpRequest(ctx, newCommitLookup(l.workspaceID.Bytes(), key, l.requestDescription)); first != nil || err != nil {
			return err
		}
	}
	return &apierror.Error{Code: apierror.Conflict, Conflicts: conflicts}
}

// listGroupConflicts returns storage's conflicts for the atomic group of path. An unchanged Git directory merges, and has none.
func (l *CommitState) listGroupConflicts(ctx context.Context, path string, capture *snapshot.Capture) ([]*pb.Conflict, error) {
	classifier := l.newChangeClassifier(ctx, capture)
	group := classifier.Classify(path).Group
	if group == nil || classifier.readErr != nil {
		return nil, classifier.readErr
	}
	if _, isGit := group.FindGitDirectory(capture.Tree); isGit {
		return nil, nil
	}
	if err := l.storage.RequireVersion(ctx, format.StateVersion2, "checking the atomic group of an unchanged put"); err != nil {
		return nil, err
	}
	c := &commit{CommitState: l, request: &pb.CommitRequest{}, capture: capture, scopes: map[scope]string{}}
	c.addGroupScopes(group)
	for _, covered := range slices.SortedFunc(maps.Keys(c.scopes), compareScopes) {
		c.preconditions = append(c.preconditions, &pb.Precondition{Path: []byte(covered.path), Glob: covered.glob})
	}
	result, err := c.recordFirstConflict(ctx, l.mountID, c.preconditions)
	return result.GetError().GetConflicts(), err
}

// explainPutError replaces the advice for a mount.
func explainPutError(request *pb.PutRequest, err error) error {
	if err == nil {
		return nil
	}
	explained := apierror.From(err)
	switch explained.Code {
	case apierror.Conflict:
		explained.Message = fmt.Sprintf("other commits changed %q after generation %d:\n%sRead the newest generation, and use it as the base.",
			request.GetWorkspace(), request.GetBaseGeneration(), describeConflicts(explained.Conflicts, nil))
	case apierror.BaseExpired:
		explained.Message = fmt.Sprintf("generation %d of %q is no longer a valid base: read the newest one, and use it as the base",
			request.GetBaseGeneration(), request.GetWorkspace())
	case apierror.OutcomeUnknown:
		explained.Message = fmt.Sprintf("the put of %q may have been applied, and its result did not arrive in time; a repeat with the same request ID returns it",
			request.GetPath())
	}
	return explained
}

// ResolveMissingBase ends a put whose base could not be pinned with notFoundErr.
// The first request with its key may have succeeded before the base was collected.
func (w *Writer) ResolveMissingBase(ctx context.Context, request *pb.PutRequest, notFoundErr error) (*pb.CommitResponse, error) {
	workspace, err := Read(ctx, w, pbconnect.StorageServiceClient.GetWorkspace, &pb.GetWorkspaceRequest{Workspace: request.GetWorkspace()})
	if err == nil {
		err = CheckWorkspaceID(workspace, request.GetWorkspaceId())
	}
	if err != nil {
		return nil, err
	}
	if key := request.GetRequestKey(); key != "" {
		if result, err := w.lookUpRequest(ctx, newCommitLookup(workspace.GetId(), key, describePut(request))); err != nil {
			return nil, explainPutError(request, err)
		} else if result != nil {
			return (&CommitState{record: &pb.LocalMount{Workspace: workspace}, putPath: string(request.GetPath())}).newReplayedResponse(result), nil
		}
	}
	if request.GetBaseGeneration() >= workspace.GetGeneration() {
		return nil, notFoundErr
	}
	return nil, explainPutError(request, &apierror.Error{Code: apierror.BaseExpired})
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
