package writeback

import (
	"context"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/testcluster"
)

func TestUnansweredRenewalOrDrainHasAnUnknownOutcome(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Config{Backend: testcluster.Copy, StorageCount: 1, ExecutorCount: 1})
	lossyClient, r := newClientWithoutReplies(t, cluster), newWorkspace(t, cluster, "").mount(0, "")
	_, err := lossyClient.SetTTL(t.Context(), r.Path, time.Hour)
	requireCode(t, err, client.ErrOutcomeUnknown)
	_, err = lossyClient.SetDraining(t.Context(), true)
	requireCode(t, err, client.ErrOutcomeUnknown)
}

func TestFailedPutRewindsItsReader(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Config{Backend: testcluster.Copy, StorageCount: 1, ExecutorCount: 1})
	w, content := newWorkspace(t, cluster, ""), strings.NewReader("content")
	_, err := w.getClient(0).Put(t.Context(), w.name, "file", content,
		testcluster.GetPutOptions(t, w.getClient(0), w.name, w.change("echo 1 > file")-1))
	requireCode(t, err, client.ErrConflict)
	_, err = w.getClient(0).Put(t.Context(), w.name, "file", content, testcluster.GetPutOptions(t, w.getClient(0), w.name, 2))
	require.NoError(t, err)
	require.Equal(t, "content", w.readHead()["file"])
}

// cancelingReader cancels a context in each read, after it has consumed bytes.
type cancelingReader struct {
	io.ReadSeeker
	cancel context.CancelFunc
}

func (r cancelingReader) Read(buffer []byte) (int, error) {
	byteCount, _ := r.ReadSeeker.Read(buffer[:3])
	r.cancel()
	return byteCount, context.Canceled
}

func TestCanceledPutRewindsItsReader(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Config{Backend: testcluster.Copy, StorageCount: 1, ExecutorCount: 1})
	w, path := newWorkspace(t, cluster, ""), filepath.Join(t.TempDir(), "input")
	require.NoError(t, os.WriteFile(path, []byte("skipped content"), 0o600))
	file, err := os.Open(path)
	require.NoError(t, err)
	defer file.Close()
	_, err = file.Seek(int64(len("skipped ")), io.SeekStart)
	require.NoError(t, err)

	ctx, cancel := context.WithCancel(t.Context())
	_, err = w.getClient(0).Put(ctx, w.name, "file", cancelingReader{file, cancel},
		testcluster.GetPutOptions(t, w.getClient(0), w.name, 1))
	requireCode(t, err, client.ErrUnavailable)
	_, err = w.getClient(0).Put(t.Context(), w.name+"-missing", "file", file, testcluster.GetPutOptions(t, w.getClient(0), w.name+"-missing", 1))
	requireCode(t, err, client.ErrNotFound)
	_, err = w.getClient(0).Put(t.Context(), w.name, "file", file, testcluster.GetPutOptions(t, w.getClient(0), w.name, 1))
	require.NoError(t, err)
	require.Equal(t, "content", w.readHead()["file"])
	remainder, err := io.ReadAll(file)
	require.NoError(t, err)
	require.Empty(t, remainder)
}
