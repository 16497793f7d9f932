package linkpacer

import (
	"cmp"
	"context"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"slices"
	"strings"

	"github.com/quillfern/snapws/internal/cluster/packclient"
)

type roundTripperFunc func(*http.Request) (*http.Response, error)

func (f roundTripperFunc) RoundTrip(request *http.Request) (*http.Response, error) { return f(request) }

// WrapClient paces the bodies of a TLS client's requests and responses. An upgraded connection is one of Raft's streams, and is observed instead.
func (p *Pacer) WrapClient(client *http.Client) *http.Client {
	observe := &httptrace.ClientTrace{GotConn: func(info httptrace.GotConnInfo) {
		p.streams.addConnection(info.Conn.(*tls.Conn).NetConn().(*net.TCPConn))
	}}
	return &http.Client{Transport: roundTripperFunc(func(request *http.Request) (*http.Response, error) {
		ctx := request.Context()
		if request.Header.Get("Upgrade") != "" {
			return client.Transport.RoundTrip(request.WithContext(httptrace.WithClientTrace(ctx, observe)))
		}
		request = request.WithContext(ctx)
		request.Body = p.wrapBody(ctx, &p.egress, request.Body, request.ContentLength)
		response, err := client.Transport.RoundTrip(request)
		if err == nil {
			response.Body = p.wrapBody(ctx, &p.ingress, response.Body, response.ContentLength)
		}
		return response, err
	})}
}

// WrapHandler paces the bodies of requests and responses.
func (p *Pacer) WrapHandler(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if ctx := request.Context(); p.streams.hasStreams.Load() && request.Header.Get("Upgrade") == "" {
			request = request.WithContext(ctx)
			request.Body = p.wrapBody(ctx, &p.ingress, request.Body, request.ContentLength)
			if body, isPaced := request.Body.(*pacedBody); isPaced && request.Header.Get("Expect") != "" {
				body.withheldBytes = request.ContentLength
			}
			writer = &pacedWriter{writer, transfer{ctx: ctx, pacer: p, direction: &p.egress, class: classifyResponse(request)}}
		}
		next.ServeHTTP(writer, request)
	})
}

func classifyResponse(request *http.Request) class {
	switch {
	case request.Header.Get(packclient.WaitingReadHeader) != "":
		return waitingReadClass
	case strings.HasPrefix(request.URL.Path, packclient.ShardPathPrefix):
		return bulkClass
	}
	return callClass
}

func (p *Pacer) wrapBody(ctx context.Context, d *direction, body io.ReadCloser, contentLength int64) io.ReadCloser {
	if body == nil || contentLength == 0 || !p.streams.hasStreams.Load() {
		return body
	}
	return &pacedBody{ReadCloser: body, transfer: transfer{ctx: ctx, pacer: p, direction: d}}
}

type pacedBody struct {
	io.ReadCloser
	transfer
	// withheldBytes is the length of a body with "Expect: 100-continue" until the first read, which lets the client send it.
	withheldBytes int64
}

func (b *pacedBody) Read(buffer []byte) (int, error) {
	if b.withheldBytes > 0 {
		if err := b.prepay(b.withheldBytes); err != nil {
			return 0, err
		}
		b.withheldBytes = 0
	}
	count, err := b.ReadCloser.Read(buffer[:min(len(buffer), pieceBytes)])
	if count == 0 {
		return 0, err
	}
	return count, cmp.Or(b.waitForPiece(count), err)
}

type pacedWriter struct {
	http.ResponseWriter
	transfer
}

func (w *pacedWriter) Write(data []byte) (total int, err error) {
	for piece := range slices.Chunk(data, pieceBytes) {
		if err := w.waitForPiece(len(piece)); err != nil {
			return total, err
		}
		count, err := w.ResponseWriter.Write(piece)
		if total += count; err != nil {
			return total, err
		}
	}
	return total, nil
}

// Flush implements http.Flusher, which Connect's streams require.
func (w *pacedWriter) Flush() { w.ResponseWriter.(http.Flusher).Flush() }

// Unwrap serves http.ResponseController.
func (w *pacedWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }
