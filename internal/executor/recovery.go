package executor

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/executor/mount"
	"github.com/quillfern/snapws/internal/executor/mountstore"
	"github.com/quillfern/snapws/internal/executor/workspaceapi"
	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/internal/format/manifest"
)

// Recovery gives each stored mount its snapshot again, after a restart or a reboot. A mount that cannot be recovered yet is retried
// in the background, and delays no other. Invariants:
//
//   - The session holds every stored mount's ID before its first renewal, which would otherwise release that pin.
//   - A rebase that was interrupted leaves several records for one directory. The one whose snapshot is published stays.
//   - A record is removed only if its snapshot was never published or has ended, and no commit's result would end with it.
//     After any other failure, the mount keeps its changes (I6).
//   - Recovery never commits: a pending commit is sent again only by the next commit.

const (
	// startupRecoveryTimeout bounds how long recovery delays the socket. Later calls wait for their own mount only.
	startupRecoveryTimeout = 10 * time.Second
	recoveryRetryInterval  = 5 * time.Second
	recoveryConcurrency    = 8
)

var errNotRecovered = apierror.New(apierror.Unavailable, "the executor restarted and has not recovered this mount yet")

// loadMounts fills the mount table from the store, and holds every stored ID before the session's first renewal.
func (s *service) loadMounts() error {
	s.devices.SetRegenerator(s.fetcher.RegenerateFile)
	mounts, err := s.store.Load()
	if err != nil {
		return err
	}
	isStored := map[id.Mount]bool{}
	for _, stored := range mounts {
		if stored.Record.GetIsResuming() { // No client has seen it.
			if err := s.backend.Discard(stored.ID, string(stored.Record.GetDirectory())); err != nil {
				slog.Error("cannot remove a mount that was being resumed", "directory", string(stored.Record.GetDirectory()), "error", err)
			}
			if err := s.store.Delete(stored.ID); err != nil {
				return err
			}
			continue
		}
		if err := s.loadMount(stored); err != nil {
			return err
		}
		isStored[stored.ID] = true
	}
	if len(mounts) == 0 {
		s.devices.ForgetFailures()
	}
	hasEnded, err := s.store.LoadTombstones()
	if err != nil {
		return err
	}
	var discardErr error
	err = s.backend.RemoveUnrecovered(func(mountID id.Mount) bool {
		if hasEnded[mountID] {
			discardErr = errors.Join(discardErr, s.backend.Discard(mountID, ""))
		}
		return isStored[mountID] || hasEnded[mountID]
	})
	if err = errors.Join(err, discardErr); err != nil {
		slog.Error("cannot remove the snapshots that have no record", "error", err)
	}
	return s.thawUnowned()
}

func (s *service) loadMount(stored *mountstore.Mount) error {
	if name := stored.Record.GetBackend(); name != s.backend.Name() {
		return fmt.Errorf("the mount at %q was made by the %s backend, and this executor uses %s; start it with --backend %s and unmount first",
			stored.Record.GetDirectory(), name, s.backend.Name(), name)
	}
	cell, err := s.FindByID(stored.Record.GetWorkspace().GetId())
	_, forkErr := s.FindByID(stored.CommitState.GetPending().GetCommand().GetCreateWorkspace().GetWorkspaceId())
	if err := cmp.Or(err, forkErr); err != nil {
		return fmt.Errorf("the mount at %q: %w", stored.Record.GetDirectory(), err)
	}
	commitState, err := cell.GetWriter().OpenCommitState(stored)
	if err != nil {
		return err
	}
	isCopy := s.backend.GetTraits().CopiesFiles
	commitState.MarkRecovered(isCopy)
	cell.GetSession().Hold(stored.ID)
	loaded := &instance{id: stored.ID, record: stored.Record, cell: cell, commitState: commitState, isCopy: isCopy}
	_, err = os.Lstat(s.getChangeFilePath(loaded))
	if loaded.hasChangeFile = !errors.Is(err, fs.ErrNotExist); stored.Record.GetIsUnmounted() {
		s.unconfirmed.Store(loaded.id, loaded)
		return nil
	}
	directory := string(stored.Record.GetDirectory())
	s.backend.BlockTarget(stored.ID, directory)
	m := s.mounts.Get(directory)
	if m == nil {
		m = &mountEntry{instance: loaded}
		s.mounts.AddStored(directory, m, errNotRecovered)
	} else {
		m.alternatives = append(m.alternatives, loaded)
	}
	m.publishStatus()
	return nil
}

func waitForRecovery(ctx context.Context, recovered <-chan struct{}) {
	select {
	case <-recovered:
	case <-ctx.Done():
	case <-time.After(startupRecoveryTimeout):
	}
}

// recoverMounts repeats until every mount is recovered. It closes firstPassDone.
func (s *service) recoverMounts(ctx context.Context, mounts []*mountEntry, firstPassDone chan<- struct{}) {
	isComplete := s.runRecoveryPass(ctx, mounts)
	for _, retained := range s.unconfirmed.Range {
		if err := s.recoverView(ctx, retained.(*instance)); err != nil {
			slog.Warn("cannot keep the base of an ended mount in the cache", "error", err)
		}
	}
	if ctx.Err() == nil {
		s.fetcher.ReleaseUnrecovered()
	}
	close(firstPassDone)
	for !isComplete {
		select {
		case <-ctx.Done():
			return
		case <-time.After(recoveryRetryInterval):
			isComplete = s.runRecoveryPass(ctx, mounts)
		}
	}
}

func (s *service) runRecoveryPass(ctx context.Context, mounts []*mountEntry) (isComplete bool) {
	var group errgroup.Group
	group.SetLimit(recoveryConcurrency)
	for _, m := range mounts {
		group.Go(func() error {
			if err := m.acquire(ctx); err != nil {
				return err
			}
			defer m.release()
			previous := m.GetRecoveryError()
			err := s.recoverMount(ctx, m)
			if m.IsRemoved() {
				return nil
			}
			if err != nil && err.Error() != previous.Error() {
				slog.Warn("cannot recover a mount", "directory", m.Directory, "error", err)
			}
			return err
		})
	}
	return group.Wait() == nil
}

// recoverMount gives an acquired mount its snapshot, if it has none. It removes a mount that was never published or had ended.
func (s *service) recoverMount(ctx context.Context, m *mountEntry) error {
	if m.IsRemoved() {
		return newNotMountedError(m.Directory)
	}
	if m.snapshot != nil {
		return nil
	}
	candidates := m.listInstances()
	var failure error
	for _, candidate := range candidates {
		isPublished, err := s.recoverInstance(ctx, candidate)
		if isPublished {
			for _, other := range candidates {
				if other != candidate {
					s.closeInstance(other)
				}
			}
			m.instance, m.alternatives = candidate, nil
			m.MarkMounted()
			s.thawAfterRecovery(m, nil)
			s.recoverRebasedView(ctx, candidate)
			s.removeChangeFile(candidate)
			return nil
		}
		failure = cmp.Or(failure, err)
	}
	if s.thawAfterRecovery(m, failure); failure == nil && m.GetPhase() != mount.Ending && (m.commitState.HasPending() || m.checkReported() != nil) {
		m.MarkUnrecovered(apierror.New(apierror.NotFound, "the snapshot at %q is gone, and only the result of its last commit is left", m.Directory))
		return m.GetRecoveryError()
	} else if failure != nil {
		m.MarkUnrecovered(fmt.Errorf("cannot recover the mount at %q, whose changes are kept: %w", m.Directory, failure))
		return m.GetRecoveryError()
	}
	s.removeMount(m)
	return newNotMountedError(m.Directory)
}

// recoverInstance returns false without an error if the backend has no such snapshot.
func (s *service) recoverInstance(ctx context.Context, i *instance) (isPublished bool, err error) {
	if err := s.recoverView(ctx, i); err != nil {
		return false, err
	}
	if err := s.addReadDependencies(i); err != nil {
		return false, err
	}
	recovered, err := s.backend.Recover(ctx, s.newSpec(i))
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	if err := s.recoverLiveRebase(i, recovered); err != nil {
		return false, err
	}
	i.snapshot = recovered
	i.recordRenames(true)
	i.recoverReadTracking()
	s.verifyAfterRestart(ctx, i)
	s.checkOutages(i)
	if i.record.GetLazy() {
		record := proto.CloneOf(i.record)
		record.Lazy, record.OnDemand = false, true
		if err := s.replaceRecord(i, record); err != nil {
			slog.Warn("the next start replaces this mount again", "directory", string(record.GetDirectory()), "error", err)
		}
	}
	return true, nil
}

// discardUnrecovered deletes the snapshots of a mount that recovery failed for.
func (s *service) discardUnrecovered(m *mountEntry) (err error) {
	for _, i := range m.listInstances() {
		err = errors.Join(err, s.backend.Discard(i.id, m.Directory))
	}
	s.thawAfterRecovery(m, nil)
	return err
}

// removeMount deletes an acquired mount that has no snapshot in place.
func (s *service) removeMount(m *mountEntry) {
	for _, i := range m.listInstances() {
		if i.hasChangeFile {
			s.retainInstance(i)
		} else {
			s.closeInstance(i)
		}
	}
	s.mounts.remove(m)
	s.deleteClaim(m.record)
}

func (s *service) recoverView(ctx context.Context, i *instance) error {
	if i.view != nil {
		return nil
	}
	request, err := workspaceapi.NewFetchRequest(i.record.GetWorkspace(), i.record.GetGeneration(), i.record.GetDigest(), i.record.GetIndex())
	if err != nil {
		return err
	}
	request.DigestKey, request.KeyedDigest = manifest.ParseDigestKey(i.record.GetDigestKey()), i.record.GetKeyedDigest()
	// A mount that began complete stays so.
	request = s.addViewOptions(request, i, len(i.record.GetReadDependencies()) > 0 || i.record.GetLazy())
	if i.view, err = s.fetcher.RecoverView(ctx, request); apierror.HasCode(err, apierror.NotFound) {
		return s.newLostBaseError(i, err)
	} else if err != nil {
		return err
	}
	i.commitState.SetBase(i.getBase())
	return nil
}
