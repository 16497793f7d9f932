package writeback

import (
	"context"
	"encoding/json"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/testcluster"
)

const shortTTL = 50 * time.Millisecond

func (w *workspace) listMounts() []client.Mount {
	w.t.Helper()
	mounts, err := w.getClient(0).ListMounts(w.t.Context())
	require.NoError(w.t, err)
	return slices.DeleteFunc(mounts, func(mount client.Mount) bool { return mount.Workspace != w.name })
}

func (w *workspace) listCheckpoints() []client.Checkpoint {
	w.t.Helper()
	checkpoints, err := w.getClient(1).ListCheckpoints(w.t.Context(), w.name)
	require.NoError(w.t, err)
	return checkpoints
}

func (w *workspace) waitUntilUnmounted() {
	w.t.Helper()
	testcluster.WaitUntil(w.t, "the mounts have expired", func() bool { return len(w.listMounts()) == 0 })
}

func (w *workspace) waitForProblem(text string) {
	w.t.Helper()
	testcluster.WaitUntil(w.t, "the mount reports: "+text, func() bool { return strings.Contains(w.listMounts()[0].Problem, text) })
}

// setTTL lets a test change a mount before its TTL can pass.
func (r *run) setTTL(ttl time.Duration) *run {
	r.t.Helper()
	_, err := r.client.SetTTL(r.t.Context(), r.Path, ttl)
	require.NoError(r.t, err)
	return r
}

// runJSON runs the command line on the first executor, and decodes its result.
func runJSON[Result any](t *testing.T, cluster *testcluster.Cluster, expectedExitCode int, arguments ...string) (result Result) {
	t.Helper()
	output, exitCode := cluster.RunCLI(cluster.Executors[0], append([]string{"--json"}, arguments...)...)
	require.Equal(t, expectedExitCode, exitCode, output)
	require.NoError(t, json.Unmarshal([]byte(output), &result))
	return result
}

func TestMountLifetimes(t *testing.T) {
	testcluster.RequireIntegration(t)
	runOnEachBackend(t, func(t *testing.T, cluster *testcluster.Cluster) {
		for name, test := range map[string]func(*testing.T, *testcluster.Cluster){
			"an expired mount's changes become a logged checkpoint or are discarded": testExpiry,
			"an expired mount stays while it is used, and a renewal revives it":      testExpiryInUse,
			"a run renews its TTL and removes it from a kept mount":                  testRunTTL,
			"a run can discard its failure":                                          testDiscardOnFailure,
			"cleanup selects by label and spares a renewed mount":                    testCleanupByLabel,
			"a canceled mount or run leaves no mount without changes":                testCanceledCalls,
			"a fork with a TTL is deleted":                                           testForkTTL,
		} {
			t.Run(name, func(t *testing.T) { t.Parallel(); test(t, cluster) })
		}
	})
}

func testExpiry(t *testing.T, cluster *testcluster.Cluster) {
	testcluster.RequireIntegration(t)
	w := newWorkspace(t, cluster, "echo 0 >a")
	runJSON[client.Mount](t, cluster, 0, "mount", w.name, cluster.NewPath(), "--ttl", shortTTL.String())
	w.mountWith(0, client.MountOptions{TTL: time.Hour, OnExpiry: client.ExpiryDiscard}).execute("echo discarded >a").setTTL(shortTTL)
	w.mountWith(0, client.MountOptions{Labels: map[string]string{"run": w.name}}).execute("echo kept >a").setTTL(shortTTL)
	w.waitUntilUnmounted()
	checkpoints := w.listCheckpoints()
	require.Len(t, checkpoints, 1)
	log, err := os.ReadFile(cluster.Executors[0].LogFile)
	require.NoError(t, err)
	require.Regexp(t, regexp.MustCompile(checkpoints[0].ID+".*run:"+w.name), string(log))
	w.resume(1, checkpoints[0].ID).commit(plain)
	require.Equal(t, files{"a": "kept\n"}, w.readHead())
}

func testExpiryInUse(t *testing.T, cluster *testcluster.Cluster) {
	w := newWorkspace(t, cluster, "")
	r := w.mount(0, "")
	writer, err := os.Create(filepath.Join(r.Path, "a"))
	require.NoError(t, err)
	r.setTTL(shortTTL)
	w.waitForProblem("cannot be unmounted yet")
	require.Empty(t, w.listCheckpoints())
	r.setTTL(time.Hour)
	require.Empty(t, w.listMounts()[0].Problem)
	r.setTTL(shortTTL)
	_, err = writer.WriteString("last write")
	require.NoError(t, errors.Join(err, writer.Close()))
	w.waitUntilUnmounted()
	checkpoints := w.listCheckpoints()
	require.Equal(t, files{"a": "last write"}, w.resume(1, checkpoints[len(checkpoints)-1].ID).readFiles())
	_, err = r.client.Renew(t.Context(), r.Path)
	requireCode(t, err, client.ErrNotFound)
}

func testRunTTL(t *testing.T, cluster *testcluster.Cluster) {
	w, failure := newWorkspace(t, cluster, ""), errors.New("the work failed")
	options := client.RunOptions{ScratchDirectory: cluster.NewDirectory()}
	result, err := w.getClient(0).Run(t.Context(), w.name, options, func(_ context.Context, mount client.Mount) error {
		require.Equal(t, time.Hour.Seconds(), mount.TTLSeconds)
		require.NoError(t, os.WriteFile(filepath.Join(mount.Path, "a"), nil, 0o644))
		return failure
	})
	require.Equal(t, failure, err)
	require.Equal(t, result.KeptPath, w.listMounts()[0].Path)
	require.Zero(t, w.listMounts()[0].TTLSeconds)

	// The open directory keeps the mount in place however late a renewal is.
	directory, err := os.Open(result.KeptPath)
	require.NoError(t, err)
	mount, err := w.getClient(0).SetTTL(t.Context(), result.KeptPath, 4*shortTTL)
	require.NoError(t, err)
	w.waitForProblem("was not renewed")
	stop := w.getClient(0).KeepRenewed(mount)
	testcluster.WaitUntil(t, "a renewal has arrived", func() bool { return w.listMounts()[0].Problem == "" })
	stop()
	require.NoError(t, directory.Close())
}

func testDiscardOnFailure(t *testing.T, cluster *testcluster.Cluster) {
	w := newWorkspace(t, cluster, "")
	result := runJSON[client.RunResult](t, cluster, 1, "run", w.name, "--no-isolation", "--scratch-dir", cluster.NewDirectory(), "--discard-on-failure",
		"--", "sh", "-c", "echo 1 >a; exit 7")
	require.Empty(t, result.KeptPath)
	options := client.RunOptions{ScratchDirectory: cluster.NewDirectory(), DiscardOnFailure: true}
	result, err := w.getClient(0).Run(t.Context(), w.name, options, func(_ context.Context, mount client.Mount) error {
		w.change("echo winner >a")
		return os.WriteFile(filepath.Join(mount.Path, "a"), nil, 0o644)
	})
	requireCode(t, err, client.ErrConflict)
	require.Empty(t, result.KeptPath)
	require.Empty(t, w.listMounts())
}

func testCleanupByLabel(t *testing.T, cluster *testcluster.Cluster) {
	w := newWorkspace(t, cluster, "")
	labels, label := map[string]string{"task": w.name, "extra": ""}, "task="+w.name
	unchanged, changed := w.mountWith(0, client.MountOptions{Labels: labels}), w.mountWith(0, client.MountOptions{Labels: labels}).execute("echo 1 >a")
	renewed, unlabeled := w.mountWith(0, client.MountOptions{Labels: labels, TTL: time.Hour}), w.mount(0, "")
	require.Empty(t, runJSON[client.CleanupResult](t, cluster, 0, "cleanup", "--label", label, "--older-than", "1h").Unmounted)
	require.Equal(t, []string{unchanged.Path}, runJSON[client.CleanupResult](t, cluster, 0, "cleanup", "--label", label).Unmounted)
	result := runJSON[client.CleanupResult](t, cluster, 0, "cleanup", "--label", label, "--discard")
	require.Equal(t, []string{changed.Path}, result.Unmounted)
	require.Len(t, result.Kept, 1)
	require.Equal(t, []any{renewed.Path, client.ErrBusy}, []any{result.Kept[0].Path, result.Kept[0].Code})
	runJSON[any](t, cluster, 2, "cleanup", "--discard")
	require.Zero(t, runJSON[client.Mount](t, cluster, 0, "renew", renewed.Path, "--ttl", "0").TTLSeconds)
	unlabeled.unmount()
}

func testCanceledCalls(t *testing.T, cluster *testcluster.Cluster) {
	w, random := newWorkspace(t, cluster, "echo 0 >a"), rand.New(rand.NewPCG(1, 2))
	first, callCount := w.mount(0, ""), 32
	if first.unmount(); first.Backend == testcluster.Copy {
		callCount = 8 // Each of its mounts syncs the whole file system.
	}
	start := time.Now()
	w.mount(0, "").unmount()
	duration, scratchDirectory := time.Since(start), cluster.NewDirectory()
	for index := range callCount {
		ctx, cancel := context.WithCancel(t.Context())
		delay := time.Duration(random.Int64N(int64(duration)))
		if index%4 == 0 {
			ctx, cancel = context.WithTimeout(t.Context(), delay)
		} else {
			time.AfterFunc(delay, cancel)
		}
		var err error
		if index%8 < 4 {
			var mount client.Mount
			if mount, err = w.getClient(0).Mount(ctx, w.name, cluster.NewPath(), client.MountOptions{}); err == nil {
				require.NoError(t, w.getClient(0).Unmount(t.Context(), mount.Path, client.UnmountOptions{}))
			}
		} else {
			_, err = w.getClient(0).Run(ctx, w.name, client.RunOptions{ScratchDirectory: scratchDirectory}, func(context.Context, client.Mount) error { return nil })
		}
		cancel()
		require.True(t, err == nil || client.GetCode(err).IsRetryable() || client.GetCode(err) == client.ErrOutcomeUnknown, "%v", err)
	}
	w.waitUntilUnmounted()

	ctx, cancel := context.WithCancel(t.Context())
	result, err := w.getClient(0).Run(ctx, w.name, client.RunOptions{ScratchDirectory: scratchDirectory}, func(ctx context.Context, mount client.Mount) error {
		cancel()
		return errors.Join(os.WriteFile(filepath.Join(mount.Path, "a"), nil, 0o644), ctx.Err())
	})
	require.ErrorIs(t, err, context.Canceled)
	require.DirExists(t, result.KeptPath)
	require.ErrorContains(t, err, result.KeptPath)
}

func testForkTTL(t *testing.T, cluster *testcluster.Cluster) {
	w := newWorkspace(t, cluster, "")
	prefix := w.name + "-"
	listForks := func(flags ...string) []client.Workspace {
		return runJSON[struct{ Workspaces []client.Workspace }](t, cluster, 0, append([]string{"list", "--prefix", prefix}, flags...)...).Workspaces
	}
	runJSON[any](t, cluster, 0, "fork", w.name, prefix+"long", "--ttl", "1h")
	runJSON[any](t, cluster, 0, "fork", w.name, prefix+"short", "--ttl", shortTTL.String())
	testcluster.WaitUntil(t, "the short fork is deleted", func() bool { return len(listForks("--deleted")) == 1 })
	forks := listForks()
	require.Len(t, forks, 1)
	require.Equal(t, prefix+"long", forks[0].Name)
	require.NotZero(t, forks[0].ExpiresTime)
}

func TestExpiryOutlastsARestartAndAnOutage(t *testing.T) {
	testcluster.RequireIntegration(t)
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Config{StorageCount: 1})
	w, executor := newWorkspace(t, cluster, ""), cluster.Executors[0]
	r := w.mount(0, "echo 1 >a")
	cluster.Storage[0].Kill()
	r.setTTL(shortTTL)
	w.waitForProblem("was not renewed")
	executor.Restart()
	w.waitForProblem("was not renewed")
	require.Equal(t, files{"a": "1\n"}, r.readFiles())

	// A mount that waits for storage gives the caller the time to cancel it.
	ctx, cancel := context.WithCancel(t.Context())
	mountErr := make(chan error, 1)
	go func() {
		_, err := r.client.Mount(ctx, w.name, cluster.NewPath(), client.MountOptions{})
		mountErr <- err
	}()
	testcluster.WaitUntil(t, "the mount is running", func() bool { return executor.ReadMetric("snapws_mounts") == 2 })
	cancel()
	require.ErrorIs(t, <-mountErr, context.Canceled)
	const calls = "snapws_executor_request_seconds"
	testcluster.WaitUntil(t, "the call is counted", func() bool { return executor.ReadMetric(calls, "method=Mount") == 1 })
	require.Equal(t, 1.0, executor.ReadMetric(calls, "method=Mount", "code=canceled"))

	cluster.Storage[0].Start()
	w.waitUntilUnmounted()
	require.Equal(t, files{"a": "1\n"}, w.resume(1, w.listCheckpoints()[0].ID).readFiles())
}
