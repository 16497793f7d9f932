package devcluster

import (
	"os"
	"path/filepath"
	"strconv"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestUsersDoNotShareAPortBlock(t *testing.T) {
	// The block stays claimed on this machine, so no other cluster listens on it.
	ports, err := AllocatePorts(t.TempDir(), blockSize)
	require.NoError(t, err)
	parent, firstCluster := t.TempDir(), t.TempDir()
	firstClaims, secondClaims := filepath.Join(parent, "snapws-ports-1"), filepath.Join(parent, "snapws-ports-2")
	require.NoError(t, os.Mkdir(firstClaims, 0o755))
	require.NoError(t, os.Mkdir(secondClaims, 0o755))
	name := strconv.Itoa(ports[0])
	require.NoError(t, os.Symlink(firstCluster, filepath.Join(firstClaims, name)))
	require.False(t, claimBlock(secondClaims, ports[0], t.TempDir()))
	require.NoFileExists(t, filepath.Join(secondClaims, name))

	require.False(t, isClaimedByAnotherUser(filepath.Join(firstClaims, name)), "the claim is the user's own")
	require.NoError(t, os.Remove(firstCluster))
	require.False(t, isClaimedByAnotherUser(filepath.Join(secondClaims, name)), "the claim is stale")
}

func TestClaimDirectoryIgnoresTheUmask(t *testing.T) {
	path := filepath.Join(t.TempDir(), "claims")
	defer syscall.Umask(syscall.Umask(0o077))
	require.NoError(t, createClaimDirectory(path))
	info, err := os.Stat(path)
	require.NoError(t, err)
	require.Equal(t, os.FileMode(0o755), info.Mode().Perm())
}
