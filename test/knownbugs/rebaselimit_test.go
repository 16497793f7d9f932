package knownbugs

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/expectedfailure"
	"github.com/quillfern/snapws/test/testcluster"
)

func TestRebaseWritesASparseFileDensely(t *testing.T) {
	f := startFixture(t, testcluster.Config{Backend: testcluster.Overlay})
	f.Create("ws", "")
	directory := f.Mount(f.executor, "ws", client.MountOptions{SizeLimit: 4_000_000}).Path
	f.writeFile(directory, "sparse", "content")
	require.NoError(t, os.Truncate(filepath.Join(directory, "sparse"), 16_000_000))
	expectedfailure.Run(t, "moved-files-exceed-the-size-limit", `no space left on device`, func() error {
		_, err := f.client.Rebase(t.Context(), directory, client.RebaseOptions{})
		return err
	})
}
