//go:build integration

package purge

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/testcluster"
)

func TestExpiredWorkspaceIsPurgedFromTheCaches(t *testing.T) {
	f := startFixture(t, testcluster.Config{StorageFlags: []string{"--retention=1s"}})
	ctx := t.Context()
	inherited, inheritedContent := f.newSecret()
	own, ownContent := f.newSecret()
	f.Create("template", "")
	f.commitFiles(f.Executors[0], "template", "", map[string]string{"inherited": inheritedContent})
	_, err := f.api.Fork(ctx, "template", "ws", client.ForkOptions{})
	require.NoError(t, err)
	f.commitFiles(f.Executors[0], "ws", "", map[string]string{"own": ownContent})
	for _, executor := range f.Executors {
		f.requireFiles(executor, "template", map[string]string{"inherited": inheritedContent})
		f.requireFiles(executor, "ws", map[string]string{"own": ownContent})
	}
	for _, workspace := range []string{"template", "ws"} {
		testcluster.WaitUntil(t, workspace+" has no pin", func() bool {
			_, err = f.api.Delete(ctx, workspace)
			return !errors.Is(err, client.ErrBusy)
		})
		require.NoError(t, err)
	}
	testcluster.WaitUntil(t, "the retention has ended", func() bool {
		deleted, err := f.api.ListDeletedWorkspaces(ctx)
		return err == nil && len(deleted) == 0
	})
	_, err = f.api.Collect(ctx, "")
	require.NoError(t, err)
	for _, marker := range []string{inherited, own} {
		requireFound(t, findMarkers(t, f.Executors, marker)[marker], "^executor-0/.*segment", "^executor-1/.*segment")
	}

	f.runPurge("delete", "ws", "--purge")
	f.waitForRemaining(nil, "delete", "ws", "--purge")
	require.Empty(t, findMarkers(t, f.ListNodes(), inherited, own))
}
