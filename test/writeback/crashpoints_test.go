package writeback

import (
	"context"
	"fmt"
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
