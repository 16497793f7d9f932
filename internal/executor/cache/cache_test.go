package cache

import (
	"bytes"
	"flag"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/proto/pb"
)

var updateFixture = flag.Bool("update", false, "rewrite the fixture in testdata")

// version is a generation with the content of its chunks.
type version struct {
	generation manifest.Generation
	tree       manifest.Tree
	chunks     map[chunk.Hash][]byte
}

// replaceFiles returns the next generation, in which count files from firstIndex on have new content of size bytes.
func (v version) replaceFiles(firstIndex, count, size int) version {
	if v.chunks == nil {
		v.chunks = make(map[chunk.Hash][]byte)
	}
	v.generation++
	var changes []manifest.Entry
	for index := firstIndex; index < firstIndex+count; index++ {
		data := make([]byte, size)
		_, _ = rand.NewChaCha8([32]byte{byte(index), byte(index >> 8), byte(v.generation), byte(v.generation >> 8)}).Read(data)
		hash := chunk.ComputeHash(data)
		v.chunks[hash] = data
		changes = append(changes, manifest.Entry{
			Path: fmt.Sprintf("file%05d", index), Kind: manifest.File, Mode: 0o644, Size: int64(size), Chunks: []chunk.Hash{hash},
		})
	}
	v.tree = v.tree.Apply(changes)
	return v
}

func openCache(t *testing.T, directory string, sizeLimit int64) *Cache {
	c, err := Open(Config{Directory: directory, SizeLimit: sizeLimit})
	require.NoError(t, err)
	return c
}

// tryPin does what a mount does, and returns the number of chunks that it had to fetch.
func tryPin(c *Cache, workspaceID id.Workspace, holder id.Mount, v version) (*Pin, int, error) {
	w, err := c.Acquire(workspaceID)
	if err != nil {
		return nil, 0, err
	}
	defer w.Release()
	w.CheckSegments()
	pin := w.Pin(holder, TreeKey{Generation: v.generation}, v.tree)
	missing := w.ListMissing(v.tree)
	writer, err := w.NewWriter(missing)
	if err != nil {
		pin.Release()
		return nil, 0, err
	}
	defer writer.Close()
	for _, ref := range missing {
		if err := writer.Put(chunk.Content{Hash: ref.Hash, Data: v.chunks[ref.Hash]}); err != nil {
			return nil, 0, err
		}
	}
	if !pin.Attach() {
		return nil, 0, ErrMissing
	}
	return pin, len(missing), pin.Persist(false)
}

func pinVersion(t *testing.T, c *Cache, workspaceID id.Workspace, holder id.Mount, v version) (*Pin, int) {
	t.Helper()
	pin, fetchedCount, err := tryPin(c, workspaceID, holder, v)
	require.NoError(t, err)
	requireContent(t, pin, v)
	return pin, fetchedCount
}

// requireContent reads the pin's chunks as the kernel would: by path and offset, in whole blocks, unverified.
func requireContent(t *testing.T, pin *Pin, v version) {
	t.Helper()
	files := make(map[string][]byte)
	for entry := range v.tree.All() {
		path, offset, found := pin.LocateChunkFile(entry.Chunks[0])
		require.True(t, found)
		require.True(t, pin.HasSegmentFile(path))
		require.Zero(t, offset%BlockSize)
		if files[path] == nil {
			var err error
			files[path], err = os.ReadFile(path)
			require.NoError(t, err)
		}
		require.GreaterOrEqual(t, int64(len(files[path])), offset+alignSize(int(entry.Size)))
		require.True(t, bytes.Equal(v.chunks[entry.Chunks[0]], files[path][offset:offset+entry.Size]), "content of %q", entry.Path)
	}
}

func measureDirectory(t *testing.T, directory string) (total int64) {
	require.NoError(t, filepath.WalkDir(directory, func(_ string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			total += makeStamp(entry.Info()).size
		}
		return err
	}))
	return total + makeStamp(os.Stat(directory+stateSuffix)).size
}

func TestOnlyAnUncleanShutdownCausesHashing(t *testing.T) {
	directory, workspaceID, v := t.TempDir(), id.New[id.Workspace](), version{}.replaceFiles(0, 100, 50_000)
	c := openCache(t, directory, 0)
	pin, fetchedCount := pinVersion(t, c, workspaceID, id.Mount{}, v)
	require.Equal(t, 100, fetchedCount)
	pin.Release()

	for _, clean := range []bool{true, false, true} {
		if clean {
			require.NoError(t, c.Close())
		}
		before := testutil.ToFloat64(verifiedBytes)
		c = openCache(t, directory, 0)
		pin, fetchedCount = pinVersion(t, c, workspaceID, id.Mount{}, v)
		pin.Release()
		require.Zero(t, fetchedCount)
		expected := 100 * alignSize(50_000)
		if clean {
			expected = 0
		}
		require.EqualValues(t, expected, testutil.ToFloat64(verifiedBytes)-before)
		require.Equal(t, measureDirectory(t, directory), c.GetUsage())
	}
}

func TestFilesAreClosedToOtherUsers(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, os.Chmod(directory, 0o755))
	pinVersion(t, openCache(t, directory, 0), id.New[id.Workspace](), id.New[id.Mount](), version{}.replaceFiles(0, 2, 10))
	require.NoError(t, filepath.Walk(directory, func(path string, info fs.FileInfo, err error) error {
		require.Zero(t, info.Mode()&0o077, path)
		return err
	}))
}

func TestEvictionIsLeastRecentlyUsedAndSparesPins(t *testing.T) {
	const limit = 10 << 20
	directory, v := t.TempDir(), version{}.replaceFiles(0, 30, 100_000)
	c := openCache(t, directory, limit)
	var retired []string
	c.OnSegmentRetired(func(path string) { retired = append(retired, path) })
	ids := []id.Workspace{{1}, {2}, {3}, {4}, {5}, {6}}
	held, _ := pinVersion(t, c, ids[0], id.New[id.Mount](), v)
	var evictedPath string
	for _, index := range []int{1, 2, 1, 3} {
		pin, _ := pinVersion(t, c, ids[index], id.Mount{}, v)
		if index == 2 {
			evictedPath, _, _ = pin.LocateChunkFile(v.tree.Get("file00000").Chunks[0])
		}
		pin.Release()
		require.LessOrEqual(t, measureDirectory(t, directory), int64(limit))
	}
	require.Equal(t, []string{evictedPath}, retired)
	require.False(t, c.HasWorkspace(ids[2]))

	// A workspace that cannot fit evicts nothing.
	_, _, err := tryPin(c, ids[4], id.Mount{}, version{}.replaceFiles(0, 80, 100_000))
	require.True(t, apierror.HasCode(err, apierror.NoSpace), "%v", err)
	require.True(t, c.HasWorkspace(ids[1]) && c.HasWorkspace(ids[3]))

	// A holder of an earlier process protects its workspace until it is released.
	require.NoError(t, c.Close())
	c = openCache(t, directory, limit)
	large := version{}.replaceFiles(0, 80, 100_000)
	_, _, err = tryPin(c, ids[5], id.Mount{}, large)
	require.True(t, apierror.HasCode(err, apierror.NoSpace), "%v", err)
	requireContent(t, held, v)
	require.NoError(t, c.ReleaseInherited(func(id.Mount) bool { return false }))
	pinVersion(t, c, ids[5], id.Mount{}, large)
	require.Equal(t, measureDirectory(t, directory), c.GetUsage())
	require.Zero(t, c.reserved.Load())
}

func TestCompactionBoundsALongLivedWorkspace(t *testing.T) {
	directory, workspaceID := t.TempDir(), id.New[id.Workspace]()
	c := openCache(t, directory, 0)
	first := version{}.replaceFiles(0, 40, 200_000)
	held, _ := pinVersion(t, c, workspaceID, id.New[id.Mount](), first)
	v := first
	for range 50 {
		v = v.replaceFiles(0, 22, 200_000)
		pin, fetchedCount := pinVersion(t, c, workspaceID, id.New[id.Mount](), v)
		require.Equal(t, 22, fetchedCount, "compaction dropped a live chunk")
		c.maintain(time.Now().Add(2 * compactionGrace))
		pin.Release()
		require.Less(t, measureDirectory(t, directory), 3*v.tree.TotalBytes()+minDeadBytes)
	}
	requireContent(t, held, first)
	require.NoError(t, held.CheckIntegrity())
	require.Equal(t, measureDirectory(t, directory), c.GetUsage())
}

func TestLogsAreBoundedAndKeepHeldManifests(t *testing.T) {
	directory, workspaceID, holder := t.TempDir(), id.New[id.Workspace](), id.New[id.Mount]()
	c := openCache(t, directory, 0)
	first := version{}.replaceFiles(0, 20, 100)
	pinVersion(t, c, workspaceID, holder, first)
	v := first
	for index := range 3000 {
		v = v.replaceFiles(index%20, 1, 100)
		pin, _, err := tryPin(c, workspaceID, id.New[id.Mount](), v)
		require.NoError(t, err)
		pin.Release()
		if index%500 == 0 {
			c.maintain(time.Now())
		}
	}
	c.maintain(time.Now())
	require.Less(t, c.stateLog.stamp.size, int64(2*minLogGarbage))

	w, err := openCache(t, directory, 0).Acquire(workspaceID)
	require.NoError(t, err)
	require.Less(t, len(w.trees), minPruneWeight/2+2)
	for _, expected := range []version{first, v} {
		tree, _ := w.GetTree(TreeKey{Generation: expected.generation})
		require.Equal(t, expected.tree.Digest(), tree.Digest())
		require.Empty(t, w.ListMissing(tree))
	}
}

func TestIdleWorkspacesAreUnloaded(t *testing.T) {
	c := openCache(t, t.TempDir(), 0)
	v := version{}.replaceFiles(0, 1, 10)
	const workspaceCount = idleMemoryLimit/bytesPerWorkspace + 20
	for index := range workspaceCount {
		pin, _ := pinVersion(t, c, id.Workspace{1, byte(index), byte(index >> 8)}, id.Mount{}, v)
		pin.Release()
	}
	require.True(t, c.maintain(time.Now().Add(2*idleTimeout)))
	slots := c.listSlots()
	require.NotNil(t, slots[0].loaded)
	require.Nil(t, slots[workspaceCount-20].loaded)
	_, fetchedCount := pinVersion(t, c, slots[workspaceCount-20].id, id.Mount{}, v)
	require.Zero(t, fetchedCount)
	require.NoError(t, c.Close())
}

func TestNewerFormatIsRefused(t *testing.T) {
	directory := t.TempDir()
	header := &pb.CacheStateRecord{Record: &pb.CacheStateRecord_Header{Header: &pb.CacheHeader{Version: formatVersion + 1}}}
	require.NoError(t, os.WriteFile(directory+stateSuffix, appendRecord(nil, header), fileMode))
	_, err := Open(Config{Directory: directory})
	require.ErrorContains(t, err, "format version 2")
}

func TestFixture(t *testing.T) {
	const fixture = "testdata/v1"
	workspaceID, first := id.Workspace{1}, version{}.replaceFiles(0, 2, 100)
	second := first.replaceFiles(1, 1, 100)
	if *updateFixture {
		require.NoError(t, os.RemoveAll(fixture))
		c := openCache(t, fixture+"/cache", 0)
		c.bootID = "fixture"
		require.NoError(t, c.stateLog.rewrite(c.encodeState))
		pinVersion(t, c, workspaceID, id.Mount{2}, first)
		pinVersion(t, c, workspaceID, id.Mount{}, second)
		require.NoError(t, c.Close())
	}
	directory := t.TempDir()
	require.NoError(t, os.CopyFS(directory, os.DirFS(fixture)))
	c := openCache(t, directory+"/cache", 0)
	require.Equal(t, []Summary{{WorkspaceID: workspaceID, Generation: 2, Complete: true}}, c.ListWorkspaces())
	require.Len(t, c.listInherited(workspaceID), 1)
	w, err := c.Acquire(workspaceID)
	require.NoError(t, err)
	for _, v := range []version{first, second} {
		tree, _ := w.GetTree(TreeKey{Generation: v.generation})
		require.Equal(t, v.tree.Digest(), tree.Digest())
		_, fetchedCount := pinVersion(t, c, workspaceID, id.Mount{}, v)
		require.Zero(t, fetchedCount)
	}
}

// FuzzLoad gives arbitrary payloads valid checksums, so that they reach each log's decoder.
func FuzzLoad(f *testing.F) {
	paths, _ := filepath.Glob("testdata/v1/cache/*/[im]*")
	for _, path := range append(paths, "testdata/v1/cache.state") {
		data, err := os.ReadFile(path)
		require.NoError(f, err)
		f.Add(data)
		readRecords(bytes.NewReader(data), int64(len(data)), func(payload []byte) error { f.Add(bytes.Clone(payload)); return nil })
	}
	f.Fuzz(func(t *testing.T, payload []byte) {
		raw := &pb.CacheHeader{}
		raw.ProtoReflect().SetUnknown(payload)
		directory, workspaceID := t.TempDir(), id.Workspace{1}
		require.NoError(t, os.CopyFS(directory, os.DirFS("testdata/v1")))
		for _, name := range []string{"cache.state", "cache/" + workspaceID.String() + "/index", "cache/" + workspaceID.String() + "/manifests"} {
			require.NoError(t, os.WriteFile(filepath.Join(directory, name), append(appendRecord(nil, raw), payload...), fileMode))
		}
		c, err := Open(Config{Directory: directory + "/cache"})
		if err != nil {
			require.ErrorContains(t, err, "format version")
			return
		}
		defer c.Close()
		pinVersion(t, c, workspaceID, id.Mount{}, version{}.replaceFiles(0, 2, 100))
	})
}

func TestBackgroundEvictionKeepsRoomButSparesRecentWorkspaces(t *testing.T) {
	c, v := openCache(t, t.TempDir(), 10<<20), version{}.replaceFiles(0, 32, 100_000)
	for index := range 3 {
		pin, _ := pinVersion(t, c, id.Workspace{1, byte(index)}, id.Mount{}, v)
		pin.Release()
	}
	c.maintain(time.Now())
	require.Len(t, c.ListWorkspaces(), 3)
	c.maintain(time.Now().Add(2 * minEvictionAge))
	require.Len(t, c.ListWorkspaces(), 2)
	require.False(t, c.HasWorkspace(id.Workspace{1, 0}))
}
