package writeback

import (
	"context"
	"flag"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/testcluster"
)

var pauseDuration = flag.Duration("pause", 3*time.Second, "how long TestPausedRunKeepsItsBase pauses the run's executor")

// executorDeadlineContext has a deadline that only the executor enforces. A client that gave up by itself
// would report outcome_unknown whatever the executor's verdict, depending on how both are scheduled.
type executorDeadlineContext struct {
	context.Context
	deadline time.Time
}

func (c executorDeadlineContext) Deadline() (time.Time, bool) { return c.deadline, true }

// commitWithin returns the executor's verdict on a commit with timeout.
func (r *run) commitWithin(timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(r.t.Context(), testcluster.WaitTimeout)
	defer cancel()
	_, err := r.client.Commit(executorDeadlineContext{ctx, time.Now().Add(timeout)}, r.Path, plain)
	assert.NoError(r.t, ctx.Err(), "the executor ignored the deadline")
	return err
}

func TestMountsSurviveRestarts(t *testing.T) {
	testcluster.RequireIntegration(t)
	runOnEachBackend(t, func(t *testing.T, cluster *testcluster.Cluster) {
		w, executor := newWorkspace(t, cluster, "echo 1 > a; mkdir d; echo 1 > d/b"), cluster.Executors[0]
		r := w.mount(0, "echo 2 > a")
		r.commit(plain)
		r.execute("mv d e")
		expected := r.readFiles()
		for _, fault := range []func(){
			func() {},
			// A reboot.
			func() { require.NoError(t, testcluster.DetachMounts(executor.DataDirectory)) },
			func() {
				require.NoError(t, testcluster.DetachMounts(executor.DataDirectory))
				require.NoError(t, os.RemoveAll(filepath.Join(executor.DataDirectory, "cache")))
			},
		} {
			executor.Kill()
			fault()
			executor.Restart()
			require.Len(t, r.listChanges(), 4)
			require.Equal(t, expected, r.readFiles())
			require.Len(t, w.readLog(), 2, "recovery commits nothing")
		}
		r.execute("echo 3 > a").commit(client.CommitOptions{AcceptTornFiles: true})
		require.Equal(t, files{"a": "3\n", "e/b": "1\n"}, w.readHead())
		r.unmount()
	})
}

func TestPowerLossDoesNotReviveAnUnmountedSnapshot(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Config{Backend: testcluster.Overlay})
	executor, backup := cluster.Executors[0], cluster.NewPath()
	r := newWorkspace(t, cluster, "").mount(0, "echo 1 > a")
	r.commit(plain)
	private, err := filepath.Glob(filepath.Join(executor.DataDirectory, "mounts", "*", "mounts", r.ID))
	require.NoError(t, err)
	require.Len(t, private, 1)
	testcluster.RunTool(t, "cp", "-a", private[0], backup)
	r.unmount()
	executor.Kill()
	// The backend does not sync its removal, so a power loss can undo it.
	require.NoError(t, os.Rename(backup, private[0]))
	executor.Restart()
	require.NoDirExists(t, private[0])
}

func TestPendingCommitHasOneResult(t *testing.T) {
	t.Parallel()
	testcluster.RequireIntegration(t)
	cluster := testcluster.Start(t, testcluster.Config{})
	w := newWorkspace(t, cluster, "echo 1 > a")
	accepted, refused := w.mount(0, "echo 1 > b"), w.mount(0, "echo 3 > a")
	touched := w.mount(0, "touch -d @1000 a")
	w.change("echo 2 > a")
	// The log gets each commit, and its executor gets no reply.
	var heldRequestIDs sync.Map
	var heldCount atomic.Int32
	var points []*testcluster.Failpoint
	for _, node := range cluster.Storage {
		points = append(points, node.HandleAt("storage.commit-applied", func(ctx context.Context, requestID string) error {
			if _, isRepeat := heldRequestIDs.LoadOrStore(requestID, nil); !isRepeat {
				heldCount.Add(1)
			}
			<-ctx.Done()
			return nil
		}))
	}
	failures, requireHead := make(chan error, 3), client.CommitOptions{RequireHead: true}
	calls, cancelCalls := context.WithCancel(t.Context())
	defer cancelCalls()
	for r, options := range map[*run]client.CommitOptions{accepted: plain, refused: plain, touched: requireHead} {
		go func() { _, err := r.client.Commit(calls, r.Path, options); failures <- err }()
	}
	testcluster.WaitUntil(t, "storage holds three replies", func() bool { return heldCount.Load() == 3 })
	cancelCalls()
	for range 3 {
		requireCode(t, <-failures, client.ErrOutcomeUnknown)
	}

	// With every node dead nothing can be sent, and the outcome is still unknown.
	for _, node := range cluster.Storage {
		node.Kill()
	}
	for _, point := range points {
		point.Disable()
	}
	cluster.Executors[0].Restart()
	requireCode(t, accepted.commitWithin(time.Second), client.ErrOutcomeUnknown)
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	requireCode(t, accepted.client.Unmount(ctx, accepted.Path, client.UnmountOptions{Discard: true}), client.ErrOutcomeUnknown)

	cluster.StartAll()
	require.Empty(t, accepted.listChanges())
	result := accepted.commit(plain)
	require.True(t, result.Changed)
	require.EqualValues(t, 3, result.Generation)
	require.False(t, accepted.commit(plain).Changed)
	refused.failCommit(plain, client.ErrConflict)
	touched.failCommit(requireHead, client.ErrConflict)
	require.Len(t, w.readLog(), 3)
}

func TestUnavailableCommitIsNeverApplied(t *testing.T) {
	testcluster.RequireIntegration(t)
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Config{})
	w := newWorkspace(t, cluster, "")
	r := w.mount(0, "echo 1 > a")
	for _, node := range cluster.Storage {
		node.Kill()
	}
	requireCode(t, r.commitWithin(time.Second), client.ErrUnavailable)
	cluster.Executors[0].Kill()
	cluster.StartAll()
	require.Len(t, r.listChanges(), 1)
	require.NoError(t, r.client.Unmount(t.Context(), r.Path, client.UnmountOptions{Discard: true}))
	require.Len(t, w.readLog(), 1)
}

func TestOldDiskCannotOverwriteNewerCommits(t *testing.T) {
	testcluster.RequireIntegration(t)
	runOnEachBackend(t, func(t *testing.T, cluster *testcluster.Cluster) {
		w, executor, backup := newWorkspace(t, cluster, "echo 1 > a"), cluster.Executors[0], cluster.NewPath()
		r := w.mount(0, "")
		state := filepath.Join(executor.DataDirectory, "state")
		executor.Kill()
		testcluster.RunTool(t, "cp", "-a", state, backup)
		executor.Restart()
		r.execute("echo 2 > a").commit(plain)
		forgotten := w.mount(0, "")
		executor.Kill()
		require.NoError(t, os.RemoveAll(state))
		require.NoError(t, os.Rename(backup, state))
		executor.Restart()

		r.execute("echo 3 > a").failCommit(plain, client.ErrConflict)
		forgotten.failCommit(plain, client.ErrNotFound)
		require.Equal(t, files{"a": "2\n"}, w.readHead())
		testcluster.WaitUntil(t, "the forgotten pin is released", func() bool {
			mounts, err := executor.Client.ListOpenMounts(t.Context())
			return err == nil && len(mounts) == 1
		})
	})
}

func TestKillDuringRebaseKeepsChanges(t *testing.T) {
	testcluster.RequireIntegration(t)
	runOnEachBackend(t, func(t *testing.T, cluster *testcluster.Cluster) {
		w := newWorkspace(t, cluster, "echo 0 > upstream; echo 1 > old")
		r := w.mount(0, "echo ours > ours; mv old renamed")
		for step := range 12 {
			w.change("echo $(($(cat upstream) + 1)) > upstream")
			r.listChanges()
			done := make(chan struct{})
			go func() {
				defer close(done)
				_, _ = r.client.Rebase(t.Context(), r.Path, client.RebaseOptions{}) // Either outcome is allowed.
			}()
			time.Sleep(time.Duration(step*step) * 200 * time.Microsecond)
			cluster.Executors[0].Kill()
			<-done
			cluster.Executors[0].Restart()
			status, err := r.client.GetStatus(t.Context(), r.Path)
			require.NoError(t, err)
			require.Len(t, status.Changes, 3)
			require.Equal(t, files{"upstream": fmt.Sprintln(status.Generation - 1), "ours": "ours\n", "renamed": "1\n"}, r.readFiles())
		}
		r.commit(plain)
		r.unmount()
	})
}

func TestDamagedBaseCannotCommitItsBytes(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Config{Backend: testcluster.Overlay})
	w := newWorkspace(t, cluster, "head -c 1000000 /dev/urandom > large")
	r := w.mount(1, "")
	require.NoError(t, filepath.WalkDir(filepath.Join(cluster.Executors[1].DataDirectory, "cache"), func(path string, entry fs.DirEntry, err error) error {
		if info, statErr := os.Stat(path); err == nil && statErr == nil && entry.Type().IsRegular() && info.Size() >= 1000000 {
			runShell(t, "/", "dd if=/dev/zero bs=4096 count=100 conv=notrunc of="+path)
		}
		return err
	}))
	require.Contains(t, r.execute("cp large copy").failCommit(plain, client.ErrBaseDamaged).Message, "damaged")
	mounts, err := r.client.ListMounts(t.Context())
	require.NoError(t, err)
	require.Contains(t, mounts[0].Problem, "damaged")
	require.True(t, maps.Equal(w.mount(0, "").readFiles(), w.readHead()), "a new mount has the right bytes")
}

func TestExpiredLeaseKeepsChanges(t *testing.T) {
	testcluster.RequireIntegration(t)
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Config{StorageFlags: []string{"--lease-ttl", "2s", "--retention", "1s"}})
	w := newWorkspace(t, cluster, "printf '1\\n2\\n3\\n' > a")
	rebased, forked := w.mount(0, "sed -i s/3/three/ a"), w.mount(0, "cp a copy")
	cluster.Executors[0].Pause()
	w.change("sed -i s/1/one/ a")
	w.collectUntilLogLength(1)
	cluster.Executors[0].Resume()

	failure := rebased.failCommit(text, client.ErrBaseExpired)
	require.Contains(t, failure.Message, "rebase")
	require.Contains(t, failure.Message, "--to-fork")
	_, err := rebased.client.Checkpoint(t.Context(), rebased.Path, client.CheckpointOptions{})
	requireCode(t, err, client.ErrBaseExpired) // It leaves no copy that could supersede the mount.
	rebased.rebase(mergeText)
	rebased.commit(plain)
	require.Equal(t, files{"a": "one\n2\nthree\n"}, w.readHead())

	w.name = forked.commit(client.CommitOptions{ToFork: "rescued"}).Workspace
	require.Equal(t, files{"a": "1\n2\n3\n", "copy": "1\n2\n3\n"}, w.readHead())
}

func (w *workspace) collectUntilLogLength(length int) {
	testcluster.WaitUntil(w.t, "old generations are collected", func() bool {
		_, err := w.getClient(1).Collect(w.t.Context(), w.name)
		require.NoError(w.t, err)
		return len(w.readLog()) == length
	})
}

func TestPausedRunKeepsItsBase(t *testing.T) {
	testcluster.RequireIntegration(t)
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Config{ExecutorCount: 4, StorageFlags: []string{"--retention", "1s"}})
	const replaceAll = "for i in $(seq 20); do head -c 100000 /dev/urandom > file$i; done"
	w := newWorkspace(t, cluster, replaceAll)
	base := w.readHead()
	r := w.mount(0, "")
	cluster.Executors[0].Pause()
	for start := time.Now(); time.Since(start) < *pauseDuration; time.Sleep(*pauseDuration / 100) {
		w.change(replaceAll)
		w.change(replaceAll)
		w.collectUntilLogLength(2)
	}
	require.True(t, maps.Equal(base, w.mountWith(2, client.MountOptions{Generation: 1}).readFiles()), "an empty executor mounts the base")

	cluster.Executors[0].Resume()
	require.True(t, maps.Equal(base, r.readFiles()))
	r.execute("cp file1 copy").commit(plain)
	r.unmount()
	cluster.Executors[2].Wipe()
	cluster.Executors[2].Restart()
	w.collectUntilLogLength(1)
	require.True(t, base["file1"] == w.mount(3, "").readFiles()["copy"], "an empty executor reads the copy")
}
