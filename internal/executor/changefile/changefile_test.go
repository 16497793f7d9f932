package changefile_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/executor/changefile"
	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/format/manifest"
)

// contents has the chunks of a tree by hash.
type contents map[chunk.Hash][]byte

// newRandomTree draws from few paths and contents, so two trees have additions, deletions, moves and copies between them.
func newRandomTree(random *rand.Rand) (manifest.Tree, contents) {
	var entries []manifest.Entry
	chunks := contents{}
	for index := range 8 {
		if random.IntN(3) > 0 {
			data := fmt.Append(nil, "content ", 1<<(5*random.IntN(5)))
			hash := chunk.ComputeHash(data)
			chunks[hash] = data
			entries = append(entries, manifest.Entry{Path: fmt.Sprint(index), Kind: manifest.File, Mode: 0o644, Size: int64(len(data)), Chunks: []chunk.Hash{hash}})
		}
	}
	return manifest.Tree{}.Apply(entries), chunks
}

func (c contents) readEntryChunk(_ context.Context, entry manifest.Entry, index int, _ []byte) ([]byte, error) {
	return append([]byte(nil), c[entry.Chunks[index]]...), nil
}

func (c contents) readChunk(_ context.Context, ref chunk.Ref, _ []byte) ([]byte, error) {
	return c[ref.Hash], nil
}

func TestChangeFileAndBaseGiveTheTree(t *testing.T) {
	path := filepath.Join(t.TempDir(), "changes")
	for seed := range uint64(50) {
		random := rand.New(rand.NewPCG(seed, 0))
		base, baseChunks := newRandomTree(random)
		tree, chunks := newRandomTree(random)
		require.NoError(t, changefile.Write(t.Context(), path, base, tree, chunks.readEntryChunk))
		file, err := changefile.Open(path, base, baseChunks.readChunk)
		require.NoError(t, err)
		require.Equal(t, tree.PlainDigest(), base.Apply(file.Entries).PlainDigest(), "seed %d", seed)
		for _, entry := range file.Entries {
			for index, hash := range entry.Chunks {
				data, err := file.ReadChunk(t.Context(), entry, index, nil)
				require.NoError(t, err)
				require.Equal(t, chunks[hash], data, "seed %d", seed)
			}
		}
		require.NoError(t, file.Close())
	}
}

func TestTruncatedChangeFileFailsTheRead(t *testing.T) {
	path := filepath.Join(t.TempDir(), "changes")
	data := []byte("content")
	chunks := contents{chunk.ComputeHash(data): data}
	entry := manifest.Entry{Path: "file", Kind: manifest.File, Mode: 0o644, Size: int64(len(data)), Chunks: []chunk.Hash{chunk.ComputeHash(data)}}
	require.NoError(t, changefile.Write(t.Context(), path, manifest.Tree{}, manifest.Tree{}.Apply([]manifest.Entry{entry}), chunks.readEntryChunk))
	info, err := os.Stat(path)
	require.NoError(t, err)
	require.NoError(t, os.Truncate(path, info.Size()-1))
	file, err := changefile.Open(path, manifest.Tree{}, nil)
	require.NoError(t, err)
	defer file.Close()
	_, err = file.ReadChunk(t.Context(), entry, 0, nil)
	require.Error(t, err)
}
