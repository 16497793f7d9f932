package executor

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/executor/changefile"
	"github.com/quillfern/snapws/internal/executor/mount"
	"github.com/quillfern/snapws/internal/executor/snapshot"
	"github.com/quillfern/snapws/proto/pb"
)

// An executor cannot tell an outage from a loss of commits. So if storage does not confirm the history of a mount that has committed,
// its unmount first copies the changed files into a change file. The instance then outlives its mount, with its record and its view,
// until storage responds. If the history is lost, it is mounted again, fenced.
//
// The change file is durable before the unmount, so recovery also retains an instance whose record lacks is_unmounted.

// confirmationTimeout bounds how long an unmount waits for storage.
const confirmationTimeout = time.Second

func (s *service) getChangeFilePath(i *instance) string {
	return filepath.Join(s.dataDirectory, "unconfirmed-"+i.id.String())
}

func (s *service) removeChangeFile(i *instance) {
	if !i.hasChangeFile {
		return
	}
	i.hasChangeFile = false
	if err := os.RemoveAll(s.getChangeFilePath(i)); err != nil {
		slog.Error("cannot delete the change file of a mount", "mount_id", i.id, "error", err)
	}
}

// addRetention extends the check of an acquired mount's unmount, so that it succeeds only if the committed files outlast the mount.
func (s *service) addRetention(ctx context.Context, m *mountEntry, check func(*snapshot.Capture) error) func(*snapshot.Capture) error {
	if !m.commitState.MayHaveCommitted() {
		return check
	}
	confirmationContext, cancel := context.WithTimeout(ctx, confirmationTimeout)
	defer cancel()
	if s.checkHistory(confirmationContext, m.instance, true) == nil {
		return check
	}
	return func(capture *snapshot.Capture) error {
		if err := check(capture); err != nil || m.hasChangeFile {
			return err
		}
		m.hasChangeFile = true
		if err := changefile.Write(ctx, s.getChangeFilePath(m.instance), m.view.Tree(), capture.Tree, capture.ReadChunk); err != nil {
			return apierror.New(apierror.Unavailable, "storage has not confirmed that it still has the commits of %q, and their files cannot be retained (%v): "+
				"repeat the unmount once storage responds, or pass --discard", m.Directory, err)
		}
		return nil
	}
}

// retainInstance takes the place of closeInstance for an instance that has a change file.
func (s *service) retainInstance(i *instance) {
	record := proto.CloneOf(i.record)
	record.IsUnmounted, i.snapshot = true, nil
	if err := s.replaceRecord(i, record); err != nil {
		slog.Warn("cannot record that a mount has ended; the next start finds that out", "mount_id", i.id, "error", err)
	}
	s.unconfirmed.Store(i.id, i)
}

// resolveUnconfirmed deletes a retained instance if storage has its history, and otherwise mounts it again.
func (s *service) resolveUnconfirmed(ctx context.Context, i *instance) error {
	if err := s.checkHistory(ctx, i, true); err != nil {
		return err
	}
	if i.hasChangeFile && i.getFence().Has(apierror.HistoryLost) {
		return s.remountLost(ctx, i)
	}
	s.removeChangeFile(i)
	s.closeInstance(i)
	return nil
}

// remountLost mounts a retained instance in the data directory, because its caller may have reused or removed the former one.
func (s *service) remountLost(ctx context.Context, i *instance) error {
	record := proto.CloneOf(i.record)
	record.Directory = []byte(filepath.Join(s.dataDirectory, "history-lost-"+record.GetPublicId()))
	record.Creator, record.CreatorGroups = &pb.Owner{Uid: uint32(os.Geteuid()), Gid: uint32(os.Getegid())}, nil
	record.IsUnmounted, record.TtlNs, record.MountSocket, record.Cgroup, record.RequestKey, record.Request = false, 0, nil, nil, "", nil
	if err := s.recoverView(ctx, i); err != nil {
		return err
	}
	changes, err := changefile.Open(s.getChangeFilePath(i), i.view.Tree(), i.view.ReadChunk)
	if err != nil {
		return err
	}
	defer changes.Close()
	m, err := s.mounts.reserve(ctx, string(record.GetDirectory()))
	if err != nil {
		return err
	}
	defer m.release()
	if m.GetPhase() != mount.Creating {
		return fmt.Errorf("%q is already a mount", m.Directory)
	}
	next := new(*i)
	next.record = record
	spec := s.newSpec(next)
	spec.Changes, spec.ReadChunk, spec.IsUpdatable = changes.Entries, changes.ReadChunk, true
	err = s.backend.Discard(i.id, m.Directory) // An earlier attempt may have ended before its record was stored.
	if err == nil {
		err = s.mountSnapshot(ctx, next, spec)
	}
	if err == nil {
		if err = errors.Join(s.store.Add(i.id, record), next.commitState.SetRecord(record)); err != nil {
			err = errors.Join(err, next.snapshot.Unmount(ctx, nil))
		}
	}
	if err != nil {
		s.mounts.remove(m)
		return err
	}
	m.instance = next
	m.MarkMounted()
	s.removeChangeFile(next)
	slog.Error("storage has lost a commit of an ended mount, which is mounted again", "directory", m.Directory,
		"former_directory", string(i.record.GetDirectory()), "labels", record.GetLabels())
	return nil
}
