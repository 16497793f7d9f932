package pebblefs_test

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/platform/pebblefs"
)

func TestSmallRecordsRarelyExtendALog(t *testing.T) {
	fs := pebblefs.PrefillLogs(vfs.NewMem())
	log, err := fs.Create("000001.log", vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	var expected []byte
	sizes := map[int64]bool{}
	for index := range 1000 {
		record := bytes.Repeat([]byte{byte(index%255 + 1)}, 1000)
		expected = append(expected, record...)
		_, err = log.Write(record)
		require.NoError(t, err)
		require.NoError(t, log.SyncData())
		info, err := log.Stat()
		require.NoError(t, err)
		sizes[info.Size()] = true
	}
	require.Len(t, sizes, 4)
	file, err := fs.Open("000001.log")
	require.NoError(t, err)
	content, err := io.ReadAll(file)
	require.NoError(t, err)
	require.Equal(t, expected, bytes.TrimRight(content, "\x00"))
}

// observedFS calls beforeSync before each fsync of a new or recycled file.
type observedFS struct {
	vfs.FS
	beforeSync func()
}

func (fs observedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(name, category)
	return observedFile{file, fs.beforeSync}, err
}

func (fs observedFS) ReuseForWrite(oldName, name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.ReuseForWrite(oldName, name, category)
	return observedFile{file, fs.beforeSync}, err
}

type observedFile struct {
	vfs.File
	beforeSync func()
}

func (f observedFile) SyncData() error {
	f.beforeSync()
	return f.File.SyncData()
}

func getValue(index int64) []byte {
	random := rand.New(rand.NewPCG(uint64(index), 0))
	return bytes.Repeat([]byte{byte(index)}, 1+random.IntN(1<<random.IntN(18)))
}

// A power loss precedes a fourth of the fsyncs, and keeps a random half of the unsynced blocks. That leaves
// torn records, before zeros and before a recycled log's old records. Each round continues from the last crash of the one before.
func TestSyncedWritesSurvivePowerLoss(t *testing.T) {
	type crash struct {
		disk        *vfs.MemFS
		syncedCount int64
	}
	var recycledCount atomic.Int64
	openDatabase := func(fs vfs.FS) *pebble.DB {
		database, err := pebble.Open("db", &pebble.Options{
			FS: pebblefs.PrefillLogs(pebblefs.OrderMarkers(fs)), MemTableSize: 512 << 10, FormatMajorVersion: pebble.FormatValueSeparation,
			EventListener: &pebble.EventListener{WALCreated: func(info pebble.WALCreateInfo) { recycledCount.Add(int64(min(info.RecycledFileNum, 1))) }},
		})
		require.NoError(t, err)
		return database
	}
	random, last := rand.New(rand.NewPCG(1, 2)), crash{disk: vfs.NewCrashableMem()}
	for range 3 {
		var mutex sync.Mutex
		var crashes []crash
		var syncedCount atomic.Int64
		syncedCount.Store(last.syncedCount)
		database := openDatabase(observedFS{last.disk, func() {
			mutex.Lock()
			defer mutex.Unlock()
			if count := syncedCount.Load(); random.IntN(4) == 0 {
				crashes = append(crashes, crash{last.disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: random}), count})
			}
		}})
		for index := last.syncedCount; index < last.syncedCount+200; index++ {
			require.NoError(t, database.Set(fmt.Append(nil, index), getValue(index), pebble.Sync))
			syncedCount.Add(1)
		}
		require.NoError(t, database.Close())
		for _, last = range crashes {
			database := openDatabase(last.disk.CrashClone(vfs.CrashCloneCfg{}))
			for index := max(last.syncedCount-200, 0); index < last.syncedCount; index++ {
				value, closer, err := database.Get(fmt.Append(nil, index))
				require.NoError(t, err)
				require.True(t, bytes.Equal(getValue(index), value))
				require.NoError(t, closer.Close())
			}
			require.NoError(t, database.Close())
		}
	}
	require.Positive(t, recycledCount.Load())
}
