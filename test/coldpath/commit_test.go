//go:build integration

package coldpath

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/internal/dev/bench/tree"
)

// A commitScenario generates the workspace's directory "d", and the directory $SOURCE. Its script then changes the mount.
type commitScenario struct {
	name         string
	base, source tree.Spec
	// depth is the number of directories above the files of both.
	depth  int
	script string
}

func listCommitScenarios(seed uint64) []commitScenario {
	const addition, rename = `cp -a "$SOURCE"/. .`, "mv d renamed"
	install, deep, many := tree.NewSpec(seed, 6000, 50e6), tree.NewSpec(seed, 2000, 10e6), tree.NewSpec(seed, 80_000, 20e6)
	return []commitScenario{
		{name: "1MB", source: tree.NewSpec(seed, 4, 1e6), script: addition},
		{name: "10MB", source: tree.NewSpec(seed, 10, 10e6), script: addition},
		{name: "50MB", source: tree.NewSpec(seed, 20, 50e6), script: addition},
		{name: "6000-new", source: install, script: addition},
		{name: "6000-same", base: install, source: install, script: `rm -r d && cp -a --no-preserve=timestamps "$SOURCE"/. .`},
		{name: "deep-new", source: deep, depth: 1000, script: addition},
		{name: "deep-rename", base: deep, depth: 1000, script: rename},
		{name: "80k-rename", base: many, script: rename},
		{name: "800k-rename", base: tree.NewSpec(seed, 800_000, 200e6), script: rename},
		{name: "other-delete", base: many, script: "rm -r d"},
		{name: "other-chmod", base: install, script: "chmod -R o= d"},
		{name: "other-copy", base: install, script: "cp -r d copy"},
		{name: "other-directories", script: "seq 20000 | xargs mkdir"},
		{name: "other-links", script: "seq -f ../target/%g 20000 | xargs ln -s -t ."},
		{name: "other-ignored", base: many, script: "mkdir cache && touch cache/CACHEDIR.TAG && mv d cache/"},
	}
}

func generateTree(b *testing.B, directory string, spec tree.Spec, depth int) {
	if spec.FileCount > 0 {
		require.NoError(b, tree.Generate(filepath.Join(directory, strings.Repeat("d/", depth+1)), spec))
	}
}

// BenchmarkLargeCommit times a commit that follows its changes at once, and checks it on another executor. Run it with -files 100 -benchtime 3x.
func BenchmarkLargeCommit(b *testing.B) {
	f := startFixture(b)
	for index, named := range listCommitScenarios(0) {
		f.runScenario(b, named.name, func(b *testing.B) {
			scenario := listCommitScenarios(*seed<<16 + uint64(len(f.samples["wall-s"])) + 1)[index]
			workspace, base, source := "ws-"+filepath.Base(f.NewPath()), f.NewDirectory(), f.NewDirectory()
			generateTree(b, base, scenario.base, scenario.depth)
			generateTree(b, source, scenario.source, scenario.depth)
			f.Create(workspace, base)
			f.runCLI(b, "prefetch", workspace)
			path := f.Mount(f.executor, workspace, client.MountOptions{}).Path
			command := exec.Command("sh", "-c", scenario.script)
			command.Dir, command.Env = path, append(os.Environ(), "SOURCE="+source)
			output, err := command.CombinedOutput()
			require.NoError(b, err, "%s", output)
			var result client.CommitResult
			f.measureStep(b, f.inbound, func() {
				result, err = f.executor.Client.Commit(b.Context(), path, client.CommitOptions{})
				require.NoError(b, err)
			})
			for _, phase := range []string{"scan", "upload", "persist", "storage"} {
				f.reportMedian(b, phase+"-ms", result.Timings[phase])
			}
			saved := f.Mount(f.Executors[0], workspace, client.MountOptions{}).Path
			checkContent(b, path, saved)
			require.NoError(b, f.executor.Client.Unmount(b.Context(), path, client.UnmountOptions{}))
			require.NoError(b, f.Executors[0].Client.Unmount(b.Context(), saved, client.UnmountOptions{}))
		})
	}
}

func checkContent(b *testing.B, expected, actual string) {
	expectedListing, err := tree.Scan(expected)
	require.NoError(b, err)
	actualListing, err := tree.Scan(actual)
	require.NoError(b, err)
	require.Empty(b, tree.FindDifferences(expectedListing, actualListing, tree.Entry.HasSameContent))
}
