package executor

import (
	"context"
	"fmt"
	"os"

	"github.com/quillfern/snapws/internal/apierror"
)

type callerProcessKey struct{}

// checkVisibleToCaller returns an error if directory names another directory in the caller's mount namespace. A run
// would work there, and its commit would find no changes. A caller that lacks the path may pass it to a container runtime.
func checkVisibleToCaller(ctx context.Context, directory string) error {
	processID, _ := ctx.Value(callerProcessKey{}).(int32)
	seen, seenErr := os.Stat(fmt.Sprintf("/proc/%d/root%s", processID, directory))
	mounted, mountedErr := os.Stat(directory)
	if seenErr == nil && mountedErr == nil && !os.SameFile(seen, mounted) {
		return apierror.New(apierror.InvalidArgument, "process %d would not see a mount at %q, because its mount namespace has another directory there: "+
			"choose a path that it shares with the executor, with slave or shared propagation", processID, directory)
	}
	return nil
}
