package packstore_test

import (
	"context"
	"io"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/cluster/packclient"
	"github.com/quillfern/snapws/internal/storage/packstore"
	"github.com/quillfern/snapws/internal/storage/packstore/packtest"
	"github.com/quillfern/snapws/internal/storage/state/statetest"
	"github.com/quillfern/snapws/proto/pb"
)

func TestErasureDeletesTheUploadsThatNoCommitNamesInTime(t *testing.T) {
	cluster := packtest.Start(t, 1, packstore.Config{})
	node := cluster.Nodes[0]
	cluster.AdvanceClock(time.Hour)
	slow, abandoned := packtest.GenerateContent(1, 1000), packtest.GenerateContent(2, 1000)
	slowRecords, err := slow.Upload(t.Context(), cluster.Client)
	require.NoError(t, err)
	abandonedRecords, err := abandoned.Upload(packclient.WithOwner(t.Context(), []byte("purged")), cluster.Client)
	require.NoError(t, err)
	_, err = packtest.GenerateContent(3, 1000).Upload(t.Context(), cluster.Client) // Its owner is unknown.
	require.NoError(t, err)
	unrelated := packtest.GenerateContent(4, 1000)
	unrelatedRecords, err := unrelated.Upload(packclient.WithOwner(t.Context(), []byte("unrelated")), cluster.Client)
	require.NoError(t, err)
	purges := &pb.ListPurgesResponse{Purges: []*pb.PurgeRecord{{Name: "purged"}}}

	ctx, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
	defer cancel()
	require.ErrorIs(t, node.Store.EraseUnlistedShards(ctx, purges), context.DeadlineExceeded)
	committed, err := cluster.Publish(slow, 0, slowRecords)
	require.NoError(t, err)

	cluster.AdvanceClock(30 * time.Second)
	require.NoError(t, node.Store.EraseUnlistedShards(t.Context(), purges))
	require.Len(t, node.Disk.ListFiles(), 2)
	_, err = cluster.Publish(unrelated, 0, unrelatedRecords)
	require.NoError(t, err)
	require.NoError(t, committed.Read(t.Context(), cluster.Client))
	_, err = cluster.Publish(abandoned, 0, abandonedRecords)
	require.Equal(t, apierror.UploadExpired, apierror.From(err).Code)
}

func TestErasureCoversAReencodingInProgress(t *testing.T) {
	// The first node stalls before its write begins, or in the middle of it.
	for name, stalledByteCount := range map[string]int64{"before the write": 0, "during the write": 100_000} {
		t.Run(name, func(t *testing.T) {
			cluster := packtest.Start(t, 3, packstore.Config{})
			node, workspace := cluster.Nodes[0], cluster.CreateWorkspace(packtest.GenerateContent(1, 2<<20))
			stalled, markStalled := context.WithCancel(t.Context())
			resumed, resume := context.WithCancel(t.Context())
			defer resume()
			var writes sync.RWMutex
			earlierFiles := node.Disk.ListFiles()
			node.Intercept(func(writer http.ResponseWriter, request *http.Request, next http.Handler) {
				if request.Method == http.MethodPut {
					writes.RLock()
					defer writes.RUnlock()
					defer func() { assert.Subset(t, earlierFiles, node.Disk.ListFiles(), "after the write, before any sweep") }()
					stall := stallingReader(func() { markStalled(); <-resumed.Done() })
					request.Body = io.NopCloser(io.MultiReader(io.LimitReader(request.Body, stalledByteCount), stall, request.Body))
				}
				next.ServeHTTP(writer, request)
			})
			var reencoding sync.WaitGroup
			reencoding.Go(func() { _ = cluster.Nodes[1].Store.MaintainCluster(t.Context(), workspace.ID); markStalled() })
			<-stalled.Done()
			_, deleteErr := cluster.Submit(t.Context(), statetest.NewCommand(&pb.DeleteWorkspace{Workspace: workspace.Name}))
			require.NoError(t, deleteErr)
			cluster.AdvanceClock(time.Second)
			require.Empty(t, cluster.ListPacks())

			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			if node.Store.EraseUnlistedShards(ctx, &pb.ListPurgesResponse{}) == nil {
				require.Empty(t, node.Disk.ListFiles(), "the erasure has finished")
			}
			resume()
			reencoding.Wait()
			writes.Lock()
			defer writes.Unlock()
		})
	}
}

// stallingReader calls its function, and is empty.
type stallingReader func()

func (r stallingReader) Read([]byte) (int, error) {
	r()
	return 0, io.EOF
}
