package executor

import (
	"context"
	"errors"
	"net"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/platform/descriptorlimit"
)

const (
	// New mounts leave a quarter of the descriptors, up to maxReservedDescriptors, to the calls on the open ones.
	mountReserveDivisor, maxReservedDescriptors = 4, 2048
	// New connections leave a quarter of that reserve to the calls that are running.
	connectionReserveDivisor = 4
	acceptRetryInterval      = 10 * time.Millisecond
)

// checkFreeDescriptors fails with EMFILE if only 1/reserveDivisor of the reserve is free.
// The kernel assigns the lowest free number, so all below it are in use.
func checkFreeDescriptors(reserveDivisor int) error {
	lowestFree, err := unix.Open("/", unix.O_PATH|unix.O_CLOEXEC, 0)
	if err != nil {
		return os.NewSyscallError("open", err)
	}
	unix.Close(lowestFree)
	if limit := descriptorlimit.Get(); lowestFree >= limit-min(limit/mountReserveDivisor, maxReservedDescriptors)/reserveDivisor {
		return os.NewSyscallError("keep a reserve", unix.EMFILE)
	}
	return nil
}

// A reservingListener leaves connections in the kernel's backlog while the descriptors are low, until ctx ends.
type reservingListener struct {
	net.Listener
	ctx context.Context
}

func (l reservingListener) Accept() (net.Conn, error) {
	for l.ctx.Err() == nil && errors.Is(checkFreeDescriptors(connectionReserveDivisor), unix.EMFILE) {
		time.Sleep(acceptRetryInterval)
	}
	return l.Listener.Accept()
}

// classifyDescriptorError makes the failure of a call retryable if its cause is a lack of descriptors, and it has committed nothing.
func classifyDescriptorError(err error) error {
	if !errors.Is(err, unix.EMFILE) && !errors.Is(err, unix.ENFILE) {
		return err
	}
	if coded := apierror.From(err); coded.Code != apierror.Internal || coded.CommittedGeneration != 0 || coded.NeedsAcknowledgement {
		return err
	}
	return apierror.New(apierror.Busy, "the executor is at its limit of open files: unmount others, or raise its RLIMIT_NOFILE (%w)", err)
}
