package writeback

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/testcluster"
)

// contentCases run as a commit and as a rebase. A case without expected files conflicts on the paths in conflicts.
var contentCases = []struct {
	name, base, ours, theirs string
	flag                     client.MergeMode
	rules                    []client.MergeRule
	expected                 files
	conflicts                []string
}{
	{name: "edit of a deleted TOML table", flag: client.MergeText, conflicts: []string{"u.toml"},
		base: `printf '[[u]]\nn="a"\n[[u]]\nn="b"\n' > u.toml`, ours: `printf '[[u]]\nn="b"\n' > u.toml`,
		theirs: `printf '[[u]]\nadmin=true\nn="a"\n[[u]]\nn="b"\n' > u.toml`},
	{name: "each side deletes another JSON element", flag: client.MergeText, conflicts: []string{"a.json"},
		base: `printf '[{\n"t":0,\n"n":1\n},{\n"t":0,\n"n":2\n}]\n' > a.json`, ours: `printf '[{\n"t":0,\n"n":1\n}]\n' > a.json`,
		theirs: `printf '[{\n"t":0,\n"n":2\n}]\n' > a.json`},
	{name: "touching edits", flag: client.MergeText, conflicts: []string{"a"},
		base: "echo a > a", ours: `printf 'A\nx\n' > a`, theirs: `printf 'a\nx\n' > a`},
	{name: "byte order mark", flag: client.MergeText, expected: files{"a": "\ufeffx\na\n"},
		base: "echo a > a", ours: `printf '\357\273\277a\n' > a`, theirs: `printf 'x\na\n' > a`},
	{name: "two new JSON files", flag: client.MergeUnion, conflicts: []string{"result.json"},
		ours: `echo '{"n":1}' > result.json`, theirs: `echo '{"n":2}' > result.json`},
	{name: "two new tables", flag: client.MergeUnion, conflicts: []string{"r.csv"}, ours: `printf 'id\n1\n' > r.csv`, theirs: `printf 'id\n2\n' > r.csv`},
	{name: "rows of one table", flag: client.MergeUnion, expected: files{"r.csv": "id\n2\n1\n"},
		base: "echo id > r.csv", ours: "echo 1 >> r.csv", theirs: "echo 2 >> r.csv"},
	{name: "new source files, notebooks and log entries", flag: client.MergeUnion, conflicts: []string{"0001.json", "a.go", "a.ipynb"},
		ours:   `echo 'package a' > a.go; echo '{"cells":[]}' > a.ipynb; printf '{"add":1}\n{"add":2}\n' > 0001.json; echo 1 > a.log`,
		theirs: `echo 'package b' > a.go; echo '{"cells":[1]}' > a.ipynb; printf '{"add":3}\n{"add":4}\n' > 0001.json; echo 2 > a.log`},

	{name: "moves to different names", flag: client.MergeText, base: "echo 1 > a", ours: "mv a b", theirs: "mv a c", conflicts: []string{"a"}},
	{name: "moves of an empty file", flag: client.MergeUnion, base: "touch a", ours: "mv a b", theirs: "mv a c", conflicts: []string{"a"}},
	{name: "our move of a deleted file", flag: client.MergeText, base: "echo 1 > a", ours: "mv a b", theirs: "rm a", conflicts: []string{"a"}},
	{name: "their move of a deleted file", flag: client.MergeUnion, base: "echo 1 > a", ours: "rm a", theirs: "mv a b", conflicts: []string{"a"}},
	{name: "moves of a link", flag: client.MergeText, base: "ln -s x a", ours: "mv a b", theirs: "mv a c", conflicts: []string{"a"}},
	{name: "moves of a directory", flag: client.MergeText, base: "mkdir d; echo 1 > d/a", ours: "mv d e", theirs: "mv d f", conflicts: []string{"d/a"}},
	{name: "same move as union", flag: client.MergeUnion, base: "echo 1 > a", ours: "mv a b", theirs: "mv a b", conflicts: []string{"a"}},
	{name: "same move of a directory", flag: client.MergeText, base: `mkdir d; printf '\0' > d/a; touch d/b`, ours: "mv d e; touch x", theirs: "mv d e; touch y",
		conflicts: []string{"d/a", "d/b"}},
	{name: "same move over a file", flag: client.MergeText, base: "echo 1 > a; echo 2 > b", ours: "mv a b", theirs: "mv a b", conflicts: []string{"a"}},
	{name: "same move and our edit", flag: client.MergeUnion, base: "echo 1 > b", ours: "mv b a; echo 2 >> a", theirs: "mv b a", conflicts: []string{"b"}},
	{name: "same move and their edit", flag: client.MergeText, base: "echo 1 > a", ours: "mv a b", theirs: "mv a b; echo 2 >> b", conflicts: []string{"a", "b"}},
	{name: "same move and two edits", flag: client.MergeUnion, base: "echo 1 > a",
		ours: "mv a b; echo 2 >> b", theirs: "mv a b; echo 3 >> b", conflicts: []string{"a"}},

	{name: "rules without the flag", rules: []client.MergeRule{{Glob: "*", Mode: "none"}, {Glob: "*.json", Mode: "json"}, {Glob: "logs/", Mode: "union"}},
		base: `echo '{"a": 1.0, "b": 1}' > s.json; mkdir logs`, ours: `echo '{"a": 1.50, "b": 1}' > s.json; echo 1 > logs/a.out`,
		theirs: `echo '{"a": 1.0, "b": 2}' > s.json; echo 2 > logs/a.out`, expected: files{"s.json": "{\"a\": 1.50, \"b\": 2}\n", "logs/a.out": "2\n1\n"}},
	{name: "path without a rule", rules: []client.MergeRule{{Glob: "log", Mode: "union"}}, conflicts: []string{"a"},
		base: "seq 5 > a", ours: "sed -i s/1/x/ a; echo 1 > log", theirs: "sed -i s/5/y/ a; echo 2 > log"},
	{name: "rules override the flag", flag: client.MergeUnion, rules: []client.MergeRule{{Glob: "a", Mode: "none"}, {Glob: "b", Mode: "text"}},
		base: "seq 5 > a", ours: "sed -i s/1/x/ a; echo 1 | tee b > c", theirs: "sed -i s/5/y/ a; echo 2 | tee b > c", conflicts: []string{"a", "b"}},
	{name: "atomic groups come first", rules: []client.MergeRule{{Glob: "*", Mode: "union"}}, conflicts: []string{"m.db"},
		base: "echo 0 > m.db", ours: "echo 1 >> m.db", theirs: "echo 2 >> m.db"},
}

func (w *workspace) setMergeRules(rules ...client.MergeRule) {
	_, err := w.getClient(0).SetRules(w.t.Context(), w.name, client.PathRules{Merge: rules})
	require.NoError(w.t, err)
}

func TestMergeIsRightOrConflicts(t *testing.T) {
	runOnSharedClusters(t, func(t *testing.T, cluster *testcluster.Cluster) {
		for _, c := range contentCases {
			for _, operation := range []string{"commit", "rebase"} {
				t.Run(c.name+"/"+operation, func(t *testing.T) {
					w := newWorkspace(t, cluster, c.base)
					w.setMergeRules(c.rules...)
					r := w.mount(0, c.ours)
					w.change(c.theirs)
					var err error
					if operation == "commit" {
						_, err = r.client.Commit(t.Context(), r.Path, client.CommitOptions{Merge: c.flag})
					} else if _, err = r.client.Rebase(t.Context(), r.Path, client.RebaseOptions{Merge: c.flag}); err == nil {
						r.commit(plain)
					}
					if c.expected == nil {
						require.Equal(t, c.conflicts, listConflictPaths(requireCode(t, err, client.ErrConflict)))
						require.Len(t, w.readLog(), 2)
						return
					}
					require.NoError(t, err)
					require.Equal(t, c.expected, w.readHead())
				})
			}
		}

		t.Run("a side is chosen for a move", func(t *testing.T) {
			for name, options := range map[string]client.RebaseOptions{"b": {Ours: []string{"a"}}, "c": {Theirs: []string{"a"}}} {
				w := newWorkspace(t, cluster, "echo 1 > a")
				r := w.mount(0, "mv a b")
				w.change("mv a c")
				r.rebase(options)
				require.Equal(t, files{name: "1\n"}, r.readFiles())
			}
		})

		t.Run("a choice for the sources merges equal moves", func(t *testing.T) {
			w := newWorkspace(t, cluster, `mkdir d; printf '\0' > d/a; echo 1 | tee d/b > a; echo 2 > b`)
			r := w.mount(0, "mv d e; mv a b; touch x")
			w.change("mv d e; mv a b; touch y")
			r.rebase(client.RebaseOptions{Merge: client.MergeUnion, Theirs: []string{"a", "d"}})
			require.Equal(t, files{"b": "1\n", "e/a": "\x00", "e/b": "1\n", "x": "", "y": ""}, r.readFiles())
		})

		t.Run("a run merges by a rule and keeps its request ID", func(t *testing.T) {
			w := newWorkspace(t, cluster, "echo '{}' > s.json")
			w.setMergeRules(client.MergeRule{Glob: "s.json", Mode: "json"})
			options := client.RunOptions{ScratchDirectory: cluster.NewDirectory(), Commit: client.CommitOptions{RequestID: "key"}}
			result, err := w.getClient(0).Run(t.Context(), w.name, options, func(_ context.Context, mount client.Mount) error {
				runShell(t, mount.Path, `echo '{"ours":1}' > s.json`)
				w.change(`echo '{"theirs":2}' > s.json`)
				return nil
			})
			require.NoError(t, err)
			require.Equal(t, 1, result.Executions)
			require.Equal(t, files{"s.json": "{\"theirs\":2,\"ours\":1}\n"}, w.readHead())
		})
	})
}
