package store

import (
	"encoding/binary"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// BenchmarkComputeChecksum measures one check of 32,768 rows of 150 bytes, in a state that exceeds the block cache.
func BenchmarkComputeChecksum(b *testing.B) {
	s, err := Open(Options{FS: vfs.Default, Directory: b.TempDir(), CacheBytes: 8 << 20, OnFailure: func(err error) { b.Error(err) }})
	require.NoError(b, err)
	defer s.Close()
	random, value := rand.NewChaCha8([32]byte{}), make([]byte, 141)
	require.NoError(b, s.ReplaceState(func(write func(key, value []byte) error) (err error) {
		for index := uint64(0); index < 1<<21 && err == nil; index++ {
			_, _ = random.Read(value[:70])
			err = write(binary.BigEndian.AppendUint64([]byte{'s'}, index), value)
		}
		return err
	}))
	require.NoError(b, s.State().Flush())
	var nextKey []byte
	for b.Loop() {
		_, nextKey, err = ComputeChecksum(s.State(), nextKey, 1<<15, nil)
		require.NoError(b, err)
	}
}
