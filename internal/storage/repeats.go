package storage

import (
	"context"
	"sync"

	"google.golang.org/protobuf/proto"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/proto/pb"
)

// commitsInLog lets the repeat of a commit wait for the entry of its earlier attempt. A second entry would give the same result (I5),
// and double the bytes on a link that is the reason for the repeat. It is safe for concurrent use.
type commitsInLog struct {
	// attempts maps a session and request ID to the *commitAttempt that is being appended.
	attempts sync.Map
}

type commitAttempt struct {
	commit     *pb.Commit
	requestKey string
	// result is set before ended is closed, unless the attempt failed.
	result *pb.Result
	ended  chan struct{}
}

func makeAttemptKey(command *pb.Command) [2]string {
	return [2]string{command.GetSession(), string(command.GetRequestId())}
}

// isDirectCommit is false for a staged commit, each repeat of which does another step.
func isDirectCommit(command *pb.Command) bool {
	return command.GetCommit() != nil && len(command.GetCommit().GetPayload().GetStageId()) == 0
}

// recordAttempt returns the results of appendCommand, and shares them with the repeats of command that arrive meanwhile.
func (c *commitsInLog) recordAttempt(command *pb.Command, appendCommand func() (*pb.Result, error)) (result *pb.Result, _ error) {
	if isDirectCommit(command) {
		attempt := &commitAttempt{commit: command.GetCommit(), requestKey: command.GetRequestKey(), ended: make(chan struct{})}
		c.attempts.Store(makeAttemptKey(command), attempt)
		defer func() {
			c.attempts.CompareAndDelete(makeAttemptKey(command), attempt)
			attempt.result = result
			close(attempt.ended)
		}()
	}
	return appendCommand()
}

// waitForEarlierAttempt returns nil if command has to be appended.
func (c *commitsInLog) waitForEarlierAttempt(ctx context.Context, command *pb.Command) (*pb.Result, error) {
	value, _ := c.attempts.Load(makeAttemptKey(command))
	attempt, isInLog := value.(*commitAttempt)
	if !isInLog || attempt.requestKey != command.GetRequestKey() || !proto.Equal(attempt.commit, command.GetCommit()) {
		return nil, nil
	}
	select {
	case <-attempt.ended:
		return attempt.result, nil
	case <-ctx.Done():
		return nil, apierror.New(apierror.OutcomeUnknown, "an earlier attempt is in the log: %w", ctx.Err())
	}
}
