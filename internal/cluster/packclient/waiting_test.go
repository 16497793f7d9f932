package packclient_test

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/cluster/packclient"
	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/storage/packstore"
	"github.com/quillfern/snapws/internal/storage/packstore/packtest"
	"github.com/quillfern/snapws/test/integration"
)

func locateAll(t *testing.T, cluster *packtest.Cluster, workspace packtest.Workspace) []packclient.Location {
	locations, err := cluster.Client.LocateChunks(t.Context(), workspace.ID, 0, workspace.Refs, func([]chunk.Content) error { return nil })
	require.NoError(t, err)
	return locations
}

// readWaiting reads count chunks from index on, and compares them.
func readWaiting(t *testing.T, cluster *packtest.Cluster, workspace packtest.Workspace, locations []packclient.Location, index, count int) {
	received := make(chan chunk.Content, count)
	ctx := packclient.WithWaitingRead(t.Context())
	err := cluster.Client.ReadLocated(ctx, workspace.Refs[index:][:count], locations[index:][:count], 0, func(chunks []chunk.Content) error {
		for _, content := range chunks {
			received <- chunk.Content{Hash: content.Hash, Data: append([]byte{}, content.Data...)}
		}
		return nil
	})
	require.NoError(t, err)
	require.Len(t, received, count)
	for range count {
		content := <-received
		require.Contains(t, workspace.Refs[index:][:count], chunk.Ref{Hash: chunk.ComputeHash(content.Data), Size: len(content.Data)})
	}
}

func TestWaitingReadTakesOneRequestAndOnlyItsBytes(t *testing.T) {
	cluster := packtest.Start(t, 1, packstore.Config{})
	workspace := cluster.CreateWorkspace(packtest.GenerateContent(1, 3<<20))
	locations := locateAll(t, cluster, workspace)
	requestCount := 0
	cluster.Nodes[0].Intercept(func(writer http.ResponseWriter, request *http.Request, next http.Handler) {
		requestCount++
		next.ServeHTTP(writer, request)
	})
	for index, ref := range workspace.Refs {
		before := getFetchedBytes()
		readWaiting(t, cluster, workspace, locations, index, 1)
		require.LessOrEqual(t, getFetchedBytes()-before, float64(ref.Size+1))
	}
	require.Equal(t, len(workspace.Refs), requestCount)
}

func TestWaitingReadsSurviveFaultyAndOldHolders(t *testing.T) {
	integration.RequireTag(t)
	ignoreExtraction := func(writer http.ResponseWriter, request *http.Request, next http.Handler) {
		query := request.URL.Query()
		query.Del(packclient.ExtractParameter)
		request.URL.RawQuery = query.Encode()
		next.ServeHTTP(writer, request)
	}
	interceptors := map[string]packtest.Interceptor{"dead": packtest.Drop, "silent": packtest.Hang, "wrong bytes": sendWrongBytes, "old": ignoreExtraction}
	for name, interceptor := range interceptors {
		t.Run(name, func(t *testing.T) {
			runOnEachEncoding(t, func(t *testing.T, cluster *packtest.Cluster, workspace packtest.Workspace) {
				locations := locateAll(t, cluster, workspace)
				listFirstHolders(cluster)[0].Intercept(interceptor)
				for index := 0; index+3 <= len(workspace.Refs); index += 3 {
					readWaiting(t, cluster, workspace, locations, index, 3)
				}
			})
		})
	}
}

func TestEveryPackIsReachableWithAllMembersButF(t *testing.T) {
	cluster := packtest.Start(t, 5, packstore.Config{})
	for failedCount, node := range cluster.Nodes[:4] {
		require.Equal(t, failedCount <= 2, cluster.Client.ReachesEveryPack(t.Context()), "with %d failed nodes", failedCount)
		node.Intercept(packtest.Drop)
	}
}
