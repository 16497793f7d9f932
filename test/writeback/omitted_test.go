package writeback

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/testcluster"
)

// pickEdits returns count of edits, each with label in place of its %s.
func pickEdits(random *rand.Rand, edits []string, count int, label string) string {
	lines := make([]string, count)
	for index := range lines {
		lines[index] = strings.ReplaceAll(edits[random.IntN(len(edits))], "%s", fmt.Sprint(label, "-", index))
	}
	return strings.Join(lines, "\n")
}

// An earlier commit that omitted outputs makes no difference to what a later one saves of them.
func TestOmissionDoesNotChangeALaterSave(t *testing.T) {
	t.Parallel()
	cluster, savedCount := testcluster.GetShared(t, testcluster.Copy), 0
	edits := []string{
		"mkdir -p build/d; echo %s > build/d/new", "echo %s > build/old", "rm -f build/gone", "mkdir -p out; echo %s > out/new",
		"echo %s >> note", "cp note build/copy",
	}
	for seed := range uint64(16) {
		random := rand.New(rand.NewPCG(seed, 2))
		script := "echo 1 > build/any\n" + pickEdits(random, edits, 4, "own")
		upstream := []string{"echo 1 > other", "echo other >> note", "echo other > build/old"}[random.IntN(3)]
		last := client.CommitOptions{Save: [][]string{{"build"}, {"build/d/new", "out"}, {"build/old", "build/gone"}}[random.IntN(3)]}
		if random.IntN(3) == 0 {
			last.Paths, last.Save = last.Save, nil
		}
		var outcomes [2]string
		for index := range outcomes {
			w := newWorkspace(t, cluster, "mkdir build; echo 0 | tee note build/old build/gone").setRules(client.PathRules{
				Regenerable: []string{"build/", "out/"}, Merge: []client.MergeRule{{Glob: "note", Mode: "union"}},
			})
			r := w.mount(0, script)
			if w.change(upstream); index == 1 {
				require.Contains(t, listSkippedPaths(r.commit(plain).Skipped), "build/any", "seed %d", seed)
				require.Empty(t, r.listChanges(), "seed %d", seed)
			}
			_, err := r.client.Commit(t.Context(), r.Path, last)
			head := w.readHead()
			if delete(head, "note"); err == nil && head["build/d/new"] != "" {
				savedCount++
			}
			outcomes[index] = fmt.Sprint(client.GetCode(err), head)
		}
		require.Equal(t, outcomes[0], outcomes[1], "seed %d: %s; upstream: %s; %+v", seed, script, upstream, last)
	}
	require.Positive(t, savedCount)
}

func TestOmittedOutputs(t *testing.T) {
	runOnSharedClusters(t, func(t *testing.T, cluster *testcluster.Cluster) {
		w := newWorkspace(t, cluster, "git init -q -b main .; echo dist/ > .gitignore; git add -A; git commit -qm Initial")
		w.configure(client.ConfigurationUpdate{RegenerableIfIgnored: []string{"dist/"}})
		mounts := [3]*run{}
		for index := range mounts {
			mounts[index] = w.mount(0, "mkdir dist; echo 1 | tee dist/a dist/b")
		}
		w.change("echo 1 > other")
		for _, r := range mounts {
			require.Len(t, r.commit(plain).Skipped, 3)
		}
		later := mounts[0].execute("echo 2 > dist/c").commit(plain)
		require.Equal(t, []any{0, []string{"dist"}}, []any{later.Attempts, listSkippedPaths(later.Skipped)})
		checkpoint := mounts[0].createCheckpoint(client.CheckpointOptions{})
		for index := range 2 { // The copies have no unsaved work in common.
			w.mountWith(1, client.MountOptions{Checkpoint: checkpoint}).execute(fmt.Sprint("git tag copy", index)).commit(plain)
		}
		mounts[0].unmount()

		require.Equal(t, []string{"dist"}, listSkippedPaths(mounts[1].rebase(client.RebaseOptions{}).Skipped))
		require.NotContains(t, mounts[1].readFiles(), "dist/a")
		require.Empty(t, mounts[1].execute("mkdir dist; echo 3 > dist/d").rebase(client.RebaseOptions{}).Skipped)
		require.Len(t, mounts[1].listChanges(), 2, "a rebase ends the omission")

		mounts[2].execute("git add -f dist; git commit -qm Release").commit(plain)
		require.Equal(t, "?? other\n", runShell(t, w.mount(1, "").Path, "git status --short"))
	})
}

func TestOmittedOutputsAreNoTargetsOfALaterDeletion(t *testing.T) {
	testcluster.RequireIntegration(t)
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Config{StorageCount: 1, Backend: testcluster.Copy})
	w := newWorkspace(t, cluster, "echo 1 > note; echo 2 > data").setRules(client.PathRules{Regenerable: []string{"dist/"}})
	deleted, moved := w.mount(0, "mkdir dist; echo 0 > dist/a"), w.mount(0, "mkdir dist; echo 0 > dist/a")
	w.change("touch other")
	deleted.commit(plain)
	moved.commit(plain)
	deleted.execute("rm note")
	moved.execute("sed -i s/2/3/ data; mv data dist/a")
	cluster.Executors[0].Kill() // The record of renames has a gap afterwards.
	cluster.Executors[0].Restart()
	require.True(t, deleted.commit(plain).Changed)
	require.Contains(t, moved.failCommit(plain, client.ErrConflict).Message, "--omit .")
}
