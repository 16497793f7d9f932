package pool

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/internal/executor/snapshot"
	"github.com/quillfern/snapws/internal/platform/btrfs"
)

type fixture struct {
	testing.TB
	*Pool
	directory     string
	headroomBytes int64
}

func newFixture(t testing.TB, headroomBytes int64) *fixture {
	context, err := unix.Fsopen("btrfs", unix.FSOPEN_CLOEXEC)
	if err != nil && os.Getenv("SNAPWS_REQUIRE_OVERLAY") != "1" {
		t.Skip("the pool needs CAP_SYS_ADMIN and Btrfs: ", err)
	}
	unix.Close(context)
	f := &fixture{TB: t, directory: t.TempDir(), headroomBytes: headroomBytes}
	f.open(nil)
	t.Cleanup(func() { f.Close() })
	return f
}

func (f *fixture) getLinkPath(name string) string { return filepath.Join(f.directory, name) }

func (f *fixture) open(names []string) {
	var err error
	options := Options{HeadroomBytes: f.headroomBytes}
	f.Pool, err = Open(Config{Directory: f.directory + "/pool", Options: options, GetLinkPath: f.getLinkPath, InheritedNames: names})
	require.NoError(f, err)
	if err = f.Prepare(); errors.Is(err, os.ErrNotExist) && os.Getenv("SNAPWS_REQUIRE_OVERLAY") != "1" {
		f.Skip(err)
	}
	require.NoError(f, err)
}

func (f *fixture) createLayer(name string, sizeLimit int64) *Layer {
	l, err := f.CreateLayer(name)
	require.NoError(f, err)
	require.NoError(f, l.SetLimit(sizeLimit))
	return l
}

func (f *fixture) deleteLayer(l *Layer) {
	require.NoError(f, os.Remove(f.getLinkPath(l.name)))
	l.MarkEnded()
	l.Delete()
}

func getFilePath(l *Layer, name string) string {
	return filepath.Join(snapshot.GetDescriptorPath(l.image.root), l.GetPath(), name)
}

// appendBlocks writes up to maxBytes, syncs what was accepted, and returns the error of the write.
func (f *fixture) appendBlocks(path string, block []byte, maxBytes int64) (byteCount int64, err error) {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return 0, err
	}
	for count := 0; err == nil && byteCount < maxBytes; byteCount += int64(count) {
		count, err = file.Write(block)
	}
	require.NoError(f, errors.Join(file.Sync(), file.Close()))
	return byteCount, err
}

func (f *fixture) requireAllocated() {
	i := f.current
	i.resizeMutex.Lock()
	defer i.resizeMutex.Unlock()
	var stat unix.Stat_t
	usage, err := btrfs.GetDeviceUsage(i.root)
	require.NoError(f, errors.Join(err, unix.Stat(i.path, &stat)))
	require.GreaterOrEqual(f, min(stat.Size, stat.Blocks*512+i.ballastBytes.Load()), usage.TotalBytes)
}

// A layer's name is the name and the content of its file, so a search of the image finds either.
func TestRandomOperationsKeepLimitsContentAndAllocation(t *testing.T) {
	const sizeLimit, tolerance = 4 << 20, 320 << 10
	getBlock := func(name string) []byte { return bytes.Repeat([]byte(name), 64<<10/len(name)) }
	for seed := range uint64(3) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			f, random := newFixture(t, 64<<20), rand.New(rand.NewPCG(seed, 0))
			layers, sizes := map[string]*Layer{}, map[string]int64{}
			var endedNames []string
			for step := range 80 {
				names := slices.Sorted(maps.Keys(layers))
				if len(names) < 2 || random.IntN(4) == 0 {
					name := fmt.Sprintf("layer-marker-%03d", step)
					layers[name] = f.createLayer(name, sizeLimit)
					continue
				}
				name := names[random.IntN(len(names))]
				switch operation := random.IntN(12); {
				case operation < 6:
					byteCount, err := f.appendBlocks(getFilePath(layers[name], name), getBlock(name), 1+random.Int64N(2*sizeLimit))
					sizes[name] += byteCount
					require.Less(t, sizes[name], int64(sizeLimit+tolerance))
					if err != nil {
						require.ErrorIs(t, err, unix.EDQUOT)
						require.GreaterOrEqual(t, sizes[name], int64(sizeLimit))
					}
				case operation < 9:
					f.deleteLayer(layers[name])
					delete(layers, name)
					endedNames = append(endedNames, name)
				case operation < 11:
					f.eraseAll()
					content, err := os.ReadFile(f.current.path)
					require.NoError(t, err)
					for _, ended := range endedNames {
						require.Equal(t, -1, bytes.Index(content, []byte(ended)), "the image has %q", ended)
					}
					endedNames = nil
				default: // The process ends between the removal of a link and the deletion of its layer.
					require.NoError(t, os.Remove(f.getLinkPath(name)))
					delete(layers, name)
					endedNames = append(endedNames, name)
					f.Close()
					f.open(names)
					for name := range layers {
						var err error
						layers[name], err = f.ReopenLayer(name)
						require.NoError(t, err)
					}
				}
				f.requireAllocated()
			}
			for name, l := range layers {
				content, _ := os.ReadFile(getFilePath(l, name)) // A layer without writes has no file.
				require.True(t, bytes.Equal(bytes.Repeat([]byte(name), int(sizes[name])/len(name)), content), name)
			}
		})
	}
}

func TestSizeLeavesTheReserveAndIsStable(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	drawBytes := func() int64 { return random.Int64N(1 << (20 + random.IntN(20))) }
	for range 100_000 {
		usage := btrfs.DeviceUsage{AssignedBytes: drawBytes()}
		usage.TotalBytes = (usage.AssignedBytes+drawBytes())/sizeStep*sizeStep + btrfs.MinFormatBytes
		space, headroomBytes := snapshot.DiskSpace{FreeBytes: drawBytes()}, drawBytes()*random.Int64N(2)
		space.TotalBytes = usage.TotalBytes + space.FreeBytes + drawBytes()
		ballastBytes, isClosing := drawBytes()*random.Int64N(2), random.IntN(2) == 0
		size := computeSize(usage, space, headroomBytes, ballastBytes, isClosing)
		require.GreaterOrEqual(t, size, max(usage.AssignedBytes, btrfs.MinFormatBytes))
		space.FreeBytes -= size - usage.TotalBytes
		if size > usage.TotalBytes {
			require.GreaterOrEqual(t, space.FreeBytes, getReserveBytes(space))
		}
		usage.TotalBytes = size
		require.Equal(t, size, computeSize(usage, space, headroomBytes, ballastBytes, isClosing))
	}
}

func TestLayersGoToANewImageAfterTheCurrentOneIsDeleted(t *testing.T) {
	f := newFixture(t, 64<<20)
	first := f.createLayer("first", 0)
	require.NoError(t, os.Remove(first.image.path))
	require.True(t, first.IsDeleted())
	require.False(t, f.createLayer("second", 0).IsDeleted())
	f.deleteLayer(first)
	require.Len(t, f.images, 1)
}

// BenchmarkGrowth fails if a buffered writer outruns the growth of a new pool.
func BenchmarkGrowth(b *testing.B) {
	const byteCount = 3 << 30
	for _, headroomBytes := range []int64{128 << 20, 256 << 20, 1 << 30} {
		b.Run(fmt.Sprint(headroomBytes>>20, "MiB"), func(b *testing.B) {
			b.SetBytes(byteCount)
			f := newFixture(b, headroomBytes)
			for b.Loop() {
				l := f.createLayer("layer", 2*byteCount)
				writtenBytes, err := f.appendBlocks(getFilePath(l, "file"), make([]byte, 1<<20), byteCount)
				require.NoError(b, err, "after %d MiB", writtenBytes>>20)
				f.deleteLayer(l)
				f.Close()
				f.open(nil)
			}
		})
	}
}
