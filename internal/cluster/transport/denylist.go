package transport

import (
	"context"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/cluster/identity"
)

// Denylist holds the names of revoked identities, plain or in the form of identity.GetQualifiedName. They only grow, and its zero value is empty.
type Denylist struct {
	// byName maps the name of each peer and of each revoked identity to its *peerAccess.
	byName sync.Map
	// horizon is a pb.GetNodeStatusResponse.revocation_horizon.
	horizon atomic.Int64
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

// SetHorizon refuses, from the next request on, the executors that another issuer certified until the Unix time horizon. 0 refuses none.
func (d *Denylist) SetHorizon(horizon int64) { d.horizon.Store(horizon) }

// IsBeforeHorizon reports whether subject may have been revoked without a record in the list.
func (d *Denylist) IsBeforeHorizon(subject identity.Subject) bool {
	return subject.ExternalIssueTime != 0 && subject.ExternalIssueTime <= d.horizon.Load()
}

// Check fails with permission_denied if subject is revoked, or may be.
func (d *Denylist) Check(subject identity.Subject) error {
	for _, access := range d.listAccess(subject) {
		if access.ctx.Err() != nil {
			return apierror.New(apierror.PermissionDenied, "the identity %q is revoked", subject.Name)
		}
	}
	if d.IsBeforeHorizon(subject) {
		return apierror.New(apierror.PermissionDenied, "storage was restored from a backup, which may lack a revocation of %q: "+
			"it needs a certificate whose validity starts after %s", subject.Name, time.Unix(d.horizon.Load(), 0).UTC().Format(time.RFC3339))
	}
	return nil
}

// Wrap keeps revoked identities from next, which is part of Serve's handler.
func (d *Denylist) Wrap(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		peer := GetPeer(request.Context())
		if err := d.Check(peer); err != nil {
			if d.IsBeforeHorizon(peer) && !IsRelayed(request) {
				writer.Header().Set("Connection", "close") // Only a new connection presents a renewed certificate.
			}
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
