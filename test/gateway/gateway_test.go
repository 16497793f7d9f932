package gateway_test

import (
	"bytes"
	"io"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/internal/access"
	"github.com/quillfern/snapws/test/scenario"
	"github.com/quillfern/snapws/test/testcluster"
)

func TestMain(m *testing.M) { scenario.RunTests(m) }

var allRights = []access.Right{access.Read, access.Write, access.Admin}

func startCluster(t *testing.T, gatewayFlags ...string) *testcluster.Cluster {
	t.Parallel()
	return testcluster.Start(t, testcluster.Config{StorageCount: 1, ExecutorCount: 1, GatewayCount: 1, GatewayFlags: gatewayFlags, Backend: testcluster.Copy})
}

// issueToken returns a token for "acme/", whose subject is "acme-api".
func issueToken(c *testcluster.Cluster, rights ...access.Right) string {
	return c.IssueToken(access.Grant{Subject: "acme-api", Prefix: "acme/", Rights: rights}, time.Hour)
}

func getResult[T any](result T, err error) func(*testing.T) T {
	return func(t *testing.T) T {
		t.Helper()
		require.NoError(t, err)
		return result
	}
}

func getError[T any](_ T, err error) error { return err }

// putAtHead commits content on top of the newest generation.
func putAtHead(t *testing.T, caller *client.Client, workspace, path, content string) client.CommitResult {
	t.Helper()
	head := getResult(caller.ListFiles(t.Context(), workspace, "", client.ListOptions{}))(t)
	options := client.PutOptions{BaseGeneration: head.Generation, GenerationID: head.GenerationID}
	return getResult(caller.Put(t.Context(), workspace, path, strings.NewReader(content), options))(t)
}

func readFile(t *testing.T, caller *client.Client, workspace, path string) string {
	t.Helper()
	var content strings.Builder
	getResult(caller.ReadFile(t.Context(), workspace, path, &content, client.ReadOptions{}))(t)
	return content.String()
}

func TestGatewayServesTheCallsThatNeedNoMount(t *testing.T) {
	c, ctx := startCluster(t), t.Context()
	remote, local := c.Gateways[0].NewClient(issueToken(c, allRights...)), c.Executors[0].Client
	getResult(remote.Create(ctx, "acme/a", client.CreateOptions{}))(t)
	first := getResult(remote.ListFiles(ctx, "acme/a", "", client.ListOptions{}))(t)
	options := client.PutOptions{BaseGeneration: 1, GenerationID: first.GenerationID, Author: "someone else", RequestID: "first"}
	require.False(t, getResult(remote.Put(ctx, "acme/a", "note", strings.NewReader("one\n"), options))(t).Replayed)
	require.True(t, getResult(remote.Put(ctx, "acme/a", "note", strings.NewReader("one\n"), options))(t).Replayed)
	options.RequestID = ""
	require.ErrorIs(t, getError(remote.Put(ctx, "acme/a", "note", strings.NewReader("two\n"), options)), client.ErrConflict)

	large, _ := io.ReadAll(io.LimitReader(rand.NewChaCha8([32]byte{}), 5<<20))
	putAtHead(t, local, "acme/a", "local", "from an executor")
	putAtHead(t, remote, "acme/a", "large", string(large))
	require.True(t, readFile(t, remote, "acme/a", "large") == string(large) && readFile(t, local, "acme/a", "large") == string(large))
	var patch, archive bytes.Buffer
	require.NoError(t, remote.ReadPatch(ctx, "acme/a", 1, 2, &patch))
	require.Contains(t, patch.String(), "+one")
	require.NoError(t, remote.Export(ctx, "acme/a", 0, &archive))
	getResult(remote.Create(ctx, "acme/imported", client.CreateOptions{FromTar: &archive}))(t)
	require.Equal(t, "from an executor", readFile(t, remote, "acme/imported", "local"))
	getResult(remote.Fork(ctx, "acme/a", "acme/fork", client.ForkOptions{}))(t)
	getResult(remote.Restore(ctx, "acme/a", 2, client.RestoreOptions{}))(t)

	listCommitters := func(workspace string) (committers []string) {
		for _, generation := range getResult(remote.ReadLog(ctx, workspace, client.LogOptions{}))(t) {
			committers = append(committers, generation.Subject+" as "+generation.Author[strings.Index(generation.Author, "@")+1:])
		}
		return committers
	}
	const own = "acme-api as acme-api"
	assert.Equal(t, []string{own, own, " as executor-0", "acme-api as someone else", own}, listCommitters("acme/a"))
	assert.Equal(t, []string{own}, listCommitters("acme/fork"))
	assert.Equal(t, []string{own}, listCommitters("acme/imported"))
	assert.Equal(t, "fork of acme/a at generation 4", getResult(remote.ReadLog(ctx, "acme/fork", client.LogOptions{}))(t)[0].Message)

	assert.ErrorIs(t, getError(remote.Create(ctx, "acme/host", client.CreateOptions{From: c.NewDirectory()})), client.ErrPermissionDenied)
	assert.ErrorIs(t, getError(remote.Mount(ctx, "acme/a", c.NewPath(), client.MountOptions{})), client.ErrPermissionDenied)
	assert.ErrorIs(t, getError(remote.GetClusterStatus(ctx)), client.ErrPermissionDenied)
}

func TestPurgeDoesNotWaitForAStoppedGateway(t *testing.T) {
	c := startCluster(t)
	remote := c.Gateways[0].NewClient(issueToken(c, allRights...))
	c.Create("acme/a", "")
	putAtHead(t, remote, "acme/a", "secret", "content")
	c.Gateways[0].Stop()
	testcluster.WaitUntil(t, "the purge is complete", func() bool {
		remaining := getResult(c.Executors[0].Client.DeleteAndPurge(t.Context(), "acme/a"))(t).Remaining
		require.NotContains(t, remaining, client.ContentHolder{Kind: "executor", Name: c.Gateways[0].Name})
		return len(remaining) == 0
	})
}

func TestUntrustedCertificateIsNotRetryable(t *testing.T) {
	c := startCluster(t)
	remote := getResult(client.NewWithOptions(client.Options{Endpoint: c.Gateways[0].URL, Token: issueToken(c, allRights...)}))(t)
	err := getError(remote.Create(t.Context(), "acme/a", client.CreateOptions{}))
	require.ErrorIs(t, err, client.ErrPermissionDenied)
	require.ErrorContains(t, err, "SNAPWS_CA_FILE")
}

func TestRevokedGatewayIsNotReady(t *testing.T) {
	c := startCluster(t)
	gateway := c.Gateways[0]
	testcluster.WaitUntil(t, "the revocation is confirmed", func() bool {
		_, exitCode := c.RunCLI(c.Executors[0], "cluster", "revoke", gateway.Name, "--identity-dir", c.Storage[0].IdentityDirectory)
		return exitCode == 0
	})
	testcluster.WaitUntil(t, "the gateway is not ready", func() bool {
		err := gateway.CheckReady(t.Context())
		return err != nil && strings.Contains(err.Error(), "is revoked")
	})
}
