package usage

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"sync/atomic"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"
)

// The readers of another process's files skip what they cannot read: it can exit at any time, or belong to another user.
// A lack of descriptors or memory says nothing about that process, so it fails each scan that is running.

var lastResourceError atomic.Pointer[error]

// IsResourceError reports whether a system call failed for lack of descriptors or memory.
func IsResourceError(err error) bool {
	return errors.Is(err, unix.EMFILE) || errors.Is(err, unix.ENFILE) || errors.Is(err, unix.ENOMEM)
}

func recordReadError(err error) {
	if IsResourceError(err) {
		lastResourceError.Store(&err)
	}
}

// runCompleteScan returns the error of scan, or else that of a read during it for which IsResourceError holds.
func runCompleteScan(scan func() error) error {
	previous := lastResourceError.Load()
	err := scan()
	if current := lastResourceError.Load(); err == nil && current != previous {
		return fmt.Errorf("cannot tell which processes use the mount: %w", *current)
	}
	return err
}

func readProcFile(path string) ([]byte, error) {
	content, err := os.ReadFile(path)
	recordReadError(err)
	return content, err
}

type device struct{ major, minor int }

type namespace struct {
	processes []*process
	// isPartial says that the tables are those of a process in a chroot, and lack the mounts outside it.
	isPartial      bool
	mounts         map[int]*mountinfo.Info
	mountsByDevice map[device][]*mountinfo.Info
}

// A process is a thread that stands for all with the same descriptor table and directories.
type process struct {
	pid    string
	isSelf bool
	// references is nil until hasReference has read it.
	references []*reference
}

// listProcessIDs starts with this process.
func listProcessIDs() []string {
	ownPID := strconv.Itoa(os.Getpid())
	return append([]string{ownPID}, slices.DeleteFunc(listNames("/proc"), func(name string) bool { return name[0] > '9' || name == ownPID })...)
}

// listNamespaces returns the mount namespaces of the visible processes, starting with this process's.
func listNamespaces() ([]*namespace, error) {
	var namespaces []*namespace
	byName := map[string]*namespace{}
	for index, pid := range listProcessIDs() {
		threadIDs := []string{pid}
		if index > 0 {
			threadIDs = listDistinctThreads(pid)
		}
		for _, threadID := range threadIDs {
			name, err := os.Readlink("/proc/" + threadID + "/ns/mnt")
			if err == nil && byName[name] == nil {
				var n *namespace
				if n, err = readNamespace(threadID); err == nil {
					byName[name], namespaces = n, append(namespaces, n)
				}
			}
			if err == nil {
				byName[name].processes = append(byName[name].processes, &process{pid: threadID, isSelf: index == 0})
			} else if index == 0 {
				return nil, err
			}
		}
	}
	return namespaces, nil
}

func readNamespace(pid string) (*namespace, error) {
	table, err := readProcFile("/proc/" + pid + "/mountinfo")
	if err != nil {
		return nil, err
	}
	mounts, err := mountinfo.GetMountsFromReader(bytes.NewReader(table), nil)
	root, _ := os.Readlink("/proc/" + pid + "/root")
	n := &namespace{isPartial: root != "/", mounts: map[int]*mountinfo.Info{}, mountsByDevice: map[device][]*mountinfo.Info{}}
	for _, mount := range mounts {
		key := device{mount.Major, mount.Minor}
		n.mounts[mount.ID], n.mountsByDevice[key] = mount, append(n.mountsByDevice[key], mount)
	}
	return n, err
}

func listNames(path string) []string {
	directory, err := os.Open(path)
	if err != nil {
		recordReadError(err)
		return nil
	}
	defer directory.Close()
	names, err := directory.Readdirnames(0)
	recordReadError(err)
	return names
}

func (p *process) String() string {
	name, _ := os.ReadFile("/proc/" + p.pid + "/comm")
	return fmt.Sprintf("process %s (%q)", p.pid, bytes.TrimSpace(name))
}
