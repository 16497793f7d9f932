package fault

import (
	"context"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/internal/dev/bench/tree"
	"github.com/quillfern/snapws/test/testcluster"
)

// Each fault leaves a majority that the executor reaches, and lasts until runs have been saved under it.
func TestRunsAreSavedDuringPartialFailures(t *testing.T) {
	for name, inject := range map[string]func(n *network, leader, executor, all []*node) (heal func()){
		"executor cannot reach the leader":    func(n *network, leader, executor, _ []*node) func() { return n.partition(executor, leader) },
		"executor cannot send to the leader":  func(n *network, leader, executor, _ []*node) func() { return n.blockLinks(executor, leader) },
		"executor cannot hear the leader":     func(n *network, leader, executor, _ []*node) func() { return n.blockLinks(leader, executor) },
		"executor's link drops large packets": func(n *network, leader, executor, _ []*node) func() { return n.dropLargePackets(executor, leader) },
		"leader drops large packets":          func(n *network, leader, _, all []*node) func() { return n.dropLargePackets(leader, all) },
		"leader sends no large packets":       func(n *network, leader, _, all []*node) func() { return n.blockLargePackets(leader, all) },
		"leader receives no large packets":    func(n *network, leader, _, all []*node) func() { return n.blockLargePackets(all, leader) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := testcluster.Init(t, testcluster.Config{ExecutorCount: 1})
			proxies, executor := newNetwork(t, cluster), cluster.Executors[0]
			cluster.StartAll()
			cluster.Create("workspace", "")
			mount := cluster.Mount(executor, "workspace", client.MountOptions{})
			require.NoError(t, tree.Generate(filepath.Join(mount.Path, "inline"), tree.NewSpec(1, 3, 10_000)))
			defer inject(proxies, []*node{cluster.WaitForLeader()}, cluster.Executors, cluster.ListNodes())()
			start := time.Now()
			commit := func(expected uint64) {
				ctx, cancel := context.WithTimeout(t.Context(), testcluster.WaitTimeout/4)
				defer cancel()
				result, err := executor.Client.Commit(ctx, mount.Path, client.CommitOptions{})
				require.NoError(t, err)
				require.Equal(t, expected, result.Generation)
				t.Logf("generation %d after %.1f s", expected, time.Since(start).Seconds())
			}
			commit(2)
			require.NoError(t, tree.Generate(filepath.Join(mount.Path, "packed"), tree.NewSpec(2, 3, 3_000_000)))
			commit(3)

			expected, err := tree.Scan(mount.Path)
			require.NoError(t, err)
			executor.Wipe()
			executor.Restart()
			actual, err := tree.Scan(cluster.Mount(executor, "workspace", client.MountOptions{}).Path)
			require.NoError(t, err)
			require.NoError(t, tree.CompareListings(expected, actual))
			mounts, err := executor.Client.ListOpenMounts(t.Context())
			require.NoError(t, err)
			for _, open := range mounts {
				require.Equal(t, executor.Name, open.Executor, "a relayed call keeps its sender")
			}
		})
	}
}

func TestPromisesHoldWhileExecutorsCannotReachTheLeader(t *testing.T) {
	t.Parallel()
	s := startSuite(t, suiteConfig{seed: *seed, workersPerExecutor: 2})
	s.waitForRecovery()
	for range 2 {
		heal := s.blockExecutorLinks()
		s.logEvent("executor-partition %s", joinNames(s.targets))
		s.waitForCommits()
		healReplies := s.dropReplies()
		s.waitForCommits()
		healReplies()
		heal()
	}
	require.NoError(t, s.checkHistory())
}
