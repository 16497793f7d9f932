package packstore_test

import (
	"io"
	"math/rand/v2"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/storage/packstore"
	"github.com/quillfern/snapws/internal/storage/packstore/packtest"
)

// delayedBody calls delay before each read.
type delayedBody struct {
	io.ReadCloser
	delay func()
}

func (b delayedBody) Read(buffer []byte) (int, error) {
	b.delay()
	return b.ReadCloser.Read(buffer)
}

func TestConcurrentLargeUploadsWaitForBusyNodes(t *testing.T) {
	t.Parallel()
	const uploadCount, uploadBytes, replicaCount = 12, 5 << 20, 3
	cluster := packtest.Start(t, 5, packstore.Config{})
	for _, node := range cluster.Nodes {
		node.Store.SetLargeUploadLimit(1)
		node.Intercept(func(writer http.ResponseWriter, request *http.Request, next http.Handler) {
			request = request.WithContext(request.Context())
			request.Body = delayedBody{request.Body, sync.OnceFunc(func() { time.Sleep(600 * time.Millisecond) })}
			next.ServeHTTP(writer, request)
		})
	}
	var uploads errgroup.Group
	for seed := range byte(uploadCount) {
		var content packtest.Content
		source := rand.NewChaCha8([32]byte{seed})
		for range uploadBytes / chunk.MaxSize {
			data := make([]byte, chunk.MaxSize)
			_, _ = source.Read(data) // It never fails.
			content.Add(data)
		}
		client := cluster.NewClient(cluster, "a")
		client.RetryTimeout = time.Second // The queue takes several times as long to drain.
		uploads.Go(func() error {
			_, err := content.Upload(t.Context(), client)
			return err
		})
	}
	require.NoError(t, uploads.Wait())

	var storedBytes int64
	for _, node := range cluster.Nodes {
		sizes := node.Disk.ListFiles()
		assert.NotEmpty(t, sizes, "node %d has no replica", node.ID)
		for _, size := range sizes {
			storedBytes += size
		}
	}
	require.Less(t, float64(storedBytes)/(uploadCount*uploadBytes), 1.2*replicaCount)
}

func TestReadWaitsForABusyNode(t *testing.T) {
	cluster := packtest.Start(t, 1, packstore.Config{})
	node, workspace := cluster.Nodes[0], cluster.CreateWorkspace(packtest.GenerateContent(1, 1000))
	cluster.Client.RetryTimeout = time.Nanosecond
	release := node.Store.OccupyExecutorReads()
	var readCount atomic.Int64
	node.Intercept(func(writer http.ResponseWriter, request *http.Request, next http.Handler) {
		if packtest.IsRangeRead(request) && request.TLS.PeerCertificates[0].Subject.CommonName == "executor" && readCount.Add(1) == 4 {
			release()
		}
		next.ServeHTTP(writer, request)
	})
	require.NoError(t, workspace.Read(t.Context(), cluster.Client))
}
