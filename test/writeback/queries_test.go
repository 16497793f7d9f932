package writeback

import (
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/integration"
	"github.com/quillfern/snapws/test/testcluster"
)

func TestReadersOfLevelDBDoNotConflict(t *testing.T) {
	if err := exec.Command("/usr/bin/python3", "-c", "import plyvel").Run(); err != nil {
		integration.SkipUnlessRequired(t, "this test needs /usr/bin/python3 with plyvel: "+err.Error())
	}
	useDatabase := func(statements string) string {
		return `/usr/bin/python3 -c "import plyvel; db = plyvel.DB('db', create_if_missing=True); ` + statements + `; db.close()"`
	}
	runOnSharedClusters(t, func(t *testing.T, cluster *testcluster.Cluster) {
		w := newWorkspace(t, cluster, useDatabase("db.put(b'a', b'1' * 100000)"))
		writer := w.mount(1, useDatabase("db.put(b'a', b'2')"))
		for range 2 {
			reader := w.mount(0, useDatabase("assert db.get(b'a')"))
			result := reader.commit(plain)
			require.False(t, result.Changed)
			require.Contains(t, listSkippedPaths(result.Skipped), "db/CURRENT")
			reader.unmount()
		}
		fork := &workspace{t: t, cluster: cluster, name: w.name + "-fork"}
		w.mount(0, useDatabase("assert db.get(b'a')")).commit(client.CommitOptions{ToFork: fork.name})
		require.NotContains(t, fork.readHead(), "db/LOCK")
		fork.mount(0, "test -f db/CURRENT; "+useDatabase("assert db.get(b'a') == b'1' * 100000"))
		for _, script := range []string{
			useDatabase("db.delete(b'a')"),
			"rm db/*; " + useDatabase("db.put(b'a', b'3')") + "; " + useDatabase("pass"),
		} {
			require.NotEmpty(t, w.mount(0, script).listChanges(), script)
		}
		require.True(t, writer.commit(plain).Changed)
		w.mount(0, useDatabase("assert db.get(b'a') == b'2'")).unmount()
	})
}

func TestReadersOfPostgreSQLDoNotConflict(t *testing.T) {
	testcluster.RequirePrivilege(t)
	programs, _ := filepath.Glob("/usr/lib/postgresql/*/bin/initdb")
	if _, err := exec.LookPath("setpriv"); err != nil || len(programs) == 0 {
		t.Skip("this test needs PostgreSQL")
	}
	prefix := "setpriv --reuid 65534 --regid 65534 --clear-groups " + filepath.Dir(programs[0])
	execute := func(statements ...string) string {
		return "printf '%s\\n' \"" + strings.Join(statements, `" "`) + "\" | " + prefix + "/postgres --single -F -c exit_on_error=true -D db postgres"
	}
	runOnSharedClusters(t, func(t *testing.T, cluster *testcluster.Cluster) {
		w := newWorkspace(t, cluster, "")
		mount := func(script string) *run {
			return w.mountWith(0, client.MountOptions{Owner: &client.Owner{UID: 65534, GID: 65534}}).execute(script)
		}
		mount(prefix + "/initdb --no-sync --wal-segsize 1 -D db; " +
			execute("create table t as select 1 a", "create sequence s", "create unlogged sequence u")).commit(plain)
		reader := mount(execute("select * from t"))
		require.Empty(t, reader.listChanges())
		require.False(t, reader.commit(plain).Changed)
		for _, script := range []string{
			execute("update t set a = 2"), execute("select nextval('s')"), execute("select nextval('u')"),
			execute("select 1") + "; echo 'work_mem = 8MB' >> db/postgresql.conf",
		} {
			require.NotEmpty(t, mount(script).listChanges(), script)
		}
	})
}
