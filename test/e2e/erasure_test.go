//go:build integration

package e2e

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/internal/dev/bench/tree"
	"github.com/quillfern/snapws/test/testcluster"
)

// listShardFiles returns the sizes of a node's pack files, by name.
func listShardFiles(node *testcluster.Node) map[string]int64 {
	sizes := map[string]int64{}
	entries, _ := os.ReadDir(filepath.Join(node.DataDirectory, "packs")) // A wiped node has none.
	for _, entry := range entries {
		if info, err := entry.Info(); err == nil {
			sizes[entry.Name()] = info.Size()
		}
	}
	return sizes
}

// measurePackBytes returns the size of all pack files, and of those with distinct names. Before re-encoding, that is the compressed size.
func measurePackBytes(nodes ...*testcluster.Node) (totalBytes, distinctBytes int64) {
	isCounted := map[string]bool{}
	for _, node := range nodes {
		for name, size := range listShardFiles(node) {
			if totalBytes += size; !isCounted[name] {
				isCounted[name], distinctBytes = true, distinctBytes+size
			}
		}
	}
	return totalBytes, distinctBytes
}

func collectAll(t testing.TB, cluster *testcluster.Cluster) {
	_, err := cluster.Executors[0].Client.Collect(t.Context(), "")
	require.NoError(t, err)
}

// requireStored mounts the workspace on the only executor with an empty cache, and compares it with reference.
func requireStored(t *testing.T, cluster *testcluster.Cluster, reference string) client.Mount {
	t.Helper()
	executor := cluster.Executors[0]
	executor.Wipe()
	executor.Restart()
	mount := cluster.Mount(executor, "ws", client.MountOptions{})
	require.NoError(t, tree.Compare(reference, mount.Path))
	return mount
}

func commitTree(t *testing.T, cluster *testcluster.Cluster, mount client.Mount, reference string, spec tree.Spec) {
	t.Helper()
	for _, directory := range []string{reference, mount.Path} {
		require.NoError(t, tree.Generate(filepath.Join(directory, fmt.Sprint("added-", spec.Seed)), spec))
	}
	require.True(t, commitMount(t, cluster.Executors[0], mount).Changed)
}

func requireVerified(t *testing.T, cluster *testcluster.Cluster) {
	t.Helper()
	problems, err := cluster.Executors[0].Client.Verify(t.Context(), "")
	require.NoError(t, err)
	require.Empty(t, problems)
}

func TestNineNodesSurviveTheLossOfFour(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Config{StorageCount: 9, ExecutorCount: 1})
	reference := generateTree(t, cluster, tree.NewSpec(1, 300, 10_000_000))
	cluster.Create("ws", reference)
	_, compressedBytes := measurePackBytes(cluster.Storage...)
	collectAll(t, cluster)
	sealedBytes, _ := measurePackBytes(cluster.Storage...)
	t.Logf("sealed data takes %.2f times its compressed size", float64(sealedBytes)/float64(compressedBytes))
	require.Less(t, sealedBytes, 2*compressedBytes)
	mount := requireStored(t, cluster, reference)

	// Each round erases the disks of four nodes, mounts and commits without them, and has them recover.
	loseNodes := func(nodes []*testcluster.Node, seed uint64) {
		for _, node := range nodes {
			node.Pause()
		}
		for _, node := range nodes {
			node.Wipe()
		}
		commitTree(t, cluster, requireStored(t, cluster, reference), reference, tree.NewSpec(seed, 10, 2_000_000))
		mount = requireStored(t, cluster, reference)
		cluster.StartAll()
		requireVerified(t, cluster)
	}

	t.Log("right after a commit, the four nodes with the most data")
	commitTree(t, cluster, mount, reference, tree.NewSpec(2, 20, 8_000_000))
	loseNodes(slices.SortedFunc(slices.Values(cluster.Storage), func(left, right *testcluster.Node) int {
		leftBytes, _ := measurePackBytes(left)
		rightBytes, _ := measurePackBytes(right)
		return int(rightBytes - leftBytes)
	})[:4], 3)

	t.Log("during re-encoding, the first node that receives a shard and three more")
	commitTree(t, cluster, mount, reference, tree.NewSpec(4, 20, 60_000_000))
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	before := map[*testcluster.Node]map[string]int64{}
	for _, node := range cluster.Storage {
		before[node] = listShardFiles(node)
	}
	go func() { _, _ = cluster.Executors[0].Client.Collect(ctx, "") }() // The kills make it fail.
	first := -1
	for deadline := time.Now().Add(testcluster.WaitTimeout); first < 0; {
		require.True(t, time.Now().Before(deadline), "re-encoding did not start")
		first = slices.IndexFunc(cluster.Storage, func(node *testcluster.Node) bool {
			for name := range listShardFiles(node) {
				if _, isOld := before[node][name]; !isOld && !strings.Contains(name, ".0") {
					return true
				}
			}
			return false
		})
	}
	loseNodes(slices.Concat(cluster.Storage, cluster.Storage)[first:first+4], 5)

	t.Log("after re-encoding, the leader and three more")
	collectAll(t, cluster)
	first = slices.Index(cluster.Storage, cluster.WaitForLeader())
	loseNodes(slices.Concat(cluster.Storage, cluster.Storage)[first:first+4], 6)
}

func TestDeadNodeIsReplaced(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Config{ExecutorCount: 1})
	executor, dead := cluster.Executors[0], cluster.Storage[0]
	reference := generateTree(t, cluster, tree.NewSpec(1, 100, 5_000_000))
	cluster.Create("ws", reference)
	collectAll(t, cluster)
	dead.Wipe()

	process, err := cluster.Dev.CreateJoiningNode()
	require.NoError(t, err)
	joiner := cluster.AddNode(process)
	joiner.Start()
	requireExit := func(expectedCode int, expectedOutput string, identityNode *testcluster.Node, arguments ...string) {
		t.Helper()
		output, exitCode := cluster.RunCLI(executor, append([]string{"cluster", "--json", "--identity-dir", identityNode.IdentityDirectory}, arguments...)...)
		require.Equal(t, expectedCode, exitCode, output)
		require.Contains(t, output, expectedOutput)
	}
	requireExit(1, "permission_denied", executor, "remove", dead.Name)
	requireExit(1, "not_found", joiner, "remove", "storage-9")
	requireExit(0, `["storage-1","storage-2"]`, joiner, "remove", dead.Name)
	requireExit(0, `["storage-1","storage-2","storage-3"]`, joiner, "add")
	joiner.WaitReady()
	requireVerified(t, cluster)

	cluster.Storage[1].Wipe()
	commitTree(t, cluster, requireStored(t, cluster, reference), reference, tree.NewSpec(2, 10, 2_000_000))
}

func TestResizingFailsNoRequest(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Config{StorageFlags: []string{"--seal-age=1ms"}})
	cluster.Create("ws", generateTree(t, cluster, tree.NewSpec(1, 50, 3_000_000)))

	// Each run commits a pack, and the other executor's next mount has to read it.
	var runCount atomic.Int64
	var isStopping atomic.Bool
	playRun := func(executor *client.Client, name string) error {
		mount, err := executor.Mount(t.Context(), "ws", cluster.NewPath(), client.MountOptions{})
		if err != nil {
			return err
		}
		err = tree.WriteFile(mount.Path, tree.File{
			Path: name, Mode: 0o644, Modified: time.Now(), Content: tree.Content{Seed: uint64(runCount.Add(1)), Size: 600_000},
		})
		if err == nil {
			_, err = executor.Commit(t.Context(), mount.Path, client.CommitOptions{})
		}
		return cmp.Or(err, executor.Unmount(t.Context(), mount.Path, client.UnmountOptions{}))
	}
	var workers sync.WaitGroup
	stopWorkers := func() {
		isStopping.Store(true)
		workers.Wait()
	}
	defer stopWorkers()
	for _, executor := range cluster.Executors {
		workers.Go(func() {
			for !isStopping.Load() && assert.NoError(t, playRun(executor.Client, executor.Name)) {
				time.Sleep(20 * time.Millisecond)
			}
		})
	}

	changeMembership := func(arguments ...string) {
		newest, startCount := cluster.Storage[len(cluster.Storage)-1], runCount.Load()
		output, exitCode := cluster.RunCLI(cluster.Executors[0], append([]string{"cluster", "--identity-dir", newest.IdentityDirectory}, arguments...)...)
		require.Zero(t, exitCode, output)
		testcluster.WaitUntil(t, "runs continue", func() bool { return t.Failed() || runCount.Load() > startCount+4 })
	}
	for range 2 {
		process, err := cluster.Dev.CreateJoiningNode()
		require.NoError(t, err)
		cluster.AddNode(process).Start()
		changeMembership("add")
	}
	for _, node := range cluster.Storage[:2] {
		changeMembership("remove", node.Name)
		node.Wipe()
	}
	stopWorkers()
	requireVerified(t, cluster)
}

// BenchmarkRedundancyPolicy compares erasure coding with replication. Each iteration is one cold mount of 50 MB in each
// state of the cluster, so run it with -benchtime 100x. The executor's cache is too small to keep a workspace until its next turn.
func BenchmarkRedundancyPolicy(b *testing.B) {
	const workspaceCount = 10
	for _, nodeCount := range []int{5, 9} {
		for _, keepReplicas := range []bool{true, false} {
			b.Run(fmt.Sprintf("nodes=%d/keep-replicas=%t", nodeCount, keepReplicas), func(b *testing.B) {
				cluster := testcluster.Start(b, testcluster.Config{
					StorageCount: nodeCount, ExecutorCount: 1,
					StorageFlags: []string{fmt.Sprint("--keep-replicas=", keepReplicas)}, ExecutorFlags: []string{"--cache-size=200MB"},
				})
				for index := range workspaceCount {
					directory := cluster.NewPath()
					require.NoError(b, tree.Generate(directory, tree.Small(uint64(index))))
					cluster.Create(fmt.Sprint(index), directory)
					require.NoError(b, os.RemoveAll(directory))
				}
				_, compressedBytes := measurePackBytes(cluster.Storage...)
				collectAll(b, cluster)
				storedBytes, _ := measurePackBytes(cluster.Storage...)

				executor, mountCount, metrics := cluster.Executors[0], 0, map[string]float64{"disk-x": float64(storedBytes) / float64(compressedBytes)}
				mountCold := func() time.Duration {
					start := time.Now()
					mount := cluster.Mount(executor, fmt.Sprint(mountCount%workspaceCount), client.MountOptions{})
					latency := time.Since(start)
					require.NoError(b, executor.Client.Unmount(b.Context(), mount.Path, client.UnmountOptions{}))
					mountCount++
					return latency
				}
				var latencies []time.Duration
				reportLatencies := func(state string) {
					slices.Sort(latencies)
					metrics[state+"-p50-ms"], metrics[state+"-p99-ms"] = latencies[len(latencies)/2].Seconds()*1e3, latencies[(len(latencies)-1)*99/100].Seconds()*1e3
				}
				for b.Loop() {
					latencies = append(latencies, mountCold())
				}
				reportLatencies("cold")
				mountedBytes := float64(compressedBytes) / workspaceCount * float64(len(latencies))
				for _, node := range cluster.Storage {
					metrics["cross-zone-x"] += node.ReadMetric("snapws_pack_sent_bytes_total", "role=executor", "zone=other") / mountedBytes
				}
				metrics["cold-fetched-x"] = executor.ReadMetric("snapws_fetch_bytes_total") / mountedBytes

				// The victim is a follower in the executor's zone.
				leader := cluster.WaitForLeader()
				victim := cluster.Storage[slices.IndexFunc(cluster.Storage, func(node *testcluster.Node) bool { return node != leader && node.Zone == executor.Zone })]
				measureDegraded := func(state string) {
					before := executor.ReadMetric("snapws_fetch_bytes_total")
					for index := range latencies {
						latencies[index] = mountCold()
					}
					reportLatencies(state)
					metrics[state+"-fetched-x"] = (executor.ReadMetric("snapws_fetch_bytes_total") - before) / mountedBytes
				}
				victim.Pause()
				measureDegraded("paused")
				victim.Wipe()
				measureDegraded("dead")
				start := time.Now()
				victim.Restart()
				metrics["repair-s"] = time.Since(start).Seconds()
				metrics["repair-read-MB"] = victim.ReadMetric("snapws_fetch_bytes_total") / 1e6
				metrics["repair-written-MB"] = victim.ReadMetric("snapws_pack_written_bytes_total") / 1e6
				for unit, value := range metrics {
					b.ReportMetric(value, unit)
				}
			})
		}
	}
}
