package pathrules

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/proto/pb"
)

func TestRules(t *testing.T) {
	rules, err := New(&pb.PathRules{Atomic: []string{"*.lmdb", "data/*.idx", "repos/*/store/**"}, Exclude: []string{"/tmp", "*.log"}})
	require.NoError(t, err)
	database := []string{"d/m.db", "d/m.db-wal", "d/m.db-shm", "d/m.db-journal"}
	for path, expected := range map[string][]string{
		".git": {".git"}, "a/.git/refs/x.db": {"a/.git"}, ".gitignore": nil, "work-journal": nil, "d/-wal": nil,
		"d/m.db": database, "d/m.db-journal": database, "d/m.db-wal": database,
		"History-wal":   {"History", "History-wal", "History-shm", "History-journal"},
		"x/y.lmdb/data": {"x/y.lmdb"}, "data/a.idx": {"data"}, "x/data/a.idx": nil, "repos/r/store/f": {"repos/r/store"},
	} {
		require.Equal(t, expected, rules.FindAtomicGroup(path), path)
	}
	for path, expected := range map[string]bool{"a/__pycache__": true, "__pycache__/m.pyc": true, ".git/__pycache__/m.pyc": false, "m.pyc": false} {
		require.Equal(t, expected, rules.IsRegenerable(path), path)
	}
	for path, expected := range map[string]bool{"tmp/x": true, "a/tmp": false, "a/\xff.log": true, "log": false} {
		require.Equal(t, expected, rules.IsExcluded(path), path)
	}
	_, err = New(&pb.PathRules{Exclude: []string{"a["}})
	require.ErrorContains(t, err, `"a["`)
}

func TestGitIndexIgnoresOnlyCachedData(t *testing.T) {
	if _, err := exec.LookPath("git"); err != nil {
		t.Skip("git is not installed")
	}
	for _, format := range [][2]string{{"sha1", "2"}, {"sha1", "4"}, {"sha256", "2"}} {
		directory := t.TempDir()
		runGit := func(arguments ...string) []byte {
			command := exec.Command("git", arguments...)
			command.Dir, command.Env = directory, []string{"GIT_INDEX_VERSION=" + format[1]}
			output, err := command.CombinedOutput()
			require.NoError(t, err, "%s", output)
			index, _ := os.ReadFile(filepath.Join(directory, ".git/index"))
			return index
		}
		runGit("init", "--object-format="+format[0])
		for _, name := range []string{"a", "ab", "later"} {
			require.NoError(t, os.WriteFile(filepath.Join(directory, name), []byte(name), 0o644))
		}
		previous := runGit("add", "a", "ab")
		for step, change := range [][]string{{"add", "-N", "later"}, {"add", "later"}, {"update-index", "--chmod=+x", "a"}, {"rm", "-f", "--cached", "a"}} {
			require.NoError(t, os.Chtimes(filepath.Join(directory, "ab"), time.Time{}, time.Unix(int64(1000+step), 0)))
			refreshed := runGit("status")
			require.NotEqual(t, previous, refreshed)
			require.True(t, IsSameGitIndex(previous, refreshed), "%v before %v", format, change)
			previous = runGit(change...)
			require.False(t, IsSameGitIndex(previous, refreshed), "%v after %v", format, change)
		}
	}
}

func FuzzGitIndex(f *testing.F) {
	f.Add(append([]byte("DIRC\x00\x00\x00\x04\x00\x00\x00\x01"), make([]byte, 84)...))
	f.Fuzz(func(t *testing.T, index []byte) {
		require.LessOrEqual(t, len(stripIndexCaches(index, 20)), len(index))
	})
}
