package nomount

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/testcluster"
)

const oddTree = `mkdir -p d/e/f d.x empty; echo a >d/a; echo b >d/e/f/b; echo c >d-c; echo z >d0; : >d.x/zero; ln -s /etc d/link
	printf x >$'odd \t\xff name'; chmod 750 d/a d/e; touch -d '2001-02-03 04:05:06.789' d/a`

func newRandomBytes(size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(size)}).Read(data) // It cannot fail.
	return data
}

// listDirectory returns what the kernel shows below root, as ListFiles describes it.
func listDirectory(t *testing.T, root string) (entries []client.FileInfo) {
	require.NoError(t, filepath.Walk(root, func(path string, info fs.FileInfo, err error) error {
		if err != nil || path == root {
			return err
		}
		entry := client.FileInfo{Path: path[len(root)+1:], Type: "file", Size: info.Size(), Mode: uint32(info.Mode().Perm()), ModifiedTime: info.ModTime().UTC()}
		if info.IsDir() {
			entry.Type, entry.Size = "directory", 0
		} else if !info.Mode().IsRegular() {
			entry.Type = "symlink"
			entry.Target, err = os.Readlink(path)
		}
		entries = append(entries, entry)
		return err
	}))
	slices.SortFunc(entries, func(a, b client.FileInfo) int { return strings.Compare(a.Path, b.Path) })
	return entries
}

func (f *fixture) listPaths(path string, options client.ListOptions) (paths []string) {
	f.t.Helper()
	listing, err := f.reader.ListFiles(f.t.Context(), f.workspace, path, options)
	require.NoError(f.t, err)
	for _, entry := range listing.Entries {
		paths = append(paths, entry.Path)
	}
	return paths
}

func (f *fixture) readFile(path string, options client.ReadOptions) (string, error) {
	var content bytes.Buffer
	_, err := f.reader.ReadFile(f.t.Context(), f.workspace, path, &content, options)
	return content.String(), err
}

func (f *fixture) requireContent(path, expected string) {
	f.t.Helper()
	content, err := f.readFile(path, client.ReadOptions{})
	require.NoError(f.t, err)
	require.True(f.t, expected == content, "%q has %d bytes %.80q, expected %d bytes %.80q", path, len(content), content, len(expected), expected)
}

func (f *fixture) put(path, content string, options client.PutOptions) (client.CommitResult, error) {
	options.GenerationID = f.getGenerationID(options.BaseGeneration)
	return f.writer.Put(f.t.Context(), f.workspace, path, strings.NewReader(content), options)
}

func (f *fixture) requirePut(path, content string, baseGeneration uint64) client.CommitResult {
	f.t.Helper()
	result, err := f.put(path, content, client.PutOptions{BaseGeneration: baseGeneration})
	require.NoError(f.t, err)
	return result
}

func TestFiles(t *testing.T) {
	runSubtests(t, testcluster.Config{StorageCount: 3}, map[string]func(*testing.T, *fixture){
		"ListEqualsMount": testListEqualsMount, "ReadRanges": testReadRanges, "Put": testPut, "PutFollowsPathRules": testPutFollowsPathRules,
		"PutRefusesBadInput": testPutRefusesBadInput, "CommandLine": testFileCommands,
		"UnchangedPutChecksItsGroup": testUnchangedPutChecksItsGroup, "PatchOfReservedNames": testPatchOfReservedNames,
		"UnchangedPutRecordsItsConflict": testUnchangedPutRecordsItsConflict,
		"PatchOfOddChanges":              testPatchOfOddChanges, "PatchOfRandomEdits": testPatchOfRandomEdits, "PatchOfOtherFiles": testPatchOfOtherFiles,
		"TarFormats": testTarFormats, "TarMembers": testTarMembers, "TarRefusals": testTarRefusals,
	})
}

func testListEqualsMount(t *testing.T, f *fixture) {
	f.create(oddTree)
	_, err := f.writer.Fork(t.Context(), f.workspace, f.workspace+"-fork", client.ForkOptions{})
	require.NoError(t, err)
	f.workspace += "-fork"
	f.commit("rm -r d/e/f d0; echo new >d/e/new; mkdir d/g; echo 1 >d/g/1")
	listing, err := f.reader.ListFiles(t.Context(), f.workspace, ".", client.ListOptions{Recursive: true})
	require.NoError(t, err)
	assert.EqualValues(t, 2, listing.Generation)
	assert.Equal(t, listDirectory(t, f.mount(client.MountOptions{})), listing.Entries)

	assert.Equal(t, []string{"d", "d-c", "d.x", "empty", "odd \t\xff name"}, f.listPaths("", client.ListOptions{}))
	assert.Equal(t, []string{"d/a", "d/e", "d/g", "d/link"}, f.listPaths("./d/", client.ListOptions{}))
	assert.Equal(t, []string{"d/e/f", "d/e/f/b"}, f.listPaths("d/e", client.ListOptions{Generation: 1, Recursive: true}))
	assert.Equal(t, []string{"d/link"}, f.listPaths("d/link", client.ListOptions{}))
	assert.Empty(t, f.listPaths("empty", client.ListOptions{}))
	for path, expected := range map[string]error{
		"d0": client.ErrNotFound, "d/link/passwd": client.ErrNotFound, "../x": client.ErrInvalidArgument, "/d": client.ErrInvalidArgument,
	} {
		_, err := f.reader.ListFiles(t.Context(), f.workspace, path, client.ListOptions{})
		assert.ErrorIs(t, err, expected, path)
	}
}

func testReadRanges(t *testing.T, f *fixture) {
	const chunkSize = 256 << 10
	f.create(oddTree)
	content := string(newRandomBytes(chunkSize)) + strings.Repeat("r", 3*chunkSize) + string(newRandomBytes(9*chunkSize+7))
	f.requirePut("large", content, 1)
	f.requireContent("large", content)
	f.requireContent("d.x/zero", "")
	size := int64(len(content))
	for _, r := range [][2]int64{{0, 0}, {1, 1}, {chunkSize - 1, 2}, {chunkSize + 5, 2 * chunkSize}, {3, 1<<63 - 1}, {size - 1, 9}, {size + 1, 1}} {
		actual, err := f.readFile("large", client.ReadOptions{Offset: r[0], Length: &r[1]})
		require.NoError(t, err)
		rest := content[min(r[0], size):]
		assert.True(t, rest[:min(r[1], int64(len(rest)))] == actual, "offset %d, length %d", r[0], r[1])
	}
	for path, expected := range map[string]error{"d": client.ErrInvalidArgument, "d/link": client.ErrInvalidArgument, "d/link/passwd": client.ErrNotFound} {
		_, err := f.readFile(path, client.ReadOptions{})
		assert.ErrorIs(t, err, expected, path)
	}
	_, err := f.readFile("large", client.ReadOptions{Generation: 1})
	assert.ErrorIs(t, err, client.ErrNotFound)
}

func testPut(t *testing.T, f *fixture) {
	f.create(oddTree)
	f.requirePut("d/a", "edited", 1)
	assert.EqualValues(t, 3, f.requirePut("d/new/deep/file", "new", 1).Generation)
	modes := f.runScript(f.mount(client.MountOptions{}), "stat -c %a d/a d/new d/new/deep/file; cat d/a d/new/deep/file")
	assert.Equal(t, "750\n755\n644\neditednew", modes)

	// Another content, the base's own content and a deletion all conflict.
	for content, deletes := range map[string]bool{"stale": false, "a\n": false, "": true} {
		_, err := f.put("d/a", content, client.PutOptions{BaseGeneration: 1, Delete: deletes})
		require.ErrorIs(t, err, client.ErrConflict)
		conflicts := err.(*client.Error).Conflicts //nolint:errorlint // The client wraps none.
		assert.Equal(t, []client.Conflict{{Path: "d/a", Generation: 2, Author: conflicts[0].Author}}, conflicts)
	}
	assert.False(t, f.requirePut("d/a", "edited", 3).Changed)

	for _, isRepeat := range []bool{false, true} {
		result, err := f.put("d/link", "", client.PutOptions{BaseGeneration: 1, Delete: true, RequestID: "key"})
		require.NoError(t, err)
		assert.Equal(t, []any{uint64(4), true, isRepeat}, []any{result.Generation, result.Changed, result.Replayed})
	}
	_, err := f.writer.Restore(t.Context(), f.workspace, 1, client.RestoreOptions{RequestID: "key"})
	assert.ErrorIs(t, err, client.ErrInvalidArgument)
	assert.Equal(t, []string{"d/a", "d/e", "d/new"}, f.listPaths("d", client.ListOptions{}))

	f.commit("rm -r d/e")
	_, err = f.put("d/e/f/orphan", "x", client.PutOptions{BaseGeneration: 4})
	assert.ErrorIs(t, err, client.ErrConflict)
}

func testPutFollowsPathRules(t *testing.T, f *fixture) {
	requireSQLite(t)
	f.create(`mkdir index; touch index/a index/b; echo 1 >log.txt; printf 'out: in\n\tcp in out\n' >Makefile
		sqlite3 data.db 'create table t(x)'; git init -q repository; cd repository; touch f; git add f`)
	_, err := f.writer.SetRules(t.Context(), f.workspace, client.PathRules{
		Atomic: []string{"index/"}, Exclude: []string{"*.tmp"}, Merge: []client.MergeRule{{Glob: "*.txt", Mode: "union"}},
	})
	require.NoError(t, err)
	conflictingPaths := map[string]string{"index/a": "index/b", "data.db-wal": "data.db", "repository/.git/index": "repository/.git/HEAD"}
	for first, second := range conflictingPaths {
		f.requirePut(first, "1\nfirst\n", 1)
		_, err := f.put(second, "1\nsecond\n", client.PutOptions{BaseGeneration: 1})
		assert.ErrorIs(t, err, client.ErrConflict, second)
	}
	assert.Empty(t, f.requirePut("log.txt", "1\nfirst\n", 1).MergedPaths)
	assert.Equal(t, []string{"log.txt"}, f.requirePut("log.txt", "1\nsecond\n", 1).MergedPaths)
	assert.Equal(t, "1\nfirst\nsecond\nend", f.runScript(t.TempDir(), "snapws cat $WS log.txt; echo -n end"))
	result := f.requirePut("scratch.tmp", "x", 1)
	assert.False(t, result.Changed)
	assert.Len(t, result.Skipped, 1)
}

func testUnchangedPutChecksItsGroup(t *testing.T, f *fixture) {
	requireSQLite(t)
	f.create(`mkdir -p {changed,added,reverted,stable}/index deleted
		touch {changed,added,reverted,stable}/index/{a,b} {changed,stable}/{a,b}.shard deleted/a plain
		sqlite3 data.db 'create table t(x)'; git init -q repository; : >repository/.git/description`)
	_, err := f.writer.SetRules(t.Context(), f.workspace, client.PathRules{Atomic: []string{"*/index/", "*/*.shard"}})
	require.NoError(t, err)
	keyedOptions := client.PutOptions{BaseGeneration: 1, RequestID: "first"}
	_, err = f.put("changed/index/a", "", keyedOptions)
	require.NoError(t, err)
	f.commit("echo 1 | tee {changed,reverted}/index/b added/index/c changed/b.shard stable/other; rm -r deleted; cd repository; touch f; git add f")
	f.commit(": >reverted/index/b")
	headGeneration := f.requirePut("data.db-wal", "1", 1).Generation

	for path, content := range map[string]string{
		"changed/index/a": "", "added/index/a": "", "reverted/index/a": "", "changed/a.shard": "", "deleted/a": "",
		"data.db": f.runScript(t.TempDir(), "snapws cat $WS data.db"),
	} {
		_, err := f.put(path, content, client.PutOptions{BaseGeneration: 1})
		assert.ErrorIs(t, err, client.ErrConflict, path)
	}
	for _, path := range []string{"stable/index/a", "stable/a.shard", "plain", "repository/.git/description"} {
		assert.False(t, f.requirePut(path, "", 1).Changed, path)
	}
	assert.False(t, f.requirePut("changed/index/a", "", 2).Changed)
	repeated, err := f.put("changed/index/a", "", keyedOptions)
	require.NoError(t, err)
	assert.True(t, repeated.Replayed)
	assert.Equal(t, headGeneration+1, f.requirePut("plain", "1", 1).Generation, "an unchanged put must add no generation")
}

func testUnchangedPutRecordsItsConflict(t *testing.T, f *fixture) {
	f.create("mkdir index deleted; touch plain other index/{a,b} deleted/a")
	_, err := f.writer.SetRules(t.Context(), f.workspace, client.PathRules{Atomic: []string{"index/"}})
	require.NoError(t, err)
	f.commit("echo 1 | tee plain other index/b; rm -r deleted")

	for _, path := range []string{"plain", "index/a", "deleted/a"} {
		var firstErr, repeatErr *client.Error
		_, err := f.put(path, "", client.PutOptions{BaseGeneration: 1, RequestID: path})
		require.ErrorIs(t, err, client.ErrConflict, path)
		require.ErrorAs(t, err, &firstErr)
		for _, content := range []string{"", "new"} {
			_, err = f.put(path, content, client.PutOptions{BaseGeneration: 2, RequestID: path})
			require.ErrorIs(t, err, client.ErrConflict, path)
			require.ErrorAs(t, err, &repeatErr)
			assert.Equal(t, firstErr.Conflicts, repeatErr.Conflicts, path)
		}
		_, err = f.put("other", "", client.PutOptions{BaseGeneration: 1, RequestID: path})
		assert.ErrorIs(t, err, client.ErrInvalidArgument, path)
	}
	assert.EqualValues(t, 3, f.requirePut("plain", "new", 2).Generation, "a conflict must add no generation")
}

func testPutRefusesBadInput(t *testing.T, f *fixture) {
	f.create(oddTree)
	for _, path := range []string{"", "d", "new/", "d/link", "d/link/passwd", "d/a/b", "../x", "/x"} {
		_, err := f.put(path, "x", client.PutOptions{BaseGeneration: 1})
		assert.ErrorIs(t, err, client.ErrInvalidArgument, path)
	}
	_, err := f.put("x", "x", client.PutOptions{})
	assert.ErrorIs(t, err, client.ErrInvalidArgument)
	_, err = f.put("x", "x", client.PutOptions{BaseGeneration: 2})
	assert.ErrorIs(t, err, client.ErrNotFound)
	_, err = f.put("x", "", client.PutOptions{BaseGeneration: 1, Delete: true})
	assert.ErrorIs(t, err, client.ErrNotFound)
	// A refusal arrives while the client is still sending.
	_, err = f.put("../x", strings.Repeat("x", 8<<20), client.PutOptions{BaseGeneration: 1})
	assert.ErrorIs(t, err, client.ErrInvalidArgument)

	failure := errors.New("input failed")
	interrupted := io.MultiReader(bytes.NewReader(make([]byte, 1<<20)), iotest.ErrReader(failure))
	_, err = f.writer.Put(t.Context(), f.workspace, "x", interrupted, testcluster.GetPutOptions(t, f.writer, f.workspace, 1))
	assert.ErrorIs(t, err, failure)
	assert.EqualValues(t, 2, f.requirePut("x", "whole", 1).Generation)
}

func testFileCommands(t *testing.T, f *fixture) {
	f.create(oddTree)
	output := f.runScript(t.TempDir(), `printf 0123456789 | snapws put --accept-pipe $WS digits --base-generation $(with_id 1) -m add
		snapws cat $WS digits --offset 2 --length 3 --json; snapws cat $WS digits --offset 6 --output part --json; cat part
		snapws ls $WS d/a --json; snapws ls $WS --json | grep -c path_base64
		echo stale | snapws put --accept-pipe $WS digits --base-generation $(with_id 1) 2>/dev/null || echo $?
		snapws put $WS digits 2>/dev/null || echo $?
		snapws put $WS digits --base-generation $(with_id 2) --delete
		mkfifo stalled; snapws put --accept-pipe $WS digits --base-generation $(with_id 3) --timeout 300ms <>stalled 2>/dev/null || echo $?`)
	assert.Regexp(t, `^Committed generation 2 of \S+
234{"generation":2,"size":4,"file_size":10,"workspace_id":"[0-9a-f]{32}","generation_id":"[0-9a-f]{32}"}
6789{"generation":2,"entries":\[{"path":"d/a","type":"file","size":2,"mode":488,"modified_time":"2001-02-0.T..:..:06.789Z","target":""}\],`+
		`"workspace_id":"[0-9a-f]{32}","generation_id":"[0-9a-f]{32}"}
1\n3\n2\nCommitted generation 3 of \S+\n75\n$`, output)
}

func TestCollectedGenerations(t *testing.T) {
	t.Parallel()
	f := newFixture(t, testcluster.Start(t, testcluster.Config{StorageCount: 1, StorageFlags: []string{"--retention", "0s"}}))
	f.create("touch modified deleted touched; mkdir d")
	first := client.PutOptions{BaseGeneration: 1, RequestID: "first"}
	_, err := f.put("first", "x", first)
	require.NoError(t, err)
	f.commit("echo 1 >modified; rm deleted; touch d/added; touch -d 2001-01-01 touched")
	testcluster.WaitUntil(t, "only the head is retained", func() bool {
		_, err := f.writer.Collect(t.Context(), f.workspace)
		require.NoError(t, err)
		generations, err := f.writer.ReadLog(t.Context(), f.workspace, client.LogOptions{})
		return err == nil && len(generations) == 1
	})
	_, err = f.put("second", "x", client.PutOptions{BaseGeneration: 1})
	assert.ErrorIs(t, err, client.ErrBaseExpired)
	result, err := f.put("first", "x", first)
	require.NoError(t, err)
	assert.True(t, result.Replayed && result.Generation == 2, result)
	_, err = f.readFile("first", client.ReadOptions{Generation: 2})
	assert.ErrorIs(t, err, client.ErrNotFound)

	_, err = f.startWatch(1, "")()
	assert.ErrorIs(t, err, client.ErrNotFound)
	event, err := f.startWatch(2, "")()
	require.NoError(t, err)
	assert.Equal(t, []client.Change{
		{Path: "d/added", Kind: "added"}, {Path: "deleted", Kind: "deleted"}, {Path: "modified", Kind: "modified"}, {Path: "touched", Kind: "touched"},
	}, event.Changes)
}
