//go:build integration

package device

import (
	"bytes"
	"context"
	"io"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/internal/format/id"
)

func TestServerAtItsDescriptorLimitRejectsOnlyNewFiles(t *testing.T) {
	const descriptorLimit = 256
	client, session, serverID := startServer(t)
	expected := bytes.Repeat([]byte{1}, blockSize)
	var files []*os.File
	defer func() { closeFiles(files) }()
	openFile := func() error {
		file, err := session.OpenGeneratedFile(id.New[ID](), blockSize, nil, func(context.Context) ([]byte, error) { return expected, nil })
		if err == nil {
			files = append(files, file)
		}
		return err
	}
	setLimit := func(limit uint64) {
		require.NoError(t, unix.Prlimit(serverID, unix.RLIMIT_NOFILE, &unix.Rlimit{Cur: limit, Max: descriptorLimit}, nil))
	}
	require.NoError(t, openFile())
	setLimit(1) // The kernel drops the descriptors of the request.
	require.ErrorIs(t, openFile(), errRejected)

	setLimit(descriptorLimit)
	for len(files) < descriptorLimit*3/4/segmentFileCount {
		require.NoError(t, openFile())
	}
	require.ErrorIs(t, openFile(), errRejected, "the next executor needs a descriptor")
	require.Same(t, session, client.getSession())
	for _, file := range files {
		actual, err := io.ReadAll(file)
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
}
