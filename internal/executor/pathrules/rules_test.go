package pathrules

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/proto/pb"
)

func TestRegenerablePaths(t *testing.T) {
	rules, err := New(nil)
	require.NoError(t, err)
	for path, expected := range map[string]bool{"a/__pycache__": true, "__pycache__/m.pyc": true, ".git/__pycache__/m.pyc": false, "m.pyc": false} {
		require.Equal(t, expected, rules.IsRegenerable(path), path)
	}
}

func TestInvalidGlobIsNamed(t *testing.T) {
	_, err := New(&pb.PathRules{Exclude: []string{"a["}})
	require.ErrorContains(t, err, `"a["`)
}

func TestExcludeRulesAgreeWithGit(t *testing.T) {
	if _, err := exec.LookPath("git"); err != nil {
		t.Skip("git is not installed")
	}
	paths := []string{"tmp/x", "a/tmp", "a/\xff.log", "log", "keep.log", "build/out", "build/keep.log", "script/build", "a/build/x", "out/keep", "out/d/x", "!x"}
	directory := t.TempDir()
	for _, path := range paths {
		require.NoError(t, os.MkdirAll(filepath.Join(directory, filepath.Dir(path)), 0o755))
		require.NoError(t, os.WriteFile(filepath.Join(directory, path), nil, 0o644))
	}
	require.NoError(t, exec.Command("git", "init", "-q", directory).Run())
	for _, globs := range [][]string{
		{"/tmp", "*.log"}, {"build/"}, {"*.log", "!keep.log", "build/"}, {"!keep.log", "*.log"}, {"out/**", "!out/keep"}, {"out/**", "log/**"},
		{"out/*", "!out/d/"}, {"*", "!*/", "!x"}, {`\!x`}, {"x", "!out/**"},
	} {
		rules, err := New(&pb.PathRules{Exclude: globs})
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(filepath.Join(directory, ".git/info/exclude"), []byte(strings.Join(globs, "\n")), 0o644))
		output, err := exec.Command("git", "-C", directory, "ls-files", "-z", "--others", "--exclude-from=.git/info/exclude").Output()
		require.NoError(t, err)
		for _, path := range paths {
			require.Equal(t, !slices.Contains(strings.Split(string(output), "\x00"), path), rules.IsExcluded(path, false), "%q under %q", path, globs)
		}
	}
}
