package transport

import (
	"context"
	"net"
	"net/http"
	"sync"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/cluster/identity"
)

// Denylist holds the names of revoked identities, plain or in the form of identity.GetQualifiedName. It only grows, and its zero value is empty.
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

// listAccess returns the records that can revoke subject.
func (d *Denylist) listAccess(subject identity.Subject) [2]*peerAccess {
	return [2]*peerAccess{d.getAccess(subject.Name), d.getAccess(identity.GetQualifiedName(subject.Name, subject.NodeID))}
}

// Check fails with permission_denied if subject is revoked.
func (d *Denylist) Check(subject identity.Subject) error {
	for _, access := range d.listAccess(subject) {
		if access.ctx.Err() != nil {
			return apierror.New(apierror.PermissionDenied, "the identity %q is revoked", subject.Name)
		}
	}
	return nil
}

// Wrap keeps revoked identities from next, which is part of Serve's handler.
func (d *Denylist) Wrap(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		peer := GetPeer(request.Context())
		if err := d.Check(peer); err != nil {
			WriteError(writer, request, err)
			return
		}
		connection := request.Context().Value(connectionKey{}).(net.Conn)
		for _, access := range d.listAccess(peer) {
			defer context.AfterFunc(access.ctx, func() { _ = connection.Close() })()
		}
		next.ServeHTTP(writer, request)
	})
}
