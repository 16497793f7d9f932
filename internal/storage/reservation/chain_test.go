package reservation

import (
	"strings"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/format/id"
)

func startAppender(t *testing.T, queue *Queue, data string) writer {
	started := writer{id: id.New[id.Reservation](), result: make(chan error, 1)}
	go func() {
		started.result <- queue.Reserve(t.Context(), started.id, data, workspace, []string{"log"}, &Append{Path: "log", Data: []byte(data)}, kindMerge)
	}()
	synctest.Wait()
	return started
}

func requirePending(t *testing.T, queue *Queue, w writer, fileSize int64, expected string) {
	t.Helper()
	pending, err := queue.GetPendingAppends(t.Context(), w.id, fileSize)
	require.NoError(t, err)
	require.Equal(t, expected, string(pending))
}

func TestAppendersShareALockAndCommitInOrder(t *testing.T) {
	runWithQueue(t, func(t *testing.T, queue *Queue) {
		first, second, third := startAppender(t, queue, "a\n"), startAppender(t, queue, "bb\n"), startAppender(t, queue, "c\n")
		exclusive, later := startWriter(t, queue, "x", "log"), startAppender(t, queue, "d\n")
		require.True(t, first.isAnswered() && second.isAnswered() && third.isAnswered())
		require.False(t, exclusive.isAnswered() || later.isAnswered())
		requirePending(t, queue, first, 100, "")
		requirePending(t, queue, third, 100, "a\nbb\n")
		requirePending(t, queue, third, 102, "bb\n")
		requirePending(t, queue, second, 50, "")

		admission := writer{result: make(chan error, 1)}
		go func() {
			_, err := queue.AdmitCommit(t.Context(), second.id, workspace, []string{"log"}, func() bool { return false })
			admission.result <- err
		}()
		require.False(t, admission.isAnswered())
		queue.MarkProposed(first.id)
		require.NoError(t, <-admission.result)
	})
}

func TestFailedAppenderClosesItsChain(t *testing.T) {
	runWithQueue(t, func(t *testing.T, queue *Queue) {
		first, second := startAppender(t, queue, "a\n"), startAppender(t, queue, "b\n")
		queue.Release(first.id)
		requirePending(t, queue, second, 100, "")
		third := startAppender(t, queue, "c\n")
		require.False(t, third.isAnswered())
		queue.Release(second.id)
		require.NoError(t, <-third.result)
		requirePending(t, queue, third, 102, "")
	})
}

func TestAppenderJoinsAFullChainWhenOneLeaves(t *testing.T) {
	runWithQueue(t, func(t *testing.T, queue *Queue) {
		var appenders []writer
		for range maxChainLength + 2 {
			appenders = append(appenders, startAppender(t, queue, "a\n"))
		}
		first, next, last := appenders[0], appenders[maxChainLength], appenders[maxChainLength+1]
		require.False(t, next.isAnswered())
		requirePending(t, queue, first, 100, "")
		queue.MarkProposed(first.id)
		queue.Release(first.id)
		require.True(t, next.isAnswered())
		require.False(t, last.isAnswered())
		requirePending(t, queue, next, 102, strings.Repeat("a\n", maxChainLength-1))
	})
}
