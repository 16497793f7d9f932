package cli

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/dev/devcluster"
	"github.com/quillfern/snapws/internal/executor/runguard"
	"github.com/quillfern/snapws/internal/platform/localpath"
	"github.com/quillfern/snapws/internal/platform/runroot"
	"github.com/quillfern/snapws/internal/runner"
)

const (
	// otherExecutorTimeout keeps a paused executor of a development cluster from blocking the runs of the others.
	otherExecutorTimeout  = time.Second
	maxOtherExecutorCalls = 64
)

// createScratchDirectory returns the parent of one run's mounts, which is in this user's root below scratchDirectory.
// With usesNamespace it is a new directory that no other user may search, since the command reaches its mount through a bind mount.
func createScratchDirectory(scratchDirectory string, usesNamespace bool) (string, error) {
	directory, err := runroot.Create(scratchDirectory)
	if err == nil && usesNamespace {
		directory, err = os.MkdirTemp(directory, "")
	}
	if err != nil {
		return "", apierror.New(apierror.InvalidArgument, "cannot use the scratch directory; choose another with --scratch-dir: %w", err)
	}
	return directory, nil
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
	hidden.Directories, hidden.Sockets = append(hidden.Directories, filepath.Dir(runDirectory), runguard.GetRegistry(uint32(os.Geteuid()))), []string{socket}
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
