package snapshot

import (
	"encoding/binary"
	"errors"
	"io/fs"
	"os"
	"os/exec"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/internal/apierror"
)

// An executor without root must save its own files whose mode denies reading, and a temporary chmod would race with the run's.
// The opener is a child process in a user namespace, where CAP_DAC_READ_SEARCH applies to exactly those files. It opens them and passes the descriptors back.
//
// A request is the flags, the RESOLVE_* flags and the path, with the directory's descriptor. A response is an errno, with a descriptor if that is 0.

// openerName is the first argument of the opener, whose standard input is its socket.
const openerName = "snapws-opener"

// opener is started by the first request, and exits with this process.
var opener struct {
	mutex  sync.Mutex
	socket *os.File
}

// RunOpenerChild does not return if this process is the opener.
func RunOpenerChild() {
	if os.Args[0] != openerName {
		return
	}
	for {
		request, directory, err := receiveMessage(unix.Stdin)
		if err != nil {
			os.Exit(0)
		}
		flags, resolve := binary.NativeEndian.Uint64(request), binary.NativeEndian.Uint64(request[8:])
		descriptor, err := openAt(directory, string(request[16:]), int(flags), resolve)
		unix.Close(directory) // It would keep its mount busy.
		errno, _ := errors.AsType[unix.Errno](err)
		_ = sendMessage(unix.Stdin, binary.NativeEndian.AppendUint64(nil, uint64(errno)), descriptor) // The next receive fails too.
		unix.Close(descriptor)
	}
}

// openDenied is openAt for reading, regardless of the modes of the files that have this process's user and group.
func openDenied(directory int, path string, flags int, resolve uint64) (descriptor int, err error) {
	request := binary.NativeEndian.AppendUint64(binary.NativeEndian.AppendUint64(nil, uint64(flags)), resolve)
	opener.mutex.Lock()
	defer opener.mutex.Unlock()
	if opener.socket == nil {
		if opener.socket, err = startOpener(); err != nil {
			return -1, deniedError{"it cannot create a user namespace: " + err.Error()}
		}
	}
	var response []byte
	if err = sendMessage(int(opener.socket.Fd()), append(request, path...), directory); err == nil {
		response, descriptor, err = receiveMessage(int(opener.socket.Fd()))
	}
	if err != nil {
		opener.socket.Close()
		opener.socket = nil
		return -1, apierror.New(apierror.Unavailable, "the process that opens %q for the executor has failed: %v", path, err.Error())
	}
	switch errno := unix.Errno(binary.NativeEndian.Uint64(response)); errno {
	case 0:
		return descriptor, nil
	case unix.EACCES:
		return -1, deniedError{"the file has another owner or group, or user namespaces grant no capabilities here"}
	default:
		return -1, errno
	}
}

// A deniedError says why the opener could not open a file. It names no path.
type deniedError struct{ cause string }

func (e deniedError) Unwrap() error { return fs.ErrPermission }

func (e deniedError) Error() string {
	return "its mode or its directory's denies reading, which an executor without root cannot override because " + e.cause + "; use chmod -R u+rX"
}

func startOpener() (*os.File, error) {
	sockets, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_SEQPACKET|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	parentSocket, childSocket := os.NewFile(uintptr(sockets[0]), openerName), os.NewFile(uintptr(sockets[1]), openerName)
	defer childSocket.Close()
	child := &exec.Cmd{Path: "/proc/self/exe", Args: []string{openerName}, Dir: "/", Stdin: childSocket, SysProcAttr: &syscall.SysProcAttr{
		Cloneflags: unix.CLONE_NEWUSER, AmbientCaps: []uintptr{unix.CAP_DAC_READ_SEARCH}, Setpgid: true,
		UidMappings: []syscall.SysProcIDMap{{ContainerID: os.Geteuid(), HostID: os.Geteuid(), Size: 1}},
		GidMappings: []syscall.SysProcIDMap{{ContainerID: os.Getegid(), HostID: os.Getegid(), Size: 1}},
	}}
	if err := child.Start(); err != nil {
		return nil, errors.Join(err, parentSocket.Close())
	}
	go child.Wait() //nolint:errcheck // The next request notices its exit.
	return parentSocket, nil
}

// sendMessage also sends descriptor, unless it is negative.
func sendMessage(socket int, data []byte, descriptor int) error {
	var rights []byte
	if descriptor >= 0 {
		rights = unix.UnixRights(descriptor)
	}
	for {
		if err := unix.Sendmsg(socket, data, rights, nil, unix.MSG_NOSIGNAL); !errors.Is(err, unix.EINTR) {
			return err
		}
	}
}

// receiveMessage returns -1 for a message without a descriptor.
func receiveMessage(socket int) (data []byte, descriptor int, _ error) {
	data, control := make([]byte, 2*unix.PathMax), make([]byte, unix.CmsgSpace(4))
	for {
		length, controlLength, flags, _, err := unix.Recvmsg(socket, data, control, unix.MSG_CMSG_CLOEXEC)
		switch {
		case errors.Is(err, unix.EINTR):
		case err != nil:
			return nil, -1, err
		case length == 0:
			return nil, -1, unix.EPIPE
		case flags&unix.MSG_CTRUNC != 0:
			return nil, -1, unix.EMFILE
		case controlLength == 0:
			return data[:length], -1, nil
		default:
			return data[:length], int(binary.NativeEndian.Uint32(control[unix.CmsgLen(0):])), nil
		}
	}
}
