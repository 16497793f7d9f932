package backends

import (
	"flag"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/internal/dev/bench/tree"
	"github.com/quillfern/snapws/internal/executor/snapshot"
	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/internal/format/manifest"
)

var openMountCount = flag.Int("open-mounts", 0, "number of other mounts that stay open during BenchmarkRun")

// stepTimes reports the median and the 99th percentile of each step of a benchmark.
type stepTimes map[string][]time.Duration

func (s stepTimes) measure(step string, function func()) {
	start := time.Now()
	function()
	s[step] = append(s[step], time.Since(start))
}

func (s stepTimes) report(b *testing.B) {
	b.ReportMetric(0, "ns/op")
	for step, times := range s {
		slices.Sort(times)
		b.ReportMetric(times[len(times)/2].Seconds()*1e3, step+"-ms")
		if len(times) >= 100 {
			b.ReportMetric(times[len(times)*99/100].Seconds()*1e3, step+"-p99-ms")
		}
	}
}

// createSyntheticBase returns a tree of small files, with one directory per filesPerDirectory of them.
func createSyntheticBase(f *fixture, fileCount, filesPerDirectory int) (base *testBase, files []manifest.Entry) {
	base = f.createBase("seq 1000 >file")
	var directories []manifest.Entry
	for index := range (fileCount + filesPerDirectory - 1) / filesPerDirectory {
		directory := manifest.Entry{Path: "top", Kind: manifest.Directory, Mode: 0o755}
		if index > 0 {
			directory.Path = fmt.Sprint(directories[(index-1)/8].Path, "/directory", index)
		}
		directories = append(directories, directory)
	}
	for index := range fileCount {
		file := base.tree.Get("file")
		file.Path = fmt.Sprint(directories[index/filesPerDirectory].Path, "/file", index)
		files = append(files, file)
	}
	base.tree = base.tree.Apply(directories).Apply(files)
	return base, files
}

var shapes = []struct {
	name                         string
	fileCount, filesPerDirectory int
}{{"2k", 2000, 13}, {"80k", 80_000, 13}, {"80k-flat", 80_000, 80_000}, {"800k", 800_000, 13}}

func runShapes(b *testing.B, function func(*testing.B, *fixture, *testBase, []manifest.Entry)) {
	for _, variant := range allVariants {
		for _, shape := range shapes {
			b.Run(variant+"/"+shape.name, func(b *testing.B) {
				f := newFixture(b, variant)
				base, files := createSyntheticBase(f, shape.fileCount, shape.filesPerDirectory)
				function(b, f, base, files)
			})
		}
	}
}

func acceptCapture(*snapshot.Capture) error { return nil }

// BenchmarkRun mounts a generation that is 20 files newer than the last, changes five files, adds one and deletes one.
func BenchmarkRun(b *testing.B) {
	runShapes(b, func(b *testing.B, f *fixture, base *testBase, files []manifest.Entry) {
		for range *openMountCount + 1 {
			f.mount(base)
		}
		random, times := rand.New(rand.NewPCG(1, 1)), stepTimes{}
		for b.Loop() {
			changes := make([]manifest.Entry, 20)
			for index := range changes {
				changes[index] = files[random.IntN(len(files))]
				changes[index].ModifiedNanos = random.Int64()
			}
			base = base.applyChanges(changes)
			var mount testMount
			times.measure("mount", func() { mount = f.mount(base) })
			times.measure("edit", func() {
				for _, change := range changes[:5] {
					require.NoError(b, os.WriteFile(mount.Target+"/"+change.Path, []byte("changed"), 0o644))
				}
				require.NoError(b, os.WriteFile(mount.Target+"/new", []byte("new"), 0o644))
				require.NoError(b, os.Remove(mount.Target+"/"+changes[5].Path))
			})
			times.measure("capture", func() { require.NotEqual(b, base.tree.Digest(), f.capture(mount).Tree.Digest()) })
			times.measure("unmount", func() { require.NoError(b, mount.Unmount(b.Context(), acceptCapture)) })
		}
		times.report(b)
	})
}

// BenchmarkLargeChanges times a first mount, a rename of the whole tree, and 50,000 new files.
func BenchmarkLargeChanges(b *testing.B) {
	runShapes(b, func(b *testing.B, f *fixture, base *testBase, _ []manifest.Entry) {
		times := stepTimes{}
		for b.Loop() {
			base.workspaceID = id.New[id.Workspace]()
			var mount testMount
			times.measure("first-mount", func() { mount = f.mount(base) })
			f.runScript(mount.Target, "mv top moved")
			times.measure("capture-rename", func() { require.Equal(b, base.tree.Len(), f.capture(mount).Tree.Len()) })
			f.runScript(mount.Target, "mv moved top")
			require.NoError(b, tree.Generate(mount.Target+"/new", tree.NewSpec(1, 50_000, 200_000_000)))
			times.measure("capture-50k", func() { require.Greater(b, f.capture(mount).Tree.Len(), base.tree.Len()+50_000) })
			times.measure("unmount", func() { require.NoError(b, mount.Unmount(b.Context(), acceptCapture)) })
		}
		times.report(b)
	})
}

// BenchmarkExtremeShapes appends a byte to a 3 GB file, and to a file below 2,000 directories.
func BenchmarkExtremeShapes(b *testing.B) {
	for _, variant := range []string{variantOverlay, variantCopy} {
		for name, shape := range map[string]struct{ depth, chunkCount int }{"3GB": {0, 3_000_000_000 / chunk.MaxSize}, "deep": {2000, 1}} {
			b.Run(variant+"/"+name, func(b *testing.B) {
				f, times := newFixture(b, variant), stepTimes{}
				base := f.createBase("seq 100000 | head -c 262144 >f")
				file := base.tree.Get("f")
				file.Size, file.Chunks = int64(shape.chunkCount)*chunk.MaxSize, slices.Repeat(file.Chunks, shape.chunkCount)
				var entries []manifest.Entry
				for range shape.depth {
					entries = append(entries, manifest.Entry{Path: file.Path, Kind: manifest.Directory, Mode: 0o755})
					file.Path += "/f"
				}
				base.tree = base.tree.Apply(append(entries, file))
				for b.Loop() {
					base.workspaceID = id.New[id.Workspace]()
					var mount testMount
					times.measure("first-mount", func() { mount = f.mount(base) })
					times.measure("append", func() { f.runScript(mount.Target, "echo >>"+file.Path) })
					times.measure("capture", func() { require.Equal(b, file.Size+1, f.capture(mount).Tree.TotalBytes()) })
					times.measure("capture-again", func() { f.capture(mount) })
					require.NoError(b, mount.Unmount(b.Context(), nil))
				}
				times.report(b)
			})
		}
	}
}

// BenchmarkRead reads a 2 GB, 80,000-file tree whose chunks are in the page cache, from a plain directory and from fresh mounts.
func BenchmarkRead(b *testing.B) {
	if _, err := exec.LookPath("rg"); err != nil {
		b.Skip(err)
	}
	f, spec, times := newFixture(b, variantOverlay), tree.Large(1), stepTimes{}
	source := f.getPath("source")
	require.NoError(b, tree.Generate(source, spec))
	f.segmentCount = 1
	base := f.importBase(source)
	unix.Sync()
	read := func(name, directory string) {
		times.measure(name+"-100-files", func() {
			for index := range 100 {
				_, err := os.ReadFile(filepath.Join(directory, spec.GetFile(index*787).Path))
				require.NoError(b, err)
			}
		})
		for _, pass := range []string{"-rg", "-rg-again"} {
			times.measure(name+pass, func() { f.runScript(directory, "rg -j8 --no-messages -c no-such-text . || test $? = 1") })
		}
	}
	for b.Loop() {
		times.measure("import", func() {
			capture, err := snapshot.CaptureDirectory(b.Context(), source, snapshot.Credentials{}, findNoMount)
			require.NoError(b, err)
			capture.Close()
		})
		read("plain", source)
		base.workspaceID = id.New[id.Workspace]()
		for _, name := range []string{"new-image", "used-image"} {
			mountSpec := f.newSpec(base)
			var mount testMount
			times.measure(name+"-mount", func() { mount = f.mountSpec(mountSpec) })
			read(name, mount.Target)
			require.NoError(b, mount.Unmount(b.Context(), nil))
		}
	}
	times.report(b)
}

// TestMountsUseLittleDisk counts the blocks of 150 mounts' private directories, and those that they have written in the sparse pool.
func TestMountsUseLittleDisk(t *testing.T) {
	maxBytesPerMount := map[string]int64{variantUnlimited: 64 << 10, variantOverlay: 192 << 10}
	forEachVariant(t, []string{variantUnlimited, variantOverlay}, func(f *fixture) {
		base := f.createBase("seq 500000 >large")
		for range 149 {
			f.mount(base)
		}
		f.runScript(f.mount(base).Target, "sync --file-system .")
		var totalBytes int64
		require.NoError(f, filepath.WalkDir(f.getPath("state/overlay"), func(path string, _ fs.DirEntry, _ error) error {
			var stat unix.Stat_t
			err := unix.Lstat(path, &stat)
			totalBytes += stat.Blocks * 512
			return err
		}))
		require.Less(f, totalBytes/150, maxBytesPerMount[f.variant])
	})
}
