//go:build integration

package ondemand

import (
	"context"
	"errors"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/internal/dev/bench/tree"
	"github.com/quillfern/snapws/test/testcluster"
)

func TestCompleteMountNeedsNoOtherProcess(t *testing.T) {
	forEachAttachment(t, []injection{withoutBackgroundDownloads}, nil, func(f *fixture) {
		f.mountIncomplete() // The complete mount must not share the device server's files with this one.
		mount := f.Mount(f.executor, workspace, client.MountOptions{Complete: true})
		require.True(f, mount.Complete)
		for _, node := range f.Storage {
			node.Kill()
		}
		f.executor.Kill()
		f.executor.KillDeviceServer()
		require.NoError(f, tree.Compare(f.source, mount.Path))
	})
}

func TestDefaultMountNeedsNoOtherProcessAfterItsDownload(t *testing.T) {
	requireStandbySupport(t)
	var isReleased sync.Map // It is a set of executors.
	blockDownloads := func(executor *testcluster.Node) {
		executor.HandleAt("fetch.before-completion", func(ctx context.Context, _ string) error {
			for _, found := isReleased.Load(executor); !found && ctx.Err() == nil; _, found = isReleased.Load(executor) {
				testcluster.Sleep(ctx, 10*time.Millisecond)
			}
			return nil
		})
	}
	withWrappers := func(executor *testcluster.Node) { // Every read uses them.
		executor.SetOverrides(map[string]int64{"overlay.switches-files": 1, "overlay.redirects-chunks": 0})
	}
	forEachAttachmentWithConfig(t, []injection{blockDownloads, withWrappers}, newSmallConfig(), smallSpec, func(f *fixture) {
		f.createRepository("git") // Its index is a generated file, which nothing reads before the server's end.
		lazy := f.Mount(f.executor, "git", client.MountOptions{Lazy: true})
		mount := f.Mount(f.executor, "git", client.MountOptions{}) // It shares the layers of the lazy one.
		require.False(f, mount.Complete)
		if f.onDemand.Lazy {
			f.executor.Restart() // Only the server then knows the virtual files.
		}
		isReleased.Store(f.executor, nil)
		testcluster.WaitUntil(f, "the mount is complete", func() bool { return f.describe(mount).Complete })
		f.forEachStorageNode((*testcluster.Node).Kill)
		f.executor.Kill()
		f.executor.KillDeviceServer()
		status, _ := f.RunGitStatus(f, mount.Path)
		require.Empty(f, status)
		for _, path := range []string{mount.Path, lazy.Path} {
			testcluster.RunTool(f, "diff", "--recursive", "--no-dereference", "--exclude=index", f.source, path)
		}
		f.StartAll()
		require.NoError(f, f.commitFile(mount, client.CommitOptions{}))
	})
}

func TestDefaultMountIsCompleteWhereAReadCouldFail(t *testing.T) {
	testcluster.RequirePrivilege(t)
	t.Parallel()
	for name, config := range map[string]testcluster.Config{
		"old kernel":      {Overrides: map[string]int64{"device.supports-resend": 0}},
		"no loop devices": {Overrides: map[string]int64{"overlay.switches-files": 0}},
		"flag":            {ExecutorFlags: []string{"--complete-mounts"}},
	} {
		t.Run(name, func(t *testing.T) {
			config.StorageCount, config.Backend = 1, testcluster.Overlay
			cluster := testcluster.Start(t, config)
			source, executor := cluster.NewPath(), cluster.Executors[1]
			require.NoError(t, tree.Generate(source, smallSpec))
			cluster.Create(workspace, source)
			cluster.Create("other", source)
			require.True(t, cluster.Mount(executor, workspace, client.MountOptions{}).Complete)
			require.Zero(t, executor.FindDeviceServer())
			require.NoError(t, tree.Compare(source, cluster.Mount(executor, "other", client.MountOptions{Lazy: true}).Path))
		})
	}
}

func TestDefaultMountWaitsForItsContentUnlessEveryPackIsReachable(t *testing.T) {
	requireStandbySupport(t)
	withUnreachablePacks := func(executor *testcluster.Node) { executor.FailAt("packclient.probe-member", errors.New("injected")) }
	forEachAttachmentWithConfig(t, []injection{withoutBackgroundDownloads, withUnreachablePacks}, newSmallConfig(), smallSpec, func(f *fixture) {
		mount := f.Mount(f.executor, workspace, client.MountOptions{})
		f.forEachStorageNode((*testcluster.Node).Kill)
		require.NoError(f, tree.Compare(f.source, mount.Path))
	})
}
