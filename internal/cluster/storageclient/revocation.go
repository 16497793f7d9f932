package storageclient

import (
	"context"
	"net/http"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/cluster/identity"
	"github.com/quillfern/snapws/internal/cluster/transport"
	"github.com/quillfern/snapws/proto/pb"
	"github.com/quillfern/snapws/proto/pb/pbconnect"
)

const (
	// An executor serves its peers by a denylist that is at most maxDenylistAge old, unless storage takes
	// over denylistTimeout to answer. It then goes on with the list that it has, so that peers share during an outage.
	maxDenylistAge  = 500 * time.Millisecond
	denylistTimeout = 250 * time.Millisecond
	// RevocationDelay is the time within which an executor that reaches storage stops serving a revoked peer.
	RevocationDelay = 2*maxDenylistAge + denylistTimeout
)

// revocations is the client's copy of the cluster's revoked identities. Each status of a node brings it up to date.
type revocations struct {
	denylist transport.Denylist
	// index is that of a list that denylist includes, and isKnown is set by the first status of a node that knows a leader.
	index     atomic.Uint64
	isKnown   atomic.Bool
	refreshes singleflight.Group
	// refreshedAt is when the last refresh began or, if it was slow, timed out.
	refreshedAt atomic.Pointer[time.Time]
}

// update leaves the horizon of a storage node, which takes that from its own state.
func (r *revocations) update(status *pb.GetNodeStatusResponse, role identity.Role) {
	if names := status.GetRevokedNames(); len(names) > 0 {
		r.denylist.Add(names...)
		r.index.Store(status.GetRevocationIndex())
	}
	if status.GetLeaderId() != 0 {
		if role == identity.Executor {
			r.denylist.SetHorizon(status.GetRevocationHorizon())
		}
		r.isKnown.Store(true)
	}
}

// GetDenylist returns the revoked identities that this client has heard of.
func (c *Client) GetDenylist() *transport.Denylist { return &c.revocations.denylist }

// RefuseRevokedPeers wraps an executor's handler for its peers. It asks storage only while it serves one.
func (c *Client) RefuseRevokedPeers(next http.Handler) http.Handler {
	next = c.revocations.denylist.Wrap(next)
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		ctx := request.Context()
		if c.refreshDenylist(ctx); !c.revocations.isKnown.Load() {
			transport.WriteError(writer, request, apierror.New(apierror.Unavailable, "executor %q has not read the revoked identities from storage yet", c.self.Name))
			return
		}
		go func() {
			for sleep(ctx, maxDenylistAge) == nil {
				c.refreshDenylist(ctx)
			}
		}()
		next.ServeHTTP(writer, request)
	})
}

func (c *Client) refreshDenylist(ctx context.Context) {
	r := &c.revocations
	if refreshedAt := r.refreshedAt.Load(); refreshedAt != nil && time.Since(*refreshedAt) < maxDenylistAge {
		return
	}
	// A call that joins a running refresh waits only for the rest of that one's timeout.
	_, _, _ = r.refreshes.Do("", func() (any, error) {
		start, done := time.Now(), make(chan struct{})
		go func() {
			defer close(done)
			ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), statusTimeout)
			defer cancel()
			_, _ = readOnce(ctx, c, readOptions{}, c.getCurrentStatus) // The next refresh makes up for a failed one.
		}()
		select {
		case <-done:
			r.refreshedAt.Store(&start)
		case <-time.After(denylistTimeout):
			r.refreshedAt.Store(new(time.Now()))
		}
		return nil, nil //nolint:nilnil // There is no result.
	})
}

// getCurrentStatus fails on a node that is cut off from the leader.
func (c *Client) getCurrentStatus(ctx context.Context, api pbconnect.StorageServiceClient) (*pb.GetNodeStatusResponse, error) {
	return requireLeader(c.getNodeStatus(ctx, api, &pb.GetNodeStatusRequest{}))
}

func requireLeader(status *pb.GetNodeStatusResponse, err error) (*pb.GetNodeStatusResponse, error) {
	if err == nil && status.GetLeaderId() == 0 {
		err = apierror.New(apierror.Unavailable, "storage node %q knows no leader", status.GetNode().GetName())
	}
	return status, err
}
