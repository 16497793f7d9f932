package executor

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/format/manifest"
)

func TestContentDigestIgnoresOnlyTheTimeOfAChangedFile(t *testing.T) {
	computeDigest := func(content string, mode uint32, modifiedNanos int64) []byte {
		file := manifest.Entry{
			Path: "log", Kind: manifest.File, Mode: mode, Size: int64(len(content)), Chunks: chunk.Split([]byte(content)), ModifiedNanos: modifiedNanos,
		}
		return computeContentDigest(manifest.Tree{}, manifest.Tree{}.Apply([]manifest.Entry{file}))
	}
	digest := computeDigest("a", 0o644, 1)
	require.Equal(t, digest, computeDigest("a", 0o644, 2))
	require.NotEqual(t, digest, computeDigest("b", 0o644, 1))
	require.NotEqual(t, digest, computeDigest("a", 0o600, 1))
}
