package writeback

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/testcluster"
)

func TestPreconditionCoversNewLinksAndDatabaseLogs(t *testing.T) {
	t.Parallel()
	cluster := testcluster.GetShared(t, "")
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
		w.change("mkdir 'app/[id]'; touch app/other.tsx 'app/[id]/other.tsx'")
		r.commit(options)
		w.change("install -D /dev/null '" + path + "'")
		r.execute("echo 2 >result").failCommit(options, client.ErrConflict)
	}
}

func TestGlobPreconditionWithMetacharactersInFileNames(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Config{StorageCount: 1})
	for _, c := range []struct{ base, path, ours, theirs, conflict string }{
		{"", "app/[id]/*.tsx", "", "mkdir 'app/[id]'; touch 'app/[id]/new.tsx'", "app/[id]/new.tsx"},
		{"", "app/[id]/*.tsx", "", "mkdir 'app/[id]'; touch 'app/[id]/new.css'", ""},
		{"", "app/[id]/*.tsx", "", "ln -s i 'app/[id]'", "app/[id]/*.tsx"},
		{"", "*/[id]/page.tsx", "", "install -D /dev/null '*/[id]/page.tsx'", "*/[id]/page.tsx"},
		{"mkdir 'app/*'", "app/*/page.tsx", "", "echo 1 >app/i/page.tsx", "app/i/page.tsx"},
		{"mkdir 'app/*'", "app/*/page.tsx", "", "touch 'app/*/page.tsx'", "app/*/page.tsx"},
		{"mkdir 'app/*'", "app/*/page.tsx", "", "touch 'app/*/other.tsx'", ""},
		{"mkdir 'app/*'", "app/*/absent", "", "touch app/i/absent", "app/i/absent"},
		{"mkdir 'app/*'", "app/*", "", "echo 1 >app/i/page.tsx", "app/i"},
		{"", "app/i/*.tsx", "touch 'app/i/*.tsx'", "echo 1 >app/i/page.tsx", "app/i/page.tsx"},
		{"mkdir 'app/*'; touch target; ln -s ../../target 'app/*/[p]age.tsx'", "app/*/[p]age.tsx", "", "echo 1 >target", "target"},
		{"install -D /dev/null 'app/[id]/page.tsx'", "app/[id]/page.tsx", "", "echo 1 >app/i/page.tsx", "app/i/page.tsx"},
		{"install -D /dev/null 'app/[id]/page.tsx'", "app/[id]/page.tsx", "", "echo 1 >'app/[id]/page.tsx'", "app/[id]/page.tsx"},
		{"touch 'app/*['", "app/*[", "", "echo 1 >'app/*['", "app/*["},
		{"", "new/*/[id]", "install -D /dev/null 'new/*/[id]'", "touch other", ""},
	} {
		w := newWorkspace(t, cluster, "install -D /dev/null app/i/page.tsx; "+c.base)
		r := w.mount(0, "echo 1 >result; "+c.ours)
		w.change(c.theirs)
		if options := (client.CommitOptions{RequireUnchanged: []string{c.path}}); c.conflict == "" {
			r.commit(options)
		} else {
			require.Equal(t, []string{c.conflict}, listConflictPaths(r.failCommit(options, client.ErrConflict)), c)
		}
	}
}
