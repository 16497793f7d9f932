package runroot

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCreateAcceptsOnlyItsOwnDirectory(t *testing.T) {
	scratchDirectory := filepath.Join(t.TempDir(), "missing")
	root, err := Create(scratchDirectory)
	require.NoError(t, err)
	require.NoError(t, os.Chmod(root, 0o700))
	_, err = Create(scratchDirectory)
	require.NoError(t, err)
	info, err := os.Stat(root)
	require.NoError(t, err)
	require.EqualValues(t, 0o711, info.Mode().Perm())

	require.NoError(t, os.Chmod(root, 0o777))
	_, err = Create(scratchDirectory)
	require.ErrorContains(t, err, "no other user may write")

	require.NoError(t, os.Remove(root))
	require.NoError(t, os.Symlink(t.TempDir(), root))
	_, err = Create(scratchDirectory)
	require.ErrorContains(t, err, "must be a directory")
}

func TestFind(t *testing.T) {
	for path, expected := range map[string]string{
		"/": "", "/tmp/snapws-runs-uid0": "", "/tmp/snapws-run-1/file": "",
		"/tmp/snapws-runs-uid0/mount": "/tmp/snapws-runs-uid0", "/snapws-runs-0/1/mount": "/snapws-runs-0",
	} {
		require.Equal(t, expected, Find(path), path)
	}
}
