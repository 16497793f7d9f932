package storageclient

import (
	"context"
	"net/http"
	"sync/atomic"

	"github.com/quillfern/snapws/internal/cluster/transport"
)

// A cellSender names the client's cell in each call, so that another cell's node at a reused address rejects it.
type cellSender struct {
	httpClient *http.Client
	// cell is 0 until the client has a membership.
	cell atomic.Int32
}

func (s *cellSender) addCell(ctx context.Context) context.Context {
	return transport.WithCell(ctx, int(s.cell.Load()))
}

// Do implements connect.HTTPClient.
func (s *cellSender) Do(request *http.Request) (*http.Response, error) {
	return s.httpClient.Do(request.WithContext(s.addCell(request.Context())))
}
