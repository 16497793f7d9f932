package storage

import (
	"errors"
	"io"
	"io/fs"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/storage/state"
	"github.com/quillfern/snapws/proto/pb"
)

type failingReader struct {
	pebble.Reader
	err error
}

func (r failingReader) Get([]byte) ([]byte, io.Closer, error) { return nil, nil, r.err }

func TestFailedReadOfTheStateSendsTheCallerToAnotherNode(t *testing.T) {
	for cause, expected := range map[error]apierror.Code{
		&fs.PathError{Op: "read", Path: "1.sst", Err: syscall.EIO}:    apierror.Unavailable,
		&fs.PathError{Op: "open", Path: "1.sst", Err: syscall.EMFILE}: apierror.Unavailable,
		pebble.ErrCorruption: apierror.Unavailable,
		pebble.ErrNotFound:   apierror.NotFound,
		errors.New("a bug"):  apierror.Internal,
	} {
		_, err := state.NewView(failingReader{err: cause}).GetWorkspace(&pb.GetWorkspaceRequest{Workspace: "notes"})
		require.Equal(t, expected, apierror.From(classifyReadError(err)).Code, cause)
	}
}
