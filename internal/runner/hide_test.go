package runner

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// The descriptor's path resolves to a removed directory, like a lookup that precedes the end of the run that owns it.
func TestSocketDirectoryThatIsBeingRemovedNeedsNoCover(t *testing.T) {
	path := filepath.Join(t.TempDir(), "sockets")
	require.NoError(t, os.Mkdir(path, 0o755))
	directory, err := os.Open(path)
	require.NoError(t, err)
	defer directory.Close()
	require.NoError(t, os.Remove(path))
	var hidden HiddenPaths
	hidden.Sockets = []string{fmt.Sprintf("/proc/self/fd/%d/mount.sock", directory.Fd())}
	require.NoError(t, hideSockets(hidden, nil))
}
