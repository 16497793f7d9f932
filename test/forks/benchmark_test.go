//go:build integration

package forks

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/internal/dev/bench/tree"
	"github.com/quillfern/snapws/test/testcluster"
)

var forkCount = flag.Int("forks", 1000, "the length of the chain and the width of the fan in BenchmarkForks")

// samples holds the durations of each operation.
type samples map[string][]time.Duration

func (s samples) measure(name string, operation func()) {
	start := time.Now()
	operation()
	s[name] = append(s[name], time.Since(start))
}

func (s samples) report(b *testing.B) {
	for name, durations := range s {
		slices.Sort(durations)
		b.ReportMetric(durations[len(durations)/2].Seconds()*1000, name+"-ms")
	}
}

// saveFiles mounts workspace on the reader, writes 20 files and commits them. It records the two durations under label.
func (f *fixture) saveFiles(s samples, label, workspace, directory string, options client.CommitOptions) {
	var mount client.Mount
	s.measure(label+"-mount", func() { mount = f.Mount(f.reader, workspace, client.MountOptions{Lazy: true}) })
	require.NoError(f, os.MkdirAll(filepath.Join(mount.Path, directory), 0o755))
	for index := range 20 {
		require.NoError(f, os.WriteFile(filepath.Join(mount.Path, directory, fmt.Sprint(index)), fmt.Append(nil, mount.Path, index), 0o644))
	}
	s.measure(label+"-commit", func() {
		_, err := f.reader.Client.Commit(f.Context(), mount.Path, options)
		require.NoError(f, err)
	})
	f.unmount(f.reader, mount)
}

func measureDirectory(b *testing.B, directory string) (byteCount float64) {
	_, err := fmt.Sscan(testcluster.RunTool(b, "sh", "-c", fmt.Sprintf("du -sb %q 2>/dev/null || true", directory)), &byteCount)
	require.NoError(b, err)
	return byteCount
}

// BenchmarkForks reports medians, beside a template of 20 files in the same cluster. Run it with -benchtime 1x.
func BenchmarkForks(b *testing.B) {
	for name, spec := range map[string]tree.Spec{"LARGE": tree.Large(1), "800000-files": tree.NewSpec(1, 800_000, 50e6)} {
		b.Run(name, func(b *testing.B) {
			f, s := startFixture(b, testcluster.Config{}, spec), samples{}
			require.NoError(b, os.RemoveAll(f.source))
			require.NoError(b, tree.Generate(f.source, tree.NewSpec(1, 20, 100e3)))
			f.Create("small", f.source)
			f.unmount(f.reader, f.Mount(f.reader, template, client.MountOptions{Complete: true}))
			cold, cacheBytes := readWork(f.reader), measureDirectory(b, filepath.Join(f.reader.DataDirectory, "cache"))
			const roundCount = 15
			for index := range roundCount {
				name := fmt.Sprint("fork", index)
				s.measure("small-fork", func() { f.fork("small", "small-"+name) })
				s.measure("fork", func() { f.fork(template, name) })
				f.saveFiles(s, "new-fork", name, "new", client.CommitOptions{})
				f.saveFiles(s, "template", template, "new", client.CommitOptions{})
				s.measure("restore", func() {
					_, err := f.reader.Client.Restore(b.Context(), name, 1, client.RestoreOptions{})
					require.NoError(b, err)
				})
				f.saveFiles(s, "to-fork", template, "other", client.CommitOptions{ToFork: "saved-" + name})
			}
			work := readWork(f.reader)
			b.ReportMetric((work[0]+work[1]-cold[0]-cold[1])/roundCount, "fetched-B/round")
			b.ReportMetric((measureDirectory(b, filepath.Join(f.reader.DataDirectory, "cache"))-cacheBytes)/roundCount, "cache-B/round")
			if name == "LARGE" {
				f.measureFanAndChain(b, s)
			}
			s.report(b)
		})
	}
}

func (f *fixture) measureFanAndChain(b *testing.B, s samples) {
	usedBytes := measureDirectory(b, f.Storage[0].DataDirectory)
	for index := range *forkCount {
		f.fork(template, fmt.Sprint("fan", index))
		f.saveFiles(s, "fan", fmt.Sprint("fan", index), "new", client.CommitOptions{})
	}
	fanBytes := measureDirectory(b, f.Storage[0].DataDirectory)
	b.ReportMetric((fanBytes-usedBytes)/float64(*forkCount), "stored-B/fan-fork")
	parent := template
	for index := range *forkCount {
		name := fmt.Sprint("chain", index)
		s.measure("chain-fork", func() { f.fork(parent, name) })
		f.saveFiles(s, "chain", name, name, client.CommitOptions{})
		parent = name
	}
	b.ReportMetric((measureDirectory(b, f.Storage[0].DataDirectory)-fanBytes)/float64(*forkCount), "stored-B/chain-fork")
	// Five mounts of one end follow each other, because the two ends differ in the files of the whole chain.
	for range 3 {
		for label, name := range map[string]string{"chain-first": "chain0", "chain-last": parent} {
			for range 5 {
				f.saveFiles(s, label, name, "new", client.CommitOptions{})
			}
		}
	}
}
