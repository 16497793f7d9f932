package gateway

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func startServer(t *testing.T, handler http.HandlerFunc) *httptest.Server {
	server := httptest.NewUnstartedServer(nil)
	server.Config, server.EnableHTTP2 = newServer(handler), true
	server.StartTLS()
	t.Cleanup(server.Close)
	return server
}

func TestOnlyUnaryResultsHaveALength(t *testing.T) {
	const resultBytes = 100_000
	server := startServer(t, func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("Content-Type", request.Header.Get("Content-Type"))
		_, _ = writer.Write(make([]byte, resultBytes))
	})
	for contentType, expected := range map[string]int64{"application/proto": resultBytes, "application/json": resultBytes, "application/connect+proto": -1} {
		response, err := server.Client().Post(server.URL, contentType, nil)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, expected, response.ContentLength, contentType)
	}
}

// eofSignal closes reached when it is read, which follows the sending of all earlier bytes.
type eofSignal struct{ reached chan struct{} }

func (s eofSignal) Read([]byte) (int, error) {
	close(s.reached)
	return 0, io.EOF
}

// Without room in the connection's window, it hangs.
func TestStalledUploadsStopNoOtherCallOfTheirConnection(t *testing.T) {
	resumed := make(chan struct{})
	server := startServer(t, func(_ http.ResponseWriter, request *http.Request) {
		if request.URL.Path == "/stalled" {
			<-resumed
		}
		_, _ = io.Copy(io.Discard, request.Body)
	})
	post := func(path string, body io.Reader) {
		if response, err := server.Client().Post(server.URL+path, "", body); assert.NoError(t, err) {
			assert.Equal(t, 2, response.ProtoMajor)
			assert.NoError(t, response.Body.Close())
		}
	}
	post("/", nil)
	var uploads sync.WaitGroup
	for range 3 {
		sent := make(chan struct{})
		uploads.Go(func() {
			post("/stalled", io.MultiReader(bytes.NewReader(make([]byte, streamWindowBytes)), eofSignal{sent}))
		})
		<-sent
	}
	post("/", bytes.NewReader(make([]byte, 100)))
	close(resumed)
	uploads.Wait()
}
