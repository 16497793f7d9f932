package writeback

import (
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/testcluster"
)

func TestExcludeRuleForADatabaseCoversItsLogs(t *testing.T) {
	runOnEachBackend(t, func(t *testing.T, cluster *testcluster.Cluster) {
		const script = `for name in a.db sessions b.db c.sqlite; do
	printf 'SQLite format 3\0' > $name; truncate -s 4096 $name; echo secret | tee $name-wal $name-shm
done
echo secret | tee deleted.db-wal diary; echo 1 > diary-journal`
		w := newWorkspace(t, cluster, "").setRules(client.PathRules{Exclude: []string{"*.db", "sessions", "diary", "c.sqlite-*"}})
		r := w.mount(0, script)
		require.Subset(t, listSkippedPaths(r.commit(client.CommitOptions{Save: []string{"b.db"}}).Skipped), []string{"a.db", "a.db-wal", "sessions-wal"})
		require.ElementsMatch(t, []string{"b.db", "b.db-wal", "b.db-shm", "c.sqlite", "c.sqlite-wal", "c.sqlite-shm", "diary-journal"},
			slices.Collect(maps.Keys(w.readHead())))
		require.Empty(t, r.listChanges())
		r.unmount()
	})
}

func TestOpenLogOfAnExcludedDatabaseBlocksNoCommit(t *testing.T) {
	runOnEachBackend(t, func(t *testing.T, cluster *testcluster.Cluster) {
		w := newWorkspace(t, cluster, "echo 1 > saved.db").setRules(client.PathRules{Exclude: []string{"*.db"}})
		r := w.mount(0, "echo 1 | tee a.db a.db-wal saved.db-wal")
		log, err := os.OpenFile(filepath.Join(r.Path, "a.db-wal"), os.O_WRONLY, 0)
		require.NoError(t, err)
		defer log.Close()
		r.commit(plain)
		require.Equal(t, files{"saved.db": "1\n", "saved.db-wal": "1\n"}, w.readHead())
	})
}

func TestExcludeRuleThatGitReadsOtherwiseIsRefused(t *testing.T) {
	runOnSharedClusters(t, func(t *testing.T, cluster *testcluster.Cluster) {
		w := newWorkspace(t, cluster, "").setRules(client.PathRules{Exclude: []string{`a\ `, "a b", "[0-9:]", "[:a:]"}})
		for _, rule := range []string{"key[[:digit:]]", "[_[:upper:]]*", ".env ", ".env\r"} {
			_, err := w.getClient(0).SetRules(t.Context(), w.name, client.PathRules{Exclude: []string{"a", rule}})
			requireCode(t, err, client.ErrInvalidArgument)
		}
	})
}

func TestRebaseSavesNoExcludedContentThatIsNotNamed(t *testing.T) {
	runOnSharedClusters(t, func(t *testing.T, cluster *testcluster.Cluster) {
		w := newWorkspace(t, cluster, "").setRules(client.PathRules{Exclude: []string{".env", "*.db", "local/"}})
		r := w.mount(0, "mkdir local; echo secret | tee .env a.db a.db-wal local/a local/b")
		w.mount(0, "mkdir local; echo public | tee .env a.db local/a").commit(client.CommitOptions{Save: []string{"."}})
		require.Subset(t, listConflictPaths(r.failRebase(client.RebaseOptions{Merge: client.MergeUnion})), []string{".env", "local/a"})
		require.Equal(t, []string{".env", "a.db", "a.db-wal", "local/a"}, listConflictPaths(r.failRebase(chooseOurs("."))))
		r.rebase(client.RebaseOptions{Ours: []string{"a.db", "local"}, Theirs: []string{"."}})
		r.commit(plain)
		require.Equal(t, files{".env": "public\n", "a.db": "secret\n", "a.db-wal": "secret\n", "local/a": "secret\n"}, w.readHead())
	})
}
