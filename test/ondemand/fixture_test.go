// Package ondemand tests incomplete mounts on real processes.
package ondemand

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/internal/dev/bench/tree"
	"github.com/quillfern/snapws/test/testcluster"
)

func TestMain(m *testing.M) {
	if len(os.Args) > 1 && os.Args[1] == readerCommand {
		os.Exit(runReader(os.Args[2], os.Args[3], os.Args[4]))
	}
	testcluster.RunInMountNamespace(m)
}

const workspace = "ws"

// replacement changes one piece of the source.
type replacement struct{ path, old, new string }

var (
	// withoutBackgroundDownloads keeps a mount incomplete for as long as a test needs.
	withoutBackgroundDownloads = replacement{"internal/executor/fetch/ondemand.go", "err := o.completeView(ctx, own)", "<-ctx.Done(); err := ctx.Err()"}
	withLoopDevices            = replacement{"internal/executor/snapshot/overlay/backend.go", "usesLoopDevices: options.ForceLoopDevices", "usesLoopDevices: true"}
)

type fixture struct {
	*testing.T
	*testcluster.Cluster
	// executor has nothing cached.
	executor *testcluster.Node
	spec     tree.Spec
	source   string
}

// forEachAttachment runs test with virtual files that EROFS reads directly, and through loop devices.
func forEachAttachment(t *testing.T, replacements []replacement, executorFlags []string, test func(*fixture)) {
	config := testcluster.Config{ExecutorFlags: append([]string{"--no-peer-sharing"}, executorFlags...)}
	forEachAttachmentWithConfig(t, replacements, config, tree.NewSpec(1, 300, 30_000_000), test)
}

func forEachAttachmentWithConfig(t *testing.T, replacements []replacement, config testcluster.Config, spec tree.Spec, test func(*fixture)) {
	testcluster.RequirePrivilege(t)
	t.Parallel()
	for name, replacements := range map[string][]replacement{"direct": replacements, "loop": append([]replacement{withLoopDevices}, replacements...)} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			files := map[string]string{}
			for _, r := range replacements {
				path := filepath.Join(testcluster.GetModuleRoot(t), r.path)
				source, err := os.ReadFile(path)
				require.NoError(t, err)
				require.Contains(t, string(source), r.old)
				files[path] = strings.Replace(string(source), r.old, r.new, 1)
			}
			config := config
			config.Backend, config.Binary = testcluster.Overlay, testcluster.BuildPatchedBinary(t, files)
			cluster := testcluster.Start(t, config)
			f := &fixture{T: t, Cluster: cluster, executor: cluster.Executors[1], spec: spec, source: cluster.NewPath()}
			require.NoError(t, tree.Generate(f.source, f.spec))
			cluster.Create(workspace, f.source)
			test(f)
		})
	}
}

func (f *fixture) mountIncomplete() client.Mount {
	mount := f.Mount(f.executor, workspace, client.MountOptions{Lazy: true})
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
