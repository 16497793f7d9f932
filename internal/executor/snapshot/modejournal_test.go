package snapshot

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestModesOfAnInterruptedCaptureAreRestored(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, os.Mkdir(directory+"/d", 0o700))
	require.NoError(t, os.WriteFile(directory+"/d/file", nil, 0o200))
	require.NoError(t, os.Chmod(directory+"/d", 0o200))
	root, err := os.Open(directory)
	require.NoError(t, err)
	defer root.Close()
	scanner, err := NewScanner(ScannerConfig{Root: int(root.Fd()), StateDirectory: t.TempDir()})
	require.NoError(t, err)
	// The process dies before it restores either mode.
	parent, _, err := scanner.openDenied(scanner.Root, "d", directoryFlags, 0o500)
	require.NoError(t, err)
	defer unix.Close(parent)
	file, _, err := scanner.openDenied(parent, "d/file", fileFlags, 0o400)
	require.NoError(t, err)
	defer unix.Close(file)

	require.NoError(t, scanner.RestoreModes())
	for _, descriptor := range []int{parent, file} {
		var stat unix.Stat_t
		require.NoError(t, unix.Fstat(descriptor, &stat))
		require.EqualValues(t, 0o200, stat.Mode&0o777)
	}
	require.NoError(t, unix.Fchmod(parent, 0o700))
	records, err := os.ReadDir(scanner.StateDirectory)
	require.NoError(t, err)
	require.Empty(t, records)
}
