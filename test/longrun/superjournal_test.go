//go:build integration

package longrun

import (
	"testing"

	"github.com/quillfern/snapws/internal/executor/cgroup"
	"github.com/quillfern/snapws/test/testcluster"
)

// The script holds the file as SQLite does while it writes the databases of one transaction. A closed one is harmless.
func TestOpenSuperJournalOfSQLiteIsBusy(t *testing.T) {
	runOnEachBackend(t, testcluster.Config{StorageCount: 1, ExecutorCount: 1}, func(t *testing.T, cluster *testcluster.Cluster, _ string) {
		runScript(t, cluster, cgroup.AnyVersion, `
			snapws create $WS; snapws mount $WS m --cgroup $CGROUP
			start_run 'exec 3>a.db-mjDFB7A6979; echo $PWD/a.db-journal >&3; ready'
			fails busy snapws commit m --allow-open-files; grep -q "several SQLite databases" error
			fails busy snapws checkpoint m
			stop_run
			snapws commit m --allow-open-files`)
	})
}
