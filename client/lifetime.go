package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/quillfern/snapws/internal/platform/holdlock"
	"github.com/quillfern/snapws/proto/pb"
)

const (
	// DefaultRunTTL is the TTL of the mounts of Run.
	DefaultRunTTL = time.Hour
	// NoTTL, as MountOptions.TTL, makes the mounts of Run stay if the process dies.
	NoTTL time.Duration = -1

	renewalsPerTTL     = 4
	minRenewalInterval = 10 * time.Millisecond
	maxRenewalInterval = time.Minute
)

// Expiry says what becomes of a mount's changes when its TTL has passed.
type Expiry string

// The values of Expiry.
const (
	// ExpiryCheckpoint is the default. The executor logs the checkpoint's ID with the mount's labels.
	ExpiryCheckpoint Expiry = "checkpoint"
	ExpiryDiscard    Expiry = "discard"
)

// addLifetime adds the checkpoint and the TTL.
func (o MountOptions) addLifetime(request *pb.MountRequest) error {
	if o.OnExpiry != "" && o.OnExpiry != ExpiryCheckpoint && o.OnExpiry != ExpiryDiscard {
		return newError(ErrInvalidArgument, "OnExpiry is %q, expected %q or %q", o.OnExpiry, ExpiryCheckpoint, ExpiryDiscard)
	}
	if request.Checkpoint, request.DiscardsOnExpiry = o.Checkpoint, o.OnExpiry == ExpiryDiscard; o.TTL != NoTTL {
		request.TtlNs = int64(o.TTL)
	}
	return nil
}

// sendMount calls Mount. It removes the mount if ctx ended before the reply.
func (c *Client) sendMount(ctx context.Context, request *pb.MountRequest, options MountOptions) (*pb.MountInfo, error) {
	if err := options.addLifetime(request); err != nil {
		return nil, err
	}
	ctx, stopDetector := c.withStallDetector(ctx)
	defer stopDetector()
	cancellation := &pb.CancelMountRequest{Directory: request.GetDirectory()}
	info, err := mutate(ctx, c, func(ctx context.Context, request *pb.MountRequest) (*pb.MountInfo, error) {
		cancellation.RequestId = ctx.Value(exchangeKey{}).(*exchange).requestID
		return c.service.Mount(ctx, request)
	}, request)
	deadline, hasDeadline := ctx.Deadline()
	isAbandoned := errors.Is(err, ErrOutcomeUnknown) && (ctx.Err() != nil || hasDeadline && time.Until(deadline) <= 0)
	if !isAbandoned {
		return info, err
	}
	ctx, cancel := withCleanupTimeout(ctx)
	defer cancel()
	directory := string(request.GetDirectory())
	if _, cancelErr := mutate(ctx, c, c.service.CancelMount, cancellation); cancelErr != nil {
		return nil, nameKeptMount(err, directory)
	}
	if request.GetRequestKey() != "" {
		return nil, err // An earlier call with the key may have made the mount.
	}
	return nil, newError(ErrUnavailable, "nothing is mounted at %q: %w", directory, errors.Unwrap(err))
}

func formatKeptMountSuffix(path string) string {
	return fmt.Sprintf("; the mount at %q is left in place", path)
}

// nameKeptMount returns err with the path of a mount that a canceled call may have left. It names each path once.
func nameKeptMount(err error, path string) error {
	suffix := formatKeptMountSuffix(path)
	if strings.Contains(err.Error(), suffix) {
		return err
	}
	return appendToMessage(err, suffix)
}

func appendToMessage(err error, suffix string) error {
	named := fmt.Errorf("%w%s", err, suffix)
	if original, ok := errors.AsType[*Error](err); ok {
		return &Error{Code: original.Code, Message: named.Error(), Conflicts: original.Conflicts, CommittedGeneration: original.CommittedGeneration, cause: named}
	}
	return named
}

// Renew restarts the TTL of the mount at directory.
func (c *Client) Renew(ctx context.Context, directory string) (Mount, error) {
	return c.renew(ctx, directory, nil)
}

// SetTTL renews the mount at directory, and gives it another TTL. 0 removes that.
func (c *Client) SetTTL(ctx context.Context, directory string, ttl time.Duration) (Mount, error) {
	return c.renew(ctx, directory, new(int64(ttl)))
}

func (c *Client) renew(ctx context.Context, directory string, ttlNanos *int64) (Mount, error) {
	path, err := encodeDirectory(directory)
	if err != nil {
		return Mount{}, err
	}
	lostReplyCode := ErrUnavailable
	if ttlNanos != nil {
		lostReplyCode = ErrOutcomeUnknown
	}
	info, err := call(ctx, c, lostReplyCode, c.service.Renew, &pb.RenewRequest{Directory: path, TtlNs: ttlNanos})
	return convertMount(info), err
}

// KeepRenewed renews mount in the background, also across restarts of the executor, until stop is called or the mount has ended.
// It follows changes of the TTL, and keeps a mount without one from Cleanup.
func (c *Client) KeepRenewed(mount Mount) (stop func()) {
	stopRenewals := c.startRenewals(mount)
	return func() { stopRenewals() }
}

// startRenewals is KeepRenewed. stop returns the earliest time at which the mount can expire, which is zero without a TTL.
func (c *Client) startRenewals(mount Mount) (stop func() time.Time) {
	renewedTime := mount.MountedTime
	release, err := holdlock.Acquire(mount.Path)
	if err != nil {
		release = func() {} // This process does not see the mount's parent, or cannot read it.
	}
	ctx, cancel := context.WithCancel(WithMountID(context.Background(), mount.ID))
	var renewer sync.WaitGroup
	renewer.Go(func() {
		defer release()
		for {
			select {
			case <-ctx.Done():
				return
			case <-time.After(getRenewalInterval(mount)):
			}
			start := time.Now()
			// After any other failure, such as that of an expired token, the lock on the path counts as a renewal.
			if renewed, err := c.Renew(ctx, mount.Path); err == nil {
				mount.TTLSeconds, renewedTime = renewed.TTLSeconds, start
			} else if errors.Is(err, ErrNotFound) {
				return
			}
		}
	})
	return func() time.Time {
		cancel()
		if renewer.Wait(); mount.TTLSeconds == 0 {
			return time.Time{}
		}
		return renewedTime.Add(time.Duration(mount.TTLSeconds * float64(time.Second))).UTC()
	}
}

func getRenewalInterval(mount Mount) time.Duration {
	if mount.TTLSeconds == 0 {
		return maxRenewalInterval
	}
	return min(max(time.Duration(mount.TTLSeconds*float64(time.Second))/renewalsPerTTL, minRenewalInterval), maxRenewalInterval)
}

// hasMountEnded reports whether unmountErr is known to mean that mount no longer exists.
// A mount whose directory was moved or removed gives ErrNotFound too.
func (c *Client) hasMountEnded(ctx context.Context, mount Mount, unmountErr error) bool {
	if !errors.Is(unmountErr, ErrNotFound) {
		return false
	}
	mounts, err := c.ListMounts(ctx)
	return err == nil && !slices.ContainsFunc(mounts, func(listed Mount) bool { return listed.ID == mount.ID })
}

// CleanupOptions selects the mounts that Cleanup removes.
type CleanupOptions struct {
	// OlderThan spares the mounts that were made more recently.
	OlderThan time.Duration
	// Labels spares the mounts that lack any of them.
	Labels map[string]string
	// Discard drops uncommitted changes. It needs Labels.
	Discard bool
}

// KeptMount is a mount for which an operation was refused, with the refusal.
type KeptMount struct {
	Path      string `json:"path"`
	Code      Code   `json:"code"`
	Message   string `json:"message"`
	Retryable bool   `json:"retryable"`
}

func newKeptMount(path string, code Code, message string) KeptMount {
	return KeptMount{path, code, message, code.IsRetryable()}
}

// CleanupResult is the result of Cleanup.
type CleanupResult struct {
	Unmounted []string    `json:"unmounted"`
	Kept      []KeptMount `json:"kept"`
	// UnreportedCommits has those of the unmounted mounts.
	UnreportedCommits []UnreportedCommit `json:"unreported_commits,omitempty"`
}

// Cleanup unmounts the selected mounts. It keeps each that is in use, belongs to a live Run, has unsaved changes, or was mounted or renewed within its TTL.
// Without Discard it also keeps one whose applied commit no caller knows of.
// If an unmount gets no reply, it returns ErrOutcomeUnknown with the result for the preceding mounts.
func (c *Client) Cleanup(ctx context.Context, options CleanupOptions) (CleanupResult, error) {
	result := CleanupResult{Unmounted: []string{}, Kept: []KeptMount{}}
	if options.Discard && len(options.Labels) == 0 {
		return result, newError(ErrInvalidArgument, "a cleanup that discards changes needs a label")
	}
	mounts, err := c.ListMounts(ctx)
	for _, mount := range mounts {
		isSelected := options.OlderThan == 0 || time.Since(mount.MountedTime) >= options.OlderThan
		for key, expected := range options.Labels {
			value, ok := mount.Labels[key]
			isSelected = isSelected && ok && value == expected
		}
		if !isSelected {
			continue
		}
		request := &pb.UnmountRequest{
			Directory: []byte(mount.Path), MountId: mount.ID, Discard: options.Discard, UnlessRenewed: true, UnlessUnreported: !options.Discard,
		}
		if response, err := mutate(ctx, c, c.service.Unmount, request); err == nil {
			if commit := convertUnreported(response.GetUnreportedCommit()); commit != nil {
				result.UnreportedCommits = append(result.UnreportedCommits, *commit)
			}
			result.Unmounted = append(result.Unmounted, mount.Path)
		} else if errors.Is(err, ErrOutcomeUnknown) && errors.Unwrap(err) != nil { // The executor's own errors have no local cause.
			return result, newError(ErrOutcomeUnknown, "unmount %q: %w", mount.Path, err)
		} else if !c.hasMountEnded(ctx, mount, err) {
			result.Kept = append(result.Kept, newKeptMount(mount.Path, GetCode(err), err.Error()))
		}
	}
	return result, err
}
