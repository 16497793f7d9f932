package fault

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/internal/executor/cgroup"
	"github.com/quillfern/snapws/test/testcluster"
)

func (f *diskFixture) requireFenced(path string, messageAndArguments ...any) {
	f.t.Helper()
	_, err := f.commit(path)
	require.ErrorIs(f.t, err, client.ErrBaseDamaged, messageAndArguments...)
	require.ErrorContains(f.t, err, "--accept-torn-files", messageAndArguments...)
}

func (f *diskFixture) commitTornFiles(path string) client.CommitResult {
	f.t.Helper()
	result, err := f.executor.Client.Commit(f.t.Context(), path, client.CommitOptions{AcceptTornFiles: true})
	require.NoError(f.t, err)
	return result
}

// The model is one bit: a reboot fences the mount, unless an orderly stop came after its last change.
func TestRandomRestartsFenceExactlyTheUnverifiedMount(t *testing.T) {
	for seed, variant := range []string{testcluster.Overlay, unlimitedOverlay, testcluster.Copy} {
		t.Run(variant, func(t *testing.T) {
			f, random := newDiskFixture(t, variant, "ext4"), rand.New(rand.NewPCG(uint64(seed), 0))
			path, isFenced := f.mountOnDisk("run"), false
			const combinationCount = 2 * 2 * 3
			for step, combination := range random.Perm(combinationCount) {
				isOrderly, writesWhileDown, restart := combination%2 == 0, combination/2%2 == 0, []string{"process", "reboot", "power loss"}[combination/4]
				description := fmt.Sprintf("step %d: isOrderly=%t writesWhileDown=%t restart=%q", step, isOrderly, writesWhileDown, restart)
				f.runScript(path, fmt.Sprintf("seq %d >>edited; : >empty%d", random.IntN(9999), step))
				if isOrderly {
					f.executor.Stop()
				} else {
					f.executor.Kill()
				}
				if writesWhileDown {
					f.runScript(path, fmt.Sprintf("echo %d >late; sync -f .", step))
				}
				if restart == "power loss" {
					f.cutPower()
				}
				if restart == "process" {
					f.executor.Restart()
				} else {
					f.executor.KillDeviceServer()
					f.reboot()
					isFenced = isFenced || !isOrderly || writesWhileDown
				}
				if !isFenced {
					_, err := f.commit(path)
					require.NoError(t, err, description)
				} else if f.requireFenced(path, description); random.IntN(4) > 0 {
					f.commitTornFiles(path)
					isFenced = false
				}
			}
			f.commitTornFiles(path)
			f.runScript(path, "diff -r . "+f.mountHead())
		})
	}
}

// Each case commits its first script, syncs a state that a power loss can leave with the second, and runs the third after the reboot.
func TestNoChangeAfterAPowerLossLiftsTheFence(t *testing.T) {
	const cutFile = "seq 9999 | head -c 8192 >torn"
	const setHalfPath = `half=$(printf '%0250d/' $(seq 9)); `
	cases := map[string][3]string{
		"unchanged": {":", ":", ":"},
		"extended":  {`head -c 10000 /dev/zero | tr '\0' o >torn`, `head -c 15904 /dev/zero | tr '\0' n | dd of=torn bs=4096 seek=1 conv=notrunc status=none`, ":"},
		"renamed":   {"mkdir old; seq 9999 >old/torn", "echo x | dd of=old/torn conv=notrunc status=none; mv old new", "chmod -R go-rwx ."},
		"metadata":  {":", cutFile, "chmod 600 torn; ln torn linked; mv torn moved; cat moved"},
		"touched":   {":", cutFile, "touch torn; touch -m torn; touch -a torn"},
		"appended":  {":", cutFile, "echo 1 >reference; touch -a reference; echo a >>torn; touch -r reference torn"},
		"patched":   {":", cutFile, "echo x | dd of=torn conv=notrunc status=none; touch -a torn; chmod +x torn"},
		"rewritten": {":", cutFile, "echo new >torn"},
		"long-path": {
			":", setHalfPath + "mkdir -p deep/$half inner/$half; : >inner/$half/torn; mv inner deep/$half",
			setHalfPath + "mv deep/$half/inner .; mv inner/$half/torn .; rm -r deep inner",
		},
	}
	runOnEachDisk(t, func(f *diskFixture) {
		paths := map[string]string{}
		for name, scripts := range cases {
			paths[name] = f.mountOnDisk(name)
			f.runScript(paths[name], fmt.Sprintf("mkdir %[1]s; cd %[1]s; %s", name, scripts[0]))
			_, err := f.commit(paths[name])
			require.NoError(f.t, err)
			f.runScript(paths[name]+"/"+name, scripts[1]+"; sync -f .")
		}
		f.cutPower()
		f.reboot()
		for name, scripts := range cases {
			f.requireFenced(paths[name], name)
			f.runScript(paths[name]+"/"+name, scripts[2])
			f.requireFenced(paths[name], name)
		}
		f.executor.Stop() // A later clean reboot verifies nothing.
		f.reboot()
		for name, path := range paths {
			f.requireFenced(path, name)
			_, err := f.executor.Client.Commit(f.t.Context(), path, client.CommitOptions{Paths: []string{"edited"}, AcceptTornFiles: true})
			require.NoError(f.t, err)
		}
		f.executor.Kill()
		f.executor.Restart()
		for _, path := range paths {
			_, err := f.commit(path)
			require.NoError(f.t, err, "the acceptance covers the whole mount, and lasts")
		}
		head := f.mountHead()
		for name, path := range paths {
			f.runScript(path, fmt.Sprintf("diff -r %s %s/%[1]s", name, head))
		}
	})
}

func TestFailedAppendDoesNotLiftTheFence(t *testing.T) {
	f := newDiskFixture(t, testcluster.Overlay, "ext4")
	mount, err := f.executor.Client.Mount(t.Context(), "ws", f.disk.mountPoint+"/run", client.MountOptions{SizeLimit: 32 << 20})
	require.NoError(t, err)
	f.runScript(mount.Path, "seq 9999 | head -c 8192 >torn; sync -f .")
	f.cutPower()
	f.reboot()
	f.requireFenced(mount.Path)
	output := f.runScript(mount.Path, "for name in filler filler torn; do LC_ALL=C cat /dev/zero 2>&1 >>$name || sync -f .; done; rm filler")
	require.Equal(t, 3, strings.Count(output, "quota exceeded"), output)
	f.requireFenced(mount.Path)
}

func TestCleanRebootLeavesEveryFileCommittable(t *testing.T) {
	runOnEachDisk(t, func(f *diskFixture) {
		path := f.mountOnDisk("run")
		f.runScript(path, ": >edited; : >empty; truncate --size=1000001 sparse; seq 9999 | head -c 8192 >aligned")
		f.runScript(path, "mv kept moved; chmod 600 moved/file; rm deleted; ln -s edited link; git init -q; git add .")
		for range 2 {
			f.executor.Stop()
			f.executor.KillDeviceServer()
			f.reboot()
		}
		_, err := f.commit(path)
		require.NoError(f.t, err)
		f.runScript(path, "diff -r --exclude=index . "+f.mountHead())
	})
}

// A bind mount has a new mount ID and the same superblock, like each mount of a new mount namespace.
func TestNewMountOfTheSameSuperblockIsNoPowerLoss(t *testing.T) {
	for _, fileSystem := range []string{"ext4", "xfs", "btrfs"} {
		t.Run(fileSystem, func(t *testing.T) {
			f := newDiskFixture(t, testcluster.Copy, fileSystem)
			f.runScript(f.disk.mountPoint, "mkdir runs")
			path := f.mountOnDisk("runs/run")
			f.runScript(path, ": >edited")
			f.executor.Kill()
			f.runScript(f.disk.mountPoint, "mount --bind runs runs")
			f.executor.Restart()
			_, err := f.commit(path)
			require.NoError(t, err)
			require.Empty(t, f.runScript(f.mountHead(), "cat edited"))

			f.runScript(path, ": >kept/file")
			f.disk.syncFiles()
			f.cutPower()
			f.reboot()
			f.requireFenced(path)
		})
	}
}

// The second overlay keeps the pool mounted.
func TestUnmountedOverlayOfAKilledExecutorIsNoPowerLoss(t *testing.T) {
	for _, variant := range []string{testcluster.Overlay, unlimitedOverlay} {
		t.Run(variant, func(t *testing.T) {
			f := newDiskFixture(t, variant, "ext4")
			path := f.mountOnDisk("run")
			f.mountOnDisk("other")
			f.runScript(path, ": >edited")
			f.executor.Kill()
			require.NoError(t, testcluster.DetachMounts(path))
			f.executor.Restart()
			_, err := f.commit(path)
			require.NoError(t, err)
		})
	}
}

func TestFencedMountCanBeForkedRebasedOrUnmounted(t *testing.T) {
	testcluster.RunOnEachBackend(t, func(t *testing.T, backend string) {
		f := newDiskFixture(t, backend, "ext4")
		plain, unchanged, live := f.mountOnDisk("plain"), f.mountOnDisk("unchanged"), f.disk.mountPoint+"/live"
		_, err := f.executor.Client.Mount(t.Context(), "ws", live, client.MountOptions{Cgroup: testcluster.NewCgroup(t, cgroup.AnyVersion).Path})
		require.NoError(t, err)
		f.runScript(f.disk.mountPoint, ": >plain/edited; : >live/kept/file; sync -f plain live")
		f.cutPower()
		f.reboot()
		status, err := f.executor.Client.GetStatus(t.Context(), unchanged)
		require.NoError(t, err)
		require.Equal(t, string(client.ErrBaseDamaged), status.Problem)
		require.NoError(t, f.executor.Client.Unmount(t.Context(), unchanged, client.UnmountOptions{}))
		_, err = f.executor.Client.Commit(t.Context(), plain, client.CommitOptions{ToFork: "rescue"})
		require.NoError(t, err)
		for path, arguments := range map[string][]string{plain: {"rebase", plain}, live: {"rebase", live, "--live"}} {
			output, exitCode := f.RunCLI(f.executor, append(arguments, "--json")...)
			require.NotZero(t, exitCode)
			require.Contains(t, output, "base_damaged")
			output, exitCode = f.RunCLI(f.executor, append(arguments, "--accept-torn-files")...)
			require.Zero(t, exitCode, output)
			f.executor.Kill()
			f.executor.Restart()
			_, err = f.commit(path)
			require.NoError(t, err)
		}
		require.Empty(t, f.runScript(f.mountHead(), "cat edited kept/file"))
	})
}

func TestCheckpointKeepsTheFence(t *testing.T) {
	testcluster.RunOnEachBackend(t, func(t *testing.T, backend string) {
		f := newDiskFixture(t, backend, "ext4")
		path := f.mountOnDisk("run")
		f.runScript(path, ": >kept/file; echo work >added; touch -d @1000000000 added; sync -f .")
		f.cutPower()
		f.reboot()
		for _, script := range []string{"mv kept moved", "test $(stat -c %Y added) = 1000000000"} {
			checkpoint, err := f.executor.Client.Checkpoint(t.Context(), path, client.CheckpointOptions{})
			require.NoError(t, err)
			require.NoError(t, f.executor.Client.Unmount(t.Context(), path, client.UnmountOptions{Discard: true}))
			path = f.Mount(f.executor, "ws", client.MountOptions{Checkpoint: checkpoint.ID}).Path
			f.runScript(path, script)
			f.executor.Kill()
			f.executor.Restart()
			f.requireFenced(path)
		}
		f.commitTornFiles(path)
		require.Equal(t, "work\n", f.runScript(f.mountHead(), "cat added moved/file"))
	})
}

func TestPendingCommitSavesNoTornFile(t *testing.T) {
	testcluster.RunOnEachBackend(t, func(t *testing.T, backend string) {
		f := newDiskFixture(t, backend, "ext4")
		path := f.mountOnDisk("run")
		f.runScript(path, ": >notes")
		_, err := f.commit(path)
		require.NoError(t, err)
		f.runScript(path, "seq 100 >notes")
		f.Storage[0].Pause()
		testcluster.WaitUntil(t, "a commit is pending", func() bool {
			ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
			defer cancel()
			_, err := f.executor.Client.Commit(ctx, path, client.CommitOptions{})
			if errors.Is(err, client.ErrUnavailable) { // The executor had no free connection, and a paused node accepts none.
				f.Storage[0].Resume()
				_, locateErr := f.executor.Client.Locate(t.Context(), "ws")
				require.NoError(t, locateErr)
				f.Storage[0].Pause()
			}
			return strings.Contains(fmt.Sprint(err), "its result did not arrive in time") // Only the executor says so.
		})
		f.runScript(path, ": >notes; sync -f .")
		f.cutPower()
		f.Storage[0].Resume()
		f.reboot()
		_, _ = f.commit(path) // It may report the pending commit.
		f.requireFenced(path)
		require.Equal(t, "100\n", f.runScript(f.mountHead(), "wc -l <notes"))
	})
}

// A release stores no digest, so only a mount that has seen no reboot passes the upgrade.
func TestUpgradeFencesTheMountsThatWereRebooted(t *testing.T) {
	for _, variant := range []string{testcluster.Overlay, testcluster.Copy} {
		t.Run(variant, func(t *testing.T) {
			f := newDiskFixtureWithBinary(t, variant, "ext4", testcluster.BuildCommit(t, "53cc2b5"))
			torn := f.mountOnDisk("torn")
			f.runScript(torn, ": >edited; sync -f .")
			f.cutPower()
			f.reboot()
			valid := f.mountOnDisk("valid")
			f.runScript(valid, ": >empty")
			f.UpgradeStopped()
			_, err := f.commit(valid)
			require.NoError(t, err)
			f.requireFenced(torn)
			f.runScript(valid, ": >later")
			f.executor.Stop()
			f.executor.KillDeviceServer()
			f.reboot()
			_, err = f.commit(valid)
			require.NoError(t, err)
			f.commitTornFiles(torn)
			require.Empty(t, f.runScript(f.mountHead(), "cat edited empty later"))
		})
	}
}
