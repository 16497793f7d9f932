//go:build integration

package longrun

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/gofrs/flock"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/internal/executor/cgroup"
	"github.com/quillfern/snapws/internal/platform/btrfs"
	"github.com/quillfern/snapws/internal/platform/failpoint"
	"github.com/quillfern/snapws/internal/platform/pidfile"
	"github.com/quillfern/snapws/test/testcluster"
)

// crashAfterSteps returns a counter of the steps until executor is killed. A step begins between any two effects of a live rebase.
// The counter is 0 after the kill, and then has no effect.
func crashAfterSteps(executor *testcluster.Node) *atomic.Int64 {
	remainingSteps := new(atomic.Int64)
	executor.HandleAt("liverebase.step", func(context.Context, string) error {
		if remainingSteps.Load() > 0 && remainingSteps.Add(-1) == 0 {
			return failpoint.ErrCrash
		}
		return nil
	})
	return remainingSteps
}

func getProcessID(t *testing.T, node *testcluster.Node) int {
	processID, err := pidfile.GetHolder(node.PIDFile)
	require.NoError(t, err)
	return processID
}

const (
	// Each round changes its number in every kind of entry.
	changeRound = `rm -rf gone* kept/gone*; mkdir gone$1; echo $1 | tee gone$1/a kept/gone$1 >kept/file; ln -sfn $1 link; sed -i "1s/.*/$1/" merged`
	showRound   = `echo $(cat gone*/a kept/gone* kept/file; readlink link; head -1 merged; LC_ALL=C ls -A | tr -d 0-9)`
	// The observer compares two entries that different steps change, in both orders. One that is older than the one read before it is a mixture.
	observer = `last=0; while sleep 0.002; do for path in gone* kept/gone* gone*; do
		round=${path##*gone}; if [ -e "$path" ]; then [ $round -ge $last ] || echo "$path after $last" >>"$0"; last=$round; fi
	done; for path in .snapws*; do [ ! -e "$path" ] || echo "$path" >>"$0"; done; done`
)

func formatRound(round int) string {
	return fmt.Sprintf("%[1]d %[1]d %[1]d %[1]d %[1]d gone kept link merged own\n", round)
}

// Each round kills the executor one step later, until a rebase ends first. Every third also kills the executor while it recovers.
func TestKillAtEachStepShowsNoMixtureAndLosesNothing(t *testing.T) {
	t.Parallel()
	testcluster.NewCgroup(t, cgroup.AnyVersion)
	config := testcluster.Config{StorageCount: 1}
	runOnEachBackend(t, config, func(t *testing.T, cluster *testcluster.Cluster, _ string) {
		group, executor, source, mixtures := testcluster.NewCgroup(t, cgroup.AnyVersion), cluster.Executors[0], cluster.NewDirectory(), cluster.NewPath()
		runShell(t, source, "mkdir kept; seq 9 >merged; touch own; set 0; "+changeRound)
		cluster.Create("ws", source)
		mount := cluster.Mount(executor, "ws", client.MountOptions{Cgroup: group.Path})
		process := exec.Command("sh", "-c", observer, mixtures)
		process.Dir = mount.Path
		group.StartProcess(process)
		remainingSteps, options := crashAfterSteps(executor), client.RebaseOptions{Live: true, Merge: client.MergeText}
		waitForCrash := func() {
			testcluster.WaitUntil(t, "the executor has died", func() bool { return !executor.IsRunning() })
		}
		frozenCount, expectedOwn := 0, ""
		for round := 1; ; round++ {
			commitUpstream(t, cluster, cluster.Executors[1], "ws", func(directory string) { runShell(t, directory, fmt.Sprintf("set %d; %s", round, changeRound)) })
			runShell(t, mount.Path, fmt.Sprintf("echo own%d | tee -a merged >>own", round))
			expectedOwn += fmt.Sprintf("own%d\n", round)
			remainingSteps.Store(int64(round))
			_, err := executor.Client.Rebase(t.Context(), mount.Path, options)
			if err == nil {
				_, err = executor.Client.GetStatus(t.Context(), mount.Path) // It waits for the steps that follow the reply.
			}
			if remainingSteps.Swap(0) > 0 {
				if err == nil {
					require.GreaterOrEqual(t, frozenCount, 10)
					t.Logf("%d steps, %d of them frozen", round-1, frozenCount)
					break
				}
				require.ErrorContains(t, err, "was not frozen")
			} else {
				waitForCrash()
				if group.IsFrozen() {
					frozenCount++
				} else {
					require.Contains(t, []string{formatRound(round - 1), formatRound(round)}, runShell(t, mount.Path, showRound))
				}
				if group.IsFrozen() && round%3 == 0 {
					remainingSteps.Store(int64(1 + round%2))
					require.NoError(t, executor.Node.Start())
					testcluster.WaitUntil(t, "the recovery has reached its crash point", func() bool { return remainingSteps.Load() <= 0 })
					waitForCrash()
				}
				require.NoError(t, executor.Node.Start())
				executor.WaitReady()
			}
			status, err := executor.Client.GetStatus(t.Context(), mount.Path)
			require.NoError(t, err)
			require.False(t, group.IsFrozen())
			require.Empty(t, status.Problem)
			require.Equal(t, []client.Change{{Path: "merged", Kind: "modified"}, {Path: "own", Kind: "modified"}}, status.Changes, "round %d", round)
			require.Equal(t, formatRound(int(status.Generation)-1), runShell(t, mount.Path, showRound))
			retryFreeze(t, func() error { _, err := executor.Client.Rebase(t.Context(), mount.Path, options); return err })
			require.Equal(t, formatRound(round)+expectedOwn+expectedOwn, runShell(t, mount.Path, showRound+"; grep -h own merged own"))
		}
		require.NoFileExists(t, mixtures)
		_, err := executor.Client.Commit(t.Context(), mount.Path, client.CommitOptions{RequireHead: true})
		require.NoError(t, err)
		runShell(t, mount.Path, "diff -r --no-dereference . "+cluster.Mount(cluster.Executors[1], "ws", client.MountOptions{}).Path)
	})
}

// cutPower stops the pool that descriptor is open on, as a power loss would. With keepsTransaction, its metadata was committed just before.
func cutPower(t *testing.T, descriptor int, keepsTransaction bool) {
	const shutdownRequest, flushNothing = 0x8004587d, 2
	if keepsTransaction {
		_, err := btrfs.CommitTransaction(descriptor)
		require.NoError(t, err)
	}
	err := unix.IoctlSetPointerInt(descriptor, shutdownRequest, flushNothing)
	if errors.Is(err, unix.ENOTTY) {
		t.Skip("Btrfs has no shutdown before Linux 6.19")
	}
	require.NoError(t, err)
}

// openUpperDirectory opens that of an executor's only mount.
func openUpperDirectory(t *testing.T, executor *testcluster.Node) int {
	links, err := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", getProcessID(t, executor)))
	require.NoError(t, err)
	for _, link := range links {
		if target, _ := os.Readlink(link); !strings.Contains(target, "/mounts/") && strings.HasSuffix(target, "/upper") {
			if descriptor, err := unix.Open(link, unix.O_DIRECTORY|unix.O_CLOEXEC, 0); err == nil {
				return descriptor
			}
		}
	}
	require.FailNow(t, "the executor has no upper directory in a pool")
	return -1
}

// waitUntilPoolHasEnded waits for the mount namespaces of other tests, which inherit the mount and keep its stopped file system.
func waitUntilPoolHasEnded(t *testing.T, executor *testcluster.Node) {
	paths, err := filepath.Glob(filepath.Join(executor.DataDirectory, "mounts/overlay/pool/*"))
	require.NoError(t, err)
	require.Len(t, paths, 1)
	lock := flock.New(paths[0]) // The image's loop device holds it.
	testcluster.WaitUntil(t, "the pool's loop device is detached", func() bool { isLocked, _ := lock.TryLock(); return isLocked })
	require.NoError(t, lock.Close())
}

// The mount must come back at one generation, which its commit state names: otherwise its next commit would revert upstream's.
func TestPowerLossDuringALiveRebaseLeavesOneGeneration(t *testing.T) {
	t.Parallel()
	group := testcluster.NewCgroup(t, cgroup.AnyVersion)
	cluster := testcluster.Start(t, testcluster.Config{StorageCount: 1, Backend: testcluster.Overlay})
	executor, source := cluster.Executors[0], cluster.NewDirectory()
	runShell(t, source, "mkdir kept; seq 9 >merged; touch own; set 0; "+changeRound)
	cluster.Create("ws", source)
	mount := cluster.Mount(executor, "ws", client.MountOptions{Cgroup: group.Path})
	remainingSteps, options, expectedOwn := crashAfterSteps(executor), client.RebaseOptions{Live: true, Merge: client.MergeText, AcceptTornFiles: true}, ""
	// An even step commits the pool's transaction. The last two lie beyond the rebase.
	for index, step := range []int{4, 8, 11, 12, 16, 21, 22, 23, 1000, 1001} {
		round := index + 1
		commitUpstream(t, cluster, cluster.Executors[1], "ws", func(directory string) { runShell(t, directory, fmt.Sprintf("set %d; %s", round, changeRound)) })
		runShell(t, mount.Path, fmt.Sprintf("echo own%d >>merged; sync -f .", round))
		expectedOwn += fmt.Sprintf("own%d\n", round)
		upper := openUpperDirectory(t, executor)
		remainingSteps.Store(int64(step))
		rebased, _ := executor.Client.Rebase(t.Context(), mount.Path, options) // After a crash it has generation 0.
		require.NoError(t, executor.Node.Kill(t.Context()))
		remainingSteps.Store(0)
		cutPower(t, upper, step%2 == 0)
		require.NoError(t, errors.Join(unix.Close(upper), unix.Unmount(mount.Path, unix.MNT_DETACH)))
		waitUntilPoolHasEnded(t, executor)
		require.NoError(t, executor.Node.Start())
		executor.WaitReady()
		status, err := executor.Client.GetStatus(t.Context(), mount.Path)
		require.NoError(t, err)
		require.Equal(t, string(client.ErrBaseDamaged), status.Problem)
		require.GreaterOrEqual(t, status.Generation, rebased.Generation, "step %d undid a rebase that returned", step)
		require.Equal(t, []client.Change{{Path: "merged", Kind: "modified"}}, status.Changes, "step %d", step)
		require.Equal(t, formatRound(int(status.Generation)-1)+expectedOwn, runShell(t, mount.Path, showRound+"; grep own merged"), "step %d", step)
		t.Logf("step %d: generation %d of %d", step, status.Generation, round+1)
		_, err = executor.Client.Rebase(t.Context(), mount.Path, options)
		require.NoError(t, err)
	}
}
