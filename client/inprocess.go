package client

import (
	"bytes"
	"io"
	"net/http"
)

// NewInProcess returns a client that calls handler, an implementation of the executor's API, without a socket.
// Responses are buffered, so calls that stream, such as Reserve, are not supported.
func NewInProcess(handler http.Handler) *Client {
	c := &Client{socketPath: "in-process", transport: &http.Transport{}, isInProcess: true}
	c.service = newService(handlerTransport{handler})
	return c
}

type handlerTransport struct{ handler http.Handler }

func (t handlerTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	defer request.Body.Close()
	recorder := &responseRecorder{response: http.Response{StatusCode: http.StatusOK, Header: http.Header{}, Request: request}}
	t.handler.ServeHTTP(recorder, request)
	recorder.response.Body = io.NopCloser(&recorder.Buffer)
	return &recorder.response, nil
}

type responseRecorder struct {
	bytes.Buffer
	response http.Response
}

func (r *responseRecorder) Header() http.Header        { return r.response.Header }
func (r *responseRecorder) WriteHeader(statusCode int) { r.response.StatusCode = statusCode }
