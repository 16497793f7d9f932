//go:build integration

package upgrade

import (
	"context"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/internal/cluster/identity"
	"github.com/quillfern/snapws/internal/cluster/storageclient"
	"github.com/quillfern/snapws/internal/cluster/transport"
	"github.com/quillfern/snapws/internal/storage/state/statetest"
	"github.com/quillfern/snapws/proto/pb"
	"github.com/quillfern/snapws/proto/pb/pbconnect"
	"github.com/quillfern/snapws/test/testcluster"
)

// A proposer sends commands for the workspace "w" as an executor would, one step at a time.
type proposer struct {
	t       *testing.T
	storage *storageclient.Client
}

func newProposer(t *testing.T, sender *node) *proposer {
	self, err := identity.Load(sender.IdentityDirectory)
	require.NoError(t, err)
	httpClient := transport.NewClient(self, identity.Storage)
	t.Cleanup(httpClient.CloseIdleConnections)
	storage, err := storageclient.New(self, httpClient)
	require.NoError(t, err)
	require.NoError(t, storage.Refresh(t.Context()))
	return &proposer{t, storage}
}

func (p *proposer) newCommand(operation proto.Message) *pb.Command {
	command := p.storage.NewCommand()
	command.Operation = statetest.NewCommand(operation).Operation
	return command
}

func (p *proposer) proposeOnce(command *pb.Command) *pb.Result {
	ctx := p.t.Context()
	response, err := storageclient.CallLeader(ctx, p.storage, func(ctx context.Context, api pbconnect.StorageServiceClient) (*pb.ProposeResponse, error) {
		return api.Propose(ctx, &pb.ProposeRequest{Command: command})
	})
	require.NoError(p.t, err)
	require.Nil(p.t, response.GetResult().GetError())
	return response.GetResult()
}

func (p *proposer) openMount() *pb.Commit {
	open := &pb.OpenMount{MountId: statetest.NewID(), Workspace: "w"}
	return &pb.Commit{MountId: open.MountId, WorkspaceId: p.proposeOnce(p.newCommand(open)).GetWorkspace().GetId(), Payload: &pb.Payload{}}
}

// stageBatches returns the command that publishes them.
func (p *proposer) stageBatches(commit *pb.Commit, deltas ...*pb.Delta) *pb.Command {
	commit.Payload.StageId = statetest.NewID()
	for _, delta := range deltas {
		p.proposeOnce(p.newCommand(&pb.StageDelta{
			StageId: commit.Payload.StageId, BatchIndex: commit.Payload.BatchCount, MountId: commit.MountId, WorkspaceId: commit.WorkspaceId, Delta: delta,
		}))
		commit.Payload.BatchCount++
	}
	return p.newCommand(commit)
}

// publishOrphans sends a direct commit between two batches of a staged one. In generation 4 of "w", d/x has no parent, and e/x is below a file.
func publishOrphans(t *testing.T, sender *node) {
	p := newProposer(t, sender)
	direct, first := p.openMount(), p.openMount()
	first.Payload.Delta, direct.Payload.Delta = statetest.NewDelta("d/", "e/"), statetest.NewDelta("d/", "d/x=1", "e/", "e/x=2")
	p.proposeOnce(p.newCommand(first))
	// The empty batches keep the stage unpublished if CallLeader repeats its first step.
	publication := p.stageBatches(p.openMount(), append([]*pb.Delta{statetest.NewDelta("-d", "e=3", "f=4")}, make([]*pb.Delta, 16)...)...)
	require.True(t, p.proposeOnce(publication).GetInProgress())
	p.proposeOnce(p.newCommand(direct))
	for isInProgress := true; isInProgress; {
		isInProgress = p.proposeOnce(publication).GetInProgress()
	}
}

func TestInvalidGenerationOfTheReleaseIsRefusedAndRestored(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Config{Binary: testcluster.BuildCommit(t, version1Commit), ExecutorCount: 1, Backend: testcluster.Copy})
	f := &fixture{Cluster: cluster, t: t}
	executor, ctx := f.Executors[0], t.Context()
	f.Create("w", "")
	publishOrphans(t, f.Storage[0])
	earlier := f.Mount(executor, "w", client.MountOptions{})
	f.UpgradeStopped()

	_, err := executor.Client.Mount(ctx, "w", f.NewPath(), client.MountOptions{})
	require.ErrorIs(t, err, client.ErrBaseDamaged)
	require.ErrorContains(t, err, "`snapws restore WORKSPACE 4`")
	_, err = executor.Client.Restore(ctx, "w", 4, client.RestoreOptions{})
	require.NoError(t, err)

	// The earlier mount never showed the orphans, and must not delete them.
	testcluster.RunTool(t, "mkdir", "-m", "755", filepath.Join(earlier.Path, "d"))
	require.NoError(t, os.WriteFile(filepath.Join(earlier.Path, "g"), []byte("5"), 0o644))
	_, err = executor.Client.Commit(ctx, earlier.Path, client.CommitOptions{AcceptTornFiles: true})
	require.NoError(t, err)
	_, err = executor.Client.Rebase(ctx, earlier.Path, client.RebaseOptions{})
	require.NoError(t, err)
	for _, root := range []string{earlier.Path, f.Mount(executor, "w", client.MountOptions{}).Path} {
		for path, expected := range map[string]string{"d/x": "1", "e.recovered/x": "2", "e": "3", "f": "4", "g": "5"} {
			content, err := os.ReadFile(filepath.Join(root, path))
			require.NoError(t, err)
			require.Equal(t, expected, string(content))
		}
	}
}
