package backends

import (
	"context"
	"errors"
	"os"
	"runtime"
	"sync/atomic"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/executor/snapshot"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/proto/pb"
	"github.com/quillfern/snapws/test/testcluster"
)

var (
	// openingCalls return a descriptor.
	openingCalls = []uint32{unix.SYS_OPENAT, unix.SYS_OPENAT2, unix.SYS_OPEN_TREE, unix.SYS_FSOPEN, unix.SYS_FSMOUNT, unix.SYS_FSPICK}
	// changingCalls change a mount or a file.
	changingCalls = []uint32{
		unix.SYS_MOVE_MOUNT, unix.SYS_UMOUNT2, unix.SYS_MOUNT_SETATTR, unix.SYS_FSCONFIG, unix.SYS_MKDIRAT, unix.SYS_SYMLINKAT,
		unix.SYS_RENAMEAT, unix.SYS_RENAMEAT2, unix.SYS_UNLINKAT, unix.SYS_UTIMENSAT, unix.SYS_FSETXATTR, unix.SYS_FCHOWN, unix.SYS_FSYNC,
	}
)

// seccompNotification and seccompResponse are struct seccomp_notif and struct seccomp_notif_resp.
type seccompNotification struct {
	id     uint64
	_      [2]uint32
	number int32
	_      [60]byte
}

type seccompResponse struct {
	id          uint64
	_           int64
	errno, flag int32
}

// installListener makes each of this thread's calls of numbers wait for a response on the returned descriptor.
func installListener(numbers []uint32) (int, error) {
	filter := []unix.SockFilter{{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS}}
	for index, number := range numbers {
		filter = append(filter, unix.SockFilter{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: number, Jt: uint8(len(numbers) - index)})
	}
	filter = append(filter, unix.SockFilter{Code: unix.BPF_RET, K: unix.SECCOMP_RET_ALLOW}, unix.SockFilter{Code: unix.BPF_RET, K: unix.SECCOMP_RET_USER_NOTIF})
	program := unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}
	const flags = unix.SECCOMP_FILTER_FLAG_NEW_LISTENER | unix.SECCOMP_FILTER_FLAG_WAIT_KILLABLE_RECV
	listener, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, flags, uintptr(unsafe.Pointer(&program)))
	if errno != 0 {
		return -1, os.NewSyscallError("seccomp", errno)
	}
	return int(listener), nil
}

// everyCall is a callIndex of runWithFailedCall.
const everyCall = -1

// runWithFailedCall runs operation on a thread of its own, whose call of numbers at callIndex fails with errno.
// failedCall is the number of that system call, or -1 if the thread made too few.
func (f *fixture) runWithFailedCall(numbers []uint32, callIndex int, errno unix.Errno, operation func() error) (failedCall int32, err error) {
	var failedNumber atomic.Int32
	failedNumber.Store(-1)
	respond := func(listener int) {
		defer unix.Close(listener)
		for index := 0; ; {
			events := []unix.PollFd{{Fd: int32(listener), Events: unix.POLLIN}}
			if _, err := unix.Poll(events, -1); err == nil && events[0].Revents&unix.POLLIN == 0 {
				return // The thread has exited.
			}
			var call seccompNotification
			if _, _, errno := unix.Syscall(unix.SYS_IOCTL, uintptr(listener), unix.SECCOMP_IOCTL_NOTIF_RECV, uintptr(unsafe.Pointer(&call))); errno != 0 {
				continue // A signal has interrupted the call, which restarts.
			}
			response := seccompResponse{id: call.id, flag: unix.SECCOMP_USER_NOTIF_FLAG_CONTINUE}
			if index++; index-1 == callIndex || callIndex == everyCall {
				response = seccompResponse{id: call.id, errno: -int32(errno)}
				failedNumber.Store(call.number)
			}
			_, _, _ = unix.Syscall(unix.SYS_IOCTL, uintptr(listener), unix.SECCOMP_IOCTL_NOTIF_SEND, uintptr(unsafe.Pointer(&response)))
		}
	}
	var setupErr error
	err = runOnExitingThread(func() error {
		var listener int
		if listener, setupErr = installListener(numbers); setupErr != nil {
			return setupErr
		}
		go respond(listener)
		return operation()
	})
	require.NoError(f, setupErr)
	return failedNumber.Load(), err
}

// runOnExitingThread avoids the main thread, which cannot exit.
func runOnExitingThread(function func() error) error {
	result := make(chan error)
	go func() {
		if runtime.LockOSThread(); unix.Gettid() == os.Getpid() {
			defer runtime.UnlockOSThread()
			result <- runOnExitingThread(function)
		} else {
			result <- function()
		}
	}()
	return <-result
}

// forEachFailedCall calls test with a function that fails one more of an operation's system calls each time, until it has failed each with each errno.
func forEachFailedCall(t *testing.T, test func(f *fixture, base *testBase, run func(operation func() error) error)) {
	testcluster.RequirePrivilege(t)
	forEachVariant(t, []string{variantOverlay, variantLoop, variantCopy}, func(f *fixture) {
		base := f.createBase("mkdir d; echo base >d/file")
		require.NoError(f, f.mount(base).Unmount(f.Context(), nil))
		for errno, numbers := range map[unix.Errno][]uint32{
			unix.EMFILE: openingCalls, unix.ENOSPC: changingCalls, unix.EIO: changingCalls, unix.EPERM: changingCalls,
		} {
			failureCount := 0
			for hasFailed := true; hasFailed; failureCount++ {
				test(f, base, func(operation func() error) error {
					failedCall, err := f.runWithFailedCall(numbers, failureCount, errno, func() error { return repeatWhileBusy(operation) })
					if hasFailed = failedCall >= 0; !hasFailed {
						require.NoError(f, err)
					}
					f.Logf("call %d, of system call %d, failed with %s: %v", failureCount, failedCall, unix.ErrnoName(errno), err)
					require.False(f, apierror.HasCode(err, apierror.NotFound), "%v", err)
					return err
				})
			}
			require.Greater(f, failureCount, 1)
		}
	})
}

// requireWorking checks that a mount shows its base and takes a write, that a capture has expectedChanges and that write, and that it can be unmounted.
func (f *fixture) requireWorking(mount testMount, expectedChanges string) {
	f.Helper()
	content, err := os.ReadFile(mount.Target + "/d/file")
	require.NoError(f, errors.Join(err, writeFile(mount.Target+"/written", "1")))
	require.Equal(f, "base\n", string(content))
	capture, err := mount.Capture(f.Context(), snapshot.CaptureOptions{})
	require.NoError(f, err)
	require.Equal(f, expectedChanges+"+written", listChanges(mount.Base, capture))
	capture.Close()
	require.NoError(f, repeatWhileBusy(func() error { return mount.Unmount(f.Context(), nil) }))
	require.Error(f, writeFile(mount.Target+"/d/late", "1"))
}

func TestMountIsAtomicIfASystemCallFails(t *testing.T) {
	forEachFailedCall(t, func(f *fixture, base *testBase, run func(func() error) error) {
		mount := testMount{Spec: f.newSpec(base)}
		if run(func() (err error) { mount.Mount, err = f.backend.Mount(f.Context(), mount.Spec); return err }) == nil {
			f.requireWorking(mount, "")
		}
		require.NoFileExists(f, mount.Target+"/d/file")
	})
}

func TestRebaseIsAtomicIfASystemCallFails(t *testing.T) {
	forEachFailedCall(t, func(f *fixture, base *testBase, run func(func() error) error) {
		old := f.mount(base)
		require.NoError(f, writeFile(old.Target+"/old", "1"))
		next := testMount{Spec: f.newSpec(base)}
		next.Target, next.Replaces, next.Changes = old.Target, old.Mount, []manifest.Entry{{Path: "next", Kind: manifest.Directory, Mode: 0o755}}
		next.CheckReplaced = func(*snapshot.Capture) error { return nil }
		if run(func() (err error) { next.Mount, err = f.backend.Mount(f.Context(), next.Spec); return err }) == nil {
			f.requireWorking(next, "+next ")
		} else {
			f.requireWorking(old, "+old ")
		}
	})
}

func TestUnmountIsAtomicIfASystemCallFails(t *testing.T) {
	forEachFailedCall(t, func(f *fixture, base *testBase, run func(func() error) error) {
		mount := f.mount(base)
		require.NoError(f, writeFile(mount.Target+"/old", "1"))
		if run(func() error { return mount.Unmount(f.Context(), func(*snapshot.Capture) error { return nil }) }) == nil {
			require.NoFileExists(f, mount.Target+"/d/file")
		} else {
			f.requireWorking(mount, "+old ")
		}
	})
}

// allPaths is the Selection of an update that depends on every path.
type allPaths struct{}

func (allPaths) Contains(string) bool   { return true }
func (allPaths) IsAncestor(string) bool { return true }

// The executor fences a mount whose update has started and failed. Any other is unchanged or complete.
func TestLiveRebaseKeepsTheRunsFilesIfASystemCallFails(t *testing.T) {
	forEachFailedCall(t, func(f *fixture, base *testBase, run func(func() error) error) {
		spec := f.newSpec(base)
		spec.IsUpdatable = true
		mount := f.mountSpec(spec)
		f.runScript(mount.Target, "mkdir deleted; touch deleted/file retyped; echo own | tee own merged")
		head := f.createBase("cp -a " + mount.Target + "/d .; mkdir retyped; echo new >retyped/file; echo own >own; printf 'own\\nhead\\n' >merged")
		capture := f.capture(mount)
		isStarted := false
		err := run(func() error {
			updater, err := mount.OpenUpdater()
			if err != nil {
				return err
			}
			defer updater.Close()
			_, err = updater.Stage(f.Context(), snapshot.Update{
				Capture: capture, From: capture.Tree, To: head.tree, Selection: allPaths{}, Base: head, UID: spec.UID, GID: spec.GID,
				ReadChunk: func(ctx context.Context, entry manifest.Entry, index int, buffer []byte) ([]byte, error) {
					return head.ReadChunk(ctx, entry.GetChunk(index), buffer)
				},
				NewJournal: func(map[string]snapshot.DirectoryID) *pb.UpdateJournal {
					return &pb.UpdateJournal{Base: &pb.RebasedBase{}}
				},
			})
			if err == nil {
				isStarted, err = updater.Apply()
			}
			if err != nil {
				return errors.Join(err, updater.Discard(0))
			}
			return updater.Sync()
		})
		capture.Close()
		switch {
		case err == nil:
			require.Equal(f, "own\nown\nhead\nnew\n", f.runScript(mount.Target, "cat own merged retyped/file"))
			f.requireWorking(mount, "+merged +own +retyped +retyped/file ")
		case !isStarted:
			require.Equal(f, "own\nown\n", f.runScript(mount.Target, "cat own merged"))
			f.requireWorking(mount, "+deleted +deleted/file +merged +own +retyped ")
		default:
			require.Contains(f, []string{"own\nown\n", "own\nown\nhead\n"}, f.runScript(mount.Target, "cat own merged"))
			capture := f.capture(mount)
			require.Contains(f, listChanges(base, capture), "+merged +own")
			capture.Close()
			require.NoError(f, repeatWhileBusy(func() error { return mount.Unmount(f.Context(), nil) }))
		}
	})
}

// Btrfs cannot read a directory whose write has failed, and turns read-only only at its next commit.
func TestReadErrorOfAScanIsALostWriteOnlyIfTheSyncFails(t *testing.T) {
	testcluster.RequirePrivilege(t)
	forEachVariant(t, []string{variantOverlay, variantCopy}, func(f *fixture) {
		mount := f.mount(f.createBase("mkdir d; echo base >d/file"))
		require.NoError(f, writeFile(mount.Target+"/own", "1"))
		captureWithFailedCalls := func(numbers ...uint32) error {
			_, err := f.runWithFailedCall(numbers, everyCall, unix.EIO, func() error {
				_, err := mount.Capture(f.Context(), snapshot.CaptureOptions{})
				return err
			})
			return err
		}
		require.ErrorIs(f, captureWithFailedCalls(unix.SYS_GETDENTS64), unix.EIO)
		require.NoError(f, mount.CheckIntegrity())
		f.requireCode(captureWithFailedCalls(unix.SYS_GETDENTS64, unix.SYS_SYNCFS), apierror.BaseDamaged)
		f.requireCode(mount.CheckIntegrity(), apierror.BaseDamaged)
	})
}
