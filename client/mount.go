package client

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/hex"
	"maps"
	"syscall"
	"time"

	"github.com/quillfern/snapws/proto/pb"
)

// Timings holds the milliseconds of a call, by phase.
type Timings map[string]float64

// Owner is the user and group that own a mount's files.
type Owner struct{ UID, GID uint32 }

// MountOptions configures Mount. The zero value gives a writable snapshot of the newest generation.
type MountOptions struct {
	Generation uint64
	ReadOnly   bool
	// Complete returns only when every byte is local. By default, Mount returns earlier and a read waits for its bytes,
	// if the executor can keep such reads alive when any one process dies.
	Complete bool
	// Lazy returns earlier even where it cannot. A cold read of everything is then faster, but the mount needs the device server until its end.
	Lazy bool
	// SizeLimit is the number of bytes beyond which the run's writes fail with EDQUOT. 0 is the executor's default.
	SizeLimit int64
	// Owner is nil for the caller.
	Owner  *Owner
	Labels map[string]string
	// Socket is where to create a socket for the run, which serves only this mount and its workspace.
	Socket string
	// Cgroup is the directory of the run's cgroup (version 2, or version 1's freezer), which the executor may freeze for an instant.
	// RebaseOptions.Live needs it, and with it CommitOptions.AllowOpenFiles saves one instant of the files that are being written.
	Cgroup string
	// IsCgroupOptional mounts without Cgroup if the executor cannot use it. Mount.Cgroup then is empty.
	IsCgroupOptional bool
	// Checkpoint is the ID of a checkpoint to resume. The mount has its generation and its uncommitted changes.
	Checkpoint string
	// TrackReads has globs, beside the workspace's. Each match that the run reads or lists is a precondition of the mount's commits.
	TrackReads []string
	// TTL ends the mount once it has not been renewed for this duration, and no process uses it. 0 is none, except in Run.
	TTL      time.Duration
	OnExpiry Expiry
	// Reservation is that of the rerun that uses the mount. No commit of the mount waits for it, and only one that names it ends it.
	Reservation *Reservation
	// RequestID makes a repeat of the call return the first result.
	RequestID string

	// Run sets these.
	runPreconditions *pb.RunPreconditions
	runOverrides     *pb.PathOverrides
	requiresReview   bool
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
	// Complete says that no content is missing, so the mount needs no network. Unless it is lazy, it then needs no other process either.
	Complete bool `json:"complete"`
	// SizeLimit is the number of bytes that the run may write, or 0 for no limit.
	SizeLimit int64 `json:"size_limit"`
	// Socket is the mount socket, if there is one.
	Socket string `json:"mount_socket,omitempty"`
	// Cgroup is the run's cgroup, if the mount has one.
	Cgroup string `json:"cgroup,omitempty"`
	// Checkpoint is the one that the mount resumed, if any.
	Checkpoint string `json:"checkpoint,omitempty"`
	// ReadTracking is "exact", "all" if every tracked path counts as read, or empty if the mount tracks none.
	ReadTracking string `json:"read_tracking,omitempty"`
	// TTLSeconds is 0 for a mount without a TTL.
	TTLSeconds float64 `json:"ttl_seconds"`
	// Replayed says that an earlier call with the same RequestID made the mount.
	Replayed bool `json:"replayed"`
	// Timings is set only in the result of the call Mount.
	Timings Timings `json:"timings,omitempty"`
	// Problem says why the mount needs attention. It is empty if the mount is healthy.
	Problem string `json:"problem,omitempty"`
	// GenerationID is as in CommitResult.
	GenerationID string `json:"generation_id"`
}

func convertMount(info *pb.MountInfo) Mount {
	return Mount{
		ID: info.GetMountId(), Path: string(info.GetDirectory()), Workspace: info.GetWorkspace(), Generation: info.GetGeneration(),
		Labels: convertLabels(info.GetLabels()), Backend: info.GetBackend(), MissingBytes: info.GetMissingBytes(), Problem: info.GetProblem(),
		Timings:     info.GetTimings(),
		MountedTime: time.Unix(0, info.GetMountedNs()).UTC(), Socket: string(info.GetMountSocket()), Replayed: info.GetReplayed(),
		Checkpoint: info.GetCheckpoint(), TTLSeconds: time.Duration(info.GetTtlNs()).Seconds(),
		Complete: info != nil && !info.GetIncomplete(), SizeLimit: info.GetSizeLimit(), Cgroup: string(info.GetCgroup()),
		GenerationID: hex.EncodeToString(info.GetGenerationId()), ReadTracking: info.GetReadTracking(),
	}
}

func convertLabels(labels map[string]string) map[string]string {
	converted := map[string]string{}
	maps.Copy(converted, labels)
	return converted
}

// Mount publishes an exact snapshot of workspace at directory, which must be absent or empty.
// If ctx ends first, it removes the mount, or else names it in its error.
func (c *Client) Mount(ctx context.Context, workspace, directory string, options MountOptions) (Mount, error) {
	path, err := encodeDirectory(directory)
	if err = cmp.Or(err, checkNotWorkingDirectory(directory)); err != nil {
		return Mount{}, err
	}
	if options.Complete && options.Lazy {
		return Mount{}, newError(ErrInvalidArgument, "the options Complete and Lazy exclude each other")
	}
	request := &pb.MountRequest{
		Workspace: workspace, Directory: path, Generation: options.Generation, ReadOnly: options.ReadOnly,
		Lazy: options.Lazy, PrefersOnDemand: !options.Complete, Labels: options.Labels, RequestKey: options.RequestID, SizeLimit: options.SizeLimit,
		RunPreconditions: options.runPreconditions, RunOverrides: options.runOverrides, RequiresReview: options.requiresReview, TrackReads: options.TrackReads,
	}
	if options.Reservation != nil {
		request.ReservationId = options.Reservation.id
	}
	if options.Socket != "" {
		if request.MountSocket, err = encodeDirectory(options.Socket); err != nil {
			return Mount{}, err
		}
	}
	if request.IsCgroupOptional = options.IsCgroupOptional; options.Cgroup != "" {
		if request.Cgroup, err = encodeDirectory(options.Cgroup); err != nil {
			return Mount{}, err
		}
	}
	if options.Owner != nil {
		request.Owner = &pb.Owner{Uid: options.Owner.UID, Gid: options.Owner.GID}
	}
	info, err := c.sendMount(ctx, request, options)
	return convertMount(info), err
}

// ListMounts returns this executor's mounts.
func (c *Client) ListMounts(ctx context.Context) ([]Mount, error) {
	response, err := query(ctx, c, c.service.ListMounts, &pb.ListMountsRequest{})
	return convertAll(response.GetMounts(), convertMount), err
}

// SetDraining makes the executor refuse new mounts, or accept them again, and returns the number of its mounts.
func (c *Client) SetDraining(ctx context.Context, draining bool) (int, error) {
	response, err := mutate(ctx, c, c.service.SetDraining, &pb.SetDrainingRequest{Draining: draining})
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
	return Status{
		response.GetGeneration(), convertAll(response.GetChanges(), convertChange), convertAll(response.GetSkipped(), convertSkipped), response.GetProblem(),
	}, err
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

// ReplayedChanges says what Commit does with the changes that an earlier, replayed Commit of the mount left unsaved.
type ReplayedChanges string

// The values of ReplayedChanges. The default is ReplayedRefuse for Commit, and ReplayedSkip for Run.
const (
	// ReplayedRefuse gives ErrAlreadyExists.
	ReplayedRefuse ReplayedChanges = "refuse"
	// ReplayedSkip lists them under Skipped. It gives ErrAlreadyExists if they cannot be separated from new work.
	ReplayedSkip ReplayedChanges = "skip"
	// ReplayedSave saves them, although that may apply their work twice.
	ReplayedSave ReplayedChanges = "save"
)

func (r ReplayedChanges) encode() (pb.ReplayedChanges, error) {
	switch r {
	case "", ReplayedRefuse:
		return pb.ReplayedChanges_REPLAYED_CHANGES_REFUSE, nil
	case ReplayedSkip:
		return pb.ReplayedChanges_REPLAYED_CHANGES_SKIP, nil
	case ReplayedSave:
		return pb.ReplayedChanges_REPLAYED_CHANGES_SAVE, nil
	}
	return 0, newError(ErrInvalidArgument, "ReplayedChanges is %q, expected %q, %q or %q", r, ReplayedRefuse, ReplayedSkip, ReplayedSave)
}

// CommitOptions configures Commit.
type CommitOptions struct {
	Message string
	// Author defaults to the caller's user name and the executor's name.
	Author string
	Merge  MergeMode
	// Paths, unless it is nil, limits the commit to the changes at or below them, with the directories and atomic groups that they need.
	Paths []string
	// Save saves the files at or below these paths although an exclude or regenerable rule covers them.
	// Omit lets the commit delete a saved file that was moved from these paths, or to an excluded one among them. Otherwise that gives ErrInvalidArgument.
	Save, Omit []string
	// RequireUnchanged also refuses the commit if another one changed these paths, or their descendants.
	RequireUnchanged []string
	// RequireHead also refuses the commit if another one changed any path.
	RequireHead bool
	// AllowOpenFiles saves a file that is open for writing, which otherwise gives ErrBusy.
	AllowOpenFiles bool
	// AcceptTornFiles takes the files as they are after a power loss, which otherwise gives ErrBaseDamaged. That lasts even if the call fails.
	AcceptTornFiles bool
	// AcceptSuperseded commits although another copy of the mount's checkpoint has, which otherwise gives ErrSuperseded. No file is merged.
	AcceptSuperseded bool
	// AcceptStaleReads commits although another commit has changed a tracked read, which otherwise gives ErrConflict.
	AcceptStaleReads bool
	// ToFork saves the mount's content as a new workspace of this name, and cannot conflict.
	ToFork string
	// RequestID makes a repeat of the call return the first result. Log shows it.
	RequestID string
	// ReplayedChanges matters only after a Commit of the mount was replayed.
	ReplayedChanges ReplayedChanges
	// Reservation is the one that this commit uses, if any.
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
	Replayed bool `json:"replayed"`
	// Repeated means that this call saved nothing, and reports the previous commit of the mount, whose caller may have that result too.
	Repeated bool    `json:"repeated,omitempty"`
	Timings  Timings `json:"timings,omitempty"`
	// MergedPaths are the files of a CommitFiles or Put whose saved content may have another commit's changes. Read them again before the next edit.
	MergedPaths []string `json:"merged_paths,omitempty"`
	// GenerationID is for the PutOptions or WatchOptions that name Generation. A replayed commit without changes may have none.
	GenerationID string `json:"generation_id,omitempty"`
	// Warnings describe effects that the caller may not expect, such as a move of the workspace to another Git branch.
	Warnings []string `json:"warnings,omitempty"`
}

// Commit saves the changes of the mount at directory as a new generation. After any error the mount keeps them.
// After ErrOutcomeUnknown, repeat the call with the same options.
func (c *Client) Commit(ctx context.Context, directory string, options CommitOptions) (CommitResult, error) {
	waitForForks()
	path, err := encodeDirectory(directory)
	if err != nil {
		return CommitResult{}, err
	}
	request, err := options.encode()
	if err != nil {
		return CommitResult{}, err
	}
	request.Directory, request.AcknowledgementId = path, rand.Text()
	response, err := c.sendCommit(ctx, request)
	return convertCommitResult(response), err
}

func (o CommitOptions) encode() (*pb.CommitRequest, error) {
	merge, err := o.Merge.encode()
	if err != nil {
		return nil, err
	}
	replayedChanges, err := o.ReplayedChanges.encode()
	if err != nil {
		return nil, err
	}
	if o.Paths != nil && len(o.Paths) == 0 {
		return nil, newError(ErrInvalidArgument, "Paths is empty; pass nil to commit every change")
	}
	request := &pb.CommitRequest{
		Message: o.Message, Author: o.Author, Merge: merge,
		RequireUnchanged: encodePaths(o.RequireUnchanged), RequireHead: o.RequireHead,
		AllowOpenFiles: o.AllowOpenFiles, ToFork: o.ToFork, RequestKey: o.RequestID, Provisional: o.provisional,
		ReplayedChanges: replayedChanges, RefusesReplayedChanges: o.RequestID != "" && o.ReplayedChanges != ReplayedSave,
		Paths: encodePaths(o.Paths), AcceptTornFiles: o.AcceptTornFiles, AcceptSuperseded: o.AcceptSuperseded,
		SavedPaths: encodePaths(o.Save), OmittedPaths: encodePaths(o.Omit), AcceptStaleReads: o.AcceptStaleReads,
	}
	if o.Reservation != nil {
		request.ReservationId = o.Reservation.id
	}
	return request, nil
}

func convertCommitResult(response *pb.CommitResponse) CommitResult {
	return CommitResult{
		Workspace: response.GetWorkspace(), Generation: response.GetGeneration(), Changed: response.GetChanged(), Timings: response.GetTimings(),
		Attempts: int(response.GetAttempts()), Skipped: convertAll(response.GetSkipped(), convertSkipped), Replayed: response.GetReplayed(),
		GenerationID: hex.EncodeToString(response.GetGenerationId()), Warnings: response.GetWarnings(), Repeated: response.GetRepeated(),
	}
}

// Deletions says what Rebase does with the files that one side deleted, if a choice drops content of that side. By default they conflict.
type Deletions string

// The values of Deletions.
const (
	DeletionsKeep    Deletions = "keep"
	DeletionsRestore Deletions = "restore"
)

func (d Deletions) encode() (pb.Deletions, error) {
	switch d {
	case "":
		return pb.Deletions_DELETIONS_UNSPECIFIED, nil
	case DeletionsKeep:
		return pb.Deletions_DELETIONS_KEEP, nil
	case DeletionsRestore:
		return pb.Deletions_DELETIONS_RESTORE, nil
	}
	return 0, newError(ErrInvalidArgument, "deletions is %q, expected %q or %q", d, DeletionsKeep, DeletionsRestore)
}

// RebaseOptions says how Rebase resolves conflicts.
type RebaseOptions struct {
	Merge MergeMode
	// Ours keeps the mount's version of these paths, and Theirs takes upstream's.
	Ours, Theirs []string
	Deletions    Deletions
	// Live rebases in place, while processes use the mount. It needs MountOptions.Cgroup, which is frozen while the files change.
	// It gives ErrBusy if a path that it must change is open, mapped or a working directory that would vanish.
	Live bool
	// AcceptTornFiles is as in CommitOptions.
	AcceptTornFiles bool
}

// RebaseResult is the result of Rebase.
type RebaseResult struct {
	Generation uint64        `json:"generation"`
	Skipped    []SkippedPath `json:"skipped"`
	// GenerationID is as in CommitResult.
	GenerationID string `json:"generation_id"`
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
	deletions, err := options.Deletions.encode()
	if err != nil {
		return RebaseResult{}, err
	}
	if err := c.repeatFinalCall(ctx, path); err != nil {
		return RebaseResult{}, err
	}
	response, err := mutate(ctx, c, c.service.Rebase, &pb.RebaseRequest{
		Directory: path, Merge: merge, Ours: encodePaths(options.Ours), Theirs: encodePaths(options.Theirs), Live: options.Live, Deletions: deletions,
		AcceptTornFiles: options.AcceptTornFiles,
	})
	return RebaseResult{response.GetGeneration(), convertAll(response.GetSkipped(), convertSkipped), hex.EncodeToString(response.GetGenerationId())}, err
}

// UnmountOptions configures Unmount.
type UnmountOptions struct {
	// Discard drops uncommitted changes, which otherwise give ErrUncommittedChanges.
	Discard bool
}

// UnmountResult is the result of UnmountWithResult.
type UnmountResult struct {
	UnreportedCommit *UnreportedCommit `json:"unreported_commit,omitempty"`
}

// Unmount removes the mount at directory. It gives ErrBusy while a process uses the mount. It never applies a commit whose outcome is unknown.
func (c *Client) Unmount(ctx context.Context, directory string, options UnmountOptions) error {
	_, err := c.UnmountWithResult(ctx, directory, options)
	return err
}

// UnmountWithResult is Unmount for a caller that needs the outcome of a commit which ended with ErrOutcomeUnknown.
func (c *Client) UnmountWithResult(ctx context.Context, directory string, options UnmountOptions) (UnmountResult, error) {
	path, err := encodeDirectory(directory)
	if err != nil {
		return UnmountResult{}, err
	}
	_ = c.repeatFinalCall(ctx, path) // After a failure the unmount reports that commit.
	response, err := mutate(ctx, c, c.service.Unmount, &pb.UnmountRequest{Directory: path, Discard: options.Discard})
	return UnmountResult{convertUnreported(response.GetUnreportedCommit())}, err
}

// waitForForks returns once the children that this process is starting have called exec. Until then each has a copy
// of every descriptor that was open at its fork, so a file that the caller has closed would still be open for writing.
func waitForForks() {
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
}
