//go:build integration

// Package membership tests that the operator's membership procedures finish.
package membership

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/internal/cluster/identity"
	"github.com/quillfern/snapws/internal/dev/bench/tree"
	"github.com/quillfern/snapws/test/testcluster"
)

func TestMain(m *testing.M) { testcluster.RunInMountNamespace(m) }

type node = testcluster.Node

type fixture struct {
	*testcluster.Cluster
	t *testing.T
}

func startFixture(t *testing.T, config testcluster.Config) *fixture {
	t.Parallel()
	config.Backend = testcluster.Copy
	return &fixture{testcluster.Start(t, config), t}
}

// changeMembership repeats a cluster command while it is retryable.
func (f *fixture) changeMembership(administrator *node, arguments ...string) {
	f.t.Helper()
	ctx, cancel := context.WithTimeout(f.t.Context(), testcluster.WaitTimeout)
	defer cancel()
	testcluster.WaitUntil(f.t, fmt.Sprintf("cluster %q succeeds", arguments), func() bool {
		command := exec.CommandContext(ctx, f.Binary, append([]string{"cluster", "--identity-dir", administrator.IdentityDirectory}, arguments...)...)
		output, err := command.CombinedOutput()
		if bytes.Contains(output, []byte("has no storage node")) {
			return true // An earlier attempt has removed it.
		} else if exitCode := command.ProcessState.ExitCode(); exitCode != 75 && exitCode != 76 {
			require.NoError(f.t, err, "cluster %q: %s", arguments, output)
		}
		return err == nil
	})
}

// addNode returns a new voter, and a copy of its identity as it was issued.
func (f *fixture) addNode() (joiner *node, issuedIdentity string) {
	f.t.Helper()
	process, err := f.Dev.CreateJoiningNode()
	require.NoError(f.t, err)
	joiner, issuedIdentity = f.AddNode(process), f.NewPath()
	testcluster.RunTool(f.t, "cp", "-a", joiner.IdentityDirectory, issuedIdentity)
	joiner.Start()
	f.changeMembership(joiner, "add")
	return joiner, issuedIdentity
}

// waitForMembers makes the executor send commands, whose results tell it of a change.
func (f *fixture) waitForMembers(executor *node, expected []*node) {
	f.t.Helper()
	testcluster.WaitUntil(f.t, executor.Name+" knows the members", func() bool {
		_, createErr := executor.Client.Create(f.t.Context(), "ws"+filepath.Base(f.NewPath()), client.CreateOptions{})
		status, err := executor.Client.GetClusterStatus(f.t.Context())
		return createErr == nil && err == nil &&
			slices.EqualFunc(status.Nodes, expected, func(actual client.Node, n *node) bool { return actual.Name == n.Name })
	})
}

// replaceFounders leaves three other voters, which the first executor knows. It returns the issued identity of the first.
func (f *fixture) replaceFounders() (issuedIdentity string) {
	f.t.Helper()
	_, issuedIdentity = f.addNode()
	f.addNode()
	f.addNode()
	f.waitForMembers(f.Executors[0], f.Storage)
	for _, founder := range f.Storage[:3] {
		f.changeMembership(f.Storage[5], "remove", founder.Name)
		founder.Kill()
	}
	f.waitForMembers(f.Executors[0], f.Storage[3:])
	return issuedIdentity
}

func TestReinstalledNodeCatchesUpWithoutTheFounders(t *testing.T) {
	f := startFixture(t, testcluster.Config{ExecutorCount: 1})
	issuedIdentity, reinstalled := f.replaceFounders(), f.Storage[3]
	reinstalled.Wipe()
	require.NoError(t, os.RemoveAll(reinstalled.IdentityDirectory))
	require.NoError(t, os.Rename(issuedIdentity, reinstalled.IdentityDirectory))
	reinstalled.Restart()
	f.Storage[4].Kill()
	f.waitForMembers(f.Executors[0], f.Storage[3:])
}

func TestExecutorKeepsTheMembershipInItsDataDirectory(t *testing.T) {
	f := startFixture(t, testcluster.Config{ExecutorCount: 1})
	executor := f.Executors[0]
	issued, err := identity.ReadMembership(executor.IdentityDirectory)
	require.NoError(t, err)
	f.replaceFounders()
	executor.Kill()
	require.NoError(t, identity.WriteMembership(executor.IdentityDirectory, issued)) // As if it were read-only.
	executor.Restart()
	f.waitForMembers(executor, f.Storage[3:])
}

func TestIdleExecutorsFollowAQuickReplacementOfEveryNode(t *testing.T) {
	// The lease is so long that no renewal shows the change.
	f := startFixture(t, testcluster.Config{ExecutorCount: 3, StorageFlags: []string{"--lease-ttl=1h"}})
	for _, founder := range f.Storage[:3] {
		joiner, _ := f.addNode()
		f.changeMembership(joiner, "remove", founder.Name)
		founder.Stop()
	}
	for _, executor := range f.Executors {
		f.waitForMembers(executor, f.Storage[3:])
	}
}

func TestRemovedNodeCannotMisleadANewExecutor(t *testing.T) {
	f := startFixture(t, testcluster.Config{})
	removed, executor := f.Storage[0], f.Executors[1]
	removed.Stop()
	executor.Wipe()
	f.replaceFounders()
	issued, err := identity.ReadMembership(f.Dev.GetAuthorityDirectory())
	require.NoError(t, err)
	require.NoError(t, identity.WriteMembership(executor.IdentityDirectory, issued))

	// Only the removed node answers, and it knows only the founders.
	for _, member := range f.Storage[3:] {
		member.Stop()
	}
	removed.Start()
	executor.Restart()
	testcluster.WaitUntil(t, "the removed node has answered", func() bool {
		status, err := executor.Client.GetClusterStatus(t.Context())
		return err == nil && status.Nodes[0].State == client.StateRecovering
	})
	for _, member := range f.Storage[3:] {
		member.Start()
	}
	f.waitForMembers(executor, f.Storage[3:])
}

func TestTwoFailuresDuringARemovalStopNothing(t *testing.T) {
	for name, finishRemoval := range map[string]func(f *fixture){
		"remove a dead node": func(f *fixture) { f.changeMembership(f.Storage[1], "remove", f.Storage[3].Name) },
		"add a node":         func(f *fixture) { f.addNode() },
	} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t, testcluster.Config{StorageCount: 5, ExecutorCount: 1, StorageFlags: []string{"--down-timeout=2s"}})
			executor, leaver, source := f.Executors[0], f.Storage[4], f.NewDirectory()
			require.NoError(t, tree.Generate(filepath.Join(source, "first"), tree.NewSpec(1, 10, 2_000_000)))
			f.Create("ws", source)
			var shardPaths []string
			testcluster.WaitUntil(t, "each node has one shard of one pack", func() bool {
				_, err := executor.Client.Collect(t.Context(), "")
				shardPaths, _ = filepath.Glob(filepath.Join(f.Directory, "storage-*", "*", "packs", "*")) // The pattern is valid.
				return err == nil && len(shardPaths) == 5 && slices.ContainsFunc(shardPaths, func(path string) bool { return filepath.Ext(path) == ".4" })
			})
			isLeaverListed := func(memberStatus string) bool {
				status, err := executor.Client.GetClusterStatus(t.Context())
				require.NoError(t, err)
				return slices.ContainsFunc(status.Nodes, func(n client.Node) bool { return n.Name == leaver.Name && n.Membership == memberStatus })
			}

			// The removal cannot finish while the shards are hidden.
			for _, path := range shardPaths {
				require.NoError(t, os.Rename(path, path+".hidden"))
			}
			testcluster.WaitUntil(t, "the node is leaving", func() bool {
				f.RunCLI(executor, "cluster", "--identity-dir", f.Storage[1].IdentityDirectory, "remove", leaver.Name, "--timeout=1s")
				return isLeaverListed("leaving")
			})
			f.Storage[0].Kill()
			f.Storage[3].Kill()
			for _, path := range shardPaths {
				require.NoError(t, os.Rename(path+".hidden", path))
			}

			mount := f.Mount(executor, "ws", client.MountOptions{})
			require.NoError(t, tree.Generate(filepath.Join(mount.Path, "second"), tree.NewSpec(2, 10, 4_000_000)))
			_, err := executor.Client.Commit(t.Context(), mount.Path, client.CommitOptions{})
			require.NoError(t, err)
			require.True(t, isLeaverListed("leaving"))

			finishRemoval(f)
			testcluster.WaitUntil(t, "the node has left", func() bool { return !isLeaverListed("leaving") })
			leaver.Wipe()
			expected, err := tree.Scan(mount.Path)
			require.NoError(t, err)
			executor.Wipe()
			executor.Restart()
			actual, err := tree.Scan(f.Mount(executor, "ws", client.MountOptions{}).Path)
			require.NoError(t, err)
			require.Equal(t, expected, actual)
		})
	}
}
