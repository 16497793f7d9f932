package storage

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/storage/state"
	"github.com/quillfern/snapws/proto/pb"
)

// runKeyedSumUpgrade gives a keyed digest to each workspace that is older than the cluster's digest key. It returns once none is left.
func (s *service) runKeyedSumUpgrade(ctx context.Context) error {
	const retryInterval = 10 * time.Second
	for delay := time.Duration(0); ; {
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(delay):
		}
		if delay = leadershipCheckInterval; !s.replica.Status().IsLeader || len(s.replica.getGlobal().GetDigestKey()) == 0 {
			continue
		}
		workspaceIDs, err := queryState(s.replica, (*state.View).ListIncompleteKeyedSums)
		if err == nil && len(workspaceIDs) == 0 {
			return nil
		}
		for _, workspaceID := range workspaceIDs {
			if ctx.Err() != nil || !s.replica.Status().IsLeader {
				break
			}
			completion, workspaceErr := queryState(s.replica, func(view *state.View) (*pb.CompleteKeyedSum, error) { return view.PlanKeyedSum(ctx, workspaceID) })
			if completion != nil {
				var result *pb.Result
				result, workspaceErr = s.appendOwnCommand(ctx, &pb.Command{Operation: &pb.Command_CompleteKeyedSum{CompleteKeyedSum: completion}})
				workspaceErr = errors.Join(workspaceErr, apierror.FromProto(result.GetError()))
			}
			err = errors.Join(err, workspaceErr)
		}
		if delay = retryInterval; err != nil && ctx.Err() == nil {
			slog.Warn("some workspaces have no keyed digest yet", "error", err)
		}
	}
}
