package usage

import (
	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/internal/apierror"
)

// CheckLostMount returns busy if another process has a directory in the file system that had deviceNumber, and whose root was born at rootBirth.
// The caller holds no descriptor of that file system, so another may have its number now.
func CheckLostMount(deviceNumber uint64, rootBirth unix.StatxTimestamp) error {
	target := device{int(unix.Major(deviceNumber)), int(unix.Minor(deviceNumber))}
	return runCheck(func(namespaces []*namespace) error {
		for _, n := range namespaces {
			for _, p := range n.processes {
				if !p.isSelf && p.hasReference(func(r *reference) bool { return r.getInode().device == target && hasRootBornAt(r.link, rootBirth) }) {
					return apierror.New(apierror.Busy, "another program has unmounted it, and %s is still inside: end that process", p)
				}
			}
		}
		return nil
	})
}

// hasRootBornAt reports whether path is a directory in a mount whose root has that birth time.
func hasRootBornAt(path string, birth unix.StatxTimestamp) bool {
	for ; ; path += "/.." {
		var stat unix.Statx_t
		if err := unix.Statx(unix.AT_FDCWD, path, unix.AT_STATX_DONT_SYNC, unix.STATX_BTIME, &stat); err != nil {
			return false
		} else if stat.Attributes&unix.STATX_ATTR_MOUNT_ROOT != 0 {
			return stat.Btime == birth
		}
	}
}
