//go:build integration

package membership

import (
	"context"
	"encoding/json"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/testcluster"
)

// waitForStatus returns the first status for which isExpected holds.
func (f *fixture) waitForStatus(description string, isExpected func(client.ClusterStatus) bool) (status client.ClusterStatus) {
	f.t.Helper()
	testcluster.WaitUntil(f.t, description, func() bool {
		output, exitCode := f.RunCLI(f.Executors[0], "cluster", "status", "--json")
		status = client.ClusterStatus{}
		return exitCode == 0 && json.Unmarshal([]byte(output), &status) == nil && isExpected(status)
	})
	return status
}

func (f *fixture) waitForMembership(n *node, expected string) {
	f.t.Helper()
	f.waitForStatus(n.Name+" is "+expected, func(status client.ClusterStatus) bool {
		return status.Nodes[slices.Index(f.Storage, n)].Membership == expected
	})
}

// waitForCheckStop waits until check-stop has the expected result. An election or a repair of packs can delay that.
func (f *fixture) waitForCheckStop(expectedExitCode int, expectedOutput string, arguments ...string) {
	f.t.Helper()
	testcluster.WaitUntil(f.t, "check-stop prints "+expectedOutput, func() bool {
		output, exitCode := f.RunCLI(f.Executors[0], append([]string{"cluster", "check-stop", "--json"}, arguments...)...)
		require.True(f.t, exitCode == expectedExitCode || exitCode == 75, "exit code %d: %s", exitCode, output)
		return exitCode == expectedExitCode && strings.Contains(output, expectedOutput)
	})
}

// waitForService requires that storage accepts a command, and still has the workspace "saved".
func (f *fixture) waitForService() {
	f.t.Helper()
	testcluster.WaitUntil(f.t, "storage accepts a command", func() bool {
		_, err := f.Executors[0].Client.Create(f.t.Context(), "ws"+filepath.Base(f.NewPath()), client.CreateOptions{})
		return err == nil
	})
	f.Mount(f.Executors[0], "saved", client.MountOptions{})
}

func restartTogether(nodes ...*node) {
	for _, n := range nodes {
		n.Kill()
	}
	for _, n := range nodes {
		n.Start()
	}
}

func TestRestartsBesideDeadNodes(t *testing.T) {
	f := startFixture(t, testcluster.Config{StorageCount: 5, ExecutorCount: 1, StorageFlags: []string{"--down-timeout=2s"}})
	nodes := f.Storage
	f.Create("saved", "")
	f.waitForCheckStop(0, `"remaining"`, "storage-0", "storage-3")
	f.waitForCheckStop(0, `"remaining"`, "storage-0", "--identity-dir", nodes[1].IdentityDirectory)
	f.waitForCheckStop(1, "not_found", "storage-9")

	nodes[2].Kill()
	f.waitForMembership(nodes[2], "demoted")
	f.waitForCheckStop(75, "storage-2 is unreachable. Service would stop until the restart ends", "storage-0", "storage-3")
	restartTogether(nodes[0], nodes[3])
	f.waitForService()

	nodes[4].Kill()
	f.waitForCheckStop(75, "would also wait for storage-4", "storage-1")
	restartTogether(nodes[1])
	f.waitForStatus("the status names storage-4", func(status client.ClusterStatus) bool {
		return strings.Contains(status.Problem, "no response from storage-4.")
	})
	nodes[4].Start()
	f.waitForService()

	nodes[2].Wipe()
	nodes[2].Restart()
	f.waitForMembership(nodes[2], "voter")
	f.waitForCheckStop(0, "storage-2", "storage-0", "storage-3")
	nodes[0].Kill()
	nodes[3].Kill()
	f.waitForService()
}

func TestOutageNamesTheAwaitedNodeAndEndsWithMaxStaleDisks(t *testing.T) {
	f := startFixture(t, testcluster.Config{StorageCount: 5, ExecutorCount: 1})
	survivors, executor := f.Storage[:4], f.Executors[0]
	f.Create("saved", "")
	f.Storage[4].Kill()
	restartTogether(survivors[0], survivors[3])
	const cause = "no response from storage-4. Start that node"
	status := f.waitForStatus("the nodes that kept running wait", func(status client.ClusterStatus) bool {
		return strings.Contains(status.Problem, cause) && status.Nodes[1].State == client.StateWaiting && status.Nodes[2].State == client.StateWaiting
	})
	require.Contains(t, status.Problem, "--max-stale-disks 1")
	require.Contains(t, status.Problem, "declare-lost storage-4")
	testcluster.WaitUntil(t, "a mount's error names storage-4", func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		defer cancel()
		_, err := executor.Client.Mount(ctx, "saved", f.NewPath(), client.MountOptions{})
		require.Error(t, err)
		return strings.Contains(err.Error(), cause)
	})
	for _, n := range survivors {
		testcluster.WaitUntil(t, n.Name+" reports storage-4", func() bool {
			return n.ReadMetric("snapws_consensus_is_awaited", "member=storage-4") == 1
		})
	}

	for _, n := range survivors {
		n.SetFlag("--max-stale-disks", "1")
	}
	restartTogether(survivors...)
	f.waitForService()
	f.waitForStatus("the problem is gone", func(status client.ClusterStatus) bool { return status.Leader != "" && status.Problem == "" })
}

func TestCheckStopDoesNotCountAHungLog(t *testing.T) {
	f := startFixture(t, testcluster.Config{StorageCount: 3, ExecutorCount: 1})
	f.waitForCheckStop(0, `"remaining"`, "storage-0")
	blocked := f.Storage[1].BlockAt("consensus.write-log")
	testcluster.WaitUntil(t, "the write is overdue", func() bool {
		output, exitCode := f.RunCLI(f.Executors[0], "cluster", "check-stop", "storage-0", "--json")
		return exitCode == 75 && (strings.Contains(output, "storage-1 has a hung disk") || strings.Contains(output, "storage-1 is recovering"))
	})
	blocked.Disable()
	f.waitForCheckStop(0, `"remaining"`, "storage-0")
}

func TestOverrideNeedsTheDemotedVoterToBeNamed(t *testing.T) {
	f := startFixture(t, testcluster.Config{StorageCount: 5, ExecutorCount: 1, StorageFlags: []string{"--down-timeout=2s"}})
	f.Create("saved", "")
	f.Storage[4].Kill()
	f.waitForMembership(f.Storage[4], "demoted")
	f.Storage[3].Kill()
	f.waitForService() // The three others have then stored the demotion.
	restartTogether(f.Storage[:3]...)
	f.waitForStatus("the advice names both", func(status client.ClusterStatus) bool {
		return strings.Contains(status.Problem, "declare-lost storage-3 storage-4")
	})
	arguments := []string{"cluster", "declare-lost", "--json", "--identity-dir", f.Storage[0].IdentityDirectory, "--accept-data-loss", "storage-3"}
	output, exitCode := f.RunCLI(f.Executors[0], arguments...)
	require.Equal(t, 1, exitCode)
	require.Contains(t, output, "demoted voter")
	_, exitCode = f.RunCLI(f.Executors[0], append(arguments, "storage-4")...)
	require.Zero(t, exitCode)
	f.Storage[0].Restart()
	f.waitForService()
}
