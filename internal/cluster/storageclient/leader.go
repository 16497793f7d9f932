package storageclient

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"connectrpc.com/connect"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/cluster/transport"
	"github.com/quillfern/snapws/proto/pb"
	"github.com/quillfern/snapws/proto/pb/pbconnect"
)

// While a call to the leader is outstanding, the client asks other nodes who leads,
// so a paused or partitioned leader costs an election and not a TCP timeout.
// The interval grows with the age of the call, and all calls share one poll.
const (
	minPollInterval = 50 * time.Millisecond
	maxPollInterval = time.Second
	pollTimeout     = 5 * time.Second
	// LongPollPeriod is how long a node delays its answer to a poll while it knows of no other leader than the client.
	// A slow leader thus causes few polls, and a new one is reported at once.
	LongPollPeriod = 2 * time.Second
	// pollDelayFactor times a poll's latency passes before the same node is polled again.
	pollDelayFactor = 8
)

var (
	errLeaderChanged = errors.New("the leader changed")
	errRouteChanged  = errors.New("the leader answers only through another node")
)

// leaderGuess is guarded by Client.mutex.
type leaderGuess struct {
	// nodeID is 0 when the leader is unknown.
	nodeID uint64
	term   uint64
	// changed is closed and replaced when another leader is confirmed.
	changed     chan struct{}
	confirmedID uint64
	confirmedAt time.Time
	polledAt    time.Time
}

func (g *leaderGuess) confirm(nodeID uint64) {
	if nodeID != g.confirmedID || nodeID != g.nodeID {
		close(g.changed)
		g.changed = make(chan struct{})
	}
	g.nodeID, g.confirmedID, g.confirmedAt = nodeID, nodeID, time.Now()
}

func (c *Client) getLeaderGuess() (leaderGuess, *node) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.leader, c.findNode(c.leader.nodeID)
}

// CallLeader calls the leader and follows it through elections. The call may
// block for long, and must be safe to repeat.
func (c *Client) CallLeader(ctx context.Context, call Call[any]) (result any, _ error) {
	var retries retrier
	attempt := func() (_ *apierror.Error, err error) {
		guess, target := c.getLeaderGuess()
		if target == nil {
			target = c.listNodes()[0]
		}
		start, api := time.Now(), c.getRoute(target)
		if !retries.failingSince.IsZero() && start.Sub(retries.failingSince) > probeDelay {
			c.probeRoute(ctx, target, retries.failingSince)
		} else if api != target.api {
			c.probeRoute(ctx, target, time.Time{})
		}
		attemptContext, cancel := context.WithCancelCause(ctx)
		watcher := time.AfterFunc(minPollInterval, func() { cancel(c.watchLeader(attemptContext, target, api)) })
		result, err = call(attemptContext, api)
		watcher.Stop()
		cancel(nil)
		if err == nil {
			if c.recordResponse(target); guess.nodeID == 0 {
				c.redirectLeader(0, target.member.GetId())
			}
			return nil, nil
		}
		failure, retryable := classifyError(err)
		if !retryable {
			return nil, failure
		}
		if cause := context.Cause(attemptContext); apierror.HasCode(cause, apierror.Unavailable) && !errors.Is(cause, context.Canceled) && ctx.Err() == nil {
			return nil, cause
		}
		// A timeout does not discard a guess that another node confirmed meanwhile.
		guess, _ = c.getLeaderGuess()
		isTimeout, hadLeader := connect.CodeOf(err) == connect.CodeDeadlineExceeded, guess.confirmedAt.After(start)
		isSlow := isTimeout && hadLeader && guess.confirmedID == target.member.GetId()
		// The call waited on a working leader, as in a reservation queue, so any earlier outage has ended and this failure starts a new one.
		if hadLeader && time.Since(start) > LongPollPeriod && !isTimeout && !errors.Is(err, transport.ErrNotConnected) {
			retries = retrier{}
		}
		if failure.Code != apierror.Busy && !isSlow && ctx.Err() == nil {
			c.suspectNodeUnlessFollower(target, failure)
			// A node that knows no leader may be cut off or recovering, and would be the next target again.
			if !c.redirectLeader(target.member.GetId(), failure.LeaderID) || failure.LeaderID == 0 {
				c.pollLeader(ctx, nil, minPollInterval)
			}
		}
		return failure, nil
	}
	err := retries.runAttempts(ctx, func() (*apierror.Error, error) {
		// A first redirect is followed at once; a second in a row means that an election is running.
		failure, err := attempt()
		if failure != nil && failure.LeaderID != 0 {
			return attempt()
		}
		return failure, err
	})
	return result, c.annotateOutage(err)
}

func (c *Client) suspectNodeUnlessFollower(target *node, failure *apierror.Error) {
	if failure.Code != apierror.NotLeader {
		c.health.RecordFailure(target.member, suspicionPeriod)
	}
}

// redirectLeader replaces the guess with nextID, unless another call already replaced
// failedID. It returns false if nextID is a node that the membership lacks.
func (c *Client) redirectLeader(failedID, nextID uint64) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.leader.nodeID == failedID || c.findNode(c.leader.nodeID) == nil {
		c.leader.nodeID = nextID
	}
	return nextID == 0 || c.findNode(nextID) != nil
}

// watchLeader returns the reason to abandon the call to target through api.
func (c *Client) watchLeader(ctx context.Context, target *node, api pbconnect.StorageServiceClient) error {
	start := time.Now().Add(-minPollInterval)
	for {
		guess, _ := c.getLeaderGuess()
		isConfirmed := guess.confirmedAt.After(start)
		if isConfirmed && guess.confirmedID != target.member.GetId() {
			return errLeaderChanged
		}
		if hasOutageTimedOut(ctx, start) && hasOutageTimedOut(ctx, guess.confirmedAt) {
			return apierror.New(apierror.Unavailable, "storage is unavailable: no node reports a leader")
		}
		if current := c.getRoute(target); current != api && current != target.api {
			return errRouteChanged
		}
		if time.Since(start) >= probeDelay {
			c.probeRoute(ctx, target, start)
		}
		interval := min(max(time.Since(start)/10, minPollInterval), maxPollInterval)
		c.pollLeader(ctx, target, interval)
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-guess.changed:
		case <-time.After(interval):
		}
	}
}

// pollLeader asks a random node for its status in the background, at most once per interval.
// It avoids the excluded node unless that is the only one. A node has one poll outstanding
// at most, and is polled less often the slower it answers.
func (c *Client) pollLeader(ctx context.Context, excluded *node, interval time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	start, knownID := time.Now(), uint64(0)
	if excluded != nil && len(c.nodes) > 1 {
		knownID = excluded.member.GetId()
	}
	candidates := slices.DeleteFunc(slices.Clone(c.nodes), func(n *node) bool {
		return n.member.GetId() == knownID || start.Before(n.nextPollAt[knownID])
	})
	if start.Sub(c.leader.polledAt) < interval || len(candidates) == 0 {
		return
	}
	target := candidates[rand.IntN(len(candidates))]
	c.leader.polledAt, target.nextPollAt[knownID] = start, start.Add(pollTimeout)
	go func() {
		// Cancelling the poll with its call would close a pooled connection.
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), pollTimeout)
		defer cancel()
		_, _ = c.getNodeStatus(ctx, target.api, &pb.GetNodeStatusRequest{KnownLeaderId: knownID}) // The next poll asks another node.
		c.mutex.Lock()
		defer c.mutex.Unlock()
		latency := time.Since(start)
		if knownID != 0 && latency >= LongPollPeriod {
			latency -= LongPollPeriod
		}
		target.nextPollAt[knownID] = time.Now().Add(min(pollDelayFactor*latency, maxPollInterval))
	}()
}
