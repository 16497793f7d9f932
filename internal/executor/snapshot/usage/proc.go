package usage

import (
	"bytes"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"

	"github.com/moby/sys/mountinfo"
)

// The readers of another process's files ignore errors: it can exit at any time, or belong to another user.

type device struct{ major, minor int }

type namespace struct {
	processes      []*process
	mounts         map[int]*mountinfo.Info
	mountsByDevice map[device][]*mountinfo.Info
}

type process struct {
	pid string
	// paths is nil until isUsing has read it.
	paths []string
}

// listNamespaces returns the mount namespaces of the visible processes, starting with this process's.
func listNamespaces() ([]*namespace, error) {
	var namespaces []*namespace
	byName := map[string]*namespace{}
	ownPID := strconv.Itoa(os.Getpid())
	for index, pid := range append([]string{ownPID}, listNames("/proc")...) {
		if pid[0] > '9' || index > 0 && pid == ownPID {
			continue
		}
		name, err := os.Readlink("/proc/" + pid + "/ns/mnt")
		if err == nil && byName[name] == nil {
			var n *namespace
			if n, err = readNamespace(pid); err == nil {
				byName[name], namespaces = n, append(namespaces, n)
			}
		}
		if err == nil {
			byName[name].processes = append(byName[name].processes, &process{pid: pid})
		} else if index == 0 {
			return nil, err
		}
	}
	return namespaces, nil
}

func readNamespace(pid string) (*namespace, error) {
	table, err := os.ReadFile("/proc/" + pid + "/mountinfo")
	if err != nil {
		return nil, err
	}
	mounts, err := mountinfo.GetMountsFromReader(bytes.NewReader(table), nil)
	n := &namespace{mounts: map[int]*mountinfo.Info{}, mountsByDevice: map[device][]*mountinfo.Info{}}
	for _, mount := range mounts {
		key := device{mount.Major, mount.Minor}
		n.mounts[mount.ID], n.mountsByDevice[key] = mount, append(n.mountsByDevice[key], mount)
	}
	return n, err
}

func listNames(path string) []string {
	directory, err := os.Open(path)
	if err != nil {
		return nil
	}
	defer directory.Close()
	names, _ := directory.Readdirnames(0)
	return names
}

// isUsing reports whether the process has its working directory, its root, an open file or a writable mapping in directory.
func (p *process) isUsing(directory string) bool {
	if p.paths == nil {
		p.readPaths()
	}
	isSelf := p.pid == strconv.Itoa(os.Getpid()) // The backend itself holds the directory open.
	return slices.ContainsFunc(p.paths, func(path string) bool { return isWithin(path, directory) && (!isSelf || path != directory) })
}

func (p *process) readPaths() {
	p.paths = []string{}
	prefix := "/proc/" + p.pid + "/"
	mappings, _ := os.ReadFile(prefix + "maps")
	if len(mappings) == 0 {
		return // It is a kernel thread, or has exited.
	}
	for line := range bytes.Lines(mappings) {
		if start := bytes.IndexByte(line, '/'); start >= 0 && bytes.Contains(line[:start], []byte(" rw-s ")) {
			p.paths = append(p.paths, strings.ReplaceAll(string(line[start:len(line)-1]), `\012`, "\n"))
		}
	}
	links := []string{"cwd", "root"}
	for _, descriptor := range listNames(prefix + "fd") {
		links = append(links, "fd/"+descriptor)
	}
	for _, link := range links {
		if path, _ := os.Readlink(prefix + link); strings.HasPrefix(path, "/") {
			p.paths = append(p.paths, path)
		}
	}
}

func (p *process) String() string {
	name, _ := os.ReadFile("/proc/" + p.pid + "/comm")
	return fmt.Sprintf("process %s (%q)", p.pid, bytes.TrimSpace(name))
}
