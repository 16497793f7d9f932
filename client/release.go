package client

import (
	"context"

	"connectrpc.com/connect"

	"github.com/quillfern/snapws/proto/pb"
)

// requireCurrentExecutor precedes a call with an option that an executor of the previous release would ignore. feature names that option.
// It sends an acknowledgement without a mount, which only such an executor does not answer.
func (c *Client) requireCurrentExecutor(ctx context.Context, feature string) error {
	isPrevious := false
	_, err := query(ctx, c, func(ctx context.Context, request *pb.AcknowledgeCommitRequest) (*pb.AcknowledgeCommitResponse, error) {
		response, err := c.service.AcknowledgeCommit(ctx, request)
		isPrevious = connect.CodeOf(err) == connect.CodeUnimplemented
		return response, err
	}, &pb.AcknowledgeCommitRequest{})
	if isPrevious {
		return newError(ErrInvalidArgument, "the executor is of a release that lacks %s", feature)
	} else if GetCode(err).IsRetryable() {
		return err
	}
	return nil
}
