package writeback

import (
	"archive/tar"
	"bytes"
	"errors"
	"io"
	"maps"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/test/testcluster"
)

func TestCommit(t *testing.T) {
	runOnEachBackend(t, func(t *testing.T, cluster *testcluster.Cluster) {
		for name, test := range map[string]func(*testing.T, *testcluster.Cluster){
			"repeated commits": testRepeatedCommits, "conflict message": testConflictMessage, "preconditions": testPreconditions,
			"only new chunks are uploaded": testUploadedBytes, "staged commit": testStagedCommit, "request IDs": testRequestIDs,
			"excluded paths": testExcludedPaths, "history": testHistory, "bad input": testBadInput,
			"reverted file": testRevertedFile, "read-only mount": testReadOnlyMount,
		} {
			t.Run(name, func(t *testing.T) { test(t, cluster) })
		}
	})
}

// With the base's modification time, make would take what was built from the edit as up to date.
func testRevertedFile(t *testing.T, cluster *testcluster.Cluster) {
	w := newWorkspace(t, cluster, "echo 1 > a; touch -d @1000 a")
	r := w.mount(0, "echo 2 > a")
	r.commit(plain)
	require.EqualValues(t, 3, r.execute("echo 1 > a; touch -d @3000 a").commit(plain).Generation)
	require.False(t, r.commit(plain).Changed)
	other := w.mount(1, `test "$(stat -c %Y a)" = 3000; echo 2 > a`)
	other.commit(plain)
	_, err := other.execute("echo 1 > a; touch -d @4000 a").client.Rebase(t.Context(), other.Path, client.RebaseOptions{})
	require.NoError(t, err)
	other.execute(`test "$(stat -c %Y a)" = 4000`)
}

func testReadOnlyMount(t *testing.T, cluster *testcluster.Cluster) {
	w := newWorkspace(t, cluster, "echo 1 > a")
	executor := cluster.Executors[0].Client
	mount, err := executor.Mount(t.Context(), w.name, cluster.NewPath(), client.MountOptions{ReadOnly: true})
	require.NoError(t, err)
	// Only the copy backend allows the write.
	isWritten := os.WriteFile(filepath.Join(mount.Path, "a"), []byte("2\n"), 0o644) == nil
	if _, err = executor.Commit(t.Context(), mount.Path, plain); isWritten {
		requireCode(t, err, client.ErrPermissionDenied)
	} else {
		require.NoError(t, err)
	}
	require.Equal(t, files{"a": "1\n"}, w.readHead())
}

func testRepeatedCommits(t *testing.T, cluster *testcluster.Cluster) {
	w := newWorkspace(t, cluster, "echo 1 > a; echo 1 > b; mkdir d; echo 1 > d/c")
	r := w.mount(0, "cat a; touch d")
	expected := client.CommitResult{Workspace: w.name, Generation: 1, GenerationID: r.GenerationID, Skipped: []client.SkippedPath{}}
	require.Equal(t, expected, withoutTimings(r.commit(plain)))

	r.execute("echo 2 > a; rm -r d; echo 2 > new")
	require.Equal(t, []client.Change{{Path: "a", Kind: client.Modified}, {Path: "d", Kind: client.Deleted},
		{Path: "d/c", Kind: client.Deleted}, {Path: "new", Kind: client.Added}}, r.listChanges())
	requireCode(t, r.client.Unmount(t.Context(), r.Path, client.UnmountOptions{}), client.ErrUncommittedChanges)
	require.EqualValues(t, 2, r.commit(plain).Generation)
	require.Empty(t, r.listChanges())

	w.change("echo 3 > b")
	unchanged := r.commit(plain)
	require.False(t, unchanged.Changed)
	require.EqualValues(t, 2, unchanged.Generation)

	// A return to the base's content is a change against the mount's own commit.
	require.EqualValues(t, 4, r.execute("echo 1 > a; mv new moved").commit(plain).Generation)
	require.Equal(t, files{"a": "1\n", "b": "3\n", "moved": "2\n"}, w.readHead())
	require.Equal(t, "1\n", r.readFiles()["b"])
	r.unmount()
}

func testConflictMessage(t *testing.T, cluster *testcluster.Cluster) {
	w := newWorkspace(t, cluster, "echo 1 > a")
	r := w.mount(0, "echo ours > a")
	w.mount(1, "echo theirs > a").commit(client.CommitOptions{Author: "planner"})
	failure := r.failCommit(plain, client.ErrConflict)
	require.Equal(t, []client.Conflict{{Path: "a", Generation: 2, Author: "planner"}}, failure.Conflicts)
	for _, expected := range []string{`"a": changed by "planner" in generation 2`, "--merge", "rebase", "--to-fork"} {
		require.Contains(t, failure.Message, expected)
	}
	require.Equal(t, files{"a": "ours\n"}, r.readFiles())
}

func testPreconditions(t *testing.T, cluster *testcluster.Cluster) {
	w := newWorkspace(t, cluster, "mkdir d; echo 1 > d/a; echo 1 > b")
	r := w.mount(0, "echo 2 > d/own")
	r.commit(client.CommitOptions{RequireHead: true})
	r.execute("echo 3 > d/own").commit(client.CommitOptions{RequireHead: true, RequireUnchanged: []string{"d"}})
	w.change("echo 2 > d/a")
	r.execute("echo 4 > d/own")
	r.failCommit(client.CommitOptions{RequireHead: true}, client.ErrConflict)
	failure := r.failCommit(client.CommitOptions{RequireUnchanged: []string{"d"}, Merge: client.MergeUnion}, client.ErrConflict)
	require.Equal(t, []string{"d"}, listConflictPaths(failure))
	r.commit(client.CommitOptions{RequireUnchanged: []string{"b", "absent"}})
}

func testUploadedBytes(t *testing.T, cluster *testcluster.Cluster) {
	testcluster.RequireIntegration(t)
	w := newWorkspace(t, cluster, "mkdir d; head -c 8000000 /dev/urandom > d/large")
	r := w.mount(0, "")
	countUploadedBytes := func(script string) float64 {
		before := cluster.Executors[0].ReadMetric("snapws_upload_bytes_total")
		require.True(t, r.execute(script).commit(plain).Changed)
		return cluster.Executors[0].ReadMetric("snapws_upload_bytes_total") - before
	}
	require.Zero(t, countUploadedBytes("cp d/large copy"))
	require.Zero(t, countUploadedBytes("mv d e"))
	require.Zero(t, countUploadedBytes("chmod 600 e/large"))
	appended := countUploadedBytes("head -c 1000000 /dev/urandom >> e/large")
	require.InDelta(t, 1000000+chunk.MaxSize/2, appended, chunk.MaxSize/2)
	require.Zero(t, countUploadedBytes("mv e/large renamed"))
	require.True(t, maps.Equal(r.readFiles(), w.readHead()))
}

func testStagedCommit(t *testing.T, cluster *testcluster.Cluster) {
	w := newWorkspace(t, cluster, "echo base > log")
	r := w.mount(0, "mkdir d; for i in $(seq 2500); do echo $i > d/$i; done; echo ours >> log")
	w.change("echo theirs >> log")
	r.failCommit(plain, client.ErrConflict)
	require.Equal(t, 2, r.commit(union).Attempts)
	head := w.readHead()
	require.Len(t, head, 2501)
	require.Equal(t, "base\ntheirs\nours\n", head["log"])
	r.execute("mv d e").commit(plain)
	require.Equal(t, "2500\n", w.readHead()["e/2500"])
}

// withoutTimings drops the field that describes the call, and not its commit.
func withoutTimings(result client.CommitResult) client.CommitResult {
	result.Timings = nil
	return result
}

func testRequestIDs(t *testing.T, cluster *testcluster.Cluster) {
	w := newWorkspace(t, cluster, "echo 1 > a")
	keyed := client.CommitOptions{RequestID: "job-1"}
	r := w.mount(0, "echo 2 > a")
	first := withoutTimings(r.commit(keyed))
	require.False(t, first.Replayed)
	first.Replayed = true
	require.Equal(t, first, withoutTimings(r.commit(keyed)))
	require.Equal(t, first, withoutTimings(r.execute("echo 3 > a").commit(keyed)))
	require.Len(t, r.listChanges(), 1)
	for _, script := range []string{"", "echo 2 > b"} {
		other := w.mount(1, script)
		repeat := other.commit(keyed)
		require.True(t, repeat.Replayed)
		require.Equal(t, first.Generation, repeat.Generation)
		require.Equal(t, script != "", len(other.listChanges()) == 1, "a replay saves nothing")
	}
	require.Equal(t, "job-1", w.readLog()[0].RequestID)
	require.EqualValues(t, 2, w.readLog()[0].Generation)

	c, ctx := w.getClient(0), t.Context()
	mounted := w.mountWith(0, client.MountOptions{RequestID: "mount-1"})
	source := cluster.NewDirectory()
	for range 2 {
		again, err := c.Mount(ctx, w.name, mounted.Path, client.MountOptions{RequestID: "mount-1"})
		require.NoError(t, err)
		require.Equal(t, mounted.ID, again.ID)
		_, err = c.Create(ctx, w.name+"-new", client.CreateOptions{From: source, RequestID: "create-1"})
		require.NoError(t, err)
		_, err = c.Fork(ctx, w.name, w.name+"-fork", client.ForkOptions{RequestID: "fork-1"})
		require.NoError(t, err)
		restored, err := c.Restore(ctx, w.name, 1, client.RestoreOptions{RequestID: "restore-1"})
		require.NoError(t, err)
		require.EqualValues(t, 3, restored)
	}
	_, err := c.Create(ctx, w.name+"-new", client.CreateOptions{From: source, RequestID: "create-2"})
	requireCode(t, err, client.ErrAlreadyExists)
}

func testExcludedPaths(t *testing.T, cluster *testcluster.Cluster) {
	w := newWorkspace(t, cluster, "echo 1 > old.log")
	_, err := w.getClient(0).SetRules(t.Context(), w.name, client.PathRules{Exclude: []string{"*.log", "build/"}})
	require.NoError(t, err)
	r := w.mount(0, "echo 2 > old.log; echo 2 > new.log; mkdir build; echo 2 > build/out; mkfifo pipe")
	require.ElementsMatch(t, []string{"build", "new.log", "pipe"}, listSkippedPaths(r.commit(plain).Skipped))
	require.Equal(t, files{"old.log": "2\n"}, w.readHead())
	r.rebase(client.RebaseOptions{})
	require.Equal(t, files{"old.log": "2\n", "new.log": "2\n", "build/out": "2\n"}, r.readFiles())
	r.unmount()
}

func testHistory(t *testing.T, cluster *testcluster.Cluster) {
	w := newWorkspace(t, cluster, "mkdir -p d/empty; echo 1 > d/a; echo 1 > b; ln -s b link")
	c, ctx, original := w.getClient(0), t.Context(), w.readHead()
	w.change("rm -r d; echo 2 > d; echo 2 > b")
	old := w.mountWith(0, client.MountOptions{Generation: 1})
	require.Equal(t, original, old.readFiles())
	old.execute("echo 3 > b").failCommit(plain, client.ErrConflict)

	forked := old.commit(client.CommitOptions{ToFork: w.name + "-rescue"})
	require.Equal(t, old.readFiles(), (&workspace{t: t, cluster: cluster, name: forked.Workspace}).readHead())

	restored, err := c.Restore(ctx, w.name, 1, client.RestoreOptions{})
	require.NoError(t, err)
	require.EqualValues(t, 3, restored)
	require.Equal(t, original, w.readHead())
	require.Equal(t, w.readLog()[2].Manifest, w.readLog()[0].Manifest)

	var archive bytes.Buffer
	require.NoError(t, c.Export(ctx, w.name, 2, &archive))
	exported := files{}
	for reader := tar.NewReader(&archive); ; {
		header, err := reader.Next()
		if errors.Is(err, io.EOF) {
			break
		}
		require.NoError(t, err)
		content, err := io.ReadAll(reader)
		require.NoError(t, err)
		exported[header.Name] = header.Linkname + string(content)
	}
	require.Equal(t, files{"b": "2\n", "d": "2\n", "link": "b"}, exported)

	_, err = c.Delete(ctx, w.name)
	requireCode(t, err, client.ErrBusy)
	require.NoError(t, c.Unmount(ctx, old.Path, client.UnmountOptions{Discard: true}))
	_, err = w.getClient(1).Delete(ctx, w.name)
	require.NoError(t, err)
	_, err = c.Undelete(ctx, w.name)
	require.NoError(t, err)
	require.Equal(t, original, w.readHead())
}

func testBadInput(t *testing.T, cluster *testcluster.Cluster) {
	w := newWorkspace(t, cluster, "mkdir d")
	c, ctx, r := w.getClient(0), t.Context(), w.mount(0, "")
	occupied := cluster.NewDirectory()
	require.NoError(t, os.WriteFile(filepath.Join(occupied, "file"), nil, 0o644))
	for _, directory := range []string{r.Path, filepath.Join(r.Path, "d"), occupied, filepath.Join(cluster.Executors[0].DataDirectory, "inside")} {
		_, err := c.Mount(ctx, w.name, directory, client.MountOptions{})
		requireCode(t, err, client.ErrInvalidArgument)
	}
	unused := cluster.NewPath()
	_, err := c.Mount(ctx, "absent", unused, client.MountOptions{})
	requireCode(t, err, client.ErrNotFound)
	require.NoFileExists(t, unused)
	_, err = c.Commit(ctx, occupied, plain)
	requireCode(t, err, client.ErrNotFound)
	r.failCommit(client.CommitOptions{RequireUnchanged: []string{"../outside"}}, client.ErrInvalidArgument)
	r.unmount()
}
