package runner

import (
	"errors"
	"os"
	"path/filepath"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// A bind mount of a deleted file can be cloned and not attached, like an entry that is deleted between the two steps.
func TestShadowOmitsAnEntryThatIsDeletedMeanwhile(t *testing.T) {
	directory, source := t.TempDir(), filepath.Join(t.TempDir(), "source")
	deleted := filepath.Join(directory, "deleted")
	for _, path := range []string{source, deleted, filepath.Join(directory, "kept"), filepath.Join(directory, "socket")} {
		require.NoError(t, os.WriteFile(path, nil, 0o644))
	}
	var entries []os.DirEntry
	var privilegeErr, err error
	done := make(chan struct{})
	go func() {
		defer close(done)
		runtime.LockOSThread() // The thread and its mount namespace end with the goroutine.
		if privilegeErr = unix.Unshare(unix.CLONE_NEWNS); privilegeErr != nil {
			return
		}
		if privilegeErr = unix.Mount("", "/", "", unix.MS_REC|unix.MS_PRIVATE, ""); privilegeErr != nil {
			return
		}
		if err = errors.Join(unix.Mount(source, deleted, "", unix.MS_BIND, ""), os.Remove(source), shadowDirectory(directory, []string{"socket"})); err == nil {
			entries, err = os.ReadDir(directory)
		}
		_ = unix.Unmount(directory, unix.MNT_DETACH) // The main thread outlives its goroutine.
	}()
	if <-done; privilegeErr != nil {
		t.Skipf("the test needs a mount namespace: %v", privilegeErr)
	}
	require.NoError(t, err)
	require.Len(t, entries, 1)
	require.Equal(t, "kept", entries[0].Name())
}
