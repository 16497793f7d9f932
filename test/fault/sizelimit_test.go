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

// fillFile writes until that fails with ENOSPC, and checks that all that was accepted reaches the disk.
func fillFile(t *testing.T, path string) (byteCount int64) {
	file, err := os.Create(path)
	if err == nil {
		defer file.Close()
		for count := 0; err == nil; byteCount += int64(count) {
			count, err = file.Write(fillBlock)
		}
		assert.NoError(t, file.Sync())
	}
	assert.ErrorIs(t, err, syscall.ENOSPC)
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

// fillInodes creates empty files until that fails with ENOSPC.
func fillInodes(t *testing.T, directory string) (fileCount int) {
	for ; fileCount < 100_000; fileCount++ {
		if err := os.WriteFile(filepath.Join(directory, "empty"+strconv.Itoa(fileCount)), nil, 0o644); err != nil {
			require.ErrorIs(t, err, syscall.ENOSPC)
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
			}
			unassignedBytes := getFreeBytes(t, d.mountPoint)
			for _, mount := range mounts {
				unassignedBytes -= getFreeBytes(t, mount.Path)
			}
			require.Less(t, unassignedBytes, int64(smallDiskBytes/4), "the shares cover the rest")
			var writers sync.WaitGroup
			for index, mount := range mounts {
				writers.Go(func() { byteCounts[index] = fillFile(t, fmt.Sprint(mount.Path, "/large", index)) })
			}
			writers.Wait()
			maxFreeBytes := int64(smallDiskBytes / 4)
			if stop == nil {
				// A running executor gives a run that was refused early a new share of what slower runs have left.
				// Beside its reserve of 48 MiB, it withholds the metadata of each volume that has been synced, which is below 10 MiB.
				maxFreeBytes = int64(48+10*len(mounts)) << 20
				for round := range 4 {
					for index, mount := range mounts {
						writers.Go(func() { fillFile(t, fmt.Sprint(mount.Path, "/rest", index, "-", round)) })
					}
					writers.Wait()
				}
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
	fileCount := fillInodes(t, mount.Path)
	require.NoError(t, os.Remove(mount.Path+"/empty0"))
	byteCount := fillFile(t, mount.Path+"/large")
	require.InEpsilon(t, sizeLimit, byteCount, 0.03)
	executor.Restart()
	require.Zero(t, fillFile(t, mount.Path+"/more"))

	executor.Kill()
	d.cutPower()
	require.NoError(t, errors.Join(unix.Unmount(mount.Path, unix.MNT_DETACH), unix.Unmount(other.Path, unix.MNT_DETACH)))
	d.restorePower()
	executor.Restart()
	requireFilled(t, mount.Path+"/large", byteCount)
	require.Zero(t, fillFile(t, mount.Path+"/more"))
	require.NoError(t, os.Remove(mount.Path+"/empty1"), "the overlay is writable")
	_, err = executor.Client.Commit(t.Context(), mount.Path, client.CommitOptions{})
	require.ErrorIs(t, err, client.ErrBaseDamaged)
	require.ErrorContains(t, err, `"empty10" may be incomplete`)
	_, err = executor.Client.Commit(t.Context(), mount.Path, client.CommitOptions{AcceptTornFiles: true})
	require.NoError(t, err)
	saved := cluster.Mount(executor, "ws", client.MountOptions{})
	requireFilled(t, saved.Path+"/large", byteCount)
	require.FileExists(t, fmt.Sprint(saved.Path, "/empty", fileCount-1))
	testcluster.RunTool(t, "diff", "-r", mount.Path, saved.Path)
}

// Another program fills the disk while the executor is down. A light run loses nothing, and a run that did lose writes cannot commit.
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
	require.Error(t, writeAndSync(heavy.Path+"/large", content))
	executor.Restart()
	_, err := executor.Client.Mount(t.Context(), "ws", cluster.NewPath(), client.MountOptions{})
	require.ErrorIs(t, err, client.ErrNoSpace)
	heal()
	_, err = executor.Client.Commit(t.Context(), heavy.Path, client.CommitOptions{})
	require.ErrorContains(t, err, "writes to the mount were lost")
	require.NoError(t, executor.Client.Unmount(t.Context(), heavy.Path, client.UnmountOptions{Discard: true}))
	requireCommit(t, executor, light)
	saved, err := os.ReadFile(cluster.Mount(executor, "ws", client.MountOptions{}).Path + "/small")
	require.NoError(t, err)
	require.True(t, bytes.Equal(content[:1<<20], saved))
}

// The disk has room for the second workspace only until the run's dirty pages are written.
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
	_, err := executor.Client.Mount(t.Context(), "large", cluster.NewPath(), client.MountOptions{})
	require.ErrorIs(t, err, client.ErrNoSpace)
	testcluster.RunTool(t, "sync", mount.Path+"/dirty")
	requireFilled(t, mount.Path+"/dirty", int64(len(data)))
	requireCommit(t, executor, mount)
}

func TestExecutorStartsWithoutFreeInodes(t *testing.T) {
	for _, backend := range []string{testcluster.Overlay, testcluster.Copy} {
		t.Run(backend, func(t *testing.T) {
			cluster, executor, d := startOnSmallDisk(t, backend)
			mount, err := executor.Client.Mount(t.Context(), "ws", filepath.Join(d.mountPoint, "run"), client.MountOptions{})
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

// The writes are accepted, and fail in the background. Only the image can tell the next boot.
func TestLostWritesAreDetectedAfterAReboot(t *testing.T) {
	for _, isOrderly := range []bool{true, false} {
		t.Run(fmt.Sprint("orderly=", isOrderly), func(t *testing.T) {
			cluster, executor, d := startOnSmallDisk(t, testcluster.Overlay)
			mount := cluster.Mount(executor, "ws", client.MountOptions{})
			executor.Kill()
			heal := d.fillUp()
			require.NoError(t, os.WriteFile(mount.Path+"/large", bytes.Repeat(fillBlock, 32<<20/len(fillBlock)), 0o644))
			require.Error(t, exec.Command("sync", mount.Path+"/large").Run())
			heal()
			_ = exec.Command("sync", "--file-system", mount.Path).Run() // It fails if the volume has stopped.
			if !isOrderly {
				d.cutPower()
			}
			require.NoError(t, unix.Unmount(mount.Path, 0))
			if !isOrderly {
				d.restorePower()
			}
			executor.Restart()
			if isOrderly { // A second reboot.
				executor.Stop()
				require.NoError(t, unix.Unmount(mount.Path, 0))
				executor.Restart()
			}
			_, err := executor.Client.Commit(t.Context(), mount.Path, client.CommitOptions{})
			if isOrderly || err != nil {
				require.ErrorContains(t, err, "writes to the mount were lost")
			} else if info, err := os.Stat(mount.Path + "/large"); err == nil { // A power loss may undo the writes, but not leave holes in them.
				requireFilled(t, mount.Path+"/large", info.Size())
			}
			require.NoError(t, executor.Client.Unmount(t.Context(), mount.Path, client.UnmountOptions{Discard: true}))
		})
	}
}
