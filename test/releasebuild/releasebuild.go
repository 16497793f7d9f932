// Package releasebuild builds executables from earlier commits of this repository, once for each machine.
package releasebuild

import (
	"crypto/sha256"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/gofrs/flock"
	"github.com/stretchr/testify/require"
)

// BuildCommand returns the snapws executable of commit.
func BuildCommand(t testing.TB, commit string) string {
	return build(t, commit, commit, "")
}

// BuildProgram returns the executable of mainSource, a main package that imports the packages of commit.
func BuildProgram(t testing.TB, commit, mainSource string) string {
	return build(t, commit, fmt.Sprintf("%s-%.8x", commit, sha256.Sum256([]byte(mainSource))), mainSource)
}

func build(t testing.TB, commit, cacheKey, mainSource string) string {
	t.Helper()
	cache, err := os.UserCacheDir()
	require.NoError(t, err)
	directory := filepath.Join(cache, "snapws-test", cacheKey)
	require.NoError(t, os.MkdirAll(directory, 0o755))
	lock := flock.New(filepath.Join(directory, "lock"))
	require.NoError(t, lock.Lock())
	defer lock.Close()
	path := filepath.Join(directory, "snapws")
	if _, err := os.Stat(path); err == nil {
		return path
	}
	source, archive, target := t.TempDir(), filepath.Join(t.TempDir(), "source.tar"), "./cmd/snapws"
	runTool(t, "git", "-C", filepath.Dir(runTool(t, "go", "env", "GOMOD")), "archive", "--output", archive, commit)
	runTool(t, "tar", "-C", source, "-xf", archive)
	if mainSource != "" {
		target = "main.go"
		require.NoError(t, os.WriteFile(filepath.Join(source, target), []byte(mainSource), 0o644))
	}
	runTool(t, "go", "-C", source, "build", "-buildvcs=false", "-o", path+".tmp", target)
	require.NoError(t, os.Rename(path+".tmp", path))
	return path
}

func runTool(t testing.TB, name string, arguments ...string) string {
	t.Helper()
	output, err := exec.Command(name, arguments...).CombinedOutput()
	require.NoError(t, err, "%s %q: %s", name, arguments, output)
	return strings.TrimSpace(string(output))
}
