package testcluster

import (
	"crypto/sha256"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"testing"

	"github.com/gofrs/flock"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/test/releasebuild"
)

// GetModuleRoot returns the directory of go.mod.
func GetModuleRoot(t testing.TB) string {
	t.Helper()
	root, err := findModuleRoot()
	require.NoError(t, err)
	return root
}

var findModuleRoot = sync.OnceValues(func() (string, error) {
	output, err := exec.Command("go", "env", "GOMOD").Output()
	if err != nil {
		return "", fmt.Errorf("go env GOMOD: %w", err)
	}
	root := filepath.Dir(strings.TrimSpace(string(output)))
	// Listing the sources makes them inputs of the test, so go test does not reuse a result after the product changed.
	for _, name := range []string{"client", "cmd", "internal", "proto"} {
		if err := filepath.WalkDir(filepath.Join(root, name), func(_ string, _ fs.DirEntry, err error) error { return err }); err != nil {
			return "", err
		}
	}
	return root, nil
})

var buildOnce = sync.OnceValues(buildBinary)

// GetBinary returns the snapws executable: $SNAPWS_TEST_BINARY, or else one built from this checkout.
func GetBinary(t testing.TB) string {
	t.Helper()
	RequireIntegration(t)
	if path := os.Getenv("SNAPWS_TEST_BINARY"); path != "" {
		return path
	}
	path, err := buildOnce()
	require.NoError(t, err)
	return path
}

// buildBinary keeps one executable per checkout and variant, which test packages share and go build brings up to date.
func buildBinary() (string, error) {
	root, err := findModuleRoot()
	if err != nil {
		return "", err
	}
	key := sha256.Sum256(fmt.Append(nil, root, IsRaceEnabled))
	directory, lock, err := lockCacheDirectory(fmt.Sprintf("%x", key[:8]))
	if err != nil {
		return "", err
	}
	defer lock.Close()
	path := filepath.Join(directory, "snapws")
	command := exec.Command("go", "build", "-buildvcs=false", "-tags=failpoints", "-race="+strconv.FormatBool(IsRaceEnabled),
		"-o", path, "./cmd/snapws")
	command.Dir = root
	if output, err := command.CombinedOutput(); err != nil {
		return "", fmt.Errorf("go build: %w\n%s", err, output)
	}
	return path, nil
}

// BuildCommit returns the executable of a commit of this repository.
func BuildCommit(t testing.TB, commit string) string {
	t.Helper()
	RequireIntegration(t)
	return releasebuild.BuildCommand(t, commit)
}

// lockCacheDirectory uses the file system of the clusters, so that each can link the executable.
func lockCacheDirectory(name string) (directory string, lock *flock.Flock, err error) {
	directory = filepath.Join(os.TempDir(), fmt.Sprint("snapws-binaries-uid", os.Getuid()), name)
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return "", nil, err
	}
	lock = flock.New(filepath.Join(directory, "lock"))
	return directory, lock, lock.Lock()
}

// installBinary gives a cluster its own link to source, which other users can run and a later build does not replace.
// Across file systems a child process copies it: a descriptor of this one could leak into a concurrent fork and cause ETXTBSY.
func installBinary(t testing.TB, source, target string) {
	t.Helper()
	if unix.Linkat(unix.AT_FDCWD, source, unix.AT_FDCWD, target, unix.AT_SYMLINK_FOLLOW) != nil {
		RunTool(t, "install", "-m", "755", source, target)
	}
}

// RunTool runs a program that must succeed, and returns its output.
func RunTool(t testing.TB, name string, arguments ...string) string {
	t.Helper()
	output, err := exec.Command(name, arguments...).CombinedOutput()
	require.NoError(t, err, "%s %q: %s", name, arguments, output)
	return string(output)
}
