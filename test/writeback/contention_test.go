package writeback

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/internal/storage/reservation"
	"github.com/quillfern/snapws/test/testcluster"
)

var (
	writerCount = flag.Int("writers", 150, "the number of concurrent writers")
	seedCount   = flag.Int("seeds", 2, "the number of random histories of each kind on each backend")
)

// commitConcurrently mounts one generation for each writer, edits each mount, and then commits them all at once.
func commitConcurrently(w *workspace, options client.CommitOptions, edit func(index int, directory string) error) []client.CommitResult {
	ctx, paths, results := w.t.Context(), make([]string, *writerCount), make([]client.CommitResult, *writerCount)
	var editors, committers errgroup.Group
	editors.SetLimit(8)
	for index := range paths {
		paths[index] = w.cluster.NewPath()
		editors.Go(func() error {
			if _, err := w.getClient(index).Mount(ctx, w.name, paths[index], client.MountOptions{}); err != nil {
				return err
			}
			return edit(index, paths[index])
		})
	}
	require.NoError(w.t, editors.Wait())
	start := time.Now()
	for index, path := range paths {
		committers.Go(func() (err error) {
			results[index], err = w.getClient(index).Commit(ctx, path, options)
			return err
		})
	}
	require.NoError(w.t, committers.Wait())
	attemptCount := 0
	for _, result := range results {
		attemptCount += result.Attempts
	}
	w.t.Logf("%d commits took %v and %d attempts", len(paths), time.Since(start), attemptCount)
	return results
}

func requireConsecutive(t *testing.T, results []client.CommitResult, maxAttempts int) {
	slices.SortFunc(results, func(a, b client.CommitResult) int { return int(a.Generation) - int(b.Generation) })
	for index, result := range results {
		require.EqualValues(t, index+2, result.Generation)
		require.LessOrEqual(t, result.Attempts, maxAttempts)
	}
}

// startSingleLeaderCluster returns a cluster without elections, each of which may cost a merge one more attempt.
func startSingleLeaderCluster(t *testing.T) *testcluster.Cluster {
	return testcluster.Start(t, testcluster.Config{StorageCount: 1})
}

func TestDisjointWritersNeedOneAttempt(t *testing.T) {
	w := newWorkspace(t, testcluster.GetShared(t, ""), "")
	results := commitConcurrently(w, plain, func(index int, directory string) error {
		if err := os.Mkdir(filepath.Join(directory, "notes"), 0o755); err != nil {
			return err
		}
		return os.WriteFile(filepath.Join(directory, "notes", strconv.Itoa(index)), []byte("note"), 0o644)
	})
	requireConsecutive(t, results, 1)
	require.Len(t, w.readHead(), *writerCount)
}

func TestAppendingWritersNeedTwoAttempts(t *testing.T) {
	w := newWorkspace(t, startSingleLeaderCluster(t), "echo header > memory")
	// All records end in the same line, which a merge must not collapse.
	formatRecord := func(index int) string { return fmt.Sprintf("record %d\nend\n", index) }
	results := commitConcurrently(w, union, func(index int, directory string) error {
		return os.WriteFile(filepath.Join(directory, "memory"), []byte("header\n"+formatRecord(index)), 0o644)
	})
	records := make([]string, len(results))
	for index, result := range results {
		records[result.Generation-2] = formatRecord(index)
	}
	require.Equal(t, "header\n"+strings.Join(records, ""), w.readHead()["memory"])
	requireConsecutive(t, results, 2)
}

func TestRerunsOfACounterAreSerialized(t *testing.T) {
	testcluster.RequireIntegration(t)
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Config{})
	w := newWorkspace(t, cluster, "echo 0 > counter")
	options, executionCounts := client.RunOptions{ScratchDirectory: cluster.NewDirectory(), Retries: *writerCount}, make([]int, *writerCount)
	// The first rerun outlasts the timeout of its reservation, and needs renewals. They show that a timeout has another cause.
	var rerunCount, renewalCount atomic.Int64
	for _, storage := range cluster.Storage {
		storage.HandleAt("storage.reservation-renewed", func(context.Context, string) error { renewalCount.Add(1); return nil })
	}
	var group errgroup.Group
	for index := range *writerCount {
		group.Go(func() error {
			_, err := w.getClient(index).Run(t.Context(), w.name, options, func(_ context.Context, mount client.Mount) error {
				path := filepath.Join(mount.Path, "counter")
				content, err := os.ReadFile(path)
				if err != nil {
					return err
				}
				if executionCounts[index]++; executionCounts[index] == 2 && rerunCount.Add(1) == 1 {
					time.Sleep(reservation.Timeout * 3 / 2)
					for deadline := time.Now().Add(testcluster.WaitTimeout); renewalCount.Load() < 5; time.Sleep(10 * time.Millisecond) {
						if time.Now().After(deadline) {
							return errors.New("the reservation is not renewed")
						}
					}
				}
				value, err := strconv.Atoi(strings.TrimSpace(string(content)))
				if err != nil {
					return err
				}
				return os.WriteFile(path, fmt.Appendln(nil, value+1), 0o644)
			})
			return err
		})
	}
	require.NoError(t, group.Wait())
	require.Positive(t, rerunCount.Load())
	require.Equal(t, fmt.Sprintln(*writerCount), w.readHead()["counter"])
	// Only a reservation that timed out, because its executor stalled, allows a third execution.
	extraCount, timeoutCount := 0, 0
	for _, count := range executionCounts {
		extraCount += max(0, count-2)
	}
	for _, storage := range cluster.Storage {
		timeoutCount += int(storage.ReadMetric("snapws_reservation_timeouts_total"))
	}
	require.LessOrEqual(t, extraCount, timeoutCount, "execution counts: %v", executionCounts)
}

func TestPausedHolderDoesNotBlockOthers(t *testing.T) {
	testcluster.RequireIntegration(t)
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Config{})
	w := newWorkspace(t, cluster, "echo 1 > a")
	held, err := w.getClient(0).Reserve(t.Context(), w.name, []string{"a"})
	require.NoError(t, err)
	defer held.Release()
	cluster.Executors[0].Pause()
	require.EqualValues(t, 2, w.change("echo 2 > a"))
}

// startContendingWriters has several mounts append to the file "log" until the returned function is called.
func startContendingWriters(w *workspace) (stop func()) {
	var isDone atomic.Bool
	var group errgroup.Group
	for index := range 8 {
		r := w.mount(index, "")
		group.Go(func() error {
			for count, content := 0, ""; !isDone.Load(); count++ {
				content += fmt.Sprintln(index, count)
				if err := os.WriteFile(filepath.Join(r.Path, "log"), []byte(content), 0o644); err != nil {
					return err
				}
				if _, err := r.client.Commit(w.t.Context(), r.Path, union); err != nil && !errors.Is(err, client.ErrConflict) {
					return err
				}
			}
			return nil
		})
	}
	return func() {
		isDone.Store(true)
		require.NoError(w.t, group.Wait())
	}
}

func TestStagedCommitAndRestoreSucceedUnderContention(t *testing.T) {
	testcluster.RequireIntegration(t)
	t.Parallel()
	w := newWorkspace(t, startSingleLeaderCluster(t), "touch log")
	r := w.mount(0, "mkdir d; seq -f d/%g 5000 | xargs touch; echo large >> log")
	defer startContendingWriters(w)()
	ctx, cancel := context.WithTimeout(t.Context(), testcluster.WaitTimeout)
	defer cancel()
	result, err := r.client.Commit(ctx, r.Path, union)
	require.NoError(t, err)
	require.LessOrEqual(t, result.Attempts, 2)

	restored, err := r.client.Restore(ctx, w.name, 1, client.RestoreOptions{})
	require.NoError(t, err)
	require.Equal(t, files{"log": ""}, w.mountWith(1, client.MountOptions{Generation: restored}).readFiles())
}
