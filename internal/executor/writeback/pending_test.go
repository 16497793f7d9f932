package writeback

import (
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/executor/changeset"
	"github.com/quillfern/snapws/internal/executor/commitfsm"
	"github.com/quillfern/snapws/internal/executor/mountstore"
	"github.com/quillfern/snapws/internal/executor/session"
	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/internal/storage/consensus"
	"github.com/quillfern/snapws/proto/pb"
)

// fixedResultStorage answers every proposal with result.
type fixedResultStorage struct {
	Storage
	result *pb.Result
}

func (s fixedResultStorage) Propose(context.Context, *pb.ProposeRequest) (*pb.ProposeResponse, error) {
	return &pb.ProposeResponse{Result: s.result}, nil
}

// reopenCommitState returns the state of the only mount, as a restarted executor finds it.
func reopenCommitState(t *testing.T, w *Writer) *CommitState {
	mounts, err := w.store.(*mountstore.Store).Load()
	require.NoError(t, err)
	l, err := w.OpenCommitState(mounts[0])
	require.NoError(t, err)
	l.SetBase(commitStateBase{mount: &directoryMount{}})
	return l
}

// newPendingState returns a restarted mount whose pending commit saves fileCount regenerable files.
func newPendingState(t *testing.T, fileCount int) *CommitState {
	store, err := mountstore.Open(vfs.Default, t.TempDir()+"/mounts")
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, store.Close()) })
	require.NoError(t, store.Add(id.New[id.Mount](), &pb.LocalMount{Generation: 1, Workspace: &pb.WorkspaceInfo{Id: id.New[id.Workspace]().Bytes()}}))
	w := New(nil, nil, nil, session.New(nil, nil), store)
	l := reopenCommitState(t, w)
	pending := &pb.PendingCommit{Command: &pb.Command{Operation: &pb.Command_Commit{Commit: &pb.Commit{}}}, Response: &pb.CommitResponse{}}
	_, err = l.addPendingPaths(pending, func(yield func(*pb.SavedPath) bool) {
		for index := range fileCount {
			yield(&pb.SavedPath{Entry: manifest.Entry{Path: fmt.Sprint(index), Kind: manifest.File}.ToProto(), Role: changeset.RoleRegenerable})
		}
	})
	require.NoError(t, err)
	require.NoError(t, l.store.Apply(l.mountID, mountstore.Update{State: &pb.CommitState{Pending: pending}}, mountstore.Synced))
	return reopenCommitState(t, w)
}

func TestPendingCommitOutcomes(t *testing.T) {
	const fileCount = pendingPageLength + 1
	generation := &pb.GenerationInfo{Generation: 5}
	refuse := func(code apierror.Code) *pb.Result {
		return &pb.Result{Error: apierror.ToProto(apierror.New(code, "refused"))}
	}
	for name, c := range map[string]struct {
		result *pb.Result
		// expected is nil if the paths stay unsaved.
		expected       *savedPath
		lastGeneration uint64
		isKept         bool
	}{
		"accepted":             {&pb.Result{Generation: generation}, &savedPath{baseGeneration: 5}, 5, true},
		"omitted":              {&pb.Result{Generation: generation, Omissions: &pb.Omissions{OmitsRegenerable: true}}, nil, 5, true},
		"wholly omitted":       {&pb.Result{Omissions: &pb.Omissions{OmitsRegenerable: true, IsComplete: true}}, nil, 0, true},
		"key of another mount": {&pb.Result{Generation: generation, Replayed: true}, nil, 0, true},
		"conflict":             {refuse(apierror.Conflict), nil, 0, true},
		"expired":              {refuse(apierror.UploadExpired), nil, 0, false},
	} {
		t.Run(name, func(t *testing.T) {
			l := newPendingState(t, fileCount)
			require.True(t, l.HasPending())
			require.Zero(t, l.savedTree.Len(), "nothing counts as saved before the result")
			l.storage = fixedResultStorage{result: c.result}
			require.NoError(t, l.WithdrawPending(t.Context()))
			for _, l := range []*CommitState{l, reopenCommitState(t, l.Writer)} {
				require.False(t, l.HasPending())
				require.Equal(t, c.lastGeneration, l.state.GetLastGeneration())
				require.Equal(t, c.isKept, l.protocol.Outcome() != nil || l.state.GetOpenRequest().GetConflict() != nil)
				require.NotNil(t, l.DescribeUnacknowledged(), "the result or the request stays until it is acknowledged")
				require.Equal(t, c.result.GetOmissions().GetOmitsRegenerable(), l.state.GetOmitsOutputs())
				if c.expected == nil {
					require.Zero(t, l.savedTree.Len())
					continue
				}
				require.Equal(t, fileCount, l.savedTree.Len())
				for path, saved := range l.saved {
					require.Equal(t, *c.expected, saved, path)
				}
			}
		})
	}
}

func TestOversizedCommitDoesNotStayPending(t *testing.T) {
	require.Equal(t, consensus.MaxCommandBytes, maxCommandBytes)
	l := newPendingState(t, 1)
	oversized := &pb.Commit{Preconditions: []*pb.Precondition{{Path: make([]byte, maxCommandBytes)}}}
	l.protocol.Attempt().GetCommand().Operation = &pb.Command_Commit{Commit: oversized}
	pending := l.protocol.Attempt()
	require.NoError(t, l.WithdrawPending(t.Context()))
	require.False(t, l.HasPending())

	_, err := l.send(t.Context(), pending, 0, nil)
	require.True(t, apierror.HasCode(err, apierror.LimitExceeded), err)
	require.False(t, l.HasPending())
}

func TestPendingCommitOfThePreviousReleaseKeepsItsOptions(t *testing.T) {
	l := newPendingState(t, 1)
	commit := &pb.Commit{Message: "text", Preconditions: []*pb.Precondition{{Path: []byte("input")}}}
	state := &pb.CommitState{Pending: &pb.PendingCommit{Command: &pb.Command{RequestKey: "job", Operation: &pb.Command_Commit{Commit: commit}}}}
	require.NoError(t, l.store.Apply(l.mountID, mountstore.Update{State: state}, mountstore.Synced))
	l = reopenCommitState(t, l.Writer)
	l.storage = fixedResultStorage{result: &pb.Result{Error: apierror.ToProto(apierror.New(apierror.RequestExpired, "expired"))}}
	mount := MountAccess{Recover: func() (error, error) { return nil, nil }}
	mount.ReadFence = func(commitfsm.ReadFence) commitfsm.FenceRead { return commitfsm.FenceRead{} }
	mount.Execute = func(request *pb.CommitRequest) commitfsm.Executed {
		require.Equal(t, []any{"job", "text", [][]byte{[]byte("input")}}, []any{request.GetRequestKey(), request.GetMessage(), request.GetRequireUnchanged()})
		return commitfsm.Executed{Response: &pb.CommitResponse{Generation: 1}}
	}
	answer := l.HandleCall(t.Context(), commitfsm.Call{Request: &pb.CommitRequest{}}, mount)
	require.EqualValues(t, 1, answer.Response.GetGeneration())
}

func TestFailedWriteOfAPendingCommitIsAnUnknownOutcome(t *testing.T) {
	var isFailing atomic.Bool
	store, err := mountstore.Open(errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isFailing.Load() && operation.Kind == errorfs.OpFileWrite && strings.Contains(operation.Path, "/mirror/") {
			return errorfs.ErrInjected
		}
		return nil
	})), t.TempDir()+"/mounts")
	require.NoError(t, err)
	defer store.Close() //nolint:errcheck // It reports the failed write again.
	require.NoError(t, store.Add(id.New[id.Mount](), &pb.LocalMount{Generation: 1, Workspace: &pb.WorkspaceInfo{Id: id.New[id.Workspace]().Bytes()}}))
	l := reopenCommitState(t, New(nil, nil, nil, session.New(nil, nil), store))
	isFailing.Store(true)
	_, err = l.send(t.Context(), &pb.PendingCommit{Command: &pb.Command{}}, 0, nil)
	require.True(t, apierror.HasCode(err, apierror.OutcomeUnknown), err)
	require.True(t, reopenCommitState(t, l.Writer).HasPending(), "the primary has the record")
}

func TestOmissionsOfAnEarlierReleaseBecomeUnsaved(t *testing.T) {
	l := newPendingState(t, 0)
	var records []*pb.SavedPath
	for path, kind := range map[string]manifest.Kind{
		"__pycache__": manifest.Directory, "__pycache__/a": manifest.File, ".pytest_cache": manifest.Directory, "merged": manifest.File,
	} {
		records = append(records, &pb.SavedPath{Entry: manifest.Entry{Path: path, Kind: kind}.ToProto(), Diverged: true})
	}
	records = append(records, &pb.SavedPath{Entry: manifest.Entry{Path: ".pytest_cache/saved", Kind: manifest.File}.ToProto(), BaseGeneration: 2})
	require.NoError(t, l.store.Apply(l.mountID, mountstore.Update{State: &pb.CommitState{}, SavedPaths: records}, mountstore.Synced))
	l = reopenCommitState(t, l.Writer)
	require.NoError(t, l.convertReleasedOmissions(t.Context()))
	for _, l := range []*CommitState{l, reopenCommitState(t, l.Writer)} {
		var paths []string
		for entry := range l.savedTree.All() {
			paths = append(paths, entry.Path)
		}
		require.Equal(t, []string{".pytest_cache", ".pytest_cache/saved", "merged"}, paths)
		require.True(t, l.state.GetOmitsOutputs())
	}
}
