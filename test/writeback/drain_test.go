package writeback

import (
	"errors"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/internal/executor/mountstore"
	"github.com/quillfern/snapws/test/testcluster"
)

var (
	drainedRunCount = flag.Int("drained-runs", 4, "the runs in progress on the executor that is drained")
	drainedRunBytes = flag.Int("drained-bytes", 2_000_000, "the size of each drained run's changes")
)

func TestDrainedRunsGoOnElsewhere(t *testing.T) {
	testcluster.RequireIntegration(t)
	t.Parallel()
	// Collection frees whatever the checkpoints fail to pin.
	cluster := testcluster.Start(t, testcluster.Config{StorageFlags: []string{"--retention=1ms"}, ExecutorFlags: []string{"--no-early-upload"}})
	w := newWorkspace(t, cluster, "echo 0 >contended; echo 0 >log; head -c 700000 /dev/urandom >deleted")
	digests := map[string]string{}
	const digestScript = "find . -type f -exec sha256sum {} + | sort"
	for index := range *drainedRunCount {
		name := strconv.Itoa(index)
		r := w.mountWith(0, client.MountOptions{Labels: map[string]string{"run": name}})
		r.execute(fmt.Sprintf("mkdir run%d; head -c 700000 /dev/urandom >run%[1]d/saved", index)).commit(plain)
		r.execute(fmt.Sprintf("head -c %d /dev/urandom | split -b 200000 - run%d/part; echo %[2]d >>log", *drainedRunBytes, index))
		if index%4 == 0 {
			r.execute("echo run >contended")
		}
		digests[name] = runShell(t, r.Path, digestScript)
	}
	w.mount(0, "") // It has no changes, and so gets no checkpoint.
	w.change("echo teammate >contended; rm deleted")
	isLocated := func() bool {
		locations, err := w.getClient(1).Locate(t.Context(), w.name)
		return err == nil && slices.ContainsFunc(locations, func(location client.Location) bool { return location.Name == cluster.Executors[0].Name })
	}
	testcluster.WaitUntil(t, "locate lists the executor", isLocated)

	start := time.Now()
	drained := runJSON[client.DrainResult](t, cluster, 0, "drain", "--checkpoint", "--ttl", "1h")
	t.Logf("drained %d runs of %d bytes in %v", *drainedRunCount, *drainedRunBytes, time.Since(start))
	require.Len(t, drained.Checkpoints, *drainedRunCount)
	locations, err := w.getClient(0).Locate(t.Context(), w.name)
	require.NoError(t, err)
	require.NotContains(t, fmt.Sprint(locations), cluster.Executors[0].Name)
	testcluster.WaitUntil(t, "locate on another executor leaves it out", func() bool { return !isLocated() })

	cluster.Executors[0].Wipe()
	_, exitCode := cluster.RunCLI(cluster.Executors[1], "cluster", "revoke", cluster.Executors[0].Name, "--identity-dir", cluster.Storage[0].IdentityDirectory)
	require.Zero(t, exitCode)
	_, err = w.getClient(1).Collect(t.Context(), "")
	require.NoError(t, err)
	problems, err := w.getClient(1).Verify(t.Context(), "")
	require.NoError(t, err)
	require.Empty(t, problems)

	start, expectedLog := time.Now(), "0\n"
	for _, checkpoint := range drained.Checkpoints {
		name := checkpoint.Labels["run"]
		r := w.resume(1, checkpoint.Checkpoint)
		require.Equal(t, digests[name], runShell(t, r.Path, digestScript))
		if index, _ := strconv.Atoi(name); index%4 == 0 {
			require.Equal(t, []string{"contended"}, listConflictPaths(r.failCommit(union, client.ErrConflict)))
		} else {
			r.commit(union)
			expectedLog += name + "\n"
		}
		r.discard()
	}
	t.Logf("resumed, checked and committed them one by one in %v", time.Since(start))
	require.Equal(t, expectedLog+"teammate\n", runShell(t, w.mount(1, "").Path, "cat log contended; test ! -e deleted"))
}

func TestRepeatedCheckpointUploadsOnlyNewChunks(t *testing.T) {
	testcluster.RequireIntegration(t)
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Config{StorageCount: 1, ExecutorFlags: []string{"--no-early-upload"}})
	w := newWorkspace(t, cluster, "head -c 3000000 /dev/urandom >base")
	r := w.mount(0, "head -c 3000000 /dev/urandom >saved")
	r.commit(plain)
	countUploadedBytes := func() float64 { return cluster.Executors[0].ReadMetric("snapws_upload_bytes_total") }
	before := countUploadedBytes()
	first := r.execute("mv base moved; head -c 3000000 /dev/urandom >unsaved").checkpoint()
	second := r.execute("echo 1 >small").checkpoint()
	require.InDelta(t, 3_000_000, countUploadedBytes()-before, 100_000)

	// The third cannot reference the packs that went with the first two.
	for _, checkpointID := range []string{first, second} {
		_, err := r.client.DeleteCheckpoint(t.Context(), checkpointID)
		require.NoError(t, err)
	}
	_, err := r.client.Collect(t.Context(), "")
	require.NoError(t, err)
	w.migrate(r)
}

func TestCheckpointsSurviveABackup(t *testing.T) {
	t.Parallel()
	source := testcluster.Start(t, testcluster.Config{StorageCount: 1, ExecutorCount: 1})
	w, location := newWorkspace(t, source, "echo 0 >a"), source.NewDirectory()
	r := w.mount(0, "echo 1 >a")
	r.commit(plain)
	checkpointID := r.execute("echo 2 >>a; head -c 2000000 /dev/urandom >packed").checkpoint()
	backup := runJSON[struct{ Name string }](t, source, 0, "backup", "create", location, "--identity-dir", source.Storage[0].IdentityDirectory)

	w.cluster = testcluster.Start(t, testcluster.Config{StorageCount: 1, ExecutorCount: 1, BackupLocation: location, BackupName: backup.Name})
	w.resume(0, checkpointID).commit(client.CommitOptions{RequireHead: true})
	require.Equal(t, r.readFiles(), w.readHead())
}

func TestResumedMountInheritsADamagedBase(t *testing.T) {
	t.Parallel()
	cluster := startWithCacheInMemory(t, testcluster.Overlay)
	w := newWorkspace(t, cluster, "echo intact >file")
	corruptCache(t, w)
	original := w.mount(0, "echo edit >>file")
	checkpointID := original.checkpoint()
	original.discard()
	cluster.Executors[0].Stop()
	require.NoError(t, os.RemoveAll(cluster.Executors[0].DataDirectory+"/cache"))
	cluster.Executors[0].Restart()
	resumed := w.resume(0, checkpointID)
	cluster.Executors[0].Restart()
	require.Equal(t, files{"file": "rotten\nedit\n"}, resumed.readFiles())
	resumed.failCommit(plain, client.ErrBaseDamaged)
}

// BenchmarkCheckpoint alternates commits and checkpoints of five small files.
func BenchmarkCheckpoint(b *testing.B) {
	cluster := testcluster.Start(b, testcluster.Config{})
	cluster.Create("w", cluster.NewDirectory())
	executor := cluster.Executors[0].Client
	durations := map[string][]time.Duration{}
	measure := func(name string, save func(path string) error) {
		mount := cluster.Mount(cluster.Executors[0], "w", client.MountOptions{})
		for index := range 5 {
			require.NoError(b, os.WriteFile(fmt.Sprintf("%s/%d", mount.Path, index), fmt.Appendf(nil, "%2000d %d", time.Now().UnixNano(), index), 0o644))
		}
		start := time.Now()
		require.NoError(b, save(mount.Path))
		durations[name] = append(durations[name], time.Since(start))
		require.NoError(b, executor.Unmount(b.Context(), mount.Path, client.UnmountOptions{Discard: true}))
	}
	for b.Loop() {
		measure("commit", func(path string) error { _, err := executor.Commit(b.Context(), path, plain); return err })
		measure("checkpoint", func(path string) error {
			_, err := executor.Checkpoint(b.Context(), path, client.CheckpointOptions{})
			return err
		})
	}
	for name, samples := range durations {
		slices.Sort(samples)
		b.ReportMetric(samples[len(samples)/2].Seconds()*1000, name+"-p50-ms")
		b.ReportMetric(samples[len(samples)*99/100].Seconds()*1000, name+"-p99-ms")
	}
}

func TestCrashDuringAResumeLeavesNoMount(t *testing.T) {
	testcluster.RequireIntegration(t)
	t.Parallel()
	testcluster.RunOnEachBackend(t, func(t *testing.T, backend string) {
		cluster := testcluster.Start(t, testcluster.Config{Backend: backend, StorageCount: 1})
		w, executor := newWorkspace(t, cluster, ""), cluster.Executors[0]
		resumed := w.resume(0, w.mount(1, "echo 1 >a").checkpoint())
		executor.Kill()
		// This undoes the last write of the resume.
		store, err := mountstore.Open(vfs.Default, filepath.Join(executor.DataDirectory, "state"))
		require.NoError(t, err)
		mounts, err := store.Load()
		require.NoError(t, err)
		mounts[0].Record.IsResuming = true
		require.NoError(t, errors.Join(store.Add(mounts[0].ID, mounts[0].Record), store.Close()))

		executor.Restart()
		require.Empty(t, w.listMounts())
		require.NoFileExists(t, filepath.Join(resumed.Path, "a"))
		_, err = executor.Client.Mount(t.Context(), w.name, resumed.Path, client.MountOptions{Checkpoint: resumed.Checkpoint})
		require.NoError(t, err)
	})
}
