package writeback

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/testcluster"
)

// commitWithCrash kills the executor when a commit reaches the crash point with index: they lie before and after each effect of the protocol.
// point is empty if the commit has fewer.
func (r *run) commitWithCrash(executor *testcluster.Node, options client.CommitOptions, index int64) (point string, result client.CommitResult, err error) {
	var hitCount atomic.Int64
	reached, ended := make(chan string, 1), make(chan struct{})
	var failpoints []*testcluster.Failpoint
	for _, name := range []string{"commit.before-effect", "commit.after-effect"} {
		failpoints = append(failpoints, executor.HandleAt(name, func(ctx context.Context, effect string) error {
			if hitCount.Add(1) == index+1 {
				reached <- name + " " + effect
				<-ctx.Done()
			}
			return nil
		}))
	}
	go func() {
		defer close(ended)
		process := client.New(executor.Socket) // Like a command, it ends after this commit.
		defer process.Close()
		result, err = process.Commit(r.t.Context(), r.Path, options)
	}()
	select {
	case point = <-reached:
		executor.Kill()
		defer executor.Restart()
		<-ended
	case <-ended:
	}
	for _, failpoint := range failpoints {
		failpoint.Disable()
	}
	return point, result, err
}

func TestJobSurvivesACrashAtEachEffect(t *testing.T) {
	testcluster.RequireIntegration(t)
	t.Parallel()
	// Under a union merge and without a key, only the protocol keeps a repeat from appending the line twice.
	job := client.CommitOptions{RequireUnchanged: []string{"input"}, Merge: client.MergeUnion, Message: "job"}
	for name, c := range map[string]struct{ upstream, expectedLog string }{
		"accepted": {"echo 1 > other", "first\njob\n"},
		"merged":   {"echo other >> log", "first\nother\njob\n"},
		"rejected": {"echo 2 > input", "first\n"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := testcluster.Start(t, testcluster.Config{StorageCount: 1, Backend: testcluster.Copy})
			for index := int64(0); ; index++ {
				w := newWorkspace(t, cluster, "echo 1 > input; echo first > log")
				r := w.mount(0, "echo job >> log")
				w.change(c.upstream)
				point, result, err := r.commitWithCrash(cluster.Executors[0], job, index)
				description := fmt.Sprintf("crash point %d, %s, after which the commit gave %v", index, point, err)
				switch client.GetCode(err) {
				case client.ErrUnavailable:
					r.listChanges()
					require.Len(t, w.readLog(), 2, description)
					result, err = r.client.Commit(t.Context(), r.Path, job)
				case client.ErrOutcomeUnknown:
					result, err = r.client.Commit(t.Context(), r.Path, plain)
				}
				if log := w.readLog(); name == "rejected" {
					require.ErrorIs(t, err, client.ErrConflict, description)
					require.Len(t, log, 2, description)
				} else {
					require.NoError(t, err, description)
					require.Equal(t, []any{uint64(3), true, 3, job.Message}, []any{result.Generation, result.Changed, len(log), log[0].Message}, description)
				}
				require.Equal(t, c.expectedLog, w.readHead()["log"], description)
				if r.unmountWithResult(client.UnmountOptions{Discard: true}); point == "" {
					t.Logf("%d crash points", index)
					require.GreaterOrEqual(t, index, int64(18))
					return
				}
			}
		})
	}
}

// A keyed commit without changes claims its key with an attempt. A commit with another key first checks whether the key of the open request is used.
func TestRequestKeysSurviveACrashAtEachEffect(t *testing.T) {
	testcluster.RequireIntegration(t)
	t.Parallel()
	first, second := client.CommitOptions{RequestID: "first", Merge: client.MergeUnion}, client.CommitOptions{RequestID: "second", Merge: client.MergeUnion}
	t.Run("claim", func(t *testing.T) {
		t.Parallel()
		forEachCrashPoint(t, "commitfsm.Send", func(w *workspace, index int64) string {
			r := w.mount(0, "true")
			point, result, err := r.commitWithCrash(w.cluster.Executors[0], first, index)
			if client.GetCode(err) == client.ErrUnavailable || client.GetCode(err) == client.ErrOutcomeUnknown {
				result, err = r.client.Commit(t.Context(), r.Path, first)
			}
			require.NoError(t, err, point)
			require.False(t, result.Changed, point)
			repeat := w.mount(1, "echo repeat >> log").commit(first)
			require.Equal(t, []bool{true, false}, []bool{repeat.Replayed, repeat.Changed}, point)
			r.execute("echo later >> log").commit(plain)
			require.Equal(t, "first\nlater\n", w.readHead()["log"], point)
			return point
		})
	})
	for name, isUsed := range map[string]bool{"check of a used key": true, "check of an unused key": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			forEachCrashPoint(t, "commitfsm.CheckKey", func(w *workspace, index int64) string {
				r := w.mount(0, "echo job >> log").commitWithoutReply(newClientWithoutExecutor(t, w.cluster), first)
				if isUsed {
					w.mount(1, "echo job >> log").commit(first)
				}
				generationCount := len(w.readLog())
				point, _, err := r.commitWithCrash(w.cluster.Executors[0], second, index)
				require.Contains(t, []client.Code{client.ErrUnavailable, client.ErrOutcomeUnknown}, client.GetCode(err), "%s: %v", point, err)
				require.Len(t, w.readLog(), generationCount, point)
				require.Equal(t, isUsed, r.commit(first).Replayed, point)
				require.Equal(t, "first\njob\n", w.readHead()["log"], point)
				return point
			})
		})
	}
}

// forEachCrashPoint calls test with a new workspace for each index, until it returns no point. One of the points must follow expectedEffect.
func forEachCrashPoint(t *testing.T, expectedEffect string, test func(w *workspace, index int64) (point string)) {
	cluster := testcluster.Start(t, testcluster.Config{StorageCount: 1, Backend: testcluster.Copy})
	var points []string
	for index := int64(0); !slices.Contains(points, ""); index++ {
		points = append(points, test(newWorkspace(t, cluster, "echo 1 > input; echo first > log"), index))
	}
	t.Logf("crash points: %q", points)
	require.Contains(t, points, "commit.after-effect "+expectedEffect)
}
