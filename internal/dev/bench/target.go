package bench

import (
	"context"
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/cluster/identity"
	"github.com/quillfern/snapws/internal/dev/devcluster"
)

// Client is the part of *client.Client that the benchmark uses.
type Client interface {
	Create(ctx context.Context, workspace string, options client.CreateOptions) (client.CreateResult, error)
	Fork(ctx context.Context, source, workspace string, options client.ForkOptions) (client.CreateResult, error)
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
	// Corpus is what ProfileAgent needs.
	Corpus *Corpus
	// ShardAddresses holds the UDP address of each shard, at which it hears of the others' commits. It may be empty.
	ShardAddresses []string
	// CheckedShard, if set, limits a report's checks to that shard's workspaces, so that several machines can share them.
	CheckedShard Shard
	// IsOffline makes a report check only the records. It misses a loss that no later run saw, and takes a commit of unknown outcome as not applied.
	IsOffline bool
	// Meter, if set, records the time of the executor's cores, until SettleTime after the measured period. That includes background downloads.
	Meter      *Meter
	SettleTime time.Duration
	// Hardware, if set, adds the limit to a report.
	Hardware Hardware
}

func (t Target) checkCorpus(traffic Traffic) error {
	if (traffic.Profile == ProfileAgent) != (t.Corpus != nil) {
		return apierror.New(apierror.InvalidArgument, "profile %q needs a corpus, and no other profile takes one", ProfileAgent)
	}
	return nil
}

// AddCluster adds every node of a development cluster.
func (t *Target) AddCluster(cluster *devcluster.Cluster) {
	for _, node := range cluster.Nodes {
		switch node.Role {
		case identity.Storage:
			t.StorageMetricsURLs = append(t.StorageMetricsURLs, node.MetricsURL)
		case identity.Executor:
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

// CreateWorkspaces imports the shard's workspaces, each through another executor, and makes their forks.
func CreateWorkspaces(ctx context.Context, traffic Traffic, target Target, shard Shard) error {
	if err := target.checkCorpus(traffic); err != nil {
		return err
	}
	forkNames := map[int][]string{}
	for index := range traffic.WorkspaceCount {
		if template := traffic.getTemplateIndex(index); template != index {
			forkNames[template] = append(forkNames[template], traffic.GetWorkspaceName(index))
		}
	}
	group, groupContext := errgroup.WithContext(ctx)
	// Large trees are imported a few at a time, which bounds the scratch space.
	group.SetLimit(int(min(max(1_000_000_000/traffic.MeanWorkspaceBytes, 1), setupConcurrency)))
	for index := shard.Index; index < traffic.WorkspaceCount && groupContext.Err() == nil; index += shard.Count {
		if traffic.getTemplateIndex(index) != index {
			continue
		}
		group.Go(func() error {
			name := traffic.GetWorkspaceName(index)
			executor := target.Executors[index/shard.Count%len(target.Executors)]
			if err := createWorkspace(groupContext, target, executor, name, traffic.getWorkload(target.Corpus, index)); err != nil {
				return fmt.Errorf("create workspace %q: %w", name, err)
			}
			for _, forkName := range forkNames[index] {
				if err := forkWorkspace(groupContext, target, executor, name, forkName); err != nil {
					return err
				}
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return ctx.Err()
}

// ForkWorkspaces creates the shard's workspaces from those of a setup that differed only in its prefix, whatever was played on them since.
func ForkWorkspaces(ctx context.Context, traffic Traffic, target Target, shard Shard, sourcePrefix string) error {
	source := traffic
	source.Prefix = sourcePrefix
	for index := shard.Index; index < traffic.WorkspaceCount; index += shard.Count {
		sourceName := source.GetWorkspaceName(source.getTemplateIndex(index))
		if err := forkWorkspace(ctx, target, target.Executors[0], sourceName, traffic.GetWorkspaceName(index)); err != nil {
			return err
		}
	}
	return nil
}

func forkWorkspace(ctx context.Context, target Target, executor Executor, source, name string) error {
	options := client.ForkOptions{Generation: 1, RequestID: rand.Text()}
	_, err := retryCall(ctx, target.RetryTimeout, nil, func() (client.CreateResult, error) { return executor.Fork(ctx, source, name, options) })
	if err != nil {
		return fmt.Errorf("fork workspace %q: %w", name, err)
	}
	return nil
}

func createWorkspace(ctx context.Context, target Target, executor Executor, name string, files workload) error {
	directory, err := os.MkdirTemp(target.ScratchDirectory, "import")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	if err := files.writeTree(ctx, directory); err != nil {
		return err
	}
	if err := os.WriteFile(filepath.Join(directory, sharedPath), []byte(sharedHeader), 0o644); err != nil {
		return err
	}
	options := client.CreateOptions{From: directory, RequestID: filepath.Base(directory)}
	_, err = retryCall(ctx, target.RetryTimeout, nil, func() (client.CreateResult, error) { return executor.Create(ctx, name, options) })
	return err
}
