//go:build integration

package membership

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/cluster/identity"
	"github.com/quillfern/snapws/internal/cluster/storageclient"
	"github.com/quillfern/snapws/internal/cluster/transport"
	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/internal/format/pack"
	"github.com/quillfern/snapws/proto/pb"
	"github.com/quillfern/snapws/test/testcluster"
)

func TestRebuiltDataDirectoryIsRefusedByAnotherNode(t *testing.T) {
	f := startFixture(t, testcluster.Config{ExecutorCount: 1})
	owner, other := f.Storage[0], f.Storage[1]
	owner.Wipe()
	owner.Restart()
	owner.Stop()
	other.Stop()
	ctx, cancel := context.WithTimeout(t.Context(), testcluster.WaitTimeout)
	defer cancel()
	output, err := exec.CommandContext(ctx, f.Binary, slices.Concat(other.Argv[1:], []string{"--data-dir", owner.DataDirectory})...).CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(output), `belongs to storage node "`+owner.Name+`"`)
}

// declareLost names all storage nodes but the first.
func (f *fixture) declareLost() (overridePath string, exitCode int) {
	directory := f.Storage[0].IdentityDirectory
	_, exitCode = f.RunCLI(f.Executors[0], "cluster", "declare-lost", "--accept-data-loss", "--identity-dir", directory, f.Storage[1].Name, f.Storage[2].Name)
	return filepath.Join(directory, "consensus-override"), exitCode
}

func TestOverrideEndsWhenALostNodeAnswers(t *testing.T) {
	f := startFixture(t, testcluster.Config{ExecutorCount: 1})
	survivor := f.Storage[0]
	path, exitCode := f.declareLost()
	require.Equal(t, 1, exitCode)
	require.NoFileExists(t, path)
	for _, isSurvivorRunning := range []bool{true, false} {
		if !isSurvivorRunning {
			survivor.Kill()
		}
		f.Storage[1].Kill()
		f.Storage[2].Kill()
		_, exitCode = f.declareLost()
		require.Zero(t, exitCode)
		require.FileExists(t, path)
		f.Storage[1].Start()
		f.Storage[2].Start()
		if !isSurvivorRunning {
			testcluster.WaitUntil(t, "a lost node answers", func() bool {
				status, err := f.Executors[0].Client.GetClusterStatus(t.Context())
				return err == nil && status.Nodes[1].State != "unreachable" && status.Nodes[2].State != "unreachable"
			})
		}
		f.StartAll()
		testcluster.WaitUntil(t, "the override is discarded", func() bool { _, err := os.Stat(path); return os.IsNotExist(err) })
		survivor.Restart()
		f.waitForMembers(f.Executors[0], f.Storage)
	}
}

func TestOverrideOfRootBelongsToTheNodeUser(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("this test needs root")
	}
	t.Parallel()
	f := &fixture{testcluster.Init(t, testcluster.Config{ExecutorCount: 1}), t}
	testcluster.RunTool(t, "chown", "-R", "12345:12345", f.Storage[0].IdentityDirectory)
	path, exitCode := f.declareLost()
	require.Zero(t, exitCode)
	info, err := os.Stat(path)
	require.NoError(t, err)
	require.EqualValues(t, 12345, info.Sys().(*syscall.Stat_t).Uid)
}

func TestLeaderProposesNoRecordThatReadersRefuse(t *testing.T) {
	f := startFixture(t, testcluster.Config{StorageCount: 1, ExecutorCount: 1})
	submit := func(sender *node, command *pb.Command) error {
		self, err := identity.Load(sender.IdentityDirectory)
		require.NoError(t, err)
		httpClient := transport.NewClient(self, identity.Storage)
		defer httpClient.CloseIdleConnections()
		storage, err := storageclient.New(self, httpClient)
		require.NoError(t, err)
		_, err = storage.Submit(t.Context(), command)
		return err
	}
	layout := pack.Layout{PackID: id.New[id.Pack](), ID: id.New[id.Layout](), FrameBytes: 1, DataShards: 1}
	record := layout.ToProto([]*pb.Shard{{NodeId: 1}})
	creation := &pb.CreateWorkspace{Name: "ws", WorkspaceId: id.New[id.Workspace]().Bytes(), Payload: &pb.Payload{Delta: &pb.Delta{Packs: []*pb.Pack{record}}}}
	for _, err := range []error{
		submit(f.Executors[0], &pb.Command{Operation: &pb.Command_CreateWorkspace{CreateWorkspace: creation}}),
		submit(f.Storage[0], &pb.Command{Operation: &pb.Command_UpdatePack{UpdatePack: &pb.UpdatePack{Pack: record}}}),
	} {
		require.True(t, apierror.HasCode(err, apierror.InvalidArgument), err)
		require.ErrorContains(t, err, "pack record")
	}
}

func TestDoctorOnAStorageNodeChecksTheCurrentMembers(t *testing.T) {
	f := startFixture(t, testcluster.Config{ExecutorCount: 1})
	f.changeMembership(f.Storage[0], "remove", f.Storage[2].Name)
	f.Storage[2].Kill()
	testcluster.WaitUntil(t, "doctor checks the two members only", func() bool {
		output, _ := f.RunCLI(f.Executors[0], "doctor", "--json", "--identity-dir", f.Storage[0].IdentityDirectory)
		return strings.Contains(output, f.Storage[1].Address) && !strings.Contains(output, f.Storage[2].Address)
	})
}
