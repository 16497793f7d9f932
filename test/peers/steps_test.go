//go:build integration

package peers_test

import (
	"crypto/sha256"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/dev/bench/tree"
	"github.com/quillfern/snapws/test/testcluster"
)

// content maps each regular file to its hash. The peers do not all keep modes, times and empty directories.
type content map[string][sha256.Size]byte

func scanContent(b *testing.B, directory string) content {
	listing, err := tree.Scan(directory)
	require.NoError(b, err)
	files := content{}
	for path, entry := range listing {
		if entry.Mode.IsRegular() && !strings.HasPrefix(path, ".svn/") {
			files[path] = entry.Hash
		}
	}
	return files
}

// editor makes the same edits for every system, and tracks their result.
type editor struct {
	b        *testing.B
	spec     tree.Spec
	random   *rand.Rand
	expected content
}

func (e *editor) pickFile() string {
	for {
		if path := e.spec.GetFile(e.random.IntN(e.spec.FileCount)).Path; e.expected[path] != [sha256.Size]byte{} {
			return path
		}
	}
}

func (e *editor) appendLine(directory, path string) {
	data, _ := os.ReadFile(filepath.Join(directory, path))
	data = fmt.Appendln(data, e.random.Uint64())
	require.NoError(e.b, os.WriteFile(filepath.Join(directory, path), data, 0o644))
	e.expected[path] = sha256.Sum256(data)
}

// editFiles changes changeCount files, adds one and deletes one.
func (e *editor) editFiles(directory string, changeCount int) {
	for range changeCount {
		e.appendLine(directory, e.pickFile())
	}
	e.appendLine(directory, fmt.Sprint("added", e.random.Uint32()))
	deleted := e.pickFile()
	require.NoError(e.b, os.Remove(filepath.Join(directory, deleted)))
	delete(e.expected, deleted)
}

func (e *editor) checkCopy(directory string) {
	require.True(e.b, maps.Equal(e.expected, scanContent(e.b, directory)), "the files in %s differ from the model", directory)
}

// BenchmarkSteps times import, a cold copy, a warm copy (20 files behind) and a save (5 changed, 1 added, 1 deleted).
func BenchmarkSteps(b *testing.B) {
	fmt.Println("seed", *seed)
	for _, size := range []struct {
		name string
		spec tree.Spec
	}{{"small", tree.Small(*seed)}, {"large", tree.Large(*seed)}} {
		b.Run(size.name, func(b *testing.B) {
			source := b.TempDir()
			require.NoError(b, tree.Generate(source, size.spec))
			initial := scanContent(b, source)
			newEditor := func(b *testing.B) *editor {
				return &editor{b, size.spec, rand.New(rand.NewPCG(*seed, 0)), maps.Clone(initial)}
			}
			b.Run("snapws", func(b *testing.B) {
				// Without peer sharing a cold mount reads from storage, as the peers' do.
				snapws, edits := snapwsSystem{b.Context(), startSnapws(b, 2, "--no-peer-sharing")}, newEditor(b)
				measureSteps(b, snapws, edits, source, snapws.cluster.NewPath)
				measureReads(b, snapws, edits, source)
				measureSealed(b, snapws, edits)
			})
			runPeer := func(name string, start func(*testing.B) system) {
				b.Run(name, func(b *testing.B) {
					scratch, count := b.TempDir(), 0
					measureSteps(b, start(b), newEditor(b), source, func() string { count++; return filepath.Join(scratch, fmt.Sprint(count)) })
				})
			}
			runPeer("git", func(b *testing.B) system {
				server := startGit(b)
				return gitSystem{b.Context(), [2]*gitSite{server.newSite(b), server.newSite(b)}}
			})
			runPeer("rsync", func(b *testing.B) system { return startRsync(b) })
			runPeer("svn", func(b *testing.B) system { return startSubversion(b) })
		})
	}
}

func measureSteps(b *testing.B, s system, edits *editor, source string, newPath func() string) {
	printFigure(b, "import", "ms", timeStep(b, func() error { return s.importTree(source) }))
	var cold, warm, save []float64
	for range *repeatCount {
		upstream, second := newPath(), newPath()
		cold = append(cold, timeColdCopy(b, s, edits, newPath()))

		require.NoError(b, s.checkOut(writerSite, upstream))
		edits.editFiles(upstream, 18)
		require.NoError(b, s.save(writerSite, upstream))
		require.NoError(b, s.remove(writerSite, upstream))

		warm = append(warm, timeStep(b, func() error { return s.checkOut(readerSite, second) }))
		edits.checkCopy(second)
		edits.editFiles(second, 5)
		save = append(save, timeStep(b, func() error { return s.save(readerSite, second) }))
		require.NoError(b, s.remove(readerSite, second))
	}
	last := newPath()
	require.NoError(b, s.checkOut(writerSite, last))
	edits.checkCopy(last)
	require.NoError(b, s.remove(writerSite, last))
	printFigure(b, "cold", "ms", cold...)
	printFigure(b, "warm", "ms", warm...)
	printFigure(b, "save", "ms", save...)
}

func timeColdCopy(b *testing.B, s system, edits *editor, directory string) float64 {
	require.NoError(b, s.dropCache(readerSite))
	duration := timeStep(b, func() error { return s.checkOut(readerSite, directory) })
	edits.checkCopy(directory)
	require.NoError(b, s.remove(readerSite, directory))
	return duration
}

// measureSealed times a cold mount once the packs are erasure coded, as they are by default ten minutes after their upload.
func measureSealed(b *testing.B, s snapwsSystem, edits *editor) {
	printFigure(b, "re-encoding", "ms", timeStep(b, func() error { return s.run(writerSite, "gc", workspace) }))
	var cold []float64
	for range *repeatCount {
		cold = append(cold, timeColdCopy(b, s, edits, s.cluster.NewPath()))
	}
	printFigure(b, "cold, erasure coded", "ms", cold...)
}

// measureReads times a cold on-demand mount to its first byte, and ripgrep over a fresh mount and over the plain source.
func measureReads(b *testing.B, s snapwsSystem, edits *editor, source string) {
	var onDemand, plain, first, second []float64
	search := func(directory string) float64 {
		return timeStep(b, func() error {
			return runCommands(b.Context(), directory, []string{"rg", "-uu", "--text", "--files-without-match", "a string that no file has", "."})
		})
	}
	for range *repeatCount {
		require.NoError(b, s.dropCache(readerSite))
		directory, path := s.cluster.NewPath(), edits.pickFile()
		onDemand = append(onDemand, timeStep(b, func() error {
			require.NoError(b, s.run(readerSite, "mount", "--lazy", workspace, directory))
			testcluster.RunTool(b, "head", "-c1", filepath.Join(directory, path))
			return nil
		}))
		edits.checkCopy(directory)
		require.NoError(b, s.remove(readerSite, directory))

		require.NoError(b, s.dropCache(readerSite))
		directory = s.cluster.NewPath()
		require.NoError(b, s.checkOut(readerSite, directory))
		search(source)
		plain, first, second = append(plain, search(source)), append(first, search(directory)), append(second, search(directory))
		require.NoError(b, s.remove(readerSite, directory))
	}
	printFigure(b, "on demand, to first byte", "ms", onDemand...)
	printFigure(b, "ripgrep, plain", "ms", plain...)
	printFigure(b, "ripgrep, fresh mount", "ms", first...)
	printFigure(b, "ripgrep, again", "ms", second...)
}
