package fault

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"sync"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/testcluster"
)

const smallDiskBytes = 512 << 20

var fillBlock = bytes.Repeat([]byte("0123456789abcdef"), 4096)

// startOnSmallDisk starts an executor whose data directory is on a disk of smallDiskBytes, with 4,096 inodes.
func startOnSmallDisk(t *testing.T, backend string) (*testcluster.Cluster, *node, *disk) {
	testcluster.RequirePrivilege(t)
	t.Parallel()
	cluster := testcluster.Init(t, testcluster.Config{ExecutorCount: 1, Backend: backend})
	executor := cluster.Executors[0]
	d := attachDiskOfSize(t, executor, fmt.Sprint(smallDiskBytes>>20, "M"), "-N", "4096")
	cluster.StartAll()
	cluster.Create("ws", "")
	return cluster, executor, d
}

func isSpaceError(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}

// fillFile writes until that fails for lack of space, and checks that all that was accepted reaches the disk.
func fillFile(t *testing.T, path string) (byteCount int64) {
	file, err := os.Create(path)
	if err == nil {
		defer file.Close()
		for count := 0; err == nil; byteCount += int64(count) {
			count, err = file.Write(fillBlock)
		}
		assert.NoError(t, file.Sync())
	}
	assert.True(t, isSpaceError(err), err)
	return byteCount
}

// requireFilled reads a file that fillFile wrote from the disk.
func requireFilled(t *testing.T, path string, expectedSize int64) {
	if expectedSize == 0 {
		return
	}
	file, err := os.Open(path)
	require.NoError(t, err)
	defer file.Close()
	require.NoError(t, unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED))
	for block := make([]byte, len(fillBlock)); expectedSize > 0; expectedSize -= int64(len(block)) {
		block = block[:min(int64(len(block)), expectedSize)]
		_, err := io.ReadFull(file, block)
		require.NoError(t, err)
		require.True(t, bytes.Equal(fillBlock[:len(block)], block), "%q has other content %d bytes before its end", path, expectedSize)
	}
}

// fillInodes creates empty files until that fails for lack of space.
func fillInodes(t *testing.T, directory string) (fileCount int) {
	for ; fileCount < 100_000; fileCount++ {
		if err := os.WriteFile(filepath.Join(directory, "empty"+strconv.Itoa(fileCount)), nil, 0o644); err != nil {
			require.True(t, isSpaceError(err), err)
			return fileCount
		}
	}
	require.Fail(t, "the number of files is not bounded")
	return fileCount
}

func getFreeBytes(t *testing.T, path string) int64 {
	var status unix.Statfs_t
	require.NoError(t, unix.Statfs(path, &status))
	return int64(status.Bavail) * status.Bsize
}

func requireCommit(t *testing.T, executor *node, mount client.Mount) {
	_, err := executor.Client.Commit(t.Context(), mount.Path, client.CommitOptions{})
	require.NoError(t, err)
}

func TestOneRunCannotFillTheDisk(t *testing.T) {
	cluster, executor, _ := startOnSmallDisk(t, testcluster.Overlay)
	filling, other := cluster.Mount(executor, "ws", client.MountOptions{}), cluster.Mount(executor, "ws", client.MountOptions{})
	byteCount := fillFile(t, filling.Path+"/large")
	require.InEpsilon(t, smallDiskBytes/4, byteCount, 0.1)
	require.NoError(t, os.WriteFile(other.Path+"/note", fillBlock, 0o644))
	requireCommit(t, executor, other)
	requireCommit(t, executor, filling)
	requireFilled(t, cluster.Mount(executor, "ws", client.MountOptions{}).Path+"/large", byteCount)
}

func TestRunsTogetherLeaveTheReserve(t *testing.T) {
	for name, stop := range map[string]func(*node){"running": nil, "stopped": (*node).Stop} {
		t.Run(name, func(t *testing.T) {
			cluster, executor, d := startOnSmallDisk(t, testcluster.Overlay)
			mounts, byteCounts := make([]client.Mount, 12), make([]int64, 12)
			for index := range mounts {
				mounts[index] = cluster.Mount(executor, "ws", client.MountOptions{})
			}
			if stop != nil {
				stop(executor)
				require.Less(t, getFreeBytes(t, d.mountPoint), int64(smallDiskBytes/4), "the pool covers the rest")
			}
			var writers sync.WaitGroup
			for index, mount := range mounts {
				writers.Go(func() { byteCounts[index] = fillFile(t, fmt.Sprint(mount.Path, "/large", index)) })
			}
			writers.Wait()
			maxFreeBytes := int64(smallDiskBytes / 4)
			if stop == nil {
				// The reserve is 48 MiB, and the pool grows in steps of 16 MiB.
				maxFreeBytes = (48 + 16 + 16) << 20
				round := 0
				testcluster.WaitUntil(t, "the pool has grown up to the reserve", func() bool {
					round++
					for index, mount := range mounts {
						writers.Go(func() { fillFile(t, fmt.Sprint(mount.Path, "/rest", index, "-", round)) })
					}
					writers.Wait()
					return getFreeBytes(t, d.mountPoint) < maxFreeBytes
				})
			}
			require.Greater(t, getFreeBytes(t, d.mountPoint), int64(32<<20))
			require.Less(t, getFreeBytes(t, d.mountPoint), maxFreeBytes, "the runs could use the rest")
			if stop != nil {
				executor.Restart()
			}
			for index, mount := range mounts {
				requireFilled(t, fmt.Sprint(mount.Path, "/large", index), byteCounts[index])
				requireCommit(t, executor, mount)
			}
		})
	}
}

func TestSizeLimitHoldsThroughRebaseRestartAndPowerLoss(t *testing.T) {
	const sizeLimit = 3_000_000
	cluster, executor, d := startOnSmallDisk(t, testcluster.Overlay)
	mount := cluster.Mount(executor, "ws", client.MountOptions{SizeLimit: sizeLimit})
	require.EqualValues(t, sizeLimit, mount.SizeLimit)
	other := cluster.Mount(executor, "ws", client.MountOptions{})
	require.NoError(t, os.WriteFile(other.Path+"/note", fillBlock, 0o644))
	requireCommit(t, executor, other)
	_, err := executor.Client.Rebase(t.Context(), mount.Path, client.RebaseOptions{})
	require.NoError(t, err)

	executor.Kill()
	require.NoError(t, errors.Join(os.WriteFile(mount.Path+"/first", nil, 0o644), os.WriteFile(mount.Path+"/second", nil, 0o644)))
	byteCount := fillFile(t, mount.Path+"/large")
	require.InDelta(t, sizeLimit+128<<10, byteCount, 128<<10, "the quota has a margin of 256 KiB")
	require.Less(t, fillInodes(t, mount.Path), 1000, "inodes count against the same limit")
	require.NoError(t, os.Remove(mount.Path+"/first"))
	executor.Restart()
	require.Zero(t, fillFile(t, mount.Path+"/more"))

	executor.Kill()
	d.cutPower()
	require.NoError(t, errors.Join(unix.Unmount(mount.Path, unix.MNT_DETACH), unix.Unmount(other.Path, unix.MNT_DETACH)))
	d.restorePower()
	executor.Restart()
	requireFilled(t, mount.Path+"/large", byteCount)
	require.Zero(t, fillFile(t, mount.Path+"/more"))
	require.NoError(t, os.Remove(mount.Path+"/second"), "the overlay is writable")
	_, err = executor.Client.Commit(t.Context(), mount.Path, client.CommitOptions{})
	require.ErrorIs(t, err, client.ErrBaseDamaged)
	_, err = executor.Client.Commit(t.Context(), mount.Path, client.CommitOptions{AcceptTornFiles: true})
	require.NoError(t, err)
	saved := cluster.Mount(executor, "ws", client.MountOptions{})
	requireFilled(t, saved.Path+"/large", byteCount)
	testcluster.RunTool(t, "diff", "-r", mount.Path, saved.Path)
}

// Another program fills the disk while the executor is down. No run loses a write.
func TestDiskThatAnotherProgramFills(t *testing.T) {
	cluster, executor, d := startOnSmallDisk(t, testcluster.Overlay)
	light, heavy := cluster.Mount(executor, "ws", client.MountOptions{}), cluster.Mount(executor, "ws", client.MountOptions{})
	executor.Kill()
	heal := d.fillUp()
	content := make([]byte, 32<<20)
	rand.Read(content)
	writeAndSync := func(path string, data []byte) error {
		file, err := os.Create(path)
		require.NoError(t, err)
		_, err = file.Write(data)
		return errors.Join(err, file.Sync(), file.Close())
	}
	require.NoError(t, writeAndSync(light.Path+"/small", content[:1<<20]))
	require.NoError(t, writeAndSync(heavy.Path+"/large", content))
	executor.Restart()
	_, err := executor.Client.Mount(t.Context(), "ws", cluster.NewPath(), client.MountOptions{})
	require.ErrorIs(t, err, client.ErrNoSpace)
	heal()
	requireCommit(t, executor, heavy)
	requireCommit(t, executor, light)
	head := cluster.Mount(executor, "ws", client.MountOptions{})
	for name, expected := range map[string][]byte{"small": content[:1<<20], "large": content} {
		saved, err := os.ReadFile(filepath.Join(head.Path, name))
		require.NoError(t, err)
		require.True(t, bytes.Equal(expected, saved), name)
	}
}

// The second workspace leaves the disk less free space than the run's dirty pages need.
func TestCacheLeavesRoomForAcceptedWrites(t *testing.T) {
	cluster, executor, d := startOnSmallDisk(t, testcluster.Overlay)
	source, content := cluster.NewDirectory(), make([]byte, 150<<20)
	rand.Read(content)
	require.NoError(t, os.WriteFile(source+"/random", content, 0o644))
	cluster.Create("large", source)
	executor.Stop()
	require.NoError(t, os.RemoveAll(filepath.Join(executor.DataDirectory, "cache")))
	d.syncFiles()
	executor.Restart()
	mount := cluster.Mount(executor, "ws", client.MountOptions{})
	var status unix.Statfs_t
	require.NoError(t, unix.Statfs(d.mountPoint, &status))
	testcluster.RunTool(t, "fallocate", "--length", fmt.Sprint(int64(status.Bavail)*status.Bsize-180<<20), filepath.Join(d.mountPoint, "ballast"))
	data := bytes.Repeat(fillBlock, 56<<20/len(fillBlock))
	require.NoError(t, os.WriteFile(mount.Path+"/dirty", data, 0o644))
	_, err := executor.Client.Mount(t.Context(), "large", cluster.NewPath(), client.MountOptions{Complete: true})
	require.NoError(t, err)
	testcluster.RunTool(t, "sync", mount.Path+"/dirty")
	requireFilled(t, mount.Path+"/dirty", int64(len(data)))
	require.NoError(t, os.Remove(filepath.Join(d.mountPoint, "ballast")))
	d.syncFiles()
	requireCommit(t, executor, mount)
}

func TestExecutorStartsWithoutFreeInodes(t *testing.T) {
	for _, backend := range []string{testcluster.Overlay, testcluster.Copy} {
		t.Run(backend, func(t *testing.T) {
			cluster, executor, d := startOnSmallDisk(t, backend)
			options := map[string]client.MountOptions{testcluster.Overlay: {SizeLimit: 256 << 10}}[backend] // It bounds the inodes in the pool.
			mount, err := executor.Client.Mount(t.Context(), "ws", filepath.Join(d.mountPoint, "run"), options)
			require.NoError(t, err)
			outside := filepath.Join(d.mountPoint, "outside")
			require.NoError(t, os.Mkdir(outside, 0o755))
			executor.Kill()
			fillInodes(t, mount.Path)
			fillInodes(t, outside)
			executor.Restart()
			_, err = executor.Client.Commit(t.Context(), mount.Path, client.CommitOptions{})
			require.NoError(t, err)
			require.NoError(t, executor.Client.Unmount(t.Context(), mount.Path, client.UnmountOptions{Discard: true}))
			require.NoError(t, os.RemoveAll(outside))
			testcluster.WaitUntil(t, "a mount succeeds", func() bool {
				_, err := executor.Client.Mount(t.Context(), "ws", cluster.NewPath(), client.MountOptions{})
				return err == nil
			})
		})
	}
}

func TestCopyBackendRefusesASizeLimit(t *testing.T) {
	cluster, executor, _ := startOnSmallDisk(t, testcluster.Copy)
	path := cluster.NewPath()
	_, err := executor.Client.Mount(t.Context(), "ws", path, client.MountOptions{SizeLimit: 1 << 20})
	require.ErrorIs(t, err, client.ErrInvalidArgument)
	require.NoDirExists(t, path)
	require.Zero(t, cluster.Mount(executor, "ws", client.MountOptions{}).SizeLimit)
}

// The writes are accepted, and fail in the background. No executor runs between that and the reboot, so only the reboot's fence is left.
// An orderly stop must not lift it. AcceptTornFiles does, and saves the files as they read then.
func TestLostWritesAreDetectedAfterAReboot(t *testing.T) {
	for _, isOrderly := range []bool{true, false} {
		t.Run(fmt.Sprint("orderly=", isOrderly), func(t *testing.T) {
			cluster, executor, d := startOnSmallDisk(t, testcluster.Overlay)
			mount := cluster.Mount(executor, "ws", client.MountOptions{})
			executor.Kill()
			heal, content := failPoolWrites(t, executor, d), bytes.Repeat(fillBlock, 32<<20/len(fillBlock))
			writeErr := os.WriteFile(mount.Path+"/large", content, 0o644) // The pool's periodic commit can make it refuse writes at any time.
			require.Error(t, errors.Join(writeErr, exec.Command("sync", mount.Path+"/large").Run()))
			heal()
			_ = exec.Command("sync", "--file-system", mount.Path).Run() // It fails if the pool has stopped.
			if !isOrderly {
				d.cutPower()
			}
			d.restorePower()
			executor.Restart()
			if isOrderly { // A second reboot.
				executor.Stop()
				d.restorePower()
				executor.Restart()
			}
			_, err := executor.Client.Commit(t.Context(), mount.Path, client.CommitOptions{})
			require.ErrorIs(t, err, client.ErrBaseDamaged)
			require.ErrorContains(t, err, "its machine or file system has restarted")
			actual, _ := os.ReadFile(mount.Path + "/large") // The file may be lost as a whole.
			require.False(t, bytes.Equal(content, actual), "the fixture has lost no write")
			_, err = executor.Client.Commit(t.Context(), mount.Path, client.CommitOptions{AcceptTornFiles: true})
			require.NoError(t, err)
			testcluster.RunTool(t, "diff", "-r", mount.Path, cluster.Mount(executor, "ws", client.MountOptions{}).Path)
		})
	}
}

func TestLostWriteThatTheExecutorSawOutlastsAReboot(t *testing.T) {
	cluster, executor, d := startOnSmallDisk(t, testcluster.Overlay)
	mount := cluster.Mount(executor, "ws", client.MountOptions{})
	loseOverwrite(t, executor, d, mount.Path+"/lost")
	executor.Stop()
	require.NoError(t, unix.Unmount(mount.Path, unix.MNT_DETACH))
	d.restorePower()
	executor.Restart()
	_, err := executor.Client.Commit(t.Context(), mount.Path, client.CommitOptions{AcceptTornFiles: true})
	require.ErrorIs(t, err, client.ErrBaseDamaged)
	require.ErrorContains(t, err, "writes to the mount were lost")
}

func TestIncomingFilesDoNotCountAgainstTheSizeLimit(t *testing.T) {
	cluster, executor, _ := startOnSmallDisk(t, testcluster.Overlay)
	mount, upstream := cluster.Mount(executor, "ws", client.MountOptions{SizeLimit: 1 << 20}), cluster.Mount(executor, "ws", client.MountOptions{})
	testcluster.RunTool(t, "sh", "-ec", `cd "$0"; seq 4000 | xargs touch`, upstream.Path)
	requireCommit(t, executor, upstream)
	require.NoError(t, os.WriteFile(mount.Path+"/first", []byte("1"), 0o644))
	_, err := executor.Client.Rebase(t.Context(), mount.Path, client.RebaseOptions{})
	require.NoError(t, err)
	require.InDelta(t, 2<<20, fillFile(t, mount.Path+"/second"), 3<<19, "the allowance of 4 MB exceeds what their inodes take")
}

func TestClonesFitTheSizeLimitAfterARebaseAndAResume(t *testing.T) {
	cluster, executor, _ := startOnSmallDisk(t, testcluster.Overlay)
	mount := cluster.Mount(executor, "ws", client.MountOptions{SizeLimit: 4 << 20})
	testcluster.RunTool(t, "sh", "-ec", `cd "$0"; head -c 1M /dev/urandom >model; for i in $(seq 12); do cp --reflink=always model $i; done`, mount.Path)
	_, err := executor.Client.Rebase(t.Context(), mount.Path, client.RebaseOptions{})
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(mount.Path+"/after", fillBlock, 0o644))
	checkpoint, err := executor.Client.Checkpoint(t.Context(), mount.Path, client.CheckpointOptions{})
	require.NoError(t, err)
	resumed := cluster.Mount(executor, "ws", client.MountOptions{SizeLimit: 4 << 20, Checkpoint: checkpoint.ID})
	testcluster.RunTool(t, "sh", "-ec", `cd "$0"; echo edit >>1; for i in $(seq 2 12); do cmp "$1/model" $i; done`, resumed.Path, mount.Path)
}
