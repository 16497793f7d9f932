package cells

import (
	"archive/tar"
	"bytes"
	"context"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/internal/access"
	"github.com/quillfern/snapws/internal/cluster/identity"
	"github.com/quillfern/snapws/test/testcluster"
)

func (f *fixture) connectToGateway(namespace string) *client.Client {
	grant := access.Grant{Subject: "tester", Prefix: namespace + "/", Rights: []access.Right{access.Read, access.Write}}
	return f.Gateways[0].NewClient(f.IssueToken(grant, time.Hour))
}

func TestOneSocketServesEveryCell(t *testing.T) {
	f, ctx := startCells(t, testcluster.Config{CellCount: 3, GatewayCount: 1}), t.Context()
	expectedNames := []string{"plain"}
	f.Create("plain", "")
	for _, namespace := range namespaces {
		for _, name := range []string{namespace + "/a", namespace + "/b", namespace + "/deleted"} {
			_, err := f.connectToGateway(namespace).Create(ctx, name, client.CreateOptions{})
			require.NoError(t, err)
		}
		expectedNames = append(expectedNames, namespace+"/a", namespace+"/b")
		f.commitFile(f.Executors[1], namespace+"/a", namespace)
		f.requireFile(f.connectToGateway(namespace), namespace+"/a", namespace)
		checkpoint, err := f.api.Checkpoint(ctx, f.mountChanged(f.Executors[0], namespace+"/b", "unsaved"), client.CheckpointOptions{})
		require.NoError(t, err)
		_, err = f.Executors[1].Client.DeleteCheckpoint(ctx, checkpoint.ID)
		require.NoError(t, err)
		f.runJSON(0, nil, "delete", namespace+"/deleted")
		f.runJSON(0, nil, "quota", "set", namespace+"/", "--workspaces", "2")
		_, err = f.api.Create(ctx, namespace+"/c", client.CreateOptions{})
		require.ErrorIs(t, err, client.ErrLimitExceeded)
	}
	slices.Sort(expectedNames)
	require.Equal(t, expectedNames, f.listNames(client.WorkspaceFilter{}))
	require.Equal(t, expectedNames[1:4], f.listNames(client.WorkspaceFilter{After: expectedNames[0], Limit: 3}))
	require.Equal(t, []string{"two/a", "two/b"}, f.listNames(client.WorkspaceFilter{Prefix: "two/"}))
	require.Empty(t, f.listNames(client.WorkspaceFilter{Prefix: "absent/"}))
	var lists struct{ Workspaces, Quotas, Mounts, Problems []any }
	f.runJSON(0, &lists, "usage")
	require.Len(t, lists.Workspaces, len(expectedNames))
	f.runJSON(0, &lists, "list", "--deleted")
	require.Len(t, lists.Workspaces, 3)
	f.runJSON(0, &lists, "quota", "list")
	require.Len(t, lists.Quotas, 3)
	f.runJSON(0, nil, "gc")
	f.runJSON(0, nil, "verify")
	testcluster.WaitUntil(t, "only the three open mounts are pinned", func() bool {
		f.runJSON(0, &lists, "cluster", "mounts")
		return len(lists.Mounts) == 3
	})
	status, err := f.api.GetClusterStatus(ctx)
	require.NoError(t, err)
	require.Len(t, status.Cells, 3)
	for cell, node := range status.Nodes {
		require.Equal(t, []any{cell, node.Name}, []any{node.Cell, status.Cells[cell].Leader})
	}
	_, err = f.api.CheckStop(ctx, f.ListCell(2)[0].Name)
	require.ErrorContains(t, err, "cell 2: without")

	_, err = f.api.ReadLog(ctx, "absent/a", client.LogOptions{})
	require.ErrorIs(t, err, client.ErrNotFound)
	_, err = f.api.CreateNamespace(ctx, "one", client.NamespaceOptions{Cell: new(2)})
	require.ErrorIs(t, err, client.ErrAlreadyExists)
	_, err = f.api.CreateNamespace(ctx, "other", client.NamespaceOptions{Cell: new(3)})
	require.ErrorIs(t, err, client.ErrInvalidArgument)
	expectedCells := map[string]int{"zero": 0, "one": 1, "two": 2}
	for index := range 3 {
		f.Create(fmt.Sprintf("new%d/a", index), "")
		expectedCells[fmt.Sprint("new", index)] = index
	}
	require.Equal(t, expectedCells, f.getCells())
}

func TestStoppedCellStopsOnlyItsOwnWorkspaces(t *testing.T) {
	f := startCells(t, testcluster.Config{CellCount: 3, GatewayCount: 1})
	for _, namespace := range namespaces {
		f.Create(namespace+"/a", "")
	}
	for _, stopped := range []int{0, 2} {
		f.stopCell(stopped)
		// Neither process has looked up a namespace when cell 0 stops.
		for _, node := range []*testcluster.Node{f.Executors[1], f.Gateways[0]} {
			node.Stop()
			node.Start()
			node.WaitReady()
		}
		for cell, namespace := range namespaces {
			for _, api := range []*client.Client{f.Executors[1].Client, f.connectToGateway(namespace)} {
				if cell == stopped {
					requireUnavailable(t, func(ctx context.Context) (any, error) {
						return api.ReadLog(ctx, namespace+"/absent", client.LogOptions{})
					})
					continue
				}
				f.runJSON(0, nil, "list", "--deleted", "--prefix", namespace+"/")
				name := namespace + "/" + filepath.Base(f.NewPath())
				_, err := api.Create(t.Context(), name, client.CreateOptions{})
				require.NoError(t, err)
				f.commitFile(f.Executors[1], name, name)
				f.requireFile(api, name, name)
				require.Contains(t, f.listNames(client.WorkspaceFilter{Prefix: namespace + "/"}), name)
			}
		}
		requireUnavailable(t, f.api.ListWorkspaces)
		requireUnavailable(t, func(ctx context.Context) (any, error) { return f.api.ListUsage(ctx, "") })
		requireUnavailable(t, func(ctx context.Context) (any, error) { return f.api.Verify(ctx, "") })
		status, err := f.api.GetClusterStatus(t.Context())
		require.NoError(t, err)
		require.Contains(t, status.Problem, fmt.Sprintf("cell %d: no node leads", stopped))
		if stopped == 0 {
			requireUnavailable(t, func(ctx context.Context) (any, error) { return f.api.ReadLog(ctx, "absent/a", client.LogOptions{}) })
		}
		f.requireUnassigned("new", stopped)
		f.StartAll()
	}
	require.ElementsMatch(t, namespaces, slices.Collect(maps.Keys(f.getCells())))
}

func TestCellIsAddedToARunningDeployment(t *testing.T) {
	f, ctx := startCells(t, testcluster.Config{CellCount: 1, ExecutorCount: 3}), t.Context()
	f.Create("old/a", "")
	f.Executors[1].Stop()
	f.Executors[2].Stop()
	f.runJSON(0, nil, "cluster", "revoke", f.Executors[2].Name, "--identity-dir", f.Storage[0].IdentityDirectory)
	added := f.FoundCell(1, "", "")[0]
	for _, node := range []*testcluster.Node{f.Storage[0], f.Executors[0], f.Executors[1]} { // An operator copies nothing to them.
		require.NoError(t, os.RemoveAll(identity.GetCellDirectory(node.IdentityDirectory, 1)))
	}
	f.runJSON(0, nil, "cluster", "add-cell", "--identity-dir", added.IdentityDirectory)

	// The executor's heartbeat is still waiting, so it sends the archive to cell 0 first.
	var archive bytes.Buffer
	writer := tar.NewWriter(&archive)
	require.NoError(t, writer.WriteHeader(&tar.Header{Name: "file", Mode: 0o644, Size: 4}))
	_, err := writer.Write([]byte("text"))
	require.NoError(t, err)
	require.NoError(t, writer.Close())
	_, err = f.api.Create(ctx, "new/a", client.CreateOptions{FromTar: &archive})
	require.NoError(t, err)
	require.Equal(t, map[string]int{"zero": 0, "old": 0, "new": 1}, f.getCells())
	f.Executors[1].Start()
	f.Executors[1].WaitReady()
	f.requireFile(f.Executors[1].Client, "new/a", "text")
	require.Equal(t, []string{"new/a", "old/a"}, f.listNames(client.WorkspaceFilter{}))

	// The mount is recovered from what the executor has stored about the cell.
	directory := f.mountChanged(f.Executors[1], "new/a", "changed")
	f.stopCell(0)
	f.Executors[1].Stop()
	f.Executors[1].Start()
	f.Executors[1].WaitReady()
	_, err = f.Executors[1].Client.Commit(ctx, directory, client.CommitOptions{})
	require.NoError(t, err)

	// The new cell has inherited the revocation.
	f.Executors[2].Start()
	f.Executors[2].WaitReady()
	_, err = f.Executors[2].Client.ReadLog(ctx, "new/a", client.LogOptions{})
	require.ErrorIs(t, err, client.ErrPermissionDenied)
}

func TestRevocationCoversEveryCell(t *testing.T) {
	f := startCells(t, testcluster.Config{CellCount: 2})
	f.Create("zero/a", "")
	f.Create("one/a", "")
	f.commitFile(f.Executors[1], "one/a", "text")
	identityFlag := "--identity-dir=" + f.ListCell(1)[0].IdentityDirectory
	f.runJSON(1, nil, "cluster", "revoke", f.ListCell(0)[0].Name, identityFlag)
	f.runJSON(0, nil, "cluster", "revoke", f.Executors[1].Name, identityFlag)
	for _, workspace := range []string{"zero/a", "one/a"} {
		_, err := f.Executors[1].Client.ReadLog(t.Context(), workspace, client.LogOptions{})
		require.ErrorIs(t, err, client.ErrPermissionDenied)
	}
	testcluster.WaitUntil(t, "the revoked executor is not ready", func() bool { return f.Executors[1].CheckReady(t.Context()) != nil })
}

func TestNewNamespaceAvoidsAStoppedCell(t *testing.T) {
	f := startCells(t, testcluster.Config{CellCount: 2, ExecutorCount: 1})
	f.runJSON(0, nil, "namespace", "create", "old", "--cell", "0")
	f.stopCell(1)
	f.Create("acme/notes", "")
	f.StartAll()
	f.Create("later/notes", "")
	require.Equal(t, map[string]int{"zero": 0, "one": 1, "old": 0, "acme": 0, "later": 1}, f.getCells())
}
