package fault

import (
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/test/testcluster"
)

// slowNodeBenchmark is a cluster of five under the traffic of BenchmarkFailover.
type slowNodeBenchmark struct {
	*testing.B
	cluster *testcluster.Cluster
	proxies *network
}

func runSlowNodeBenchmark(b *testing.B, name string, hasProxies bool, storageFlags []string, run func(*slowNodeBenchmark)) {
	b.Run(name, func(b *testing.B) {
		for b.Loop() {
			s := &slowNodeBenchmark{B: b, cluster: testcluster.Init(b, testcluster.Config{StorageCount: 5, ExecutorCount: 5, StorageFlags: storageFlags})}
			if hasProxies {
				s.proxies = newNetwork(b, s.cluster)
			}
			s.cluster.StartAll()
			run(s)
			b.ReportMetric(s.countLogRecords("handing over leadership"), "handovers")
			b.ReportMetric(s.countLogRecords("demoting an unresponsive voter"), "demotions")
		}
	})
}

func (s *slowNodeBenchmark) countLogRecords(message string) (count float64) {
	for _, n := range s.cluster.Storage {
		log, err := os.ReadFile(n.LogFile)
		require.NoError(s, err)
		count += float64(strings.Count(string(log), message))
	}
	return count
}

// measureHandover reports the time until a node logs the next election.
func (s *slowNodeBenchmark) measureHandover(inject func(leader *node) (heal func())) {
	measureFailover(s.B, s.cluster, func() {
		leader := s.cluster.WaitForLeader()
		electionCount, start := s.countLogRecords("leader elected"), time.Now()
		s.Cleanup(inject(leader))
		testcluster.WaitUntil(s, "a leader is elected", func() bool { return s.countLogRecords("leader elected") > electionCount })
		s.ReportMetric(float64(time.Since(start).Milliseconds()), "handover-ms")
	})
}

// BenchmarkSlowAndDeadNodes is BenchmarkFailover for the faults that no timeout of Raft detects. Use -benchtime=1x.
func BenchmarkSlowAndDeadNodes(b *testing.B) {
	demoteEarly := []string{"--down-timeout=5s"}
	runSlowNodeBenchmark(b, "leader-throttled", false, nil, func(s *slowNodeBenchmark) {
		s.measureHandover(func(leader *node) func() { return throttleNodes([]*node{leader}) })
	})
	runSlowNodeBenchmark(b, "leader-on-a-slow-link", true, nil, func(s *slowNodeBenchmark) {
		s.measureHandover(func(leader *node) func() { return s.proxies.limitRate(leader, slowLinkRate) })
	})
	runSlowNodeBenchmark(b, "all-throttled", false, demoteEarly, func(s *slowNodeBenchmark) {
		measureFailover(s.B, s.cluster, func() { time.AfterFunc(8*time.Second, throttleNodes(s.cluster.Storage)) })
	})
	runSlowNodeBenchmark(b, "all-links-delayed", true, demoteEarly, func(s *slowNodeBenchmark) {
		measureFailover(s.B, s.cluster, func() { s.proxies.delayLinks(40 * time.Millisecond) })
	})
	runSlowNodeBenchmark(b, "all-links-with-latency", true, demoteEarly, func(s *slowNodeBenchmark) {
		measureFailover(s.B, s.cluster, func() { s.proxies.latency.Store(int64(40 * time.Millisecond)) })
	})
	runSlowNodeBenchmark(b, "zone-restart-beside-a-dead-node", false, demoteEarly, func(s *slowNodeBenchmark) {
		nodes := s.cluster.Storage
		nodes[2].Kill()
		waitForDemotion(s, s.cluster, nodes[2])
		measureFailover(s.B, s.cluster, func() {
			forEach([]*node{nodes[0], nodes[3]}, (*node).Kill)()
			forEach([]*node{nodes[0], nodes[3]}, (*node).Start)()
		})
	})
	runSlowNodeBenchmark(b, "check-stop-beside-two-dead-nodes", false, demoteEarly, func(s *slowNodeBenchmark) {
		forEach(s.cluster.Storage[3:], (*node).Kill)()
		measureFailover(s.B, s.cluster, func() {
			start := time.Now()
			_, exitCode := s.cluster.RunCLI(s.cluster.Executors[0], "cluster", "check-stop", s.cluster.Storage[0].Name)
			require.Equal(s, 75, exitCode)
			s.ReportMetric(float64(time.Since(start).Milliseconds()), "check-ms")
		})
	})
	runSlowNodeBenchmark(b, "crash-of-all-and-four-return", false, []string{"--max-stale-disks=1"}, func(s *slowNodeBenchmark) {
		measureFailover(s.B, s.cluster, func() {
			forEach(s.cluster.Storage, (*node).Kill)()
			forEach(s.cluster.Storage[:4], (*node).Start)()
		})
	})
}
