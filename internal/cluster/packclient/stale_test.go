package packclient_test

import (
	"bytes"
	"io"
	"net/http"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/storage/packstore"
	"github.com/quillfern/snapws/internal/storage/packstore/packtest"
	"github.com/quillfern/snapws/proto/pb"
	"github.com/quillfern/snapws/proto/pb/pbconnect"
)

func TestChunkThatALaggingNodeLacksIsFound(t *testing.T) {
	cluster := packtest.Start(t, 1, packstore.Config{})
	workspace := cluster.CreateWorkspace(packtest.GenerateContent(1, 3<<20))
	// The node lacks a chunk unless the read is linearizable.
	cluster.Nodes[0].Intercept(func(writer http.ResponseWriter, request *http.Request, next http.Handler) {
		if request.URL.Path == pbconnect.PackServiceResolveChunksProcedure {
			var message pb.ResolveChunksRequest
			body, err := io.ReadAll(request.Body)
			assert.NoError(t, err)
			if assert.NoError(t, proto.Unmarshal(body, &message)); message.GetMinIndex() != 0 {
				body[bytes.Index(body, message.GetHashes())] ^= 1
			}
			request.Body = io.NopCloser(bytes.NewReader(body))
		}
		next.ServeHTTP(writer, request)
	})
	require.NoError(t, cluster.Client.ReadChunks(t.Context(), workspace.ID, 1, workspace.Refs[:1], func(chunk.Hash, []byte) error { return nil }))
}
