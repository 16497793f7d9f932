package backends

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/executor/snapshot"
)

func requireMountNamespaces(t *testing.T) {
	requireRoot(t)
	if output, err := exec.Command("unshare", "--mount", "true").CombinedOutput(); err != nil {
		t.Skipf("cannot create a mount namespace: %v: %s", err, output)
	}
}

func TestUserUnderAnotherPathKeepsMountBusy(t *testing.T) {
	requireMountNamespaces(t)
	const bindParent = `mount --rbind $(dirname $TARGET) $OTHER; cd $OTHER/$(basename $TARGET)/d; echo; cat; touch late`
	const bindReadOnly = `mount --bind -o ro $TARGET $OTHER; cd $OTHER; echo; cat; cd /; umount $OTHER; touch $TARGET/d/late`
	forEachVariant(t, []string{variantOverlay, variantCopy}, func(f *fixture) {
		checkBusyWhileRunning(f, "unshare", "--mount", "sh", "-ec", bindParent)
		checkBusyWhileRunning(f, "sh", "-ec", bindParent+"; cd /; mount --make-rprivate $OTHER; umount --lazy $OTHER")
		checkBusyWhileRunning(f, "unshare", "--mount", "sh", "-ec", bindReadOnly)
		checkBusyWhileRunning(f, "sh", "-ec", bindReadOnly)
	})
}

func TestUserOfADetachedBindMountKeepsMountBusy(t *testing.T) {
	requireRoot(t)
	forEachVariant(t, []string{variantOverlay, variantCopy}, func(f *fixture) {
		for _, script := range []string{
			"mount --bind $TARGET $OTHER; cd $OTHER",
			"mount --bind $TARGET $OTHER; cd $OTHER/d",
			"mount --bind $TARGET $OTHER; exec 3<$OTHER/d/base",
			"mount --bind $TARGET $OTHER; touch $OTHER/new; exec 3<$OTHER/new",
			"mount --bind $TARGET/d $OTHER; cd $OTHER",
			"mount --bind $TARGET/d $OTHER; exec 3<$OTHER/base",
		} {
			base := f.createBase("mkdir d; echo 1 > d/base")
			mount := f.mount(base)
			command := newScriptCommand("/", script+"; umount --lazy $OTHER; echo; cat")
			command.Env = append(os.Environ(), "TARGET="+mount.Target, "OTHER="+f.createSource(""))
			stop := f.startProcess(command)
			f.requireCode(mount.Unmount(f.Context(), nil), apierror.Busy)
			f.requireCode(f.replace(mount, base, nil), apierror.Busy)
			require.NoError(f, f.mount(base).Unmount(f.Context(), nil), "another mount of the same base is unused")
			require.NoError(f, stop())
			require.NoError(f, mount.Unmount(f.Context(), nil))
		}
	})
}

// checkBusyWhileLayer runs script in a mount namespace. It must mount an overlay at $OTHER that shows the mount's d/base as base.
func checkBusyWhileLayer(f *fixture, script string) {
	base := f.createBase("mkdir d; echo 1 > d/base")
	mount := f.mount(base)
	command := exec.Command("unshare", "--mount", "sh", "-ec", script+"; cd /; echo; cat; cat $OTHER/base; umount $OTHER")
	command.Env = append(os.Environ(), "TARGET="+mount.Target, "OTHER="+f.createSource(""), "EMPTY="+f.createSource(""))
	stop := f.startProcess(command)
	f.requireCode(mount.Unmount(f.Context(), nil), apierror.Busy)
	f.requireCode(f.replace(mount, base, nil), apierror.Busy)
	require.NoError(f, f.mount(base).Unmount(f.Context(), nil), "another mount of the same base is unused")
	require.NoError(f, stop())
	require.NoError(f, mount.Unmount(f.Context(), nil))
}

func TestLayerOfAnotherOverlayIsBusy(t *testing.T) {
	requireMountNamespaces(t)
	forEachVariant(t, []string{variantOverlay, variantCopy}, func(f *fixture) {
		checkBusyWhileLayer(f, "mount -t overlay -o lowerdir=$EMPTY:$TARGET/d overlay $OTHER")
	})
}

func TestCopyIsBusyAsALayerWithAnIndirectPath(t *testing.T) {
	requireMountNamespaces(t)
	f := newFixture(t, variantCopy)
	checkBusyWhileLayer(f, "cd $OTHER; mount -t overlay -o lowerdir=$EMPTY:../runs/${TARGET##*/}/d overlay $OTHER")
	checkBusyWhileLayer(f, "ln -s $TARGET $OTHER.link; mount -t overlay -o lowerdir=$EMPTY:$OTHER.link/d overlay $OTHER")
}

// Neither a path nor a copy of the mount shows this use.
func TestOverlayIsBusyAsALayerWithARelativePath(t *testing.T) {
	requireMountNamespaces(t)
	checkBusyWhileLayer(newFixture(t, variantOverlay), "cd $TARGET; mount -t overlay -o lowerdir=$EMPTY:d overlay $OTHER; cd /; umount $TARGET")
}

func TestUserOfAnEqualNameDoesNotKeepMountBusy(t *testing.T) {
	forEachVariant(t, []string{variantOverlay, variantCopy}, func(f *fixture) {
		mount := f.mount(f.createBase("mkdir d"))
		other := f.createSource("mkdir -p " + filepath.Base(mount.Target) + "/d")
		f.startProcess(newScriptCommand(filepath.Join(other, filepath.Base(mount.Target), "d"), "echo; cat"))
		require.NoError(f, mount.Unmount(f.Context(), nil))
	})
}

func TestUserOfAnExternalHardLinkDoesNotKeepCopyBusy(t *testing.T) {
	requireMountNamespaces(t)
	for name, script := range map[string]string{
		"descriptor inherited from another namespace": `ln $OTHER/cached $TARGET/linked; exec unshare --mount sh -c "echo; cat" 3<$OTHER/cached`,
		"link at the same path below the copy":        `mkdir -p $TARGET$OTHER; ln $OTHER/cached $TARGET$OTHER; exec 3<$OTHER/cached; echo; cat`,
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, variantCopy)
			mount := f.mount(f.createBase(""))
			command := newScriptCommand("/", script)
			command.Env = append(os.Environ(), "TARGET="+mount.Target, "OTHER="+f.createSource("echo 1 > cached"))
			f.startProcess(command)
			require.NoError(t, mount.Unmount(t.Context(), nil))
		})
	}
}

const threadVariable = "SNAPSHOT_TEST_THREAD"

// TestThreadInMount is a process of which only one thread, and not the first, has its working directory in $TARGET.
func TestThreadInMount(t *testing.T) {
	if os.Getenv(threadVariable) == "" {
		t.Skip("the test runs only as a child process")
	}
	isDone := make(chan struct{})
	var enterMount func()
	enterMount = func() {
		if runtime.LockOSThread(); unix.Gettid() == os.Getpid() {
			go enterMount()
			<-isDone
			return
		}
		defer close(isDone)
		if unix.Unshare(unix.CLONE_FS) == nil && unix.Chdir(os.Getenv("TARGET")+"/d") == nil {
			fmt.Println()
			_, _ = os.Stdin.Read(make([]byte, 1)) // It returns at the end of the input.
			_ = os.WriteFile("late", nil, 0o644)  // The parent checks the file.
		}
	}
	go enterMount()
	<-isDone
}

func TestAnyThreadKeepsMountBusy(t *testing.T) {
	t.Setenv(threadVariable, "1")
	forEachVariant(t, []string{variantOverlay, variantCopy}, func(f *fixture) {
		checkBusyWhileRunning(f, "/proc/self/exe", "-test.run=^TestThreadInMount$")
		if _, err := exec.LookPath("python3"); err == nil {
			checkBusyWhileRunning(f, "python3", "-c", `import ctypes, os, sys, threading, time
def write_late():
    while os.path.exists(f"/proc/{os.getpid()}/cwd"):
        time.sleep(0.01)
    print(flush=True)
    sys.stdin.read()
    open("late", "w").close()
    os._exit(0)
os.chdir(os.environ["TARGET"] + "/d")
threading.Thread(target=write_late).start()
ctypes.CDLL(None).pthread_exit(None)`)
		}
	})
}

func TestMountWithARenamedParentIsFound(t *testing.T) {
	forEachVariant(t, []string{variantOverlay, variantCopy}, func(f *fixture) {
		mount := f.mount(f.createBase("mkdir d"))
		stop := f.startProcess(newScriptCommand(mount.Target, "echo; cat; touch late"))
		require.NoError(f, os.Rename(f.getPath("runs"), f.getPath("moved")))
		f.requireCode(mount.Unmount(f.Context(), nil), apierror.Busy)
		require.NoError(f, stop())
		require.NoError(f, mount.Unmount(f.Context(), nil))
		require.Empty(f, f.runScript(f.getPath("moved"), "ls -A"))
	})
}

func TestDetachedOverlayIsBusyWhileItHasAUser(t *testing.T) {
	f := newFixture(t, variantOverlay)
	mount := f.mount(f.createBase(""))
	stop := f.startProcess(newScriptCommand(mount.Target, "echo; cat"))
	require.NoError(t, unix.Unmount(mount.Target, unix.MNT_DETACH))
	f.requireCode(mount.Unmount(t.Context(), nil), apierror.Busy)
	require.NoError(t, stop())
	require.NoError(t, mount.Unmount(t.Context(), nil))
}

func TestMovedOverlayIsNotMountedTwice(t *testing.T) {
	f := newFixture(t, variantOverlay)
	mount := f.mount(f.createBase(""))
	f.stop()
	require.NoError(t, os.Rename(f.getPath("runs"), f.getPath("moved")))
	f.requireRecoveryFailure(mount.Spec, "another program has moved")
}

// Two overlays on one upper directory would each miss the other's files.
func TestDetachedOverlayWithAUserIsNotMountedTwice(t *testing.T) {
	forEachVariant(t, overlayVariants, func(f *fixture) {
		mount := f.mount(f.createBase("mkdir -p d/e"))
		stop := f.startProcess(newScriptCommand(mount.Target+"/d/e", "echo; cat; touch late"))
		f.stop()
		require.NoError(f, unix.Unmount(mount.Target, unix.MNT_DETACH))
		f.requireRecoveryFailure(mount.Spec, "is still inside")
		require.NoError(f, stop())
		f.open()
		f.requireChanges(f.recover(mount.Spec), "+d/e/late")
	})
}

func TestPathOfAHiddenCopyCannotBeCreated(t *testing.T) {
	f := newFixture(t, variantCopy)
	base := f.createBase("mkdir logs")
	mount := f.mount(base)
	createPath := func(*snapshot.Capture) error {
		_ = os.MkdirAll(mount.Target+"/logs", 0o755) // It fails while the copy is hidden.
		return nil
	}
	require.NoError(t, f.replace(mount, base, createPath))
	require.Equal(t, filepath.Base(mount.Target)+"\n", f.runScript(f.getPath("runs"), "ls -A -I '.snapws-mount-*'"))
}
