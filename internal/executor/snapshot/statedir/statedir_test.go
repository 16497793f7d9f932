package statedir

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/format/id"
)

// /dev/shm is a mount of its own, as a data directory usually is.
func TestEndedMountIsDeletedOnAnotherFileSystem(t *testing.T) {
	t.Setenv("TMPDIR", "/dev/shm")
	path, mountID := t.TempDir(), id.New[id.Mount]()
	directory, err := Open(path)
	require.NoError(t, err)
	require.NoError(t, os.MkdirAll(filepath.Join(directory.GetPath(mountID), "upper"), 0o700))
	require.NoError(t, directory.Remove(mountID))
	directory.Close()
	entries, err := os.ReadDir(filepath.Join(path, "mounts"))
	require.NoError(t, err)
	require.Empty(t, entries)
}
