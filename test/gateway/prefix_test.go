package gateway_test

import (
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/internal/access"
	"github.com/quillfern/snapws/internal/dev/devcluster"
	"github.com/quillfern/snapws/test/testcluster"
)

type workspaceCall struct {
	right access.Right
	call  func(workspace string) error
}

// listWorkspaceCalls returns each operation of the client that names a workspace, and the right that it needs.
func listWorkspaceCalls(ctx context.Context, caller *client.Client) map[string]workspaceCall {
	return map[string]workspaceCall{
		"ls": {access.Read, func(name string) error { return getError(caller.ListFiles(ctx, name, "", client.ListOptions{})) }},
		"cat": {access.Read, func(name string) error {
			return getError(caller.ReadFile(ctx, name, "a", io.Discard, client.ReadOptions{}))
		}},
		"log":         {access.Read, func(name string) error { return getError(caller.ReadLog(ctx, name, client.LogOptions{})) }},
		"diff":        {access.Read, func(name string) error { return getError(caller.Diff(ctx, name, 1, 1)) }},
		"patch":       {access.Read, func(name string) error { return caller.ReadPatch(ctx, name, 1, 1, io.Discard) }},
		"export":      {access.Read, func(name string) error { return caller.Export(ctx, name, 0, io.Discard) }},
		"usage":       {access.Read, func(name string) error { return getError(caller.ListUsage(ctx, name)) }},
		"checkpoints": {access.Read, func(name string) error { return getError(caller.ListCheckpoints(ctx, name)) }},
		"rules":       {access.Read, func(name string) error { return getError(caller.GetRules(ctx, name)) }},
		"watch": {access.Read, func(name string) error {
			for _, err := range caller.Watch(ctx, name, client.WatchOptions{After: new(uint64(0))}) {
				return err
			}
			return nil
		}},
		"create": {access.Write, func(name string) error { return getError(caller.Create(ctx, name, client.CreateOptions{})) }},
		"create from tar": {access.Write, func(name string) error {
			return getError(caller.Create(ctx, name, client.CreateOptions{FromTar: strings.NewReader("")}))
		}},
		"put": {access.Write, func(name string) error {
			content := strings.NewReader(strings.Repeat("larger than the socket buffers", 1<<18))
			return getError(caller.Put(ctx, name, "a", content, client.PutOptions{BaseGeneration: 1, GenerationID: strings.Repeat("00", 16)}))
		}},
		"commit files": {access.Write, func(name string) error {
			options := client.CommitFilesOptions{BaseGeneration: 1, GenerationID: strings.Repeat("00", 16)}
			return getError(caller.CommitFiles(ctx, name, []client.FileChange{{Path: "a"}}, options))
		}},
		"merge": {access.Write, func(name string) error {
			return getError(caller.Merge(ctx, name, client.MergeOptions{Checkpoint: strings.Repeat("00", 16)}))
		}},
		"merge fork": {access.Write, func(name string) error {
			return getError(caller.Merge(ctx, "acme/missing", client.MergeOptions{Fork: name}))
		}},
		"fork from": {access.Write, func(name string) error { return getError(caller.Fork(ctx, name, "acme/fork", client.ForkOptions{})) }},
		"fork to":   {access.Write, func(name string) error { return getError(caller.Fork(ctx, "acme/missing", name, client.ForkOptions{})) }},
		"restore":   {access.Write, func(name string) error { return getError(caller.Restore(ctx, name, 1, client.RestoreOptions{})) }},
		"tag":       {access.Write, func(name string) error { return getError(caller.Tag(ctx, name, "tag", 1)) }},
		"undelete":  {access.Write, func(name string) error { return getError(caller.Undelete(ctx, name)) }},
		"undelete as": {access.Write, func(name string) error {
			return getError(caller.UndeleteWithOptions(ctx, "acme/missing", client.UndeleteOptions{NewName: name}))
		}},
		"set rules": {access.Admin, func(name string) error { return getError(caller.SetRules(ctx, name, client.PathRules{})) }},
		"add rules": {access.Admin, func(name string) error {
			return getError(caller.UpdateRules(ctx, name, client.PathRules{Exclude: []string{"x"}}))
		}},
		"max bytes": {access.Admin, func(name string) error { return getError(caller.SetMaxBytes(ctx, name, 0)) }},
		"delete":    {access.Admin, func(name string) error { return getError(caller.Delete(ctx, name)) }},
		"purge":     {access.Admin, func(name string) error { return getError(caller.Purge(ctx, name, 1)) }},
	}
}

func TestWorkspaceOutsideThePrefixIsDeniedWhetherOrNotItExists(t *testing.T) {
	c := startCluster(t)
	c.Create("acme2/secret", "")
	for name, operation := range listWorkspaceCalls(t.Context(), c.Gateways[0].NewClient(issueToken(c, allRights...))) {
		existingErr, missingErr := operation.call("acme2/secret"), operation.call("acme2/missing")
		if assert.ErrorIs(t, existingErr, client.ErrPermissionDenied, name) {
			assert.EqualError(t, missingErr, existingErr.Error(), name)
		}
	}
}

func TestEachCallNeedsItsRight(t *testing.T) {
	c := startCluster(t)
	for _, right := range allRights {
		for name, operation := range listWorkspaceCalls(t.Context(), c.Gateways[0].NewClient(issueToken(c, right))) {
			err := operation.call("acme/a")
			assert.Equal(t, operation.right != right, client.GetCode(err) == client.ErrPermissionDenied, "%s with %s gave %v", name, right, err)
			assert.NotEqual(t, client.ErrInternal, client.GetCode(err), "%s with %s gave %v", name, right, err)
		}
	}
}

func TestCallWithoutAValidTokenIsDenied(t *testing.T) {
	c := startCluster(t)
	c.Create("acme/a", "")
	expired := c.IssueToken(access.Grant{Subject: "acme-api", Prefix: "acme/", Rights: allRights}, -time.Second)
	for _, token := range []string{"", "not a token", issueToken(c, allRights...) + "A", expired} {
		for name, operation := range listWorkspaceCalls(t.Context(), c.Gateways[0].NewClient(token)) {
			assert.ErrorIs(t, operation.call("acme/a"), client.ErrPermissionDenied, name)
		}
	}
}

func TestNoResultNamesAWorkspaceOutsideThePrefix(t *testing.T) {
	c, ctx := startCluster(t), t.Context()
	remote, operator := c.Gateways[0].NewClient(issueToken(c, allRights...)), c.Executors[0].Client
	checkHidden := func(result any, err error) error {
		t.Helper()
		assert.NotContains(t, fmt.Sprintf("%+v %v", result, err), "secret")
		return err
	}
	for _, name := range []string{"aaa/secret", "zzz/secret", "zzz/secret-deleted", "acme/deleted"} {
		c.Create(name, "")
	}
	getResult(operator.Delete(ctx, "zzz/secret-deleted"))(t)
	getResult(operator.Delete(ctx, "acme/deleted"))(t)
	getResult(operator.Fork(ctx, "aaa/secret", "acme/a", client.ForkOptions{RequestID: "fork"}))(t)
	mount := c.Mount(c.Executors[0], "aaa/secret", client.MountOptions{})
	getResult(operator.Commit(ctx, mount.Path, client.CommitOptions{ToFork: "acme/b", RequestID: "to-fork"}))(t)
	putAtHead(t, remote, "acme/a", "file", "content")
	getResult(operator.Fork(ctx, "acme/a", "zzz/secret-fork", client.ForkOptions{}))(t)

	require.Len(t, getResult(remote.ListWorkspaces(ctx))(t), 2)
	require.Len(t, getResult(remote.ListUsage(ctx, ""))(t), 2)
	require.Len(t, getResult(remote.ListDeletedWorkspaces(ctx))(t), 1)
	require.NoError(t, checkHidden(remote.ListWorkspaces(ctx)))
	for _, name := range []string{"acme/a", "acme/b"} {
		require.NoError(t, checkHidden(remote.ReadLog(ctx, name, client.LogOptions{})))
		for event, err := range remote.Watch(ctx, name, client.WatchOptions{After: new(uint64(0))}) {
			require.NoError(t, checkHidden(event, err))
			break
		}
	}
	require.Contains(t, getResult(operator.ReadLog(ctx, "acme/a", client.LogOptions{}))(t)[1].Message, "aaa/secret")
	require.ErrorIs(t, checkHidden(remote.Create(ctx, "acme/a", client.CreateOptions{RequestID: "fork"})), client.ErrInvalidArgument)
	require.ErrorIs(t, checkHidden(remote.Create(ctx, "acme/b", client.CreateOptions{RequestID: "to-fork"})), client.ErrInvalidArgument)
	require.False(t, getResult(remote.Create(ctx, "acme/c", client.CreateOptions{RequestID: "fork"}))(t).Replayed)

	purged := getResult(remote.DeleteAndPurge(ctx, "acme/a"))(t)
	require.NoError(t, checkHidden(purged, nil))
	require.Contains(t, purged.Remaining, client.ContentHolder{Kind: "fork"}, "the purge must not appear complete")
}

func TestCheckpointOutsideThePrefixDoesNotExist(t *testing.T) {
	c, ctx := startCluster(t), t.Context()
	remote, operator := c.Gateways[0].NewClient(issueToken(c, allRights...)), c.Executors[0].Client
	createCheckpoint := func(workspace string) string {
		c.Create(workspace, "")
		mount := c.Mount(c.Executors[0], workspace, client.MountOptions{})
		require.NoError(t, os.WriteFile(filepath.Join(mount.Path, "file"), nil, 0o644))
		return getResult(operator.Checkpoint(ctx, mount.Path, client.CheckpointOptions{}))(t).ID
	}
	ownID, otherID := createCheckpoint("acme/a"), createCheckpoint("other/a")
	existingErr := getError(remote.DeleteCheckpoint(ctx, otherID))
	require.ErrorIs(t, existingErr, client.ErrNotFound)
	getResult(operator.DeleteCheckpoint(ctx, otherID))(t)
	require.EqualError(t, getError(remote.DeleteCheckpoint(ctx, otherID)), existingErr.Error())
	getResult(remote.DeleteCheckpoint(ctx, ownID))(t)
}

func TestWatchDoesNotFollowAWorkspaceOutOfThePrefix(t *testing.T) {
	c, ctx := startCluster(t), t.Context()
	remote, operator := c.Gateways[0].NewClient(issueToken(c, access.Read)), c.Executors[0].Client
	c.Create("acme/a", "")
	delivered := c.Gateways[0].BlockAt("watch.before-next-poll")
	results := make(chan error, 2)
	go func() {
		for _, err := range remote.Watch(ctx, "acme/a", client.WatchOptions{After: new(uint64(0))}) {
			results <- err
		}
	}()
	require.NoError(t, <-results)
	delivered.WaitForHits(1)
	getResult(operator.Delete(ctx, "acme/a"))(t)
	getResult(operator.UndeleteWithOptions(ctx, "acme/a", client.UndeleteOptions{NewName: "other/a"}))(t)
	putAtHead(t, operator, "other/a", "secret", "content")
	delivered.Disable()
	require.ErrorIs(t, <-results, client.ErrNotFound)
}

func TestExecutorSocketCanRequireTokens(t *testing.T) {
	t.Parallel()
	c, ctx := testcluster.Init(t, testcluster.Config{StorageCount: 1, ExecutorCount: 1, GatewayCount: 1, Backend: testcluster.Copy}), t.Context()
	executor := c.Executors[0]
	executor.SetFlag("--jwks-file", devcluster.GetKeySetFile(c.Directory))
	c.StartAll()
	operator := client.New(executor.GetOperatorSocket())
	tenant, reader := executor.NewClient(issueToken(c, allRights...)), executor.NewClient(issueToken(c, access.Read))
	defer operator.Close()
	require.ErrorIs(t, getError(executor.Client.ListMounts(ctx)), client.ErrPermissionDenied)
	require.ErrorIs(t, getError(tenant.SetDraining(ctx, true)), client.ErrPermissionDenied)
	getResult(operator.Create(ctx, "other/a", client.CreateOptions{}))(t)
	other := getResult(operator.Mount(ctx, "other/a", c.NewPath(), client.MountOptions{}))(t)
	otherCheckpoint := getResult(operator.Checkpoint(ctx, other.Path, client.CheckpointOptions{}))(t)
	getResult(tenant.Create(ctx, "acme/a", client.CreateOptions{}))(t)
	own := getResult(tenant.Mount(ctx, "acme/a", c.NewPath(), client.MountOptions{}))(t)
	require.NoError(t, os.WriteFile(filepath.Join(own.Path, "file"), nil, 0o644))

	assert.ErrorIs(t, getError(tenant.Mount(ctx, "other/a", c.NewPath(), client.MountOptions{})), client.ErrPermissionDenied)
	assert.ErrorContains(t, getError(tenant.Mount(ctx, "acme/a", c.NewPath(), client.MountOptions{Checkpoint: otherCheckpoint.ID})), "does not exist")
	assert.ErrorIs(t, getError(tenant.Commit(ctx, own.Path, client.CommitOptions{ToFork: "other/b"})), client.ErrPermissionDenied)
	assert.ErrorIs(t, getError(tenant.Create(ctx, "acme/copy", client.CreateOptions{From: other.Path})), client.ErrPermissionDenied)
	assert.ErrorIs(t, getError(tenant.CompareSource(ctx, "acme/a", other.Path)), client.ErrPermissionDenied)
	occupiedErr := getError(tenant.Mount(ctx, "acme/a", other.Path, client.MountOptions{}))
	require.ErrorIs(t, occupiedErr, client.ErrInvalidArgument)
	assert.NotContains(t, occupiedErr.Error(), "other/a")
	assert.ErrorIs(t, getError(tenant.GetStatus(ctx, other.Path)), client.ErrNotFound)
	assert.ErrorIs(t, getError(tenant.Commit(ctx, other.Path, client.CommitOptions{})), client.ErrNotFound)
	assert.ErrorIs(t, getError(tenant.Renew(ctx, other.Path)), client.ErrNotFound)
	assert.ErrorIs(t, tenant.Unmount(ctx, other.Path, client.UnmountOptions{Discard: true}), client.ErrNotFound)
	assert.ErrorIs(t, getError(reader.Mount(ctx, "acme/a", c.NewPath(), client.MountOptions{})), client.ErrPermissionDenied)
	assert.ErrorIs(t, reader.Unmount(ctx, own.Path, client.UnmountOptions{Discard: true}), client.ErrNotFound)
	assert.Len(t, getResult(tenant.ListMounts(ctx))(t), 1)
	readOnly := getResult(reader.Mount(ctx, "acme/a", c.NewPath(), client.MountOptions{ReadOnly: true}))(t)
	assert.NoError(t, reader.Unmount(ctx, readOnly.Path, client.UnmountOptions{}))
	getResult(tenant.Commit(ctx, own.Path, client.CommitOptions{}))(t)
	assert.Equal(t, "acme-api", getResult(tenant.ReadLog(ctx, "acme/a", client.LogOptions{}))(t)[0].Subject)
}

func TestTokenCannotFreezeTheRunOfAnotherPrefix(t *testing.T) {
	t.Parallel()
	otherGroup, ownGroup := testcluster.NewCgroup(t, 0), testcluster.NewCgroup(t, 0)
	c, ctx := testcluster.Init(t, testcluster.Config{StorageCount: 1, ExecutorCount: 1, GatewayCount: 1, Backend: testcluster.Copy}), t.Context()
	executor := c.Executors[0]
	executor.SetFlag("--jwks-file", devcluster.GetKeySetFile(c.Directory))
	c.StartAll()
	operator, tenant := client.New(executor.GetOperatorSocket()), executor.NewClient(issueToken(c, allRights...))
	defer operator.Close()
	getResult(operator.Create(ctx, "other/a", client.CreateOptions{}))(t)
	getResult(operator.Mount(ctx, "other/a", c.NewPath(), client.MountOptions{Cgroup: otherGroup.Path}))(t)
	getResult(tenant.Create(ctx, "acme/a", client.CreateOptions{}))(t)

	assert.ErrorIs(t, getError(tenant.Mount(ctx, "acme/a", c.NewPath(), client.MountOptions{Cgroup: otherGroup.Path})), client.ErrPermissionDenied)
	getResult(tenant.Mount(ctx, "acme/a", c.NewPath(), client.MountOptions{Cgroup: ownGroup.Path}))(t)
}
