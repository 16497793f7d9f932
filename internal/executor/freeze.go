package executor

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/quillfern/snapws/internal/access"
	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/executor/cgroup"
	"github.com/quillfern/snapws/internal/executor/snapshot"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/internal/platform/failpoint"
	"github.com/quillfern/snapws/internal/platform/metrics"
	"github.com/quillfern/snapws/proto/pb"
)

// This file freezes runs. Its invariants:
//
//   - While a run is frozen, the executor waits for neither the network nor a mount's lower layers.
//   - A marker names each cgroup that the executor has frozen, so that the next process thaws it after a crash.
//     It needs no fsync, since a reboot ends the cgroup.
//   - A cgroup that was frozen before gets no marker, and stays frozen.

// freezeTimeout bounds the wait for a cgroup's processes to stop.
const freezeTimeout = time.Second

var frozenSeconds = metrics.Factory.NewHistogram(prometheus.HistogramOpts{
	Name: "snapws_frozen_seconds", Help: "Time from the request to freeze a run's cgroup until its thaw.", Buckets: prometheus.ExponentialBuckets(0.000125, 2, 15),
})

// errFreezeTimeout marks the busy error after which a call must not freeze the run again.
var errFreezeTimeout = errors.New("a process may be waiting for missing content or a device")

// resolveCgroup validates the cgroup of a request, and returns its path without symbolic links, or nil.
func (s *service) resolveCgroup(ctx context.Context, request *pb.MountRequest, caller snapshot.Credentials) ([]byte, error) {
	if len(request.GetCgroup()) == 0 {
		return nil, nil
	}
	path, err := cleanDirectory(request.GetCgroup())
	if err == nil {
		path, err = snapshot.ResolvePath(path, caller, s.mounts.findOwningMount)
	}
	if err == nil {
		err = s.checkCgroupIsWithinToken(ctx, path)
	}
	var group *cgroup.Cgroup
	if err == nil {
		group, err = openCgroup(path, caller)
	}
	if err == nil {
		group.Close()
		return []byte(path), nil
	} else if request.GetIsCgroupOptional() {
		slog.Debug("mounting without a cgroup", "reason", err)
		return nil, nil
	}
	code := apierror.InvalidArgument
	if errors.Is(err, fs.ErrPermission) || apierror.HasCode(err, apierror.PermissionDenied) {
		code = apierror.PermissionDenied
	}
	return nil, apierror.New(code, "cannot use cgroup %q: %s", request.GetCgroup(), err.Error())
}

// checkCgroupIsWithinToken fails if a freeze of the cgroup at path would stop processes of a mount that the call's token does not reach.
func (s *service) checkCgroupIsWithinToken(ctx context.Context, path string) error {
	if access.GetGrant(ctx) == nil {
		return nil
	}
	for _, status := range s.mounts.listStatuses() {
		other := string(status.record.GetCgroup())
		if other != "" && !isWithinToken(ctx, status.record) && (manifest.IsWithin(other, path) || manifest.IsWithin(path, other)) {
			return apierror.New(apierror.PermissionDenied, "it overlaps the cgroup of a mount that the token does not reach: give each run its own cgroup")
		}
	}
	return nil
}

// openCgroup fails unless user may freeze the cgroup, and the executor is outside it.
func openCgroup(path string, user snapshot.Credentials) (group *cgroup.Cgroup, err error) {
	if err := snapshot.RunAs(user, func() error { group, err = cgroup.Open(path); return err }); err != nil {
		return nil, err
	}
	processIDs, err := group.ListProcesses()
	if slices.Contains(processIDs, os.Getpid()) {
		err = apierror.New(apierror.InvalidArgument, "the executor itself is in cgroup %q, and cannot freeze it", path)
	}
	if err != nil {
		group.Close()
		return nil, err
	}
	return group, nil
}

func (s *service) getMarkerDirectory() string { return filepath.Join(s.dataDirectory, "frozen") }

// newFreezeFunc returns the function that freezes the cgroup of a mount.
func (s *service) newFreezeFunc(record *pb.LocalMount) snapshot.FreezeFunc {
	path := string(record.GetCgroup())
	creator := snapshot.Credentials{UID: record.GetCreator().GetUid(), GID: record.GetCreator().GetGid(), Groups: record.GetCreatorGroups()}
	return func(ctx context.Context, work func(processIDs []int) error) error {
		var processIDs []int
		group, err := openCgroup(path, creator)
		if err == nil {
			defer group.Close()
			var thaw func()
			thaw, err = s.freezeCgroup(ctx, group, record)
			defer thaw()
			if err == nil {
				processIDs, err = group.ListProcesses()
			}
		}
		switch {
		case err == nil, cgroup.IsRemoved(err) && !isDirectory(path):
			return work(processIDs)
		case errors.Is(err, context.DeadlineExceeded) && ctx.Err() == nil:
			return apierror.New(apierror.Busy, "cgroup %q was not frozen within %v, and nothing was changed: %w", path, freezeTimeout, errFreezeTimeout)
		default:
			return snapshot.NewPathError("freeze cgroup", path, err)
		}
	}
}

func isDirectory(path string) bool {
	info, err := os.Stat(path)
	return err == nil && info.IsDir()
}

// freezeCgroup returns the function that restores the earlier state, also after a failure.
func (s *service) freezeCgroup(ctx context.Context, group *cgroup.Cgroup, record *pb.LocalMount) (restore func(), _ error) {
	ctx, cancel := context.WithTimeout(ctx, freezeTimeout)
	defer cancel()
	if err := group.Lock(ctx); err != nil {
		return func() {}, err
	}
	if wasRequested, err := group.IsFreezeRequested(); err != nil {
		return func() {}, err
	} else if wasRequested {
		return func() {}, group.Freeze(ctx)
	}
	// A marker is a symbolic link, which appears with its content in one step.
	marker := filepath.Join(s.getMarkerDirectory(), fmt.Sprintf("%s.%d", record.GetPublicId(), group.ID))
	if err := os.Symlink(string(record.GetCgroup()), marker); err != nil && !errors.Is(err, fs.ErrExist) {
		return func() {}, err
	}
	start := time.Now()
	return func() {
		thawCgroup(group, marker)
		frozenSeconds.Observe(time.Since(start).Seconds())
	}, group.Freeze(ctx)
}

func thawCgroup(group *cgroup.Cgroup, marker string) {
	failpoint.Reach("liverebase.step")
	err := group.Thaw()
	if err == nil || cgroup.IsRemoved(err) {
		err = os.Remove(marker)
	}
	if err != nil {
		slog.Error("cannot thaw a run's cgroup or remove its marker; the next start tries again", "marker", marker, "error", err)
	}
}

// thawInherited thaws the cgroups that an earlier process froze for the mounts whose public ID isFinished accepts.
// The caller keeps those mounts from freezing meanwhile.
func (s *service) thawInherited(isFinished func(publicID string) bool) {
	markers, err := os.ReadDir(s.getMarkerDirectory())
	if err != nil {
		slog.Error("cannot list the frozen cgroups", "error", err)
	}
	for _, entry := range markers {
		publicID, groupID, _ := strings.Cut(entry.Name(), ".")
		if !isFinished(publicID) {
			continue
		}
		marker := filepath.Join(s.getMarkerDirectory(), entry.Name())
		path, linkErr := os.Readlink(marker)
		group, err := cgroup.Open(path)
		if err == nil && strconv.FormatUint(group.ID, 10) == groupID {
			ctx, cancel := context.WithTimeout(context.Background(), freezeTimeout)
			_ = group.Lock(ctx) // Another holder must not keep the run frozen.
			cancel()
			thawCgroup(group, marker)
		} else if removeErr := os.Remove(marker); cmp.Or(linkErr, removeErr) != nil || err != nil && !cgroup.IsRemoved(err) {
			slog.Error("cannot thaw the cgroup of an earlier process", "cgroup", path, "error", errors.Join(linkErr, err, removeErr))
		}
		if err == nil {
			group.Close()
		}
	}
}

// thawUnowned creates the markers' directory, and thaws what no stored mount accounts for.
func (s *service) thawUnowned() error {
	if err := os.MkdirAll(s.getMarkerDirectory(), 0o700); err != nil {
		return err
	}
	mounts := s.mounts.List()
	s.thawInherited(func(publicID string) bool {
		return !slices.ContainsFunc(mounts, func(m *mountEntry) bool { return m.record.GetPublicId() == publicID })
	})
	return nil
}

// thawAfterRecovery thaws an acquired mount's run, unless recoveryErr leaves hope that its live rebase can still be finished.
func (s *service) thawAfterRecovery(m *mountEntry, recoveryErr error) {
	mayFinish := recoveryErr != nil && (errors.Is(recoveryErr, context.Canceled) || apierror.From(recoveryErr).Code.IsRetryable())
	if len(m.record.GetCgroup()) > 0 && !mayFinish {
		s.thawInherited(func(publicID string) bool { return publicID == m.record.GetPublicId() })
	}
}

// selectCapturedMount returns the acquired mount, as one that is frozen for each capture if options and its cgroup allow that.
func (s *service) selectCapturedMount(m *mountEntry, options snapshot.CaptureOptions) snapshot.Mount {
	if !options.AllowOpenFiles || options.SinglePass || len(m.record.GetCgroup()) == 0 {
		return m.snapshot
	}
	return m.commitState.NewInstantMount(m.snapshot, s.newFreezeFunc(m.record), snapshot.SpoolConfig{Directory: s.dataDirectory})
}
