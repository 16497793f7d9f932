package gc_test

import (
	"net/http"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/storage/gc"
	"github.com/quillfern/snapws/internal/storage/packstore"
	"github.com/quillfern/snapws/internal/storage/packstore/packtest"
	"github.com/quillfern/snapws/proto/pb"
)

// The reader has resolved its chunks, and their packs are merged and deleted before its first read is served.
func TestCompactionUnderAReader(t *testing.T) {
	cluster := packtest.Start(t, 3, packstore.Config{KeepReplicas: true})
	content := packtest.GenerateContent(1, 4<<20)
	var oldPacks []*pb.Pack
	for _, bounds := range [][2]int{{0, len(content.Refs) / 2}, {len(content.Refs) / 2, len(content.Refs)}} {
		part := packtest.Content{Refs: content.Refs[bounds[0]:bounds[1]], Data: content.Data[bounds[0]:bounds[1]]}
		packs, err := part.Upload(t.Context(), cluster.Client)
		require.NoError(t, err)
		oldPacks = append(oldPacks, packs...)
	}
	workspace, err := cluster.Publish(content, 0, oldPacks)
	require.NoError(t, err)

	collector := gc.New(cluster.Nodes[0].ID, cluster, cluster.Nodes[0].Client, cluster.Nodes[0].Store)
	compact := sync.OnceFunc(func() {
		_, err := collector.CollectWorkspace(t.Context(), workspace.ID)
		assert.NoError(t, err)
		cluster.Maintain()
	})
	for _, node := range cluster.Nodes {
		node.Intercept(func(writer http.ResponseWriter, request *http.Request, next http.Handler) {
			if packtest.IsRangeRead(request) && request.TLS.PeerCertificates[0].Subject.CommonName == "executor" {
				compact()
			}
			next.ServeHTTP(writer, request)
		})
	}
	require.NoError(t, workspace.Read(t.Context(), cluster.Client))

	packs := cluster.ListPacks()
	require.Len(t, packs, 1)
	fileCount := 0
	for _, node := range cluster.Nodes {
		fileCount += len(node.Disk.ListFiles())
	}
	require.Less(t, fileCount, 2*len(oldPacks), "the old packs' files are gone")
}
