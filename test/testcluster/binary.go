package testcluster

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"testing"

	"github.com/gofrs/flock"
	"github.com/stretchr/testify/require"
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

var buildOnce = sync.OnceValues(func() (string, error) { return build(nil) })

// GetBinary returns the snapws executable: $SNAPWS_TEST_BINARY, or else one built from this checkout.
func GetBinary(t testing.TB) string {
	t.Helper()
	if path := os.Getenv("SNAPWS_TEST_BINARY"); path != "" {
		return path
	}
	path, err := buildOnce()
	require.NoError(t, err)
	return path
}

// BuildPatchedBinary builds snapws as if each absolute path in files had the given content.
func BuildPatchedBinary(t testing.TB, files map[string]string) string {
	t.Helper()
	path, err := build(files)
	require.NoError(t, err)
	return path
}

// build keeps one executable per checkout and variant, which test packages share and go build brings up to date.
func build(files map[string]string) (string, error) {
	root, err := findModuleRoot()
	if err != nil {
		return "", err
	}
	key := sha256.Sum256(fmt.Append(nil, root, IsRaceEnabled, files))
	directory, lock, err := lockCacheDirectory(fmt.Sprintf("%x", key[:8]))
	if err != nil {
		return "", err
	}
	defer lock.Close()
	overlay, err := writeOverlay(directory, files)
	if err != nil {
		return "", err
	}
	path := filepath.Join(directory, "snapws")
	command := exec.Command("go", "build", "-buildvcs=false", "-race="+strconv.FormatBool(IsRaceEnabled), "-overlay", overlay, "-o", path, "./cmd/snapws")
	command.Dir = root
	if output, err := command.CombinedOutput(); err != nil {
		return "", fmt.Errorf("go build: %w\n%s", err, output)
	}
	return path, nil
}

// BuildCommit returns the executable of a commit of this repository, which it builds once for each machine.
func BuildCommit(t testing.TB, commit string) string {
	t.Helper()
	directory, lock, err := lockCacheDirectory(commit)
	require.NoError(t, err)
	defer lock.Close()
	path := filepath.Join(directory, "snapws")
	if _, err := os.Stat(path); err != nil {
		source, archive := t.TempDir(), filepath.Join(t.TempDir(), "source.tar")
		RunTool(t, "git", "-C", GetModuleRoot(t), "archive", "--output", archive, commit)
		RunTool(t, "tar", "-C", source, "-xf", archive)
		RunTool(t, "go", "-C", source, "build", "-buildvcs=false", "-o", path+".tmp", "./cmd/snapws")
		require.NoError(t, os.Rename(path+".tmp", path))
	}
	return path
}

func lockCacheDirectory(name string) (directory string, lock *flock.Flock, err error) {
	cache, err := os.UserCacheDir()
	if err != nil {
		return "", nil, err
	}
	directory = filepath.Join(cache, "snapws-test", name)
	if err := os.MkdirAll(directory, 0o755); err != nil {
		return "", nil, err
	}
	lock = flock.New(filepath.Join(directory, "lock"))
	return directory, lock, lock.Lock()
}

func writeOverlay(directory string, files map[string]string) (string, error) {
	replacements := maps.Clone(files)
	for path, content := range files {
		replacements[path] = filepath.Join(directory, fmt.Sprintf("%x.go", sha256.Sum256([]byte(path))))
		if err := os.WriteFile(replacements[path], []byte(content), 0o644); err != nil {
			return "", err
		}
	}
	data, err := json.Marshal(map[string]any{"Replace": replacements})
	if err != nil {
		return "", err
	}
	path := filepath.Join(directory, "overlay.json")
	return path, os.WriteFile(path, data, 0o644)
}

// installBinary gives a cluster its own copy, which other users can run and a later build does not replace.
// A child process writes it: a descriptor of this one could leak into a concurrent fork and cause ETXTBSY.
func installBinary(t testing.TB, source, target string) {
	t.Helper()
	RunTool(t, "install", "-m", "755", source, target)
}

// RunTool runs a program that must succeed, and returns its output.
func RunTool(t testing.TB, name string, arguments ...string) string {
	t.Helper()
	output, err := exec.Command(name, arguments...).CombinedOutput()
	require.NoError(t, err, "%s %q: %s", name, arguments, output)
	return string(output)
}
