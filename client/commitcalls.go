package client

import (
	"context"
	"errors"

	"connectrpc.com/connect"

	"github.com/quillfern/snapws/proto/pb"
)

// sendCommit makes the calls of one commit. Only the call Commit can apply it, so only that one's lost reply is ErrOutcomeUnknown.
func (c *Client) sendCommit(ctx context.Context, request *pb.CommitRequest) (response *pb.CommitResponse, err error) {
	if err := c.repeatFinalCall(ctx, request.GetDirectory()); err != nil {
		return nil, err
	}
	isStored := hasInheritableOptions(request)
	if isStored {
		ctx, err = c.beginCommit(ctx, request)
	}
	if err == nil {
		call := c.service.Commit
		if len(request.GetPaths()) > 0 {
			call = c.service.CommitPaths
		}
		response, err = mutate(ctx, c, call, request)
	}
	failure, _ := errors.AsType[*Error](err)
	needsAcknowledgement := response.GetNeedsAcknowledgement() || failure != nil && failure.needsAcknowledgement
	if needsAcknowledgement || isStored && failure != nil && failure.Code.IsRetryable() {
		// The commit's result is true in any case.
		_ = c.sendFinalCall(ctx, request.GetDirectory(), finalCall{request.GetAcknowledgementId(), !needsAcknowledgement})
	}
	return response, err
}

// hasInheritableOptions is false if a commit without options would inherit nothing from request, which then need not be stored.
func hasInheritableOptions(request *pb.CommitRequest) bool {
	return request.GetRequestKey() != "" || request.GetToFork() != "" || request.GetRequireHead() || len(request.GetRequireUnchanged()) > 0 ||
		request.GetMerge() != pb.MergeMode_MERGE_MODE_NONE || request.GetMessage() != "" || request.GetAuthor() != "" ||
		len(request.GetSavedPaths())+len(request.GetOmittedPaths()) > 0
}

// beginCommit has the executor store request, and returns a context that names the mount which has it.
func (c *Client) beginCommit(ctx context.Context, request *pb.CommitRequest) (context.Context, error) {
	response, err := query(ctx, c, func(ctx context.Context, request *pb.CommitRequest) (*pb.BeginCommitResponse, error) {
		response, err := c.service.BeginCommit(ctx, request)
		if code := connect.CodeOf(err); code == connect.CodeUnimplemented || code == connect.CodePermissionDenied {
			return nil, nil // So answer the previous release and its mount sockets. Commit repeats any other denial.
		}
		return response, err
	}, request)
	if mountID := response.GetMountId(); mountID != "" {
		ctx = WithMountID(ctx, mountID)
	}
	return ctx, err
}

// finalCall ends the request with ticket: it acknowledges the executor's reply, or cancels a request that got none.
// Until it succeeds, another client's commit reports that reply again or inherits the request's options.
type finalCall struct {
	ticket         string
	isCancellation bool
}

// sendFinalCall fails only if the executor may not have received final, and then retains it for repeatFinalCall.
func (c *Client) sendFinalCall(ctx context.Context, directory []byte, final finalCall) error {
	ctx, stopDetector := c.withStallDetector(ctx)
	defer stopDetector()
	ctx, cancel := withCleanupTimeout(ctx)
	defer cancel()
	method := c.service.AcknowledgeCommit
	if final.isCancellation {
		method = c.service.CancelCommit
	}
	_, err := query(ctx, c, method, &pb.AcknowledgeCommitRequest{Directory: directory, AcknowledgementId: final.ticket})
	if errors.Is(err, ErrUnavailable) || errors.Is(err, ErrBusy) || errors.Is(err, ErrOutcomeUnknown) {
		c.failedFinalCalls.Store(string(directory), final)
		return newError(ErrUnavailable, "end the previous commit of %q: %v", directory, err)
	}
	return nil
}

// repeatFinalCall sends the last final call for directory again, if it failed.
func (c *Client) repeatFinalCall(ctx context.Context, directory []byte) error {
	if final, hasFailed := c.failedFinalCalls.LoadAndDelete(string(directory)); hasFailed {
		return c.sendFinalCall(ctx, directory, final.(finalCall))
	}
	return nil
}

// AbortResult is the result of AbortCommit.
type AbortResult struct {
	// Aborted is false if the mount had no request.
	Aborted   bool   `json:"aborted"`
	RequestID string `json:"request_id"`
}

// AbortCommit drops the commit of the mount at directory that ended with ErrOutcomeUnknown, so that it is never applied. The mount keeps its changes.
// If that commit was applied, it gives ErrAlreadyExists with Error.CommittedGeneration.
func (c *Client) AbortCommit(ctx context.Context, directory string) (AbortResult, error) {
	path, err := encodeDirectory(directory)
	if err != nil {
		return AbortResult{}, err
	}
	response, err := mutate(ctx, c, c.service.AbortCommit, &pb.AbortCommitRequest{Directory: path})
	return AbortResult{response.GetAborted(), response.GetRequestKey()}, err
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
