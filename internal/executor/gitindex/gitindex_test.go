package gitindex

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/format/manifest"
)

func hasSameEntries(t *testing.T, first, second []byte) bool {
	isSame, err := HasSameEntries(first, second, func(string) ([]byte, error) { return nil, nil })
	require.NoError(t, err)
	return isSame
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
			require.True(t, hasSameEntries(t, previous, refreshed), "%v before %v", format, change)
			previous = runGit(change...)
			require.False(t, hasSameEntries(t, previous, refreshed), "%v after %v", format, change)
		}
	}
}

// FuzzConversions checks that both forms keep the entries of any input, and that the shown one keeps its length.
func FuzzConversions(f *testing.F) {
	f.Add(append([]byte("DIRC\x00\x00\x00\x04\x00\x00\x00\x01"), make([]byte, 84)...))
	f.Add(append(append([]byte("DIRC\x00\x00\x00\x02\x00\x00\x00\x01"), make([]byte, 61)...), append([]byte("\x01a"), make([]byte, 21)...)...))
	f.Fuzz(func(t *testing.T, data []byte) {
		index := manifest.Entry{Path: ".git/index", Kind: manifest.File, Size: int64(len(data)), Chunks: chunk.Split(data)}
		source := Source{
			Tree: manifest.Tree{}.Apply([]manifest.Entry{index, {Path: "a", Kind: manifest.File}}),
			ReadChunk: func(_ context.Context, entry manifest.Entry, position int, _ []byte) ([]byte, error) {
				return data[position*chunk.MaxSize:][:entry.GetChunk(position).Size], nil
			},
		}
		stored, err := source.ConvertToStored(t.Context(), index, data, func(string) (Stat, bool) { return Stat{}, true })
		require.NoError(t, err)
		shown, err := source.ConvertToShown(t.Context(), index, func(manifest.Entry) (Stat, bool) { return Stat{Inode: 1}, true })
		require.NoError(t, err)
		require.Len(t, shown.Data, len(data))
		for _, converted := range [][]byte{stored, shown.Data} {
			require.True(t, string(converted) == string(data) || hasSameEntries(t, data, converted))
		}
	})
}
