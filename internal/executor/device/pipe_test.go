package device

import (
	"bytes"
	"errors"
	"os"
	"runtime"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// denyVmsplice makes vmsplice fail with EPERM on the calling thread, for the rest of its life.
func denyVmsplice() error {
	filter := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS},
		{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: unix.SYS_VMSPLICE, Jt: 1},
		{Code: unix.BPF_RET, K: unix.SECCOMP_RET_ALLOW},
		{Code: unix.BPF_RET, K: unix.SECCOMP_RET_ERRNO | uint32(unix.EPERM)},
	}
	if err := unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0); err != nil {
		return os.NewSyscallError("prctl", err)
	}
	program := unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}
	if _, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, 0, uintptr(unsafe.Pointer(&program))); errno != 0 {
		return os.NewSyscallError("seccomp", errno)
	}
	return nil
}

func TestLargestReplyIsSentIfSeccompDeniesVmsplice(t *testing.T) {
	pipe, err := newMessagePipe()
	require.NoError(t, err)
	defer pipe.close()
	connection, err := os.Create(t.TempDir() + "/connection")
	require.NoError(t, err)
	defer connection.Close()
	expected := bytes.Repeat([]byte("0123456789abcdef"), (replyHeaderBytes+maxReadBytes)/16)
	results := make(chan error)
	go func() {
		runtime.LockOSThread() // It is never unlocked, so no other goroutine runs under the filter.
		results <- errors.Join(denyVmsplice(), pipe.sendReply(int(connection.Fd()), expected))
	}()
	require.NoError(t, <-results)
	actual, err := os.ReadFile(connection.Name())
	require.NoError(t, err)
	require.True(t, bytes.Equal(expected, actual))
}
