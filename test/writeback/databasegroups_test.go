package writeback

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/testcluster"
)

const createHistoryDatabase = `printf 'SQLite format 3\0' > History; truncate -s 4096 History`

func TestDatabaseGroups(t *testing.T) {
	runInParallel(t, map[string]func(*testing.T, *testcluster.Cluster){
		"glob on the main file": testGlobOnMainFile, "removed main file": testRemovedMainFile,
		"removed file of whole pages": testRemovedFileOfWholePages, "directories": testDirectoriesWithDatabaseNames,
	})
}

func testGlobOnMainFile(t *testing.T, cluster *testcluster.Cluster) {
	requireConflictInBothOrders(t, func() *workspace {
		return newWorkspace(t, cluster, createHistoryDatabase).setRules(client.PathRules{Atomic: []string{"History"}})
	}, "truncate -s 8192 History", "echo transaction > History-wal")
}

func testRemovedMainFile(t *testing.T, cluster *testcluster.Cluster) {
	for _, removal := range []string{"mv History History.old", "rm History", ": > History", "head -c 4096 /dev/zero > History"} {
		requireConflictInBothOrders(t, func() *workspace { return newWorkspace(t, cluster, createHistoryDatabase) }, removal, "echo transaction > History-wal")
	}
	w := newWorkspace(t, cluster, "")
	r := w.mount(0, createHistoryDatabase)
	r.commit(plain)
	w.change("echo transaction > History-journal")
	r.execute("rm History").failCommit(plain, client.ErrConflict)
}

func testRemovedFileOfWholePages(t *testing.T, cluster *testcluster.Cluster) {
	w := newWorkspace(t, cluster, "head -c 4096 /dev/zero > image")
	r := w.mount(0, "rm image")
	w.change("echo 1 > image-journal")
	r.commit(plain)
	require.Equal(t, files{"image-journal": "1\n"}, w.readHead())
}

func testDirectoriesWithDatabaseNames(t *testing.T, cluster *testcluster.Cluster) {
	w := newWorkspace(t, cluster, "mkdir old.db x.db-wal; echo 1 | tee old.db/a x.db x.db-wal/a")
	r := w.mount(0, "mkdir -p sales.db/refunds; echo 2 | tee sales.db/refunds/part old.db/b old.db-wal x.db")
	w.change("mkdir -p sales.db/orders; echo 3 | tee sales.db/orders/part old.db/a x.db-wal/a")
	r.commit(plain)
	require.Equal(t, files{
		"sales.db/refunds/part": "2\n", "sales.db/orders/part": "3\n", "old.db/a": "3\n", "old.db/b": "2\n", "old.db-wal": "2\n", "x.db": "2\n", "x.db-wal/a": "3\n",
	}, w.readHead())
}
