package packstore_test

import (
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/cluster/packclient"
	"github.com/quillfern/snapws/internal/storage/packstore"
	"github.com/quillfern/snapws/internal/storage/packstore/packtest"
	"github.com/quillfern/snapws/internal/storage/state"
)

func TestUploadOutlastsTheGracePeriodOfItsFirstPack(t *testing.T) {
	cluster := packtest.Start(t, 1, packstore.Config{})
	cluster.Client.ReceiptRenewalInterval = 10 * time.Millisecond
	node, content := cluster.Nodes[0], packtest.GenerateContent(1, 26<<20)
	var renewalCount atomic.Int64
	node.Intercept(func(writer http.ResponseWriter, request *http.Request, next http.Handler) {
		if next.ServeHTTP(writer, request); request.Method == http.MethodPost && strings.HasPrefix(request.URL.Path, packclient.ShardPathPrefix) {
			renewalCount.Add(1)
		}
	})
	waitForRenewal := func() {
		expected := renewalCount.Load() + 3 // The client has the reply to the second, which began after this call.
		assert.Eventually(t, func() bool { return renewalCount.Load() >= expected }, time.Minute, time.Millisecond)
	}
	records, err := cluster.Client.UploadPipelined(t.Context(), content.Refs, func(index int, _ []byte) ([]byte, error) {
		if index == len(content.Refs)-1 {
			waitForRenewal()
			for range 2 {
				cluster.AdvanceClock(state.UploadGrace * 2 / 3)
				waitForRenewal()
			}
		}
		return content.Data[index], nil
	})
	require.NoError(t, err)
	require.Len(t, records, 2)
	_, err = cluster.Publish(content, 0, records)
	require.NoError(t, err)
}
