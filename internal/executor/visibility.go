package executor

import (
	"context"
	"errors"
	"path/filepath"

	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/executor/snapshot"
	"github.com/quillfern/snapws/internal/platform/runroot"
)

// propagateToCaller gives a caller that is root the mount of its run, if its mount namespace has not received it.
// That lets a run start another on a machine whose mounts are private. Only a run's mount point is sure to be removed, which detaches the clone.
func propagateToCaller(ctx context.Context, directory string) error {
	if caller := getCaller(ctx); caller.UID == 0 && runroot.Find(directory) != "" {
		return caller.PropagateMount(directory)
	}
	return nil
}

// checkVisibleToCaller returns an error if directory or its parent names another directory in the caller's mount namespace, or may do so.
// A run would work there, and its commit would find no changes. A caller that lacks both may pass the path to a container runtime.
func checkVisibleToCaller(ctx context.Context, directory string) error {
	if err := propagateToCaller(ctx, directory); err != nil {
		return err
	}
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

// checkCallerHasNoOtherFiles returns an error if the caller has files in another directory at a mount's path. A caller that lacked the path
// at the mount may have created it since, and would take "no changes" for its work being saved. A mount socket identifies its mount itself.
func checkCallerHasNoOtherFiles(ctx context.Context, directory string) error {
	if !hasCaller(ctx) || ctx.Value(mountSocketKey{}) != nil { // An expiry has no caller.
		return nil
	}
	caller := getCaller(ctx)
	descriptor, err := caller.OpenDirectory(directory, unix.O_RDONLY)
	if err != nil {
		return nil //nolint:nilerr // The caller is not known to have the path.
	}
	defer unix.Close(descriptor)
	var seen, own unix.Stat_t
	if errors.Join(unix.Fstat(descriptor, &seen), unix.Stat(directory, &own)) != nil || seen.Dev == own.Dev && seen.Ino == own.Ino ||
		snapshot.IsEmptyDirectory(descriptor) {
		return nil //nolint:nilerr // The mount's own checks report a missing path.
	}
	return apierror.New(apierror.InvalidArgument, "the mount has no changes, but process %d has another directory at %q, whose files are not saved: "+
		"mount at a path that it shares with the executor, with slave or shared propagation, and copy them there", caller.ProcessID, directory)
}
