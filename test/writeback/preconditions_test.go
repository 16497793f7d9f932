package writeback

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/testcluster"
)

func TestPreconditionCoversNewLinksAndDatabaseLogs(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Config{})
	const base = `mkdir -p v2/d plugins/a; echo 1 | tee v2/d/flag v2/x.toml plugins/a/x.toml; printf 'SQLite format 3\0' >state; truncate -s 4096 state`
	for _, c := range []struct{ path, theirs, conflict string }{
		{"current/d/flag", "ln -s v2 current", "current/d/flag"}, {"current/d/flag", "mkdir -p current/d; touch current/d/other", ""},
		{"plugins/*/x.toml", "ln -s ../v2 plugins/b", "plugins/b"}, {"plugins/*/x.toml", "mkdir plugins/b; ln -s x plugins/b/other", ""},
		{"state", "echo 1 >state-wal", "state-wal"}, {"s*e", "echo 1 >state-wal", "state-wal"}, {"state", "echo 1 >state-copy", ""},
	} {
		w := newWorkspace(t, cluster, base)
		r := w.mount(0, "echo 1 >result")
		w.change(c.theirs)
		if options := (client.CommitOptions{RequireUnchanged: []string{c.path}, Merge: client.MergeText}); c.conflict == "" {
			r.commit(options)
		} else {
			require.Equal(t, []string{c.conflict}, listConflictPaths(r.failCommit(options, client.ErrConflict)), c.theirs)
		}
	}
}

func TestGlobPreconditionCoversItsLiteralPath(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Config{StorageCount: 1})
	for _, path := range []string{"app/[id].tsx", "app/[id]/page.tsx", "app/{i,d}.tsx"} {
		w, options := newWorkspace(t, cluster, "mkdir -p app/i; touch app/i.tsx app/i/page.tsx"), client.CommitOptions{RequireUnchanged: []string{path}}
		r := w.mount(0, "echo 1 >result")
		w.change("touch app/other.tsx")
		r.commit(options)
		w.change("install -D /dev/null '" + path + "'")
		r.execute("echo 2 >result").failCommit(options, client.ErrConflict)
	}
}
