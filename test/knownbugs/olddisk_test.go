package knownbugs

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/expectedfailure"
	"github.com/quillfern/snapws/test/testcluster"
)

func TestRebaseAfterAnOlderDataDirectoryUndoesADeletion(t *testing.T) {
	f := startFixture(t, testcluster.Config{Backend: testcluster.Copy})
	f.Create("ws", "")
	directory, oldDisk := f.mountWorkspace("ws"), f.NewPath()
	f.executor.Stop()
	f.executor.SaveDisk(oldDisk)
	f.executor.Restart()
	f.writeFile(directory, "file", "content")
	f.commitMount(directory)
	f.executor.RestoreDisk(oldDisk)
	f.executor.Restart()
	require.NoError(t, os.Remove(filepath.Join(directory, "file")))
	expectedfailure.Run(t, "rebase-after-an-older-disk-undoes-a-deletion", `^the deleted file is back`, func() error {
		if _, err := f.client.Rebase(t.Context(), directory, client.RebaseOptions{}); errors.Is(err, client.ErrConflict) {
			return nil
		} else if err != nil {
			return err
		}
		if _, err := os.Stat(filepath.Join(directory, "file")); err == nil {
			return errors.New("the deleted file is back after the rebase")
		}
		return nil
	})
}
