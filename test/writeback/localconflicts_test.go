package writeback

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/internal/executor/cgroup"
	"github.com/quillfern/snapws/test/testcluster"
)

func TestConflictOfARevertedReplayUsesItsKey(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Config{StorageCount: 1, ExecutorCount: 1})
	first, second := client.CommitOptions{RequestID: "first"}, client.CommitOptions{RequestID: "second"}
	for name, c := range map[string]struct {
		step, undo string
		merge      client.MergeMode
	}{
		"with another change":      {step: "echo 1 > marker", undo: "rm marker; echo 1 > result"},
		"without changes":          {step: "echo 1 > marker", undo: "rm marker"},
		"deleted directory":        {step: "rm -r directory", undo: "mkdir directory; echo 1 > directory/file"},
		"a merge leaves it unused": {step: "echo 1 > marker", undo: "rm marker", merge: client.MergeText},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorkspace(t, cluster, "mkdir directory; echo 1 > directory/file")
			original, rerun := w.mount(0, c.step), w.mount(0, c.step)
			original.commit(first)
			require.True(t, rerun.commit(first).Replayed)
			refusal := rerun.execute(c.undo).failCommit(client.CommitOptions{RequestID: second.RequestID, Merge: c.merge}, client.ErrConflict)
			require.Len(t, w.readLog(), 2)
			if original.execute("echo 2 > result"); c.merge != "" {
				require.EqualValues(t, 3, original.commit(second).Generation)
				return
			}
			require.Equal(t, refusal.Conflicts, original.failCommit(second, client.ErrConflict).Conflicts)
			require.Equal(t, refusal.Conflicts, rerun.failCommit(second, client.ErrConflict).Conflicts)
			rerun.failCommit(plain, client.ErrConflict)
		})
	}
}

func TestPreconditionsPreventARebase(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Config{StorageCount: 1})
	droppingClient := newClientWithoutExecutor(t, cluster)
	for name, c := range map[string]struct{ required, upstream, expectedPath string }{
		"changed file":           {"input", "echo 2 > input", "input"},
		"changed match":          {"in*", "echo 2 > input", "input"},
		"glob without its match": {"in*", "rm input", "input"},
		"unrelated change":       {"input", "echo 1 > other", ""},
	} {
		t.Run(name, func(t *testing.T) {
			w, options := newWorkspace(t, cluster, "echo 1 > input"), client.CommitOptions{RequestID: "job", RequireUnchanged: []string{c.required}}
			r := w.mount(0, "echo result > output").commitWithoutReply(droppingClient, options)
			w.mount(0, c.upstream).commit(client.CommitOptions{Author: "upstream"})
			r.failRebaseOfRequest(client.RebaseOptions{})
			if c.expectedPath == "" {
				r.commit(plain)
				require.Equal(t, options.RequestID, w.readLog()[0].RequestID)
				return
			}
			conflicts := r.failCommit(plain, client.ErrConflict).Conflicts
			require.Len(t, conflicts, 1)
			require.Equal(t, []any{c.expectedPath, uint64(2), "upstream"}, []any{conflicts[0].Path, conflicts[0].Generation, conflicts[0].Author})
			w.mount(0, "echo rerun > output").failCommit(client.CommitOptions{RequestID: options.RequestID}, client.ErrConflict)
			require.EqualValues(t, 3, r.commit(plain).Generation)
		})
	}
	t.Run("a retryable error keeps the request", func(t *testing.T) {
		w, lossyClient := newWorkspace(t, cluster, "echo 1 > input"), newClientWithoutReplies(t, cluster)
		r := w.mount(0, "cp input output").interruptCommit(lossyClient, guardedJob)
		w.change("echo 2 > input")
		r.failRebaseOfRequest(client.RebaseOptions{})
		r.interruptCommit(r.client, plain).commitWithoutReply(lossyClient, guardedJob)
		require.Equal(t, []string{"input"}, listConflictPaths(r.failCommit(guardedJob, client.ErrConflict)))
	})
	t.Run("an applied key is replayed", func(t *testing.T) {
		w := newWorkspace(t, cluster, "echo 1 > input")
		r := w.mount(0, "cp input output").commitWithoutReply(droppingClient, guardedJob)
		w.mount(0, "cp input rerun-output").commit(guardedJob)
		r.failRebaseOfRequest(client.RebaseOptions{})
		require.True(t, r.commit(plain).Replayed)
		r.failCommit(plain, client.ErrAlreadyExists)
	})
}

func TestPreconditionsIgnoreOwnCommitsAfterARefusedRebase(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Config{StorageCount: 1})
	droppingClient := newClientWithoutExecutor(t, cluster)
	options := client.CommitOptions{RequestID: "job", RequireUnchanged: []string{"input", "own", "data/*.txt"}}
	for name, c := range map[string]struct{ earlier, later, expectedPath string }{
		"unrelated change":             {"echo 1 > other", "echo 2 > other", ""},
		"change before the own commit": {"echo 2 > input", "echo 2 > other", "input"},
		"change after the own commit":  {"echo 1 > other", "echo 3 > own", "own"},
	} {
		for _, isLive := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s, live=%t", name, isLive), func(t *testing.T) {
				w := newWorkspace(t, cluster, "mkdir data; echo 1 | tee input own data/a.txt")
				var mountOptions client.MountOptions
				if isLive {
					mountOptions = client.MountOptions{Cgroup: testcluster.NewCgroup(t, cgroup.AnyVersion).Path}
				}
				r := w.mountWith(0, mountOptions).execute("echo 2 | tee own data/a.txt")
				w.mount(0, c.earlier).commit(client.CommitOptions{Author: "upstream"})
				r.commit(plain)
				r.execute("echo result > output").commitWithoutReply(droppingClient, options)
				w.mount(0, c.later).commit(client.CommitOptions{Author: "upstream"})
				r.failRebaseOfRequest(client.RebaseOptions{Live: isLive})
				if c.expectedPath == "" {
					r.commit(plain)
					require.Equal(t, options.RequestID, w.readLog()[0].RequestID)
					return
				}
				conflicts := r.failCommit(plain, client.ErrConflict).Conflicts
				require.Len(t, conflicts, 1)
				require.Equal(t, []string{c.expectedPath, "upstream"}, []string{conflicts[0].Path, conflicts[0].Author})
				w.mount(0, "echo rerun > output").failCommit(options, client.ErrConflict)
			})
		}
	}
	t.Run("no other commit", func(t *testing.T) {
		r := newWorkspace(t, cluster, "echo 1 > input").mount(0, "echo 2 > input")
		r.commit(plain)
		r.execute("echo result > output").commitWithoutReply(droppingClient, guardedJob)
		r.failRebaseOfRequest(client.RebaseOptions{})
		require.EqualValues(t, 3, r.commit(guardedJob).Generation)
	})
}
