package writeback

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/testcluster"
)

// Each case runs as a merging commit and as a rebase, or only as a rebase if it chooses a side.
var mergeCases = []struct {
	name, base, theirs, ours string
	options                  client.RebaseOptions
	expected                 files
	conflicts, skipped       []string
}{
	{name: "different lines", base: `printf '1\n2\n3\n' > a`, theirs: `printf 'one\n2\n3\n' > a`, ours: `printf '1\n2\nthree\n' > a`,
		options: mergeText, expected: files{"a": "one\n2\nthree\n"}},
	{name: "same line", base: "echo 1 > a", theirs: "echo 2 > a", ours: "echo 3 > a; echo 1 > b", options: mergeUnion, conflicts: []string{"a"}},
	{name: "equal increments", base: "echo 1 > a", theirs: "echo 2 > a", ours: "echo 2 > a", options: mergeText, conflicts: []string{"a"}},
	{name: "appends as text", base: "echo 1 > a", theirs: "echo 2 >> a", ours: "echo 3 >> a", options: mergeText, conflicts: []string{"a"}},
	{name: "equal appends", base: "echo 1 > a", theirs: "echo 2 >> a", ours: "echo 2 >> a", options: mergeUnion, expected: files{"a": "1\n2\n2\n"}},
	{name: "both create", theirs: "mkdir d; echo 1 > d/a", ours: "mkdir d; echo 2 > d/a", options: mergeUnion, expected: files{"d/a": "1\n2\n"}},
	{name: "both delete", base: "mkdir d; echo 1 > d/a", theirs: "rm -r d", ours: "rm -r d; echo 1 > b", options: mergeText, conflicts: []string{"d/a"}},
	{name: "binary", base: `printf '\0a\nb\nc\n' > a`, theirs: `printf '\0A\nb\nc\n' > a`,
		ours: `printf '\0a\nb\nC\n' > a`, options: mergeUnion, conflicts: []string{"a"}},
	{name: "mode and binary content", base: `printf '\0a' > a`, theirs: `printf '\0b' > a`,
		ours: "chmod 755 a", options: mergeText, expected: files{"a": "\x00b"}},
	{name: "edit of a deleted file", base: "echo 1 > a", theirs: "rm a", ours: "echo 2 >> a", options: mergeUnion, conflicts: []string{"a"}},
	{name: "deletion of an edited file", base: "echo 1 > a", theirs: "echo 2 >> a", ours: "rm a", options: mergeUnion, conflicts: []string{"a"}},
	{name: "addition to a deleted directory", base: "mkdir d", theirs: "rmdir d", ours: "echo 1 > d/a", options: mergeUnion, conflicts: []string{"d/a"}},
	{name: "deletion of a directory that grew", base: "mkdir d", theirs: "echo 1 > d/a", ours: "rmdir d", options: mergeUnion, conflicts: []string{"d/a"}},
	{name: "regenerable file", theirs: "mkdir __pycache__; echo 1 > __pycache__/m", ours: "mkdir __pycache__; echo 2 > __pycache__/m; echo 1 > b",
		options: mergeText, expected: files{"__pycache__/m": "1\n", "b": "1\n"}, skipped: []string{"__pycache__/m"}},
	{name: "regenerable file in our deleted directory", base: "mkdir -p p/__pycache__; echo 1 > p/__pycache__/m; echo 1 > b",
		theirs: "echo 2 > p/__pycache__/m; echo 2 > p/__pycache__/n", ours: "rm -r p", options: mergeText, expected: files{"b": "1\n"}},
	{name: "regenerable file in their deleted directory", base: "mkdir p", theirs: "rmdir p", ours: "mkdir p/__pycache__; echo 1 > p/__pycache__/m; echo 1 > b",
		options: mergeText, expected: files{"b": "1\n"}, skipped: []string{"p/__pycache__", "p/__pycache__/m"}},

	{name: "ours and theirs", base: "echo 1 > a; echo 1 > b", theirs: "echo 2 > a; echo 2 > b; echo 2 > c", ours: "echo 3 > a; rm b; echo 3 > d",
		options: client.RebaseOptions{Ours: []string{"a"}, Theirs: []string{"."}}, expected: files{"a": "3\n", "b": "2\n", "c": "2\n", "d": "3\n"}},
	{name: "ours restores a directory", base: "mkdir -p d/e; echo 1 > d/old", theirs: "rm -r d", ours: "echo 1 > d/e/a",
		options: client.RebaseOptions{Ours: []string{"d/e/a"}}, expected: files{"d/e/a": "1\n"}},
	{name: "theirs keeps a directory", base: "mkdir -p d/e; echo 1 > d/old", theirs: "echo 1 > d/e/a", ours: "rm -r d; echo 1 > b",
		options: client.RebaseOptions{Theirs: []string{"d"}}, expected: files{"d/e/a": "1\n", "b": "1\n"}},
	{name: "ours takes an atomic group", base: "mkdir .git; echo 1 > .git/a; echo 1 > .git/b", theirs: "echo 2 > .git/a; echo 2 > .git/c", ours: "echo 3 > .git/b",
		options: client.RebaseOptions{Ours: []string{".git/b"}}, expected: files{".git/a": "1\n", ".git/b": "3\n"}},
	{name: "theirs takes an atomic group", base: "echo 1 > m.db", theirs: "echo 2 > m.db", ours: "echo 3 > m.db-wal; echo 3 > b",
		options: client.RebaseOptions{Theirs: []string{"m.db"}}, expected: files{"m.db": "2\n", "b": "3\n"}},
}

var (
	mergeText  = client.RebaseOptions{Merge: client.MergeText}
	mergeUnion = client.RebaseOptions{Merge: client.MergeUnion}
)

func TestMergeAndRebase(t *testing.T) {
	runOnSharedClusters(t, func(t *testing.T, cluster *testcluster.Cluster) {
		for _, c := range mergeCases {
			for _, operation := range []string{"commit", "rebase"} {
				if operation == "commit" && c.options.Merge == client.MergeNone {
					continue
				}
				t.Run(c.name+"/"+operation, func(t *testing.T) {
					w := newWorkspace(t, cluster, c.base)
					r := w.mount(0, c.ours)
					w.change(c.theirs)
					before := r.readFiles()
					var skipped []client.SkippedPath
					var err error
					if operation == "commit" {
						var result client.CommitResult
						result, err = r.client.Commit(t.Context(), r.Path, client.CommitOptions{Merge: c.options.Merge})
						skipped = result.Skipped
					} else {
						var result client.RebaseResult
						result, err = r.client.Rebase(t.Context(), r.Path, c.options)
						skipped = result.Skipped
					}
					if c.conflicts != nil {
						failure := requireCode(t, err, client.ErrConflict)
						require.Equal(t, c.conflicts, listConflictPaths(failure))
						require.EqualValues(t, 2, failure.Conflicts[0].Generation)
						require.NotEmpty(t, failure.Conflicts[0].Author)
						require.Equal(t, before, r.readFiles())
						require.Len(t, w.readLog(), 2)
						return
					}
					require.NoError(t, err)
					expectedSkipped := c.skipped
					if operation == "commit" && c.name == "regenerable file" { // Storage omits the directory with its file.
						expectedSkipped = append([]string{"__pycache__"}, expectedSkipped...)
					}
					require.Equal(t, expectedSkipped, listSkippedPaths(skipped))
					if operation == "rebase" {
						require.Equal(t, c.expected, r.readFiles())
						r.commit(plain)
					} else {
						require.Equal(t, before, r.readFiles())
					}
					require.Equal(t, c.expected, w.readHead())
					r.unmount()
				})
			}
		}
	})
}

func TestChangesAfterAMerge(t *testing.T) {
	testcluster.RequireIntegration(t)
	runOnEachBackend(t, func(t *testing.T, cluster *testcluster.Cluster) {
		w := newWorkspace(t, cluster, "echo base > log; mkdir p")
		r := w.mount(0, "echo ours1 >> log; mkdir p/__pycache__; echo 1 > p/__pycache__/m")
		w.change("echo theirs >> log; rmdir p")
		r.commit(union)

		// The mount lacks the merged line, so a plain commit would drop it.
		r.execute("echo ours2 >> log").failCommit(plain, client.ErrConflict)
		cluster.Executors[0].Restart()
		require.Equal(t, 1, r.commit(union).Attempts)

		// Storage never received the skipped directory.
		require.False(t, r.execute("echo 1 > p/__pycache__/n").commit(plain).Changed)
		require.False(t, r.execute("echo 1 > p/__pycache__/o").commit(text).Changed)
		require.Empty(t, r.listChanges())
		require.Equal(t, files{"log": "base\ntheirs\nours1\nours2\n"}, w.readHead())

		r.execute("rm log").failCommit(union, client.ErrConflict)
	})
}

// TestRepeatedMergesKeepEveryLine compares the head with a model: the lines that accepted commits added and did not delete.
func TestRepeatedMergesKeepEveryLine(t *testing.T) {
	runOnSharedClusters(t, func(t *testing.T, cluster *testcluster.Cluster) {
		for seed := range uint64(*seedCount) {
			t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) { checkRepeatedMerges(t, cluster, rand.New(rand.NewPCG(seed, 0))) })
		}
	})
}

// lineWriter is a mount, with the lines that it has added and deleted since its last accepted commit.
type lineWriter struct {
	*run
	added, deleted []string
}

func checkRepeatedMerges(t *testing.T, cluster *testcluster.Cluster, random *rand.Rand) {
	names := []string{"a", "b"}
	w := newWorkspace(t, cluster, "seq -f a%g 8 > a; seq -f b%g 8 > b")
	listLines := func(content files) []string {
		lines := strings.Fields(content["a"] + content["b"])
		slices.Sort(lines)
		return lines
	}
	expected := listLines(w.readHead())
	writers := []*lineWriter{{run: w.mount(0, "")}, {run: w.mount(1, "")}, {run: w.mount(0, "")}}
	mergedCount := 0
	for step := range 40 {
		index := random.IntN(len(writers))
		writer, name := writers[index], names[random.IntN(len(names))]
		content, exists := writer.readFiles()[name]
		lines := strings.Fields(content)
		switch choice := random.IntN(20); {
		case choice == 0 && exists:
			writer.execute("rm " + name)
			writer.deleted = append(writer.deleted, lines...)
		case choice < 7 && len(lines) > 0:
			position := random.IntN(len(lines))
			writer.deleted = append(writer.deleted, lines[position])
			writeLines(t, filepath.Join(writer.Path, name), slices.Delete(lines, position, position+1))
		default:
			line := fmt.Sprint("line", step)
			writer.added = append(writer.added, line)
			writeLines(t, filepath.Join(writer.Path, name), slices.Insert(lines, min(random.IntN(2*len(lines)+1), len(lines)), line))
		}
		var result client.CommitResult
		var err error
		switch choice := random.IntN(10); choice {
		case 0:
			continue
		case 1:
			if _, err = writer.client.Rebase(t.Context(), writer.Path, mergeUnion); err == nil {
				result, err = writer.client.Commit(t.Context(), writer.Path, plain)
			}
		default:
			result, err = writer.client.Commit(t.Context(), writer.Path, union)
		}
		if err != nil {
			requireCode(t, err, client.ErrConflict)
			writers[index] = &lineWriter{run: w.mount(index, "")}
		} else {
			mergedCount += max(result.Attempts-1, 0)
			expected = slices.DeleteFunc(append(expected, writer.added...), func(line string) bool { return slices.Contains(writer.deleted, line) })
			slices.Sort(expected)
			writer.added, writer.deleted = nil, nil
		}
		require.Equal(t, fmt.Sprint(expected), fmt.Sprint(listLines(w.readHead())), "step %d", step)
	}
	require.Positive(t, mergedCount)
}

func writeLines(t *testing.T, path string, lines []string) {
	require.NoError(t, os.WriteFile(path, []byte(strings.Join(append(lines, ""), "\n")), 0o644))
}
