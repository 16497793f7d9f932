package overlay

import (
	"errors"
	"log/slog"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/executor/snapshot"
	"github.com/quillfern/snapws/internal/executor/snapshot/usage"
	"github.com/quillfern/snapws/internal/platform/metrics"
	"github.com/quillfern/snapws/internal/platform/mountrefs"
)

// A surplus reference can be that of a path lookup or of an exiting namespace, so it is counted again with these delays.
const minRecountDelay, maxRecountDelay = 200 * time.Microsecond, 16 * time.Millisecond

// pinReferenceCount has the references of the superblock, the pin's mount and the pin's descriptor.
const pinReferenceCount = 3

var userScansTotal = metrics.Factory.NewCounter(prometheus.CounterOpts{
	Name: "snapws_overlay_user_scans_total",
	Help: "Searches of the machine's mounts and processes for the users of an overlay that is to end.",
})

// getReferenceReader returns nil if the kernel does not permit one.
var getReferenceReader = sync.OnceValue(func() *mountrefs.Reader {
	reader, err := mountrefs.Open()
	if err != nil {
		slog.Info("each unmount waits for a scan of all processes", "reason", err)
	}
	return reader
})

// checkUnused returns busy while a process or sandbox uses the mount. It scans for users only if the mount may have one.
// copyCount is the result of countIdleCopies if the reference count has ruled them out, and otherwise 0.
func (m *mount) checkUnused(path string) (copyCount int, _ error) {
	isIdle := func() bool {
		if checkMountUsers(path, m.device) != nil {
			return false
		}
		root, err := openDevice(path, m.device)
		if err != nil {
			return false // The scan reports it.
		}
		defer unix.Close(root)
		copyCount = m.countIdleCopies(root)
		return copyCount > 0
	}
	if getReferenceReader() != nil && recountUntil(isIdle) {
		return copyCount, nil
	}
	if err := scanForUsers(path, m.device, m.pin); err != nil {
		return 0, err
	}
	return 0, m.checkNotLayer(path)
}

// checkNotLayer returns busy if another overlay reads from the mount. No mount table lists such a use by its device.
func (m *mount) checkNotLayer(path string) (err error) {
	if getReferenceReader() == nil {
		return nil
	}
	var counts mountrefs.Counts
	recountUntil(func() bool {
		counts, err = getReferenceReader().ReadCounts(m.pin, m.device)
		return err == nil
	})
	if err != nil {
		return apierror.New(apierror.Busy, "cannot tell whether %q is a layer of another overlay: %w", path, err)
	} else if counts.LayerCount > 0 {
		return apierror.New(apierror.Busy, "%q is in use: it is a layer of another overlay, such as a sandbox's", path)
	}
	return nil
}

func recountUntil(isDone func() bool) bool {
	for delay := minRecountDelay; !isDone(); delay *= 2 {
		if delay > maxRecountDelay {
			return false
		}
		time.Sleep(delay)
	}
	return true
}

// countIdleCopies counts the attached mount that root is open on, and its inherited copies. It returns 0 if anything else refers to the overlay:
// every user, and every other mount, holds the root directory or a descendant, whichever namespace it is in.
func (m *mount) countIdleCopies(root int) int {
	if counts, err := m.readCounts(root); err == nil && counts.ReferenceCount == pinReferenceCount+1+counts.CopyCount {
		return counts.CopyCount
	}
	return 0
}

// readCounts first remounts the overlay, which drops the cached directory entries that nobody uses.
func (m *mount) readCounts(root int) (mountrefs.Counts, error) {
	var flags []string
	if m.isReadOnly { // Without an upper layer, a remount must repeat the flag.
		flags = []string{"ro"}
	}
	if err := reconfigure(m.pin, flags...); err != nil {
		return mountrefs.Counts{}, err
	}
	return getReferenceReader().ReadCounts(root, m.device)
}

// scanForUsers returns busy while a process or sandbox uses the mount of device at path. pin is the mount's pin, or -1.
func scanForUsers(path string, device uint64, pin int) error {
	userScansTotal.Inc()
	root, err := openDevice(path, device)
	if isMissingMountError(err) {
		return usage.CheckDetached(device, path)
	} else if err != nil {
		return err
	}
	err = usage.Check(root, path)
	unix.Close(root)
	if err != nil {
		return err
	}
	if err := checkMountUsers(path, device); err != nil {
		return err
	}
	if err := usage.CheckUnlistedMounts(device, pin, path); err != nil {
		return err
	}
	return checkMountUsers(path, device) // A process may have entered during the scan.
}

// checkMountUsers returns busy if umount(2) would refuse the mount of device at path.
func checkMountUsers(path string, device uint64) error {
	target, err := snapshot.OpenTarget(path, snapshot.Credentials{}, false)
	if err != nil {
		return err
	}
	defer target.Close()
	if actual, _, err := statRoot(target.Parent, target.Name); err != nil {
		return target.NewOpenError(err)
	} else if actual != device {
		return target.NewMissingError()
	}
	// MNT_EXPIRE makes umount(2)'s test for users, but only marks an unused mount, with EAGAIN. statRoot cleared any earlier mark.
	err = unix.Unmount(snapshot.GetDescriptorPath(target.Parent)+"/"+target.Name, unix.MNT_EXPIRE|unix.UMOUNT_NOFOLLOW)
	if errors.Is(err, unix.EBUSY) {
		return apierror.New(apierror.Busy, "%q is in use: a process has a file open or its working directory there, or a file system is mounted inside", path)
	} else if err != nil && !errors.Is(err, unix.EAGAIN) {
		return snapshot.NewPathError("find the users of", path, err)
	}
	return nil
}
