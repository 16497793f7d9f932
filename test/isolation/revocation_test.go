//go:build integration

package isolation

import (
	"context"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/internal/cluster/identity"
	"github.com/quillfern/snapws/internal/cluster/transport"
	"github.com/quillfern/snapws/proto/pb"
	"github.com/quillfern/snapws/proto/pb/pbconnect"
	"github.com/quillfern/snapws/test/testcluster"
)

func newNodeClient(t *testing.T, n *testcluster.Node, serverRole identity.Role) *http.Client {
	self, err := identity.Load(n.IdentityDirectory)
	require.NoError(t, err)
	return transport.NewClient(self, serverRole)
}

func TestRevokedExecutorLosesItsAccessAndItsPins(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Config{})
	other, revoked := cluster.Executors[0], cluster.Executors[1]
	revoke := func(name string, administrator *testcluster.Node) (string, int) {
		return cluster.RunCLI(other, "cluster", "revoke", name, "--json", "--identity-dir", administrator.IdentityDirectory)
	}
	cluster.Create("workspace", "")
	mount := cluster.Mount(revoked, "workspace", client.MountOptions{})
	require.NoError(t, os.WriteFile(filepath.Join(mount.Path, "file"), []byte("unsaved"), 0o644))

	storageClient, peerClient := newNodeClient(t, revoked, identity.Storage), newNodeClient(t, revoked, identity.Executor)
	readPeer := func() error {
		request := &pb.ReadPeerChunksRequest{WorkspaceId: make([]byte, 16)}
		stream, err := pbconnect.NewPeerServiceClient(peerClient, "https://"+other.Address).ReadPeerChunks(t.Context(), request)
		require.NoError(t, err)
		defer stream.Close()
		stream.Receive()
		return stream.Err()
	}
	require.ErrorContains(t, readPeer(), "does not share workspace")
	// This request is in progress until its body ends.
	ctx, cancel := context.WithTimeout(t.Context(), testcluster.WaitTimeout)
	defer cancel()
	body, bodyWriter := io.Pipe()
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "https://"+cluster.Storage[0].Address+pbconnect.StorageServiceListWorkspacesProcedure, body)
	require.NoError(t, err)
	request.Header.Set("Content-Type", "application/proto")
	openRequest := make(chan error, 1)
	go func() {
		_, err := storageClient.Do(request) //nolint:bodyclose // There is no response.
		openRequest <- err
	}()

	administrators := map[string]*testcluster.Node{revoked.Name: other, cluster.Storage[1].Name: cluster.Storage[0], "../name": cluster.Storage[0]}
	for name, administrator := range administrators {
		_, exitCode := revoke(name, administrator)
		require.NotZero(t, exitCode, "%s revoked %s", administrator.Name, name)
	}
	for range 2 {
		output, exitCode := revoke(revoked.Name, cluster.Storage[0])
		require.Zero(t, exitCode)
		require.JSONEq(t, `{"revoked": "`+revoked.Name+`"}`, output)
	}

	require.NoError(t, bodyWriter.Close())
	require.Error(t, <-openRequest)
	require.ErrorContains(t, readPeer(), "is revoked")
	checkRefusal := func(n *testcluster.Node) {
		for _, url := range []string{"https://" + n.Address, transport.GetRelayURL(n.Address, 1)} {
			_, err := pbconnect.NewStorageServiceClient(newNodeClient(t, revoked, identity.Storage), url).ListWorkspaces(t.Context(), &pb.ListWorkspacesRequest{})
			require.ErrorContains(t, err, "is revoked", url)
		}
	}
	for _, n := range cluster.Storage {
		checkRefusal(n)
	}
	// The crash takes the node's state back to before the revocation.
	cluster.Storage[0].Restart()
	checkRefusal(cluster.Storage[0])
	_, err = revoked.Client.Commit(t.Context(), mount.Path, client.CommitOptions{})
	require.ErrorContains(t, err, "is revoked")
	require.FileExists(t, filepath.Join(mount.Path, "file"))
	mounts, err := other.Client.ListOpenMounts(t.Context())
	require.NoError(t, err)
	require.Empty(t, mounts)
}

func TestRemovedStorageNodeIsRevoked(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Config{StorageCount: 5, ExecutorCount: 1})
	cluster.Create("workspace", "")
	removed := cluster.Storage[4]
	backUp := []string{"backup", "create", cluster.NewDirectory(), "--identity-dir", removed.IdentityDirectory}
	testcluster.RunTool(t, cluster.Binary, backUp...)
	testcluster.RunTool(t, cluster.Binary, "cluster", "remove", removed.Name, "--identity-dir", removed.IdentityDirectory)
	removed.Kill()
	for _, arguments := range [][]string{backUp, slices.Concat([]string{"cluster", "remove", cluster.Storage[0].Name}, backUp[3:])} {
		output, err := exec.CommandContext(t.Context(), cluster.Binary, arguments...).CombinedOutput()
		require.Error(t, err, "%q", arguments)
		require.Contains(t, string(output), "is revoked")
	}

	// An executor that still uses the removed node as a relay must try another route.
	api := pbconnect.NewStorageServiceClient(newNodeClient(t, removed, identity.Storage), "https://"+cluster.Storage[0].Address)
	ctx, call := connect.NewClientContext(t.Context())
	call.RequestHeader().Set("Snapws-Sender", `{"Name": "executor-0", "Role": "executor"}`)
	testcluster.WaitUntil(t, "the node refuses the removed relay as unavailable", func() bool {
		_, err := api.GetNodeStatus(ctx, &pb.GetNodeStatusRequest{})
		return connect.CodeOf(err) == connect.CodeUnavailable && strings.Contains(err.Error(), "was removed")
	})
}

func TestRemovedStorageNodeLearnsItsRemovalOnEveryRoute(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Config{StorageCount: 5, ExecutorCount: 1})
	removed, remaining := cluster.Storage[4], cluster.Storage[:4]
	testcluster.RunTool(t, cluster.Binary, "cluster", "remove", removed.Name, "--identity-dir", removed.IdentityDirectory)
	httpClient := newNodeClient(t, removed, identity.Storage)
	for _, relay := range remaining {
		testcluster.WaitUntil(t, "the relay enforces the revocation", func() bool {
			api := pbconnect.NewStorageServiceClient(httpClient, transport.GetRelayURL(relay.Address, 1))
			_, err := api.GetNodeStatus(t.Context(), &pb.GetNodeStatusRequest{})
			return connect.CodeOf(err) == connect.CodePermissionDenied
		})
	}
	for _, relay := range remaining {
		testcluster.WaitUntil(t, "the leader answers through the relay", func() bool {
			return slices.ContainsFunc([]uint64{1, 2, 3, 4}, func(memberID uint64) bool {
				api := pbconnect.NewStorageServiceClient(httpClient, transport.GetRelayURL(relay.Address, memberID))
				progress, err := api.RemoveMember(t.Context(), &pb.RemoveMemberRequest{Name: removed.Name})
				require.NotEqual(t, connect.CodePermissionDenied, connect.CodeOf(err), err)
				if err != nil {
					return false
				}
				require.Empty(t, progress.GetWaitingFor())
				require.Len(t, progress.GetMembership().GetMembers(), len(remaining))
				_, err = api.RemoveMember(t.Context(), &pb.RemoveMemberRequest{Name: relay.Name})
				require.ErrorContains(t, err, "is revoked")
				return true
			})
		})
	}
}

func TestExecutorCannotNameAnotherSender(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Config{StorageCount: 1, ExecutorCount: 1})
	address := cluster.Storage[0].Address
	for _, url := range []string{"https://" + address, transport.GetRelayURL(address, 1)} {
		api := pbconnect.NewStorageServiceClient(newNodeClient(t, cluster.Executors[0], identity.Storage), url)
		_, err := api.Revoke(t.Context(), &pb.RevokeIdentity{Name: "executor-9"})
		require.ErrorContains(t, err, `"executor-0" has role "executor"`)
		ctx, call := connect.NewClientContext(t.Context())
		call.RequestHeader().Set("Snapws-Sender", `{"Name": "storage-0", "Role": "storage"}`)
		_, err = api.Revoke(ctx, &pb.RevokeIdentity{Name: "executor-9"})
		require.ErrorContains(t, err, "may not send Snapws-Sender")
	}
}
