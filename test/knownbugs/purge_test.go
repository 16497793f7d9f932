package knownbugs

import (
	"errors"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/expectedfailure"
	"github.com/quillfern/snapws/test/testcluster"
)

func TestExpiredWorkspaceStaysInTheCacheAndCannotBePurged(t *testing.T) {
	f := startFixture(t, testcluster.Config{Backend: testcluster.Copy, StorageFlags: []string{"--retention=1s"}})
	f.createWorkspace("ws", map[string]string{"secret": generateContent(1, 10_000)})
	_, exitCode := f.RunCLI(f.executor, "prefetch", "ws")
	require.Zero(t, exitCode)
	testcluster.WaitUntil(t, "the workspace is deleted", func() bool {
		_, err := f.client.Delete(t.Context(), "ws")
		return !errors.Is(err, client.ErrBusy)
	})
	testcluster.WaitUntil(t, "the retention has ended", func() bool {
		deleted, err := f.client.ListDeletedWorkspaces(t.Context())
		return err == nil && len(deleted) == 0
	})
	_, err := f.client.Collect(t.Context(), "")
	require.NoError(t, err)
	expectedfailure.Run(t, "expired-workspace-cannot-be-purged", `^the purge is not_found`, func() error {
		_, err := f.client.DeleteAndPurge(t.Context(), "ws")
		if !errors.Is(err, client.ErrNotFound) {
			return err
		}
		segments, err := filepath.Glob(filepath.Join(f.executor.DataDirectory, "cache", "*", "*.segment"))
		if len(segments) > 0 {
			return errors.New("the purge is not_found, and the cache has the workspace's segment")
		}
		return err
	})
}
