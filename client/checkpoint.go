package client

import (
	"cmp"
	"context"
	"encoding/hex"
	"slices"
	"time"

	"github.com/quillfern/snapws/proto/pb"
)

// Checkpoint is a stored copy of a mount with its uncommitted changes, which MountOptions.Checkpoint resumes on any executor.
type Checkpoint struct {
	ID        string `json:"checkpoint"`
	Workspace string `json:"workspace"`
	// Generation, Labels and MountID are those of the original mount.
	Generation  uint64            `json:"generation"`
	Labels      map[string]string `json:"labels"`
	MountID     string            `json:"mount_id"`
	CreatedTime time.Time         `json:"created_time"`
	// ExpiresTime moves back by the time for which storage has no leader.
	ExpiresTime time.Time `json:"expires_time"`
	// Proposal says that Merge deletes it.
	Proposal bool `json:"proposal"`
}

func convertCheckpoint(info *pb.CheckpointInfo) Checkpoint {
	return Checkpoint{
		ID: hex.EncodeToString(info.GetId()), Workspace: info.GetWorkspace(), Generation: info.GetGeneration(), Labels: convertLabels(info.GetLabels()),
		MountID: info.GetMountId(), CreatedTime: time.Unix(0, info.GetCreatedNs()).UTC(), ExpiresTime: time.Unix(0, info.GetExpiresNs()).UTC(),
		Proposal: info.GetIsProposal(),
	}
}

// CheckpointOptions configures Checkpoint and DrainWithCheckpoints.
type CheckpointOptions struct {
	// TTL is how long the checkpoint lasts. 0 is the cluster's retention.
	TTL time.Duration
	// Propose makes a proposal, which lasts until it is merged or deleted, unless it has a TTL. DrainWithCheckpoints ignores it.
	Propose bool
}

// CheckpointResult is the result of Checkpoint.
type CheckpointResult struct {
	Checkpoint
	// Skipped lists what no workspace can hold, such as a socket.
	Skipped []SkippedPath `json:"skipped"`
}

// Checkpoint stores all that the mount at directory shows, as durably as a commit. It makes no generation, and cannot conflict.
func (c *Client) Checkpoint(ctx context.Context, directory string, options CheckpointOptions) (CheckpointResult, error) {
	path, err := encodeDirectory(directory)
	if err != nil {
		return CheckpointResult{}, err
	}
	if err := c.repeatFinalCall(ctx, path); err != nil {
		return CheckpointResult{}, err
	}
	waitForForks()
	response, err := mutate(ctx, c, c.service.Checkpoint, &pb.CheckpointRequest{Directory: path, TtlNs: int64(options.TTL), IsProposal: options.Propose})
	return CheckpointResult{convertCheckpoint(response.GetCheckpoint()), convertAll(response.GetSkipped(), convertSkipped)}, err
}

// ListCheckpoints returns the workspace's checkpoints, oldest first.
func (c *Client) ListCheckpoints(ctx context.Context, workspace string) ([]Checkpoint, error) {
	var infos []*pb.CheckpointInfo
	for request := (&pb.ListCheckpointsRequest{Workspace: workspace}); ; request.After = infos[len(infos)-1].GetId() {
		response, err := query(ctx, c, c.service.ListCheckpoints, request)
		if err != nil {
			return nil, err
		}
		if infos = append(infos, response.GetCheckpoints()...); !response.GetMore() {
			slices.SortFunc(infos, func(a, b *pb.CheckpointInfo) int { return cmp.Compare(a.GetCreatedNs(), b.GetCreatedNs()) })
			return convertAll(infos, convertCheckpoint), nil
		}
	}
}

// DeleteCheckpoint deletes a checkpoint, and returns it. The mounts that have resumed it are not affected.
func (c *Client) DeleteCheckpoint(ctx context.Context, checkpointID string) (Checkpoint, error) {
	info, err := mutate(ctx, c, c.service.DeleteCheckpoint, &pb.DeleteCheckpointRequest{Checkpoint: checkpointID})
	return convertCheckpoint(info), err
}

// MountCheckpoint is the checkpoint that a drain made of a mount.
type MountCheckpoint struct {
	Path       string            `json:"path"`
	Workspace  string            `json:"workspace"`
	Labels     map[string]string `json:"labels"`
	Checkpoint string            `json:"checkpoint"`
}

// DrainResult is the result of DrainWithCheckpoints.
type DrainResult struct {
	MountCount  int               `json:"mount_count"`
	Checkpoints []MountCheckpoint `json:"checkpoints"`
	// Failed lists the mounts whose changes have no checkpoint.
	Failed []KeptMount `json:"failed"`
}

// DrainWithCheckpoints is SetDraining, followed by Checkpoint for each mount with changes. The mounts stay.
// If any fails, it returns the error of the first together with the result.
func (c *Client) DrainWithCheckpoints(ctx context.Context, options CheckpointOptions) (DrainResult, error) {
	mountCount, err := c.SetDraining(ctx, true)
	result := DrainResult{MountCount: mountCount, Checkpoints: []MountCheckpoint{}, Failed: []KeptMount{}}
	if err != nil {
		return result, err
	}
	response, err := mutate(ctx, c, c.service.CheckpointMounts, &pb.CheckpointMountsRequest{TtlNs: int64(options.TTL)})
	for _, mount := range response.GetMounts() {
		path, info := string(mount.GetDirectory()), mount.GetCheckpoint()
		if failure := mount.GetError(); failure != nil {
			result.Failed = append(result.Failed, newKeptMount(path, Code(failure.GetCode()), failure.GetMessage()))
		} else {
			result.Checkpoints = append(result.Checkpoints, MountCheckpoint{
				path, info.GetWorkspace(), convertLabels(mount.GetLabels()), hex.EncodeToString(info.GetId()),
			})
		}
	}
	if len(result.Failed) > 0 {
		first := result.Failed[0]
		err = newError(first.Code, "%d mount(s) have no checkpoint, the first at %q: %s", len(result.Failed), first.Path, first.Message)
	}
	return result, err
}
