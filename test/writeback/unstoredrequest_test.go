package writeback

import (
	"bytes"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/testcluster"
)

// newClientWithoutExecutor returns a client whose requests are received and dropped, as by an executor that dies at that moment.
func newClientWithoutExecutor(t *testing.T, cluster *testcluster.Cluster) *client.Client {
	path := cluster.NewPath()
	listener, err := new(net.ListenConfig).Listen(t.Context(), "unix", path)
	require.NoError(t, err)
	server := &http.Server{ReadHeaderTimeout: time.Minute, Handler: http.HandlerFunc(func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) })}
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(func() { require.NoError(t, server.Close()) })
	return client.New(path)
}

func TestPlainCommitAfterAnUnstoredRequest(t *testing.T) {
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
				r.commitWithoutReply(droppingClient, guardedJob).rebase(client.RebaseOptions{})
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
			"message over the limit": func(w *workspace, r *run) {
				for _, requestID := range []string{"", "job"} {
					_, err := droppingClient.Commit(w.t.Context(), r.Path, client.CommitOptions{RequestID: requestID, Message: strings.Repeat("m", 1025)})
					require.ErrorIs(w.t, err, client.ErrOutcomeUnknown)
					require.ErrorContains(w.t, err, "the record omits the message")
				}
				r.commit(plain)
				require.Equal(w.t, "job", w.readLog()[0].RequestID)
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
				r.commitWithoutReply(droppingClient, client.CommitOptions{Message: "Save"}).failCommit(plain, client.ErrInvalidArgument)
			},
			"fork after an adopted message": func(w *workspace, r *run) {
				_, err := r.client.GetStatus(w.t.Context(), r.commitWithoutReply(droppingClient, client.CommitOptions{Message: "Save"}).Path)
				require.NoError(w.t, err)
				r.commitWithoutReply(droppingClient, client.CommitOptions{ToFork: w.name + "-fork"}).failCommit(plain, client.ErrInvalidArgument)
				require.Len(w.t, w.readLog(), 1)
			},
			"fork after a request with conditions": func(w *workspace, r *run) {
				r.commitWithoutReply(droppingClient, guardedJob).commitWithoutReply(droppingClient, client.CommitOptions{ToFork: w.name + "-fork"})
				r.failCommit(plain, client.ErrInvalidArgument)
				require.Len(w.t, w.readLog(), 1)
			},
			"unknown preconditions after a stored request": func(w *workspace, r *run) {
				r.interruptCommit(lossyClient, guardedJob).commitWithoutReply(droppingClient, manyPreconditions).failCommit(plain, client.ErrInvalidArgument)
				require.Len(w.t, w.readLog(), 1)
			},
			"empty record of the stored request": func(w *workspace, r *run) {
				options := client.CommitOptions{RequireUnchanged: append([]string{"input"}, manyPreconditions.RequireUnchanged...)}
				w.change("echo 2 > input")
				r.interruptCommit(lossyClient, options).failCommit(plain, client.ErrConflict)
			},
			"known conditions beside unknown ones": func(w *workspace, r *run) {
				w.change("echo 2 > input")
				_, err := r.client.GetStatus(w.t.Context(), r.commitWithoutReply(droppingClient, manyPreconditions).Path)
				require.NoError(w.t, err)
				r.commitWithoutReply(droppingClient, guardedJob).failCommit(manyPreconditions, client.ErrConflict)
			},
			"unknown preconditions and a rebase": func(w *workspace, r *run) {
				w.change("echo 1 > input-1")
				r.commitWithoutReply(droppingClient, manyPreconditions).rebase(client.RebaseOptions{})
				r.failCommit(manyPreconditions, client.ErrConflict)
			},
			"key and preconditions after many messages": func(w *workspace, r *run) {
				for index := range 40 {
					r.commitWithoutReply(droppingClient, client.CommitOptions{Message: fmt.Sprintf("%01000d", index)})
				}
				r.commitWithoutReply(droppingClient, client.CommitOptions{Merge: client.MergeUnion, Message: strings.Repeat("m", 1000)})
				options := client.CommitOptions{RequestID: "job", RequireUnchanged: manyPreconditions.RequireUnchanged[:130]}
				r.commitWithoutReply(droppingClient, options).commit(plain)
				require.Equal(w.t, options.RequestID, w.readLog()[0].RequestID)
			},
			"more preconditions than an attribute holds": func(w *workspace, r *run) {
				r.commitWithoutReply(droppingClient, manyPreconditions).failCommit(plain, client.ErrInvalidArgument)
				require.True(w.t, r.commitWithoutReply(droppingClient, manyPreconditions).commit(manyPreconditions).Changed)
			},
			"record that is copied to another mount": func(w *workspace, r *run) {
				w.mount(0, "cp -a "+r.commitWithoutReply(droppingClient, guardedJob).Path+"/. .").commit(plain)
				require.Empty(w.t, w.readLog()[0].RequestID)
			},
			"record with a fork and an author": func(w *workspace, r *run) {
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

func TestUnstoredRequestAfterAnUnreportedCommit(t *testing.T) {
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
				r.execute(laterChange).commitWithoutReply(droppingClient, guarded).rebase(client.RebaseOptions{})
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
				r.commitWithoutReply(droppingClient, guarded).rebase(client.RebaseOptions{})
				result := r.commit(guarded)
				require.Equal(w.t, []any{uint64(2), true}, []any{result.Generation, result.Changed})
			},
			"record of the applied commit alone": func(w *workspace, r *run) {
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

func TestMountListShowsRecordedRequests(t *testing.T) {
	runOnEachBackend(t, func(t *testing.T, cluster *testcluster.Cluster) {
		w := newWorkspace(t, cluster, "echo 1 > input")
		unstored := w.mount(0, "cp input other").commitWithoutReply(newClientWithoutExecutor(t, cluster), guardedJob)
		revoked := w.mount(0, "cp input output").commitWithoutReply(newClientWithoutReplies(t, cluster), plain)
		w.change("echo 2 > input")
		revoked.execute("echo 3 > input").commitWithoutReply(newClientWithoutAcknowledgementReplies(t, cluster), plain)
		mounts, err := revoked.client.ListMounts(t.Context())
		require.NoError(t, err)
		for _, r := range []*run{unstored, revoked} {
			index := slices.IndexFunc(mounts, func(mount client.Mount) bool { return mount.ID == r.ID })
			require.NotEqual(t, -1, index)
			require.Contains(t, mounts[index].Problem, "no caller has received the result")
		}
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
			if hasLaterChange {
				require.EqualValues(t, 2, r.failCommit(step, client.ErrNotFound).CommittedGeneration)
			} else {
				require.EqualValues(t, 2, r.commit(step).Generation)
			}
		}
	})
}

func TestPlainCommitAfterAnExecutorDiedWithTheRequest(t *testing.T) {
	runOnEachBackend(t, func(t *testing.T, cluster *testcluster.Cluster) {
		w, executor := newWorkspace(t, cluster, "echo 1 > input"), cluster.Executors[0]
		guarded, ordinary := w.mount(0, "cp input output"), w.mount(0, "echo 1 > other")
		w.change("echo 2 > input")
		executor.Pause()
		testcluster.WaitUntil(t, "the commit is sent before its timeout, and exits 76", func() bool {
			_, exitCode := cluster.RunCLI(executor, "commit", guarded.Path, "--require-unchanged", "input", "--timeout=1s")
			return exitCode == 76
		})
		executor.Restart()
		guarded.failCommit(plain, client.ErrConflict)
		require.True(t, ordinary.commit(plain).Changed)
	})
}

func TestResultIsNotReportedAgainAfterALostAcknowledgement(t *testing.T) {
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
