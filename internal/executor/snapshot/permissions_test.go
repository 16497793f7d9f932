package snapshot

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/internal/executor/snapshot/usage"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/test/testcluster"
)

func TestMain(m *testing.M) {
	RunOpenerChild()
	testcluster.RunInMountNamespace(m)
}

// openUnprivilegedScanner returns a scanner that uses the opener, as one without root does.
func openUnprivilegedScanner(t *testing.T, directory string) *Scanner {
	root, err := os.Open(directory)
	require.NoError(t, err)
	parent, err := os.Open(filepath.Dir(directory)) // RemoveTree crosses no mount, and the temporary directory may be one.
	require.NoError(t, err)
	t.Cleanup(func() {
		require.NoError(t, errors.Join(root.Close(), RemoveTree(int(parent.Fd()), filepath.Base(directory)), parent.Close()))
	})
	scanner, err := NewScanner(ScannerConfig{Root: int(root.Fd())})
	require.NoError(t, err)
	scanner.usesOpener = true
	return scanner
}

func readMode(t *testing.T, path string) os.FileMode {
	info, err := os.Stat(path)
	require.NoError(t, err)
	return info.Mode().Perm()
}

// A change of mode, however brief, would change the ctime.
func TestDeniedFilesAreOpenedWithoutAChangeOfMode(t *testing.T) {
	testcluster.RequirePrivilege(t)
	random := rand.New(rand.NewPCG(1, 1))
	for range 50 {
		directory := t.TempDir()
		require.NoError(t, os.MkdirAll(directory+"/a/b", 0o700))
		require.NoError(t, os.WriteFile(directory+"/a/b/file", []byte("content"), 0o600))
		stats := map[string]unix.Stat_t{}
		for _, path := range []string{"/a/b/file", "/a/b", "/a"} {
			var stat unix.Stat_t
			require.NoError(t, errors.Join(os.Chmod(directory+path, os.FileMode(random.IntN(8)<<6)), unix.Stat(directory+path, &stat)))
			stats[path] = stat
		}
		scanner := openUnprivilegedScanner(t, directory)
		require.NoError(t, runWithoutFileCapabilities(func() error {
			if _, err := scanner.openPath(scanner.Root, "a/missing", fileFlags, 0); !errors.Is(err, unix.ENOENT) {
				return fmt.Errorf("opening a missing file gave %v, expected ENOENT", err) //nolint:errorlint // It may be nil.
			}
			file, err := scanner.openPath(scanner.Root, "a/b/file", fileFlags, 0)
			if err != nil {
				return err
			}
			defer unix.Close(file)
			return readChunkAt(file, 0, make([]byte, len("content")))
		}))
		for path, expected := range stats {
			var stat unix.Stat_t
			require.NoError(t, unix.Stat(directory+path, &stat))
			require.Equal(t, []any{expected.Mode, expected.Ctim}, []any{stat.Mode, stat.Ctim}, path)
		}
	}
}

func TestUpdaterFindsTheUserOfAFileBelowADirectoryThatDeniesAccess(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, os.Mkdir(directory+"/locked", 0o700))
	file, err := os.Create(directory + "/locked/file")
	require.NoError(t, err)
	defer file.Close()
	require.NoError(t, os.Chmod(directory+"/locked", 0o600))
	scanner := openUnprivilegedScanner(t, directory)

	updater, files := &Updater{site: UpdateSite{Published: scanner.Root}, scanner: scanner}, &usage.FileSet{}
	require.NoError(t, runWithoutFileCapabilities(func() error { return updater.addFile(files, manifest.Entry{Path: "locked/file"}) }))
	require.ErrorContains(t, files.CheckProcesses([]int{os.Getpid()}), `"locked/file" is open`)
	require.EqualValues(t, 0o600, readMode(t, directory+"/locked"))
}
