package writeback

import (
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/proto/pb/pbconnect"
	"github.com/quillfern/snapws/test/testcluster"
)

func TestResumedExecutorCompletesTheCleanupOfRuns(t *testing.T) {
	testcluster.RequireIntegration(t)
	const runCount = 16
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Config{StorageCount: 1, ExecutorCount: 1})
	w, executor := newWorkspace(t, cluster, ""), cluster.Executors[0]
	ctx, cancel := context.WithCancel(t.Context())
	var runs sync.WaitGroup
	defer runs.Wait()
	defer cancel()
	var startedCount atomic.Int32
	for index := range runCount {
		options := client.RunOptions{ScratchDirectory: cluster.NewDirectory(), DiscardOnFailure: index%2 == 0}
		runs.Go(func() {
			_, err := executor.Client.Run(ctx, w.name, options, func(ctx context.Context, mount client.Mount) error {
				if options.DiscardOnFailure {
					assert.NoError(t, os.WriteFile(filepath.Join(mount.Path, "work"), nil, 0o644))
				}
				startedCount.Add(1)
				<-ctx.Done()
				return ctx.Err()
			})
			assert.ErrorIs(t, err, context.Canceled)
		})
	}
	testcluster.WaitUntil(t, "each run has its mount", func() bool { return startedCount.Load() == runCount })
	executor.Pause()
	cancel()
	runs.Wait()
	executor.Resume()
	w.waitUntilUnmounted()
}

func TestRemovalOfATTLOutlivesItsCaller(t *testing.T) {
	testcluster.RequireIntegration(t)
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Config{StorageCount: 1, ExecutorCount: 1, Backend: testcluster.Copy})
	w, executor := newWorkspace(t, cluster, ""), cluster.Executors[0]
	r := w.mountWith(0, client.MountOptions{TTL: time.Hour}).execute("echo 1 > a")
	// The executor locks the mount for the acknowledgement, and the caller leaves meanwhile, as a run does at the end of its timeout.
	r.commitWithoutReply(newClientWithoutReplies(t, cluster), plain)
	connection, err := new(net.Dialer).DialContext(t.Context(), "unix", executor.Socket)
	require.NoError(t, err)
	body := fmt.Sprintf(`{"directory": %q, "ttlNs": 0}`, base64.StdEncoding.EncodeToString([]byte(r.Path)))
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, "http://executor"+pbconnect.ExecutorServiceRenewProcedure, strings.NewReader(body))
	require.NoError(t, err)
	request.Header.Set("Content-Type", "application/json")
	require.NoError(t, errors.Join(request.Write(connection), connection.Close()))
	testcluster.WaitUntil(t, "the mount has no TTL", func() bool { return w.listMounts()[0].TTLSeconds == 0 })
}
