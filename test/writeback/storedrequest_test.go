package writeback

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/testcluster"
)

// newClientWithoutExecutor returns a client whose calls after BeginCommit are received and dropped, as by an executor that dies at that moment.
func newClientWithoutExecutor(t *testing.T, cluster *testcluster.Cluster) *client.Client {
	return client.New(startProxy(t, cluster, nil, "Commit", "CommitPaths", "AcknowledgeCommit"))
}

// newClientWithoutBeginReplies returns a client whose requests are stored, and then reported as unavailable.
func newClientWithoutBeginReplies(t *testing.T, cluster *testcluster.Cluster) *client.Client {
	return client.New(startProxy(t, cluster, func(response *http.Response) error {
		if filepath.Base(response.Request.URL.Path) == "BeginCommit" {
			return io.ErrUnexpectedEOF
		}
		return nil
	}))
}

// failRebaseOfRequest requires that a request with preconditions prevents a rebase.
func (r *run) failRebaseOfRequest(options client.RebaseOptions) *run {
	r.t.Helper()
	_, err := r.client.Rebase(r.t.Context(), r.Path, options)
	requireCode(r.t, err, client.ErrInvalidArgument)
	require.ErrorContains(r.t, err, "commit --abort")
	return r
}

// failCommitOf requires that the commit of another client fails with code.
func (r *run) failCommitOf(other *client.Client, options client.CommitOptions, code client.Code) *run {
	r.t.Helper()
	_, err := other.Commit(r.t.Context(), r.Path, options)
	requireCode(r.t, err, code)
	return r
}

func TestPlainCommitAfterALostCall(t *testing.T) {
	runOnEachBackend(t, func(t *testing.T, cluster *testcluster.Cluster) {
		lossyClient, droppingClient := newClientWithoutReplies(t, cluster), newClientWithoutExecutor(t, cluster)
		manyPreconditions := client.CommitOptions{}
		for index := range 6000 {
			manyPreconditions.RequireUnchanged = append(manyPreconditions.RequireUnchanged, fmt.Sprintf("input-%d", index))
		}
		// Each case gets a mount with a change.
		for name, test := range map[string]func(w *workspace, r *run){
			"broken precondition": func(w *workspace, r *run) {
				w.change("echo 2 > input")
				r.commitWithoutReply(droppingClient, guardedJob).commitWithoutReply(droppingClient, guardedJob)
				require.Equal(w.t, []string{"input"}, listConflictPaths(r.failCommit(plain, client.ErrConflict)))
				require.Empty(w.t, r.commit(plain).Skipped, "the refusal was acknowledged")
			},
			"rebase": func(w *workspace, r *run) {
				w.change("echo 2 > input")
				r.commitWithoutReply(droppingClient, guardedJob).failRebaseOfRequest(client.RebaseOptions{})
				r.failCommit(plain, client.ErrConflict)
			},
			"checkpoint": func(w *workspace, r *run) {
				w.change("echo 2 > input")
				checkpoint, err := r.client.Checkpoint(w.t.Context(), r.commitWithoutReply(droppingClient, guardedJob).Path, client.CheckpointOptions{})
				require.NoError(w.t, err)
				w.mountWith(0, client.MountOptions{Checkpoint: checkpoint.ID}).failCommit(plain, client.ErrConflict)
			},
			"key and message": func(w *workspace, r *run) {
				r.commitWithoutReply(droppingClient, guardedJob).commit(plain)
				newest := w.readLog()[0]
				require.Equal(w.t, []string{guardedJob.RequestID, guardedJob.Message}, []string{newest.RequestID, newest.Message})
			},
			"merge mode and message alone": func(w *workspace, r *run) {
				w.change("echo theirs >> input")
				options := client.CommitOptions{Merge: client.MergeUnion, Message: "Append"}
				r.execute("echo ours >> input").commitWithoutReply(droppingClient, options).commit(plain)
				require.Equal(w.t, options.Message, w.readLog()[0].Message)
			},
			"commit that was reported as never applied": func(w *workspace, r *run) {
				w.change("echo 2 > input")
				r.failCommitOf(newClientWithoutBeginReplies(w.t, cluster), guardedJob, client.ErrUnavailable).commit(plain)
				require.Empty(w.t, w.readLog()[0].RequestID)
			},
			"repeat that was reported as never applied": func(w *workspace, r *run) {
				w.change("echo 2 > input")
				r.commitWithoutReply(droppingClient, guardedJob)
				r.failCommitOf(newClientWithoutBeginReplies(w.t, cluster), guardedJob, client.ErrUnavailable).failCommit(plain, client.ErrConflict)
			},
			"long message": func(w *workspace, r *run) {
				message := strings.Repeat("m", 1025)
				for _, requestID := range []string{"", "job"} {
					r.commitWithoutReply(droppingClient, client.CommitOptions{RequestID: requestID, Message: message})
				}
				r.commit(plain)
				require.Equal(w.t, []string{"job", message}, []string{w.readLog()[0].RequestID, w.readLog()[0].Message})
			},
			"repeat of an acknowledged commit": func(w *workspace, r *run) {
				r.commit(guardedJob)
				result := r.commitWithoutReply(droppingClient, guardedJob).execute("echo 1 > later").commit(plain)
				require.Equal(w.t, []bool{true, false}, []bool{result.Changed, result.Replayed})
			},
			"fork": func(w *workspace, r *run) {
				toFork := client.CommitOptions{ToFork: w.name + "-fork"}
				r.commitWithoutReply(droppingClient, toFork).failCommit(plain, client.ErrInvalidArgument)
				require.Equal(w.t, toFork.ToFork, r.commitWithoutReply(droppingClient, toFork).commit(toFork).Workspace)
				require.Len(w.t, w.readLog(), 1)
			},
			"fork and a message alone": func(w *workspace, r *run) {
				r.commitWithoutReply(droppingClient, client.CommitOptions{ToFork: w.name + "-fork"})
				r.failCommitOf(droppingClient, client.CommitOptions{Message: "Save"}, client.ErrInvalidArgument).failCommit(plain, client.ErrInvalidArgument)
			},
			"fork after a message": func(w *workspace, r *run) {
				r.commitWithoutReply(droppingClient, client.CommitOptions{Message: "Save"})
				r.failCommitOf(droppingClient, client.CommitOptions{ToFork: w.name + "-fork"}, client.ErrUnavailable).commit(plain)
				require.Equal(w.t, "Save", w.readLog()[0].Message)
			},
			"fork after a request with conditions": func(w *workspace, r *run) {
				w.change("echo 2 > input")
				r.commitWithoutReply(droppingClient, guardedJob).failCommitOf(droppingClient, client.CommitOptions{ToFork: w.name + "-fork"}, client.ErrUnavailable)
				r.failCommit(plain, client.ErrConflict)
			},
			"more preconditions after an executed request": func(w *workspace, r *run) {
				w.change("echo 1 > input-1")
				r.interruptCommit(lossyClient, guardedJob).commitWithoutReply(droppingClient, manyPreconditions).failCommit(plain, client.ErrConflict)
			},
			"many preconditions of an executed request": func(w *workspace, r *run) {
				options := client.CommitOptions{RequireUnchanged: append([]string{"input"}, manyPreconditions.RequireUnchanged...)}
				w.change("echo 2 > input")
				r.interruptCommit(lossyClient, options).failCommit(plain, client.ErrConflict)
			},
			"preconditions of two lost calls": func(w *workspace, r *run) {
				w.change("echo 2 > input")
				_, err := r.client.GetStatus(w.t.Context(), r.commitWithoutReply(droppingClient, manyPreconditions).Path)
				require.NoError(w.t, err)
				r.commitWithoutReply(droppingClient, guardedJob).failCommit(manyPreconditions, client.ErrConflict)
			},
			"many preconditions and a rebase": func(w *workspace, r *run) {
				w.change("echo 1 > input-1")
				r.commitWithoutReply(droppingClient, manyPreconditions).failRebaseOfRequest(client.RebaseOptions{})
				r.failCommit(manyPreconditions, client.ErrConflict)
			},
			"key and preconditions after long messages": func(w *workspace, r *run) {
				for index := range 2 {
					r.commitWithoutReply(droppingClient, client.CommitOptions{Message: fmt.Sprintf("%01000d", index)})
				}
				r.commitWithoutReply(droppingClient, client.CommitOptions{Merge: client.MergeUnion, Message: strings.Repeat("m", 1000)})
				options := client.CommitOptions{RequestID: "job", RequireUnchanged: manyPreconditions.RequireUnchanged[:130]}
				r.commitWithoutReply(droppingClient, options).commit(plain)
				require.Equal(w.t, options.RequestID, w.readLog()[0].RequestID)
			},
			"many preconditions that hold": func(w *workspace, r *run) {
				require.True(w.t, r.commitWithoutReply(droppingClient, manyPreconditions).commit(plain).Changed)
			},
			"files that are copied to another mount": func(w *workspace, r *run) {
				w.mount(0, "cp -a "+r.commitWithoutReply(droppingClient, guardedJob).Path+"/. .").commit(plain)
				require.Empty(w.t, w.readLog()[0].RequestID)
			},
			"attribute of an earlier client": func(w *workspace, r *run) {
				require.NoError(w.t, unix.Setxattr(r.Path, "user.snapws.commit.0", []byte(`{"requireHead": true, "toFork": "other", "author": "other"}`), 0))
				require.Equal(w.t, w.name, r.commit(plain).Workspace)
				require.NotEqual(w.t, "other", w.readLog()[0].Author)
			},
		} {
			t.Run(name, func(t *testing.T) {
				t.Parallel()
				w := newWorkspace(t, cluster, "echo 1 > input")
				test(w, w.mount(0, "cp input output"))
			})
		}
	})
}

func TestLostCallAfterAnUnreportedCommit(t *testing.T) {
	runOnEachBackend(t, func(t *testing.T, cluster *testcluster.Cluster) {
		lossyClient, droppingClient := newClientWithoutReplies(t, cluster), newClientWithoutExecutor(t, cluster)
		guarded := client.CommitOptions{RequireUnchanged: []string{"input"}}
		const laterChange = "cp input later"
		// Each case gets a mount whose guarded commit is unreported generation 2, after which input has changed.
		for name, test := range map[string]func(w *workspace, r *run){
			"equal preconditions": func(w *workspace, r *run) {
				r.execute(laterChange).commitWithoutReply(droppingClient, guarded)
				require.EqualValues(w.t, 2, r.failCommit(plain, client.ErrConflict).CommittedGeneration)
			},
			"rebase": func(w *workspace, r *run) {
				r.execute(laterChange).commitWithoutReply(droppingClient, guarded).failRebaseOfRequest(client.RebaseOptions{})
				require.EqualValues(w.t, 2, r.failCommit(guarded, client.ErrConflict).CommittedGeneration)
			},
			"fork": func(w *workspace, r *run) {
				r.execute(laterChange).commitWithoutReply(droppingClient, client.CommitOptions{ToFork: w.name + "-fork"})
				require.EqualValues(w.t, 2, r.failCommit(plain, client.ErrInvalidArgument).CommittedGeneration)
			},
			"message": func(w *workspace, r *run) {
				r.execute(laterChange).commitWithoutReply(droppingClient, client.CommitOptions{Message: "Save"}).commit(plain)
				require.Equal(w.t, "Save", w.readLog()[0].Message)
			},
			"repeat without a later change": func(w *workspace, r *run) {
				result := r.commitWithoutReply(droppingClient, guarded).commit(plain)
				require.Equal(w.t, []any{uint64(2), true}, []any{result.Generation, result.Changed})
				require.Nil(w.t, r.unmountWithResult(client.UnmountOptions{}))
			},
			"repeat and a rebase without a later change": func(w *workspace, r *run) {
				r.commitWithoutReply(droppingClient, guarded).failRebaseOfRequest(client.RebaseOptions{})
				result := r.commit(guarded)
				require.Equal(w.t, []any{uint64(2), true}, []any{result.Generation, result.Changed})
			},
			"no second call": func(w *workspace, r *run) {
				require.EqualValues(w.t, 4, r.execute(laterChange).commit(plain).Generation)
			},
		} {
			t.Run(name, func(t *testing.T) {
				t.Parallel()
				w := newWorkspace(t, cluster, "echo 1 > input")
				r := w.mount(0, "cp input output").commitWithoutReply(lossyClient, guarded)
				w.change("echo 2 > input")
				test(w, r)
			})
		}
	})
}

func TestMountListShowsAStoredRequest(t *testing.T) {
	runOnEachBackend(t, func(t *testing.T, cluster *testcluster.Cluster) {
		w := newWorkspace(t, cluster, "echo 1 > input")
		w.mount(0, "cp input other").commitWithoutReply(newClientWithoutExecutor(t, cluster), guardedJob)
		require.Contains(t, w.listMounts()[0].Problem, "no caller has received the result")
	})
}

func TestRepeatAfterTwoLostCallsAndARename(t *testing.T) {
	runOnEachBackend(t, func(t *testing.T, cluster *testcluster.Cluster) {
		for _, hasLaterChange := range []bool{false, true} {
			w, parent, step := newWorkspace(t, cluster, ""), cluster.NewDirectory(), client.CommitOptions{Message: "step"}
			mount, err := w.getClient(0).Mount(t.Context(), w.name, filepath.Join(parent, "mount"), client.MountOptions{})
			require.NoError(t, err)
			r := (&run{Mount: mount, t: t, client: w.getClient(0)}).execute("echo 1 > a").commitWithoutReply(newClientWithoutReplies(t, cluster), step)
			if hasLaterChange {
				r.execute("echo 1 > later")
			}
			_, err = r.client.GetStatus(t.Context(), r.commitWithoutReply(newClientWithoutExecutor(t, cluster), step).Path)
			require.NoError(t, err)
			renamed := cluster.NewPath()
			require.NoError(t, os.Rename(parent, renamed))
			t.Cleanup(func() { require.NoError(t, os.Rename(renamed, parent)) })
			result := r.commit(step)
			require.Equal(t, []any{uint64(2), []string{"."}}, []any{result.Generation, listSkippedPaths(result.Skipped)})
		}
	})
}

func TestPlainCommitAfterAnExecutorDiedWithTheRequest(t *testing.T) {
	testcluster.RequireIntegration(t)
	runOnEachBackend(t, func(t *testing.T, cluster *testcluster.Cluster) {
		w, executor := newWorkspace(t, cluster, "echo 1 > input"), cluster.Executors[0]
		guarded, ordinary := w.mount(0, "cp input output"), w.mount(0, "echo 1 > other")
		w.change("echo 2 > input")
		executor.Pause()
		_, exitCode := cluster.RunCLI(executor, "commit", guarded.Path, "--require-unchanged", "input", "--timeout=1s")
		require.Equal(t, 75, exitCode, "a request that is not stored has no unknown outcome")
		executor.Restart()
		guarded.commitWithoutReply(newClientWithoutExecutor(t, cluster), guardedJob)
		executor.Restart()
		guarded.failCommit(plain, client.ErrConflict)
		require.True(t, ordinary.commit(plain).Changed)
	})
}

func TestResultIsNotReportedAgainAfterALostAcknowledgement(t *testing.T) {
	testcluster.RequireIntegration(t)
	runOnEachBackend(t, func(t *testing.T, cluster *testcluster.Cluster) {
		w, executor := newWorkspace(t, cluster, ""), cluster.Executors[0]
		isCommitted, resume := make(chan struct{}), make(chan struct{})
		// The executor forgets the acknowledgement's ID before this client has the reply.
		slowClient := newProxiedClient(t, cluster, func(response *http.Response) error {
			if strings.HasSuffix(response.Request.URL.Path, "/Commit") {
				body, err := io.ReadAll(response.Body)
				response.Body = io.NopCloser(bytes.NewReader(body))
				isCommitted <- struct{}{}
				<-resume
				return err
			}
			return nil
		})
		commitAcrossRestart := func(r *run, options client.CommitOptions) *run {
			result := make(chan error, 1)
			go func() { _, err := slowClient.Commit(t.Context(), r.Path, options); result <- err }()
			<-isCommitted
			executor.Restart()
			resume <- struct{}{}
			require.NoError(t, <-result)
			return r
		}
		require.Nil(t, commitAcrossRestart(w.mount(0, "echo 1 > a"), plain).unmountWithResult(client.UnmountOptions{}))
		result := commitAcrossRestart(w.mount(0, "echo 1 > b"), client.CommitOptions{ToFork: w.name + "-fork"}).commit(plain)
		require.Equal(t, []any{w.name, uint64(3), 0}, []any{result.Workspace, result.Generation, len(result.Skipped)})
	})
}

func TestClientRepeatsAFailedAcknowledgement(t *testing.T) {
	runOnEachBackend(t, func(t *testing.T, cluster *testcluster.Cluster) {
		w, socket := newWorkspace(t, cluster, ""), cluster.NewPath()
		require.NoError(t, os.Symlink(startProxy(t, cluster, nil, "AcknowledgeCommit"), socket))
		r := w.mount(0, "echo 1 > output")
		r.client = client.New(socket)
		r.commit(client.CommitOptions{ToFork: w.name + "-fork"})
		r.client.Close()
		require.NoError(t, errors.Join(os.Remove(socket), os.Symlink(cluster.Executors[0].Socket, socket)))
		require.Equal(t, w.name, r.commit(plain).Workspace)
	})
}

func TestAbortCommit(t *testing.T) {
	runOnEachBackend(t, func(t *testing.T, cluster *testcluster.Cluster) {
		w := newWorkspace(t, cluster, "echo 1 > input")
		r := w.mount(0, "cp input output").commitWithoutReply(newClientWithoutExecutor(t, cluster), guardedJob)
		w.change("echo 2 > input")
		r.failRebaseOfRequest(client.RebaseOptions{})
		for flag, expected := range map[string]int{"--require-head": 2, "--mount-id=other": 1, "--mount-id=a b": 2} {
			_, exitCode := cluster.RunCLI(cluster.Executors[0], "commit", r.Path, "--abort", flag)
			require.Equal(t, expected, exitCode, flag)
		}
		for _, expected := range []string{`{"aborted": true, "request_id": "job"}`, `{"aborted": false, "request_id": ""}`} {
			output, exitCode := cluster.RunCLI(cluster.Executors[0], "commit", r.Path, "--abort", "--json", "--mount-id", r.ID)
			require.Zero(t, exitCode)
			require.JSONEq(t, expected, output)
		}
		r.rebase(client.RebaseOptions{})
		r.commitWithoutReply(newClientWithoutReplies(t, cluster), guardedJob)
		for range 2 {
			_, err := r.client.AbortCommit(t.Context(), r.Path)
			require.EqualValues(t, 3, requireCode(t, err, client.ErrAlreadyExists).CommittedGeneration)
		}
		require.EqualValues(t, 3, r.commit(plain).Generation)
	})
}

func TestRunReportsTheExpiryOfAnUnconfirmedMount(t *testing.T) {
	testcluster.RequireIntegration(t)
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Config{StorageCount: 1, Backend: testcluster.Copy})
	for _, isConfirmed := range []bool{true, false} {
		w, executor := newWorkspace(t, cluster, ""), cluster.Executors[0]
		options := client.RunOptions{ScratchDirectory: cluster.NewDirectory()}
		result, err := executor.Client.Run(t.Context(), w.name, options, func(_ context.Context, mount client.Mount) error {
			if runShell(t, mount.Path, "echo 1 > work"); !isConfirmed {
				executor.Kill()
			}
			return io.EOF
		})
		require.ErrorIs(t, err, io.EOF)
		executor.Restart()
		kept := w.listMounts()[0]
		if require.Equal(t, kept.Path, result.KeptPath); isConfirmed {
			require.Equal(t, []any{0.0, time.Time{}}, []any{kept.TTLSeconds, result.KeptUntil})
		} else {
			require.Equal(t, kept.MountedTime.Add(client.DefaultRunTTL), result.KeptUntil)
		}
	}
}
