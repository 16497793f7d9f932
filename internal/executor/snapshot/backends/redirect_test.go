package backends

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/internal/dev/bench/tree"
	"github.com/quillfern/snapws/internal/executor/snapshot"
	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/test/testcluster"
)

const redirectedChunksMetric = "snapws_overlay_redirected_chunks_total"

// incompleteBase shows the segments of a testBase as virtual files. Their own files are empty until fillChunk.
type incompleteBase struct {
	*testBase
	serverID       id.Segment
	sparseSegments map[string]*sparseSegment
	// chunks has each distinct chunk, in random order.
	chunks     []paddedChunk
	indexCount int
}

type paddedChunk struct {
	testLocation
	data []byte
	// filePath is a file that has the chunk.
	filePath string
}

type sparseSegment struct {
	file *os.File

	mutex    sync.Mutex
	ranges   [][2]int64
	watchers []func(offset, length int64) bool
}

func (s *sparseSegment) OpenFile() (*os.File, error) { return os.Open(s.file.Name()) }

func (s *sparseSegment) WatchFills(report func(offset, length int64) bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, filled := range s.ranges {
		report(filled[0], filled[1])
	}
	s.watchers = append(s.watchers, report)
}

func (b *incompleteBase) GetDeviceServer() id.Segment { return b.serverID }

func (b *incompleteBase) OpenSegment(path string) (*os.File, bool, error) {
	file, err := os.Open(path)
	return file, true, err
}

func (b *incompleteBase) FindIncompleteSegment(path string) snapshot.IncompleteSegment {
	return b.sparseSegments[path]
}

func (b *incompleteBase) fillChunk(filled paddedChunk) error {
	s := b.sparseSegments[filled.path]
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if _, err := s.file.WriteAt(filled.data, filled.offset); err != nil {
		return err
	}
	s.ranges = append(s.ranges, [2]int64{filled.offset, int64(len(filled.data))})
	for _, report := range s.watchers {
		report(filled.offset, int64(len(filled.data)))
	}
	return nil
}

func (f *fixture) createIncompleteBase(fileCount int) (_ *incompleteBase, source string) {
	source = f.createIncompleteSource(fileCount)
	return f.importIncompleteBase(source), source
}

// createIncompleteSource skips the test on a kernel without wrappers. The source has a large file twice, so several indexes name its chunks.
func (f *fixture) createIncompleteSource(fileCount int) (source string) {
	if traits := f.backend.GetTraits(); traits.UsesLoopDevices || !traits.SwitchesVirtualFiles {
		f.Skip("this kernel has no wrappers")
	}
	source = f.createSource("seq 100000 >large; cp large copy; ln -s large link; ln -s $(printf %03000d 0) long; : >empty")
	require.NoError(f, tree.Generate(source+"/tree", tree.NewSpec(1, fileCount, int64(fileCount)*1000)))
	return source
}

func (f *fixture) importIncompleteBase(source string) *incompleteBase {
	b := &incompleteBase{testBase: f.importBase(source), serverID: id.New[id.Segment](), sparseSegments: map[string]*sparseSegment{}}
	for path := range b.segments {
		file, err := os.Create(path + ".sparse")
		require.NoError(f, err)
		f.Cleanup(func() { file.Close() })
		require.NoError(f, file.Truncate(1<<30))
		b.sparseSegments[path] = &sparseSegment{file: file}
	}
	isListed := map[testLocation]bool{}
	for entry := range b.tree.All() {
		for _, ref := range entry.AllChunks() {
			if b.indexCount++; !isListed[b.locations[ref.Hash]] {
				data, err := b.ReadChunk(f.Context(), ref, nil)
				require.NoError(f, err)
				isListed[b.locations[ref.Hash]] = true
				b.chunks = append(b.chunks, paddedChunk{b.locations[ref.Hash], append(data, make([]byte, -len(data)&4095)...), entry.Path})
			}
		}
	}
	rand.Shuffle(len(b.chunks), func(i, j int) { b.chunks[i], b.chunks[j] = b.chunks[j], b.chunks[i] })
	return b
}

// compareUncachedFile drops the pages of a file of the mount at target before it reads them.
func compareUncachedFile(source, target, path string) error {
	file, err := os.Open(filepath.Join(target, path))
	if err != nil {
		return err
	}
	evictErr := errors.Join(unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED), file.Close())
	expected, sourceErr := os.ReadFile(filepath.Join(source, path))
	actual, err := os.ReadFile(file.Name())
	if err = errors.Join(evictErr, sourceErr, err); err == nil && !bytes.Equal(expected, actual) {
		err = fmt.Errorf("the content of %q differs from the source", path)
	}
	return err
}

func compareUncached(base snapshot.Base, source, target string) (err error) {
	for entry := range base.Tree().All() {
		if entry.Kind == manifest.File && err == nil {
			err = compareUncachedFile(source, target, entry.Path)
		}
	}
	return err
}

// The virtual files have zeros, so only a read that bypasses them returns the source. A walk first makes the kernel cache every chunk index.
func TestWrittenChunksBypassTheirVirtualFiles(t *testing.T) {
	for name, fileCount := range map[string]int{"spaced": 100, "compact": 4200} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, variantUnlimited)
			base, source := f.createIncompleteBase(fileCount)
			for path := range base.segments {
				info, err := os.Stat(path)
				require.NoError(t, err)
				require.NoError(t, errors.Join(os.Truncate(path, 0), os.Truncate(path, info.Size())))
			}
			earlyChunks, lateChunks := base.chunks[:len(base.chunks)/2], base.chunks[len(base.chunks)/2:]
			for _, filled := range earlyChunks {
				require.NoError(t, base.fillChunk(filled))
			}
			spec := f.newSpec(base.testBase)
			spec.Base = base
			redirectedCount := f.measureCounter(redirectedChunksMetric, func() {
				f.mountSpec(spec)
				f.runScript(spec.Target, "ls -lR >/dev/null")
				for _, filled := range lateChunks[1:] {
					require.NoError(t, base.fillChunk(filled))
				}
				testcluster.WaitUntil(t, "a read bypasses its virtual file before the last chunk arrives", func() bool {
					return slices.ContainsFunc(lateChunks, func(late paddedChunk) bool { return compareUncachedFile(source, spec.Target, late.filePath) == nil })
				})
				require.NoError(t, base.fillChunk(lateChunks[0]))
				testcluster.WaitUntil(t, "no read uses a virtual file", func() bool { return compareUncached(base, source, spec.Target) == nil })
			})
			require.Equal(t, base.indexCount, redirectedCount)
			require.NoError(t, tree.Compare(source, spec.Target))
			require.Zero(t, f.measureCounter("snapws_overlay_image_entries_total", func() { f.mount(base.testBase) }), "a complete base shares the layer")
		})
	}
}

// A sparse file has zeros where a chunk is missing. The backend ends before the last chunks arrive.
func TestReadsAreExactWhileChunksAreRedirected(t *testing.T) {
	f := newFixture(t, variantUnlimited)
	base, source := f.createIncompleteBase(300)
	spec := f.newSpec(base.testBase)
	spec.Base = base
	f.mountSpec(spec)
	var readers errgroup.Group
	var isFilled atomic.Bool
	defer isFilled.Store(true)
	for range 2 {
		readers.Go(func() (err error) {
			for err == nil && !isFilled.Load() {
				err = compareUncached(base, source, spec.Target)
			}
			return err
		})
	}
	for index, filled := range base.chunks {
		require.NoError(t, base.fillChunk(filled))
		if index%100 == 0 {
			require.NoError(t, compareUncached(base, source, spec.Target))
		}
		if index == len(base.chunks)*3/4 {
			f.stop()
		}
	}
	isFilled.Store(true)
	require.NoError(t, errors.Join(readers.Wait(), compareUncached(base, source, spec.Target)))
}

// The inodes of such an image share blocks, unless they exceed their slots: with a long target or many names.
func TestRedirectedImageShowsInodesOfEverySize(t *testing.T) {
	for name, fileCount := range map[string]int{"spaced": 100, "compact": 4200} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, variantUnlimited)
			source := f.createIncompleteSource(fileCount)
			for step := range 64 {
				directory := filepath.Join(source, fmt.Sprint("size", step))
				require.NoError(t, errors.Join(os.Mkdir(directory, 0o755), os.Symlink(strings.Repeat("t", 1+step*step), directory+"/link")))
				for index := range step / 2 {
					require.NoError(t, writeFile(fmt.Sprintf("%s/%0*d", directory, 1+3*step, index), ""))
				}
			}
			base := f.importIncompleteBase(source)
			spec := f.newSpec(base.testBase)
			spec.Base = base
			f.mountSpec(spec)
			require.NoError(t, tree.Compare(source, spec.Target))
			paths := map[float64]string{}
			require.NoError(t, filepath.WalkDir(spec.Target, func(path string, _ fs.DirEntry, err error) error {
				var stat unix.Stat_t
				err = errors.Join(err, unix.Lstat(path, &stat))
				require.Empty(t, paths[float64(stat.Ino)], "%q has the number of another path", path)
				paths[float64(stat.Ino)] = path
				return err
			}))
		})
	}
}
