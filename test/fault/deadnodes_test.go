package fault

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/testcluster"
)

// slowLinkRate is 2 Mbit/s in each direction.
const slowLinkRate = 500_000

// slowFaults can overlap with others.
var slowFaults = []fault{
	{"throttle-leader", func(s *suite) func() { return throttleNodes(s.claimLeader()) }},
	{"slow-leader-link", func(s *suite) func() {
		s.targets = s.findLeader()
		return s.network.limitRate(s.targets[0], slowLinkRate)
	}},
	{"delay-links", func(s *suite) func() { return s.network.delayLinks(40 * time.Millisecond) }},
}

// deadNodeFaults each need a healthy cluster of five, and check what must hold before they heal.
var deadNodeFaults = []fault{
	{"zone-restart-beside-a-dead-node", (*suite).restartZoneBesideDeadNode},
	{"restart-beside-two-dead-nodes", (*suite).restartBesideTwoDeadNodes},
	{"power-loss-without-one-node", (*suite).cutPowerWithoutOneNode},
}

// throttleNodes lets nodes run for 5 ms in every 100, like a CPU quota. It needs no privilege.
func throttleNodes(nodes []*node) (heal func()) {
	if len(nodes) == 0 {
		return nil
	}
	ctx, cancel := context.WithCancel(context.Background())
	var throttles sync.WaitGroup
	for _, n := range nodes {
		throttles.Go(func() {
			for ctx.Err() == nil && n.Signal(syscall.SIGSTOP) == nil {
				time.Sleep(95 * time.Millisecond)
				_ = n.Signal(syscall.SIGCONT) // The suite reports a node that has exited.
				time.Sleep(5 * time.Millisecond)
			}
		})
	}
	return func() { cancel(); throttles.Wait() }
}

func waitForDemotion(t testing.TB, cluster *testcluster.Cluster, dead *node) {
	testcluster.WaitUntil(t, dead.Name+" is demoted", func() bool {
		status, err := cluster.Executors[0].Client.GetClusterStatus(t.Context())
		return err == nil && status.Nodes[slices.Index(cluster.Storage, dead)].Membership == "demoted"
	})
}

// saveStorageDisk restarts n to copy its disk.
func (s *suite) saveStorageDisk(n *node) {
	n.Kill()
	n.SaveDisk(getBackupPath(n))
	n.Start()
	s.waitForRecovery()
}

// The zone returns with one old and one empty log. Its packs stay, because a third node is dead.
func (s *suite) restartZoneBesideDeadNode() func() {
	dead, zone := s.cluster.Storage[2], []*node{s.cluster.Storage[0], s.cluster.Storage[3]}
	s.saveStorageDisk(zone[0])
	dead.Kill()
	waitForDemotion(s.t, s.cluster, dead)
	s.waitForCommits()
	s.killTogether(zone)
	s.replaceLog(zone[0], true)
	s.replaceLog(zone[1], false)
	forEach(zone, (*node).Start)()
	s.waitForCommits()
	return dead.Start
}

// replaceLog gives a stopped node the Raft databases of its backup, or none.
func (s *suite) replaceLog(n *node, isOld bool) {
	require.NoError(s.t, os.RemoveAll(filepath.Join(n.DataDirectory, "raft")))
	if isOld {
		testcluster.RunTool(s.t, "cp", "-a", filepath.Join(getBackupPath(n), "raft"), n.DataDirectory)
		// Only the test's own copy is synced. A later power loss can still drop the packs that the node has not synced.
		testcluster.RunTool(s.t, "find", filepath.Join(n.DataDirectory, "raft"), "-exec", "sync", n.DataDirectory, "{}", "+")
	}
}

func (s *suite) restartBesideTwoDeadNodes() func() {
	dead, restarted := s.cluster.Storage[3:], s.cluster.Storage[0]
	s.killTogether(dead)
	s.waitForCommits()
	_, err := s.cluster.Executors[0].Client.CheckStop(s.t.Context(), restarted.Name)
	require.ErrorIs(s.t, err, client.ErrUnavailable)
	restarted.Stop()
	restarted.Start()
	return forEach(dead, (*node).Start)
}

func (s *suite) cutPowerWithoutOneNode() func() {
	nodes, stale, dead := s.cluster.Storage, s.cluster.Storage[1], s.cluster.Storage[4]
	s.saveStorageDisk(stale)
	s.killTogether(nodes)
	for _, n := range nodes {
		if d := s.disks[n]; d != nil {
			d.cutPower()
			d.restorePower()
		}
		n.SetFlag("--max-stale-disks", "1")
	}
	s.replaceDisk(stale, true)
	forEach(nodes[:4], (*node).Start)()
	s.waitForCommits()
	return dead.Start
}

func TestPromisesHoldBesideSlowAndDeadNodes(t *testing.T) {
	t.Parallel()
	s := startSuite(t, suiteConfig{seed: *seed, workersPerExecutor: 2})
	s.waitForRecovery()
	for _, kind := range slices.Concat(slowFaults, deadNodeFaults) {
		s.logEvent("%s", kind.name)
		s.claimed = nil
		heal := kind.inject(s)
		s.faultCounts[kind.name]++
		time.Sleep(3 * time.Second)
		heal()
		s.waitForRecovery()
	}
	require.NoError(t, s.checkHistory())
	s.checkStorage()
}
