package longrun

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"github.com/gofrs/flock"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/internal/executor/cgroup"
	"github.com/quillfern/snapws/internal/platform/pidfile"
	"github.com/quillfern/snapws/test/testcluster"
)

// crashFunction kills the executor at the call whose number is in the file crash of its data directory. Deleting that file reports it.
const crashFunction = `package snapshot

import (
	"fmt"
	"os"
	"slices"
	"syscall"
)

func CrashIfDue() {
	path := os.Args[slices.Index(os.Args, "--data-dir")+1] + "/crash"
	var remainingCount int
	if text, err := os.ReadFile(path); err != nil {
		return
	} else if fmt.Sscan(string(text), &remainingCount); remainingCount > 1 {
		os.WriteFile(path, fmt.Append(nil, remainingCount-1), 0o600)
		return
	}
	os.Remove(path)
	syscall.Kill(os.Getpid(), syscall.SIGKILL)
	select {}
}
`

// crashPoints maps files to the functions at whose start the executor can crash. There is one between any two effects of a live rebase.
var crashPoints = map[string][]string{
	"snapshot/update.go":      {"setExemptBytes", "finish", "Sync"},
	"snapshot/updatestage.go": {"writeFiles"},
	"snapshot/updatesteps.go": {"executeStep", "finishDirectory"},
	"snapshot/updateusers.go": {"CheckDirectoriesUnused", "CheckUnused"},
	"writeback/liverebase.go": {"FinishLiveRebase"},

	"freeze.go": {"thawCgroup"},
}

func buildCrashingBinary(t *testing.T) string {
	directory := filepath.Join(testcluster.GetModuleRoot(t), "internal/executor")
	files := map[string]string{filepath.Join(directory, "snapshot/crash.go"): crashFunction}
	for name, functions := range crashPoints {
		content, err := os.ReadFile(filepath.Join(directory, name))
		require.NoError(t, err)
		call := "snapshot.CrashIfDue()"
		if filepath.Dir(name) == "snapshot" {
			call = "CrashIfDue()"
		}
		for _, function := range functions {
			header := regexp.MustCompile(`(?m)^func (\(\w+ \*\w+\) )?` + function + `\(.*\{$`)
			require.Len(t, header.FindAll(content, -1), 1, function)
			content = header.ReplaceAll(content, []byte("$0 "+call))
		}
		files[filepath.Join(directory, name)] = string(content)
	}
	return testcluster.BuildPatchedBinary(t, files)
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
	config := testcluster.Config{StorageCount: 1, Binary: buildCrashingBinary(t)}
	runOnEachBackend(t, config, func(t *testing.T, cluster *testcluster.Cluster, _ string) {
		group, executor, source, mixtures := testcluster.NewCgroup(t, cgroup.AnyVersion), cluster.Executors[0], cluster.NewDirectory(), cluster.NewPath()
		runShell(t, source, "mkdir kept; seq 9 >merged; touch own; set 0; "+changeRound)
		cluster.Create("ws", source)
		mount := cluster.Mount(executor, "ws", client.MountOptions{Cgroup: group.Path})
		process := exec.Command("sh", "-c", observer, mixtures)
		process.Dir = mount.Path
		group.StartProcess(process)
		crashPath, options := filepath.Join(executor.DataDirectory, "crash"), client.RebaseOptions{Live: true, Merge: client.MergeText}
		waitForCrash := func() {
			testcluster.WaitUntil(t, "the executor has died", func() bool { return !executor.IsRunning() })
		}
		frozenCount, expectedOwn := 0, ""
		for round := 1; ; round++ {
			commitUpstream(t, cluster, cluster.Executors[1], "ws", func(directory string) { runShell(t, directory, fmt.Sprintf("set %d; %s", round, changeRound)) })
			runShell(t, mount.Path, fmt.Sprintf("echo own%d | tee -a merged >>own", round))
			expectedOwn += fmt.Sprintf("own%d\n", round)
			require.NoError(t, os.WriteFile(crashPath, []byte(strconv.Itoa(round)), 0o600))
			_, err := executor.Client.Rebase(t.Context(), mount.Path, options)
			if err == nil {
				_, err = executor.Client.GetStatus(t.Context(), mount.Path) // It waits for the steps that follow the reply.
			}
			if _, statErr := os.Stat(crashPath); statErr == nil {
				require.NoError(t, os.Remove(crashPath))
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
					require.NoError(t, os.WriteFile(crashPath, []byte(strconv.Itoa(1+round%2)), 0o600))
					require.NoError(t, executor.Node.Start())
					testcluster.WaitUntil(t, "the recovery has reached its crash point", func() bool { _, err := os.Stat(crashPath); return err != nil })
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

// cutPower stops the volume that descriptor is open on, as a power loss would. With keepsJournal, its journal was committed just before.
func cutPower(t *testing.T, descriptor int, keepsJournal bool) {
	const shutdownRequest, flushJournal, flushNothing = 0x8004587d, 1, 2
	flag := flushNothing
	if keepsJournal {
		flag = flushJournal
	}
	// Linux 6.1 and 6.12 discard the blocks that an aborted transaction freed, which a machine without power cannot.
	context, err := unix.Fspick(descriptor, "../../..", unix.FSPICK_CLOEXEC)
	require.NoError(t, err)
	require.NoError(t, errors.Join(unix.FsconfigSetFlag(context, "nodiscard"), unix.FsconfigReconfigure(context), unix.Close(context)))
	require.NoError(t, unix.IoctlSetPointerInt(descriptor, shutdownRequest, flag))
}

// openVolume opens the upper directory of an executor's only mount.
func openVolume(t *testing.T, executor *testcluster.Node) int {
	links, err := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", getProcessID(t, executor)))
	require.NoError(t, err)
	for _, link := range links {
		if target, _ := os.Readlink(link); strings.HasPrefix(target, "/runs/") && strings.HasSuffix(target, "/upper") {
			if descriptor, err := unix.Open(link, unix.O_DIRECTORY|unix.O_CLOEXEC, 0); err == nil {
				return descriptor
			}
		}
	}
	t.Skip("this executor's mounts have no volume")
	return -1
}

// waitUntilVolumeHasEnded waits for the mount namespaces of other tests, which inherit the mount and keep its stopped file system.
func waitUntilVolumeHasEnded(t *testing.T, executor *testcluster.Node) {
	paths, err := filepath.Glob(filepath.Join(executor.DataDirectory, "mounts/overlay/mounts/*/upper"))
	require.NoError(t, err)
	require.Len(t, paths, 1)
	lock := flock.New(paths[0]) // The image's loop device holds it.
	testcluster.WaitUntil(t, "the volume's loop device is detached", func() bool { isLocked, _ := lock.TryLock(); return isLocked })
	require.NoError(t, lock.Close())
}

// The mount must come back at one generation, which its commit state names: otherwise its next commit would revert upstream's.
func TestPowerLossDuringALiveRebaseLeavesOneGeneration(t *testing.T) {
	t.Parallel()
	group := testcluster.NewCgroup(t, cgroup.AnyVersion)
	cluster := testcluster.Start(t, testcluster.Config{StorageCount: 1, Backend: testcluster.Overlay, Binary: buildCrashingBinary(t)})
	executor, source := cluster.Executors[0], cluster.NewDirectory()
	runShell(t, source, "mkdir kept; seq 9 >merged; touch own; set 0; "+changeRound)
	cluster.Create("ws", source)
	mount := cluster.Mount(executor, "ws", client.MountOptions{Cgroup: group.Path})
	crashPath, options, expectedOwn := filepath.Join(executor.DataDirectory, "crash"), client.RebaseOptions{Live: true, Merge: client.MergeText}, ""
	// An even step keeps the volume's journal. The last two lie beyond the rebase.
	for index, step := range []int{4, 8, 11, 12, 16, 21, 22, 23, 1000, 1001} {
		round := index + 1
		commitUpstream(t, cluster, cluster.Executors[1], "ws", func(directory string) { runShell(t, directory, fmt.Sprintf("set %d; %s", round, changeRound)) })
		runShell(t, mount.Path, fmt.Sprintf("echo own%d >>merged; sync -f .", round))
		expectedOwn += fmt.Sprintf("own%d\n", round)
		volume := openVolume(t, executor)
		require.NoError(t, os.WriteFile(crashPath, []byte(strconv.Itoa(step)), 0o600))
		rebased, _ := executor.Client.Rebase(t.Context(), mount.Path, options) // After a crash it has generation 0.
		require.NoError(t, errors.Join(executor.Node.Kill(t.Context()), os.RemoveAll(crashPath)))
		cutPower(t, volume, step%2 == 0)
		require.NoError(t, errors.Join(unix.Close(volume), unix.Unmount(mount.Path, unix.MNT_DETACH)))
		waitUntilVolumeHasEnded(t, executor)
		require.NoError(t, executor.Node.Start())
		executor.WaitReady()
		status, err := executor.Client.GetStatus(t.Context(), mount.Path)
		require.NoError(t, err)
		require.Empty(t, status.Problem)
		require.GreaterOrEqual(t, status.Generation, rebased.Generation, "step %d undid a rebase that returned", step)
		require.Equal(t, []client.Change{{Path: "merged", Kind: "modified"}}, status.Changes, "step %d", step)
		require.Equal(t, formatRound(int(status.Generation)-1)+expectedOwn, runShell(t, mount.Path, showRound+"; grep own merged"), "step %d", step)
		t.Logf("step %d: generation %d of %d", step, status.Generation, round+1)
		_, err = executor.Client.Rebase(t.Context(), mount.Path, options)
		require.NoError(t, err)
	}
}
