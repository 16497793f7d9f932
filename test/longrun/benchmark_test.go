//go:build integration

package longrun

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/internal/dev/bench/tree"
	"github.com/quillfern/snapws/internal/executor/cgroup"
	"github.com/quillfern/snapws/test/testcluster"
)

var benchmarkBytes = flag.Int64("bytes", tree.Large(1).TotalBytes, "size of the benchmark's 80,000 files")

// BenchmarkLiveRebase brings a commit of 20 files into LARGE, alternately by a live rebase and by a new mount, so that each fetches the commit itself.
// A mount that follows every commit gains 80 changed files in each iteration, and is timed too.
func BenchmarkLiveRebase(b *testing.B) {
	group := testcluster.NewCgroup(b, cgroup.AnyVersion)
	cluster, spec := testcluster.Start(b, testcluster.Config{Backend: testcluster.Overlay}), tree.Large(1)
	spec.TotalBytes = *benchmarkBytes
	source, executor, random := cluster.NewPath(), cluster.Executors[0], rand.New(rand.NewPCG(1, 0))
	require.NoError(b, tree.Generate(source, spec))
	cluster.Create("ws", source)
	require.NoError(b, os.RemoveAll(source))
	longLived := cluster.Mount(executor, "ws", client.MountOptions{Cgroup: group.Path})
	writer := cluster.Mount(cluster.Executors[1], "ws", client.MountOptions{})
	shell := exec.Command("sh", "-c", "sleep infinity; true")
	shell.Dir = longLived.Path
	group.StartProcess(shell)
	runShell(b, longLived.Path, "echo unsaved >own; sync")
	commitFiles := func() {
		for range 20 {
			file := spec.GetFile(random.IntN(spec.FileCount / 2))
			file.Seed, file.Modified = random.Uint64(), time.Now()
			require.NoError(b, tree.WriteFile(writer.Path, file))
		}
		_, err := cluster.Executors[1].Client.Commit(b.Context(), writer.Path, client.CommitOptions{})
		require.NoError(b, err)
		time.Sleep(100 * time.Millisecond)
	}
	samples := map[string][]time.Duration{}
	rebase := func(label string, mount client.Mount) {
		frozenBefore, start := readFrozenSeconds(group), time.Now()
		_, err := executor.Client.Rebase(b.Context(), mount.Path, client.RebaseOptions{Live: true})
		samples[label] = append(samples[label], time.Since(start))
		samples[label+", frozen"] = append(samples[label+", frozen"], time.Duration((readFrozenSeconds(group)-frozenBefore)*float64(time.Second)))
		require.NoError(b, err)
		time.Sleep(50 * time.Millisecond)
	}
	for b.Loop() {
		commitFiles()
		start := time.Now()
		mount := cluster.Mount(executor, "ws", client.MountOptions{Cgroup: group.Path})
		samples["mount"] = append(samples["mount"], time.Since(start))
		runShell(b, mount.Path, "echo unsaved >own")
		rebase("long-lived mount", longLived)
		commitFiles()
		rebase("first live rebase", mount)
		rebase("long-lived mount", longLived)
		require.NoError(b, executor.Client.Unmount(b.Context(), mount.Path, client.UnmountOptions{Discard: true}))

		for _, arguments := range [][]string{{"mount", "ws", mount.Path, "--cgroup", group.Path}, {"rebase", mount.Path, "--live"}} {
			commitFiles()
			start, label := time.Now(), "command line, "+arguments[0]
			_, exitCode := cluster.RunCLI(executor, arguments...)
			samples[label] = append(samples[label], time.Since(start))
			require.Zero(b, exitCode)
		}
		require.NoError(b, executor.Client.Unmount(b.Context(), mount.Path, client.UnmountOptions{}))
		rebase("long-lived mount, 40 files", longLived)
	}
	for _, label := range slices.Sorted(maps.Keys(samples)) {
		fmt.Printf("%s: %s\n", label, describeDurations(samples[label]))
	}
}
