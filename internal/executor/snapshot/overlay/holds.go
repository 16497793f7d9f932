package overlay

import (
	"log/slog"
	"os"
	"slices"
	"sync/atomic"

	"golang.org/x/sys/unix"
)

// A MountHolder makes the device server keep descriptor, which refers to a mount, until release is called or this process has exited.
// virtualFiles are those that the mount reads, or nil if they are unknown.
type MountHolder func(descriptor int, virtualFiles []*os.File) (release func(), _ error)

// A hold is the device server's reference to a file system that reads virtual files. This process must never drop the last one,
// because it could not exit before the pending reads have ended. So each descriptor that can keep that file system is closed before the hold's release.
type hold struct {
	referenceCount atomic.Int32
	release        func()
}

// holds has one reference to each of its elements. It is empty for complete content.
type holds []*hold

// createHold returns no hold if holdMount is nil.
func (holdMount MountHolder) createHold(descriptor int, virtualFiles []*os.File) (holds, error) {
	if holdMount == nil {
		return nil, nil
	}
	release, err := holdMount(descriptor, virtualFiles)
	if err != nil {
		return nil, err
	}
	created := &hold{release: release}
	return holds{created}.acquire(), nil
}

// holdInherited returns a hold for the overlay of an earlier process, whose layers this one does not have. root is open on that overlay.
// The server gets a configuration context, which refers to no mount, so it is no user of the overlay.
func (holdMount MountHolder) holdInherited(root int) (created holds) {
	context, err := prepareReconfiguration(root)
	if err == nil {
		defer unix.Close(context)
		created, err = holdMount.createHold(context, nil)
	}
	if err != nil {
		slog.Warn("the pending reads of an inherited overlay can delay this process's exit", "error", err)
	}
	return created
}

func (h holds) acquire() holds {
	for _, element := range h {
		element.referenceCount.Add(1)
	}
	return slices.Clone(h)
}

func (h holds) release() {
	for _, element := range h {
		if element.referenceCount.Add(-1) == 0 {
			element.release()
		}
	}
}

// closeAndRelease closes descriptor, and then releases h.
func (h holds) closeAndRelease(descriptor int) error {
	defer h.release()
	return unix.Close(descriptor)
}
