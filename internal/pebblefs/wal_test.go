package pebblefs_test

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/pebblefs"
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

// The small memtable makes Pebble rotate and recycle its logs.
func TestSyncedWritesSurviveRepeatedPowerLoss(t *testing.T) {
	random, disk := rand.New(rand.NewPCG(1, 2)), vfs.NewCrashableMem()
	expected := map[string][]byte{}
	for range 30 {
		database, err := pebble.Open("db", &pebble.Options{
			FS: pebblefs.PrefillLogs(pebblefs.OrderMarkers(disk)), MemTableSize: 512 << 10, FormatMajorVersion: pebble.FormatValueSeparation,
		})
		require.NoError(t, err)
		for key, value := range expected {
			actual, closer, err := database.Get([]byte(key))
			require.NoError(t, err)
			require.Equal(t, value, actual)
			require.NoError(t, closer.Close())
		}
		for index := range random.IntN(200) {
			key, value := fmt.Sprint(index), bytes.Repeat([]byte{byte(random.Int())}, 1+random.IntN(1<<random.IntN(18)))
			require.NoError(t, database.Set([]byte(key), value, pebble.Sync))
			expected[key] = value
		}
		require.NoError(t, database.Set([]byte("unsynced"), make([]byte, random.IntN(100<<10)), pebble.NoSync))
		disk = disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: random})
		require.NoError(t, database.Close())
	}
}
