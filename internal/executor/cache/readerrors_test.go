package cache

import (
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/quillfern/snapws/internal/format/id"
)

func TestReadErrorMakesTheNextCheckHashTheSegments(t *testing.T) {
	c := openCache(t, t.TempDir(), 0)
	var errorCount uint64
	c.config.CountReadErrors = func() uint64 { return errorCount }
	pin, _ := pinVersion(t, c, id.New[id.Workspace](), id.Mount{}, version{}.replaceFiles(0, 20, 100_000))
	defer pin.Release()
	errorCount++
	require.NoError(t, pin.CheckIntegrity(), "the error was that of another file")

	segment := pin.ListAttached()[0]
	flipByte(t, segment.path)
	segment.stamp = segment.takeStamp()
	require.NoError(t, pin.CheckIntegrity(), "without a new error, nothing is hashed")
	errorCount++
	require.ErrorIs(t, pin.CheckIntegrity(), ErrDamaged)
}

func TestReadErrorOfAMountThatEndsUncheckedReachesNoLaterPin(t *testing.T) {
	c, workspaceID, v := openCache(t, t.TempDir(), 0), id.New[id.Workspace](), version{}.replaceFiles(0, 20, 100_000)
	var errorCount uint64
	c.config.CountReadErrors = func() uint64 { return errorCount }
	pin, _ := pinVersion(t, c, workspaceID, id.New[id.Mount](), v)
	segment := pin.ListAttached()[0]
	flipByte(t, segment.path)
	segment.stamp = segment.takeStamp()
	errorCount++
	pin.Release()
	pin, fetchedCount := pinVersion(t, c, workspaceID, id.Mount{}, v)
	defer pin.Release()
	require.Equal(t, 1, fetchedCount)
}

func TestContinualReadErrorsOfOtherFilesDamageNoSegment(t *testing.T) {
	c, workspaceID, v := openCache(t, t.TempDir(), 0), id.New[id.Workspace](), version{}.replaceFiles(0, 20, 100_000)
	var errorCount atomic.Uint64
	c.config.CountReadErrors = func() uint64 { return errorCount.Add(1) }
	pin, _ := pinVersion(t, c, workspaceID, id.Mount{}, v)
	defer pin.Release()
	var checks errgroup.Group
	for range 8 {
		checks.Go(func() (err error) {
			for count := 0; count < 10 && err == nil; count++ {
				pin.workspace.CheckSegments()
				err = pin.CheckIntegrity()
			}
			return err
		})
	}
	require.NoError(t, checks.Wait())
}
