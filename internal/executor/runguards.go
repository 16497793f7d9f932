package executor

import (
	"net"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/internal/executor/runguard"
)

const maxGuardCalls = 64

// hideFromRuns covers path, which belongs to ownerID, in the isolated runs of that user. Its permissions keep the others out.
// It reports whether there was such a run.
func (s *service) hideFromRuns(path string, ownerID uint32) (hasRuns bool) {
	if ownerID == 0 {
		return false // A command of root is not isolated.
	}
	var statuses []*mountStatus
	s.mounts.mutex.Lock()
	for _, m := range s.mounts.mounts {
		if status := m.status.Load(); status != nil && status.record.GetOwner().GetUid() == ownerID && runguard.MayReach(m.directory, path) {
			statuses = append(statuses, status)
		}
	}
	s.mounts.mutex.Unlock()
	var calls errgroup.Group
	calls.SetLimit(maxGuardCalls)
	for _, status := range statuses {
		calls.Go(func() error {
			runguard.Hide(string(status.record.GetDirectory()), status.record.GetCreator().GetUid(), path)
			return nil
		})
	}
	_ = calls.Wait() // No function returns an error.
	return len(statuses) > 0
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
