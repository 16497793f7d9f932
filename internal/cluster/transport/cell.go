package transport

import (
	"context"
	"net/http"
	"strconv"

	"github.com/quillfern/snapws/internal/apierror"
)

// Cells share a CA, so TLS accepts a node of any cell at an address that a stale membership lists.
// cellHeader has the cell for which a request is meant, and in the response to an upgrade that of the server.
const cellHeader = "Snapws-Cell"

type cellKey struct{}

// WithCell makes the nodes of every other cell reject the calls under the returned context.
func WithCell(ctx context.Context, cell int) context.Context {
	return context.WithValue(ctx, cellKey{}, cell)
}

func isMeantForCell(ctx context.Context, cell int) bool {
	expected, isSet := ctx.Value(cellKey{}).(int)
	return !isSet || expected == cell
}

// RequireCell rejects the requests that are meant for another cell than cell.
func RequireCell(cell int, next http.Handler) http.Handler {
	actual := strconv.Itoa(cell)
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if expected := request.Header.Get(cellHeader); expected != "" && expected != actual {
			WriteError(writer, request, apierror.New(apierror.Unavailable, "the storage node at %s is in cell %d, expected cell %.8s", request.Host, cell, expected))
			return
		} else if request.URL.Path == StreamPath {
			writer.Header().Set(cellHeader, actual)
		}
		next.ServeHTTP(writer, request)
	})
}
