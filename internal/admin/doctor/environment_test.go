package doctor

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFUSETimeoutIsReported(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, os.WriteFile(directory+"/default_request_timeout", []byte("0\n"), 0o600))
	require.NoError(t, checkFUSETimeouts(directory))
	require.NoError(t, os.WriteFile(directory+"/max_request_timeout", []byte("30\n"), 0o600))
	require.ErrorContains(t, checkFUSETimeouts(directory), "fs.fuse.max_request_timeout is 30 s")
}
