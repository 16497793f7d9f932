package writeback

import (
	"bufio"
	"bytes"
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/testcluster"
)

func TestRepeatOfAPutSavesTheWholeContentOrIsRefused(t *testing.T) {
	t.Parallel()
	cluster, buffer := testcluster.GetShared(t, testcluster.Copy), bytes.NewBufferString("content")
	for name, content := range map[string]io.Reader{
		"buffer": buffer, "pointer": bufio.NewReader(strings.NewReader("content")), "value": io.NopCloser(strings.NewReader("content")),
	} {
		w := newWorkspace(t, cluster, "")
		put := func(executor *client.Client, base uint64) error {
			_, err := executor.Put(t.Context(), w.name, "file", content, testcluster.GetPutOptions(t, w.getClient(0), w.name, base))
			return err
		}
		w.change("echo 1 > file")
		requireCode(t, put(w.getClient(0), 1), client.ErrConflict)
		if err := put(w.getClient(1), 2); name == "buffer" {
			require.NoError(t, err)
			require.Equal(t, "content", w.readHead()["file"])
			require.Zero(t, buffer.Len())
		} else {
			require.Contains(t, requireCode(t, err, client.ErrInvalidArgument).Message, "a failed call has read from this", name)
			require.Equal(t, "1\n", w.readHead()["file"], name)
		}
	}
}
