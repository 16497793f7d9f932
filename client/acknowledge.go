package client

import (
	"context"

	"github.com/quillfern/snapws/proto/pb"
)

// acknowledgeCommit tells the executor that the answer to request has arrived, also just before the caller's deadline.
func (c *Client) acknowledgeCommit(ctx context.Context, request *pb.CommitRequest) error {
	ctx, stopDetector := c.withStallDetector(ctx)
	defer stopDetector()
	ctx, cancel := withCleanupTimeout(ctx)
	defer cancel()
	_, err := mutate(ctx, c, c.service.AcknowledgeCommit,
		&pb.AcknowledgeCommitRequest{Directory: request.GetDirectory(), AcknowledgementId: request.GetAcknowledgementId()})
	return err
}

// UnreportedCommit is a mount's last commit, whose result no caller had received when the mount ended.
type UnreportedCommit struct {
	// Applied is false for a commit that never will be. Generation is then 0.
	Applied    bool   `json:"applied"`
	RequestID  string `json:"request_id"`
	Workspace  string `json:"workspace"`
	Generation uint64 `json:"generation"`
	Replayed   bool   `json:"replayed"`
}

func convertUnreported(commit *pb.UnreportedCommit) *UnreportedCommit {
	if commit == nil {
		return nil
	}
	return &UnreportedCommit{commit.GetGeneration() != 0, commit.GetRequestKey(), commit.GetWorkspace(), commit.GetGeneration(), commit.GetReplayed()}
}
