package transport

import (
	"context"
	"net"
	"net/http"
	"sync"

	"github.com/quillfern/snapws/internal/apierror"
)

// Denylist holds the names of revoked identities. It only grows, and its zero value is empty.
type Denylist struct {
	// byName maps the name of each peer and of each revoked identity to its *peerAccess.
	byName sync.Map
}

// peerAccess has a context that ends when the peer is revoked.
type peerAccess struct {
	ctx    context.Context
	revoke context.CancelFunc
}

func (d *Denylist) getAccess(name string) *peerAccess {
	value, exists := d.byName.Load(name)
	if !exists {
		access := &peerAccess{}
		access.ctx, access.revoke = context.WithCancel(context.Background())
		value, _ = d.byName.LoadOrStore(name, access)
	}
	return value.(*peerAccess)
}

// Add revokes names, and closes the connections on which they have requests in progress.
func (d *Denylist) Add(names ...string) {
	for _, name := range names {
		d.getAccess(name).revoke()
	}
}

// Check fails with permission_denied if name is revoked.
func (d *Denylist) Check(name string) error {
	if d.getAccess(name).ctx.Err() != nil {
		return apierror.New(apierror.PermissionDenied, "the identity %q is revoked", name)
	}
	return nil
}

// Wrap keeps revoked identities from next, which is part of Serve's handler.
func (d *Denylist) Wrap(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		name := GetPeer(request.Context()).Name
		if err := d.Check(name); err != nil {
			WriteError(writer, request, err)
			return
		}
		connection := request.Context().Value(connectionKey{}).(net.Conn)
		defer context.AfterFunc(d.getAccess(name).ctx, func() { _ = connection.Close() })()
		next.ServeHTTP(writer, request)
	})
}
