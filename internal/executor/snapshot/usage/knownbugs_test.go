package usage

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/test/expectedfailure"
)

func TestUnprivilegedCheckMissesAnotherUsersProcess(t *testing.T) {
	const unprivilegedUID = 65534
	parent, parentPath := mountMany(t, 1)
	child := exec.CommandContext(t.Context(), "sleep", "infinity")
	child.Dir = filepath.Join(parentPath, "copy")
	require.NoError(t, os.Mkdir(child.Dir, 0o755))
	require.NoError(t, child.Start())
	t.Cleanup(func() { _ = child.Wait() }) // The end of the context kills it.
	require.True(t, apierror.HasCode(CheckChild(parent, child.Dir, false), apierror.Busy))

	// The raw system call changes only the calling thread.
	setEffectiveUID := func(uid uintptr) {
		_, _, errno := unix.RawSyscall(unix.SYS_SETRESUID, 0, uid, 0)
		require.Zero(t, errno)
	}
	expectedfailure.Run(t, "unmount-misses-users", `^the check succeeded`, func() error {
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		setEffectiveUID(unprivilegedUID)
		defer setEffectiveUID(0)
		err := CheckChild(parent, child.Dir, false)
		if err == nil {
			return errors.New("the check succeeded while a process had its working directory in the copy")
		} else if apierror.HasCode(err, apierror.Busy) {
			return nil
		}
		return err
	})
}
