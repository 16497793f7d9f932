package client

import (
	"context"
	"errors"
	"regexp"
	"slices"
	"sync"
	"time"
)

// applyRunDefaults gives the mounts of a run their TTL.
func (o *MountOptions) applyRunDefaults() {
	if o.TTL == 0 {
		o.TTL = DefaultRunTTL
	}
}

// startRenewal renews mount until the run ends.
func (r *run) startRenewal(mount Mount) {
	r.stopRenewals[mount.Path] = r.client.startRenewals(mount)
	r.mounts[mount.Path] = mount
}

// recoverCanceledCommit returns the result of a commit whose context ended, if the mount has no change left to save. Otherwise it returns err.
func (r *run) recoverCanceledCommit(ctx context.Context, path string, options CommitOptions, err error) (CommitResult, error) {
	ctx, cancel := withGracePeriod(r.nameMount(ctx, path))
	defer cancel()
	if status, statusErr := r.client.GetStatus(ctx, path); statusErr == nil && len(status.Changes) == 0 && options.ToFork == "" {
		// The mount's request supplies the key. A call that names it is a repeat, and would report the run's own commit as replayed.
		options.RequestID = ""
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
		err = r.discardMounts(ctx, err)
	}
	for _, path := range r.result.LeftPaths {
		if err != nil {
			err = nameKeptMount(err, path)
		}
	}
	r.confirmKeptMount(ctx)
	if kept, isKnown := r.mounts[r.result.KeptPath]; isKnown && err != nil {
		r.result.BaseGeneration = kept.Generation
	}
	if r.result.KeptPath != "" && err != nil && ctx.Err() != nil {
		err = nameKeptMount(err, r.result.KeptPath)
		if _, isPending := r.pendingUnmounts[r.result.KeptPath]; isPending {
			return appendToMessage(err, ", unless the executor completes its unmount")
		}
	}
	return err
}

// retentionAdvice matches the end of an executor's refusal, which says how to save the changes that the mount retains.
var retentionAdvice = sync.OnceValue(func() *regexp.Regexp {
	return regexp.MustCompile(`(?s)\s((The mount( at "[^\n]*")?|It) keeps its|The changes are still in) .*`)
})

// discardMounts removes the mounts of a run that failed with err, and returns the run's error.
func (r *run) discardMounts(ctx context.Context, err error) error {
	r.result.LeftPaths = slices.DeleteFunc(r.result.LeftPaths, func(path string) bool { return r.discardMount(ctx, path) })
	path := r.result.KeptPath
	if path == "" || !r.discardMount(ctx, path) {
		return err
	}
	r.result.KeptPath = ""
	if refusal, ok := errors.AsType[*Error](err); ok && !r.hasWorkFailed {
		discarded := *refusal
		discarded.Message = retentionAdvice().ReplaceAllString(refusal.Message, "") + "\nThe run has discarded the mount and its changes, as requested."
		return &discarded
	}
	return err
}

// nameMount restricts the calls under the returned context to the run's mount at path, if its ID is known.
func (r *run) nameMount(ctx context.Context, path string) context.Context {
	return WithMountID(ctx, r.mounts[path].ID)
}

// confirmKeptMount removes the TTL of the kept mount. It clears KeptPath if that mount has ended, and sets KeptUntil if it is not known to stay.
func (r *run) confirmKeptMount(ctx context.Context) {
	path := r.result.KeptPath
	if stopRenewals, isKnown := r.stopRenewals[path]; isKnown {
		ttlContext, cancel := withCleanupTimeout(r.nameMount(ctx, path))
		defer cancel()
		_, err := r.client.SetTTL(ttlContext, path, 0)
		// That call may have overtaken the unmount. A repeat has the same result.
		if options, isPending := r.pendingUnmounts[path]; errors.Is(err, ErrNotFound) || err == nil && isPending && r.unmount(ctx, path, options) == nil {
			r.result.KeptPath = ""
		} else if err != nil {
			r.result.KeptUntil = stopRenewals()
		}
	}
	if _, isPending := r.pendingUnmounts[r.result.KeptPath]; isPending {
		r.result.KeptUntil = time.Now().UTC()
	}
}
