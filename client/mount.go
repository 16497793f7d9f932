package client

import (
	"context"
	"maps"
	"syscall"
	"time"

	"github.com/quillfern/snapws/proto/pb"
)

// Owner is the user and group that own a mount's files.
type Owner struct{ UID, GID uint32 }

// MountOptions configures Mount. The zero value gives a complete, writable snapshot of the newest generation.
type MountOptions struct {
	Generation uint64
	ReadOnly   bool
	// Lazy returns before the files' bytes are local. A read then waits for them, or fails with EIO.
	Lazy bool
	// Owner is nil for the caller.
	Owner  *Owner
	Labels map[string]string
	// RequestID makes a repeat of the call return the first result.
	RequestID string
}

// Mount describes a private snapshot. Its Path identifies it in other calls.
type Mount struct {
	ID         string            `json:"mount_id"`
	Path       string            `json:"path"`
	Workspace  string            `json:"workspace"`
	Generation uint64            `json:"generation"`
	Labels     map[string]string `json:"labels"`
	Backend    string            `json:"backend"`
	// MissingBytes is the size of what the cache lacked when the mount began.
	MissingBytes int64     `json:"missing_bytes"`
	MountedTime  time.Time `json:"mounted_time"`
	// Problem says why the mount needs attention. It is empty if the mount is healthy.
	Problem string `json:"problem,omitempty"`
}

func convertMount(info *pb.MountInfo) Mount {
	return Mount{
		ID: info.GetMountId(), Path: string(info.GetDirectory()), Workspace: info.GetWorkspace(), Generation: info.GetGeneration(),
		Labels: convertLabels(info.GetLabels()), Backend: info.GetBackend(), MissingBytes: info.GetMissingBytes(), Problem: info.GetProblem(),
		MountedTime: time.Unix(0, info.GetMountedNs()).UTC(),
	}
}

func convertLabels(labels map[string]string) map[string]string {
	converted := map[string]string{}
	maps.Copy(converted, labels)
	return converted
}

// Mount publishes an exact snapshot of workspace at directory, which must be absent or empty.
func (c *Client) Mount(ctx context.Context, workspace, directory string, options MountOptions) (Mount, error) {
	path, err := encodeDirectory(directory)
	if err != nil {
		return Mount{}, err
	}
	request := &pb.MountRequest{
		Workspace: workspace, Directory: path, Generation: options.Generation, ReadOnly: options.ReadOnly,
		Lazy: options.Lazy, Labels: options.Labels, RequestKey: options.RequestID,
	}
	if options.Owner != nil {
		request.Owner = &pb.Owner{Uid: options.Owner.UID, Gid: options.Owner.GID}
	}
	info, err := mutate(ctx, c, c.service.Mount, request)
	return convertMount(info), err
}

// ListMounts returns this executor's mounts.
func (c *Client) ListMounts(ctx context.Context) ([]Mount, error) {
	response, err := query(ctx, c, c.service.ListMounts, &pb.ListMountsRequest{})
	return convertAll(response.GetMounts(), convertMount), err
}

// SetDraining makes the executor refuse new mounts, or accept them again, and returns the number of its mounts.
func (c *Client) SetDraining(ctx context.Context, draining bool) (int, error) {
	response, err := query(ctx, c, c.service.SetDraining, &pb.SetDrainingRequest{Draining: draining})
	return int(response.GetMountCount()), err
}

// Status lists a mount's uncommitted changes.
type Status struct {
	Generation uint64        `json:"generation"`
	Changes    []Change      `json:"changes"`
	Skipped    []SkippedPath `json:"skipped"`
	// Problem is as in Mount.
	Problem string `json:"problem,omitempty"`
}

// GetStatus returns the uncommitted changes of the mount at directory.
func (c *Client) GetStatus(ctx context.Context, directory string) (Status, error) {
	path, err := encodeDirectory(directory)
	if err != nil {
		return Status{}, err
	}
	response, err := query(ctx, c, c.service.GetStatus, &pb.GetStatusRequest{Directory: path})
	return Status{response.GetGeneration(), convertAll(response.GetChanges(), convertChange), convertAll(response.GetSkipped(), convertSkipped), response.GetProblem()}, err
}

// MergeMode says how to resolve a conflict in a text file.
type MergeMode string

// The merge modes.
const (
	MergeNone MergeMode = ""
	// MergeText is a three-way merge that refuses overlapping edits.
	MergeText MergeMode = "text"
	// MergeUnion also keeps both sides' insertions at one position, upstream first.
	MergeUnion MergeMode = "union"
)

func (m MergeMode) encode() (pb.MergeMode, error) {
	switch m {
	case MergeNone:
		return pb.MergeMode_MERGE_MODE_NONE, nil
	case MergeText:
		return pb.MergeMode_MERGE_MODE_TEXT, nil
	case MergeUnion:
		return pb.MergeMode_MERGE_MODE_UNION, nil
	}
	return 0, newError(ErrInvalidArgument, "merge mode is %q, expected %q or %q", m, MergeText, MergeUnion)
}

// CommitOptions configures Commit.
type CommitOptions struct {
	Message string
	// Author defaults to the caller's user name and the executor's name.
	Author string
	Merge  MergeMode
	// RequireUnchanged also refuses the commit if another one changed these paths, or their descendants.
	RequireUnchanged []string
	// RequireHead also refuses the commit if another one changed any path.
	RequireHead bool
	// AllowOpenFiles saves a file that is open for writing, which otherwise gives ErrBusy.
	AllowOpenFiles bool
	// ToFork saves the mount's content as a new workspace of this name, and cannot conflict.
	ToFork string
	// RequestID makes a repeat of the call return the first result. Log shows it.
	RequestID string
	// Reservation is the turn that this commit uses, if any.
	Reservation *Reservation

	// provisional keeps a refusal from becoming the result of RequestID, because a rerun follows.
	provisional bool
}

// CommitResult is the result of Commit.
type CommitResult struct {
	Workspace string `json:"workspace"`
	// Generation is the new one. If Changed is false, it is the mount's last accepted commit, else its base.
	Generation uint64 `json:"generation"`
	Changed    bool   `json:"changed"`
	// Attempts counts the deltas that storage judged.
	Attempts int           `json:"attempts"`
	Skipped  []SkippedPath `json:"skipped"`
	// Replayed means that this is the result of an earlier call with the same RequestID.
	Replayed bool `json:"replayed,omitempty"`
}

// Commit saves the changes of the mount at directory as a new generation. After any error the mount keeps them.
func (c *Client) Commit(ctx context.Context, directory string, options CommitOptions) (CommitResult, error) {
	waitForForks()
	path, err := encodeDirectory(directory)
	if err != nil {
		return CommitResult{}, err
	}
	merge, err := options.Merge.encode()
	if err != nil {
		return CommitResult{}, err
	}
	request := &pb.CommitRequest{
		Directory: path, Message: options.Message, Author: options.Author, Merge: merge,
		RequireUnchanged: encodePaths(options.RequireUnchanged), RequireHead: options.RequireHead,
		AllowOpenFiles: options.AllowOpenFiles, ToFork: options.ToFork, RequestKey: options.RequestID, Provisional: options.provisional,
	}
	if options.Reservation != nil {
		request.ReservationId = options.Reservation.id
	}
	response, err := mutate(ctx, c, c.service.Commit, request)
	return CommitResult{
		Workspace: response.GetWorkspace(), Generation: response.GetGeneration(), Changed: response.GetChanged(),
		Attempts: int(response.GetAttempts()), Skipped: convertAll(response.GetSkipped(), convertSkipped), Replayed: response.GetReplayed(),
	}, err
}

// RebaseOptions says how Rebase resolves conflicts.
type RebaseOptions struct {
	Merge MergeMode
	// Ours keeps the mount's version of these paths, and Theirs takes upstream's.
	Ours, Theirs []string
}

// RebaseResult is the result of Rebase.
type RebaseResult struct {
	Generation uint64        `json:"generation"`
	Skipped    []SkippedPath `json:"skipped"`
}

// Rebase moves the mount at directory to the newest generation and keeps its changes. After ErrConflict nothing has changed.
func (c *Client) Rebase(ctx context.Context, directory string, options RebaseOptions) (RebaseResult, error) {
	path, err := encodeDirectory(directory)
	if err != nil {
		return RebaseResult{}, err
	}
	merge, err := options.Merge.encode()
	if err != nil {
		return RebaseResult{}, err
	}
	response, err := mutate(ctx, c, c.service.Rebase,
		&pb.RebaseRequest{Directory: path, Merge: merge, Ours: encodePaths(options.Ours), Theirs: encodePaths(options.Theirs)})
	return RebaseResult{response.GetGeneration(), convertAll(response.GetSkipped(), convertSkipped)}, err
}

// UnmountOptions configures Unmount.
type UnmountOptions struct {
	// Discard drops uncommitted changes, which otherwise give ErrUncommittedChanges.
	Discard bool
}

// Unmount removes the mount at directory. It gives ErrBusy while a process can still write there.
func (c *Client) Unmount(ctx context.Context, directory string, options UnmountOptions) error {
	path, err := encodeDirectory(directory)
	if err != nil {
		return err
	}
	_, err = mutate(ctx, c, c.service.Unmount, &pb.UnmountRequest{Directory: path, Discard: options.Discard})
	return err
}

// waitForForks returns once the children that this process is starting have called exec. Until then each has a copy
// of every descriptor that was open at its fork, so a file that the caller has closed would still be open for writing.
func waitForForks() {
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
}
