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

func TestTrailingSlashMatchesOnlyDirectories(t *testing.T) {
	rules, err := New(&pb.PathRules{Regenerable: []string{"build/", "out/**", "*.o"}, RegenerableIfIgnored: []string{"dist/", "__pycache__"}})
	require.NoError(t, err)
	// The results are those for a directory and for a file.
	for path, expected := range map[string][2]RegenerableMatch{
		"a/__pycache__": {MatchDefault, MatchIfIgnored}, "scripts/build": {MatchDeclared, NoMatch}, "out": {MatchDeclared, NoMatch},
		"a.o": {MatchDeclared, MatchDeclared}, "dist": {MatchIfIgnored, NoMatch}, "build/a": {}, "m.pyc": {},
	} {
		require.Equal(t, expected, [2]RegenerableMatch{rules.MatchRegenerable(path, true), rules.MatchRegenerable(path, false)}, path)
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
