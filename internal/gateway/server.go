package gateway

import (
	"net/http"
	"strconv"
)

const (
	maxHeaderBytes = 32 << 10
	// An HTTP/2 connection's window covers those of all its streams, so that an upload that waits for storage stops no other call.
	maxStreamCount, streamWindowBytes = 250, 1 << 20
)

func newServer(handler http.Handler) *http.Server {
	return &http.Server{
		Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			handler.ServeHTTP(unaryLengthWriter{writer}, request)
		}),
		MaxHeaderBytes: maxHeaderBytes,
		HTTP2: &http.HTTP2Config{
			MaxConcurrentStreams: maxStreamCount, MaxReceiveBufferPerStream: streamWindowBytes, MaxReceiveBufferPerConnection: (maxStreamCount + 1) * streamWindowBytes,
		},
	}
}

// unaryLengthWriter gives a unary result, which Connect writes at once, its Content-Length. Over HTTP/1.0, which some proxies use,
// a response without one ends with its connection, and a truncated protobuf message can be valid. A stream has its own last message.
type unaryLengthWriter struct{ http.ResponseWriter }

func (w unaryLengthWriter) Write(data []byte) (int, error) {
	if contentType := w.Header().Get("Content-Type"); contentType == "application/proto" || contentType == "application/json" {
		w.Header().Set("Content-Length", strconv.Itoa(len(data)))
	}
	return w.ResponseWriter.Write(data)
}

// Flush implements http.Flusher, which Connect's streams require.
func (w unaryLengthWriter) Flush() { w.ResponseWriter.(http.Flusher).Flush() }

// Unwrap serves http.ResponseController.
func (w unaryLengthWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }
