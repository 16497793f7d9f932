package runguard

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/platform/runroot"
)

func TestRegistryListsOnlyRunsThatReachAPath(t *testing.T) {
	t.Setenv(RegistryVariable, t.TempDir())
	userID := uint32(os.Geteuid())
	root, err := runroot.Create(t.TempDir())
	require.NoError(t, err)
	outsidePath := t.TempDir()
	_, removeEnded, err := Listen(filepath.Join(root, "ended"), userID)
	require.NoError(t, err)
	killedSocket, _, err := Listen(filepath.Join(root, "killed"), userID)
	require.NoError(t, err)

	require.Len(t, ListRegistered(outsidePath, userID), 2)
	require.Empty(t, ListRegistered(outsidePath, userID+1))
	require.Empty(t, ListRegistered(filepath.Join(root, "later"), userID))

	removeEnded()
	require.NoError(t, killedSocket.Close())
	guards := ListRegistered(outsidePath, userID)
	require.Len(t, guards, 1)
	require.NoError(t, os.Remove(filepath.Join(root, "killed"+socketSuffix)))
	guards[0].Hide(outsidePath)
	entries, err := os.ReadDir(GetRegistry(userID))
	require.NoError(t, err)
	require.Empty(t, entries)
}
