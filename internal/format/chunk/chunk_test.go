package chunk

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEncodingRoundTrips(t *testing.T) {
	random := make([]byte, MaxSize)
	_, _ = rand.NewChaCha8([32]byte{}).Read(random)
	for _, data := range [][]byte{{7}, random[:100], random, bytes.Repeat([]byte("ab"), 50), bytes.Repeat([]byte("ab"), MaxSize/2)} {
		hash, encoded := ComputeHash(data), Encode(nil, data)
		require.LessOrEqual(t, len(encoded), len(data)+1)
		_, decoded, err := DecodeVerified(hash[:], encoded)
		require.NoError(t, err)
		require.Equal(t, data, decoded)

		hash[0] ^= 1
		_, _, err = DecodeVerified(hash[:], encoded)
		require.ErrorIs(t, err, ErrCorrupt)
	}
}

func TestDecodeRefusesOversizedContent(t *testing.T) {
	_, err := Decode(nil, Encode(nil, make([]byte, MaxSize+1)))
	require.ErrorIs(t, err, ErrCorrupt)
}

func FuzzDecode(f *testing.F) {
	f.Add(Encode(nil, make([]byte, 1000)))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		data, _ := Decode(nil, encoded)
		require.LessOrEqual(t, len(data), MaxSize)
	})
}
