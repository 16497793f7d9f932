package client

import (
	"context"
	"errors"

	"github.com/quillfern/snapws/internal/format/requestrecord"
)

// applyRunDefaults gives the mounts of a run their TTL. An executor of the previous release may ignore the default one.
func (o *MountOptions) applyRunDefaults() {
	if o.TTL == 0 {
		o.TTL, o.isTTLOptional = DefaultRunTTL, true
	}
}

// startRenewal renews mount until the run ends.
func (r *run) startRenewal(mount Mount) {
	r.stopRenewals = append(r.stopRenewals, r.client.KeepRenewed(mount))
	r.mounts[mount.Path] = mount
}

// recoverCanceledCommit returns the result of a commit whose context ended, if the mount has no change left to save. Otherwise it returns err.
func (r *run) recoverCanceledCommit(ctx context.Context, path string, options CommitOptions, err error) (CommitResult, error) {
	ctx, cancel := withGracePeriod(ctx)
	defer cancel()
	if status, statusErr := r.client.GetStatus(ctx, path); statusErr == nil && len(status.Changes) == 0 && options.ToFork == "" {
		if result, commitErr := r.client.Commit(ctx, path, options); commitErr == nil {
			return result, nil
		}
	}
	return CommitResult{}, err
}

// end hands the kept mount over to the caller, and returns the run's error.
func (r *run) end(ctx context.Context, err error) error {
	defer func() {
		for _, stop := range r.stopRenewals {
			stop()
		}
	}()
	if r.options.DiscardOnFailure && err != nil && !errors.Is(err, ErrOutcomeUnknown) {
		r.discardKeptMount(ctx)
	}
	for _, path := range r.result.LeftPaths {
		if err != nil {
			err = nameKeptMount(err, path)
		}
	}
	if r.result.KeptPath == "" {
		return err
	}
	if mount := r.mounts[r.result.KeptPath]; mount.TTLSeconds > 0 {
		renewContext, cancel := withCleanupTimeout(ctx)
		defer cancel()
		if _, err := r.client.SetTTL(renewContext, r.result.KeptPath, 0); err != nil {
			_ = requestrecord.WriteTTLRemoval(r.result.KeptPath, mount.ID) // After a failure the TTL ends the mount, as if this process had died.
		}
	}
	if err != nil && ctx.Err() != nil {
		return nameKeptMount(err, r.result.KeptPath)
	}
	return err
}
