package volume

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/executor/snapshot/statedir"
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

func TestEndedVolumeIsListedUntilItIsDestroyed(t *testing.T) {
	root := t.TempDir()
	pool, err := Open(filepath.Join(root, "overlay", "volumes"))
	require.NoError(t, err)
	defer pool.Close()
	if err := pool.Prepare(0); err != nil {
		t.Skip(err)
	}
	imagePath := filepath.Join(root, "image")
	v, err := pool.Acquire(imagePath, 4<<20, false)
	require.NoError(t, err)
	v.Detach()
	require.NoError(t, os.Remove(imagePath))
	require.Len(t, statedir.ListEndedPaths(root), 1)
	v.Release()
	require.Empty(t, statedir.ListEndedPaths(root))
	require.True(t, v.IsDeleted())
	next, err := pool.Acquire(imagePath, 4<<20, false)
	require.NoError(t, err)
	require.NotSame(t, v, next, "the free blocks of a used volume have the content of its deleted files")
}
