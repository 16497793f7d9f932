package pool

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"math"
	mathrand "math/rand/v2"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/internal/platform/btrfs"
)

const pageBytes, preallocatedBytes = 4096, 1 << 20

// deleteMarkedLayer ends a layer that has stored the returned marker as content, as a name and as a link's target.
func (f *fixture) deleteMarkedLayer() (marker []byte) {
	text := rand.Text()
	l := f.createLayer("marked", 0)
	require.NoError(f, os.Symlink(text, getFilePath(l, "link")))
	_, err := f.appendBlocks(getFilePath(l, text), bytes.Repeat([]byte(text), 1000), 1<<20)
	require.NoError(f, errors.Join(err, unix.Syncfs(l.image.root)))
	f.deleteLayer(l)
	_, err = btrfs.CommitTransaction(l.image.root)
	require.NoError(f, err)
	return []byte(text)
}

// eraseAll requires that one call erases every ended layer.
func (f *fixture) eraseAll() {
	startTime := time.Now()
	erasedTime, err := f.EraseFreedBlocks()
	require.NoError(f, err)
	require.False(f, erasedTime.Before(startTime))
}

func (f *fixture) hasInImage(marker []byte) bool {
	content, err := os.ReadFile(f.current.path)
	require.NoError(f, err)
	return bytes.Contains(content, marker)
}

// remount closes the pool and opens it again, so that later reads come from its file.
func (f *fixture) remount(names ...string) (layers []*Layer) {
	f.Close()
	f.open(names)
	for _, name := range names {
		l, err := f.ReopenLayer(name)
		require.NoError(f, err)
		layers = append(layers, l)
	}
	return layers
}

// preallocateOverMarker returns a file of l that fallocate with mode has put over a deleted layer's content, and the marker of that content.
func (f *fixture) preallocateOverMarker(l *Layer, name string, mode uint32) (*os.File, []byte) {
	marker := f.deleteMarkedLayer()
	file, err := os.Create(getFilePath(l, name))
	require.NoError(f, err)
	f.Cleanup(func() { file.Close() })
	require.NoError(f, errors.Join(unix.Fallocate(int(file.Fd()), mode, 0, preallocatedBytes), file.Sync()))
	require.True(f, f.hasInImage(marker))
	return file, marker
}

func readOpenFile(t testing.TB, file *os.File) ([]byte, unix.Stat_t) {
	content, err := io.ReadAll(io.NewSectionReader(file, 0, math.MaxInt64))
	var stat unix.Stat_t
	require.NoError(t, errors.Join(err, unix.Fstat(int(file.Fd()), &stat)))
	stat.Atim = unix.Timespec{}
	return content, stat
}

func TestErasureReplacesExtentsWithUnwrittenBlocks(t *testing.T) {
	for name, change := range map[string]func(*os.File) error{
		"preallocated": func(*os.File) error { return nil },
		"shortened":    func(file *os.File) error { return file.Truncate(pageBytes + 3) },
		"unlinked":     func(file *os.File) error { return os.Remove(file.Name()) },
		"punched": func(file *os.File) error {
			return unix.Fallocate(int(file.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, 2*pageBytes, preallocatedBytes-3*pageBytes)
		},
	} {
		t.Run(name, func(t *testing.T) {
			const sizeLimit = preallocatedBytes * 3 / 2
			f := newFixture(t, 64<<20)
			l := f.createLayer("live", sizeLimit)
			file, marker := f.preallocateOverMarker(l, "table", 0)
			_, err := file.Write(bytes.Repeat([]byte("row"), 2000))
			require.NoError(t, errors.Join(err, file.Sync(), change(file), file.Sync()))
			expectedContent, expectedStat := readOpenFile(t, file)
			expectedQuota, err := btrfs.GetQuota(int(file.Fd()))
			require.NoError(t, err)
			require.GreaterOrEqual(t, expectedQuota, int64(sizeLimit))

			f.eraseAll()
			require.False(t, f.hasInImage(marker))
			f.requireAllocated()
			require.NoError(t, unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED))
			content, stat := readOpenFile(t, file)
			require.True(t, bytes.Equal(expectedContent, content))
			require.Equal(t, expectedStat, stat)
			quota, err := btrfs.GetQuota(int(file.Fd()))
			require.NoError(t, err)
			require.Equal(t, expectedQuota, quota)
			// The old extent is no longer charged, and the new one is overwritten in place.
			_, err = file.WriteAt(content[pageBytes:], pageBytes)
			require.NoError(t, errors.Join(err, file.Sync()))
		})
	}
}

// A database rewrites its header faster than a copy of it can be compared.
func TestErasureReplacesTheExtentOfAFileThatIsBeingWritten(t *testing.T) {
	f := newFixture(t, 64<<20)
	file, marker := f.preallocateOverMarker(f.createLayer("live", 0), "database", 0)
	const mappedBytes = 64 * pageBytes
	mapping, err := unix.Mmap(int(file.Fd()), 0, mappedBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	require.NoError(t, err)
	expected := make([]byte, preallocatedBytes)
	var isStopped atomic.Bool
	var writers sync.WaitGroup
	stopWriters := func() { isStopped.Store(true); writers.Wait() }
	defer stopWriters()
	writers.Go(func() {
		for !isStopped.Load() {
			rand.Read(expected[:8])
			copy(mapping, expected[:8])
			offset := mathrand.IntN(mappedBytes - 8)
			copy(expected[offset:], expected[:8])
			copy(mapping[offset:], expected[offset:offset+8])
		}
	})
	writers.Go(func() {
		for !isStopped.Load() {
			offset := mappedBytes + mathrand.IntN(mappedBytes)
			rand.Read(expected[offset : offset+100])
			_, err := file.WriteAt(expected[offset:offset+100], int64(offset))
			assert.NoError(t, errors.Join(err, file.Sync()))
		}
	})
	f.eraseAll()
	stopWriters()
	require.False(t, f.hasInImage(marker))
	require.NoError(t, errors.Join(unix.Munmap(mapping), file.Sync(), file.Close()))
	actual, err := os.ReadFile(getFilePath(f.remount("live")[0], "database"))
	require.NoError(t, err)
	require.True(t, bytes.Equal(expected, actual))
}

func TestErasureWaitsForBlocksBeyondTheEndOfAFile(t *testing.T) {
	f := newFixture(t, 64<<20)
	l := f.createLayer("live", 0)
	file, marker := f.preallocateOverMarker(l, "journal", unix.FALLOC_FL_KEEP_SIZE)
	startTime := time.Now()
	for range 2 {
		_, err := f.EraseFreedBlocks()
		require.ErrorContains(t, err, "preallocated")
	}
	// A later run's preallocation over later content does not prolong the wait.
	laterTime := time.Now()
	f.preallocateOverMarker(l, "later", unix.FALLOC_FL_KEEP_SIZE)
	require.NoError(t, file.Truncate(0))
	erasedTime, err := f.EraseFreedBlocks()
	require.NoError(t, err)
	require.WithinRange(t, erasedTime, startTime, laterTime)
	require.False(t, f.hasInImage(marker))
	f.requireAllocated()
}

// After a relocation each overwrite would be copied, and the file's old extent would stay charged.
func TestOverwritesNeedNoSpaceAfterAnErasureOrAShrink(t *testing.T) {
	const fileBytes = 16 << 20
	f := newFixture(t, 64<<20)
	ended, l := f.createLayer("ended", 0), f.createLayer("live", fileBytes*5/4)
	f.preallocateFiles(ended, 16)
	_, err := f.appendBlocks(getFilePath(l, "database"), make([]byte, fileBytes), fileBytes)
	require.NoError(t, err)
	f.deleteLayer(ended)
	f.eraseAll()
	usage, err := btrfs.GetDeviceUsage(l.image.root)
	require.NoError(t, err)
	l.image.resizeMutex.Lock()
	err = f.shrink(l.image, usage.TotalBytes, btrfs.MinResizeBytes)
	l.image.resizeMutex.Unlock()
	require.NoError(t, err)
	file, err := os.OpenFile(getFilePath(l, "database"), os.O_WRONLY, 0)
	require.NoError(t, err)
	defer file.Close()
	for offset := int64(pageBytes); offset < fileBytes; offset += 1 << 20 {
		_, err := file.WriteAt(make([]byte, 1<<20-pageBytes), offset)
		require.NoError(t, errors.Join(err, file.Sync()))
	}
}

// changeFile makes one random change of a file below l, and the same of files.
func changeFile(l *Layer, files map[string][]byte, random *mathrand.Rand) error {
	name := fmt.Sprint(random.IntN(40))
	file, err := os.OpenFile(getFilePath(l, name), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	defer file.Close()
	offset, data := random.IntN(32*pageBytes), make([]byte, 1+random.IntN(8*pageBytes))
	content := append(files[name], make([]byte, max(offset+len(data)-len(files[name]), 0))...)
	switch operation := random.IntN(10); operation {
	case 0:
		delete(files, name)
		return os.Remove(file.Name())
	case 2:
		files[name] = content
		return unix.Fallocate(int(file.Fd()), 0, int64(offset), int64(len(data)))
	case 1:
		files[name] = content[:offset]
		return file.Truncate(int64(offset))
	default:
		rand.Read(data)
		copy(content[offset:], data)
		files[name] = content
		if _, err = file.WriteAt(data, int64(offset)); err == nil && operation < 7 {
			err = file.Sync()
		}
		return err
	}
}

func TestErasureBesideWritersKeepsTheirContent(t *testing.T) {
	f := newFixture(t, 64<<20)
	names, expectedFiles := []string{"a", "b", "c"}, []map[string][]byte{{}, {}, {}}
	var isStopped atomic.Bool
	var writers sync.WaitGroup
	stopWriters := func() { isStopped.Store(true); writers.Wait() }
	defer stopWriters()
	for index, name := range names {
		l, random := f.createLayer(name, 0), mathrand.New(mathrand.NewPCG(uint64(index), 0))
		writers.Go(func() {
			for !isStopped.Load() && assert.NoError(t, changeFile(l, expectedFiles[index], random)) {
			}
		})
	}
	for range 4 {
		marker := f.deleteMarkedLayer()
		f.eraseAll()
		require.False(t, f.hasInImage(marker))
	}
	stopWriters()
	for index, l := range f.remount(names...) {
		for name, expected := range expectedFiles[index] {
			actual, err := os.ReadFile(getFilePath(l, name))
			require.NoError(t, err)
			require.True(t, bytes.Equal(expected, actual), "file %s of layer %s", name, l.name)
		}
	}
}

func TestLayersReachTheParentQuotaOnAnOlderKernel(t *testing.T) {
	defer func(original func() bool) { needsParentQuota = original }(needsParentQuota)
	needsParentQuota = func() bool { return true }
	f := newFixture(t, 64<<20)
	layers := []*Layer{f.createLayer("first", 0), f.createLayer("second", 0)}
	f.startClosing() // The image keeps its size from here on.
	f.background.Wait()
	usage, err := btrfs.GetDeviceUsage(f.current.root)
	require.NoError(t, err)
	limitBytes, writtenBytes := usage.TotalBytes-f.current.getWithheldBytes(usage.TotalBytes), int64(0)
	for _, l := range layers {
		var byteCount int64
		byteCount, err = f.appendBlocks(getFilePath(l, "file"), make([]byte, 1<<20), limitBytes*3/4)
		writtenBytes += byteCount
	}
	require.ErrorIs(t, err, unix.EDQUOT)
	require.InDelta(t, limitBytes, writtenBytes, 4<<20)

	for _, l := range layers {
		require.NoError(t, l.PrepareRemount())
		_, err = f.appendBlocks(getFilePath(l, "file"), make([]byte, 1<<20), 2<<20)
		require.NoError(t, err)
	}
}
