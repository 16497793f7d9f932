package cache

import (
	"testing"

	"github.com/stretchr/testify/require"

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
