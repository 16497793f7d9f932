package pathrules

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/proto/pb"
)

var headers = map[string]string{
	"sqlite": "SQLite format 3\x00", "duckdb": "checksumDUCK", "lmdb": "0123456789abcdef\xde\xc0\xef\xbe", "pages": "encrypted",
}

// newTestClassifier builds a tree from names with the suffixes of store.markers. "name=kind" is a file of whole pages with a header.
func newTestClassifier(t *testing.T, atomic []string, layout string) *Classifier {
	rules, err := New(&pb.PathRules{Atomic: atomic})
	require.NoError(t, err)
	var entries []manifest.Entry
	headerByPath := map[string]string{}
	for item := range strings.SplitSeq(layout, ",") {
		name, kind, hasHeader := strings.Cut(item, "=")
		entry := manifest.Entry{Path: strings.TrimRight(name, "/@"), Kind: manifest.File, Size: 1}
		switch {
		case hasHeader:
			entry.Size, headerByPath[name] = 4096, headers[kind]
		case strings.HasSuffix(name, "/"):
			entry.Kind, entry.Size = manifest.Directory, 0
		case strings.HasSuffix(name, "@"):
			entry.Kind, entry.Size = manifest.Symlink, 0
		}
		entries = append(entries, entry)
	}
	return rules.NewClassifier(func(entry manifest.Entry) []byte { return []byte(headerByPath[entry.Path]) }, manifest.Tree{}.Apply(entries))
}

func TestGroups(t *testing.T) {
	for _, c := range []struct {
		atomic                      []string
		layout, members, nonmembers string
	}{
		{nil, "", "a/.git a/.git/refs/x.db", "a a/.gitignore .git"},
		{nil, "", "d/m.db d/m.db-wal d/m.db-shm d/m.db-journal d/m.db.wal", "d d/n.db d/-wal"},
		{nil, "History=sqlite", "History History-wal History-shm History-journal", "History.wal"},
		{nil, "x=duckdb", "x x.wal", "x-wal"},
		{nil, "", "x.duckdb x.duckdb.wal", "x"},
		{[]string{"index/*.seg"}, "", "index/a.seg index/b.seg index/c.seg/part", "index index/notes.md index/d/a.seg x/index/a.seg"},
		{[]string{"/*.seg"}, "", "a.seg b.seg", "notes.md d/a.seg"},
		{[]string{"x.bin*"}, "", "d/x.bin d/x.bin.log", "d d/y e/x.bin"},
		{[]string{"repos/*/store/**"}, "", "repos/r/store repos/r/store/f", "repos/r repos/s/store"},
		{[]string{"{a/x*,b/y*}"}, "", "a/x1 a/x2", "a/y1 b/y1"},
		{[]string{"*.db"}, "", "m.db m.db-wal", "notes.md"},
		{nil, "x.git/HEAD,x.git/objects/,x.git/refs/", "x.git/HEAD x.git/objects/ab/c x.git/packed-refs x.git/refs/heads/a", "x.git x.git/notes.md"},
		{nil, "CURRENT,MANIFEST-000002", "CURRENT MANIFEST-000004 000003.log 000005.ldb 000007.sst", "notes.md run.log"},
		{nil, "p/PG_VERSION,p/global/", "p/base/1/2 p/pg_wal/0001 p/pg_xact/0000 p/global/pg_control", "p/notes.md"},
		{nil, "r/config,r/keys/,r/data/,r/snapshots/", "r/data/00/a r/index/b r/snapshots/c", "r/notes.md"},
		{nil, "c/Local State,c/Default/", "c/Default/Cookies c/Variations", "c"},
	} {
		classifier, members := newTestClassifier(t, c.atomic, c.layout), strings.Fields(c.members)
		group := classifier.Classify(members[0]).Group
		require.NotNil(t, group, members[0])
		for _, member := range members {
			require.Same(t, group, classifier.Classify(member).Group, member)
			require.True(t, group.Contains(member), member)
		}
		for nonmember := range strings.FieldsSeq(c.nonmembers) {
			require.False(t, group.Contains(nonmember), nonmember)
		}
	}
}

func TestNameAloneGivesNoGroupOrRole(t *testing.T) {
	classifier := newTestClassifier(t, nil, "x,data.mdb,config,CURRENT,HEAD,PG_VERSION,SingletonLock,y=pages")
	names := "x-shm x-wal x-journal x.wal x-lock y-shm y-lock lock.mdb LOCK LOG locks/a index index.lock postmaster.pid SingletonLock"
	for name := range strings.FieldsSeq(names) {
		require.Equal(t, Class{}, classifier.Classify(name), name)
	}
	for _, name := range []string{"m.db-shm", ".git/index.lock", "y-wal"} {
		require.Equal(t, Data, classifier.Classify(name).Role, name)
		require.NotNil(t, classifier.Classify(name).Group, name)
	}
}

func TestRoles(t *testing.T) {
	classifier := newTestClassifier(t, []string{"all"}, "all/.git/HEAD,all/.git/objects/,all/.git/refs/,"+
		".git/HEAD,.git/objects/,.git/refs/,.git/modules/a/b/HEAD,.git/modules/a/b/objects/,.git/modules/a/b/refs/,"+
		"m=sqlite,d=duckdb,l/data.mdb=lmdb,n=lmdb,k/CURRENT,k/MANIFEST-1,p/PG_VERSION,p/global/,"+
		"r/config,r/keys/,r/data/,r/snapshots/,r/locks/,c/SingletonLock@,c/SingletonCookie@,c/Default/History=sqlite")
	for role, paths := range map[Role]string{
		Lock: ".git/index.lock .git/HEAD.lock .git/refs/heads/a/b.lock .git/modules/a/b/index.lock .git/worktrees/w/index.lock .git/objects/maintenance.lock " +
			".git/packed-refs.new .git/AUTO_MERGE.lock .git/BISECT_EXPECTED_REV.lock .git/sequencer/todo.lock .git/worktrees/w/rebase-merge/message.lock " +
			"all/.git/index.lock l/lock.mdb n-lock k/LOCK p/postmaster.pid r/locks/0a c/SingletonLock c/SingletonCookie c/SingletonSocket",
		Transient: "m-shm k/LOG c/Default/History-shm",
		Log:       "m-wal m-journal d.wal",
		GitIndex:  ".git/index .git/modules/a/b/index .git/worktrees/w/index",
		Data:      "Cargo.lock .git/hooks/yarn.lock .git/yarn.lock .git/refs/heads/index .git/worktrees/w/locked r/locks m l/data.mdb",
	} {
		for path := range strings.FieldsSeq(paths) {
			require.Equal(t, role, classifier.Classify(path).Role, path)
		}
	}
}
