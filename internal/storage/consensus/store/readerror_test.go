package store

import (
	"io"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

func TestFailedReadForASnapshotStopsTheNode(t *testing.T) {
	toggle := &errorfs.Toggle{Injector: errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileReadAt && strings.HasSuffix(operation.Path, ".sst") {
			return syscall.EIO
		}
		return nil
	})}
	var isStopped atomic.Bool
	s, err := Open(Options{FS: errorfs.Wrap(vfs.NewMem(), toggle), Directory: "/data", OnFailure: func(err error) {
		if strings.Contains(err.Error(), "for a snapshot") {
			isStopped.Store(true)
		}
	}})
	require.NoError(t, err)
	defer s.Close()
	require.NoError(t, s.State().Set([]byte("skey"), []byte("value"), pebble.NoSync))
	require.NoError(t, s.State().Flush())
	toggle.On()
	defer toggle.Off()
	_, err = s.ExportTable(s.State(), nil, 1<<20, io.Discard)
	require.ErrorIs(t, err, syscall.EIO)
	require.True(t, isStopped.Load())
}
