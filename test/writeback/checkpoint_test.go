package writeback

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/testcluster"
)

func (r *run) checkpoint() string {
	r.t.Helper()
	result, err := r.client.Checkpoint(r.t.Context(), r.Path, client.CheckpointOptions{})
	require.NoError(r.t, err)
	return result.ID
}

func (r *run) discard() {
	r.t.Helper()
	require.NoError(r.t, r.client.Unmount(r.t.Context(), r.Path, client.UnmountOptions{Discard: true}))
}

// resume mounts a checkpoint on the executor at index.
func (w *workspace) resume(index int, checkpointID string) *run {
	w.t.Helper()
	return w.mountWith(index, client.MountOptions{Checkpoint: checkpointID})
}

// migrate moves r to the second executor, and checks that it shows the same there.
func (w *workspace) migrate(r *run) *run {
	w.t.Helper()
	const listing = `find . -mindepth 1 ! -path './.git/index' \( -type d -printf '%p %y %m\n' -o -printf '%p %y %m %s %T@ %l\n' \) | sort
		find . -type f ! -path './.git/index' -exec sha256sum {} + | sort`
	expected, changes := runShell(w.t, r.Path, listing), r.listChanges()
	resumed := w.resume(1, r.checkpoint())
	r.discard()
	require.Equal(w.t, expected, runShell(w.t, resumed.Path, listing))
	require.Equal(w.t, changes, resumed.listChanges())
	return resumed
}

func TestCheckpoints(t *testing.T) {
	runOnEachBackend(t, func(t *testing.T, cluster *testcluster.Cluster) {
		for name, test := range map[string]func(*testing.T, *testcluster.Cluster){
			"a resumed mount shows all that the original did":          testResumedContent,
			"a resumed mount keeps a teammate's commit or conflicts":   testResumedConflicts,
			"a resumed mount inherits earlier commits and merges":      testInheritedCommits,
			"a checkpointed change is committed once":                  testCommittedCopies,
			"a checkpointed change is committed once after a rebase":   testCommittedCopiesAfterRebase,
			"a partial commit supersedes the other copies":             testPartialCommitOfACopy,
			"the copies of a checkpoint without changes all commit":    testIndependentCopies,
			"replaced and saved directories keep their identity":       testResumedDirectories,
			"a Git repository resumes with its index":                  testResumedRepository,
			"hard links resume as separate files":                      testResumedHardLinks,
			"a read-only mount shows a checkpoint":                     testReadOnlyResume,
			"checkpoints are listed, deleted and bound to a workspace": testCheckpointManagement,
			"a mount socket serves the checkpoints of its mount":       testSocketCheckpoints,
		} {
			t.Run(name, func(t *testing.T) { t.Parallel(); test(t, cluster) })
		}
	})
}

func testResumedContent(t *testing.T, cluster *testcluster.Cluster) {
	w := newWorkspace(t, cluster, "mkdir -p d/e gone; echo a >d/a; echo b >d/e/b; echo c >gone/c; echo t >touched; echo k >kind; head -c 900000 /dev/urandom >big")
	_, err := w.getClient(0).SetRules(t.Context(), w.name, client.PathRules{Exclude: []string{"cache/"}})
	require.NoError(t, err)
	original := w.mount(0, `echo more >>big; mv d moved; rm -r gone kind; mkdir kind empty cache; echo x >cache/x; touch -d 2001-01-01 touched
		ln -s moved/a link; head -c 3000000 /dev/urandom >random; cp random copy; chmod 700 copy; : >zero
		mkdir many; for i in $(seq 1100); do echo $i >many/$i; done`)
	writer, err := os.OpenFile(filepath.Join(original.Path, "zero"), os.O_WRONLY, 0)
	require.NoError(t, err)
	original.checkpoint() // An open file does not make it busy.
	require.NoError(t, writer.Close())

	resumed := w.migrate(original)
	require.Len(t, w.readLog(), 1, "a checkpoint makes no generation")
	expected := resumed.readFiles()
	require.Equal(t, []string{"cache"}, listSkippedPaths(resumed.commit(plain).Skipped))
	delete(expected, "cache/x")
	require.Equal(t, expected, w.readHead())
}

func testResumedHardLinks(t *testing.T, cluster *testcluster.Cluster) {
	w := newWorkspace(t, cluster, "echo 0 >a; chmod 644 a")
	original := w.mount(0, "ln a b")
	result, err := original.client.Checkpoint(t.Context(), original.Path, client.CheckpointOptions{})
	require.NoError(t, err)
	require.Contains(t, listSkippedPaths(result.Skipped), "b")
	require.Equal(t, "600\n644\n", runShell(t, w.resume(1, result.ID).Path, "chmod 600 a; stat -c %a a b"))
}

func testResumedConflicts(t *testing.T, cluster *testcluster.Cluster) {
	w := newWorkspace(t, cluster, "echo 0 >mine; echo 0 >theirs; seq 9 >shared")
	disjoint, overlapping := w.mount(0, "echo 1 >mine"), w.mount(0, "sed -i s/1/one/ shared")
	w.change("echo 1 >theirs; sed -i s/9/nine/ shared")
	disjoint, overlapping = w.migrate(disjoint), w.migrate(overlapping)
	require.EqualValues(t, 1, disjoint.Generation)
	disjoint.failCommit(client.CommitOptions{RequireUnchanged: []string{"theirs"}}, client.ErrConflict)
	disjoint.commit(plain)
	require.Equal(t, []string{"shared"}, listConflictPaths(overlapping.failCommit(plain, client.ErrConflict)))
	overlapping.commit(text)
	require.Equal(t, files{"mine": "1\n", "theirs": "1\n", "shared": "one\n2\n3\n4\n5\n6\n7\n8\nnine\n"}, w.readHead())
}

func testInheritedCommits(t *testing.T, cluster *testcluster.Cluster) {
	w := newWorkspace(t, cluster, "echo 0 >log")
	r := w.mount(0, "mkdir new; head -c 600000 /dev/urandom >new/data")
	first := r.commit(plain).Generation
	r = w.migrate(r)
	require.Equal(t, first, r.commit(plain).Generation, "a commit without changes reports the last one")
	r.execute("echo x >>new/data; cp new/data new/copy").commit(client.CommitOptions{RequireHead: true})

	w.change("echo theirs >>log")
	r.execute("echo first >>log").commit(union)
	r = w.migrate(r.execute("echo second >>log"))
	r.failCommit(plain, client.ErrConflict) // The mount lacks the other side's line.
	r.commit(union)
	require.Equal(t, "0\ntheirs\nfirst\nsecond\n", w.readHead()["log"])
}

func testCommittedCopies(t *testing.T, cluster *testcluster.Cluster) {
	for _, winnerIndex := range []int{0, 1} {
		w := newWorkspace(t, cluster, "echo 0 >log")
		original := w.mount(0, "echo once >>log")
		early := original.checkpoint()
		runs := []*run{original, w.resume(1, early), w.resume(0, original.execute("echo later >other").checkpoint())}
		w.change("echo teammate >>log")
		runs[winnerIndex].commit(union)
		w.change("echo teammate again >>log")
		for index, r := range runs {
			if index != winnerIndex {
				w.requireSuperseded(r)
			}
		}
		runs[winnerIndex].execute("echo winner >>log").commit(union)
		runs[2].failCommit(acceptSuperseded, client.ErrConflict)
		runs[2].rebase(client.RebaseOptions{Theirs: []string{"log", "other"}})
		runs[2].execute("echo loser >>log").commit(plain)
		require.Equal(t, "0\nteammate\nonce\nteammate again\nwinner\nloser\n", w.readHead()["log"])
	}
}

func testCommittedCopiesAfterRebase(t *testing.T, cluster *testcluster.Cluster) {
	for _, rebasedCommitsFirst := range []bool{true, false} {
		w := newWorkspace(t, cluster, "echo 0 >log")
		first := w.mount(0, "echo once >>log")
		second := w.resume(1, first.checkpoint())
		w.change("echo teammate >>log")
		if first.rebase(client.RebaseOptions{Merge: client.MergeUnion}); !rebasedCommitsFirst {
			first, second = second, first
		}
		first.commit(union)
		w.requireSuperseded(second)
		require.Equal(t, files{"log": "0\nteammate\nonce\n"}, w.readHead())
	}
}

func testPartialCommitOfACopy(t *testing.T, cluster *testcluster.Cluster) {
	w := newWorkspace(t, cluster, "echo 0 >log; echo 0 >notes; echo 0 >code")
	original := w.mount(0, "echo once >>notes; echo once >>code")
	resumed := w.resume(1, original.checkpoint())
	original.execute("echo original >>log").checkpoint()
	resumed.execute("echo resumed >>log").checkpoint()
	original.commit(client.CommitOptions{Paths: []string{"log", "notes"}})
	resumed.failCommit(client.CommitOptions{Paths: []string{"code"}}, client.ErrSuperseded)
	resumed.commit(client.CommitOptions{Paths: []string{"code"}, AcceptSuperseded: true})
	require.Equal(t, files{"log": "0\noriginal\n", "notes": "0\nonce\n", "code": "0\nonce\n"}, w.readHead())
	w.requireSuperseded(original) // A union would add its line of "code" again.
}

func testIndependentCopies(t *testing.T, cluster *testcluster.Cluster) {
	w := newWorkspace(t, cluster, "echo 0 >log")
	original := w.mount(0, "echo once >>log")
	original.checkpoint()
	original.commit(plain)
	checkpointID := original.checkpoint()
	for _, r := range []*run{w.resume(0, checkpointID), original, w.resume(1, checkpointID)} {
		r.execute("echo own >>log").commit(union)
	}
	require.Equal(t, files{"log": "0\nonce\nown\nown\nown\n"}, w.readHead())
}

func testResumedDirectories(t *testing.T, cluster *testcluster.Cluster) {
	w := newWorkspace(t, cluster, "mkdir replaced; echo 0 >replaced/a")
	replacing, saving := w.mount(0, "rm -r replaced; mkdir replaced; echo 1 >replaced/a"), w.mount(0, "mkdir saved; echo 0 >saved/a")
	saving.commit(plain)
	replacing, saving = w.migrate(replacing), w.migrate(w.migrate(saving))
	w.change("echo 0 >replaced/b; echo 0 >saved/b")
	require.Equal(t, []string{"replaced"}, listConflictPaths(replacing.failCommit(text, client.ErrConflict)))
	saving.execute("echo 1 >saved/a").commit(plain)
	require.Equal(t, files{"replaced/a": "0\n", "replaced/b": "0\n", "saved/a": "1\n", "saved/b": "0\n"}, w.readHead())
}

func testResumedRepository(t *testing.T, cluster *testcluster.Cluster) {
	w := newWorkspace(t, cluster, "git init -q; echo 0 >a; echo 0 >b; echo 0 >c; git add .; git commit -qm first")
	require.Empty(t, w.migrate(w.mount(0, "git status")).listChanges())
	original := w.mount(0, "git branch side")
	duplicate := w.resume(1, original.checkpoint())
	original.commit(plain)
	duplicate.failCommit(plain, client.ErrSuperseded) // Git directories merge without a flag.
	resumed := w.migrate(w.mount(0, "echo 1 >a; git commit -qam second; echo 1 >b; git add b; echo 1 >c"))
	require.Equal(t, "M  b\n M c\n", runShell(t, resumed.Path, "git fsck --full --no-dangling 2>/dev/null; git status --porcelain"))
	resumed.commit(plain)
	require.Equal(t, "second\nfirst\nM  b\n M c\n", runShell(t, w.mount(0, "").Path, "git log --format=%s; git status --porcelain"))
}

func testReadOnlyResume(t *testing.T, cluster *testcluster.Cluster) {
	w := newWorkspace(t, cluster, "echo 0 >a; echo 0 >b")
	r := w.mountWith(1, client.MountOptions{Checkpoint: w.mount(0, "echo 1 >a; rm b").checkpoint(), ReadOnly: true})
	require.Equal(t, files{"a": "1\n"}, r.readFiles())
	if testcluster.HasPrivilege() {
		require.Error(t, os.WriteFile(filepath.Join(r.Path, "a"), nil, 0o644))
	}
	r.failCommit(plain, client.ErrPermissionDenied)
	r.discard()
}

func testCheckpointManagement(t *testing.T, cluster *testcluster.Cluster) {
	w, other, executor := newWorkspace(t, cluster, ""), newWorkspace(t, cluster, ""), cluster.Executors[1].Client
	r := w.mountWith(0, client.MountOptions{Labels: map[string]string{"run": "7"}}).execute("echo 1 >a")
	deleted, kept := r.checkpoint(), r.execute("echo 2 >a").checkpoint()
	resumed := w.resume(1, deleted)
	_, err := executor.DeleteCheckpoint(t.Context(), deleted)
	require.NoError(t, err)
	checkpoints, err := executor.ListCheckpoints(t.Context(), w.name)
	require.NoError(t, err)
	require.Len(t, checkpoints, 1)
	require.Equal(t, []any{kept, w.name, r.ID, r.Labels}, []any{checkpoints[0].ID, checkpoints[0].Workspace, checkpoints[0].MountID, checkpoints[0].Labels})

	for _, failure := range []struct {
		workspace string
		options   client.MountOptions
		code      client.Code
	}{
		{w.name, client.MountOptions{Checkpoint: deleted}, client.ErrNotFound},
		{w.name, client.MountOptions{Checkpoint: "malformed"}, client.ErrNotFound},
		{other.name, client.MountOptions{Checkpoint: kept}, client.ErrNotFound},
		{w.name, client.MountOptions{Checkpoint: kept, Generation: 1}, client.ErrInvalidArgument},
	} {
		path := cluster.NewPath()
		_, err := executor.Mount(t.Context(), failure.workspace, path, failure.options)
		requireCode(t, err, failure.code)
		require.NoDirExists(t, path)
	}
	_, err = executor.DeleteCheckpoint(t.Context(), deleted)
	requireCode(t, err, client.ErrNotFound)
	resumed.commit(plain)
	require.Equal(t, files{"a": "1\n"}, w.readHead())

	short, err := r.client.Checkpoint(t.Context(), r.Path, client.CheckpointOptions{TTL: 1})
	require.NoError(t, err)
	testcluster.WaitUntil(t, "the checkpoint expires", func() bool {
		_, err := executor.Mount(t.Context(), w.name, cluster.NewPath(), client.MountOptions{Checkpoint: short.ID})
		return client.GetCode(err) == client.ErrNotFound
	})
}

func testSocketCheckpoints(t *testing.T, cluster *testcluster.Cluster) {
	w, other := newWorkspace(t, cluster, ""), newWorkspace(t, cluster, "")
	neighbor := w.mount(0, "echo 0 >a")
	foreignID := neighbor.checkpoint()
	r := w.mountWith(0, client.MountOptions{Socket: filepath.Join(cluster.NewDirectory(), "socket")}).execute("echo 1 >a")
	scoped := client.New(r.Socket)
	defer scoped.Close()
	own, err := scoped.Checkpoint(t.Context(), r.Path, client.CheckpointOptions{})
	require.NoError(t, err)
	require.Equal(t, files{"a": "1\n"}, w.resume(1, own.ID).readFiles())
	checkpoints, err := scoped.ListCheckpoints(t.Context(), w.name)
	require.NoError(t, err)
	require.Len(t, checkpoints, 2)

	_, checkpointErr := scoped.Checkpoint(t.Context(), neighbor.Path, client.CheckpointOptions{})
	_, listErr := scoped.ListCheckpoints(t.Context(), other.name)
	_, deleteErr := scoped.DeleteCheckpoint(t.Context(), foreignID)
	_, renewErr := scoped.Renew(t.Context(), r.Path)
	for _, err := range []error{checkpointErr, listErr, deleteErr, renewErr} {
		requireCode(t, err, client.ErrPermissionDenied)
	}
	_, err = scoped.DeleteCheckpoint(t.Context(), own.ID)
	require.NoError(t, err)
}
