package backends

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/executor/snapshot"
	"github.com/quillfern/snapws/test/testcluster"
)

var errUncommitted = apierror.New(apierror.UncommittedChanges, "the mount has changes")

func (f *fixture) replace(mount testMount, base *testBase, check func(*snapshot.Capture) error) error {
	spec := f.newSpec(base)
	spec.Target, spec.Replaces, spec.CheckReplaced = mount.Target, mount.Mount, check
	_, err := f.backend.Mount(f.Context(), spec)
	return err
}

// repeatWhileBusy does what a caller does with a retryable error, so that a test does not depend on the machine's speed.
func repeatWhileBusy(operation func() error) error {
	err := operation()
	for deadline := time.Now().Add(time.Minute); apierror.HasCode(err, apierror.Busy) && time.Now().Before(deadline); {
		err = operation()
	}
	return err
}

// The namespace keeps other programs from inheriting a bind mount, which would keep its source busy.
func TestMain(m *testing.M) {
	snapshot.RunOpenerChild()
	testcluster.RunInMountNamespace(m)
}

// checkBusyWhileRunning checks that a process keeps a mount busy, and can still write to it afterwards.
func checkBusyWhileRunning(f *fixture, arguments ...string) {
	base := f.createBase("mkdir d")
	mount := f.mount(base)
	command := exec.Command(arguments[0], arguments[1:]...)
	command.Env = append(os.Environ(), "TARGET="+mount.Target, "OTHER="+f.createSource(""))
	stop := f.startProcess(command)
	f.requireCode(mount.Unmount(f.Context(), nil), apierror.Busy)
	f.requireCode(f.replace(mount, base, nil), apierror.Busy)
	require.NoError(f, stop())
	f.requireChanges(mount, "+d/late")
	require.NoError(f, mount.Unmount(f.Context(), nil))
}

func TestProcessKeepsMountBusy(t *testing.T) {
	forEachVariant(t, []string{variantOverlay, variantCopy}, func(f *fixture) {
		checkBusyWhileRunning(f, "sh", "-ec", `cd $TARGET/d; echo; cat; touch late`)
		checkBusyWhileRunning(f, "sh", "-ec", `exec 3>$TARGET/d/late; echo; cat; echo >&3`)
	})
}

func TestSandboxKeepsMountBusy(t *testing.T) {
	requireRoot(t)
	if output, err := exec.Command("unshare", "--mount", "true").CombinedOutput(); err != nil {
		t.Skipf("cannot create a mount namespace: %v: %s", err, output)
	}
	forEachVariant(t, []string{variantOverlay, variantCopy}, func(f *fixture) {
		checkBusyWhileRunning(f, "unshare", "--mount", "sh", "-ec", `cd $TARGET/d; echo; cat; touch late`)
		checkBusyWhileRunning(f, "unshare", "--mount", "sh", "-ec", `mount --bind $TARGET/d $OTHER; echo; cat; touch $OTHER/late`)
		checkBusyWhileRunning(f, "unshare", "--mount", "sh", "-ec", `mount --bind $TARGET $TARGET; echo; cat; touch $TARGET/d/late`)
		checkBusyWhileRunning(f, "sh", "-ec", `mount --bind $TARGET $OTHER; echo; cat; touch $OTHER/d/late; umount $OTHER`)

		// A namespace that merely inherited the mount does not block the unmount, and cannot write afterwards.
		spec := f.newSpec(f.createBase("mkdir d"))
		require.NoError(f, os.Mkdir(spec.Target, 0o700))
		mount := f.mountSpec(spec)
		stop := f.startProcess(exec.Command("unshare", "--mount", "sh", "-c", fmt.Sprintf(`echo; cat; ! touch %s/d/late 2>/dev/null`, mount.Target)))
		require.NoError(f, mount.Unmount(f.Context(), nil))
		require.NoError(f, stop())
	})
}

func TestUnmountChecksTheFinalContent(t *testing.T) {
	forEachVariant(t, allVariants, func(f *fixture) {
		base := f.createBase("echo 1 >file")
		for _, end := range []func(testMount, func(*snapshot.Capture) error) error{
			func(mount testMount, check func(*snapshot.Capture) error) error {
				return mount.Unmount(f.Context(), check)
			},
			func(mount testMount, check func(*snapshot.Capture) error) error { return f.replace(mount, base, check) },
		} {
			mount := f.mount(base)
			var writeErrors []error
			// A write that lands after one check must be seen by another, and none may land after the last.
			err := end(mount, func(capture *snapshot.Capture) error {
				writeErrors = append(writeErrors, writeFile(mount.Target+"/late", "1"))
				if listChanges(base, capture) != "" {
					return errUncommitted
				}
				return nil
			})
			f.requireCode(err, apierror.UncommittedChanges)
			require.NoError(f, writeErrors[0])
			lastErr := writeErrors[len(writeErrors)-1]
			require.True(f, errors.Is(lastErr, unix.EROFS) || errors.Is(lastErr, unix.ENOENT), "%v", lastErr)
			f.runScript(mount.Target, "echo 2 >file")
			f.requireChanges(mount, "~file +late")
		}
	})
}

// Each round writes after one more of the unmount's checks, until there is none left.
func TestWriteThroughAnInheritedCopyIsSeenOrFails(t *testing.T) {
	requireMountNamespaces(t)
	forEachVariant(t, []string{variantOverlay}, func(f *fixture) {
		base := f.createBase("")
		for _, hasMountPoint := range []bool{false, true} {
			for round, isWritten := 1, true; isWritten; round++ {
				spec := f.newSpec(base)
				if hasMountPoint {
					require.NoError(f, os.Mkdir(spec.Target, 0o700))
				}
				mount, sandbox := f.mountSpec(spec), exec.Command("unshare", "--mount", "sh", "-c", "echo; cat")
				stop, checkCount := f.startProcess(sandbox), 0
				isWritten = false
				err := mount.Unmount(f.Context(), func(capture *snapshot.Capture) error {
					if checkCount++; listChanges(base, capture) != "" {
						return errUncommitted
					} else if checkCount == round {
						isWritten = writeFile(fmt.Sprintf("/proc/%d/root%s/late", sandbox.Process.Pid, mount.Target), "1") == nil
					}
					return nil
				})
				if isWritten {
					require.NoError(f, writeFile(fmt.Sprintf("/proc/%d/root%s/later", sandbox.Process.Pid, mount.Target), "2"), "the sandbox keeps its mount")
				}
				require.NoError(f, stop())
				if isWritten {
					f.requireCode(err, apierror.UncommittedChanges)
					f.runScript(mount.Target, "echo 3 >>later; grep -q 23 later")
					f.requireChanges(mount, "+late +later")
					err = mount.Unmount(f.Context(), nil)
				}
				require.NoError(f, err)
				require.Equal(f, hasMountPoint, unix.Access(mount.Target, unix.F_OK) == nil)
			}
		}
	})
}

func TestRecoveryUndoesTheReadOnlyFlagOfAnInterruptedUnmount(t *testing.T) {
	f := newFixture(t, variantOverlay)
	mount := f.mount(f.createBase(""))
	f.stop()
	require.NoError(t, unix.MountSetattr(unix.AT_FDCWD, mount.Target, 0, &unix.MountAttr{Attr_set: unix.MOUNT_ATTR_RDONLY}))
	f.open()
	recovered := f.recover(mount.Spec)
	f.runScript(mount.Target, "touch new")
	f.requireChanges(recovered, "+new")
}
