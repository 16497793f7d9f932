package mountstore

import (
	"bytes"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/proto/pb"
)

func readRows(t *testing.T, store *Store) map[string]string {
	rows := map[string]string{}
	require.NoError(t, visitRows(store.database.DB, func(key, value []byte) error {
		rows[string(key)] = string(value)
		return nil
	}))
	return rows
}

func reopenAndReadRows(t *testing.T, filesystem vfs.FS) map[string]string {
	store, err := Open(filesystem, "state")
	require.NoError(t, err)
	rows := readRows(t, store)
	require.NoError(t, store.Close())
	return rows
}

// newStoredMounts returns a closed store whose rows are in tables and in a log.
func newStoredMounts(t *testing.T) (filesystem *vfs.MemFS, rows map[string]string) {
	filesystem = vfs.NewCrashableMem()
	for round := range byte(3) {
		store, err := Open(filesystem, "state")
		require.NoError(t, err)
		var group sync.WaitGroup
		for index := range byte(3) {
			group.Go(func() {
				assert.NoError(t, store.Add(id.Mount{round, index}, &pb.LocalMount{Generation: 3}))
				assert.NoError(t, store.Apply(id.Mount{round, index}, newUpdate(), Deferred))
			})
		}
		group.Wait()
		require.NoError(t, store.Delete(id.Mount{round / 2, 1}))
		require.NoError(t, store.Apply(id.Mount{0, 0}, Update{State: &pb.CommitState{LastGeneration: uint64(round)}}, Synced))
		store.closing.Lock() // A late sync of the timer would raise the sequence number after the read.
		store.closed = true
		store.closing.Unlock()
		rows = readRows(t, store)
		require.NoError(t, store.Close())
	}
	return filesystem, rows
}

func cloneDisk(filesystem *vfs.MemFS) *vfs.MemFS {
	return filesystem.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(0, 0))})
}

// readUsedBytes omits the zeros that follow a log's records.
func readUsedBytes(t *testing.T, filesystem vfs.FS, path string) []byte {
	if info, err := filesystem.Stat(path); err != nil || info.IsDir() {
		return nil
	}
	file, err := filesystem.Open(path)
	require.NoError(t, err)
	defer file.Close()
	data, err := io.ReadAll(file)
	require.NoError(t, err)
	return bytes.TrimRight(data, "\x00")
}

func flipBit(t *testing.T, filesystem vfs.FS, path string, bitIndex int) {
	data := readUsedBytes(t, filesystem, path)
	file, err := filesystem.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.WriteAt([]byte{data[bitIndex/8] ^ 1<<(bitIndex%8)}, int64(bitIndex/8))
	require.NoError(t, err)
	require.NoError(t, file.Sync())
	require.NoError(t, file.Close())
}

func listPaths(t *testing.T, filesystem vfs.FS, directory, suffix string) (paths []string) {
	names, err := filesystem.List(directory)
	require.NoError(t, err)
	for _, name := range slices.Sorted(slices.Values(names)) {
		if strings.HasSuffix(name, suffix) {
			paths = append(paths, directory+"/"+name)
		}
	}
	return paths
}

func damageTables(t *testing.T, filesystem vfs.FS, directory string) {
	paths := listPaths(t, filesystem, directory, ".sst")
	require.NotEmpty(t, paths)
	for _, path := range paths {
		flipBit(t, filesystem, path, 80)
	}
}

func TestFlippedBitInAnyFileLosesNoRow(t *testing.T) {
	const flipsPerFile = 12
	original, expected := newStoredMounts(t)
	random := rand.New(rand.NewPCG(1, 0))
	for _, path := range slices.Concat(listPaths(t, original, "state", ""), listPaths(t, original, "state/mirror", "")) {
		bitCount := 8 * len(readUsedBytes(t, original, path))
		for index := range min(bitCount, flipsPerFile) {
			filesystem, bitIndex := cloneDisk(original), (index*bitCount+random.IntN(bitCount))/flipsPerFile
			flipBit(t, filesystem, path, bitIndex)
			require.Equal(t, expected, reopenAndReadRows(t, filesystem), "bit %d of %s", bitIndex, path)
		}
	}
}

func TestEachReplicaRestoresTheOther(t *testing.T) {
	filesystem, expected := newStoredMounts(t)
	for _, directory := range []string{"state", "state/mirror", "state"} {
		damageTables(t, filesystem, directory)
		require.Equal(t, expected, reopenAndReadRows(t, filesystem), directory)
	}
}

func TestPowerLossDuringARestoreLosesNoRow(t *testing.T) {
	filesystem, expected := newStoredMounts(t)
	damageTables(t, filesystem, "state")
	var mutex sync.Mutex
	var images []*vfs.MemFS
	reopenAndReadRows(t, errorfs.Wrap(filesystem, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite && operation.Kind != errorfs.OpFileWriteAt {
			mutex.Lock()
			defer mutex.Unlock()
			images = append(images, filesystem.CrashClone(vfs.CrashCloneCfg{}))
		}
		return nil
	})))
	require.NotEmpty(t, images)
	for index, image := range images {
		require.Equal(t, expected, reopenAndReadRows(t, image), "power loss at operation %d", index)
	}
}

func TestStoreWithoutAnIntactReplicaOpensEmpty(t *testing.T) {
	filesystem, _ := newStoredMounts(t)
	damageTables(t, filesystem, "state")
	damageTables(t, filesystem, "state/mirror")
	mounts, err := openStore(t, filesystem, "state").Load()
	require.NoError(t, err)
	require.Empty(t, mounts)
	require.NotEmpty(t, listPaths(t, filesystem, "state/damaged", ".sst"))
}

func TestLackOfDescriptorsIsNoDamage(t *testing.T) {
	filesystem, expected := newStoredMounts(t)
	_, err := Open(errorfs.Wrap(filesystem, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpOpen && strings.HasSuffix(operation.Path, ".sst") {
			return syscall.EMFILE
		}
		return nil
	})), "state")
	require.ErrorIs(t, err, syscall.EMFILE)
	require.Equal(t, expected, reopenAndReadRows(t, filesystem))
}

func TestSyncedWriteSyncsOneFile(t *testing.T) {
	var syncCount atomic.Int64
	store := openStore(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if (operation.Kind == errorfs.OpFileSync || operation.Kind == errorfs.OpFileSyncData) && strings.HasSuffix(operation.Path, ".log") {
			syncCount.Add(1)
		}
		return nil
	})), "state")
	syncCount.Store(0)
	require.NoError(t, store.Add(id.Mount{1}, &pb.LocalMount{}))
	require.EqualValues(t, 1, syncCount.Load())
}
