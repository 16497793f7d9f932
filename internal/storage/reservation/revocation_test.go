package reservation

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/proto/pb"
)

const kindShort = pb.ReservationKind_RESERVATION_KIND_SHORT_MERGE

func startShortMerge(t *testing.T, queue *Queue, session string, appended *Append) writer {
	started := writer{id: id.New[id.Reservation](), result: make(chan error, 1)}
	go func() {
		started.result <- queue.Reserve(t.Context(), started.id, session, workspace, []string{"log"}, appended, kindShort)
	}()
	synctest.Wait()
	return started
}

func (w writer) commit(t *testing.T, queue *Queue, isOvertaken bool) error {
	finish, err := queue.AdmitCommit(t.Context(), w.id, workspace, []string{"log"}, func() bool { return isOvertaken })
	if err == nil {
		finish()
	}
	return err
}

// mergeIn completes one merge of session in mergeTime.
func mergeIn(t *testing.T, queue *Queue, session string, mergeTime time.Duration) {
	merge := startShortMerge(t, queue, session, nil)
	require.NoError(t, <-merge.result)
	time.Sleep(mergeTime)
	require.NoError(t, merge.commit(t, queue, false))
}

func TestGracePeriodFollowsTheOtherExecutors(t *testing.T) {
	for otherMergeTime, expected := range map[time.Duration]time.Duration{
		0: defaultGracePeriod, time.Millisecond: minGracePeriod, 300 * time.Millisecond: 1200 * time.Millisecond,
	} {
		runWithQueue(t, func(t *testing.T, queue *Queue) {
			if otherMergeTime > 0 {
				mergeIn(t, queue, "healthy", otherMergeTime)
			}
			start, slow := time.Now(), startShortMerge(t, queue, "slow", nil)
			queued, healthy := startShortMerge(t, queue, "slow", nil), startShortMerge(t, queue, "healthy", nil)
			require.NoError(t, <-healthy.result)
			require.Equal(t, expected, time.Since(start))
			require.True(t, apierror.HasCode(<-queued.result, apierror.Busy))

			require.NoError(t, queue.Reserve(t.Context(), slow.id, "slow", workspace, []string{"log"}, nil, kindShort), "a renewal waits for nothing")
			require.NoError(t, healthy.commit(t, queue, false))
			require.ErrorIs(t, slow.commit(t, queue, true), ErrRevoked)
		})
	}
}

func TestSlowExecutorLocksNothingUntilItIsTimely(t *testing.T) {
	runWithQueue(t, func(t *testing.T, queue *Queue) {
		mergeIn(t, queue, "healthy", time.Millisecond)
		mergeIn(t, queue, "slow", 2*minGracePeriod) // No other writer came, so its commit passes.
		first, second := startShortMerge(t, queue, "slow", nil), startShortMerge(t, queue, "slow", nil)
		require.True(t, first.isAnswered())
		require.False(t, second.isAnswered(), "its own merges stay in order")
		require.NoError(t, admitCommit(t, queue, "log"))
		rerun := startReservation(t, queue, "healthy", kindRerun, "log")
		require.True(t, rerun.isAnswered())
		queue.Release(rerun.id)
		require.ErrorIs(t, first.commit(t, queue, true), ErrRevoked)
		require.NoError(t, <-second.result)
		require.NoError(t, second.commit(t, queue, false))

		require.True(t, startShortMerge(t, queue, "slow", nil).isAnswered())
		require.False(t, startShortMerge(t, queue, "healthy", nil).isAnswered())
	})
}

func TestRevocationEndsTheRestOfAChain(t *testing.T) {
	runWithQueue(t, func(t *testing.T, queue *Queue) {
		mergeIn(t, queue, "healthy", time.Millisecond)
		appended := &Append{Path: "log", Data: []byte("line\n")}
		start := time.Now()
		startShortMerge(t, queue, "slow", appended)
		require.ErrorIs(t, startShortMerge(t, queue, "healthy", appended).commit(t, queue, false), ErrRevoked)
		require.Equal(t, minGracePeriod, time.Since(start))
		again := startShortMerge(t, queue, "healthy", appended)
		require.False(t, startShortMerge(t, queue, "other", nil).isAnswered(), "the successor is not blamed")
		require.NoError(t, again.commit(t, queue, false))
	})
}

func TestBusyExecutorKeepsItsReservationsWhileItCommits(t *testing.T) {
	runWithQueue(t, func(t *testing.T, queue *Queue) {
		mergeIn(t, queue, "idle", time.Millisecond)
		var burst []writer
		for range 20 {
			burst = append(burst, startShortMerge(t, queue, "busy", &Append{Path: "log", Data: []byte("line\n")}))
		}
		for _, merge := range burst {
			time.Sleep(minGracePeriod / 2)
			require.NoError(t, merge.commit(t, queue, true))
		}
	})
}

func TestTimerAllowsForAPauseOfItsOwnNode(t *testing.T) {
	const pause = 1950 * time.Millisecond
	for pauseStart, expected := range map[time.Duration]time.Duration{0: Timeout + pause, Timeout - maxTimerInterval: 2*Timeout + pause} {
		synctest.Test(t, func(t *testing.T) {
			start, timer := time.Now(), startTimer(Timeout, func() {})
			for isRunning := true; isRunning; isRunning = timer.postpone(start.Add(Timeout)) {
				if time.Since(start) == pauseStart {
					time.Sleep(pause + maxTimerInterval)
				}
				time.Sleep(time.Until(timer.dueTime))
			}
			require.Equal(t, expected, time.Since(start))
		})
	}
}

// fileModel is one contended file, whose writers reserve, read the head, merge for a while, and commit on that base.
type fileModel struct {
	t     *testing.T
	queue *Queue
	head  atomic.Int64
}

// commit returns the number of refusals that were ErrRevoked. A commit that is admitted must not be stale.
func (m *fileModel) commit(session string, mergeTime time.Duration) (revokedCount int) {
	for {
		reservationID := id.New[id.Reservation]()
		if m.queue.Reserve(m.t.Context(), reservationID, session, workspace, []string{"log"}, nil, kindShort) != nil {
			continue
		}
		base := m.head.Load()
		time.Sleep(mergeTime)
		finish, err := m.queue.AdmitCommit(m.t.Context(), reservationID, workspace, []string{"log"}, func() bool { return m.head.Load() != base })
		if err == nil {
			assert.True(m.t, m.head.CompareAndSwap(base, base+1))
			finish()
			return revokedCount
		}
		m.queue.Release(reservationID)
		revokedCount++
	}
}

// play has five executors merge in healthyTime at random intervals for ten minutes, and returns their sorted latencies.
func (m *fileModel) play(seed uint64, healthyTime, meanInterval time.Duration) (latencies []time.Duration, revokedCount int) {
	random, mutex, group := rand.New(rand.NewPCG(seed, 0)), sync.Mutex{}, sync.WaitGroup{}
	for end := time.Now().Add(10 * time.Minute); time.Now().Before(end); time.Sleep(time.Duration(random.ExpFloat64() * float64(meanInterval))) {
		session, mergeTime := fmt.Sprint(random.IntN(5)), time.Duration((0.5+random.Float64())*float64(healthyTime))
		group.Go(func() {
			start := time.Now()
			count := m.commit(session, mergeTime)
			mutex.Lock()
			defer mutex.Unlock()
			latencies, revokedCount = append(latencies, time.Since(start)), revokedCount+count
		})
	}
	group.Wait()
	slices.Sort(latencies)
	return latencies, revokedCount
}

func TestSlowExecutorCommitsAndSparesThePercentileOfTheOthers(t *testing.T) {
	for seed, slowTime := range []time.Duration{60 * time.Millisecond, 250 * time.Millisecond} {
		runWithQueue(t, func(t *testing.T, queue *Queue) {
			model := &fileModel{t: t, queue: queue}
			var isDone atomic.Bool
			var slowCount atomic.Int64
			var slowWriters sync.WaitGroup
			for range 10 {
				slowWriters.Go(func() {
					for ; !isDone.Load(); slowCount.Add(1) {
						model.commit("slow", slowTime)
					}
				})
			}
			latencies, revokedCount := model.play(uint64(seed), 4*time.Millisecond, 30*time.Millisecond)
			require.GreaterOrEqual(t, slowCount.Load(), int64(10*time.Minute/maxExemptionInterval)-1)
			isDone.Store(true)
			slowWriters.Wait()
			require.Less(t, latencies[len(latencies)*99/100], minGracePeriod)
			require.Zero(t, revokedCount)
		})
	}
}

func TestOverloadOfAllExecutorsRevokesNothing(t *testing.T) {
	runWithQueue(t, func(t *testing.T, queue *Queue) {
		_, revokedCount := (&fileModel{t: t, queue: queue}).play(1, 600*time.Millisecond, time.Second)
		require.Zero(t, revokedCount)
	})
}
