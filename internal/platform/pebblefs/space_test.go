package pebblefs

import (
	"context"
	"io"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

const testReserveBytes = 4

// smallDisk writes as many bytes as are free. Only the reserve gives its bytes back.
type smallDisk struct {
	vfs.FS
	freeBytes atomic.Int64
}

type smallDiskFile struct {
	vfs.File
	disk *smallDisk
}

func (d *smallDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: uint64(d.freeBytes.Load()), TotalBytes: 1000}, nil
}

func (d *smallDisk) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := d.FS.Create(name, category)
	return smallDiskFile{file, d}, err
}

func (d *smallDisk) Remove(name string) error {
	err := d.FS.Remove(name)
	if err == nil {
		d.freeBytes.Add(testReserveBytes)
	}
	return err
}

func (f smallDiskFile) Write(data []byte) (int, error) {
	count, err := f.File.Write(data[:min(int64(len(data)), f.disk.freeBytes.Load())])
	if f.disk.freeBytes.Add(-int64(count)); err == nil && count < len(data) {
		err = syscall.ENOSPC
	}
	return count, err
}

func TestWriteUsesTheReserveAndThenWaits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		disk := &smallDisk{FS: vfs.NewMem()}
		disk.freeBytes.Store(100)
		guard := NewSpaceGuard(ctx, disk, "/", testReserveBytes)
		go guard.MaintainReserve(ctx)
		file, err := guard.Create("/log", vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		results := make(chan error, 1)
		writeWithFreeBytes := func(data string, freeBytes int64) {
			time.Sleep(time.Minute)
			disk.freeBytes.Store(freeBytes)
			go func() {
				_, err := file.Write([]byte(data))
				results <- err
			}()
			time.Sleep(time.Minute)
		}

		writeWithFreeBytes("abcde", 1)
		require.NoError(t, <-results, "the reserve makes room")
		writeWithFreeBytes("fgh", 1)
		require.True(t, guard.IsWaiting())
		disk.freeBytes.Store(100)
		require.NoError(t, <-results)
		require.False(t, guard.IsWaiting())
		writeWithFreeBytes("ijk", 0)
		require.NoError(t, <-results, "the reserve was allocated again")
		writeWithFreeBytes("l", 0)
		cancel()
		require.ErrorIs(t, <-results, syscall.ENOSPC)

		stored, err := disk.Open("/log")
		require.NoError(t, err)
		content, err := io.ReadAll(stored)
		require.NoError(t, err)
		require.Equal(t, "abcdefghijk", string(content))
	})
}

// quotaDisk reports free space, and refuses to preallocate while isExhausted is set.
type quotaDisk struct {
	smallDisk
	isExhausted atomic.Bool
}

type exhaustedFile struct{ vfs.File }

func (exhaustedFile) Preallocate(int64, int64) error { return syscall.EDQUOT }

func (d *quotaDisk) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := d.FS.OpenReadWrite(name, category, options...)
	if d.isExhausted.Load() {
		file = exhaustedFile{file}
	}
	return file, err
}

func TestReserveThatDoesNotFitShowsAQuota(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := &quotaDisk{smallDisk: smallDisk{FS: vfs.NewMem()}}
		disk.freeBytes.Store(100)
		disk.isExhausted.Store(true)
		guard := NewSpaceGuard(t.Context(), disk, "/", testReserveBytes)
		go guard.MaintainReserve(t.Context())
		synctest.Wait()
		require.True(t, guard.IsOverQuota())
		names, err := disk.List("/")
		require.NoError(t, err)
		require.Empty(t, names)

		disk.isExhausted.Store(false)
		time.Sleep(time.Minute)
		require.False(t, guard.IsOverQuota())
	})
}
