package replica

import (
	"bytes"
	"crypto/rand"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCompressedEntryDecodesToItsCommand(t *testing.T) {
	for _, testCase := range []struct {
		command      []byte
		isCompressed bool
	}{
		{bytes.Repeat([]byte("directory/file"), 1000), true},
		{make([]byte, maxDecompressedBytes-2), true},
		{make([]byte, maxDecompressedBytes), false},
		{[]byte(rand.Text()[:8]), false},
	} {
		entry := NewCommandEntry(testCase.command)
		CompressCommandEntry(entry)
		require.Equal(t, testCase.isCompressed, len(entry.Data) <= len(testCase.command))
		command, _, err := decodeEntry(entry)
		require.NoError(t, err)
		require.True(t, bytes.Equal(testCase.command, command))
	}
}
