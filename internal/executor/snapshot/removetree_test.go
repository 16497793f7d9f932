package snapshot

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// It is not parallel, because it lowers a limit of the process.
func TestRemoveTreeNeedsFewDescriptors(t *testing.T) {
	const descriptorLimit = 256
	top := filepath.Join(t.TempDir(), "top")
	deepest := filepath.Join(top, strings.Repeat("d/", 2*descriptorLimit))
	require.NoError(t, os.MkdirAll(deepest, 0o700))
	for path := deepest; path != top; path = filepath.Dir(path) {
		require.NoError(t, os.WriteFile(path+"/file", nil, 0o600))
		require.NoError(t, os.Chmod(path, 0))
	}
	parent, err := os.Open(filepath.Dir(top))
	require.NoError(t, err)
	defer parent.Close()
	var limit unix.Rlimit
	require.NoError(t, unix.Getrlimit(unix.RLIMIT_NOFILE, &limit))
	require.NoError(t, unix.Setrlimit(unix.RLIMIT_NOFILE, &unix.Rlimit{Cur: descriptorLimit, Max: limit.Max}))
	err = RemoveTree(int(parent.Fd()), "top")
	require.NoError(t, unix.Setrlimit(unix.RLIMIT_NOFILE, &limit))
	require.NoError(t, err)
	require.NoDirExists(t, top)
}
