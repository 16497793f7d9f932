package executor

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/executor/mount"
	"github.com/quillfern/snapws/internal/executor/snapshot"
	"github.com/quillfern/snapws/internal/executor/workspaceapi"
	"github.com/quillfern/snapws/internal/executor/writeback"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/internal/platform/failpoint"
	"github.com/quillfern/snapws/internal/platform/holdlock"
	"github.com/quillfern/snapws/proto/pb"
)

const (
	expiryTick = 250 * time.Millisecond
	// expiryRetryInterval follows an attempt that left the mount in place.
	expiryRetryInterval = 3 * time.Second
	// expiryResolveTimeout bounds how long an attempt holds a mount while storage does not answer about its pending commit.
	expiryResolveTimeout = 5 * time.Second
)

// A servingClock measures the time for which this process has accepted renewals. It stands still until the first tick, and while the process is paused.
type servingClock struct {
	mutex    sync.Mutex
	elapsed  time.Duration
	lastTick time.Time
}

func (c *servingClock) read(isTick bool) time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now, elapsed := time.Now(), c.elapsed
	if !c.lastTick.IsZero() {
		elapsed += min(now.Sub(c.lastTick), 2*expiryTick)
	}
	if isTick {
		c.elapsed, c.lastTick = elapsed, now
	}
	return elapsed
}

// expiry is the state of a mount's TTL. It is not stored, so a restart renews every mount.
//
// A renewal takes no lock, so that a long commit cannot delay it. It stores renewedClock and then reads the phase, and an
// expiry does the reverse. So either the expiry sees the renewal, or the renewal waits for the unmount and reports its result.
type expiry struct {
	renewedClock atomic.Int64
	// heldClock is when the path was last seen held by an owner whose renewals do not arrive.
	heldClock atomic.Int64
	// blockReason says why the last attempt left the mount in place.
	blockReason atomic.Pointer[string]
	// dueClock is when the next attempt may start. isRunning is set during one.
	dueClock  atomic.Int64
	isRunning atomic.Bool
	// checkpointedTree is the content of the last attempt's checkpoint, which later attempts rely on for half its lifetime, while it exists.
	// The mount's lock guards the three fields.
	checkpointID       []byte
	checkpointedTree   *manifest.Tree
	checkpointDeadline time.Time
}

func (s *service) renewMount(m *mountEntry) {
	m.expiry.renewedClock.Store(int64(s.mounts.clock.read(false)))
}

// isExpired is false while a live owner holds the mount's path. Its renewals can be refused, as after its token has expired,
// or still have the interval of a longer TTL.
func (s *service) isExpired(e *expiry, record *pb.LocalMount) bool {
	clock := int64(s.mounts.clock.read(false))
	if e == nil || record.GetTtlNs() <= 0 || clock-max(e.renewedClock.Load(), e.heldClock.Load()) <= record.GetTtlNs() {
		return false
	}
	return !holdlock.IsHeld(string(record.GetDirectory()))
}

// recordHolder counts a held path as a renewal once renewals are overdue, so at least half of the TTL remains when its owner ends.
func (e *expiry) recordHolder(record *pb.LocalMount, clock int64) {
	isOverdue := record.GetTtlNs() > 0 && clock-e.renewedClock.Load() > record.GetTtlNs()/2
	if isOverdue && holdlock.IsHeld(string(record.GetDirectory())) {
		e.heldClock.Store(clock)
	}
}

// describeExpiry returns the problem of a mount whose TTL has passed, or "".
func (s *service) describeExpiry(status *mountStatus) string {
	if !s.isExpired(status.expiry, status.record) {
		return ""
	}
	problem := fmt.Sprintf("it was not renewed for its TTL of %v", time.Duration(status.record.GetTtlNs()))
	if blockReason := status.expiry.blockReason.Load(); blockReason != nil {
		return problem + ", and cannot be unmounted yet: " + *blockReason
	}
	return problem + ", and is being unmounted"
}

// checkNotRenewed refuses the cleanup of an acquired mount whose TTL has not passed, or that a live run holds in place of a TTL.
func (s *service) checkNotRenewed(m *mountEntry) error {
	if m.record.GetTtlNs() == 0 && holdlock.IsHeld(m.Directory) {
		return apierror.New(apierror.Busy, "%q belongs to a run that has not ended", m.Directory)
	}
	if m.record.GetTtlNs() > 0 && !s.isExpired(&m.expiry, m.record) {
		return apierror.New(apierror.Busy, "%q was mounted or renewed within its TTL of %v", m.Directory, time.Duration(m.record.GetTtlNs()))
	}
	return nil
}

// removesTTL reports whether request is that of a run which keeps its mount. It outlives its caller, whose timeout may be ending.
func removesTTL(request *pb.RenewRequest) bool {
	return request.TtlNs != nil && request.GetTtlNs() == 0
}

func (s *service) Renew(ctx context.Context, request *pb.RenewRequest) (*pb.MountInfo, error) {
	if removesTTL(request) {
		var cancel context.CancelFunc
		ctx, cancel = s.detachFromCaller(getCallerContext(ctx))
		defer cancel()
	}
	if err := workspaceapi.ValidateTTL(request.GetTtlNs()); err != nil {
		return nil, err
	}
	m, err := s.mounts.find(request.GetDirectory(), getCaller(ctx))
	if err != nil {
		return nil, err
	}
	if err := m.checkExpectedID(ctx); err != nil {
		return nil, err
	}
	if status := m.status.Load(); status != nil && mayUse(ctx, status.record) {
		s.renewMount(m)
		if phase := m.GetPhase(); request.TtlNs == nil && phase != mount.Ending && phase != mount.Removed {
			return s.describeMount(status), nil
		}
	}
	if m, err = s.acquireMount(ctx, request.GetDirectory()); err != nil {
		return nil, err
	}
	defer m.release()
	if s.renewMount(m); request.TtlNs != nil {
		if err := s.replaceTTL(m, request.GetTtlNs()); err != nil {
			return nil, err
		}
	}
	return s.describeMount(m.getStatus()), nil
}

// replaceTTL durably gives an acquired mount another TTL.
func (s *service) replaceTTL(m *mountEntry, ttlNanos int64) error {
	if ttlNanos == m.record.GetTtlNs() {
		return nil
	}
	for _, i := range m.listInstances() {
		record := proto.CloneOf(i.record)
		record.TtlNs = ttlNanos
		if err := s.replaceRecord(i, record); err != nil {
			return err
		}
	}
	return nil
}

// expireMounts runs the clock and unmounts the mounts whose TTL has passed, until ctx ends.
func (s *service) expireMounts(ctx context.Context) {
	var workers sync.WaitGroup
	defer workers.Wait()
	ticker := time.NewTicker(expiryTick)
	defer ticker.Stop()
	// Each cell has its own workers, so that a stopped one delays no other's mounts.
	queues := map[*workspaceapi.Service]chan *mountEntry{}
	defer func() {
		for _, due := range queues {
			close(due)
		}
	}()
	enqueue := func(m *mountEntry, cell *workspaceapi.Service) {
		due := queues[cell]
		if due == nil {
			due = make(chan *mountEntry, mount.MaxCount) // A mount is in it at most once.
			queues[cell] = due
			for range maxConcurrentCheckpoints {
				workers.Go(func() {
					for m := range due {
						s.attemptExpiry(ctx, m)
					}
				})
			}
		}
		if len(due) < cap(due) && !m.expiry.isRunning.Swap(true) {
			due <- m
		}
	}
	for {
		clock := int64(s.mounts.clock.read(true))
		for _, m := range s.mounts.List() {
			status, e := m.status.Load(), &m.expiry
			if status == nil {
				continue
			}
			e.recordHolder(status.record, clock)
			if s.isExpired(e, status.record) && clock >= e.dueClock.Load() {
				enqueue(m, status.cell)
			}
		}
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return
		}
	}
}

// attemptExpiry leaves a mount that a call is using to a later tick.
func (s *service) attemptExpiry(ctx context.Context, m *mountEntry) {
	e := &m.expiry
	defer e.isRunning.Store(false)
	acquireContext, cancel := context.WithTimeout(ctx, expiryTick)
	defer cancel()
	if ctx.Err() != nil || m.acquire(acquireContext) != nil {
		return
	}
	defer m.release()
	if m.IsRemoved() || !s.isExpired(e, m.record) {
		return
	}
	err := s.expireMount(ctx, m)
	switch e.dueClock.Store(int64(s.mounts.clock.read(false) + expiryRetryInterval)); {
	case m.IsRemoved():
		slog.Info("unmounted a mount whose TTL had passed", "workspace", m.record.GetWorkspace().GetName(), "directory", m.Directory, "labels", m.record.GetLabels())
	case err == nil || ctx.Err() != nil:
		e.blockReason.Store(nil)
	case e.blockReason.Swap(new(err.Error())) == nil:
		slog.Warn("cannot unmount a mount whose TTL has passed", "directory", m.Directory, "labels", m.record.GetLabels(), "error", err)
	}
}

// expireMount unmounts an acquired mount, unless it is renewed meanwhile. It makes a checkpoint only once no process uses the mount.
func (s *service) expireMount(ctx context.Context, m *mountEntry) error {
	e := &m.expiry
	resolveContext, cancel := context.WithTimeout(ctx, expiryResolveTimeout)
	defer cancel()
	if err := m.commitState.WithdrawPending(resolveContext); err != nil {
		return err
	}
	// endMount handles a mount that cannot be recovered.
	if _ = s.recoverMount(ctx, m); m.IsRemoved() || !s.isExpired(e, m.record) {
		return nil
	}
	if time.Now().After(e.checkpointDeadline) {
		e.checkpointedTree = nil
	} else if exists, err := s.hasCheckpoint(resolveContext, m.record.GetWorkspace().GetName(), e.checkpointID); err != nil {
		return err
	} else if !exists {
		e.checkpointedTree = nil
	}
	check := func(capture *snapshot.Capture) error {
		if e.checkpointedTree != nil && hasSameContent(*e.checkpointedTree, capture.Tree) {
			return nil
		}
		if m.checkReported() != nil {
			return apierror.New(apierror.UncommittedChanges, "the result of the last commit of %q needs a checkpoint", m.Directory)
		}
		return m.checkSaved(ctx, capture)
	}
	if m.record.GetDiscardsOnExpiry() || m.record.GetReadOnly() { // What a read-only mount has resumed is not its own work.
		check = nil
	}
	unmount := func() error {
		defer m.BeginEnding()()
		if !s.isExpired(e, m.record) {
			return nil
		}
		if e.checkpointedTree != nil {
			return s.endFilteredMount(ctx, m, func() snapshot.CaptureFilter { return nil }, check) // The checkpoint has the excluded paths.
		}
		return s.endMount(ctx, m, check)
	}
	if err := unmount(); !apierror.HasCode(err, apierror.UncommittedChanges) {
		return err
	}
	if err := failpoint.Inject(ctx, "expiry.before-checkpoint"); err != nil {
		return err
	}
	response, tree, err := s.checkpointMount(ctx, m, writeback.CheckpointOptions{}, false)
	if err != nil {
		return fmt.Errorf("its changes need a checkpoint: %w", err)
	}
	info := response.GetCheckpoint()
	e.checkpointedTree, e.checkpointDeadline = &tree, time.Now().Add(time.Duration(info.GetExpiresNs()-info.GetCreatedNs())/2)
	e.checkpointID = info.GetId()
	logCheckpoint("made a checkpoint of a mount whose TTL had passed", m.Directory, info)
	return unmount()
}

func (s *service) hasCheckpoint(ctx context.Context, workspace string, checkpointID []byte) (bool, error) {
	for request := (&pb.ListCheckpointsRequest{Workspace: workspace}); ; {
		page, err := s.ListCheckpoints(ctx, request)
		for _, info := range page.GetCheckpoints() {
			if request.After = info.GetId(); bytes.Equal(info.GetId(), checkpointID) {
				return true, nil
			}
		}
		if !page.GetMore() {
			return false, err
		}
	}
}

func hasSameContent(a, b manifest.Tree) bool {
	for before, after := range manifest.Diff(a, b) {
		if !before.HasSameContent(after) {
			return false
		}
	}
	return true
}
