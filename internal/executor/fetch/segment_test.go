package fetch

import (
	"io"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/format/chunk"
)

func TestViewOpensTheSegmentThatItChecked(t *testing.T) {
	storage := newStorage()
	view, err := openFetcher(t, storage, Config{}).OpenView(t.Context(), storage.commit(0, 1, 1000))
	require.NoError(t, err)
	defer view.Release()
	for entry := range view.Tree().All() {
		for _, ref := range entry.AllChunks() {
			path, offset, _ := view.LocateChunkFile(ref.Hash)
			for _, replace := range []func() error{func() error { return os.Remove(path) }, func() error { return os.WriteFile(path, make([]byte, 4096), 0o600) }} {
				require.NoError(t, replace())
				file, _, err := view.OpenSegment(path)
				require.NoError(t, err)
				data, err := io.ReadAll(io.NewSectionReader(file, offset, int64(ref.Size)))
				require.NoError(t, err)
				require.NoError(t, chunk.Verify(ref.Hash, data))
				require.NoError(t, file.Close())
			}
		}
	}
}
