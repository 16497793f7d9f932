package writeback

import (
	"context"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/executor/changeset"
	"github.com/quillfern/snapws/internal/executor/pathrules"
	"github.com/quillfern/snapws/internal/executor/snapshot"
	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/proto/pb"
)

// directoryMount is a plain directory that serves as a mount, and whose first content is its base.
type directoryMount struct {
	snapshot.Mount
	tree         manifest.Tree
	chunks       map[chunk.Hash][]byte
	scanner      *snapshot.Scanner
	directories  snapshot.BaseDirectories
	captureCount int
}

// The bases of the scanner and of the commit state implement only the methods that these tests reach.
type (
	scannerBase struct {
		snapshot.Base
		mount *directoryMount
	}
	commitStateBase struct {
		Base
		mount *directoryMount
	}
)

func (b commitStateBase) Tree() manifest.Tree { return b.mount.tree }
func (b scannerBase) Tree() manifest.Tree     { return b.mount.tree }

func (b scannerBase) ReadChunk(_ context.Context, ref chunk.Ref, _ []byte) ([]byte, error) {
	return b.mount.chunks[ref.Hash], nil
}

func (b commitStateBase) ReadChunk(_ context.Context, ref chunk.Ref, _ []byte) ([]byte, error) {
	return b.mount.chunks[ref.Hash], nil
}

func (d *directoryMount) Capture(ctx context.Context, options snapshot.CaptureOptions) (*snapshot.Capture, error) {
	d.captureCount++
	capture, err := d.scanner.Capture(ctx, options)
	if err == nil {
		capture.BaseDirectories = d.directories
	}
	return capture, err
}

// editDirectory returns a mount whose base the first script built and the second one changed, and its commit state.
func editDirectory(t *testing.T, message *pb.PathRules, baseScript, script string) (*CommitState, *directoryMount) {
	path := t.TempDir()
	runScript := func(script string) {
		command := exec.Command("sh", "-ec", script)
		command.Dir = path
		output, err := command.CombinedOutput()
		require.NoError(t, err, "%s", output)
	}
	runScript(baseScript)
	root, err := os.Open(path)
	require.NoError(t, err)
	t.Cleanup(func() { root.Close() })
	d := &directoryMount{chunks: map[chunk.Hash][]byte{}}
	d.scanner, err = snapshot.NewScanner(snapshot.ScannerConfig{Root: int(root.Fd())})
	require.NoError(t, err)
	base, err := d.scanner.Capture(t.Context(), snapshot.CaptureOptions{})
	require.NoError(t, err)
	defer base.Close()
	for entry := range base.Tree.All() {
		for index, hash := range entry.Chunks {
			d.chunks[hash], err = base.ReadChunk(t.Context(), entry, index, nil)
			require.NoError(t, err)
		}
	}
	d.tree = base.Tree
	d.scanner, err = snapshot.NewScanner(snapshot.ScannerConfig{Root: int(root.Fd()), Base: scannerBase{mount: d}})
	require.NoError(t, err)
	d.directories = d.scanner.ListBaseDirectories(d.tree)
	runScript(script)
	rules, err := pathrules.New(message)
	require.NoError(t, err)
	return &CommitState{rules: rules, state: &pb.CommitState{}, base: commitStateBase{mount: d}, savedTree: d.tree}, d
}

// decisions lists paths, separated by spaces.
type decisions struct{ saved, skipped, grouped, replaced string }

func findDecisions(t *testing.T, l *CommitState, capture *snapshot.Capture) decisions {
	changes, skipped, err := l.findSavableChanges(t.Context(), capture)
	require.NoError(t, err)
	var savedPaths, skippedPaths, groupedPaths []string
	for c := range changes.All() {
		if savedPaths = append(savedPaths, c.After.Path); c.Group != nil {
			groupedPaths = append(groupedPaths, c.After.Path)
		}
	}
	for _, entry := range skipped {
		skippedPaths = append(skippedPaths, string(entry.GetPath()))
	}
	return decisions{
		strings.Join(savedPaths, " "), strings.Join(skippedPaths, " "),
		strings.Join(groupedPaths, " "), strings.Join(l.findReplacedDirectories(capture, changes), " "),
	}
}

func TestChangeDecisions(t *testing.T) {
	const database = `printf 'SQLite format 3\0' > m; truncate -s 4096 m; `
	const repository = "mkdir -p .git/objects .git/refs/heads; echo 1 > .git/HEAD; "
	for name, c := range map[string]struct {
		exclude      []string
		base, script string
		expected     decisions
		captureCount int
	}{
		"query":                {nil, database, "echo 1 > m-shm; : > m-wal", decisions{skipped: "m-shm m-wal"}, 1},
		"transaction":          {nil, database, "echo 1 > m-shm; echo 1 > m-wal", decisions{saved: "m-shm m-wal", grouped: "m-shm m-wal"}, 1},
		"name alone":           {nil, "echo 1 > m", "echo 1 > m-shm; : > m-wal", decisions{saved: "m-shm m-wal"}, 1},
		"new lock":             {nil, repository, ": > .git/index.lock", decisions{skipped: ".git/index.lock"}, 1},
		"saved lock deleted":   {nil, repository + ": > .git/index.lock", "rm .git/index.lock", decisions{saved: ".git/index.lock", grouped: ".git/index.lock"}, 1},
		"replaced":             {nil, "mkdir -p d/e; echo 1 > d/e/a", "rm -r d; mkdir -p d/e; echo 2 > d/e/a", decisions{saved: "d/e/a", replaced: "d"}, 1},
		"emptied and refilled": {nil, "mkdir d; echo 1 > d/a", "rm d/a; echo 2 > d/a", decisions{saved: "d/a"}, 1},
		"replaced in a group": {
			nil, repository, "rm -r .git/refs; mkdir -p .git/refs/heads; echo 1 > .git/refs/a", decisions{saved: ".git/refs/a", grouped: ".git/refs/a"}, 1,
		},
		"replaced regenerable": {nil, "mkdir __pycache__; echo 1 > __pycache__/a", "rm -r __pycache__; mkdir __pycache__", decisions{saved: "__pycache__/a"}, 1},
		"excluded":             {[]string{"out/"}, "echo 1 > a", "rm a; mkdir out; echo 22 > out/b", decisions{saved: "a", skipped: "out"}, 1},
		"excluded with equal content": {
			[]string{"out/"}, "echo 1 > a; touch -d 2001-01-01 a", "mkdir out; cp a out; rm a", decisions{saved: "a", skipped: "out"}, 1,
		},
		"excluded with equal size": {
			[]string{"out/"}, "echo 1 > a; touch -d 2001-01-01 a", "mkdir out; echo 2 > out/a; rm a", decisions{saved: "a", skipped: "out"}, 1,
		},
		"excluded copy of a replaced file": {[]string{"out/"}, "echo 1 > a", "mkdir out; cp a out; sed -i s/2/3/ a", decisions{skipped: "out"}, 1},
		"moved to an excluded name":        {[]string{"*.log"}, "echo 1 > a", "mv a a.log; echo 22 > b.log", decisions{saved: "a", skipped: "a.log b.log"}, 1},
		"backup of an editor":              {[]string{"*.bak"}, "echo 1 > a", "sed -i.bak s/1/2/ a", decisions{saved: "a", skipped: "a.bak"}, 1},
		"log of a saved database": {[]string{"*-wal"}, database, "echo 1 > m-wal; echo 1 > x-wal", decisions{
			saved: "m-wal", skipped: "x-wal", grouped: "m-wal",
		}, 2},
		"database beside its log": {[]string{"m"}, "", database + "echo 1 > m-wal", decisions{skipped: "m m-wal"}, 2},
		"marker of a new store": {
			[]string{"data/"}, "", "mkdir data keys snapshots; echo 1 | tee config data/a",
			decisions{saved: "config data data/a keys snapshots", grouped: "config data data/a keys snapshots"}, 2,
		},
	} {
		t.Run(name, func(t *testing.T) {
			l, mount := editDirectory(t, &pb.PathRules{Exclude: c.exclude}, c.base, c.script)
			capture, err := l.Capture(t.Context(), mount, snapshot.CaptureOptions{})
			require.NoError(t, err)
			defer capture.Close()
			require.Equal(t, c.expected, findDecisions(t, l, capture))
			require.Equal(t, c.captureCount, mount.captureCount)

			// An unmount captures everything, and must find the same changes.
			whole, err := mount.Capture(t.Context(), snapshot.CaptureOptions{})
			require.NoError(t, err)
			defer whole.Close()
			require.Equal(t, c.expected.saved, findDecisions(t, l, whole).saved)
		})
	}
}

func TestRequiredPaths(t *testing.T) {
	l, _ := editDirectory(t, nil, `mkdir -p v1/d v2 venv 'app/[id]'; touch v1/config v1/d/a.toml v2/config 'app/[id]/page'
		ln -s v1 current; ln -s v1/d deep; ln -s deep/../config sibling; ln -s ../../v2/config v1/d/link
		ln -s /usr/bin/python3 venv/python; ln -s loop loop; ln -s v2/later dangling; ln -s .. up`, "")
	for path, expected := range map[string][]changeset.Scope{
		"":               {{}},
		"absent/x":       {{Path: "absent/x"}},
		"current/config": {{Path: "current"}, {Path: "v1/config"}},
		"sibling":        {{Path: "deep"}, {Path: "sibling"}, {Path: "v1/config"}},
		"dangling":       {{Path: "dangling"}, {Path: "v2/later"}},
		"v1":             {{Path: "v1"}, {Path: "v2/config"}},
		"venv":           {{Path: "venv"}},
		"app/[id]/page":  {{Path: "app", Glob: "[id]/page"}, {Path: "app/[id]/page"}},
		"deep/*.toml":    {{Path: "v1/d", Glob: "*.toml"}, {Path: "deep"}},
		"**/*.toml":      {{Path: "", Glob: "**/*.toml"}},
		"v1/d/l*":        {{Path: "v1/d", Glob: "l*"}, {Path: "v1/d/link"}, {Path: "v2/config"}},
		"c*/config":      {{Path: "", Glob: "c*/config"}, {Path: "current"}, {Path: "v1"}, {Path: "v2/config"}},
		"c*/d/[a].toml":  {{Path: "", Glob: "c*/d/[a].toml"}, {Path: "c*/d/[a].toml"}, {Path: "current"}, {Path: "v1"}, {Path: "v2/config"}},
		"venv/python":    nil, "loop": nil, "up/x": nil, "*.yaml": nil, "absent/*": nil, "c*/absent": nil, "a[": nil,
	} {
		scopes, err := changeset.ResolveRequiredPaths(l.savedTree, l.savedTree, [][]byte{[]byte(path)})
		require.Equal(t, expected == nil, apierror.HasCode(err, apierror.InvalidArgument), "%q: %v", path, err)
		require.Equal(t, expected, scopes, path)
	}
}
