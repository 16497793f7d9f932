package executor

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/internal/apierror"
)

// New mounts leave a quarter of the descriptors, up to maxReservedDescriptors, to the calls on the open ones.
const maxReservedDescriptors = 2048

// checkFreeDescriptors fails with EMFILE if only the reserve is free. The kernel assigns the lowest free number, so all below it are in use.
func checkFreeDescriptors() error {
	var limit unix.Rlimit
	if err := unix.Getrlimit(unix.RLIMIT_NOFILE, &limit); err != nil {
		return os.NewSyscallError("getrlimit", err)
	}
	lowestFree, err := unix.Open("/", unix.O_PATH|unix.O_CLOEXEC, 0)
	if err != nil {
		return os.NewSyscallError("open", err)
	}
	unix.Close(lowestFree)
	if uint64(lowestFree) >= limit.Cur-min(limit.Cur/4, maxReservedDescriptors) {
		return os.NewSyscallError("keep a reserve", unix.EMFILE)
	}
	return nil
}

// classifyDescriptorError makes the failure of a mount retryable if its cause is a lack of descriptors.
func classifyDescriptorError(err error) error {
	if errors.Is(err, unix.EMFILE) && apierror.HasCode(err, apierror.Internal) {
		return apierror.New(apierror.Busy, "the executor is at its limit of open files: unmount others, or raise its RLIMIT_NOFILE (%w)", err)
	}
	return err
}
