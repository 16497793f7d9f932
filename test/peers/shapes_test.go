package peers_test

import (
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/internal/bench/tree"
	"github.com/quillfern/snapws/test/testcluster"
)

// commandTimer times commands of the CLI, and prints them as one line.
type commandTimer struct {
	b       *testing.B
	cluster *testcluster.Cluster
	figures []string
}

func (t *commandTimer) run(name string, site int, arguments ...string) {
	command := exec.Command(t.cluster.Binary, append([]string{"--socket", t.cluster.Executors[site].Socket}, arguments...)...)
	command.Stdout, command.Stderr = io.Discard, os.Stderr
	t.figures = append(t.figures, fmt.Sprintf("%s %.0f", name, timeStep(t.b, command.Run)))
}

func startCommandTimer(b *testing.B, backend string) *commandTimer {
	t := &commandTimer{b: b, cluster: testcluster.Start(b, testcluster.Config{StorageCount: 5, Backend: backend})}
	b.Cleanup(func() { fmt.Printf("%s, ms: %s\n", b.Name(), strings.Join(t.figures, ", ")) })
	return t
}

func readPeakMemory(b *testing.B, node *testcluster.Node) string {
	_, rest, _ := strings.Cut(readFile(b, "/proc/"+strings.TrimSpace(readFile(b, node.PIDFile))+"/status"), "VmHWM:")
	return strings.Fields(rest)[0] + " kB"
}

// BenchmarkShapes times every command once on trees of unusual shapes, on both backends.
func BenchmarkShapes(b *testing.B) {
	for _, shape := range []struct {
		name string
		spec tree.Spec
		// depth is the number of directories above the generated tree.
		depth int
	}{
		{"tiny", tree.NewSpec(*seed, 20, 100e3), 1},
		{"deep", tree.NewSpec(*seed, 2000, 10e6), 1000},
		{"flat-80000", tree.Spec{Seed: *seed, FileCount: 80_000, TotalBytes: 80e6}, 1},
		{"one-3GB-file", tree.Spec{Seed: *seed, FileCount: 1, TotalBytes: 3e9}, 1},
		{"800000-files", tree.NewSpec(*seed, 800_000, 200e6), 1},
	} {
		b.Run(shape.name, func(b *testing.B) {
			source, top := b.TempDir(), strings.Repeat("d/", shape.depth)
			require.NoError(b, tree.Generate(filepath.Join(source, top), shape.spec))
			for _, backend := range []string{testcluster.Overlay, testcluster.Copy} {
				b.Run(backend, func(b *testing.B) {
					measureCommands(startCommandTimer(b, backend), source, top+shape.spec.GetFile(0).Path)
				})
			}
		})
	}
}

func measureCommands(t *commandTimer, source, file string) {
	b, first, second := t.b, t.cluster.NewPath(), t.cluster.NewPath()
	t.run("create", writerSite, "create", workspace, "--from", source)
	t.run("cold mount", readerSite, "mount", workspace, first)
	require.NoError(b, tree.Compare(source, first))
	t.run("warm mount", readerSite, "mount", workspace, second)
	require.NoError(b, appendToFile(filepath.Join(first, file), "line\n"))
	t.run("status", readerSite, "status", first)
	t.run("commit append", readerSite, "commit", first)
	require.NoError(b, appendToFile(filepath.Join(second, "note"), "line\n"))
	t.run("rebase", readerSite, "rebase", second)
	t.run("unmount", readerSite, "unmount", "--discard", second)
	require.NoError(b, os.Rename(first+"/d", first+"/renamed"))
	t.run("commit rename", readerSite, "commit", first)
	for _, arguments := range [][]string{
		{"diff", workspace, "1", "3"}, {"log", workspace, "--path", file}, {"fork", workspace, "copy"}, {"restore", workspace, "1"},
		{"tag", workspace, "name"}, {"export", workspace}, {"gc"}, {"verify", workspace}, {"delete", "copy"},
	} {
		t.run(arguments[0], readerSite, arguments...)
	}
	for _, node := range []*testcluster.Node{t.cluster.Executors[writerSite], t.cluster.Executors[readerSite], t.cluster.WaitForLeader()} {
		t.figures = append(t.figures, "peak of "+node.Name+" "+readPeakMemory(b, node))
	}
}

// BenchmarkHistory times a 50,000-file commit, and commands on a mount whose base is 100,000 generations old.
func BenchmarkHistory(b *testing.B) {
	t := startCommandTimer(b, "")
	t.cluster.Create(workspace, "")
	old, bulk := t.cluster.Mount(t.cluster.Executors[readerSite], workspace, client.MountOptions{}).Path, t.cluster.NewPath()
	t.run("mount", writerSite, "mount", workspace, bulk)
	require.NoError(b, tree.Generate(bulk+"/bulk", tree.NewSpec(*seed, 50_000, 200e6)))
	t.run("commit 50,000 files", writerSite, "commit", bulk)

	writers := &snapwsStore{b: b, cluster: t.cluster}
	writers.prepare(100)
	require.NoError(b, runConcurrently(100, func(writer int) (err error) {
		for step := 0; step < 1000 && err == nil; step++ {
			_, err = writers.appendLine(writer, fmt.Sprint("writer", writer), "\n")
		}
		return err
	}))
	require.NoError(b, appendToFile(old+"/note", "line\n"))
	t.run("commit on the old base", readerSite, "commit", old)
	t.run("rebase", readerSite, "rebase", old)
	require.Len(b, readFile(b, old+"/writer99"), 1000)
	t.run("log --limit", readerSite, "log", workspace, "--limit=10")
	t.run("log", readerSite, "log", workspace)
	t.run("log --path", readerSite, "log", workspace, "--path=bulk")
	t.run("diff", readerSite, "diff", workspace, "2", "100000")
	t.run("mount generation 2", readerSite, "mount", workspace, t.cluster.NewPath(), "--generation=2")
	t.run("gc", readerSite, "gc")
	t.run("verify", readerSite, "verify")
}
