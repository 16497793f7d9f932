package executor

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/internal/executor/snapshot"
	"github.com/quillfern/snapws/internal/format/requestrecord"
	"github.com/quillfern/snapws/proto/pb"
)

// idleAdoptionTimeout bounds how long the search for records delays ListMounts.
const idleAdoptionTimeout = 5 * time.Second

// recoverRequests is recoverMount for the calls that can save, move or copy the mount's changes. It then adopts what
// clients have recorded at the mount's root, unless a commit is pending.
func (s *service) recoverRequests(ctx context.Context, m *mount) error {
	if err := s.recoverMount(ctx, m); err != nil || m.commitState.HasPending() {
		return err
	}
	if err := s.adoptRecords(ctx, m); err != nil {
		return fmt.Errorf("read the commit requests that are recorded at %q: %w", m.directory, err)
	}
	return nil
}

// adoptIdleRecords adopts the records of those of the caller's mounts that no call is using, so that their statuses have them.
func (s *service) adoptIdleRecords(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, idleAdoptionTimeout)
	defer cancel()
	var group errgroup.Group
	group.SetLimit(maxConcurrentMountChanges)
	for _, m := range s.mounts.list() {
		if status := m.status.Load(); status != nil && mayUse(ctx, status.record) && ctx.Err() == nil {
			group.Go(func() error { return s.adoptRecordsIfIdle(ctx, m) })
		}
	}
	if err := group.Wait(); err != nil {
		slog.Debug("the next commit adopts the recorded requests", "error", err)
	}
}

func (s *service) adoptRecordsIfIdle(ctx context.Context, m *mount) error {
	if !m.idleLock.TryAcquire(1) {
		defer m.preparation.interrupt()()
		if err := m.idleLock.Acquire(ctx, 1); err != nil {
			return err
		}
	}
	defer m.idleLock.Release(1)
	if !m.tryAcquire() {
		return nil
	}
	defer m.release()
	if m.isRemoved || m.snapshot == nil || m.commitState.HasPending() {
		return nil
	}
	hasAttributes := make(chan bool, 1)
	go func() { hasAttributes <- requestrecord.HasAttributes(m.directory) }() // A stalled file system on the path blocks it.
	select {
	case <-ctx.Done():
		return ctx.Err()
	case isRecorded := <-hasAttributes:
		if !isRecorded {
			return nil
		}
		return s.adoptRecords(ctx, m)
	}
}

func (s *service) adoptRecords(ctx context.Context, m *mount) error {
	if !requestrecord.HasAttributes(m.directory) {
		return nil
	}
	root, err := unix.Open(m.directory, unix.O_RDONLY|unix.O_DIRECTORY|unix.O_NOFOLLOW|unix.O_CLOEXEC, 0)
	if err != nil {
		return err
	}
	defer unix.Close(root)
	var status unix.Stat_t
	if err := unix.Fstat(root, &status); err != nil || !m.snapshot.OwnsDirectory(snapshot.FileID{Device: status.Dev, Inode: status.Ino}) {
		return err
	}
	if err := consumeValue(root, requestrecord.RevocationName, m.revokeAcknowledgement); err != nil {
		return err
	}
	if err := consumeValue(root, requestrecord.AcknowledgementName, m.commitState.AdoptAcknowledgement); err != nil {
		return err
	}
	if err := consumeValue(root, requestrecord.TTLRemovalName, func(mountID string) error {
		if mountID != m.record.GetPublicId() {
			return nil
		}
		return s.replaceTTL(m, 0)
	}); err != nil {
		return err
	}
	records, err := requestrecord.Read(root)
	if err != nil {
		return err
	}
	names := slices.Sorted(maps.Keys(records))
	slices.SortStableFunc(names, func(a, b string) int { return getAdoptionRank(records[a]) - getAdoptionRank(records[b]) })
	isUnchanged := func() bool {
		return m.isUnchanged(ctx, s.newCaptureFunc(m, snapshot.CaptureOptions{AllowOpenFiles: true, SinglePass: true}))
	}
	for _, name := range names {
		if s.isOwnRecord(m, records[name]) {
			if err := m.commitState.AdoptRequest(records[name], isUnchanged); err != nil {
				return err
			}
		}
	}
	for name := range records {
		if err := removeAttribute(root, name); err != nil {
			return err
		}
	}
	return nil
}

// getAdoptionRank puts records with conditions first, because the open request keeps the paths of its first record.
func getAdoptionRank(record *pb.CommitRequest) int {
	if requestrecord.HasConditions(record) {
		return 0
	}
	return 1
}

// consumeValue passes adopt the value of an attribute, if that exists, and then removes it.
func consumeValue(root int, name string, adopt func(value string) error) error {
	value := requestrecord.ReadValue(root, name)
	if value == "" {
		return nil
	} else if err := adopt(value); err != nil {
		return err
	}
	return removeAttribute(root, name)
}

func removeAttribute(root int, name string) error {
	if err := unix.Fremovexattr(root, name); !errors.Is(err, unix.ENODATA) {
		return err
	}
	return nil
}

// isOwnRecord excludes a request that the executor would have refused, and one that `cp -a` has copied from another mount.
func (s *service) isOwnRecord(m *mount, record *pb.CommitRequest) bool {
	named := s.mounts.get(string(record.GetDirectory()))
	return (named == nil || named == m) && validateCommit(record) == nil
}

// checkInPlace fails if the directory of a recovered mount is known not to show it any more.
func (m *mount) checkInPlace() error {
	var status unix.Stat_t
	err := unix.Lstat(m.directory, &status)
	if errors.Is(err, unix.ENOENT) || err == nil && !m.snapshot.OwnsDirectory(snapshot.FileID{Device: status.Dev, Inode: status.Ino}) {
		return (&snapshot.Target{Path: m.directory}).NewMissingError()
	}
	return nil
}
