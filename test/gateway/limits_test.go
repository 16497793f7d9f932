package gateway_test

import (
	"bytes"
	"context"
	"io"
	"iter"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/internal/access"
	"github.com/quillfern/snapws/test/testcluster"
)

// openWatch returns the result of the first message of a watch, which lasts until ctx ends.
func openWatch(ctx context.Context, t *testing.T, caller *client.Client, workspace string) error {
	next, stop := iter.Pull2(caller.Watch(ctx, workspace, client.WatchOptions{After: new(uint64(0))}))
	t.Cleanup(stop)
	_, err, _ := next()
	return err
}

func TestTokenBeyondItsLimitsDelaysNoOtherToken(t *testing.T) {
	c, ctx := startCluster(t, "--token-max-calls=1", "--token-max-streams=1", "--token-max-upload=1MB"), t.Context()
	limited, other := c.Gateways[0].NewClient(issueToken(c, allRights...)), c.Gateways[0].NewClient(issueToken(c, allRights...))
	c.Create("acme/a", "")
	watchContext, endWatch := context.WithCancel(ctx)
	defer endWatch()
	require.NoError(t, openWatch(watchContext, t, limited, "acme/a"))
	require.ErrorIs(t, openWatch(ctx, t, limited, "acme/a"), client.ErrBusy)
	require.NoError(t, openWatch(ctx, t, other, "acme/a"))
	endWatch()
	testcluster.WaitUntil(t, "the ended watch frees its slot", func() bool { return openWatch(ctx, t, limited, "acme/a") == nil })

	options := client.PutOptions{BaseGeneration: 1, GenerationID: getResult(limited.ListFiles(ctx, "acme/a", "", client.ListOptions{}))(t).GenerationID}
	blocked, result := c.Gateways[0].BlockAt("commit.before-effect"), make(chan error)
	go func() { result <- getError(limited.Put(ctx, "acme/a", "file", strings.NewReader("content"), options)) }()
	blocked.WaitForHits(1)
	require.ErrorIs(t, getError(limited.ReadLog(ctx, "acme/a", client.LogOptions{})), client.ErrBusy)
	getResult(other.ReadLog(ctx, "acme/a", client.LogOptions{}))(t)
	blocked.Disable()
	require.NoError(t, <-result)

	require.ErrorIs(t, getError(other.Put(ctx, "acme/a", "large", bytes.NewReader(make([]byte, 32<<20)), options)), client.ErrLimitExceeded)
	options.Message = strings.Repeat("x", 5<<20)
	require.ErrorIs(t, getError(limited.Put(ctx, "acme/a", "large", nil, options)), client.ErrLimitExceeded)
}

func TestStreamsEndWhenTheirTokenExpires(t *testing.T) {
	c, ctx := startCluster(t, "--token-max-calls=1"), t.Context()
	c.Create("acme/a", "")
	large, _ := io.ReadAll(io.LimitReader(rand.NewChaCha8([32]byte{}), 24<<20)) // It exceeds the socket buffers.
	head := putAtHead(t, c.Executors[0].Client, "acme/a", "large", string(large))
	// On a slow machine a call can begin after the expiry, and then has the same result.
	newShortLivedClient := func() *client.Client {
		return c.Gateways[0].NewClient(c.IssueToken(access.Grant{Subject: "acme-api", Prefix: "acme/", Rights: allRights}, 2*time.Second))
	}
	uploader, reader, watcher := newShortLivedClient(), newShortLivedClient(), newShortLivedClient() // The last one expires last.

	stalledOutput, output := io.Pipe()
	readErr := make(chan error)
	go func() { readErr <- getError(reader.ReadFile(ctx, "acme/a", "large", output, client.ReadOptions{})) }()
	stalledInput, input := io.Pipe()
	putErr := make(chan error)
	go func() {
		options := client.PutOptions{BaseGeneration: head.Generation, GenerationID: head.GenerationID}
		putErr <- getError(uploader.Put(ctx, "acme/a", "late", io.MultiReader(bytes.NewReader(large[:1<<20]), stalledInput), options))
	}()

	for _, err := range watcher.Watch(ctx, "acme/a", client.WatchOptions{}) {
		require.ErrorIs(t, err, client.ErrPermissionDenied)
		require.ErrorContains(t, err, "the token expired")
	}
	require.NoError(t, input.Close())
	require.ErrorIs(t, <-putErr, client.ErrPermissionDenied)
	require.Len(t, getResult(c.Executors[0].Client.ReadLog(ctx, "acme/a", client.LogOptions{}))(t), 2)
	testcluster.WaitUntil(t, "the stalled read has released its pin", func() bool {
		return len(getResult(c.Executors[0].Client.ListOpenMounts(ctx))(t)) == 0
	})
	go func() { _, _ = io.Copy(io.Discard, stalledOutput) }()
	require.Error(t, <-readErr)
	require.NoError(t, output.Close())
}
