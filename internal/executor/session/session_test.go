package session

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/proto/pb"
)

const leaseTTL = 8 * time.Second

// fakeStorage has no pins, so it reports every listed ID as expired.
type fakeStorage struct {
	mutex    sync.Mutex
	commands []*pb.Command
	// leaseTTL replaces the constant unless it is 0.
	leaseTTL time.Duration
}

func (f *fakeStorage) GetObservedIndex() uint64 { return uint64(len(f.listCommands())) }

func (f *fakeStorage) Submit(_ context.Context, command *pb.Command) (*pb.Result, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.commands = append(f.commands, command)
	index := uint64(len(f.commands))
	return &pb.Result{Index: index, LeaseTtlNs: int64(cmp.Or(f.leaseTTL, leaseTTL)), ExpiredMountIds: command.GetRenewSession().GetLiveIds()}, nil
}

func (f *fakeStorage) listCommands() []*pb.Command {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.commands
}

func TestRenewalsListHeldIDsAndClosesAreBatched(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		storage := &fakeStorage{}
		s := New(storage, func() error { return nil })
		kept, opening := id.New[id.Mount](), id.New[id.Mount]()
		s.ListOpenedMounts = func() []id.Mount { return []id.Mount{kept} }
		s.Hold(kept)
		s.Hold(opening)
		go s.Run(t.Context())
		for range 100 {
			closed := id.New[id.Mount]()
			s.Hold(closed)
			s.CloseMount(closed)
		}
		time.Sleep(leaseTTL)
		var closeCount, renewalCount int
		var last *pb.RenewSession
		for _, command := range storage.listCommands() {
			if closing := command.GetCloseMounts(); closing != nil {
				closeCount++
				require.Len(t, closing.GetMountIds(), 100)
			} else {
				renewalCount, last = renewalCount+1, command.GetRenewSession()
			}
		}
		require.Equal(t, 1, closeCount)
		require.GreaterOrEqual(t, renewalCount, 4)
		require.ElementsMatch(t, [][]byte{kept.Bytes(), opening.Bytes()}, last.GetLiveIds())
		require.True(t, s.IsExpired(kept))
		require.False(t, s.IsExpired(opening), "a pin that is opened after the renewal")
	})
}

func TestSteadyClosesShareLogEntries(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		storage := &fakeStorage{}
		s := New(storage, func() error { return nil })
		go s.Run(t.Context())
		for range 100 {
			s.CloseMount(id.New[id.Mount]())
			time.Sleep(closeInterval / 5)
		}
		time.Sleep(MaxCloseDelay - closeInterval/5)
		var entryCount, mountCount int
		for _, command := range storage.listCommands() {
			if closing := command.GetCloseMounts(); closing != nil {
				entryCount, mountCount = entryCount+1, mountCount+len(closing.GetMountIds())
			}
		}
		require.Equal(t, 100, mountCount)
		require.LessOrEqual(t, entryCount, 21)
	})
}

func TestNothingIsAcknowledgedBeforeTheStateIsDurable(t *testing.T) {
	storage, failure := &fakeStorage{}, errors.New("sync failed")
	_, err := New(storage, func() error { return failure }).renew(t.Context())
	require.ErrorIs(t, err, failure)
	require.Empty(t, storage.listCommands())
}

func TestAnotherLeaseTTLStartsARenewal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		storage := &fakeStorage{}
		s := New(storage, func() error { return nil })
		go s.Run(t.Context())
		synctest.Wait()
		count := len(storage.listCommands())
		s.ObserveLeaseTTL(leaseTTL)
		synctest.Wait()
		require.Len(t, storage.listCommands(), count)
		s.ObserveLeaseTTL(leaseTTL / 2)
		synctest.Wait()
		require.Len(t, storage.listCommands(), count+1)
	})
}

func TestOnlyASessionWithoutIDsAndResultsSkipsRenewals(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		storage := &fakeStorage{leaseTTL: 24 * time.Hour}
		s, mountID := New(storage, func() error { return nil }), id.New[id.Mount]()
		countRenewals := func(period time.Duration) int {
			synctest.Wait()
			previousCount := len(storage.listCommands())
			time.Sleep(period)
			synctest.Wait()
			return len(storage.listCommands()) - previousCount
		}
		go s.Run(t.Context())
		countRenewals(time.Minute)
		require.InDelta(t, 6, countRenewals(6*maxIdleInterval), 1)

		_, _ = storage.Submit(t.Context(), &pb.Command{})
		require.Positive(t, countRenewals(time.Minute), "a result is acknowledged")
		s.Hold(mountID)
		require.GreaterOrEqual(t, countRenewals(time.Hour), 60)
		s.Release(mountID)
		require.GreaterOrEqual(t, countRenewals(minIdleRenewals*time.Minute), minIdleRenewals)
		require.InDelta(t, 6, countRenewals(6*maxIdleInterval), 1)
	})
}
