package storage

import (
	"context"
	"time"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/cluster/identity"
	"github.com/quillfern/snapws/internal/storage/state"
	"github.com/quillfern/snapws/proto/pb"
)

const queuePollInterval = 50 * time.Millisecond

// withdrawCommand returns the recorded result of command, or else records its refusal. It needs no reservation and no space for content.
// The refusal is upload_expired, after which a sender that still waits starts again under the same request key.
func (s *service) withdrawCommand(ctx context.Context, command *pb.Command, sender identity.Subject) (*pb.ProposeResponse, error) {
	if sender.Role != identity.Storage { // A storage node withdraws the command of an executor's session.
		command.Session = sender.Name
	}
	command.Rejection = apierror.ToProto(apierror.New(apierror.UploadExpired, "request %x was withdrawn before it was applied", command.GetRequestId()))
	result, err := s.appendCommand(context.WithoutCancel(ctx), command)
	if err != nil {
		return nil, err
	}
	return &pb.ProposeResponse{Result: result}, nil
}

// waitForQueuedCommits prepares a linearizable read of a workspace's log. It returns once each keyed commit that was queued at its start
// has a result, so that no later commit publishes one that the log lacks. It withdraws those whose sender has stopped.
func (s *service) waitForQueuedCommits(ctx context.Context, workspace string) error {
	type observation struct {
		touchedClock int64
		time         time.Time
	}
	observations := map[uint64]observation{}
	for isFirstPoll := true; ; isFirstPoll = false {
		if err := s.replica.waitForRead(ctx, 0); err != nil {
			return err
		}
		queued, err := queryState(s.replica, func(view *state.View) (map[uint64]state.QueuedCommit, error) {
			return view.ListQueuedCommits(workspace)
		})
		if err != nil {
			return err
		}
		remainingCount := 0
		for number, commit := range queued {
			previous, isObserved := observations[number]
			if !isObserved && !isFirstPoll {
				continue
			}
			if remainingCount++; !isObserved || previous.touchedClock != commit.TouchedClock {
				observations[number] = observation{commit.TouchedClock, time.Now()}
			} else if time.Since(previous.time) >= state.QueuedCommitIdleTimeout {
				configuration, index := s.replica.GetNewestConfiguration()
				s.replica.client.UpdateMembership(configuration.GetMembership(), index)
				if response, err := s.replica.client.Propose(ctx, &pb.ProposeRequest{Command: commit.Command, IsWithdrawal: true}); response == nil {
					return apierror.New(apierror.Unavailable, "withdraw the idle commit with request ID %q: %w", commit.Command.GetRequestKey(), err)
				}
				delete(observations, number) // The next poll reads its result.
			}
		}
		if remainingCount == 0 {
			return nil
		}
		select {
		case <-ctx.Done():
			return apierror.New(apierror.Unavailable, "%d large commit(s) of workspace %q are being published: %w", remainingCount, workspace, ctx.Err())
		case <-time.After(queuePollInterval):
		}
	}
}
