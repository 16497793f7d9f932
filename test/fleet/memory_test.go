package fleet_test

import (
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"testing"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/testcluster"
)

// createMemoryGroup returns the cgroup.procs of a new version 1 cgroup below this process's own.
func createMemoryGroup(t *testing.T, limitBytes int) string {
	self, err := procfs.Self()
	require.NoError(t, err)
	groups, err := self.Cgroups()
	require.NoError(t, err)
	index := slices.IndexFunc(groups, func(group procfs.Cgroup) bool { return slices.Contains(group.Controllers, "memory") })
	if index < 0 {
		t.Skip("this test needs the memory controller of cgroup version 1")
	}
	directory, err := os.MkdirTemp(filepath.Join("/sys/fs/cgroup/memory", groups[index].Path), "snapws-test")
	if err != nil {
		t.Skipf("this test needs to create a cgroup: %v", err)
	}
	t.Cleanup(func() {
		testcluster.WaitUntil(t, "the cgroup is empty", func() bool { return os.Remove(directory) == nil })
	})
	require.NoError(t, os.WriteFile(filepath.Join(directory, "memory.limit_in_bytes"), []byte(strconv.Itoa(limitBytes)), 0))
	return filepath.Join(directory, "cgroup.procs")
}

func writeRandomFile(t *testing.T, path string, seed byte, size int) {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(data) // It never fails.
	require.NoError(t, os.WriteFile(path, data, 0o644))
}

// stalledWriter blocks its first write until resumed is closed.
type stalledWriter struct {
	io.Writer
	reportStall func()
	resumed     <-chan struct{}
}

func (w stalledWriter) Write(data []byte) (int, error) {
	w.reportStall()
	<-w.resumed
	return w.Writer.Write(data)
}

// checkStalledExports stalls exports one after another, exports beside them, and then lets them finish.
func checkStalledExports(t *testing.T, executor *testcluster.Node, stalledCount int, whileStalled func(context.Context)) {
	ctx, cancel := context.WithTimeout(t.Context(), testcluster.WaitTimeout)
	defer cancel()
	stalled, resume := context.WithCancel(ctx)
	var exports sync.WaitGroup
	defer exports.Wait()
	defer resume()
	sums := make([][]byte, stalledCount)
	for index := range sums {
		started, reportStall := context.WithCancel(ctx)
		exports.Go(func() {
			defer reportStall()
			hash := sha256.New()
			assert.NoError(t, executor.Client.Export(ctx, "data", 1, stalledWriter{hash, reportStall, stalled.Done()}))
			sums[index] = hash.Sum(nil)
		})
		<-started.Done()
	}
	expected := sha256.New()
	require.NoError(t, executor.Client.Export(ctx, "data", 1, expected))
	whileStalled(ctx)
	resume()
	exports.Wait()
	require.Equal(t, slices.Repeat([][]byte{expected.Sum(nil)}, stalledCount), sums)
}

func createDataWorkspace(t *testing.T, cluster *testcluster.Cluster, size int) {
	source := cluster.NewDirectory()
	writeRandomFile(t, filepath.Join(source, "data"), 0, size)
	cluster.Create("data", source)
}

func TestStalledExportsBlockNoOther(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Config{StorageCount: 1, ExecutorCount: 1})
	createDataWorkspace(t, cluster, 8<<20)
	checkStalledExports(t, cluster.Executors[0], 40, func(context.Context) {})
}

func TestExecutorStaysWithinItsMemoryLimit(t *testing.T) {
	if testcluster.IsRaceEnabled {
		t.Skip("the race detector multiplies the executor's memory")
	}
	t.Parallel()
	processes := createMemoryGroup(t, 512<<20)
	cluster := testcluster.Init(t, testcluster.Config{StorageCount: 1, ExecutorCount: 1})
	executor := cluster.Executors[0]
	executor.Argv = append([]string{"/bin/sh", "-c", `echo 0 > "$0" && exec "$@"`, processes}, executor.Argv...)
	cluster.StartAll()
	createDataWorkspace(t, cluster, 64<<20)
	mounts := make([]client.Mount, 4)
	for index := range mounts {
		mounts[index] = cluster.Mount(executor, "data", client.MountOptions{})
		writeRandomFile(t, filepath.Join(mounts[index].Path, fmt.Sprint(index)), byte(index+1), 40<<20)
	}
	checkStalledExports(t, executor, 8, func(ctx context.Context) {
		var commits sync.WaitGroup
		for _, mount := range mounts {
			commits.Go(func() {
				_, err := executor.Client.Commit(ctx, mount.Path, client.CommitOptions{})
				assert.NoError(t, err)
			})
		}
		commits.Wait()
	})
}
