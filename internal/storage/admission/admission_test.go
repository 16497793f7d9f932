package admission

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/apierror"
)

type command struct {
	namespace string
	index     int
	finish    func()
}

// A sender starts the commands of one kind in order, and collects their outcomes.
type sender struct {
	t                  *testing.T
	admit              func(context.Context, func() string) (func(), error)
	admitted, rejected chan command
}

func runWithSenders(t *testing.T, run func(t *testing.T, mounts, commits *sender)) {
	synctest.Test(t, func(t *testing.T) {
		c := NewController(func() bool { return false })
		newChannel := func() chan command { return make(chan command, 2*MaxWaitingCount) }
		run(t, &sender{t, c.AdmitMount, newChannel(), newChannel()}, &sender{t, c.AdmitCommit, newChannel(), newChannel()})
	})
}

func (s *sender) startCommands(namespace string, count int) {
	for index := range count {
		go func() {
			if finish, err := s.admit(s.t.Context(), func() string { return namespace }); err == nil {
				s.admitted <- command{namespace, index, finish}
			} else {
				assert.True(s.t, apierror.HasCode(err, apierror.Busy), err)
				s.rejected <- command{namespace: namespace, index: index}
			}
		}()
		synctest.Wait()
	}
}

func (s *sender) finishCommands(count int) (finished []command) {
	for range count {
		next := <-s.admitted
		next.finish()
		synctest.Wait()
		finished = append(finished, next)
	}
	return finished
}

func TestMountsWaitInOrderAndCommitsDoNot(t *testing.T) {
	runWithSenders(t, func(t *testing.T, mounts, commits *sender) {
		mounts.startCommands("a", maxRunningMounts+MaxWaitingCount+1)
		require.Len(t, mounts.admitted, maxRunningMounts)
		require.Len(t, mounts.rejected, 1)
		commits.startCommands("a", 1)
		require.Len(t, commits.admitted, 1)
		for index, finished := range mounts.finishCommands(3 * maxRunningMounts) {
			require.Equal(t, index, finished.index)
		}
		require.Len(t, mounts.admitted, maxRunningMounts)
	})
}

func TestMountsWaitWhileRequestsWaitInTheirSockets(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var hasReadBacklog atomic.Bool
		hasReadBacklog.Store(true)
		c := NewController(hasReadBacklog.Load)
		mounts, commits := &sender{t, c.AdmitMount, make(chan command, 100), nil}, &sender{t, c.AdmitCommit, make(chan command, 100), nil}
		mounts.startCommands("a", 100)
		commits.startCommands("a", 100)
		mounts.finishCommands(10)
		require.Len(t, mounts.admitted, backloggedRunningMounts)
		require.Len(t, commits.admitted, 100)
		hasReadBacklog.Store(false)
		mounts.finishCommands(1)
		require.Len(t, mounts.admitted, 89)
	})
}

func TestWaitingCommitsLimitMountsWithoutStoppingThem(t *testing.T) {
	runWithSenders(t, func(t *testing.T, mounts, commits *sender) {
		commits.startCommands("a", maxRunningCommits+1)
		mounts.startCommands("b", maxRunningMounts)
		require.Len(t, mounts.admitted, minRunningMounts)
		commits.finishCommands(1)
		require.Len(t, mounts.admitted, maxRunningMounts)
	})
}

func TestBurstOfOneNamespaceDoesNotStarveAnother(t *testing.T) {
	runWithSenders(t, func(t *testing.T, mounts, commits *sender) {
		for s, runningCount := range map[*sender]int{mounts: maxRunningMounts, commits: maxRunningCommits} {
			s.startCommands("burst", runningCount+MaxWaitingCount)
			s.startCommands("other", 2)
			require.Len(t, s.rejected, 2)
			for range 2 {
				require.Equal(t, "burst", (<-s.rejected).namespace)
			}
			var namespaces []string
			for _, finished := range s.finishCommands(runningCount + MaxWaitingCount)[runningCount:][:5] {
				namespaces = append(namespaces, finished.namespace)
			}
			require.Equal(t, []string{"burst", "other", "burst", "other", "burst"}, namespaces)
		}
	})
}

func TestLongWaitIsRejectedAndHoldsNoSlot(t *testing.T) {
	runWithSenders(t, func(t *testing.T, mounts, _ *sender) {
		mounts.startCommands("a", maxRunningMounts+3)
		time.Sleep(maxWait)
		synctest.Wait()
		require.Len(t, mounts.rejected, 3)
		mounts.finishCommands(maxRunningMounts)
		mounts.startCommands("a", maxRunningMounts)
		require.Len(t, mounts.admitted, maxRunningMounts)
	})
}
