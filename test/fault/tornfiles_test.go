package fault

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/internal/executor/cgroup"
	"github.com/quillfern/snapws/test/testcluster"
)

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
			_, err = f.commit(path)
			require.ErrorIs(t, err, client.ErrBaseDamaged)
			require.ErrorContains(t, err, `"kept/file" may be incomplete`)
		})
	}
}

func TestCheckpointOfAnExpiredMountKeepsTornFilesMarked(t *testing.T) {
	for _, variant := range []string{testcluster.Overlay, testcluster.Copy} {
		t.Run(variant, func(t *testing.T) {
			f := newDiskFixture(t, variant, "ext4")
			path := f.mountOnDisk("run")
			f.runScript(path, ": >kept/file; echo work >added")
			_, err := f.executor.Client.Checkpoint(t.Context(), path, client.CheckpointOptions{}) // It flushes the files.
			require.NoError(t, err)
			f.disk.syncFiles()
			f.cutPower()
			f.reboot()
			checkpoint, err := f.executor.Client.Checkpoint(t.Context(), path, client.CheckpointOptions{})
			require.NoError(t, err)
			_, err = f.commit(path)
			require.ErrorIs(t, err, client.ErrBaseDamaged)
			_, err = f.executor.Client.SetTTL(t.Context(), path, time.Second)
			require.NoError(t, err)
			testcluster.WaitUntil(t, "the mount has expired", func() bool {
				mounts, err := f.executor.Client.ListMounts(t.Context())
				return err == nil && len(mounts) == 0
			})

			// The mark follows a renamed directory, and survives a restart and a second checkpoint.
			for _, script := range []string{"mv kept moved", "test -s added"} {
				path = f.Mount(f.executor, "ws", client.MountOptions{Checkpoint: checkpoint.ID}).Path
				f.runScript(path, script)
				f.executor.Kill()
				f.executor.Restart()
				_, err = f.commit(path)
				require.ErrorIs(t, err, client.ErrBaseDamaged)
				checkpoint, err = f.executor.Client.Checkpoint(t.Context(), path, client.CheckpointOptions{})
				require.NoError(t, err)
			}
			f.runScript(path, "touch -a moved/file")
			_, err = f.commit(path)
			require.NoError(t, err)
			require.Equal(t, "work\n", f.runScript(f.mountHead(), "cat added moved/file"))
		})
	}
}

// A power loss leaves an unsynced new file empty, and a longer one cut at a block boundary. The script syncs exactly those states.
func TestFilesWithUnfinishedWritebackNeedAConfirmation(t *testing.T) {
	runOnEachDisk(t, func(f *diskFixture) {
		path := f.mountOnDisk("run")
		f.runScript(path, "seq 9999 >overwritten")
		_, err := f.commit(path)
		require.NoError(f.t, err)
		f.runScript(path, ": >empty; seq 9999 | head -c 8188 >>edited; echo x | dd of=overwritten conv=notrunc status=none; echo whole >synced; sync -f .")
		f.runScript(path, "mv kept moved; sync -f .") // On an overlay, its file is not in the upper directory.
		f.cutPower()
		f.reboot()
		for range 2 { // A later clean reboot vouches for nothing.
			_, err = f.commit(path)
			require.ErrorIs(f.t, err, client.ErrBaseDamaged)
			require.ErrorContains(f.t, err, `"edited" may be incomplete, and so may 2 other file(s), such as ["empty" "overwritten"]`)
			f.executor.Stop()
			f.reboot()
		}
		_, err = f.executor.Client.Commit(f.t.Context(), path, client.CommitOptions{Paths: []string{"synced"}})
		require.NoError(f.t, err)
		_, err = f.executor.Client.Commit(f.t.Context(), path, client.CommitOptions{Paths: []string{"empty"}, AcceptTornFiles: true})
		require.NoError(f.t, err)
		f.executor.Kill()
		f.executor.Restart()
		_, err = f.commit(path)
		require.NoError(f.t, err, "the confirmation covers the whole mount")
		f.runScript(path, "diff -r . "+f.mountHead())

		f.runScript(path, ": >later; sync -f .")
		f.cutPower()
		f.reboot()
		_, err = f.commit(path)
		require.ErrorContains(f.t, err, `"later" may be incomplete`)
	})
}

func TestCleanRebootLeavesEveryFileCommittable(t *testing.T) {
	runOnEachDisk(t, func(f *diskFixture) {
		path := f.mountOnDisk("run")
		f.runScript(path, ": >edited; : >empty; truncate --size=1000001 sparse; seq 9999 | head -c 8192 >aligned")
		for range 2 {
			f.executor.Stop()
			f.executor.KillDeviceServer()
			f.reboot()
		}
		_, err := f.commit(path)
		require.NoError(f.t, err)
		f.runScript(path, "diff -r . "+f.mountHead())
	})
}

func TestUnmountedOverlayOfAKilledExecutorIsNoPowerLoss(t *testing.T) {
	for _, variant := range []string{testcluster.Overlay, unlimitedOverlay} {
		t.Run(variant, func(t *testing.T) {
			f := newDiskFixture(t, variant, "ext4")
			path := f.mountOnDisk("run")
			f.runScript(path, ": >edited")
			f.executor.Kill()
			require.NoError(t, testcluster.DetachMounts(path))
			f.executor.Restart()
			_, err := f.commit(path)
			require.NoError(t, err)
		})
	}
}

func TestLiveRebaseRefusesATornFile(t *testing.T) {
	for _, variant := range []string{testcluster.Overlay, testcluster.Copy} {
		t.Run(variant, func(t *testing.T) {
			f := newDiskFixture(t, variant, "ext4")
			path, options := f.disk.mountPoint+"/run", client.MountOptions{Cgroup: testcluster.NewCgroup(t, cgroup.AnyVersion).Path}
			_, err := f.executor.Client.Mount(t.Context(), "ws", path, options)
			require.NoError(t, err)
			f.runScript(path, ": >edited; sync -f .")
			f.cutPower()
			f.reboot()
			_, err = f.executor.Client.Rebase(t.Context(), path, client.RebaseOptions{Live: true})
			require.ErrorContains(t, err, `"edited" may be incomplete`)
		})
	}
}

// The first script syncs the states that a power loss leaves of unsynced files. No call precedes the first change of their metadata.
func TestMetadataChangeDoesNotConfirmATornFile(t *testing.T) {
	runOnEachDisk(t, func(f *diskFixture) {
		path := f.mountOnDisk("run")
		f.runScript(path, "seq 9999 >overwritten; : >saved")
		_, err := f.commit(path)
		require.NoError(f.t, err)
		f.runScript(path, ": >edited; : >temporary; echo x | dd of=overwritten conv=notrunc status=none; sync -f .")
		f.cutPower()
		f.reboot()
		for _, script := range []string{
			"chmod 600 edited; mv overwritten moved; ln temporary linked; rm temporary; mv saved intact; : >new",
			"cat edited moved linked; chmod -R go-rwx .; cat edited moved linked",
		} {
			f.runScript(path, script)
			_, err = f.commit(path)
			require.ErrorIs(f.t, err, client.ErrBaseDamaged)
			require.ErrorContains(f.t, err, `"edited" may be incomplete, and so may 2 other file(s), such as ["linked" "moved"]`)
			f.executor.Kill()
			f.executor.Restart()
		}
		f.runScript(path, "touch -a moved; cat moved; chmod 644 moved; echo new >edited; : >linked")
		_, err = f.commit(path)
		require.NoError(f.t, err)
		f.runScript(path, "diff -r . "+f.mountHead())
	})
}

func TestCheckpointResumesATornFileThatEqualsItsBase(t *testing.T) {
	for _, variant := range []string{testcluster.Overlay, testcluster.Copy} {
		for name, script := range map[string]string{"new-time": ": >empty", "base-time": ": >empty; touch -d 2001-01-01 empty"} {
			t.Run(variant+"-"+name, func(t *testing.T) {
				f := newDiskFixture(t, variant, "ext4")
				path := ""
				for _, step := range [][2]string{{"base", "touch -d 2001-01-01 empty"}, {"run", "echo saved >empty"}} {
					path = f.mountOnDisk(step[0])
					f.runScript(path, step[1])
					_, err := f.commit(path)
					require.NoError(t, err)
				}
				f.runScript(path, script+"; sync -f .")
				f.cutPower()
				f.reboot()
				checkpoint, err := f.executor.Client.Checkpoint(t.Context(), path, client.CheckpointOptions{})
				require.NoError(t, err)
				path = f.Mount(f.executor, "ws", client.MountOptions{Checkpoint: checkpoint.ID}).Path
				f.runScript(path, "chmod 600 empty; cat empty")
				_, err = f.commit(path)
				require.ErrorContains(t, err, `"empty" may be incomplete`)
				f.runScript(path, "touch -a empty")
				_, err = f.commit(path)
				require.NoError(t, err)
				require.Empty(t, f.runScript(f.mountHead(), "cat empty"))
			})
		}
	}
}

// The copy-up of a file whose time was set before must not set that time again.
func TestResumedTornFileKeepsItsModificationTime(t *testing.T) {
	f := newDiskFixture(t, testcluster.Overlay, "ext4")
	path := ""
	for _, step := range [][2]string{{"base", "yes | head -c 4096 >block"}, {"run", "echo saved >block"}} {
		path = f.mountOnDisk(step[0])
		f.runScript(path, step[1])
		_, err := f.commit(path)
		require.NoError(t, err)
	}
	f.runScript(path, "yes | head -c 4096 >block; touch -d @1000000000 block; sync -f .")
	f.cutPower()
	f.reboot()
	checkpoint, err := f.executor.Client.Checkpoint(t.Context(), path, client.CheckpointOptions{})
	require.NoError(t, err)
	path = f.Mount(f.executor, "ws", client.MountOptions{Checkpoint: checkpoint.ID}).Path
	require.Equal(t, "1000000000\n", f.runScript(path, "stat -c %Y block"))
	_, err = f.commit(path)
	require.ErrorContains(t, err, `"block" may be incomplete`)
}

// Git sets both times of an object's file that exists, and does not write it again.
func TestSettingBothTimesDoesNotConfirmATornFile(t *testing.T) {
	runOnEachDisk(t, func(f *diskFixture) {
		path := f.mountOnDisk("run")
		f.runScript(path, ": >object; : >recreated; sync -f .")
		f.cutPower()
		f.reboot()
		f.runScript(path, "touch object; rm recreated; touch recreated")
		_, err := f.commit(path)
		require.ErrorContains(f.t, err, `"object" may be incomplete: `)
		f.runScript(path, "touch -a -d 2001-01-01 object")
		_, err = f.commit(path)
		require.NoError(f.t, err)
		f.executor.Kill()
		f.executor.Restart()
		f.runScript(path, "touch object; mv object moved")
		_, err = f.commit(path)
		require.NoError(f.t, err, "a confirmation lasts")
	})
}

// The script syncs the states that a power loss leaves of an overwrite and of an append.
func TestFileThatWasRenamedBeforeThePowerLossIsComparedWithItsSavedSize(t *testing.T) {
	runOnEachDisk(t, func(f *diskFixture) {
		path := f.mountOnDisk("run")
		f.runScript(path, "mkdir old; seq 9999 >old/overwritten; seq 8888 >old/intact; seq 99 >old/extended")
		_, err := f.commit(path)
		require.NoError(f.t, err)
		f.runScript(path, "echo x | dd of=old/overwritten conv=notrunc status=none; truncate --size=+5 old/extended; mv old new; sync -f .")
		f.cutPower()
		f.reboot()
		f.runScript(path, "chmod -R go-rwx .")
		_, err = f.commit(path)
		require.ErrorContains(f.t, err, `"new/extended" may be incomplete, and so may 1 other file(s), such as ["new/overwritten"]`)
	})
}

func TestTornFileIsComparedWithThePendingCommit(t *testing.T) {
	for _, variant := range []string{testcluster.Overlay, testcluster.Copy} {
		t.Run(variant, func(t *testing.T) {
			f := newDiskFixture(t, variant, "ext4")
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
			f.runScript(path, "chmod 600 notes")
			if _, err = f.commit(path); err == nil { // It reports the pending commit.
				_, err = f.commit(path)
			}
			require.ErrorContains(t, err, `"notes" may be incomplete`)
			require.Equal(t, "100\n", f.runScript(f.mountHead(), "wc -l <notes"))
		})
	}
}

func TestFileAboveTheWorkspaceLimitLeavesTornFilesMarked(t *testing.T) {
	for _, variant := range []string{unlimitedOverlay, testcluster.Copy} {
		t.Run(variant, func(t *testing.T) {
			f := newDiskFixture(t, variant, "ext4")
			path := f.mountOnDisk("run")
			f.runScript(path, ": >edited; truncate --size=200G image; truncate --size=1M sparse; sync -f .")
			f.cutPower()
			f.reboot()
			f.runScript(path, "rm image; chmod 600 edited sparse")
			_, err := f.commit(path)
			require.ErrorContains(t, err, `"edited" may be incomplete, and so may 1 other file(s), such as ["sparse"]`)
		})
	}
}

// The first script syncs the states that a power loss leaves of unsynced files.
func TestChangeThatKeepsTornBytesConfirmsNothing(t *testing.T) {
	runOnEachDisk(t, func(f *diskFixture) {
		path := f.mountOnDisk("run")
		f.runScript(path, ": >edited; seq 9999 | head -c 8192 | tee log mtime patched reference touched; touch -d @1000000000 log; sync -f .")
		f.cutPower()
		f.reboot()
		require.Equal(f.t, "8192 1000000000\n", f.runScript(path, "stat -c '%s %Y' log"))
		requireRefusal := func() {
			_, err := f.commit(path)
			require.ErrorIs(f.t, err, client.ErrBaseDamaged)
			require.ErrorContains(f.t, err, `"edited" may be incomplete, and so may 5 other file(s), such as ["log" "mtime" "patched" "reference" "touched"]`)
		}
		for _, script := range []string{
			"printf a >>edited; seq 99999 >>log; touch -m mtime; echo x | dd of=patched conv=notrunc status=none; touch touched; echo a >>touched; " +
				"touch -a -d 2001-01-01 deleted; touch -r deleted reference",
			"echo b | tee -a edited log; sync edited log",
		} {
			f.runScript(path, script)
			requireRefusal()
			f.executor.Kill()
			f.executor.Restart()
		}
		f.cutPower()
		f.reboot()
		requireRefusal()

		// The new content of "edited" and of "mtime" starts with their torn bytes.
		f.runScript(path, "printf 'ab\nc\n' >edited; seq 9999 >mtime; echo new >patched; echo more >>patched; touch -a log reference touched; chmod 600 log")
		_, err := f.commit(path)
		require.NoError(f.t, err)
		f.runScript(path, "echo c >>log")
		_, err = f.commit(path)
		require.NoError(f.t, err)
		f.runScript(path, "diff -r . "+f.mountHead())
	})
}

// A set-user-ID file gets no sentinel extent.
func TestTornFileWithoutASentinelIsRefusedAfterAnAppend(t *testing.T) {
	f := newDiskFixture(t, testcluster.Copy, "ext4")
	path := f.mountOnDisk("run")
	f.runScript(path, "seq 9999 | head -c 8192 | tee appended rewritten; chmod u+s appended rewritten; sync -f .")
	f.cutPower()
	f.reboot()
	f.runScript(path, "echo a >>appended; echo a >rewritten")
	_, err := f.commit(path)
	require.ErrorContains(t, err, `"appended" may be incomplete: `)
	f.runScript(path, "touch -a appended")
	_, err = f.commit(path)
	require.NoError(t, err)
}

func TestPathAboveTheLengthLimitLeavesTornFilesMarked(t *testing.T) {
	testcluster.RunOnEachBackend(t, func(t *testing.T, backend string) {
		f := newDiskFixture(t, backend, "ext4")
		path := f.mountOnDisk("run")
		f.runScript(path, `: >torn; mkdir -p deep/$(printf '%0250d/' $(seq 17)); sync -f .`)
		f.cutPower()
		f.reboot()
		_, err := f.commit(path) // It waits for the recovery.
		require.ErrorContains(t, err, "4095")
		f.runScript(path, "rm -r deep; chmod 600 torn; mv torn renamed")
		_, err = f.commit(path)
		require.ErrorIs(t, err, client.ErrBaseDamaged)
		f.runScript(path, "touch -a renamed")
		_, err = f.commit(path)
		require.NoError(t, err)
	})
}

// defineWait defines the shell function wait_for_tick, which returns once the file system's clock has advanced.
const defineWait = `wait_for_tick() { clock=$(mktemp -p .); start=$(stat -c %z $clock); ` +
	`until [ "$(stat -c %z $clock)" != "$start" ]; do touch $clock; done; rm $clock; }; `

func TestConfirmationAfterAnAppendOutlastsAMetadataChange(t *testing.T) {
	testcluster.RunOnEachBackend(t, func(t *testing.T, backend string) {
		f := newDiskFixture(t, backend, "ext4")
		path := f.mountOnDisk("run")
		f.runScript(path, "seq 9999 | head -c 8192 | tee mode name old-times touched; sync -f .")
		f.cutPower()
		f.reboot()
		_, err := f.commit(path) // It waits for the recovery.
		require.ErrorIs(t, err, client.ErrBaseDamaged)
		f.runScript(path, defineWait+"echo a | tee -a mode name old-times touched; wait_for_tick; touch -a mode name; touch touched; "+
			"touch -m -d 2001-01-01 deleted; touch -r deleted old-times; wait_for_tick; chmod +x mode touched; mv name renamed")
		_, err = f.commit(path)
		require.ErrorContains(t, err, `"old-times" may be incomplete, and so may 1 other file(s), such as ["touched"]`)
		f.runScript(path, "rm old-times touched")
		_, err = f.commit(path)
		require.NoError(t, err)
		f.runScript(path, "diff -r . "+f.mountHead())
	})
}
