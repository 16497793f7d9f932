package gateway_test

import (
	"archive/tar"
	"bytes"
	"compress/gzip"
	"fmt"
	"io"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
)

// createArchive returns a compressed archive of count members, whose content is zeros.
func createArchive(t *testing.T, count int, getHeader func(name string) tar.Header) io.Reader {
	var output bytes.Buffer
	compressor := gzip.NewWriter(&output)
	archive := tar.NewWriter(compressor)
	for index := range count {
		header := getHeader(fmt.Sprint(index))
		require.NoError(t, archive.WriteHeader(&header))
		getResult(archive.Write(make([]byte, header.Size)))(t)
	}
	require.NoError(t, archive.Close())
	require.NoError(t, compressor.Close())
	return &output
}

func newLongLink(name string) tar.Header {
	return tar.Header{Name: name, Typeflag: tar.TypeSymlink, Linkname: strings.Repeat("x", 4000)}
}

func TestUploadCountsAtItsUnpackedSize(t *testing.T) {
	c, ctx := startCluster(t, "--token-max-upload=1MB"), t.Context()
	remote, deepPath := c.Gateways[0].NewClient(issueToken(c, allRights...)), strings.Repeat("a/", 400)+"file"
	for name, archive := range map[string]io.Reader{
		"content":     createArchive(t, 2, func(name string) tar.Header { return tar.Header{Name: name, Size: 600_000} }),
		"links":       createArchive(t, 50, newLongLink),
		"directories": createArchive(t, 1, func(string) tar.Header { return tar.Header{Name: deepPath} }),
		"headers": createArchive(t, 4, func(name string) tar.Header {
			return tar.Header{Name: name, PAXRecords: map[string]string{"comment": strings.Repeat("x", 300_000)}}
		}),
	} {
		assert.ErrorIs(t, getError(remote.Create(ctx, "acme/"+name, client.CreateOptions{FromTar: archive})), client.ErrLimitExceeded, name)
	}
	archive := createArchive(t, 2, func(name string) tar.Header { return tar.Header{Name: name, Size: 450_000} })
	created := getResult(remote.Create(ctx, "acme/a", client.CreateOptions{FromTar: archive}))(t)
	options := client.PutOptions{BaseGeneration: 1, GenerationID: created.GenerationID}
	require.ErrorIs(t, getError(remote.Put(ctx, "acme/a", deepPath, strings.NewReader(""), options)), client.ErrLimitExceeded)
}

func TestUnsavedUploadCountsAgainstItsToken(t *testing.T) {
	c, ctx := startCluster(t, "--token-max-upload=1MB"), t.Context()
	remote, random := c.Gateways[0].NewClient(issueToken(c, allRights...)), rand.NewChaCha8([32]byte{})
	putContent := func(caller *client.Client, byteCount int64) error {
		head := getResult(caller.ListFiles(ctx, "acme/a", "", client.ListOptions{}))(t)
		options := client.PutOptions{BaseGeneration: head.Generation, GenerationID: head.GenerationID}
		content := make([]byte, byteCount)
		getResult(random.Read(content))(t)
		return getError(caller.Put(ctx, "acme/a", "file", bytes.NewReader(content), options))
	}
	c.Create("acme/a", "")
	for range 2 {
		require.NoError(t, putContent(remote, 450_000))
	}
	getResult(c.Executors[0].Client.SetQuota(ctx, "acme/", client.QuotaLimits{StoredBytes: new(int64(1))}))(t)
	require.ErrorIs(t, putContent(remote, 450_000), client.ErrLimitExceeded)
	require.ErrorIs(t, putContent(remote, 600_000), client.ErrBusy)
	require.ErrorIs(t, putContent(c.Gateways[0].NewClient(issueToken(c, allRights...)), 600_000), client.ErrLimitExceeded)
	require.NoError(t, putContent(remote, 0))
}

func TestUnsavedMergeCountsAgainstItsToken(t *testing.T) {
	c, ctx := startCluster(t, "--token-max-upload=1MB"), t.Context()
	operator, content := c.Executors[0].Client, make([]byte, 600_000)
	getResult(rand.NewChaCha8([32]byte{}).Read(content))(t)
	merge := func(caller *client.Client, workspace string, isDryRun bool) error {
		return getError(caller.Merge(ctx, workspace, client.MergeOptions{Fork: workspace + "-fork", DryRun: isDryRun}))
	}
	for _, workspace := range []string{"acme/saved", "acme/judged", "acme/refused"} {
		c.Create(workspace, "")
		getResult(operator.Fork(ctx, workspace, workspace+"-fork", client.ForkOptions{}))(t)
		putAtHead(t, operator, workspace+"-fork", "file", string(content))
	}
	remote := c.Gateways[0].NewClient(issueToken(c, allRights...))
	require.NoError(t, merge(remote, "acme/saved", false))
	require.NoError(t, merge(remote, "acme/judged", true))
	require.ErrorIs(t, merge(remote, "acme/judged", true), client.ErrBusy)

	getResult(operator.SetQuota(ctx, "acme/", client.QuotaLimits{StoredBytes: new(int64(1))}))(t)
	remote = c.Gateways[0].NewClient(issueToken(c, allRights...))
	require.ErrorIs(t, merge(remote, "acme/refused", false), client.ErrLimitExceeded)
	require.ErrorIs(t, merge(remote, "acme/refused", false), client.ErrBusy)
}

func TestQuotaCountsMetadata(t *testing.T) {
	c, ctx := startCluster(t), t.Context()
	remote := c.Gateways[0].NewClient(issueToken(c, allRights...))
	getResult(c.Executors[0].Client.SetQuota(ctx, "acme/", client.QuotaLimits{StoredBytes: new(int64(1000))}))(t)
	getResult(remote.Create(ctx, "acme/a", client.CreateOptions{FromTar: createArchive(t, 50, newLongLink)}))(t)
	require.Greater(t, getResult(remote.ListQuotas(ctx, ""))(t)[0].StoredBytes, int64(200_000))
	require.Greater(t, getResult(remote.ListUsage(ctx, "acme/a"))(t)[0].MetadataBytes, int64(200_000))
	_, err := remote.Create(ctx, "acme/b", client.CreateOptions{FromTar: createArchive(t, 50, newLongLink)})
	require.ErrorIs(t, err, client.ErrLimitExceeded)
}

func TestQuotaBoundsTags(t *testing.T) {
	c, ctx := startCluster(t), t.Context()
	remote := c.Gateways[0].NewClient(issueToken(c, allRights...))
	c.Create("acme/a", "")
	putAtHead(t, remote, "acme/a", "note", "text")
	getResult(c.Executors[0].Client.SetQuota(ctx, "acme/", client.QuotaLimits{StoredBytes: new(int64(1))}))(t)
	_, err := remote.Tag(ctx, "acme/a", strings.Repeat("x", 255), 1)
	require.ErrorIs(t, err, client.ErrLimitExceeded)

	// Its result has MaxQuotaOvershoot of room.
	head := getResult(remote.ListFiles(ctx, "acme/a", "", client.ListOptions{}))(t)
	options := client.CommitFilesOptions{BaseGeneration: 2, GenerationID: head.GenerationID, RequestID: strings.Repeat("x", 255)}
	require.False(t, getResult(remote.CommitFiles(ctx, "acme/a", []client.FileChange{{Path: "note", Content: strings.NewReader("text")}}, options))(t).Changed)
}
