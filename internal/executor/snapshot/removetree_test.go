package snapshot

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/test/testcluster"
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

// overlayfs refuses to rename a lower directory with EXDEV if its redirect would exceed 256 bytes, or if redirects are disabled.
func TestRemoveTreeRemovesDeepLowerDirectories(t *testing.T) {
	testcluster.RequirePrivilege(t)
	directory := t.TempDir()
	require.NoError(t, unix.Mount("test", directory, "tmpfs", 0, ""))
	defer func() { require.NoError(t, unix.Unmount(directory, unix.MNT_DETACH)) }()
	deepPath := "top/" + strings.Repeat("dd/", maxRemovalDepth+12)
	for _, path := range []string{"lower/" + deepPath, "upper", "work", "merged"} {
		require.NoError(t, os.MkdirAll(filepath.Join(directory, path), 0o700))
	}
	mergedPath := filepath.Join(directory, "merged")
	require.NoError(t, unix.Mount("test", mergedPath, "overlay", 0, fmt.Sprintf("lowerdir=%[1]s/lower,upperdir=%[1]s/upper,workdir=%[1]s/work", directory)))
	require.NoError(t, os.MkdirAll(filepath.Join(mergedPath, deepPath, strings.Repeat("u/", 2*maxRemovalDepth)), 0o700))
	parent, err := os.Open(mergedPath)
	require.NoError(t, err)
	defer parent.Close()
	require.NoError(t, RemoveTree(int(parent.Fd()), "top"))
	require.NoDirExists(t, filepath.Join(mergedPath, "top"))
}
