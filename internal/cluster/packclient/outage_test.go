package packclient_test

import (
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/storage/packstore"
	"github.com/quillfern/snapws/internal/storage/packstore/packtest"
)

func TestUploadStartsNoAttemptThatWouldOutlastItsRetryTimeout(t *testing.T) {
	const attemptDuration = 600 * time.Millisecond
	cluster := packtest.Start(t, 1, packstore.Config{})
	var requestCount atomic.Int64
	cluster.Nodes[0].Intercept(func(writer http.ResponseWriter, request *http.Request, next http.Handler) {
		requestCount.Add(1)
		time.Sleep(attemptDuration)
		packtest.Drop(writer, request, next)
	})
	cluster.Client.RetryTimeout = attemptDuration * 3 / 2
	_, err := packtest.GenerateContent(1, 1000).Upload(t.Context(), cluster.Client)
	require.Equal(t, apierror.Unavailable, apierror.From(err).Code)
	require.EqualValues(t, 1, requestCount.Load())
}
