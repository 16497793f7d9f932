// Package usage finds, through /proc, the processes and sandboxes that use a directory.
//
// A bind mount counts as a use. A copy of a mount that a namespace merely inherited
// counts only while a process is inside it: every new namespace inherits all
// mounts, so otherwise unrelated sandboxes would keep each other's mounts busy.
package usage

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/internal/apierror"
)

// location names a directory independently of where its file system is mounted.
type location struct {
	major, minor int
	path         string
}

func locate(mount *mountinfo.Info, path string) location {
	return location{mount.Major, mount.Minor, filepath.Join(mount.Root, strings.TrimPrefix(path, mount.Mountpoint))}
}

func isWithin(path, directory string) bool {
	return path == directory || strings.HasPrefix(path, strings.TrimSuffix(directory, "/")+"/")
}

func findMount(mounts []*mountinfo.Info, mountID int) *mountinfo.Info {
	if index := slices.IndexFunc(mounts, func(mount *mountinfo.Info) bool { return mount.ID == mountID }); index >= 0 {
		return mounts[index]
	}
	return &mountinfo.Info{}
}

// Check returns busy if the directory, which is open as descriptor and is at path, is in use.
// For the root of a mount it skips the processes of this namespace, which umount(2) detects faster.
func Check(descriptor int, path string) error {
	var stat unix.Statx_t
	if err := unix.Statx(descriptor, "", unix.AT_EMPTY_PATH, unix.STATX_MNT_ID, &stat); err != nil {
		return os.NewSyscallError("statx", err)
	}
	ownMounts, err := mountinfo.GetMounts(nil)
	if err != nil {
		return err
	}
	namespaces, ownNamespace, err := listNamespaces()
	if err != nil {
		return err
	}
	mount := findMount(ownMounts, int(stat.Mnt_id))
	c := checker{path: path, directory: locate(mount, path)}
	isMountRoot := mount.Mountpoint == path
	if isMountRoot {
		c.mountPoint = locate(findMount(ownMounts, mount.Parent), path)
	}
	for namespace, pids := range namespaces {
		mounts := ownMounts
		if namespace != ownNamespace {
			mounts = readMounts(pids, mount)
		}
		if err := c.checkBindMounts(mounts, pids[0]); err != nil {
			return err
		}
		if len(mounts) == 0 || isMountRoot && namespace == ownNamespace {
			continue
		}
		for _, pid := range pids {
			if c.isUsedBy(pid) {
				return apierror.New(apierror.Busy, "%q is in use by %s", path, describeProcess(pid))
			}
		}
	}
	return nil
}

// listNamespaces groups the processes that this one may inspect by mount namespace.
func listNamespaces() (namespaces map[string][]string, ownNamespace string, err error) {
	if ownNamespace, err = os.Readlink("/proc/thread-self/ns/mnt"); err != nil {
		return nil, "", err
	}
	namespaces = map[string][]string{}
	for _, pid := range listNames("/proc") {
		if pid[0] > '9' {
			continue
		}
		if namespace, err := os.Readlink("/proc/" + pid + "/ns/mnt"); err == nil {
			namespaces[namespace] = append(namespaces[namespace], pid)
		}
	}
	return namespaces, ownNamespace, nil
}

// listNames ignores errors, as all readers of /proc here do: a process can exit at any time.
func listNames(path string) []string {
	directory, err := os.Open(path)
	if err != nil {
		return nil
	}
	defer directory.Close()
	names, _ := directory.Readdirnames(0)
	return names
}

// readMounts returns the mounts of the namespace of pids, or nil if none has the file system of mount.
func readMounts(pids []string, mount *mountinfo.Info) []*mountinfo.Info {
	for _, pid := range pids {
		table, err := os.ReadFile("/proc/" + pid + "/mountinfo")
		if err != nil {
			continue
		}
		if !bytes.Contains(table, fmt.Appendf(nil, " %d:%d ", mount.Major, mount.Minor)) {
			return nil
		}
		mounts, _ := mountinfo.GetMountsFromReader(bytes.NewReader(table), nil)
		return mounts
	}
	return nil
}

type checker struct {
	path      string
	directory location
	// mountPoint is the directory that path covers, if path is the root of a mount.
	mountPoint location
}

func (c checker) checkBindMounts(mounts []*mountinfo.Info, pid string) error {
	for _, mount := range mounts {
		isInside := mount.Major == c.directory.major && mount.Minor == c.directory.minor && isWithin(mount.Root, c.directory.path)
		if isInside && strings.HasPrefix(mount.Options, "rw") && locate(findMount(mounts, mount.Parent), mount.Mountpoint) != c.mountPoint {
			return apierror.New(apierror.Busy, "%q is in use: it is bind-mounted at %q in the mount namespace of %s", c.path, mount.Mountpoint, describeProcess(pid))
		}
	}
	return nil
}

// isUsedBy reports whether a process has its working directory, its root, an open file or a writable mapping inside.
func (c checker) isUsedBy(pid string) bool {
	links := []string{"cwd", "root"}
	for _, descriptor := range listNames("/proc/" + pid + "/fd") {
		links = append(links, "fd/"+descriptor)
	}
	isSelf := pid == strconv.Itoa(os.Getpid())
	for _, link := range links {
		// The backend itself holds the directory open.
		if target, _ := os.Readlink("/proc/" + pid + "/" + link); isWithin(target, c.path) && (!isSelf || target != c.path) {
			return true
		}
	}
	mappings, _ := os.ReadFile("/proc/" + pid + "/maps")
	prefix := []byte(" " + strings.ReplaceAll(c.path, "\n", `\012`) + "/")
	for line := range bytes.Lines(mappings) {
		if bytes.Contains(line, prefix) && bytes.Contains(line, []byte(" rw-s ")) {
			return true
		}
	}
	return false
}

func describeProcess(pid string) string {
	name, _ := os.ReadFile("/proc/" + pid + "/comm")
	return fmt.Sprintf("process %s (%q)", pid, bytes.TrimSpace(name))
}
