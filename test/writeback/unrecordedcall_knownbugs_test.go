package writeback

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/expectedfailure"
	"github.com/quillfern/snapws/test/testcluster"
)

// dropFileAccess gives the calling goroutine the file permissions of a user who owns no mount, until it calls restoreAccess.
func dropFileAccess(t *testing.T) (restoreAccess func()) {
	runtime.LockOSThread()
	require.NoError(t, unix.Setfsuid(54321))
	return func() {
		require.NoError(t, unix.Setfsuid(0))
		runtime.UnlockOSThread()
	}
}

func TestCallerWithoutWriteAccessLeavesNoRecord(t *testing.T) {
	const bug = "lost-call-leaves-no-record"
	testcluster.RequirePrivilege(t)
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Config{StorageCount: 1, Backend: testcluster.Copy})
	t.Run("precondition", func(t *testing.T) {
		w, droppingClient := newWorkspace(t, cluster, "echo 1 > input"), newClientWithoutExecutor(t, cluster)
		r := w.mount(0, "cp input output")
		w.change("echo 2 > input")
		restoreAccess := dropFileAccess(t)
		r.commitWithoutReply(droppingClient, guardedJob)
		restoreAccess()
		expectedfailure.Run(t, bug, `^generation 3 was saved`, func() error {
			result, err := r.client.Commit(t.Context(), r.Path, plain)
			if err == nil {
				return fmt.Errorf("generation %d was saved although input has changed", result.Generation)
			} else if errors.Is(err, client.ErrConflict) {
				return nil
			}
			return err
		})
	})
	t.Run("kept mount", func(t *testing.T) {
		w, executor := newWorkspace(t, cluster, ""), cluster.Executors[0]
		options := client.RunOptions{ScratchDirectory: cluster.NewDirectory(), Mount: client.MountOptions{OnExpiry: client.ExpiryDiscard}}
		restoreAccess := func() {}
		result, err := executor.Client.Run(t.Context(), w.name, options, func(ctx context.Context, mount client.Mount) error {
			file, err := os.Create(filepath.Join(mount.Path, "work")) // The mount cannot expire while file is open.
			require.NoError(t, err)
			_, err = executor.Client.SetTTL(ctx, mount.Path, time.Second)
			require.NoError(t, err)
			executor.Kill()
			restoreAccess = dropFileAccess(t)
			return file.Close()
		})
		restoreAccess()
		require.Error(t, err)
		require.FileExists(t, filepath.Join(result.KeptPath, "work"))
		executor.Restart()
		testcluster.WaitUntil(t, "the mount has expired or has no TTL", func() bool {
			mounts := w.listMounts()
			return len(mounts) == 0 || mounts[0].TTLSeconds == 0
		})
		expectedfailure.Run(t, bug, `/work: no such file or directory$`, func() error {
			_, err := os.Stat(filepath.Join(result.KeptPath, "work"))
			return err
		})
	})
}
