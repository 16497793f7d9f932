package volume

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/internal/executor/snapshot"
)

func TestGetShare(t *testing.T) {
	const large = 1 << 40
	require.EqualValues(t, 45, getShare(100, []int64{large, 10, large}, true), "a small demand leaves the rest to the others")
	require.EqualValues(t, 0, getShare(-1, []int64{large}, true))
	demands := []int64{large, large, large, large, large, large, large, large, large, large}
	require.EqualValues(t, 9<<30, getShare(40<<30, demands, true))
	require.EqualValues(t, 4<<30, getShare(40<<30, demands, false))
}

func TestGetAllowance(t *testing.T) {
	require.EqualValues(t, 5+minRoundedShare-1, getAllowance(5, minRoundedShare-1), "a small share is exact")
	require.EqualValues(t, 9<<30, getAllowance(1<<20, 9<<30+1<<20))
	require.EqualValues(t, 9<<30, getAllowance(2<<20, 9<<30+100<<20), "a small change of the free space changes no setting")
	require.EqualValues(t, 9<<30-allowanceStep, getAllowance(0, 9<<30-1), "an allowance never exceeds its share")
}

func TestOpenSettingShowsLaterErrors(t *testing.T) {
	directory := t.TempDir()
	pool, err := Open(filepath.Join(directory, "volumes"))
	require.NoError(t, err)
	defer pool.Close()
	if err := pool.Prepare(0); err != nil {
		t.Skip(err)
	}
	v, err := pool.Acquire(filepath.Join(directory, "image"), 4<<20, false)
	require.NoError(t, err)
	require.NoError(t, v.CheckIntegrity())
	require.NoError(t, v.writeSetting("trigger_fs_error", 1))
	require.Eventually(t, func() bool { return v.CheckIntegrity() != nil }, time.Minute, time.Millisecond) // ext4 counts the error in a worker.
	require.ErrorContains(t, v.CheckIntegrity(), "writes to the mount were lost")
}

func TestVolumeIsReusedOnlyIfNoFileIsOpen(t *testing.T) {
	directory := t.TempDir()
	pool, err := Open(filepath.Join(directory, "volumes"))
	require.NoError(t, err)
	defer pool.Close()
	if err := pool.Prepare(0); err != nil {
		t.Skip(err)
	}
	for name, staysOpen := range map[string]bool{"closed": false, "open": true} {
		v, err := pool.Acquire(filepath.Join(directory, name), 4<<20, false)
		require.NoError(t, err)
		run, err := v.OpenRunDirectory(name)
		require.NoError(t, err)
		file, err := os.Create(snapshot.GetDescriptorPath(run) + "/secret")
		require.NoError(t, err)
		require.NoError(t, unix.Close(run))
		if !staysOpen {
			require.NoError(t, file.Close())
		}
		v.Detach()
		v.Release()
		file.Close()
		isSpare := false
		pool.destroySpares(func(spare *Volume) bool {
			if spare == v {
				entries, err := os.ReadDir(snapshot.GetDescriptorPath(v.runs))
				isSpare = err == nil && len(entries) == 0
			}
			return false
		})
		require.Equal(t, !staysOpen, isSpare, name)
	}
}
