package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/dev/devcluster"
	"github.com/quillfern/snapws/internal/executor/runguard"
	"github.com/quillfern/snapws/internal/executor/runner"
	"github.com/quillfern/snapws/internal/platform/localpath"
)

const (
	// otherExecutorTimeout keeps a paused executor of a development cluster from blocking the runs of the others.
	otherExecutorTimeout  = time.Second
	maxOtherExecutorCalls = 64
)

// createRunDirectory creates a directory for one run's mounts. Its parent holds all isolated runs of this user under
// scratchDirectory, so one cover over the parent hides the runs that start later too, on every backend.
func createRunDirectory(scratchDirectory string) (string, error) {
	parent, err := localpath.MakeAbsolute(cmp.Or(scratchDirectory, os.TempDir()) + "/" + fmt.Sprint(runguard.ParentPrefix, os.Geteuid()))
	if err == nil {
		err = os.MkdirAll(filepath.Dir(parent), 0o755)
	}
	for err == nil {
		if err = os.Mkdir(parent, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
			break
		}
		var directory string
		if directory, err = os.MkdirTemp(parent, ""); errors.Is(err, fs.ErrNotExist) && !isSymlink(parent) {
			err = nil // The last other run has just removed parent.
		} else if err == nil {
			// The check comes last, because parent cannot be removed and replaced once it is not empty.
			if info, err := os.Lstat(parent); err == nil && info.Mode()&(fs.ModeType|0o077) == fs.ModeDir && int(info.Sys().(*syscall.Stat_t).Uid) == os.Geteuid() {
				return directory, nil
			}
			err = errors.Join(fmt.Errorf("%q must be a directory of this user with mode 0700", parent), os.Remove(directory))
		}
	}
	return "", apierror.New(apierror.InvalidArgument, "cannot use the scratch directory; choose another with --scratch-dir: %w", err)
}

func isSymlink(path string) bool {
	_, err := os.Readlink(path)
	return err == nil
}

// removeRunDirectory leaves a directory that holds a kept mount, and a parent that holds another run.
func removeRunDirectory(directory string) {
	if os.Remove(directory) == nil {
		_ = os.Remove(filepath.Dir(directory))
	}
}

// listHiddenPaths returns what a run in runDirectory, whose executor is at socket, must not reach.
func listHiddenPaths(ctx context.Context, executor *client.Client, socket, runDirectory string) (*runner.HiddenPaths, error) {
	hidden, err := executor.ListProtectedPaths(ctx)
	if err != nil {
		return nil, fmt.Errorf("list the paths to hide from the run (an executor of the last release needs --no-isolation): %w", err)
	}
	if socket, err = localpath.MakeAbsolute(socket); err != nil {
		return nil, err
	}
	if resolved, err := filepath.EvalSymlinks(socket); err == nil {
		socket = resolved
	}
	mountSockets := hidden.Sockets
	hidden.Directories, hidden.Sockets = append(hidden.Directories, filepath.Dir(runDirectory)), []string{socket}
	if cluster, err := devcluster.Load(filepath.Dir(filepath.Dir(socket))); err == nil {
		addDevelopmentCluster(ctx, &hidden, cluster, socket)
	}
	return &runner.HiddenPaths{ProtectedPaths: hidden, GuardedSockets: mountSockets}, nil
}

// addDevelopmentCluster adds the other nodes, which share the machine and the user: each one's socket or identity opens every workspace.
func addDevelopmentCluster(ctx context.Context, hidden *client.ProtectedPaths, cluster *devcluster.Cluster, ownSocket string) {
	hidden.Directories = append(hidden.Directories, cluster.GetAuthorityDirectory())
	for _, node := range cluster.Nodes {
		hidden.Directories = append(hidden.Directories, filepath.Join(cluster.Directory, node.Name))
	}
	var mutex sync.Mutex
	var group errgroup.Group
	group.SetLimit(maxOtherExecutorCalls)
	for _, node := range cluster.Nodes {
		if node.Socket == "" || node.Socket == ownSocket {
			continue
		}
		group.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, otherExecutorTimeout)
			defer cancel()
			executor := client.New(node.Socket)
			defer executor.Close()
			paths, err := executor.ListProtectedPaths(ctx)
			mutex.Lock()
			defer mutex.Unlock()
			hidden.Directories, hidden.Sockets = append(hidden.Directories, paths.Directories...), append(hidden.Sockets, paths.Sockets...)
			return err
		})
	}
	_ = group.Wait() // A development cluster often has a stopped executor.
}
