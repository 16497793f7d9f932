package fault

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/testcluster"
)

// unlimitedOverlay is the overlay backend without a size limit.
const unlimitedOverlay = "unlimited"

// diskFixture is a cluster whose first executor has its data directory and its mounts on a disk of its own.
type diskFixture struct {
	*testcluster.Cluster
	t        *testing.T
	executor *node
	disk     *disk
}

func newDiskFixture(t *testing.T, variant, fileSystem string) *diskFixture {
	return newDiskFixtureWithBinary(t, variant, fileSystem, "")
}

func newDiskFixtureWithBinary(t *testing.T, variant, fileSystem, binary string) *diskFixture {
	testcluster.RequirePrivilege(t)
	requireFileSystem(t, fileSystem)
	// mkfs.btrfs fails if another test detaches or shuts down a loop device that it inspects, so it runs before t.Parallel.
	formattedImage := filepath.Join(t.TempDir(), "disk.img")
	testcluster.RunTool(t, "truncate", "--size=1G", formattedImage)
	testcluster.RunTool(t, "mkfs."+fileSystem, "-q", formattedImage)
	t.Parallel()
	config := testcluster.Config{StorageCount: 1, Backend: variant, Binary: binary}
	if variant == unlimitedOverlay {
		config.Backend, config.ExecutorFlags = testcluster.Overlay, []string{"--mount-size-limit=none"}
	}
	f := &diskFixture{Cluster: testcluster.Init(t, config), t: t}
	f.executor = f.Executors[0]
	f.disk = attachFormattedDisk(t, f.executor, "loop", func(image string) { require.NoError(t, os.Rename(formattedImage, image)) })
	f.StartAll()
	source := f.NewDirectory()
	f.runScript(source, "mkdir kept; echo old | tee kept/file edited deleted")
	f.Create("ws", source)
	return f
}

func requireFileSystem(t *testing.T, fileSystem string) {
	if _, err := exec.LookPath("mkfs." + fileSystem); err != nil {
		t.Skip(err)
	}
	if types, _ := os.ReadFile("/proc/filesystems"); !bytes.Contains(types, []byte(fileSystem)) {
		t.Skip("the kernel has not loaded " + fileSystem)
	}
}

func runOnEachDisk(t *testing.T, test func(*diskFixture)) {
	for _, variant := range []string{testcluster.Overlay, unlimitedOverlay, testcluster.Copy} {
		for _, fileSystem := range []string{"ext4", "xfs", "btrfs"} {
			t.Run(variant+"-"+fileSystem, func(t *testing.T) { test(newDiskFixture(t, variant, fileSystem)) })
		}
	}
}

func (f *diskFixture) runScript(directory, script string) string {
	return testcluster.RunTool(f.t, "sh", "-euc", `cd "$0"; `+script, directory)
}

func (f *diskFixture) mountOnDisk(name string) string {
	mount, err := f.executor.Client.Mount(f.t.Context(), "ws", filepath.Join(f.disk.mountPoint, name), client.MountOptions{})
	require.NoError(f.t, err)
	return mount.Path
}

// cutPower skips the test on a kernel that cannot shut the file system down, such as Btrfs before Linux 6.19.
func (f *diskFixture) cutPower() {
	f.executor.Kill()
	f.executor.KillDeviceServer()
	if err := f.disk.shutDown(); errors.Is(err, unix.ENOTTY) {
		f.t.Skip(err)
	} else {
		require.NoError(f.t, err)
	}
}

func (f *diskFixture) reboot() {
	f.disk.restorePower()
	f.executor.Restart()
}

func (f *diskFixture) commit(path string) (client.CommitResult, error) {
	return f.executor.Client.Commit(f.t.Context(), path, client.CommitOptions{})
}

// mountHead shows the newest generation on the executor that has no faults.
func (f *diskFixture) mountHead() string {
	return f.Mount(f.Executors[1], "ws", client.MountOptions{}).Path
}

func TestPowerLossKeepsTheFilesOfACommit(t *testing.T) {
	runOnEachDisk(t, func(f *diskFixture) {
		path := f.mountOnDisk("run")
		f.disk.syncFiles()
		// The later scripts change no content, but replace an inode, or change one that cannot be opened.
		for _, script := range []string{
			"echo new >>edited; rm deleted; mkdir -p d/e; seq 9999 >d/e/added; ln -s edited link", "echo old >kept/new; mv kept/new kept/file",
			"touch -h -d 2001-01-01 link",
		} {
			f.runScript(path, script)
			saved, err := f.commit(path)
			require.NoError(f.t, err)
			f.cutPower()
			f.reboot()
			require.Equal(f.t, saved.Generation, f.commitTornFiles(path).Generation)
			f.runScript(path, "diff -r . "+f.mountHead())
		}
	})
}

// A rebase writes the run's changes again, and deletes their previous copy.
func TestPowerLossKeepsTheChangesOfARebase(t *testing.T) {
	const listTree = "find . -mindepth 1 -printf '%p %y %m %l\n' -type f -printf '%p %T@\n' -exec cksum {} + | sort"
	f := newDiskFixture(t, testcluster.Overlay, "ext4")
	path, upstream := f.mountOnDisk("run"), f.mountHead()
	// Only the last script makes the rebase sync the whole pool.
	for _, script := range []string{
		"echo new >>edited; rm deleted; mkdir -p d/e empty; seq 9999 >d/e/added; ln d/e/added hardlink; chmod 600 kept/file", "rm -r kept", "ln -s edited link",
	} {
		// Btrfs commits a whole transaction for the first fsync in a new subvolume. The second rebase reuses the one that the first has freed.
		for _, step := range []string{"true", script} {
			f.runScript(upstream, "echo line >>upstream")
			_, err := f.Executors[1].Client.Commit(t.Context(), upstream, client.CommitOptions{})
			require.NoError(t, err)
			f.runScript(path, step)
			_, err = f.executor.Client.Rebase(t.Context(), path, client.RebaseOptions{AcceptTornFiles: true})
			require.NoError(t, err)
		}
		expected := f.runScript(path, listTree)
		f.executor.Pause() // Its exit would end the previous overlay, which syncs the pool.
		f.disk.cutPower()
		f.executor.Kill()
		f.executor.KillDeviceServer()
		f.reboot()
		require.Equal(t, expected, f.runScript(path, listTree))
	}
}

// Each run replaces one file by the next in every commit, and syncs nothing.
func TestPowerLossUnderLoadUndoesNoCommit(t *testing.T) {
	const runCount, minCommitCount = 4, 5
	getContent := func(number int64) []byte { return bytes.Repeat(fmt.Appendln(nil, number), 5000) }
	runOnEachDisk(t, func(f *diskFixture) {
		var paths [runCount]string
		var savedNumbers [runCount]atomic.Int64
		for run := range paths {
			paths[run] = f.mountOnDisk(fmt.Sprint("run", run))
		}
		f.disk.syncFiles()
		getName := func(run int, number int64) string { return fmt.Sprintf("run%d-%d", run, number) }
		var runs sync.WaitGroup
		defer runs.Wait()
		defer f.executor.Kill()
		for run, path := range paths {
			runs.Go(func() {
				for number := int64(1); os.WriteFile(filepath.Join(path, getName(run, number)), getContent(number), 0o644) == nil; number++ {
					_ = os.Remove(filepath.Join(path, getName(run, number-2))) // The first two commits have no such file.
					if _, err := f.commit(path); err != nil {
						return
					}
					savedNumbers[run].Store(number)
				}
			})
		}
		for run := range paths {
			testcluster.WaitUntil(f.t, "each run has committed", func() bool { return savedNumbers[run].Load() >= minCommitCount })
		}
		f.cutPower()
		runs.Wait()
		f.reboot()
		for _, path := range paths {
			_, _ = f.commit(path) // It reports a pending commit, if there is one.
			f.requireFenced(path)
		}
		head := f.mountHead()
		for run := range paths {
			number := savedNumbers[run].Load()
			content, err := os.ReadFile(filepath.Join(head, getName(run, number)))
			require.NoError(f.t, err)
			require.True(f.t, bytes.Equal(getContent(number), content), "%s has %d bytes", getName(run, number), len(content))
			require.NoFileExists(f.t, filepath.Join(head, getName(run, number-2)))
		}
	})
}

// The boot ID stays the same, as when a disk is detached and attached again.
func TestNewCopyHasNoChangesAfterAPowerLoss(t *testing.T) {
	f := newDiskFixture(t, testcluster.Copy, "ext4")
	path := f.mountOnDisk("run")
	f.runScript(f.disk.mountPoint, "touch other; sync other") // This commits the journal, which has the copy's inodes.
	f.cutPower()
	f.reboot()
	require.False(t, f.commitTornFiles(path).Changed)
}

// The disk is a sparse image whose own file system is full for one writeback, like a thin volume.
func TestFailedWritebackIsNeverCommitted(t *testing.T) {
	f := newDiskFixture(t, testcluster.Copy, "ext4")
	thin := f.attachThinDisk()
	mount, err := f.executor.Client.Mount(t.Context(), "ws", filepath.Join(thin.mountPoint, "run"), client.MountOptions{})
	require.NoError(t, err)
	thin.syncFiles()
	f.runScript(mount.Path, "fallocate --length=1M edited; yes | head -c 1M | dd of=edited conv=notrunc status=none")
	f.failWriteback(thin, []string{"--file-system", thin.mountPoint}, mount.Path+"/edited")
	// Another program has seen the error, and the kernel reports it to no later process.
	for range 2 {
		f.executor.Stop()
		f.executor.Restart()
		_, err = f.commit(mount.Path)
		require.ErrorIs(t, err, client.ErrBaseDamaged)
	}
	mounts, err := f.executor.Client.ListMounts(t.Context())
	require.NoError(t, err)
	require.Contains(t, mounts[0].Problem, "writes to the mount were lost")
	require.ErrorIs(t, f.executor.Client.Unmount(t.Context(), mount.Path, client.UnmountOptions{}), client.ErrBaseDamaged)
	require.NoError(t, f.executor.Client.Unmount(t.Context(), mount.Path, client.UnmountOptions{Discard: true}))
}

// The file's own fsync has seen the error, and no syncfs has.
func TestWritebackErrorBelongsToTheMountsThatWereOpen(t *testing.T) {
	f := newDiskFixture(t, testcluster.Copy, "ext4")
	thin := f.attachThinDisk()
	loseWrite := func(directory string) {
		f.runScript(directory, "fallocate --length=1M lost; yes | head -c 1M | dd of=lost conv=notrunc status=none")
		f.failWriteback(thin, []string{directory + "/lost"}, directory+"/lost")
	}
	loseWrite(thin.mountPoint)
	mount, err := f.executor.Client.Mount(t.Context(), "ws", filepath.Join(thin.mountPoint, "run"), client.MountOptions{})
	require.NoError(t, err)
	f.runScript(mount.Path, "seq 300 | xargs touch") // So many files take a syncfs.
	_, err = f.commit(mount.Path)
	require.NoError(t, err)
	loseWrite(mount.Path)
	_, err = f.commit(mount.Path)
	require.ErrorIs(t, err, client.ErrBaseDamaged)
}

// attachThinDisk moves the executor to a disk whose image is on f.disk.
func (f *diskFixture) attachThinDisk() *disk { return f.attachThinDiskWith("ext4") }

// attachThinDiskWith takes ext4 or xfs.
func (f *diskFixture) attachThinDiskWith(fileSystem string) *disk {
	mountOptions, size, blockOption := "loop,noinit_itable", "256M", "4096"
	if fileSystem == "xfs" {
		requireFileSystem(f.t, fileSystem)
		mountOptions, size, blockOption = "loop", "300M", "size=4096"
	}
	f.executor.Stop()
	thin := attachFormattedDisk(f.t, f.executor, mountOptions, func(image string) {
		testcluster.RunTool(f.t, "truncate", "--size="+size, image)
		testcluster.RunTool(f.t, "mkfs."+fileSystem, "-q", "-b", blockOption, image)
		testcluster.RunTool(f.t, "fallocate", "--length="+size, image)
	})
	f.executor.Restart()
	return thin
}

// punchBlocks removes the blocks of paths, which are on d, from its image.
func punchBlocks(t *testing.T, d *disk, paths ...string) {
	image, err := os.OpenFile(d.image, os.O_RDWR, 0)
	require.NoError(t, err)
	defer image.Close()
	listing := testcluster.RunTool(t, "filefrag", append([]string{"-e", "-b4096"}, paths...)...)
	for _, match := range regexp.MustCompile(`(?m)^ *\d+: *\d+\.\. *\d+: *(\d+)\.\. *\d+: *(\d+):`).FindAllStringSubmatch(listing, -1) {
		var firstBlock, blockCount int64
		_, err := fmt.Sscan(match[1]+" "+match[2], &firstBlock, &blockCount)
		require.NoError(t, err)
		require.NoError(t, unix.Fallocate(int(image.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, firstBlock*4096, blockCount*4096))
	}
}

// failWriteback makes the kernel fail to write the dirty pages of paths, whose blocks are allocated, and of no other file on thin.
func (f *diskFixture) failWriteback(thin *disk, syncArguments []string, paths ...string) {
	punchBlocks(f.t, thin, paths...)
	f.disk.syncFiles() // ext4 reuses the blocks only after a journal commit.
	defer f.disk.fillUp()()
	if exec.Command("sync", syncArguments...).Run() == nil {
		f.t.Skip("the kernel wrote the pages before the disk was full")
	}
}

func TestCopyFromAnOlderDiskCannotCommit(t *testing.T) {
	f := newDiskFixture(t, testcluster.Copy, "ext4")
	older := &disk{t: t, image: f.NewPath(), mountPoint: f.NewDirectory(), mountOptions: "loop"}
	testcluster.RunTool(t, "mkfs.ext4", "-q", older.image, "64M")
	older.mountImage()
	mount, err := f.executor.Client.Mount(t.Context(), "ws", older.mountPoint+"/run", client.MountOptions{})
	require.NoError(t, err)
	f.executor.Stop()
	f.runScript(f.Directory, fmt.Sprintf("fsfreeze --freeze %[1]s; cp %[2]s %[2]s.old; fsfreeze --unfreeze %[1]s", older.mountPoint, older.image))
	f.executor.Restart()
	f.runScript(mount.Path, "rm deleted")
	_, err = f.commit(mount.Path)
	require.NoError(t, err)
	f.executor.Stop()
	older.image += ".old"
	older.restorePower()
	f.executor.Restart()
	_, err = f.commit(mount.Path)
	require.ErrorIs(t, err, client.ErrBaseDamaged)
}

func TestOlderDataDirectoryDoesNotHideADeletion(t *testing.T) {
	t.Parallel()
	t.Run("file", func(t *testing.T) { testDeletionAfterOlderDataDirectory(t, "touch") })
	t.Run("empty directory", func(t *testing.T) { testDeletionAfterOlderDataDirectory(t, "mkdir") })
}

func testDeletionAfterOlderDataDirectory(t *testing.T, createCommand string) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Config{StorageCount: 1, ExecutorCount: 1, Backend: testcluster.Copy})
	executor, backup := cluster.Executors[0], cluster.NewPath()
	cluster.Create("ws", "")
	mount := cluster.Mount(executor, "ws", client.MountOptions{})
	executor.Stop()
	executor.SaveDisk(backup)
	executor.Restart()
	testcluster.RunTool(t, createCommand, mount.Path+"/added")
	requireCommit(t, executor, mount)
	executor.Wipe()
	executor.RestoreDisk(backup)
	executor.Restart()
	require.NoError(t, os.Remove(mount.Path+"/added"))
	_, err := executor.Client.Commit(t.Context(), mount.Path, client.CommitOptions{})
	require.ErrorIs(t, err, client.ErrBaseExpired)
	require.ErrorIs(t, executor.Client.Unmount(t.Context(), mount.Path, client.UnmountOptions{}), client.ErrBaseExpired)
	_, err = executor.Client.DrainWithCheckpoints(t.Context(), client.CheckpointOptions{})
	require.ErrorIs(t, err, client.ErrBaseExpired)
	for _, options := range []client.RebaseOptions{{}, {Ours: []string{"added"}}} {
		_, err = executor.Client.Rebase(t.Context(), mount.Path, options)
		require.ErrorIs(t, err, client.ErrConflict)
		require.NoFileExists(t, mount.Path+"/added")
		require.NoDirExists(t, mount.Path+"/added")
	}
	_, err = executor.Client.Rebase(t.Context(), mount.Path, client.RebaseOptions{Theirs: []string{"added"}})
	require.NoError(t, err)
	require.NoError(t, os.Remove(mount.Path+"/added"))
	requireCommit(t, executor, mount)
}

func TestFailedWritebackOfTheCacheReachesNoNewMount(t *testing.T) {
	f := newDiskFixture(t, testcluster.Overlay, "ext4")
	source := f.NewDirectory()
	f.runScript(source, "head -c 8M /dev/urandom >large")
	_, err := f.Executors[1].Client.Create(t.Context(), "large", client.CreateOptions{From: source})
	require.NoError(t, err)
	thin := f.attachThinDisk()
	f.Mount(f.executor, "large", client.MountOptions{ReadOnly: true, Complete: true})
	segments, err := filepath.Glob(f.executor.DataDirectory + "/cache/*/*.segment")
	require.NoError(t, err)
	f.failWriteback(thin, []string{"--file-system", thin.mountPoint}, segments...)
	f.runScript(f.executor.DataDirectory, "for segment in cache/*/*.segment; do dd if=$segment iflag=nocache count=0 status=none; done")
	f.runScript(source, "cmp large "+f.Mount(f.executor, "large", client.MountOptions{ReadOnly: true}).Path+"/large")
}

func TestEditThatAPowerLossToreIsNotCommitted(t *testing.T) {
	runOnEachDisk(t, func(f *diskFixture) {
		path := f.mountOnDisk("run")
		f.disk.syncFiles()
		// The last command persists the metadata so far. No data was synced.
		f.runScript(path, "echo new >temporary; mv temporary edited; echo more >>kept/file; touch other; sync other")
		f.cutPower()
		f.reboot()
		for _, paths := range [][]string{nil, {"edited"}, {"kept/file"}} {
			_, err := f.executor.Client.Commit(f.t.Context(), path, client.CommitOptions{Paths: paths})
			require.ErrorIs(f.t, err, client.ErrBaseDamaged)
		}
		head := f.mountHead()
		require.Equal(f.t, "old\nold\n", f.runScript(head, "cat edited kept/file"))
		f.executor.Kill()
		f.executor.Restart()
		f.requireFenced(path)
		f.commitTornFiles(path)
	})
}

// A small copy is flushed file by file, and a large one with its file system.
func TestNewMountCommitsASyncedFileAfterAPowerLoss(t *testing.T) {
	runOnEachDisk(t, func(f *diskFixture) {
		for _, fileCount := range []int{3, 300} {
			head := f.mountHead()
			f.runScript(head, fmt.Sprintf("for name in $(seq %d); do seq 2000 >kept/$name; done", fileCount))
			_, err := f.Executors[1].Client.Commit(f.t.Context(), head, client.CommitOptions{})
			require.NoError(f.t, err)
			path, name := f.mountOnDisk(fmt.Sprint("run-", fileCount)), fmt.Sprint("result-", fileCount)
			f.runScript(path, fmt.Sprintf("echo work >%[1]s; sync %[1]s .", name))
			f.cutPower()
			f.reboot()
			f.commitTornFiles(path)
			f.runScript(head, "echo work >"+name+"; diff -r . "+f.mountHead())
		}
	})
}

// The fdatasync of an overwrite commits no transaction of the journal.
func TestNewCopyKeepsAnOverwriteAfterFdatasync(t *testing.T) {
	for _, fileSystem := range []string{"ext4", "xfs"} {
		t.Run(fileSystem, func(t *testing.T) {
			f := newDiskFixture(t, testcluster.Copy, fileSystem)
			path := f.mountOnDisk("run")
			f.runScript(path, "echo new | dd of=edited conv=notrunc,fdatasync status=none")
			f.cutPower()
			f.reboot()
			f.commitTornFiles(path)
			require.Equal(t, "new\n", f.runScript(f.mountHead(), "cat edited"))
		})
	}
}
