package executor

import (
	"context"
	"errors"
	"path/filepath"

	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/executor/snapshot"
)

// checkVisibleToCaller returns an error if directory or its parent names another directory in the caller's mount namespace, or may do so.
// A run would work there, and its commit would find no changes. A caller that lacks both may pass the path to a container runtime.
func checkVisibleToCaller(ctx context.Context, directory string) error {
	caller := getCaller(ctx)
	for _, path := range []string{directory, filepath.Dir(directory)} {
		descriptor, err := caller.OpenDirectory(path, unix.O_PATH)
		if errors.Is(err, snapshot.ErrUnknownView) {
			return err
		} else if err != nil {
			continue
		}
		var seen, own unix.Stat_t
		err = errors.Join(unix.Fstat(descriptor, &seen), unix.Stat(path, &own))
		unix.Close(descriptor)
		if err == nil && (seen.Dev != own.Dev || seen.Ino != own.Ino) {
			return apierror.New(apierror.InvalidArgument, "process %d would not see the mount, because its mount namespace has another directory at %q: "+
				"choose a path, or a TMPDIR, that it shares with the executor, with slave or shared propagation", caller.ProcessID, path)
		}
		break
	}
	return nil
}
