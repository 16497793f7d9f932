//go:build integration

package ondemand

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
)

func TestRebaseRefusesAMoveOrModeChangeOfCollectedContent(t *testing.T) {
	forEachAttachmentWithConfig(t, onlyOnDemand, newSmallConfig("--retention=1ms", "--lease-ttl=3s"), smallSpec, func(f *fixture) {
		moved, changed, path := f.mountIncomplete(), f.mountIncomplete(), f.getLargePath(0)
		require.NoError(f, os.Rename(filepath.Join(moved.Path, path), filepath.Join(moved.Path, "moved")))
		require.NoError(f, os.Chmod(filepath.Join(changed.Path, path), 0o700))
		f.executor.Kill()
		f.replaceContent()
		f.collectUntilSwept()
		f.executor.Restart()
		for _, test := range []struct {
			mount       client.Mount
			changeCount int
		}{{moved, 2}, {changed, 1}} {
			_, err := f.executor.Client.Rebase(f.Context(), test.mount.Path, client.RebaseOptions{})
			require.ErrorIs(f, err, client.ErrConflict)
			_, err = f.executor.Client.Rebase(f.Context(), test.mount.Path, client.RebaseOptions{Ours: []string{path}})
			require.ErrorIs(f, err, client.ErrBaseExpired)
			require.ErrorContains(f, err, "Delete each such file")
			status, err := f.executor.Client.GetStatus(f.Context(), test.mount.Path)
			require.NoError(f, err)
			require.Len(f, status.Changes, test.changeCount)

			require.NoError(f, os.RemoveAll(filepath.Join(test.mount.Path, "moved")))
			_, err = f.executor.Client.Rebase(f.Context(), test.mount.Path, client.RebaseOptions{Theirs: []string{path}})
			require.NoError(f, err)
		}
	})
}
