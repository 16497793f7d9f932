package usage

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// A reference is a thread's working directory, root directory, open file or writable mapping.
type reference struct {
	// link is in /proc, and is empty for a mapping.
	link string
	// path is as the thread's own mount namespace has it, so it can only suggest which file is meant.
	path string
	// inode is known for a mapping, and for a link once getInode has been called.
	inode   inode
	isKnown bool
}

func (r *reference) getInode() inode {
	if !r.isKnown {
		r.inode, _ = statInode(unix.AT_FDCWD, r.link) // A link that has vanished refers to nothing.
		r.isKnown = true
	}
	return r.inode
}

// These kinds of kcmp(2) compare the descriptor table, and the directories with the mount namespace.
const compareFiles, compareDirectories = 2, 3

// listDistinctThreads returns a live thread of a process for each of its descriptor tables and working directories.
func listDistinctThreads(pid string) (threadIDs []string) {
	var firstID uintptr
	for _, name := range listNames("/proc/" + pid + "/task") {
		threadID, _ := strconv.Atoi(name) // The directory has only numbers.
		isShared := func(kind uintptr) bool {
			order, _, errno := unix.Syscall6(unix.SYS_KCMP, firstID, uintptr(threadID), kind, 0, 0, 0)
			return errno == 0 && order == 0
		}
		if firstID == 0 {
			// An exited main thread has no directory, and a process that this one may not examine shows none.
			if _, err := os.Readlink("/proc/" + name + "/cwd"); os.IsPermission(err) && name != pid {
				return nil
			} else if err != nil {
				continue
			}
			firstID = uintptr(threadID)
		} else if isShared(compareFiles) && isShared(compareDirectories) {
			continue
		}
		threadIDs = append(threadIDs, name)
	}
	return threadIDs
}

func (p *process) hasReference(isSelected func(*reference) bool) bool {
	if p.references == nil {
		p.references = listWritableMappings(p.pid)
		for _, link := range listLinks("/proc/" + p.pid + "/") {
			if path, _ := os.Readlink(link); strings.HasPrefix(path, "/") {
				p.references = append(p.references, &reference{link: link, path: path})
			}
		}
	}
	return slices.ContainsFunc(p.references, isSelected)
}

// listLinks returns the links of the thread whose directory in /proc is prefix.
func listLinks(prefix string) []string {
	links := []string{prefix + "cwd", prefix + "root"}
	for _, descriptor := range listNames(prefix + "fd") {
		links = append(links, prefix+"fd/"+descriptor)
	}
	return links
}

// listWritableMappings never returns nil.
func listWritableMappings(threadID string) []*reference {
	references := []*reference{}
	mappings, _ := readProcFile("/proc/" + threadID + "/maps")
	for line := range bytes.Lines(mappings) {
		start := bytes.IndexByte(line, '/')
		if start < 0 || !bytes.Contains(line[:start], []byte("w-s ")) && !bytes.Contains(line[:start], []byte("wxs ")) {
			continue
		}
		fields := strings.Fields(string(line[:start]))
		if len(fields) < 5 {
			continue
		}
		majorText, minorText, _ := strings.Cut(fields[3], ":")
		major, _ := strconv.ParseInt(majorText, 16, 32) // The kernel writes valid numbers.
		minor, _ := strconv.ParseInt(minorText, 16, 32)
		number, _ := strconv.ParseUint(fields[4], 10, 64)
		path := strings.ReplaceAll(string(line[start:len(line)-1]), `\012`, "\n")
		references = append(references, &reference{path: path, inode: inode{device{int(major), int(minor)}, number}, isKnown: true})
	}
	return references
}

// ListMappedNames returns the last name of each file that a visible process has mapped for writing, with its inode numbers.
func ListMappedNames() (map[string][]uint64, error) {
	names := map[string][]uint64{}
	return names, runCompleteScan(func() error {
		for _, pid := range listProcessIDs() {
			if threadIDs := listDistinctThreads(pid); len(threadIDs) > 0 { // All threads have the same mappings.
				for _, mapping := range listWritableMappings(threadIDs[0]) {
					name := filepath.Base(mapping.path)
					names[name] = append(names[name], mapping.inode.number)
				}
			}
		}
		return nil
	})
}

// isBelowDirectory reports whether r is the directory that has name in parent, or lies below it, wherever r's namespace shows parent.
func (r *reference) isBelowDirectory(parent int, name string) bool {
	names := strings.Split(r.path, "/")
	for index := range names {
		if names[index] == name && r.isFileAt(parent, strings.Join(names[index:], "/")) {
			return true
		}
	}
	return false
}

// isFileAt reports whether r is the file at relativePath below parent.
func (r *reference) isFileAt(parent int, relativePath string) bool {
	how := unix.OpenHow{Flags: unix.O_PATH | unix.O_NOFOLLOW | unix.O_CLOEXEC, Resolve: unix.RESOLVE_BENEATH | unix.RESOLVE_NO_SYMLINKS}
	descriptor, err := unix.Openat2(parent, relativePath, &how)
	if err != nil {
		recordReadError(err)
		return false
	}
	own, err := statInode(descriptor, "")
	unix.Close(descriptor)
	// On Btrfs a mapping has the device number of the file system, and stat(2) that of the subvolume.
	return err == nil && own.number == r.getInode().number && (r.link == "" || own.device == r.inode.device)
}

// isInDetachedBindMount reports whether r is within name in parent, through a mount that is in none of namespaces.
// r.path starts at that mount's root. If that is a subdirectory, only the result of listInodeNumbers, which are those on target, identifies r.
func (r *reference) isInDetachedBindMount(namespaces []*namespace, parent int, name string, target device, listInodeNumbers func() map[uint64]bool) bool {
	isAtPath := r.isFileAt(parent, name+r.path)
	if r.link == "" || !isAtPath && r.getInode().device != target { // A mapping has no r.link to give its mount.
		return isAtPath
	}
	// In a listed mount, r.path is complete. An inherited descriptor belongs to a mount of the namespace in which it was opened.
	var stat unix.Statx_t
	if err := unix.Statx(unix.AT_FDCWD, r.link, unix.AT_STATX_DONT_SYNC, unix.STATX_MNT_ID, &stat); err != nil {
		return isAtPath
	}
	isListed := slices.ContainsFunc(namespaces, func(n *namespace) bool { return n.mounts[int(stat.Mnt_id)] != nil })
	return !isListed && (isAtPath || listInodeNumbers()[r.inode.number])
}

// addInodeNumbers adds the number of name in parent to numbers, and those of its descendants on that file system, as far as this process may list them.
func addInodeNumbers(numbers map[uint64]bool, parent int, name string, target device) {
	var stat unix.Statx_t
	err := unix.Statx(parent, name, unix.AT_SYMLINK_NOFOLLOW|unix.AT_STATX_DONT_SYNC, unix.STATX_INO|unix.STATX_TYPE, &stat)
	if err != nil || target != (device{int(stat.Dev_major), int(stat.Dev_minor)}) {
		return
	}
	if numbers[stat.Ino] = true; stat.Mode&unix.S_IFMT != unix.S_IFDIR {
		return
	}
	descriptor, err := unix.Openat(parent, name, unix.O_DIRECTORY|unix.O_NOFOLLOW|unix.O_CLOEXEC, 0)
	if err != nil {
		recordReadError(err)
		return
	}
	directory := os.NewFile(uintptr(descriptor), name)
	defer directory.Close()
	children, _ := directory.Readdirnames(0) // Those before an error count.
	for _, child := range children {
		addInodeNumbers(numbers, descriptor, child, target)
	}
}
