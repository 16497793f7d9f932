package executor

import (
	"net"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/internal/executor/runguard"
)

const maxGuardCalls = 64

// hideFromRuns covers path, which belongs to ownerID, in that user's isolated runs on any executor of the machine. Its permissions keep the others out.
// It reports whether there was such a run.
func (s *service) hideFromRuns(path string, ownerID uint32) (hasRuns bool) {
	if ownerID == 0 {
		return false // A command of root is not isolated.
	}
	guards := map[string]runguard.Guard{}
	for _, guard := range runguard.ListRegistered(path, ownerID) {
		guards[guard.MountDirectory] = guard
	}
	for m := range s.mounts.All() { // Its own runs need no registry, which a container may not share.
		if status := m.status.Load(); status != nil && status.record.GetOwner().GetUid() == ownerID && runguard.MayReach(m.Directory, path) {
			guards[m.Directory] = runguard.Guard{MountDirectory: string(status.record.GetDirectory()), CreatorID: status.record.GetCreator().GetUid()}
		}
	}
	var calls errgroup.Group
	calls.SetLimit(maxGuardCalls)
	for _, guard := range guards {
		calls.Go(func() error {
			guard.Hide(path)
			return nil
		})
	}
	_ = calls.Wait() // No function returns an error.
	return len(guards) > 0
}

// hideSocketFromRuns also drops the connections that a run may have made before the cover was in place.
func (s *service) hideSocketFromRuns(listener net.Listener, path string, ownerID uint32) {
	if !s.hideFromRuns(path, ownerID) {
		return
	}
	if raw, err := listener.(*net.UnixListener).SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) { // The listener is open.
			for {
				connection, _, err := unix.Accept4(int(descriptor), unix.SOCK_CLOEXEC)
				if err != nil {
					return
				}
				unix.Close(connection)
			}
		})
	}
}

// guardCopy returns Spec.BeforeCopy for a mount, and a function to call once the backend has returned.
// A run that starts in between learns of the directory from ListProtectedPaths, and may miss its rename.
func (s *service) guardCopy(target string, ownerID uint32) (beforeCopy func(directory string), finish func(isPublished bool)) {
	var unpublished string
	beforeCopy = func(directory string) {
		unpublished = directory
		s.unpublishedCopies.Store(directory, nil)
		s.hideFromRuns(directory, ownerID)
	}
	return beforeCopy, func(isPublished bool) {
		if s.unpublishedCopies.Delete(unpublished); unpublished != "" && isPublished {
			s.hideFromRuns(target, ownerID)
		}
	}
}
