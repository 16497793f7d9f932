package knownbugs

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/test/expectedfailure"
	"github.com/quillfern/snapws/test/testcluster"
)

func TestUnrecoveredMountIsAnEmptyDirectory(t *testing.T) {
	f := startFixture(t, testcluster.Config{Backend: testcluster.Overlay})
	f.createWorkspace("ws", map[string]string{"file": "content"})
	directory := f.mountWorkspace("ws")
	// The machine reboots without its cache, while storage is down.
	f.Storage[0].Kill()
	f.executor.Kill()
	require.NoError(t, testcluster.DetachMounts(f.Directory))
	require.NoError(t, os.RemoveAll(filepath.Join(f.executor.DataDirectory, "cache")))
	f.executor.Start()
	testcluster.WaitUntil(t, "the executor reports that it cannot recover the mount", func() bool {
		mounts, _ := f.client.ListMounts(t.Context()) // It fails until the executor listens.
		return len(mounts) == 1 && mounts[0].Problem != ""
	})
	expectedfailure.Run(t, "unrecovered-mount-is-empty", `^the mount lists no entry`, func() error {
		if entries, err := os.ReadDir(directory); err == nil && len(entries) == 0 {
			return errors.New("the mount lists no entry, without an error")
		}
		return nil
	})
}
