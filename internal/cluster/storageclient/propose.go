package storageclient

import (
	"bytes"
	"context"
	"errors"
	"net/http/httptrace"
	"strings"
	"sync/atomic"
	"time"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/cluster/transport"
	"github.com/quillfern/snapws/internal/format"
	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/proto/pb"
	"github.com/quillfern/snapws/proto/pb/pbconnect"
)

// firstProposeTimeout bounds an attempt whose reply was lost while the leader stayed. It doubles with each use.
const firstProposeTimeout = 3 * time.Second

// UnknownOutcomePrefix precedes the cause in the message of Propose's OutcomeUnknown error.
const UnknownOutcomePrefix = "the request may have been applied: "

// NewCommand returns a command with a fresh request ID.
func (c *Client) NewCommand() *pb.Command {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return &pb.Command{RequestId: id.New[id.Request]().Bytes(), IssuedClock: c.clock}
}

// Propose sends a command to the leader until it has a result. It sets request.LimitsCatchUp.
//
// A refusal returns both the response and its error. Without a response, the error is
// OutcomeUnknown if an attempt of this call may have been proposed; any other code
// means that this call proposed nothing.
func (c *Client) Propose(ctx context.Context, request *pb.ProposeRequest) (*pb.ProposeResponse, error) {
	mayBeProposed, isPipelined, timeout := false, false, firstProposeTimeout
	// Concurrent mounts of a workspace lack the same changes, and a repeat's first reply may still be in transit.
	if request.GetCachedGeneration() != 0 {
		release, isFirst := c.fullCatchUps.TryAcquire(string(request.GetCachedWorkspaceId()), 1)
		if request.LimitsCatchUp = !isFirst; isFirst {
			defer release()
		}
	}
	attempt := func(ctx context.Context, api pbconnect.StorageServiceClient) (_ *pb.ProposeResponse, attemptErr error) {
		if open := request.GetCommand().GetOpenMount(); open != nil {
			finish, err := c.mounts.admitAttempt(ctx, manifest.GetNamespace(open.GetWorkspace()))
			if err != nil {
				return nil, err
			}
			defer func() { finish(attemptErr) }()
			request.LimitsCatchUp = request.LimitsCatchUp || mayBeProposed
		}
		ctx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		if err := c.checkOldestVersion(ctx, api); err != nil {
			return nil, err
		}
		var isConnected atomic.Bool
		response, err := api.Propose(httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{
			GotConn: func(httptrace.GotConnInfo) { isConnected.Store(true) },
		}), request)
		if answer, ok := apierror.FromConnect(err); ok {
			mayBeProposed = mayBeProposed || answer.Code == apierror.OutcomeUnknown
		} else if isConnected.Load() && !errors.Is(err, transport.ErrNotConnected) {
			mayBeProposed = true
		}
		if errors.Is(ctx.Err(), context.DeadlineExceeded) {
			timeout *= 2
		}
		return response, err
	}
	for {
		response, err := CallLeader(ctx, c, attempt)
		if err != nil && mayBeProposed {
			return nil, apierror.New(apierror.OutcomeUnknown, "%s%s", UnknownOutcomePrefix, err)
		} else if err != nil {
			return nil, err
		}
		result := response.GetResult()
		if epoch := result.GetClusterEpoch(); len(epoch) > 0 && !bytes.Equal(epoch, c.GetClusterEpoch()) {
			_, _ = c.QueryClusterEpoch(ctx) // Results can arrive out of order. If this fails, the next result or poll updates the epoch.
		}
		c.health.RecordReport(response.GetDownMemberIds())
		c.mutex.Lock()
		c.observedIndex, c.clock = max(c.observedIndex, result.GetIndex()), max(c.clock, result.GetClock())
		c.formatVersion = max(c.formatVersion, result.GetFormatVersion())
		c.mayHaveLostChunks = c.mayHaveLostChunks || response.GetMayHaveLostChunks()
		c.logCongestion.record(response.GetIsLogCongested())
		isMembershipStale := response.GetMembershipChangeIndex() > c.membershipIndex
		c.mutex.Unlock()
		if isMembershipStale {
			c.pollLeader(ctx, nil, minPollInterval)
		}
		if result.GetInProgress() {
			if !isPipelined && request.GetCommand().GetCommit().GetPayload().GetBatchCount() >= minPipelinedBatchCount {
				isPipelined = true
				defer c.startRepeating(ctx, request)()
			}
			continue
		}
		refusal := apierror.FromProto(result.GetError())
		if result.GetFormatVersion() < format.StateVersion5 && strings.HasSuffix(result.GetError().GetMessage(), format.ReusedRequestMessage) {
			return nil, apierror.New(apierror.OutcomeUnknown, "%sa leader of an earlier release does not recognize the repeat: upgrade it", UnknownOutcomePrefix)
		}
		if apierror.HasCode(refusal, apierror.UploadExpired) {
			_ = c.Refresh(ctx) // A stale membership is one cause. If this fails, the next refusal refreshes again.
		}
		return response, refusal
	}
}

// Submit proposes a command whose request ID need not be persisted, and sets that ID.
// It returns the result of a refusal together with its error.
func (c *Client) Submit(ctx context.Context, command *pb.Command) (*pb.Result, error) {
	for {
		fresh := c.NewCommand()
		command.RequestId, command.IssuedClock = fresh.GetRequestId(), fresh.GetIssuedClock()
		response, err := c.Propose(ctx, &pb.ProposeRequest{Command: command})
		if !apierror.HasCode(err, apierror.RequestExpired) {
			return response.GetResult(), err
		}
	}
}
