package gateway_test

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/testcluster"
)

// funcReader is an io.Reader without content, whose function runs when the reader before it has ended.
type funcReader func() error

func (f funcReader) Read([]byte) (int, error) { return 0, f() }

func TestPutUploadsWhileItIsReceived(t *testing.T) {
	t.Parallel()
	const partBytes, chunkBytes = 1 << 20, 256 << 10
	c, ctx := testcluster.Start(t, testcluster.Config{
		StorageCount: 1, ExecutorCount: 1, GatewayCount: 1, Backend: testcluster.Copy, GatewayFlags: []string{"--token-max-upload=8MiB"},
		Overrides: map[string]int64{"upload.stream-part-bytes": partBytes},
	}), t.Context()
	gateway, random := c.Gateways[0], rand.NewChaCha8([32]byte{})
	remote := gateway.NewClient(issueToken(c, allRights...))
	getUploadedBytes := func() int { return int(gateway.ReadMetric("snapws_upload_bytes_total")) }
	// putContent ends the content with endErr, and only after the gateway has uploaded uploadedBytes in all.
	putContent := func(remote *client.Client, content []byte, uploadedBytes int, endErr error) error {
		head, isUploaded, result := getResult(remote.ListFiles(ctx, "acme/a", "", client.ListOptions{}))(t), make(chan struct{}), make(chan error, 1)
		go func() {
			source := io.MultiReader(bytes.NewReader(content), funcReader(func() error { <-isUploaded; return endErr }))
			result <- getError(remote.Put(ctx, "acme/a", "file", source, client.PutOptions{BaseGeneration: head.Generation, GenerationID: head.GenerationID}))
		}()
		testcluster.WaitUntil(t, "the gateway has uploaded the first parts", func() bool { return getUploadedBytes() >= uploadedBytes })
		close(isUploaded)
		return <-result
	}
	c.Create("acme/a", "")
	content := make([]byte, 6*partBytes+2*chunkBytes)
	getResult(random.Read(content))(t)

	require.NoError(t, putContent(gateway.NewClient(issueToken(c, allRights...)), content, 4*partBytes, io.EOF))
	require.Equal(t, len(content), getUploadedBytes(), "each chunk is uploaded once")
	require.True(t, readFile(t, remote, "acme/a", "file") == string(content))

	content[0]++
	require.NoError(t, putContent(gateway.NewClient(issueToken(c, allRights...)), content, len(content)+chunkBytes, io.EOF))
	require.Equal(t, len(content)+chunkBytes, getUploadedBytes(), "the chunks of the base are not uploaded")
	require.True(t, readFile(t, remote, "acme/a", "file") == string(content))

	getResult(random.Read(content))(t)
	require.Error(t, putContent(remote, content, getUploadedBytes()+4*partBytes, errors.New("the source failed")))
	require.ErrorIs(t, putContent(remote, content, 0, io.EOF), client.ErrBusy, "the abandoned upload counts against the token")

	remote = gateway.NewClient(issueToken(c, allRights...))
	for range 2 {
		getResult(random.Read(content))(t)
		require.NoError(t, putContent(remote, content, getUploadedBytes()+4*partBytes, io.EOF), "a saved upload does not count")
	}
	getResult(random.Read(content))(t)
	head, uploadedBytes := getResult(remote.ListFiles(ctx, "acme/a", "", client.ListOptions{}))(t), getUploadedBytes()+4*partBytes
	isUploaded, result := make(chan struct{}), make(chan error, 1)
	waitForParts := funcReader(func() error { <-isUploaded; return io.EOF })
	changes := []client.FileChange{
		{Path: "file", Content: io.MultiReader(bytes.NewReader(content), waitForParts)}, {Path: "file", Content: strings.NewReader("replacement")},
	}
	options := client.CommitFilesOptions{BaseGeneration: head.Generation, GenerationID: head.GenerationID}
	go func() { result <- getError(remote.CommitFiles(ctx, "acme/a", changes, options)) }()
	testcluster.WaitUntil(t, "the gateway has uploaded the first parts", func() bool { return getUploadedBytes() >= uploadedBytes })
	close(isUploaded)
	require.NoError(t, <-result)
	require.ErrorIs(t, putContent(remote, content, 0, io.EOF), client.ErrBusy, "the content that a commit has left out counts against the token")
}
