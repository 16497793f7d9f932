//go:build integration

// Package ondemand tests incomplete mounts on real processes.
package ondemand

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/internal/dev/bench/tree"
	"github.com/quillfern/snapws/test/testcluster"
)

func TestMain(m *testing.M) {
	if len(os.Args) > 1 && os.Args[1] == readerCommand {
		os.Exit(runReader(os.Args[2], os.Args[3], os.Args[4]))
	} else if len(os.Args) > 1 && os.Args[1] == populateCommand {
		os.Exit(populateFirstPage(os.Args[2]))
	}
	testcluster.RunInMountNamespace(m)
}

const workspace = "ws"

// injection sets failpoints of an executor before it starts.
type injection func(executor *testcluster.Node)

// withoutBackgroundDownloads keeps a mount incomplete for as long as a test needs.
func withoutBackgroundDownloads(executor *testcluster.Node) {
	executor.BlockAt("fetch.before-completion")
}

func withLoopDevices(executor *testcluster.Node) {
	executor.SetOverrides(map[string]int64{"overlay.loop-devices": 1})
}

func withoutLoopDevices(executor *testcluster.Node) {
	executor.SetOverrides(map[string]int64{"overlay.switches-files": 0})
}

type fixture struct {
	*testing.T
	*testcluster.Cluster
	// executor has nothing cached.
	executor *testcluster.Node
	spec     tree.Spec
	source   string
	// onDemand gives an incomplete mount.
	onDemand client.MountOptions
	// downloads blocks the background downloads of a fixture from startWithWrappers.
	downloads *testcluster.Failpoint
}

// forEachAttachment runs test with virtual files that EROFS reads directly, through loop devices as on old kernels,
// and through wrappers with the default options.
func forEachAttachment(t *testing.T, injections []injection, executorFlags []string, test func(*fixture)) {
	config := testcluster.Config{ExecutorFlags: append([]string{"--no-peer-sharing"}, executorFlags...)}
	forEachAttachmentWithConfig(t, injections, config, tree.NewSpec(1, 300, 30_000_000), test)
}

func forEachAttachmentWithConfig(t *testing.T, injections []injection, config testcluster.Config, spec tree.Spec, test func(*fixture)) {
	testcluster.RequirePrivilege(t)
	t.Parallel()
	for name, injections := range map[string][]injection{
		"direct": append([]injection{withoutLoopDevices}, injections...), "loop": append([]injection{withLoopDevices}, injections...), "default": injections,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if name == "default" {
				requireStandbySupport(t)
			}
			config := config
			config.Backend = testcluster.Overlay
			cluster := testcluster.Init(t, config)
			for _, executor := range cluster.Executors {
				for _, inject := range injections {
					inject(executor)
				}
			}
			cluster.StartAll()
			f := &fixture{T: t, Cluster: cluster, executor: cluster.Executors[1], spec: spec, source: cluster.NewPath()}
			f.onDemand.Lazy = name != "default"
			require.NoError(t, tree.Generate(f.source, f.spec))
			cluster.Create(workspace, f.source)
			test(f)
		})
	}
}

func (f *fixture) mountIncomplete() client.Mount {
	mount := f.Mount(f.executor, workspace, f.onDemand)
	require.False(f, mount.Complete)
	return mount
}

func (f *fixture) describe(mount client.Mount) client.Mount {
	mounts, err := f.executor.Client.ListMounts(f.Context())
	require.NoError(f, err)
	for _, listed := range mounts {
		if listed.Path == mount.Path {
			return listed
		}
	}
	require.FailNow(f, "the mount is not listed", mount.Path)
	return client.Mount{}
}

// getLargePath returns the rank-th largest file.
func (f *fixture) getLargePath(rank int) string {
	return f.spec.GetFile(f.spec.FileCount - 1 - rank).Path
}

// startComparison reads all of a mount in the background.
func (f *fixture) startComparison(mount client.Mount) <-chan error {
	result := make(chan error, 1)
	go func() { result <- tree.Compare(f.source, mount.Path) }()
	return result
}

func (f *fixture) commitFile(mount client.Mount, options client.CommitOptions) error {
	require.NoError(f, os.WriteFile(filepath.Join(mount.Path, filepath.Base(mount.Path)), []byte("work"), 0o644))
	_, err := f.executor.Client.Commit(f.Context(), mount.Path, options)
	return err
}

func (f *fixture) forEachStorageNode(action func(*testcluster.Node)) {
	for _, node := range f.Storage {
		action(node)
	}
}
