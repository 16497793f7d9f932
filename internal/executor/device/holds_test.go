//go:build integration

package device

import (
	"context"
	"io"
	"os"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/test/testcluster"
)

// A pipe stands for the mount, because its reader sees the last close.
func TestPendingReadDelaysOnlyTheHoldsOfItsFile(t *testing.T) {
	client, session, _ := startServer(t)
	isRequested, isAvailable := make(chan struct{}), make(chan struct{})
	makeAvailable := sync.OnceFunc(func() { close(isAvailable) })
	openFile := func() *os.File {
		file, err := session.OpenGeneratedFile(id.New[ID](), blockSize, nil, func(context.Context) ([]byte, error) {
			close(isRequested)
			<-isAvailable
			return make([]byte, blockSize), nil
		})
		require.NoError(t, err)
		t.Cleanup(func() { file.Close() })
		return file
	}
	holdAndRelease := func(virtualFile *os.File) (reader *os.File) {
		reader, writer, err := os.Pipe()
		require.NoError(t, err)
		t.Cleanup(func() { reader.Close() })
		release, err := client.HoldMount(int(writer.Fd()), []*os.File{virtualFile})
		require.NoError(t, err)
		require.NoError(t, writer.Close())
		release()
		return reader
	}
	waitForClose := func(reader *os.File, timeout time.Duration) error {
		require.NoError(t, reader.SetReadDeadline(time.Now().Add(timeout)))
		_, err := io.ReadAll(reader)
		return err
	}
	pendingFile, otherFile, readResult := openFile(), openFile(), make(chan error, 1)
	defer makeAvailable()
	go func() { _, err := pendingFile.ReadAt(make([]byte, blockSize), 0); readResult <- err }()
	<-isRequested

	pendingHold, otherHold := holdAndRelease(pendingFile), holdAndRelease(otherFile)
	require.NoError(t, waitForClose(otherHold, testcluster.WaitTimeout))
	require.ErrorIs(t, waitForClose(pendingHold, 50*time.Millisecond), os.ErrDeadlineExceeded)
	makeAvailable()
	require.NoError(t, <-readResult)
	require.NoError(t, waitForClose(pendingHold, testcluster.WaitTimeout))
}
