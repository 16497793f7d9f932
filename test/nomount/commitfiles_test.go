package nomount

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/testcluster"
)

func TestCommitFiles(t *testing.T) {
	runSubtests(t, testcluster.Config{}, map[string]func(*testing.T, *fixture){
		"MatchesAModel": testCommitFilesMatchesAModel, "Merges": testCommitFilesMerges, "Preconditions": testCommitFilesPreconditions,
		"Exclusions": testCommitFilesExclusions, "RequestID": testCommitFilesRequestID,
		"InvalidChanges": testInvalidChangesCommitNothing, "CommandLine": testCommitFilesCommand, "ReplacedDirectory": testCommitFilesReplacesADirectory,
	})
}

func newWrite(path, content string) client.FileChange {
	return client.FileChange{Path: path, Content: strings.NewReader(content)}
}

// commitFiles adds the ID of the base generation to options.
func (f *fixture) commitFiles(options client.CommitFilesOptions, changes ...client.FileChange) (client.CommitResult, error) {
	f.t.Helper()
	base, err := f.reader.ListFiles(f.t.Context(), f.workspace, "", client.ListOptions{Generation: options.BaseGeneration})
	require.NoError(f.t, err)
	options.GenerationID = base.GenerationID
	return f.writer.CommitFiles(f.t.Context(), f.workspace, changes, options)
}

// readAllFiles returns the content of each file of the newest generation.
func (f *fixture) readAllFiles() map[string]string {
	f.t.Helper()
	listing, err := f.reader.ListFiles(f.t.Context(), f.workspace, "", client.ListOptions{Recursive: true})
	require.NoError(f.t, err)
	files := map[string]string{}
	for _, entry := range listing.Entries {
		if entry.Type == "file" {
			var content bytes.Buffer
			_, err := f.reader.ReadFile(f.t.Context(), f.workspace, entry.Path, &content, client.ReadOptions{})
			require.NoError(f.t, err)
			files[entry.Path] = content.String()
		}
	}
	return files
}

func testCommitFilesMatchesAModel(t *testing.T, f *fixture) {
	f.create("mkdir d0 d1")
	random := rand.New(rand.NewPCG(1, 0))
	generations, changedGenerations := []map[string]string{nil, {}}, map[string]int{}
	for step := range 60 {
		head := len(generations) - 1
		base := max(1, head-random.IntN(3))
		next, isConflict, changedPaths := maps.Clone(generations[head]), false, []string{}
		var changes []client.FileChange
		for _, index := range random.Perm(8)[:1+random.IntN(3)] {
			path := fmt.Sprintf("d%d/f%d", index%2, index)
			content, exists := generations[base][path]
			isConflict = isConflict || changedGenerations[path] > base
			switch operation := random.IntN(4); {
			case exists && operation == 0:
				delete(next, path)
				changes, changedPaths = append(changes, client.FileChange{Path: path, Delete: true}), append(changedPaths, path)
			case exists && operation == 1:
				changes = append(changes, newWrite(path, content))
			default:
				next[path] = strings.Repeat(fmt.Sprintf("%03d%d", step, index), []int{1, 1 << 16, 1<<16 + 1}[random.IntN(3)])
				changes, changedPaths = append(changes, newWrite(path, next[path])), append(changedPaths, path)
			}
		}
		result, err := f.commitFiles(client.CommitFilesOptions{BaseGeneration: uint64(base)}, changes...)
		if isConflict {
			require.ErrorIs(t, err, client.ErrConflict, "step %d", step)
		} else {
			require.NoError(t, err, "step %d", step)
			require.Equal(t, len(changedPaths) > 0, result.Changed, "step %d", step)
		}
		if result.Changed {
			generations = append(generations, next)
			for _, path := range changedPaths {
				changedGenerations[path] = head + 1
			}
		}
		require.True(t, maps.Equal(generations[len(generations)-1], f.readAllFiles()), "step %d", step)
	}
}

func testCommitFilesMerges(t *testing.T, f *fixture) {
	f.create(`echo '{"a":1}' >state.json; seq 9 >text; echo 1 >same.json`)
	_, err := f.writer.SetRules(t.Context(), f.workspace, client.PathRules{Merge: []client.MergeRule{{Glob: "*.json", Mode: "json"}}})
	require.NoError(t, err)
	f.commit(`echo '{"a":1,"b":2}' >state.json; sed -i s/1/one/ text; echo 2 >same.json`)
	newChanges := func() []client.FileChange {
		return []client.FileChange{
			newWrite("state.json", `{"a":3}`+"\n"), newWrite("text", "1\n2\n3\n4\n5\n6\n7\n8\nnine\n"), newWrite("new", "x"), newWrite("same.json", "1\n"),
		}
	}
	_, err = f.commitFiles(client.CommitFilesOptions{BaseGeneration: 1}, newChanges()...)
	require.ErrorIs(t, err, client.ErrConflict)
	require.NotContains(t, f.readAllFiles(), "new")

	options := client.CommitFilesOptions{BaseGeneration: 1, Merge: client.MergeText, RequestID: "merge"}
	result, err := f.commitFiles(options, newChanges()...)
	require.NoError(t, err)
	assert.Equal(t, []string{"same.json", "state.json", "text"}, result.MergedPaths)
	expected := map[string]string{"state.json": `{"a":3,"b":2}` + "\n", "text": "one\n2\n3\n4\n5\n6\n7\n8\nnine\n", "new": "x", "same.json": "2\n"}
	assert.Equal(t, expected, f.readAllFiles())

	repeated, err := f.commitFiles(options, newChanges()...)
	require.NoError(t, err)
	assert.Equal(t, []any{true, result.Generation}, []any{repeated.Replayed, repeated.Generation})
	assert.Subset(t, repeated.MergedPaths, result.MergedPaths)
	assert.Equal(t, expected, f.readAllFiles())
}

func testCommitFilesReplacesADirectory(t *testing.T, f *fixture) {
	f.create("mkdir first second && touch first/old second/old")
	replaceDirectory := func(path string) error {
		changes := []client.FileChange{{Path: path, Delete: true, Recursive: true}, newWrite(path+"/new", "new")}
		_, err := f.commitFiles(client.CommitFilesOptions{BaseGeneration: 1}, changes...)
		return err
	}
	f.commit("touch first/added")
	require.ErrorIs(t, replaceDirectory("first"), client.ErrConflict)

	require.NoError(t, replaceDirectory("second"))
	_, err := f.commitFiles(client.CommitFilesOptions{BaseGeneration: 1}, newWrite("second/added", ""))
	require.ErrorIs(t, err, client.ErrConflict)
	require.Equal(t, map[string]string{"first/old": "", "first/added": "", "second/new": "new"}, f.readAllFiles())
}

func testCommitFilesPreconditions(t *testing.T, f *fixture) {
	f.create("mkdir input; touch input/a stable output")
	f.commit("echo 1 >input/a")
	for _, content := range []string{"", "new"} {
		for _, options := range []client.CommitFilesOptions{{RequireHead: true}, {RequireUnchanged: []string{"input"}}, {RequireUnchanged: []string{"input/*"}}} {
			options.BaseGeneration = 1
			_, err := f.commitFiles(options, newWrite("output", content))
			assert.ErrorIs(t, err, client.ErrConflict, "%q with %+v", content, options)
		}
		result, err := f.commitFiles(client.CommitFilesOptions{BaseGeneration: 1, RequireUnchanged: []string{"stable"}}, newWrite("output", content))
		require.NoError(t, err)
		assert.Equal(t, content != "", result.Changed)
	}
}

func testCommitFilesExclusions(t *testing.T, f *fixture) {
	f.create("echo 1 >old")
	_, err := f.writer.SetRules(t.Context(), f.workspace, client.PathRules{Exclude: []string{"*.tmp"}})
	require.NoError(t, err)
	changes := []client.FileChange{newWrite("new", ""), newWrite("other.tmp", "2"), {Path: "old", Delete: true}}
	result, err := f.commitFiles(client.CommitFilesOptions{BaseGeneration: 1}, changes...)
	require.NoError(t, err)
	require.Len(t, result.Skipped, 1)
	assert.Equal(t, "other.tmp", result.Skipped[0].Path)
	assert.Equal(t, map[string]string{"new": ""}, f.readAllFiles())
}

func testCommitFilesRequestID(t *testing.T, f *fixture) {
	f.create("touch old")
	options, deletion := client.CommitFilesOptions{BaseGeneration: 1, RequestID: "key"}, client.FileChange{Path: "old", Delete: true}
	for _, isReplayed := range []bool{false, true} {
		result, err := f.commitFiles(options, newWrite("a", "1"), deletion)
		require.NoError(t, err)
		assert.Equal(t, []any{uint64(2), isReplayed}, []any{result.Generation, result.Replayed})
	}
	for _, changes := range [][]client.FileChange{{newWrite("b", "1"), deletion}, {newWrite("a", "1"), newWrite("old", "1")}, {newWrite("a", "1")}} {
		_, err := f.commitFiles(options, changes...)
		assert.ErrorIs(t, err, client.ErrInvalidArgument)
	}
	assert.Equal(t, map[string]string{"a": "1"}, f.readAllFiles())
}

func testInvalidChangesCommitNothing(t *testing.T, f *fixture) {
	f.create("mkdir directory; touch file")
	options := client.CommitFilesOptions{BaseGeneration: 1}
	for _, change := range []client.FileChange{
		newWrite("directory", ""), newWrite("file/below", ""), newWrite("first/below", ""), newWrite("../outside", ""), newWrite("", ""),
		{Path: "directory", Delete: true}, {Path: ".", Delete: true, Recursive: true}, {Path: "directory", Recursive: true},
		{Path: "file", Delete: true, Content: strings.NewReader("x")}, {Path: "file", Mode: 0o4755},
		{Path: "file", Content: io.MultiReader(strings.NewReader("partial"), iotest.ErrReader(errors.New("the producer failed")))},
	} {
		first := strings.NewReader("content")
		_, err := f.commitFiles(options, client.FileChange{Path: "first", Content: first}, change)
		assert.ErrorIs(t, err, client.ErrInvalidArgument, "%+v", change)
		assert.Equal(t, len("content"), first.Len(), "the content must be rewound")
	}
	_, err := f.commitFiles(options, newWrite("first", ""), client.FileChange{Path: "missing", Delete: true})
	assert.ErrorIs(t, err, client.ErrNotFound)
	_, err = f.commitFiles(options)
	assert.ErrorIs(t, err, client.ErrInvalidArgument)
	changes := make([]client.FileChange, 4097)
	for index := range changes {
		changes[index].Path = fmt.Sprint("many/", index)
	}
	_, err = f.commitFiles(options, changes...)
	assert.ErrorIs(t, err, client.ErrLimitExceeded)
	result, err := f.commitFiles(options, changes[1:]...)
	require.NoError(t, err)
	assert.EqualValues(t, 2, result.Generation)
}

func testCommitFilesCommand(t *testing.T, f *fixture) {
	f.create("mkdir -p tree/inner; touch tree/inner/a old; ln -s old link")
	base, err := f.reader.ListFiles(t.Context(), f.workspace, "", client.ListOptions{})
	require.NoError(t, err)
	output := f.runScript(t.TempDir(), `echo one >local; commit="snapws commit-files $WS --base-generation 1 --generation-id `+base.GenerationID+`"
		echo two | $commit --write piped=- 2>/dev/null || echo "exit $?"
		$commit --mode 755 --write a=local 2>/dev/null || echo "exit $?"
		$commit --write a=missing 2>/dev/null || echo "exit $?"
		$commit --write bin/a=b=local --mode 755 --delete old --delete-tree tree/ --delete link --write link=- <local
		snapws run $WS -- sh -c 'find . -mindepth 1 -printf "%P %y %m\n" | sort' 2>/dev/null; echo -n end`)
	assert.Equal(t, "exit 1\nexit 2\nexit 1\nCommitted generation 2 of "+f.workspace+"\nbin d 755\nbin/a=b f 755\nlink f 644\nend", output)
}

// BenchmarkCommitFiles rewrites files of 1 KB under a quota-counted prefix. One file takes the call Put, which every release has.
func BenchmarkCommitFiles(b *testing.B) {
	executor := testcluster.Start(b, testcluster.Config{ExecutorCount: 1}).Executors[0].Client
	for _, fileCount := range []int{1, 3, 1000} {
		b.Run(fmt.Sprint("files=", fileCount), func(b *testing.B) {
			workspace := fmt.Sprintf("tenant/w%d", rand.Int64())
			_, err := executor.Create(b.Context(), workspace, client.CreateOptions{})
			require.NoError(b, err)
			listing, err := executor.ListFiles(b.Context(), workspace, "", client.ListOptions{})
			require.NoError(b, err)
			for base := (client.CommitResult{Generation: listing.Generation, GenerationID: listing.GenerationID}); b.Loop(); {
				changes := make([]client.FileChange, fileCount)
				for index := range changes {
					changes[index] = newWrite(fmt.Sprint("d/", index), fmt.Sprintf("%1000d", rand.Int64()))
				}
				if fileCount == 1 {
					options := client.PutOptions{BaseGeneration: base.Generation, GenerationID: base.GenerationID}
					base, err = executor.Put(b.Context(), workspace, changes[0].Path, changes[0].Content, options)
				} else {
					options := client.CommitFilesOptions{BaseGeneration: base.Generation, GenerationID: base.GenerationID}
					base, err = executor.CommitFiles(b.Context(), workspace, changes, options)
				}
				require.NoError(b, err)
			}
		})
	}
}
