package writeback

import (
	"flag"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/internal/dev/bench/tree"
	"github.com/quillfern/snapws/test/testcluster"
)

var (
	limitsLinks  = flag.Bool("limit-links", false, "limit the traffic to each storage node to 80 MB/s; needs `unshare --net`")
	appendedSize = flag.Int64("appended-size", 200e6, "size of the file in BenchmarkLargeCommit/append")
)

// commitTimer times steps on five storage nodes. It reports each step's median time and the executor's mean processor time.
type commitTimer struct {
	b          *testing.B
	cluster    *testcluster.Cluster
	executor   *testcluster.Node
	durations  map[string][]time.Duration
	cpuSeconds map[string]float64
}

func startCommitTimer(b *testing.B, backend string) *commitTimer {
	if *limitsLinks {
		interfaces, err := net.Interfaces()
		require.NoError(b, err)
		isExternal := func(i net.Interface) bool { return i.Flags&net.FlagUp != 0 && i.Name != "lo" }
		require.False(b, slices.ContainsFunc(interfaces, isExternal), "-limit-links needs its own network namespace")
		testcluster.RunTool(b, "ip", "link", "set", "lo", "up")
	}
	cluster := testcluster.Start(b, testcluster.Config{StorageCount: 5, Backend: backend})
	if *limitsLinks {
		runTC := func(format string, arguments ...any) {
			testcluster.RunTool(b, "tc", strings.Fields(fmt.Sprintf(format, arguments...))...)
		}
		runTC("qdisc add dev lo root handle 1: htb")
		b.Cleanup(func() { runTC("qdisc del dev lo root") })
		for index, node := range cluster.Storage {
			_, port, _ := net.SplitHostPort(node.Address)
			runTC("class add dev lo parent 1: classid 1:%d htb rate 80mbps burst 128k cburst 128k quantum 65536", index+1)
			runTC("filter add dev lo parent 1: protocol ip u32 match ip dport %s 0xffff flowid 1:%d", port, index+1)
		}
	}
	return &commitTimer{b: b, cluster: cluster, executor: cluster.Executors[0], durations: map[string][]time.Duration{}, cpuSeconds: map[string]float64{}}
}

func (c *commitTimer) measureStep(step string, run func()) {
	cpuSeconds, start := c.executor.ReadMetric("process_cpu_seconds_total"), time.Now()
	run()
	c.durations[step] = append(c.durations[step], time.Since(start))
	c.cpuSeconds[step] += c.executor.ReadMetric("process_cpu_seconds_total") - cpuSeconds
	samples := slices.Sorted(slices.Values(c.durations[step]))
	c.b.ReportMetric(samples[len(samples)/2].Seconds()*1000, step+"-ms")
	c.b.ReportMetric(c.cpuSeconds[step]*1000/float64(len(samples)), step+"-cpu-ms")
}

func (c *commitTimer) measureCommit(step, path string) {
	c.measureStep(step, func() {
		result, err := c.executor.Client.Commit(c.b.Context(), path, plain)
		require.NoError(c.b, err)
		require.True(c.b, result.Changed)
	})
}

func (c *commitTimer) measureSmallCommits(step, path string) {
	for index := range 30 {
		require.NoError(c.b, os.WriteFile(filepath.Join(path, step), fmt.Append(nil, index), 0o644))
		c.measureCommit(step, path)
	}
}

// importAndMount returns a complete mount of a workspace whose content fill writes.
func (c *commitTimer) importAndMount(fill func(directory string)) (path string) {
	source := c.cluster.NewDirectory()
	fill(source)
	syscall.Sync()
	c.measureStep("import", func() { c.cluster.Create("ws", source) })
	require.NoError(c.b, os.RemoveAll(source))
	_, err := c.executor.Client.Prefetch(c.b.Context(), "ws")
	require.NoError(c.b, err)
	syscall.Sync()
	c.measureStep("mount", func() { path = c.cluster.Mount(c.executor, "ws", client.MountOptions{}).Path })
	return path
}

// checkHead compares path with the head on the other executor.
func (c *commitTimer) checkHead(path string) {
	expected, err := tree.Scan(path)
	require.NoError(c.b, err)
	_, err = c.cluster.Executors[1].Client.Prefetch(c.b.Context(), "ws")
	require.NoError(c.b, err)
	actual, err := tree.Scan(c.cluster.Mount(c.cluster.Executors[1], "ws", client.MountOptions{}).Path)
	require.NoError(c.b, err)
	require.NoError(c.b, tree.CompareListings(expected, actual))
}

// BenchmarkLargeCommit times commits of many bytes or many paths. Run it with -benchtime 1x.
func BenchmarkLargeCommit(b *testing.B) {
	const idleTime = 2 * time.Second
	generateTree := func(b *testing.B, spec tree.Spec) func(string) {
		return func(directory string) { require.NoError(b, tree.Generate(filepath.Join(directory, "d"), spec)) }
	}
	b.Run("bytes", func(b *testing.B) {
		c := startCommitTimer(b, testcluster.Overlay)
		path := c.importAndMount(generateTree(b, tree.NewSpec(1, 20, 100e3)))
		c.measureSmallCommits("small", path)
		for index, megabytes := range []int64{1, 10, 50, 1, 10, 50, 1, 10, 50, 10, 50} {
			step := strconv.FormatInt(megabytes, 10) + "MB"
			file := tree.File{Path: step, Mode: 0o644, Modified: time.Now(), Content: tree.Content{Seed: uint64(index), Size: megabytes * 1e6}}
			require.NoError(b, os.RemoveAll(filepath.Join(path, step)))
			require.NoError(b, tree.WriteFile(path, file))
			if index >= 9 {
				time.Sleep(idleTime)
				step += "-closed"
			}
			c.measureCommit(step, path)
			time.Sleep(idleTime / 10)
		}
		c.checkHead(path)
	})
	for name, delay := range map[string]time.Duration{"install": 0, "install-idle": 3 * idleTime} {
		b.Run(name, func(b *testing.B) {
			c := startCommitTimer(b, testcluster.Overlay)
			path := c.importAndMount(generateTree(b, tree.NewSpec(1, 20, 100e3)))
			generateTree(b, tree.NewSpec(2, 50_000, 200e6))(filepath.Join(path, "new"))
			time.Sleep(delay)
			c.measureCommit("install", path)
			time.Sleep(idleTime)
			c.measureSmallCommits("later", path)
			c.checkHead(path)
		})
	}
	b.Run("sqlite", func(b *testing.B) {
		c := startCommitTimer(b, testcluster.Overlay)
		path := c.importAndMount(func(directory string) {
			testcluster.RunTool(b, "sqlite3", directory+"/db",
				"create table t(id integer primary key, value); insert into t select value, randomblob(950) from generate_series(1, 200000)")
		})
		for index, step := range []string{"first", "later", "later", "later"} {
			c.measureStep(step+"-update", func() {
				testcluster.RunTool(b, "sqlite3", path+"/db", fmt.Sprint("update t set value = 1 where id = ", 1+index*40_000))
			})
			c.measureCommit(step+"-commit", path)
		}
		c.checkHead(path)
	})
	b.Run("append", func(b *testing.B) {
		c := startCommitTimer(b, testcluster.Overlay)
		path := c.importAndMount(func(directory string) {
			require.NoError(b, tree.WriteFile(directory, tree.File{
				Path: "log", Mode: 0o644, Modified: time.Now(), Content: tree.Content{Size: *appendedSize, IsText: true},
			}))
		})
		for _, step := range []string{"first", "later"} {
			c.measureStep(step+"-append", func() { testcluster.RunTool(b, "sh", "-c", `echo line >> "$0"`, path+"/log") })
			c.measureCommit(step+"-commit", path)
		}
		c.checkHead(path)
	})
	b.Run("rename", func(b *testing.B) {
		c := startCommitTimer(b, testcluster.Overlay)
		path := c.importAndMount(generateTree(b, tree.NewSpec(1, 80_000, 80e6)))
		require.NoError(b, os.Rename(path+"/d", path+"/renamed"))
		c.measureCommit("rename", path)
		c.checkHead(path)
	})
	b.Run("import", func(b *testing.B) {
		startCommitTimer(b, testcluster.Overlay).importAndMount(generateTree(b, tree.Large(1)))
	})
	b.Run("copy", func(b *testing.B) {
		c := startCommitTimer(b, testcluster.Copy)
		path := c.importAndMount(generateTree(b, tree.NewSpec(1, 20_000, 200e6)))
		c.measureSmallCommits("small", path)
		c.checkHead(path)
	})
}
