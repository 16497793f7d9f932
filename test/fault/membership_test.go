package fault

import (
	"context"
	"flag"
	"fmt"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/internal/cluster/identity"
	"github.com/quillfern/snapws/test/testcluster"
)

var dataLossPattern = regexp.MustCompile(`storage-disk|damage-packs`)

var maxStorageCount = flag.Int("grow-to", 9, "number of storage nodes at the peak of the membership test")

// The cluster grows from 3 nodes to -grow-to and shrinks to 3, one node at a time. The founders leave first.
func TestPromisesHoldWhileTheClusterGrowsAndShrinks(t *testing.T) {
	t.Parallel()
	s := startSuite(t, suiteConfig{seed: *seed, workersPerExecutor: 1, storageCount: 3})
	s.waitForRecovery()
	for len(s.cluster.Storage) < *maxStorageCount {
		process, err := s.cluster.Dev.CreateJoiningNode()
		require.NoError(t, err)
		joiner := s.cluster.AddNode(process)
		s.network.addNode(joiner)
		s.prepareNode(joiner)
		joiner.Start()
		s.changeMembership("add")
	}
	for len(s.cluster.Storage) > 3 {
		leaver := s.cluster.Storage[0]
		// Faults still reach the leaving node. It is not ready once it is removed, so another node answers for it.
		leaver.MetricsURL = s.cluster.Storage[1].MetricsURL
		s.changeMembership("remove", leaver.Name)
		leaver.Wipe()
		s.cluster.Storage = s.cluster.Storage[1:]
		delete(s.lossyNodes, leaver)
	}
	require.NoError(t, s.checkHistory())
	s.checkStorage()
	status, err := s.cluster.Executors[0].Client.GetClusterStatus(t.Context())
	require.NoError(t, err)
	require.Len(t, status.Nodes, 3)
}

// changeMembership repeats a cluster command until it succeeds. Meanwhile it injects
// one round of faults, or, with -duration, rounds until the change is complete.
func (s *suite) changeMembership(arguments ...string) {
	s.logEvent("cluster %q", arguments)
	ctx, cancel := context.WithTimeout(s.t.Context(), 2*testcluster.WaitTimeout)
	defer cancel()
	arguments = append([]string{"cluster", "--identity-dir", s.cluster.Storage[len(s.cluster.Storage)-1].IdentityDirectory}, arguments...)
	var output []byte
	var err error
	go func() {
		defer cancel()
		for isRepeat := false; ctx.Err() == nil; isRepeat = true {
			command := exec.CommandContext(ctx, s.cluster.Binary, arguments...)
			output, err = command.CombinedOutput()
			if isRepeat && regexp.MustCompile("has no storage node").Match(output) {
				err = nil // An earlier attempt removed it.
			}
			if err == nil || !slices.Contains([]int{75, 76}, command.ProcessState.ExitCode()) {
				return
			}
		}
	}()

	// The promises allow a minority of the smaller of the two memberships to lose data.
	kinds := selectFaults(s.t, *faultPattern)
	for index, kind := range kinds {
		if dataLossPattern.MatchString(kind.name) {
			kinds[index].inject = func(s *suite) func() {
				if len(s.lossyNodes) >= (len(s.cluster.Storage)-2)/2 {
					return nil
				}
				return kind.inject(s)
			}
		}
	}
	minFaultCount := s.countFaults() + 1
	s.injectFaults(kinds, 800*time.Millisecond, func() bool { return s.countFaults() >= minFaultCount && (*duration == 0 || ctx.Err() != nil) })
	<-ctx.Done()
	require.ErrorIs(s.t, ctx.Err(), context.Canceled, "the change did not complete")
	require.NoError(s.t, err, "%s", output)
	s.waitForRecovery()
}

// A killed node's state goes back to its last flush, which here has only the founders.
func TestClientsKeepTheMembershipWhileNodesCatchUp(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Config{ExecutorCount: 1})
	executor, founder := cluster.Executors[0], cluster.Storage[0]
	for range 2 {
		process, err := cluster.Dev.CreateJoiningNode()
		require.NoError(t, err)
		joiner := cluster.AddNode(process)
		joiner.Start()
		testcluster.RunTool(t, cluster.Binary, "cluster", "--identity-dir", joiner.IdentityDirectory, "add")
	}
	// The executor learns of a change from its own commands, long before its periodic refresh.
	testcluster.WaitUntil(t, "the executor has saved the membership", func() bool {
		cluster.Create(fmt.Sprint("ws", filepath.Base(cluster.NewPath())), "")
		membership, err := identity.ReadMembership(executor.IdentityDirectory)
		return err == nil && len(membership.GetMembers()) == 5
	})
	for _, n := range cluster.ListNodes() {
		n.Kill()
	}
	founder.Start()
	executor.Restart()
	var status client.ClusterStatus
	testcluster.WaitUntil(t, "the founder answers", func() bool {
		var err error
		status, err = executor.Client.GetClusterStatus(t.Context())
		return err == nil && status.Nodes[0].State == client.StateRecovering
	})
	require.Len(t, status.Nodes, 5)
}
