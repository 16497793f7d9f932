package executor

import (
	"context"
	"fmt"
	"os"
	"path/filepath"

	"github.com/quillfern/snapws/internal/apierror"
)

type callerProcessKey struct{}

// checkVisibleToCaller returns an error if directory or its parent names another directory in the caller's mount namespace.
// A run would work there, and its commit would find no changes. A caller that lacks both may pass the path to a container runtime.
func checkVisibleToCaller(ctx context.Context, directory string) error {
	processID, _ := ctx.Value(callerProcessKey{}).(int32)
	for _, path := range []string{directory, filepath.Dir(directory)} {
		seen, err := os.Stat(fmt.Sprintf("/proc/%d/root%s", processID, path))
		if err != nil {
			continue
		}
		if own, err := os.Stat(path); err == nil && !os.SameFile(seen, own) {
			return apierror.New(apierror.InvalidArgument, "process %d would not see the mount, because its mount namespace has another directory at %q: "+
				"choose a path, or a TMPDIR, that it shares with the executor, with slave or shared propagation", processID, path)
		}
		break
	}
	return nil
}
