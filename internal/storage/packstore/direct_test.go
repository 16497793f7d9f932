package packstore

import (
	"bytes"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestDirectReadsMatchBufferedReads(t *testing.T) {
	source := rand.NewChaCha8([32]byte{})
	path, content, random := filepath.Join(t.TempDir(), "file"), make([]byte, 5*directAlignment+123), rand.New(source)
	_, _ = source.Read(content)
	require.NoError(t, os.WriteFile(path, content, 0o600))
	file, err := vfs.Default.Open(path)
	require.NoError(t, err)
	defer file.Close()
	direct := bypassPageCache(file)
	for range 500 {
		offset, length := random.Int64N(7*directAlignment), 1+random.IntN(3*directAlignment)
		expected, actual := make([]byte, length), make([]byte, length)
		expectedCount, expectedErr := bytes.NewReader(content).ReadAt(expected, offset)
		actualCount, actualErr := direct.ReadAt(actual, offset)
		require.Equal(t, expectedErr, actualErr)
		require.Equal(t, expected[:expectedCount], actual[:actualCount])
	}
}
