package bench

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/internal/bench/tree"
	"github.com/quillfern/snapws/internal/devcluster"
	"github.com/quillfern/snapws/internal/identity"
)

// Client is the part of *client.Client that the benchmark uses.
type Client interface {
	Create(ctx context.Context, workspace string, options client.CreateOptions) (client.CreateResult, error)
	Locate(ctx context.Context, workspace string) ([]client.Location, error)
	Mount(ctx context.Context, workspace, directory string, options client.MountOptions) (client.Mount, error)
	Commit(ctx context.Context, directory string, options client.CommitOptions) (client.CommitResult, error)
	Unmount(ctx context.Context, directory string, options client.UnmountOptions) error
	ReadLog(ctx context.Context, workspace string, options client.LogOptions) ([]client.Generation, error)
}

// Executor is an executor on this machine. Name is the one that Locate returns.
type Executor struct {
	Name string
	Client
}

// Target is the part of a cluster that one benchmark process uses.
type Target struct {
	Executors                               []Executor
	StorageMetricsURLs, ExecutorMetricsURLs []string
	// ScratchDirectory holds the mounts and the trees to import.
	ScratchDirectory string
	// RetryTimeout bounds the retries of one mount or commit. After it the run is unsaved.
	RetryTimeout time.Duration
}

// AddCluster adds every node of a development cluster.
func (t *Target) AddCluster(cluster *devcluster.Cluster) {
	for _, node := range cluster.Nodes {
		if node.Role == identity.Storage {
			t.StorageMetricsURLs = append(t.StorageMetricsURLs, node.MetricsURL)
		} else {
			t.Executors = append(t.Executors, Executor{node.Name, client.New(node.Socket)})
			t.ExecutorMetricsURLs = append(t.ExecutorMetricsURLs, node.MetricsURL)
		}
	}
}

// Shard selects one of Count equal parts of the workspaces to create, and of the trace.
type Shard struct {
	Index int `json:"index"`
	Count int `json:"count"`
}

// WholeTrace is the shard of a benchmark that has one process.
var WholeTrace = Shard{0, 1}

// setupConcurrency bounds the workspaces that are imported or checked at once.
const setupConcurrency = 16

// CreateWorkspaces imports the shard's workspaces, each through another executor.
func CreateWorkspaces(ctx context.Context, traffic Traffic, target Target, shard Shard) error {
	group, groupContext := errgroup.WithContext(ctx)
	// Large trees are imported a few at a time, which bounds the scratch space.
	group.SetLimit(int(min(max(1_000_000_000/traffic.MeanWorkspaceBytes, 1), setupConcurrency)))
	for index := shard.Index; index < traffic.WorkspaceCount && groupContext.Err() == nil; index += shard.Count {
		group.Go(func() error {
			name := traffic.GetWorkspaceName(index)
			executor := target.Executors[index/shard.Count%len(target.Executors)]
			if err := createWorkspace(groupContext, target, executor, name, traffic.getWorkspaceSpec(index)); err != nil {
				return fmt.Errorf("create workspace %q: %w", name, err)
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return ctx.Err()
}

func createWorkspace(ctx context.Context, target Target, executor Executor, name string, spec tree.Spec) error {
	directory, err := os.MkdirTemp(target.ScratchDirectory, "import")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	if err := tree.Generate(directory, spec); err != nil {
		return err
	}
	if err := os.WriteFile(filepath.Join(directory, sharedPath), []byte(sharedHeader), 0o644); err != nil {
		return err
	}
	options := client.CreateOptions{From: directory, RequestID: filepath.Base(directory)}
	_, err = retryCall(ctx, target.RetryTimeout, nil, func() (client.CreateResult, error) { return executor.Create(ctx, name, options) })
	return err
}
