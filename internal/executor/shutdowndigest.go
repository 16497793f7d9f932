package executor

import (
	"bytes"
	"cmp"
	"context"
	"log/slog"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/executor/snapshot"
	"github.com/quillfern/snapws/internal/format/manifest"
)

// A reboot, or a new mount of its file system, can drop or tear any write of a mount that was not synced, and no metadata shows which.
// So a writable mount is then fenced as base_damaged, unless its content has the digest that an orderly stop stored. Invariants:
//
//   - The fence follows from the absence of a record, so a failed write or capture can only fence a mount.
//   - One write of LocalMount stores the fence, the new attachment and the removal of the digest.
//
// See journal/shutdown-digest.md.

// shutdownDigestTimeout is within the 90 s for which systemd waits after SIGTERM.
const shutdownDigestTimeout = time.Minute

// captureContent covers the excluded paths too.
func captureContent(ctx context.Context, i *instance) (manifest.Tree, error) {
	capture, err := i.snapshot.Capture(ctx, snapshot.CaptureOptions{AllowOpenFiles: true, SinglePass: true})
	if err != nil {
		return manifest.Tree{}, err
	}
	defer capture.Close()
	return capture.Tree, nil
}

// computeContentDigest leaves out the times of the changed files of tree: Btrfs shows that of a refused write, and never stores it.
func computeContentDigest(base, tree manifest.Tree) []byte {
	var changedFiles []manifest.Entry
	for _, entry := range manifest.Diff(base, tree) {
		if entry.Kind == manifest.File {
			entry.ModifiedNanos = 0
			changedFiles = append(changedFiles, entry)
		}
	}
	digest := tree.Apply(changedFiles).PlainDigest()
	return digest[:]
}

// storeShutdownDigests follows the last call. Closing the backend then syncs the mounts.
func (s *service) storeShutdownDigests() {
	ctx, cancel := context.WithTimeout(context.Background(), shutdownDigestTimeout)
	defer cancel()
	var group errgroup.Group
	group.SetLimit(maxConcurrentCaptures)
	for _, m := range s.mounts.List() {
		group.Go(func() error {
			if err := s.storeShutdownDigest(ctx, m); err != nil {
				slog.Warn("cannot store the digest of a mount, so a reboot fences it", "directory", m.Directory, "error", err)
			}
			return nil
		})
	}
	_ = group.Wait() // The functions return nil.
}

func (s *service) storeShutdownDigest(ctx context.Context, m *mountEntry) error {
	if err := m.acquire(ctx); err != nil {
		return err
	}
	defer m.release()
	if m.IsRemoved() || m.instance == nil || m.snapshot == nil || m.record.GetReadOnly() || m.getFence().Has(apierror.BaseDamaged) {
		return nil
	}
	tree, err := captureContent(ctx, m.instance)
	if err != nil {
		return err
	}
	record := proto.CloneOf(m.record)
	record.ShutdownDigest = computeContentDigest(m.view.Tree(), tree)
	return s.replaceRecord(m.instance, record)
}

// verifyAfterRestart precedes every call on a recovered instance.
func (s *service) verifyAfterRestart(ctx context.Context, i *instance) {
	if i.record.GetReadOnly() {
		return
	}
	record := proto.CloneOf(i.record)
	if initial, current := i.snapshot.GetAttachments(); current != cmp.Or(record.GetAttachment(), initial) {
		record.Attachment = current
		if !hasShutdownDigest(context.WithoutCancel(ctx), i) { // The end of a call must not fence the mount.
			record.Fence = i.getFence().Add(apierror.BaseDamaged)
		}
	}
	if record.ShutdownDigest = nil; proto.Equal(record, i.record) {
		return
	}
	if err := s.replaceRecord(i, record); err != nil {
		slog.Warn("the next start verifies this mount again", "directory", string(record.GetDirectory()), "error", err)
		i.record = record
	}
}

func hasShutdownDigest(ctx context.Context, i *instance) bool {
	if len(i.record.GetShutdownDigest()) == 0 {
		return false
	}
	tree, err := captureContent(ctx, i)
	if err != nil {
		slog.Warn("cannot read a mount after a reboot", "directory", string(i.record.GetDirectory()), "error", err)
		return false
	}
	stored, digestWithTimes := i.record.GetShutdownDigest(), tree.PlainDigest() // Release 6d97976 stored the latter.
	return bytes.Equal(stored, computeContentDigest(i.view.Tree(), tree)) || bytes.Equal(stored, digestWithTimes[:])
}
