//go:build integration

// Package upgrade runs earlier releases together with this checkout.
package upgrade

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/internal/access"
	"github.com/quillfern/snapws/internal/dev/bench/tree"
	"github.com/quillfern/snapws/internal/format"
	"github.com/quillfern/snapws/test/testcluster"
)

const (
	// releaseCommit has format version 3.
	releaseCommit = format.IntermediateRelease
	// version1Commit has format version 1.
	version1Commit = "1e12859"
)

// releaseVersions has the format version of each release that runs beside this checkout.
var releaseVersions = map[string]format.StateVersion{releaseCommit: format.StateVersion3, format.PreviousRelease: format.StateVersion4}

func runOnEachRelease(t *testing.T, test func(t *testing.T, commit string)) {
	for commit := range releaseVersions {
		t.Run(commit, func(t *testing.T) {
			t.Parallel()
			test(t, commit)
		})
	}
}

func TestMain(m *testing.M) { testcluster.RunInMountNamespace(m) }

type node = testcluster.Node

// fixture is a cluster that the release has written.
type fixture struct {
	*testcluster.Cluster
	t                            *testing.T
	releaseBinary, currentBinary string
	content                      tree.Listing
	mounts                       []openMount
}

// openMount is a mount that the release made, and what it showed then.
type openMount struct {
	executor        *node
	workspace, path string
	isReadOnly      bool
	content         tree.Listing
	// checkpoint is empty unless the mount has one.
	checkpoint string
}

func (f *fixture) scanTree(path string) tree.Listing {
	listing, err := tree.Scan(path)
	require.NoError(f.t, err)
	return listing
}

// runRelease runs the release's command line, which must exit with expectedCode.
func (f *fixture) runRelease(executor *node, expectedCode int, arguments ...string) {
	f.t.Helper()
	_, exitCode := f.RunCLI(executor, arguments...)
	require.Equal(f.t, expectedCode, exitCode, "snapws %q", arguments)
}

func startRelease(t *testing.T, commit string) *fixture {
	config := testcluster.Config{Binary: testcluster.BuildCommit(t, commit), ExecutorCount: 3, StorageFlags: []string{"--seal-age=1s"}}
	if commit == format.PreviousRelease {
		config.GatewayCount = 1
	}
	cluster := testcluster.Init(t, config)
	f := &fixture{Cluster: cluster, t: t, releaseBinary: cluster.Binary, currentBinary: filepath.Join(cluster.Directory, "snapws-current")}
	testcluster.RunTool(t, "install", "-m", "755", testcluster.GetBinary(t), f.currentBinary)
	f.Executors[1].SetFlag("--backend", testcluster.Copy)
	f.StartAll()

	source, first := f.NewDirectory(), f.Executors[0]
	require.NoError(t, tree.Generate(filepath.Join(source, "directory"), tree.NewSpec(1, 200, 6_000_000)))
	f.content = f.scanTree(source)
	f.runRelease(first, 0, "create", "base", "--from", source, "--request-id", "create")
	f.runRelease(first, 0, "config", "base", "--exclude", "*.tmp")
	f.runRelease(first, 0, "tag", "base", "first")
	f.runRelease(first, 0, "fork", "base", "deleted")
	f.runRelease(first, 0, "delete", "deleted")
	for _, executor := range f.Executors {
		for _, flags := range [][]string{nil, {"--lazy"}, {"--read-only"}} {
			m := openMount{executor: executor, workspace: fmt.Sprint("fork-", len(f.mounts)), path: f.NewPath(), isReadOnly: slices.Contains(flags, "--read-only")}
			f.runRelease(executor, 0, "fork", "base", m.workspace)
			f.runRelease(executor, 0, append([]string{"mount", m.workspace, m.path}, flags...)...)
			if !m.isReadOnly {
				require.NoError(t, os.WriteFile(filepath.Join(m.path, "saved"), []byte("saved"), 0o644))
				f.runRelease(executor, 0, "commit", m.path)
				require.NoError(t, os.Rename(filepath.Join(m.path, "directory"), filepath.Join(m.path, "renamed")))
				require.NoError(t, os.WriteFile(filepath.Join(m.path, "saved"), []byte("edited"), 0o644))
				require.NoError(t, tree.Generate(filepath.Join(m.path, "added"), tree.NewSpec(2, 20, 600_000)))
			}
			m.content = f.scanTree(m.path)
			f.mounts = append(f.mounts, m)
		}
	}
	return f
}

func (f *fixture) startBinary(n *node, binary string) {
	n.Argv[0] = binary
	n.Start()
}

// exerciseExecutors proposes the commands that the load does not, and refusals, from each executor.
func (f *fixture) exerciseExecutors() {
	for _, executor := range f.Executors {
		name := "step-" + filepath.Base(f.NewPath())
		f.runRelease(executor, 0, "fork", "base", name, "--request-id", name)
		f.runRelease(executor, 1, "fork", "base", name, "--request-id", name+"-refused")
		winner, loser := f.Mount(executor, name, client.MountOptions{}), f.Mount(executor, name, client.MountOptions{})
		require.NoError(f.t, tree.CompareListings(f.content, f.scanTree(winner.Path)))
		for _, path := range []string{winner.Path, loser.Path} {
			require.NoError(f.t, os.WriteFile(filepath.Join(path, "contended"), []byte(path), 0o644))
		}
		copied := openMount{executor: executor, workspace: name, content: f.scanTree(winner.Path), checkpoint: f.createCheckpoint(executor, winner.Path)}
		resumer, resumedPath := f.resumeElsewhere(copied)
		f.runRelease(resumer, 0, "unmount", "--discard", resumedPath)
		f.runRelease(executor, 0, "checkpoint", "--delete", copied.checkpoint)
		f.runRelease(executor, 0, "commit", winner.Path, "--request-id", "winner")
		f.runRelease(executor, 3, "commit", loser.Path, "--request-id", "loser")
		f.runRelease(executor, 0, "unmount", winner.Path)
		f.runRelease(executor, 0, "unmount", "--discard", loser.Path)
		f.runRelease(executor, 0, "tag", name, "tagged")
		f.runRelease(executor, 0, "restore", name, "1")
		f.runRelease(executor, 0, "config", name, "--atomic", "*.db")
		f.runRelease(executor, 0, "delete", name)
		f.runRelease(executor, 0, "undelete", name)
	}
	f.runRelease(f.Executors[0], 0, "gc")
	f.exerciseGateways()
}

func (f *fixture) exerciseGateways() {
	for _, gateway := range f.Gateways {
		api := gateway.NewClient(f.IssueToken(access.Grant{Subject: "api", Prefix: "existing/", Rights: []access.Right{access.Read, access.Write}}, time.Hour))
		ctx, name := f.t.Context(), "existing/"+filepath.Base(f.NewPath())
		created, err := api.Create(ctx, name, client.CreateOptions{Profile: "agent"})
		require.NoError(f.t, err)
		options := client.PutOptions{BaseGeneration: 1, GenerationID: created.GenerationID, RequireHead: true}
		_, err = api.Put(ctx, name, "file", strings.NewReader(name), options)
		require.NoError(f.t, err)
		_, err = api.Put(ctx, name, "other", strings.NewReader(name), options)
		require.ErrorIs(f.t, err, client.ErrConflict)
		var content strings.Builder
		_, err = api.ReadFile(ctx, name, "file", &content, client.ReadOptions{})
		require.NoError(f.t, err)
		require.Equal(f.t, name, content.String())
	}
}

// readFormatVersion asks the first executor, which must run the current build.
func (f *fixture) readFormatVersion() format.StateVersion {
	status, err := f.Executors[0].Client.GetClusterStatus(f.t.Context())
	require.NoError(f.t, err)
	return status.FormatVersion
}

func (f *fixture) waitForNewestFormatVersion() {
	testcluster.WaitUntil(f.t, "the gate opens", func() bool { return f.readFormatVersion() == format.NewestStateVersion })
}

// waitForEqualStates waits for a comparison of the whole state. The cluster's clean-up reports any difference.
func (f *fixture) waitForEqualStates() {
	const metric = "snapws_consensus_state_check_passes_total"
	earlierCounts := map[*node]float64{}
	for _, n := range f.Storage {
		earlierCounts[n] = n.ReadMetric(metric)
	}
	for n, earlierCount := range earlierCounts {
		testcluster.WaitUntil(f.t, n.Name+" has compared its state", func() bool {
			require.Zero(f.t, n.ReadMetric("snapws_consensus_is_diverged"), n.Name)
			return n.ReadMetric(metric) > earlierCount
		})
	}
}

func readLog(t *testing.T, n *node) string {
	data, err := os.ReadFile(n.LogFile)
	require.NoError(t, err)
	return string(data)
}

func TestRollingUpgradeFromTheRelease(t *testing.T) {
	t.Parallel()
	runOnEachRelease(t, testRollingUpgrade)
}

func testRollingUpgrade(t *testing.T, commit string) {
	f := startRelease(t, commit)
	for index := range f.mounts {
		if m := &f.mounts[index]; !m.isReadOnly && index%4 != 0 { // Two writable mounts stay without one.
			m.checkpoint = f.createCheckpoint(m.executor, m.path)
		}
	}
	f.runRelease(f.Executors[0], 0, "fork", "base", "existing/fork")
	pending := f.leavePendingCommits()
	l := startLoad(t, f.Cluster)
	upgradeNode := func(n *node) {
		t.Log("upgrading", n.Name)
		n.Stop()
		f.startBinary(n, f.currentBinary)
		n.WaitReady()
		l.waitForRuns()
	}
	l.waitForRuns()

	// One new executor and two old ones meet old, mixed and new storage.
	upgradeNode(f.Executors[0])
	for _, n := range f.Storage {
		f.exerciseExecutors()
		require.Equal(t, releaseVersions[commit], f.readFormatVersion(), "the gate opened before %s was upgraded", n.Name)
		upgradeNode(n)
	}
	f.waitForNewestFormatVersion()
	f.exerciseExecutors()
	l.waitForRuns()
	upgradeNode(f.Executors[1])
	for _, gateway := range f.Gateways {
		upgradeNode(gateway)
	}
	f.exerciseGateways()
	f.addCell(commit, func() { upgradeNode(f.Executors[2]) })
	l.checkResult()

	f.resolvePendingCommits(pending)
	for index, m := range f.mounts {
		require.NoError(t, tree.CompareListings(m.content, f.scanTree(m.path)), "the open mount of %s", m.workspace)
		if m.checkpoint != "" {
			f.commitOneCopy(m, index%2 == 0)
			continue
		}
		if !m.isReadOnly {
			f.runRelease(m.executor, 0, "commit", m.path)
		}
		f.runRelease(m.executor, 0, "unmount", m.path)
	}
	f.runRelease(f.Executors[0], 0, "undelete", "deleted")
	reader := f.Executors[1]
	reader.Wipe()
	f.StartAll()
	for _, m := range append(f.mounts, openMount{workspace: "base", content: f.content}, openMount{workspace: "deleted", content: f.content}) {
		require.NoError(t, tree.CompareListings(m.content, f.scanTree(f.Mount(reader, m.workspace, client.MountOptions{}).Path)), m.workspace)
	}
	f.runRelease(reader, 0, "verify")
	f.waitForEqualStates()
}

func TestDowngradedNodeIsRefused(t *testing.T) {
	t.Parallel()
	runOnEachRelease(t, testDowngradedNode)
}

func testDowngradedNode(t *testing.T, commit string) {
	cluster := testcluster.Start(t, testcluster.Config{ExecutorCount: 1})
	f := &fixture{Cluster: cluster, t: t, releaseBinary: testcluster.BuildCommit(t, commit), currentBinary: cluster.Binary}
	downgraded := f.Storage[0]
	f.waitForEqualStates()
	runReleaseNode := func() string {
		ctx, cancel := context.WithTimeout(t.Context(), testcluster.WaitTimeout)
		defer cancel()
		output, err := exec.CommandContext(ctx, f.releaseBinary, downgraded.Argv[1:]...).CombinedOutput()
		require.Error(t, err)
		return string(output)
	}

	// After a crash of all nodes, no state that is on disk shows that the gate has opened.
	for _, n := range f.Storage {
		n.Kill()
	}
	f.Storage[1].Start()
	f.Storage[2].Start()
	require.Contains(t, runReleaseNode(), fmt.Sprint("format version ", format.NewestStateVersion))
	f.StartAll()

	downgraded.Stop()
	require.Contains(t, runReleaseNode(), fmt.Sprint("format version ", format.NewestStateVersion))

	downgraded.Wipe()
	f.startBinary(downgraded, f.releaseBinary)
	refusal := fmt.Sprintf("format version %d is active", format.NewestStateVersion)
	testcluster.WaitUntil(t, "the others refuse the node", func() bool { return strings.Contains(readLog(t, downgraded), refusal) })
	f.Create("during-the-downgrade", "")
	require.Error(t, downgraded.CheckReady(t.Context()))

	downgraded.Stop()
	f.startBinary(downgraded, f.currentBinary)
	downgraded.WaitReady()
	f.waitForEqualStates()
}
