package cli

import (
	"context"
	"io"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/internal/platform/cleanuptime"
)

func TestOutputThatIsReportedAsIncompleteLacksItsEnd(t *testing.T) {
	var descriptors [2]int
	require.NoError(t, unix.Pipe2(descriptors[:], unix.O_CLOEXEC)) // As a standard output does, it blocks.
	reader, writer := os.NewFile(uintptr(descriptors[0]), "reader"), os.NewFile(uintptr(descriptors[1]), "writer")
	defer reader.Close()
	var cancel context.CancelFunc
	output, result := &boundedOutput{file: writer}, make([]byte, 4<<20)
	output.ctx, cancel = cleanuptime.WithTimeout(t.Context(), time.Nanosecond, 0)
	defer cancel()
	_, err := output.Write(result)
	require.ErrorContains(t, err, "the output is incomplete")
	require.NoError(t, writer.Close()) // The blocked write goes on.
	byteCount, err := io.Copy(io.Discard, reader)
	require.NoError(t, err)
	require.Less(t, int(byteCount), len(result))
}
