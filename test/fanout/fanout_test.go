//go:build integration

// Package fanout tests peer sharing and the cache's bounds on real processes.
package fanout

import (
	"context"
	"errors"
	"flag"
	"path/filepath"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/internal/cluster/identity"
	"github.com/quillfern/snapws/internal/cluster/packclient"
	"github.com/quillfern/snapws/internal/dev/bench/tree"
	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/test/testcluster"
)

var (
	executorCount  = flag.Int("executors", 12, "number of executors that mount at once")
	workspaceBytes = flag.Int64("bytes", 20_000_000, "size of the workspace")
	checksTargets  = flag.Bool("targets", false, "use the default timeouts, and count against the traffic targets the hedges that an overloaded machine causes")
)

const (
	storageCount = 5
	// A fresh pack has one replica more than the failures that storageCount nodes tolerate.
	replicaCount  = storageCount/2 + 1
	maxHedgeBytes = 1 << 20
	// compressingFlag sets a cap that no transfer reaches. It makes holders compress as on a slow link, so that every copy has the compressed size.
	compressingFlag = "--peer-upload-rate=100000000000"
)

// fanOut is one workspace that was imported by an executor that has since stopped.
type fanOut struct {
	*testing.T
	cluster   *testcluster.Cluster
	executors []*testcluster.Node
	expected  tree.Listing
	// compressedBytes is the size of one replica of the workspace's packs.
	compressedBytes float64
	paths           []string
	durations       []time.Duration
}

func startFanOut(t *testing.T, executorFlags ...string) *fanOut {
	cluster := testcluster.Start(t, testcluster.Config{StorageCount: storageCount, ExecutorCount: *executorCount + 1, ExecutorFlags: executorFlags})
	source := cluster.NewPath()
	require.NoError(t, tree.Generate(source, tree.NewSpec(1, int(*workspaceBytes/25_000), *workspaceBytes)))
	expected, err := tree.Scan(source)
	require.NoError(t, err)
	cluster.Create("ws", source)
	cluster.Executors[0].Stop()
	return &fanOut{
		T: t, cluster: cluster, executors: cluster.Executors[1:], expected: expected,
		compressedBytes: sumMetric(cluster.Storage, "snapws_pack_written_bytes_total") / replicaCount,
		paths:           make([]string, *executorCount), durations: make([]time.Duration, *executorCount),
	}
}

func sumMetric(nodes []*testcluster.Node, name string, labels ...string) (total float64) {
	for _, node := range nodes {
		total += node.ReadMetric(name, labels...)
	}
	return total
}

// startMounts mounts on every executor. The result waits for those that are not victims, and checks their content.
func (f *fanOut) startMounts() (finish func(victims ...*testcluster.Node)) {
	ctx, cancel := context.WithTimeout(f.Context(), testcluster.WaitTimeout)
	f.Cleanup(cancel)
	start, mounts := time.Now(), make([]errgroup.Group, len(f.executors))
	for index, executor := range f.executors {
		f.paths[index] = f.cluster.NewPath()
		mounts[index].Go(func() error {
			_, err := executor.Client.Mount(ctx, "ws", f.paths[index], client.MountOptions{Complete: true})
			f.durations[index] = time.Since(start)
			return err
		})
	}
	return func(victims ...*testcluster.Node) {
		var slowest time.Duration
		for index, executor := range f.executors {
			if !slices.Contains(victims, executor) {
				require.NoError(f, mounts[index].Wait(), executor.Name)
				slowest = max(slowest, f.durations[index])
			}
		}
		f.Logf("slowest mount: %v", slowest.Round(time.Millisecond))
		var checks errgroup.Group
		checks.SetLimit(4)
		for index, executor := range f.executors {
			if !slices.Contains(victims, executor) {
				checks.Go(func() error {
					actual, err := tree.Scan(f.paths[index])
					if err != nil {
						return err
					}
					return tree.CompareListings(f.expected, actual)
				})
			}
		}
		require.NoError(f, checks.Wait())
	}
}

// measureTraffic returns what storage sent and the most that one executor received, manifests included, in compressed sizes.
func (f *fanOut) measureTraffic() (sent, maxReceived float64) {
	sent = sumMetric(f.cluster.Storage, "snapws_pack_sent_bytes_total", "role=executor") + sumMetric(f.executors,
		"snapws_fetch_manifest_bytes_total", "source=storage")
	for _, executor := range f.executors {
		maxReceived = max(maxReceived, executor.ReadMetric("snapws_fetch_bytes_total")+executor.ReadMetric("snapws_fetch_manifest_bytes_total"))
	}
	sent, maxReceived = sent/f.compressedBytes, maxReceived/f.compressedBytes
	f.Logf("%d executors, %.1f MB compressed: storage sent %.3fx, an executor received at most %.3fx", len(f.executors), f.compressedBytes/1e6, sent, maxReceived)
	return sent, maxReceived
}

func TestStorageSendsOneCopyPerZone(t *testing.T) {
	flags := []string{compressingFlag}
	if !*checksTargets {
		flags = append(flags, "--peer-timeout=1m")
	}
	f := startFanOut(t, flags...)
	f.startMounts()()
	sent, maxReceived := f.measureTraffic()
	require.Greater(t, sent, 2.9)
	var hedged float64
	if !*checksTargets {
		hedged = sumMetric(f.executors, "snapws_pack_hedges_total") * maxHedgeBytes / f.compressedBytes
	}
	require.LessOrEqual(t, sent, 3.3+hedged)
	require.LessOrEqual(t, maxReceived, 1.1+hedged)
	var zones []string
	for _, executor := range f.executors {
		require.Less(t, executor.ReadMetric("snapws_fetch_bytes_total", "source=peer"), 1.1*f.compressedBytes)
		if executor.ReadMetric("snapws_fetch_bytes_total", "source=storage") > 0 {
			zones = append(zones, executor.Zone)
		}
	}
	require.ElementsMatch(t, []string{"a", "b", "c"}, zones, "the zones of the executors that read from storage")

	testcluster.WaitUntil(t, "locate lists every executor as complete", func() bool {
		locations, err := f.executors[0].Client.Locate(t.Context(), "ws")
		require.NoError(t, err)
		return len(locations) == len(f.executors) && locations[len(locations)-1].Complete
	})
}

// Each mount asks storage for the locations of its chunks and probes one, and leaves the rest to the zone's first download.
func TestBackgroundDownloadsTakeOneCopyPerZone(t *testing.T) {
	f := startFanOut(t, compressingFlag, "--peer-timeout=1m")
	var mounts errgroup.Group
	for _, executor := range f.executors {
		path := f.cluster.NewPath()
		mounts.Go(func() error {
			_, err := executor.Client.Mount(t.Context(), "ws", path, client.MountOptions{Lazy: true})
			return err
		})
	}
	require.NoError(t, mounts.Wait())
	testcluster.WaitUntil(t, "every executor is complete", func() bool {
		locations, err := f.executors[0].Client.Locate(t.Context(), "ws")
		require.NoError(t, err)
		return len(locations) == len(f.executors) && locations[len(locations)-1].Complete
	})
	sent, maxReceived := f.measureTraffic()
	hedged := sumMetric(f.executors, "snapws_pack_hedges_total") * maxHedgeBytes / f.compressedBytes
	require.LessOrEqual(t, sent, 3.3+hedged)
	require.LessOrEqual(t, maxReceived, 1.1+hedged)
}

func TestHolderSendsTheContentOnce(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Config{StorageCount: 1, ExecutorCount: 4, ExecutorFlags: []string{"--peer-timeout=1m"}})
	holder, reader, source := cluster.Executors[0], cluster.Executors[3], cluster.NewPath()
	require.NoError(t, tree.Generate(source, tree.NewSpec(1, 400, 10_000_000)))
	expected, err := tree.Scan(source)
	require.NoError(t, err)
	cluster.Create("ws", source)
	_, err = holder.Client.Mount(t.Context(), "ws", cluster.NewPath(), client.MountOptions{Complete: true})
	require.NoError(t, err)
	testcluster.WaitUntil(t, "locate lists the holder as complete", func() bool {
		locations, err := reader.Client.Locate(t.Context(), "ws")
		require.NoError(t, err)
		return len(locations) == 1 && locations[0].Complete
	})
	path := cluster.NewPath()
	_, err = reader.Client.Mount(t.Context(), "ws", path, client.MountOptions{Complete: true})
	require.NoError(t, err)
	actual, err := tree.Scan(path)
	require.NoError(t, err)
	require.NoError(t, tree.CompareListings(expected, actual))
	require.Less(t, reader.ReadMetric("snapws_fetch_bytes_total", "source=peer"), 1.1*10_000_000)
}

func TestWithoutPeerSharingStorageSendsEveryCopy(t *testing.T) {
	f := startFanOut(t, "--no-peer-sharing")
	f.startMounts()()
	sent, _ := f.measureTraffic()
	require.Greater(t, sent, 0.95*float64(len(f.executors)))
	require.Zero(t, sumMetric(f.executors, "snapws_fetch_bytes_total", "source=peer"))
}

// findTracker needs an executor that has begun to cache the workspace.
func (f *fanOut) findTracker(executor *testcluster.Node) *testcluster.Node {
	paths, err := filepath.Glob(filepath.Join(executor.DataDirectory, "cache", "*", "manifests"))
	require.NoError(f, err)
	require.Len(f, paths, 1)
	workspaceID, err := id.Parse[id.Workspace](filepath.Base(filepath.Dir(paths[0])))
	require.NoError(f, err)
	membership, err := identity.ReadMembership(executor.IdentityDirectory)
	require.NoError(f, err)
	name := packclient.RankMembers(membership.GetMembers(), workspaceID.Bytes())[0].GetName()
	return f.cluster.Storage[slices.IndexFunc(f.cluster.Storage, func(node *testcluster.Node) bool { return node.Name == name })]
}

func TestFaultsDuringATransferCostTimeOnly(t *testing.T) {
	for name, inject := range map[string]func(*testcluster.Node){"killed": (*testcluster.Node).Kill, "paused": (*testcluster.Node).Pause} {
		t.Run(name, func(t *testing.T) {
			// The cap stretches the transfer over several seconds, so that the faults hit it midway.
			f := startFanOut(t, "--peer-upload-rate="+strconv.FormatInt(*workspaceBytes/8, 10))
			finish := f.startMounts()
			var victims []*testcluster.Node
			testcluster.WaitUntil(t, "a third of the executors are serving peers", func() bool {
				victims = slices.DeleteFunc(slices.Clone(f.executors), func(executor *testcluster.Node) bool {
					return executor.ReadMetric("snapws_peer_sent_bytes_total") < f.compressedBytes/20
				})
				return len(victims) >= len(f.executors)/3
			})
			victims = victims[:len(f.executors)/3]
			tracker := f.findTracker(victims[0])
			var injections errgroup.Group
			for _, node := range append(victims, tracker) {
				injections.Go(func() error { inject(node); return nil })
			}
			require.NoError(t, injections.Wait())
			finish(victims...)

			survivors := slices.DeleteFunc(slices.Clone(f.executors), func(node *testcluster.Node) bool { return slices.Contains(victims, node) })
			failureCount := sumMetric(survivors, "snapws_peer_failures_total")
			t.Logf("%.0f sources were abandoned; the survivors received %.2fx from storage",
				failureCount, sumMetric(survivors, "snapws_fetch_bytes_total", "source=storage")/f.compressedBytes)
			require.NotZero(t, failureCount, "the faults missed the transfer")
			for _, node := range append(victims, tracker) {
				node.Kill()
			}
		})
	}
}

func TestPeerThatSendsWrongBytesCostsTimeOnly(t *testing.T) {
	f := startFanOut(t)
	for _, executor := range f.executors[:3] {
		executor.HandleAt("peer.corrupt-frame", func(_ context.Context, frameIndex string) error {
			if frameIndex == "9" {
				return errors.New("injected")
			}
			return nil
		})
		_, err := executor.Client.Prefetch(t.Context(), "ws")
		require.NoError(t, err)
	}
	testcluster.WaitUntil(t, "the tracker lists the faulty peers", func() bool {
		locations, err := f.executors[3].Client.Locate(t.Context(), "ws")
		require.NoError(t, err)
		return len(locations) == 3 && locations[2].Complete
	})
	f.startMounts()()
	require.GreaterOrEqual(t, sumMetric(f.executors, "snapws_peer_failures_total", "reason=corrupt"), 3.0)
	f.measureTraffic()
}
