//go:build integration

package knownbugs

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/test/expectedfailure"
	"github.com/quillfern/snapws/test/testcluster"
)

func TestReadOnlyMappingMissesWritesAfterCopyUp(t *testing.T) {
	f := startFixture(t, testcluster.Config{Backend: testcluster.Overlay})
	f.createWorkspace("ws", map[string]string{"file": "old"})
	path := filepath.Join(f.mountWorkspace("ws"), "file")
	reader, err := os.Open(path)
	require.NoError(t, err)
	defer reader.Close()
	mapping, err := unix.Mmap(int(reader.Fd()), 0, 3, unix.PROT_READ, unix.MAP_SHARED)
	require.NoError(t, err)
	defer func() { assert.NoError(t, unix.Munmap(mapping)) }()
	writer, err := os.OpenFile(path, os.O_WRONLY, 0)
	require.NoError(t, err)
	defer writer.Close()
	_, err = writer.WriteString("new")
	require.NoError(t, err)
	expectedfailure.Run(t, "stale-mapping-after-copy-up", `^the shared mapping has "old"`, func() error {
		if string(mapping) != "new" {
			return fmt.Errorf("the shared mapping has %q after a write of \"new\"", mapping)
		}
		return nil
	})
}
