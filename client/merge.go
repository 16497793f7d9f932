package client

import (
	"context"
	"io"
	"math"

	"github.com/quillfern/snapws/proto/pb"
)

// MergeOptions configures Merge.
type MergeOptions struct {
	// Checkpoint is the ID of the checkpoint whose changes are committed.
	Checkpoint string
	// Fork, in place of Checkpoint, names a fork of the workspace, whose changes since its last merge are committed.
	Fork string
	// Commit must not set AllowOpenFiles, ToFork or Reservation. The preconditions of a proposal's run hold in addition.
	Commit CommitOptions
	// DryRun gives the result or the error, and commits nothing. The result's Generation is the head that it was judged against.
	DryRun bool
}

// Merge commits the changes of a checkpoint or a fork as a mount with them would, but needs no mount. It then deletes a proposal.
// Only a repeat with the same Commit.RequestID resolves ErrOutcomeUnknown.
func (c *Client) Merge(ctx context.Context, workspace string, options MergeOptions) (CommitResult, error) {
	commit, err := options.Commit.encode()
	if err != nil {
		return CommitResult{}, err
	}
	request := &pb.MergeRequest{Workspace: workspace, Checkpoint: options.Checkpoint, Fork: options.Fork, Options: commit, DryRun: options.DryRun}
	send := mutate[*pb.MergeRequest, *pb.CommitResponse]
	if options.DryRun {
		send = query
	}
	response, err := send(ctx, c, c.service.Merge, request)
	return convertCommitResult(response), err
}

// encodeReadGeneration returns the generation of a request that may name a checkpoint. See ListFilesRequest.checkpoint.
func encodeReadGeneration(generation uint64, checkpointID string) uint64 {
	if checkpointID != "" && generation == 0 {
		return math.MaxUint64
	}
	return generation
}

// DiffCheckpoint returns the uncommitted changes of a checkpoint, without its excluded paths.
func (c *Client) DiffCheckpoint(ctx context.Context, workspace, checkpointID string) ([]Change, error) {
	response, err := query(ctx, c, c.service.Diff, &pb.DiffRequest{Workspace: workspace, Checkpoint: checkpointID})
	return convertAll(response.GetChanges(), convertChange), err
}

// ReadCheckpointPatch writes DiffCheckpoint to output, as ReadPatch does.
func (c *Client) ReadCheckpointPatch(ctx context.Context, workspace, checkpointID string, output io.Writer) error {
	request := &pb.DiffRequest{Workspace: workspace, Checkpoint: checkpointID}
	return copyStream(ctx, c, c.service.ReadPatch, request, output, (*pb.ReadPatchResponse).GetData)
}

// checkProposalOptions rejects the options of a run that only a commit could apply.
func (o RunOptions) checkProposalOptions() error {
	commit := o.Commit
	hasCommitOption := commit.Message != "" || commit.Author != "" || commit.Merge != MergeNone || commit.RequestID != "" || commit.ToFork != "" ||
		commit.Paths != nil || len(commit.Save)+len(commit.Omit) > 0 || commit.AcceptSuperseded || commit.AcceptTornFiles ||
		commit.AcceptStaleReads || commit.ReplayedChanges != ""
	if o.Propose && (hasCommitOption || o.Retries > 0 || o.Mount.ReadOnly) {
		return newError(ErrInvalidArgument,
			"a run that proposes makes no commit, so it cannot be read-only, and takes no retries and no commit option but preconditions; pass those to merge")
	}
	return nil
}
