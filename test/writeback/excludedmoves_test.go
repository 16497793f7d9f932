package writeback

import (
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/testcluster"
)

func TestExcludedEntriesDoNotCountAgainstTheLimit(t *testing.T) {
	t.Parallel()
	overrides := map[string]int64{"manifest.max-entry-count": 1000}
	cluster := testcluster.Start(t, testcluster.Config{StorageCount: 1, Backend: testcluster.Copy, Overrides: overrides})
	r := newWorkspace(t, cluster, "seq 3 > deleted").setRules(moveRules).mount(0, "mkdir old; seq -f old/%g 1001 | xargs touch; echo 1 > added")
	r.commit(plain)
	r.execute("mv added old/added").failCommit(plain, client.ErrInvalidArgument)
	r.execute("rm deleted old/added").commit(client.CommitOptions{Omit: []string{"added"}})
}

var excludedTargetPattern = regexp.MustCompile(`was moved to the excluded path "([^"]*)"`)

// commitSavingMoves repeats a commit with --save for each move that refuses it, and returns those targets.
// It accepts one refusal for a gap in the rename record if untracedTargets, which it then saves, is not empty.
func (r *run) commitSavingMoves(options client.CommitOptions, untracedTargets ...string) []string {
	r.t.Helper()
	for {
		_, err := r.client.Commit(r.t.Context(), r.Path, options)
		if err == nil {
			return options.Save
		}
		message := requireCode(r.t, err, client.ErrInvalidArgument).Message
		if len(untracedTargets) > 0 && strings.Contains(message, "repeat the commit with --omit .") {
			options.Omit, options.Save, untracedTargets = []string{"."}, untracedTargets, nil
			continue
		}
		match := excludedTargetPattern.FindStringSubmatch(message)
		require.NotNil(r.t, match, err)
		require.NotContains(r.t, options.Save, match[1])
		if options.Save = append(options.Save, match[1]); options.Paths != nil {
			options.Paths = append(options.Paths, match[1])
		}
	}
}

func TestExcludedSecretIsNeverSaved(t *testing.T) {
	runOnEachBackend(t, func(t *testing.T, cluster *testcluster.Cluster) {
		start := func(script string) (*workspace, *run) {
			w := newWorkspace(t, cluster, "seq 20 > .env.example").setRules(client.PathRules{Exclude: []string{".env"}})
			return w, w.mount(0, script)
		}
		w, r := start("cp .env.example .env; echo secret >> .env; rm .env.example")
		r.commit(plain)
		require.Empty(t, w.readHead())

		for _, omitted := range []string{".env", ".env.example", "."} {
			w, r = start("mv .env.example .env; echo TOKEN=x > .env")
			require.Contains(t, r.failCommit(plain, client.ErrInvalidArgument).Message, `--omit ".env"`)
			r.failCommit(client.CommitOptions{ToFork: w.name + "-fork"}, client.ErrInvalidArgument)
			r.failCommit(client.CommitOptions{Paths: []string{".env.example"}, Omit: []string{"other"}}, client.ErrInvalidArgument)
			require.Len(t, w.readLog(), 1)
			require.Equal(t, []string{".env"}, listSkippedPaths(r.commit(client.CommitOptions{Omit: []string{omitted}}).Skipped))
			require.Empty(t, w.readHead())
			r.execute("echo 1 > .env.example").commit(plain)
			r.execute("rm .env.example").commit(plain)
			r.unmount()
		}
	})
}

// An overlay creates a directory over a deleted file by an exchange, which the record has as a second rename of that path.
func TestMoveToAnExcludedPathIsRefusedIfADirectoryTakesItsPath(t *testing.T) {
	runOnEachBackend(t, func(t *testing.T, cluster *testcluster.Cluster) {
		for _, script := range []string{"mkdir data", "mkdir data; rmdir data", "mkdir data; mv data other", "echo 2 > data; mv data other; rm other"} {
			w := newWorkspace(t, cluster, "echo 1 > data").setRules(moveRules)
			require.Equal(t, []string{"data.bak"}, w.mount(0, "mv data data.bak;"+script).commitSavingMoves(plain), script)
		}
		w := newWorkspace(t, cluster, "echo 1 > data").setRules(moveRules)
		w.mount(0, "sed -i.bak s/1/2/ data; mv data other").commit(plain)
		require.Equal(t, files{"other": "2\n"}, w.readHead())
	})
}

func TestOmitOfASavedPathIsRefused(t *testing.T) {
	runOnSharedClusters(t, func(t *testing.T, cluster *testcluster.Cluster) {
		w := newWorkspace(t, cluster, "mkdir src; echo 1 | tee config report src/a").setRules(moveRules)
		r := w.mount(0, "mkdir keys archive build; echo secret | tee config token keys/a; echo 2 | tee src/a build/a; mv report archive/report.bak")
		for _, path := range []string{"config", "token", "keys"} {
			require.Contains(t, r.failCommit(client.CommitOptions{Omit: []string{".", path}}, client.ErrInvalidArgument).Message, "would be saved")
		}
		r.execute("rm -r token keys; echo 1 > config").commit(client.CommitOptions{Omit: []string{"config", "token", "archive", "src", "build"}})
		require.Equal(t, files{"archive/": "", "config": "1\n", "src/a": "2\n", "build/a": "2\n"}, w.readHead())
	})
}

func TestNearestOverrideDecides(t *testing.T) {
	runOnEachBackend(t, func(t *testing.T, cluster *testcluster.Cluster) {
		w := newWorkspace(t, cluster, "").setRules(moveRules)
		r := w.mount(0, "mkdir -p build old/d; echo 1 | tee old/a old/d/b old/d/secret build/a build/b")
		w.change("echo 1 > other")
		for _, options := range []client.CommitOptions{{Save: []string{""}}, {Omit: []string{"../a"}}, {Save: []string{"old/"}, Omit: []string{"old"}}} {
			r.failCommit(options, client.ErrInvalidArgument)
		}
		r.commit(client.CommitOptions{Save: []string{"old/d", "build/a"}, Omit: []string{".", "old/d/secret"}})
		require.Equal(t, files{"old/d/b": "1\n", "build/a": "1\n", "other": "1\n"}, w.readHead())
	})
}

func TestGapInTheRenameRecordRefusesUntilTheNextCommit(t *testing.T) {
	testcluster.RequireIntegration(t)
	t.Parallel()
	testcluster.RunOnEachBackend(t, func(t *testing.T, backend string) {
		cluster := testcluster.Start(t, testcluster.Config{StorageCount: 1, Backend: backend})
		w := newWorkspace(t, cluster, "mkdir build; echo 1 | tee a b c d e f").setRules(moveRules)
		excluded, resumed := w.mount(0, "mkdir old; mv a old; echo 2 >> old/a"), w.mount(0, "mv b b.bak")
		regenerable, deleted := w.mount(0, "sed -i s/1/2/ c; mv c build"), w.mount(0, "rm d")
		omitted := w.mount(0, "mkdir dist; echo 1 > dist/output")
		w.change("echo 1 > other")
		omitted.commit(plain)
		omitted.execute("sed -i s/1/2/ f; mv f dist")
		cluster.Executors[0].Kill()
		cluster.Executors[0].Restart()
		omitted.rebase(mergeText)
		require.Equal(t, "2\n", omitted.readFiles()["dist/f"])
		deleted.commit(plain)
		require.Contains(t, excluded.failCommit(plain, client.ErrInvalidArgument).Message, "--omit .")
		excluded.execute("echo secret > old/secret").commit(client.CommitOptions{Omit: []string{"."}, Save: []string{"old/a"}})
		excluded.execute("rm e").commit(plain)
		resumed.rebase(client.RebaseOptions{})
		w.migrate(resumed).failCommit(plain, client.ErrInvalidArgument)
		require.Contains(t, regenerable.failCommit(text, client.ErrConflict).Message, "--omit .")
		require.Contains(t, regenerable.failCommit(plain, client.ErrConflict).Message, "--omit .")
		regenerable.commit(client.CommitOptions{Save: []string{"build/c"}})
		require.Equal(t, files{"old/a": "1\n2\n", "b": "1\n", "build/c": "2\n", "f": "1\n", "other": "1\n"}, w.readHead())
	})
}
