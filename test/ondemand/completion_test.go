//go:build integration

package ondemand

import (
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/internal/dev/bench/tree"
	"github.com/quillfern/snapws/test/testcluster"
)

func TestSegmentCompletesWhileTheServerAddsIt(t *testing.T) {
	// The download ends during the addition. The second delay keeps a layer of complete files from replacing the mount's.
	withDelays := func(executor *testcluster.Node) {
		executor.DelayAt("device.add-segment", 2*time.Second)
		executor.DelayAt("fetch.before-completion", time.Second)
		executor.DelayAt("fetch.after-completion", 3*time.Second)
	}
	config := newSmallConfig()
	config.ExecutorFlags = append(config.ExecutorFlags, "--read-timeout=1m")
	forEachAttachmentWithConfig(t, []injection{withDelays}, config, smallSpec, func(f *fixture) {
		mount := f.Mount(f.executor, workspace, f.onDemand)
		f.requireIntact(mount, f.startReaders(mount))
	})
}

// listSegmentLoopDevices returns the sysfs directories of the loop devices over the executor's own segment files.
func (f *fixture) listSegmentLoopDevices() (directories []string) {
	paths, err := filepath.Glob("/sys/block/loop*/loop/backing_file")
	require.NoError(f, err)
	for _, path := range paths {
		if backingPath, _ := os.ReadFile(path); strings.HasPrefix(string(backingPath), filepath.Join(f.executor.DataDirectory, "cache")) {
			directories = append(directories, filepath.Dir(path))
		}
	}
	return directories
}

func TestLoopDevicesSwitchToCompleteSegments(t *testing.T) {
	forEachAttachmentWithConfig(t, onlyOnDemand, newSmallConfig(), smallSpec, func(f *fixture) {
		if strings.HasSuffix(f.Name(), "/direct") {
			f.Skip("this attachment has no loop devices")
		}
		mount := f.mountIncomplete()
		f.executor.Restart() // The switch does not need the process that attached the device.
		reader := f.startProcess("/proc/self/exe", readerCommand, "read", f.source, mount.Path)
		_, err := f.executor.Client.Prefetch(f.Context(), workspace)
		require.NoError(f, err)
		f.requireExit([]*process{reader}, 0)
		// The server has a segment's file for as long as a loop device has the virtual one.
		testcluster.WaitUntil(f, "no virtual file is open", func() bool {
			paths, err := filepath.Glob(filepath.Join("/proc", strconv.Itoa(f.requireDeviceServer()), "fd", "*"))
			require.NoError(f, err)
			return !slices.ContainsFunc(paths, func(path string) bool {
				target, _ := os.Readlink(path) // The descriptor may be closed by now.
				return strings.HasPrefix(target, filepath.Join(f.executor.DataDirectory, "cache"))
			})
		})
		devices := f.listSegmentLoopDevices()
		require.NotEmpty(f, devices)
		for _, device := range devices {
			require.Equal(f, "0\n", testcluster.RunTool(f, "cat", filepath.Join(device, "dio")), "direct I/O would bypass the segment's page cache")
		}
		require.True(f, f.executor.KillDeviceServer())
		f.requireExit(f.startReaders(mount), 0)
	})
}

func TestCanceledDownloadOfAnEndedMountLeavesItsRoomToTheNext(t *testing.T) {
	requireStandbySupport(t)
	t.Parallel()
	config := newSmallConfig()
	config.Backend, config.ExecutorFlags = testcluster.Overlay, append(config.ExecutorFlags, "--cache-size=12MB")
	cluster := testcluster.Start(t, config)
	f := &fixture{T: t, Cluster: cluster, executor: cluster.Executors[1], source: cluster.NewPath()}
	require.NoError(t, tree.Generate(f.source, smallSpec))
	f.Create("next", f.source)
	downloads := f.executor.BlockAt("fetch.before-download")
	f.executor.DelayAt("fetch.after-download", 500*time.Millisecond)
	ended := f.mountNewWorkspace()
	downloads.WaitForHits(1)
	f.discardMount(ended)
	require.False(t, f.Mount(f.executor, "next", client.MountOptions{}).Complete)
}
