package executor

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"log/slog"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/cluster/storageclient"
	"github.com/quillfern/snapws/internal/executor/fetch"
	"github.com/quillfern/snapws/internal/executor/snapshot"
	"github.com/quillfern/snapws/internal/executor/workspaceapi"
	"github.com/quillfern/snapws/internal/executor/writeback"
	"github.com/quillfern/snapws/internal/format"
	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/proto/pb"
)

// rebasedViewTimeout bounds how long recovery looks for the content of a live rebase's generation, without which a mount still works.
const rebasedViewTimeout = 2 * time.Second

// A liveRebase is one call that rebases an acquired mount in place.
//
// Everything slow precedes the freeze: the head is read and fetched, the mount is captured and merged with it, and the
// result is staged. While the run is frozen, the paths that the plan depends on are examined again, and the files are renamed.
type liveRebase struct {
	*service
	mount   *mountEntry
	request *pb.RebaseRequest
	freeze  snapshot.FreezeFunc
	// currentGeneration is the one that the mount shows before the call.
	currentGeneration uint64
	// head and view are set once waitForHead has succeeded.
	waitForHead func() error
	head        *pb.Result
	view        *fetch.View
}

func (s *service) rebaseLive(ctx context.Context, request *pb.RebaseRequest, m *mountEntry) (*pb.RebaseResponse, error) {
	if len(m.record.GetCgroup()) == 0 {
		return nil, apierror.New(apierror.InvalidArgument, "a live rebase freezes the run's cgroup, and %q was mounted without --cgroup", m.Directory)
	}
	r := &liveRebase{service: s, mount: m, request: request, freeze: s.newFreezeFunc(m.record), currentGeneration: uint64(m.commitState.GetShownGeneration())}
	var reading errgroup.Group
	reading.Go(func() error { return r.openHead(ctx) })
	defer func() {
		if reading.Wait() == nil && r.view != m.rebasedView {
			r.view.Release()
		}
	}()
	r.waitForHead = reading.Wait
	// A capture of a running writer may show a state that never existed, so only a frozen one decides that there is a conflict.
	skipped, err := r.attempt(ctx, false)
	if headErr := reading.Wait(); headErr != nil {
		return nil, headErr
	}
	if (apierror.HasCode(err, apierror.Conflict) || apierror.HasCode(err, apierror.Busy)) && !errors.Is(err, errFreezeTimeout) {
		retryErr := snapshot.RetryWhileBusy(ctx, func() error {
			if skipped, err = r.attempt(ctx, true); errors.Is(err, errFreezeTimeout) {
				return nil
			}
			return err
		})
		err = cmp.Or(err, retryErr)
	}
	if err != nil {
		return nil, err
	}
	if m.rebasedView != r.view {
		m.setRebasedView(r.view)
	}
	head := r.head.GetGeneration()
	return &pb.RebaseResponse{Generation: head.GetGeneration(), GenerationId: writeback.ComputeGenerationID(head), Skipped: skipped}, r.adoptRules()
}

// openHead pins the newest generation, and brings it into the cache.
func (r *liveRebase) openHead(ctx context.Context) error {
	m := r.mount
	cached := r.fetcher.GetCachedGeneration(id.Workspace(m.record.GetWorkspace().GetId()))
	response, err := writeback.Read(ctx, m.cell.GetWriter(), storageAPI.ReadHead, &pb.ReadHeadRequest{MountId: m.id.Bytes(), CachedGeneration: uint64(cached)})
	if apierror.HasCode(err, apierror.BaseExpired) {
		return apierror.New(apierror.BaseExpired, "a live rebase keeps the mount's pin, and %s. The changes are still in %q: "+
			"rebase it without --live, or save them with `snapws commit --to-fork NAME`", apierror.From(err).Message, m.Directory)
	} else if err != nil {
		return err
	}
	if r.head = response.GetHead(); m.rebasedView != nil && uint64(m.rebasedView.Generation()) == r.head.GetGeneration().GetGeneration() {
		r.view = m.rebasedView
		return nil
	}
	request, err := r.newRebasedRequest(m.instance, r.newRebasedBase(), r.head.GetDigestKey())
	if err != nil {
		return err
	}
	request.CatchUp, request.CatchUpFrom = response.GetCatchUp(), cached
	request.TotalBytes, request.EntryCount = r.head.GetGeneration().GetTotalBytes(), r.head.GetGeneration().GetEntryCount()
	if err = r.pinHead(ctx); err == nil {
		r.view, err = r.fetcher.OpenView(ctx, request)
	}
	if apierror.HasCode(err, apierror.NotFound) {
		return apierror.New(apierror.Unavailable, "the generation to rebase onto was collected while it was read: %w", err)
	}
	return err
}

// pinHead keeps the common ancestors of the mount's later merges in storage, where a mount that resumes its checkpoint reads them.
func (r *liveRebase) pinHead(ctx context.Context) error {
	pin := &pb.PinRebasedGenerations{
		MountId: r.mount.id.Bytes(), WorkspaceId: r.mount.record.GetWorkspace().GetId(),
		CurrentGeneration: r.currentGeneration, NextGeneration: r.head.GetGeneration().GetGeneration(),
	}
	if isActive, err := r.mount.cell.GetStorage().QueryActive(ctx, format.StateVersion4); !isActive || pin.GetNextGeneration() == r.currentGeneration {
		return err
	}
	_, err := r.mount.cell.GetStorage().Submit(ctx, &pb.Command{Operation: &pb.Command_PinRebasedGenerations{PinRebasedGenerations: pin}})
	return storageclient.MarkUnapplied(err)
}

// newRebasedBase describes the head, after an update that changes no file.
func (r *liveRebase) newRebasedBase() *pb.RebasedBase {
	generation, previous := r.head.GetGeneration(), r.mount.commitState.GetRebased()
	return &pb.RebasedBase{
		Generation: generation.GetGeneration(), Index: r.head.GetIndex(), Digest: generation.GetDigest(), KeyedDigest: generation.GetKeyedDigest(),
		Sequence: previous.GetSequence(), ExemptBytes: previous.GetExemptBytes(), GenerationId: writeback.ComputeGenerationID(generation),
	}
}

// getRebasedHolder returns the ID under which the cache keeps a generation that a mount was rebased onto.
func getRebasedHolder(mountID id.Mount, generation uint64) id.Mount {
	binary.BigEndian.PutUint64(mountID[id.Size-8:], binary.BigEndian.Uint64(mountID[id.Size-8:])^generation)
	return mountID
}

func (s *service) newRebasedRequest(i *instance, base *pb.RebasedBase, digestKey []byte) (fetch.Request, error) {
	request, err := workspaceapi.NewFetchRequest(i.record.GetWorkspace(), base.GetGeneration(), base.GetDigest(), base.GetIndex())
	request.DigestKey, request.KeyedDigest = manifest.ParseDigestKey(digestKey), base.GetKeyedDigest()
	// The kernel never reads this view, so it need not wait for more than the files that change.
	request.Holder, request.OnDemand = getRebasedHolder(i.id, base.GetGeneration()), s.supportsOnDemand && i.record.GetOnDemand()
	return request, err
}

// setRebasedView replaces the view that keeps the common ancestors of later merges in the cache. view may be nil.
func (i *instance) setRebasedView(view *fetch.View) {
	if i.rebasedView != nil {
		i.rebasedView.Release()
	}
	if i.rebasedView = view; view != nil {
		i.commitState.SetRebasedBase(view)
	}
}

// getRebasedGeneration counts a live rebase whose commit state is not stored yet.
func (i *instance) getRebasedGeneration() uint64 {
	if i.rebasedView != nil {
		return uint64(i.rebasedView.Generation())
	}
	return i.commitState.GetRebased().GetGeneration()
}

// attempt plans and applies the rebase. Unless it reports otherwise, an error leaves the mount as it was.
func (r *liveRebase) attempt(ctx context.Context, capturesFrozen bool) ([]*pb.SkippedPath, error) {
	m, capturedNanos := r.mount, snapshot.GetFileClock()
	capture, err := flushCapture(r.limitCapture(func(ctx context.Context) (capture *snapshot.Capture, err error) {
		if !capturesFrozen {
			return r.capture(ctx, true)
		}
		err = r.freeze(ctx, func([]int) error { capture, err = r.capture(ctx, false); return err })
		return capture, err
	}))(ctx)
	if err != nil {
		return nil, err
	}
	defer capture.Close()
	if err := r.waitForHead(); err != nil {
		return nil, err
	}
	if err := m.commitState.CheckRunPreconditions(ctx, capture); err != nil {
		return nil, err
	}
	plan, err := m.commitState.PlanLiveRebase(ctx, r.request, capture, r.view, r.view.Generation())
	if err != nil {
		return nil, err
	}
	defer plan.Close()
	if err := r.applyPlan(ctx, plan, capture, capturedNanos); err != nil {
		return nil, err
	}
	// The rebase is complete, so a failure must not be reported as one that left the mount as it was.
	if err := m.commitState.NarrowSuperseding(plan); err != nil {
		slog.Warn("a replayed commit still covers the changes that a live rebase dropped", "directory", m.Directory, "error", err)
	}
	return plan.Skipped, nil
}

func (r *liveRebase) applyPlan(ctx context.Context, plan *writeback.LivePlan, capture *snapshot.Capture, capturedNanos int64) error {
	m := r.mount
	if !plan.HasSteps() {
		return m.commitState.FinishLiveRebase(&pb.UpdateJournal{Base: r.newRebasedBase(), SavedPaths: plan.ListSavedPaths(nil)})
	}
	return r.update(ctx, plan, snapshot.Update{
		Capture: capture, CapturedNanos: capturedNanos, From: plan.From, To: plan.To, Selection: plan, Base: r.view, ReadChunk: plan.ReadTargetChunk,
		UID: m.record.GetOwner().GetUid(), GID: m.record.GetOwner().GetGid(), ExemptBytes: m.commitState.GetRebased().GetExemptBytes(),
		NewJournal: func(directoryIDs map[string]snapshot.DirectoryID) *pb.UpdateJournal {
			journal := &pb.UpdateJournal{Base: r.newRebasedBase(), SavedPaths: plan.ListSavedPaths(directoryIDs)}
			journal.Base.Sequence++
			return journal
		},
	})
}

// capture includes the excluded paths, which a rebase carries over too.
func (r *liveRebase) capture(ctx context.Context, isSinglePass bool) (*snapshot.Capture, error) {
	options := snapshot.CaptureOptions{AllowOpenFiles: true, SinglePass: isSinglePass}
	return r.mount.snapshot.Capture(ctx, r.mount.commitState.AddCaptureOptions(options))
}

func (r *liveRebase) update(ctx context.Context, plan *writeback.LivePlan, update snapshot.Update) error {
	m := r.mount
	// The new journal replaces the last one, from which recovery could take that rebase's commit state.
	if err := r.store.Sync(); err != nil {
		return err
	}
	updater, err := m.snapshot.OpenUpdater()
	if err != nil {
		return err
	}
	defer updater.Close()
	journal, err := updater.Stage(ctx, update)
	if err == nil {
		err = cmp.Or(updater.CheckDirectoriesUnused(plan.From), r.store.CheckSpace(proto.Size(journal)))
	}
	if err == nil {
		err = r.freeze(ctx, func(processIDs []int) error {
			if err := cmp.Or(plan.CheckCurrent(ctx), updater.CheckUnused(plan.From, plan.GroupFiles, processIDs)); err != nil {
				return err
			}
			isStarted, err := updater.Apply()
			if isStarted && err != nil {
				return r.abandonUpdate(m.instance, err)
			} else if err == nil {
				m.placeUpdatedPaths(plan.From, plan.To)
			}
			return err
		})
	}
	if err != nil {
		return errors.Join(err, updater.Discard(update.ExemptBytes))
	}
	if err := storeJournal(m.instance, updater, journal); err != nil {
		return r.abandonUpdate(m.instance, err)
	}
	return nil
}

// storeJournal gives an instance the commit state of an applied journal, which must not be durable before its files are.
func storeJournal(i *instance, updater *snapshot.Updater, journal *pb.UpdateJournal) error {
	if err := updater.Sync(); err != nil {
		return err
	}
	return i.commitState.FinishLiveRebase(journal)
}

// abandonUpdate keeps a mount that may show a part of a live rebase from committing, as after a failed read.
func (s *service) abandonUpdate(i *instance, cause error) error {
	record := proto.CloneOf(i.record)
	record.HasReadFailed = true
	slog.Error("a live rebase failed halfway", "directory", string(record.GetDirectory()), "error", cause)
	return errors.Join(apierror.New(apierror.BaseReadFailed, "the live rebase of %q failed halfway, so the mount mixes two generations and cannot commit; "+
		"save its changes with `snapws commit --to-fork NAME`: %s", record.GetDirectory(), cause.Error()), s.replaceRecord(i, record))
}

// adoptRules gives the mount its workspace's current path rules, as every rebase does.
func (r *liveRebase) adoptRules() error {
	m, rules := r.mount, r.head.GetWorkspace().GetRules()
	defer m.recordRenames(true)
	if proto.Equal(m.record.GetWorkspace().GetRules(), rules) {
		return nil
	}
	record := proto.CloneOf(m.record)
	record.Workspace.Rules = rules
	if err := r.replaceRecord(m.instance, record); err != nil {
		return err
	}
	return m.commitState.SetRecord(record)
}

// recoverLiveRebase finishes the live rebase that a crash interrupted, if any. It precedes every other use of the recovered mount.
// It fails only if it can neither do that nor keep the mount from committing.
func (s *service) recoverLiveRebase(i *instance, recovered snapshot.Mount) error {
	if len(i.record.GetCgroup()) == 0 {
		return nil
	}
	updater, err := recovered.OpenUpdater()
	if err == nil {
		defer updater.Close()
		err = s.replayJournal(i, updater)
	}
	if err != nil {
		if err = s.abandonUpdate(i, err); !i.record.GetHasReadFailed() {
			return err
		}
	}
	if updater != nil {
		if err := updater.Discard(i.commitState.GetRebased().GetExemptBytes()); err != nil {
			slog.Warn("cannot delete the journal of a live rebase", "directory", string(i.record.GetDirectory()), "error", err)
		}
	}
	return nil
}

func (s *service) replayJournal(i *instance, updater *snapshot.Updater) error {
	journal, err := updater.Recover()
	if err != nil || journal.GetBase().GetSequence() <= i.commitState.GetRebased().GetSequence() {
		return err
	}
	return cmp.Or(storeJournal(i, updater, journal), s.store.Sync())
}

// recoverRebasedView follows the thaw. If the cache has lost the generation and storage has collected it, merges that need it conflict.
func (s *service) recoverRebasedView(ctx context.Context, i *instance) {
	base := i.commitState.GetRebased()
	if base == nil {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, rebasedViewTimeout)
	defer cancel()
	request, err := s.newRebasedRequest(i, base, i.record.GetDigestKey())
	var view *fetch.View
	if err == nil {
		view, err = s.fetcher.RecoverView(ctx, request)
	}
	if err != nil {
		slog.Info("cannot keep the generation of a live rebase in the cache", "directory", string(i.record.GetDirectory()),
			"error", errors.Join(err, s.fetcher.ReleaseHolder(request.Holder)))
	}
	i.setRebasedView(view)
}
