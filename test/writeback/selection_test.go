package writeback

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/testcluster"
)

func selectPaths(paths ...string) client.CommitOptions { return client.CommitOptions{Paths: paths} }

func (r *run) listChangedPaths() (paths []string) {
	for _, change := range r.listChanges() {
		paths = append(paths, change.Path)
	}
	return paths
}

func TestCommitPaths(t *testing.T) {
	runOnEachBackend(t, func(t *testing.T, cluster *testcluster.Cluster) {
		t.Run("the rest stays uncommitted", func(t *testing.T) {
			w := newWorkspace(t, cluster, "mkdir old; echo 0 | tee code memory time old/a old/b")
			r := w.mount(0, "echo 1 | tee code memory; touch -d 2001-01-01 time; mkdir -p x/y; echo 1 | tee x/y/a x/b; rm -r old; mkfifo pipe")
			w.change("echo 2 > code")
			require.Empty(t, r.commit(selectPaths("memory", "./x/y/a", "old/a", "absent")).Skipped)
			require.Equal(t, files{"code": "2\n", "memory": "1\n", "time": "0\n", "old/b": "0\n", "x/y/a": "1\n"}, w.readHead())
			require.Equal(t, []string{"code", "old", "old/b", "time", "x/b"}, r.listChangedPaths())
			require.False(t, r.commit(selectPaths("memory")).Changed)
			require.Equal(t, []string{"code"}, listConflictPaths(r.failCommit(selectPaths("."), client.ErrConflict)))

			options := selectPaths("x", "old/", "time")
			options.RequireUnchanged = []string{"code"}
			r.failCommit(options, client.ErrConflict)
			options.RequireUnchanged = nil
			r.commit(options)
			require.Equal(t, []string{"code"}, r.listChangedPaths())
		})
		t.Run("writers of other paths", func(t *testing.T) {
			w := newWorkspace(t, cluster, "mkdir d; : > d/memory")
			r := w.mount(0, "")
			log, err := os.Create(filepath.Join(r.Path, "d/log"))
			require.NoError(t, err)
			defer log.Close()
			stop, stopped := make(chan struct{}), make(chan struct{})
			go func() {
				defer close(stopped)
				for temporary := filepath.Join(r.Path, "d/temporary"); ; {
					select {
					case <-stop:
						return
					default: // A failed write only reduces the interference.
						_, _ = log.WriteString("line\n")
						_ = os.Mkdir(temporary, 0o755)
						_ = os.WriteFile(temporary+"/a", []byte("a"), 0o644)
						_ = os.RemoveAll(temporary)
					}
				}
			}()
			defer func() { close(stop); <-stopped }()
			for range 10 {
				require.True(t, r.execute("echo 1 >> d/memory").commit(selectPaths("d/memory")).Changed)
			}
			require.Len(t, w.readHead(), 1)
			r.failCommit(selectPaths("d/log"), client.ErrBusy)
		})
		t.Run("whole atomic groups", func(t *testing.T) {
			w := newWorkspace(t, cluster, `printf 'SQLite format 3\0' > m; truncate -s 4096 m; git init -q; echo 0 > a; git add a; git commit -qm 0`)
			r := w.mount(0, "echo 1 | tee m-wal a; git commit -qam 1")
			log, err := os.OpenFile(filepath.Join(r.Path, "m-wal"), os.O_WRONLY, 0)
			require.NoError(t, err)
			r.failCommit(selectPaths("m"), client.ErrBusy)
			require.NoError(t, log.Close())
			r.commit(selectPaths("m", ".git/refs"))
			require.Equal(t, []string{"a"}, r.listChangedPaths())
			require.Equal(t, " M a\n", runShell(t, w.mount(1, "git fsck --full").Path, "git status --porcelain -uno"))
		})
		t.Run("a replaced directory stays replaced", func(t *testing.T) {
			w := newWorkspace(t, cluster, "mkdir d; echo 0 | tee d/a d/b")
			r := w.mount(0, "rm -r d; mkdir d; echo 1 > d/a")
			r.commit(selectPaths("d/a"))
			w.change("echo 2 > d/c")
			require.Equal(t, []string{"d"}, listConflictPaths(r.failCommit(plain, client.ErrConflict)))
		})
		t.Run("merge", func(t *testing.T) {
			w := newWorkspace(t, cluster, "echo 0 | tee code log")
			r := w.mount(0, "echo 1 | tee -a code log")
			w.change("echo 2 | tee -a code log")
			r.commit(client.CommitOptions{Paths: []string{"log"}, Merge: client.MergeUnion})
			require.Equal(t, files{"code": "0\n2\n", "log": "0\n2\n1\n"}, w.readHead())
		})
		t.Run("invalid paths", func(t *testing.T) {
			r := newWorkspace(t, cluster, "mkdir d; ln -s d link").mount(0, "echo 1 > d/a")
			for _, path := range []string{"", "../a", "/d/a", "link/a"} {
				r.failCommit(selectPaths(path), client.ErrInvalidArgument)
			}
			r.failCommit(client.CommitOptions{Paths: []string{"d"}, ToFork: "other"}, client.ErrInvalidArgument)
		})
	})
}
