package executor

import (
	"bytes"
	"context"
	"log/slog"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/cluster/cellclient"
	"github.com/quillfern/snapws/internal/executor/commitfsm"
	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/proto/pb"
)

const (
	historyCheckInterval = time.Second
	// historyCheckTimeout bounds how long a check in the background holds a mount.
	historyCheckTimeout = 5 * time.Second
)

// needsHistoryCheck reports whether storage, whose cluster epoch is epoch, has recovered from a loss since the mount's last check.
func needsHistoryCheck(record *pb.LocalMount, epoch []byte) bool {
	return len(epoch) > 0 && !bytes.Equal(epoch, record.GetClusterEpoch()) &&
		!record.GetReadOnly() && !commitfsm.Fence(record.GetFence()).Has(apierror.HistoryLost)
}

// checkHistory readmits or fences an instance of an earlier cluster epoch. Without mustQuery, it relies on the epoch that the executor saw last.
func (s *service) checkHistory(ctx context.Context, i *instance, mustQuery bool) error {
	if !mustQuery && !needsHistoryCheck(i.record, i.cell.GetStorage().GetClusterEpoch()) {
		return nil
	}
	epoch, err := i.cell.GetStorage().QueryClusterEpoch(ctx) // It precedes the check, so that every later loss changes it.
	if err != nil || !needsHistoryCheck(i.record, epoch) {
		return err
	}
	isStored, err := i.commitState.IsHistoryStored(ctx)
	if err != nil {
		return err
	}
	if isStored {
		err = s.restorePin(ctx, i)
	}
	record := proto.CloneOf(i.record)
	if record.ClusterEpoch = epoch; !isStored || apierror.HasCode(err, apierror.HistoryLost) {
		record.Fence = i.getFence().Add(apierror.HistoryLost)
	} else if err != nil && (apierror.From(err).Code.IsRetryable() || apierror.HasCode(err, apierror.OutcomeUnknown)) {
		return apierror.New(apierror.Unavailable, "pin the base of %q again: %v", record.GetDirectory(), err)
	} else if err != nil {
		slog.Info("a mount needs a rebase, because its base cannot be pinned again", "directory", string(record.GetDirectory()), "error", err)
	}
	return s.replaceRecord(i, record)
}

func (s *service) restorePin(ctx context.Context, i *instance) error {
	if !i.cell.GetSession().IsExpired(i.id) {
		if err := i.cell.GetSession().Renew(ctx); err != nil { // It releases the pins from before the loss.
			return err
		}
	}
	return i.commitState.RestorePin(ctx)
}

// checkOutcome precedes each commit of an acquired mount, so that none reports a result that storage has lost.
// outcomeErr is what a commit to the workspace reports once, in place of a fork that is gone.
func (s *service) checkOutcome(ctx context.Context, m *mountEntry, request *pb.CommitRequest) (outcomeErr, _ error) {
	protocol := m.commitState.GetProtocolState()
	if protocol.Outcome() == nil || m.commitState.HasPending() {
		return nil, nil
	}
	fork, err := protocol.Outcome().GetToFork(), s.checkHistory(ctx, m.instance, false)
	isDropped := fork == "" && m.getFence().Has(apierror.HistoryLost)
	// The mount's epoch says nothing about a loss in another cell.
	mayBeLost := len(m.record.GetClusterEpoch()) > 0 || id.GetCell(protocol.Outcome().GetResponse().GetForkId()) != id.GetCell(m.record.GetWorkspace().GetId())
	// Such a commit reports no success of the fork, and so need not wait for its cell.
	hasOtherKey := request.GetToFork() == "" && request.GetRequestKey() != "" && request.GetRequestKey() != protocol.Outcome().GetRequestKey()
	if err == nil && fork != "" && mayBeLost && !hasOtherKey {
		if err = m.commitState.CheckForkOutcome(ctx); apierror.HasCode(err, apierror.NotFound) {
			if request.GetToFork() == fork { // The outcome stays, so that no repeat creates the fork again.
				return nil, err
			} else if isDropped = request.GetToFork() != ""; !isDropped {
				return err, nil
			}
		}
	}
	if isDropped {
		err = m.commitState.DropOutcome()
	}
	if err != nil {
		return nil, protocol.NewUnknownError(err)
	}
	return nil, nil
}

// checkHistories checks each mount soon after a loss, before collection removes its base, and ends the retention of unmounted ones.
func (s *service) checkHistories(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(historyCheckInterval):
		}
		var group errgroup.Group
		group.SetLimit(recoveryConcurrency)
		if slices.ContainsFunc(s.cells.List(), func(cell *cellclient.Cell) bool { return len(cell.Storage.GetClusterEpoch()) > 0 }) {
			for _, m := range s.mounts.List() {
				if status := m.status.Load(); status != nil && needsHistoryCheck(status.record, status.cell.GetStorage().GetClusterEpoch()) {
					group.Go(func() error { return s.checkIdleMount(ctx, m) })
				}
			}
		}
		for mountID, retained := range s.unconfirmed.Range {
			group.Go(func() error {
				err := s.resolveUnconfirmed(ctx, retained.(*instance))
				if err == nil {
					s.unconfirmed.Delete(mountID)
				}
				return err
			})
		}
		if err := group.Wait(); err != nil && ctx.Err() == nil {
			slog.Warn("cannot check that storage has the history of a mount", "error", err)
		}
	}
}

func (s *service) checkIdleMount(ctx context.Context, m *mountEntry) error {
	ctx, cancel := context.WithTimeout(ctx, historyCheckTimeout)
	defer cancel()
	if err := m.acquire(ctx); err != nil {
		return err
	}
	defer m.release()
	if m.IsRemoved() {
		return nil
	}
	return s.checkHistory(ctx, m.instance, false)
}
