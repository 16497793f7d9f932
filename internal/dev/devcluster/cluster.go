// Package devcluster runs a whole cluster on one machine, each node as its own process.
// It keeps no state in memory that another process would need to stop or restart the cluster.
package devcluster

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/gofrs/flock"
	"golang.org/x/sync/errgroup"

	"github.com/quillfern/snapws/internal/admin/provision"
	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/cluster/identity"
	"github.com/quillfern/snapws/internal/platform/durable"
	"github.com/quillfern/snapws/proto/pb"
)

const (
	formatVersion          = 1
	descriptionFileName    = "cluster.json"
	authorityDirectoryName = "ca"
	certificateValidity    = 10 * 365 * 24 * time.Hour
	// DefaultNodeCount is the default number of storage nodes, and of executors.
	DefaultNodeCount = 5
	maxStorageCount  = 99
	maxExecutorCount = 5000
	// parallelism bounds the nodes that are created, started or stopped at once.
	parallelism = 64
)

var zones = []string{"a", "b", "c"}

// Config describes a cluster to create or restart.
type Config struct {
	// BackupLocation and BackupName select the backup that a new cluster starts from.
	BackupLocation, BackupName string
	Directory                  string
	// Binary is the snapws executable. It defaults to this process's.
	Binary string
	// A count of 0 means DefaultNodeCount in a new cluster, and the existing count otherwise.
	StorageCount, ExecutorCount int
	// CellCount, if it is 0, is one in a new cluster, and the existing count otherwise. A higher one adds cells. Each has StorageCount nodes.
	CellCount int
	// GatewayCount, if it is 0, is none in a new cluster, and the existing count otherwise.
	GatewayCount int
	// The flags are appended to each node's argv. Nil keeps those of an existing cluster.
	StorageFlags, ExecutorFlags, GatewayFlags []string
	// KillOnExit makes the nodes die with this process.
	KillOnExit bool
}

// Cluster is the content of cluster.json.
type Cluster struct {
	Version       int      `json:"version"`
	Directory     string   `json:"dir"`
	StorageFlags  []string `json:"storage_flags,omitempty"`
	ExecutorFlags []string `json:"executor_flags,omitempty"`
	GatewayFlags  []string `json:"gateway_flags,omitempty"`
	Nodes         []*Node  `json:"nodes"`
}

// GetDefaultDirectory returns the directory of the user's development cluster.
func GetDefaultDirectory() string {
	home := cmp.Or(os.Getenv("HOME"), ".")
	return filepath.Join(cmp.Or(os.Getenv("XDG_STATE_HOME"), filepath.Join(home, ".local", "state")), "snapws", "dev")
}

// GetNodes returns the nodes that have role.
func (c *Cluster) GetNodes(role identity.Role) []*Node {
	return slices.DeleteFunc(slices.Clone(c.Nodes), func(node *Node) bool { return node.Role != role })
}

// GetAuthorityDirectory returns the directory of the cluster's CA.
func (c *Cluster) GetAuthorityDirectory() string {
	return filepath.Join(c.Directory, authorityDirectoryName)
}

// Load reads the cluster in directory. It gives not_found if there is none.
func Load(directory string) (*Cluster, error) {
	path := filepath.Join(directory, descriptionFileName)
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, apierror.New(apierror.NotFound, "there is no development cluster in %q", directory)
	} else if err != nil {
		return nil, err
	}
	cluster := &Cluster{}
	if err := json.Unmarshal(data, cluster); err != nil {
		return nil, apierror.New(apierror.InvalidArgument, "parse %q: %w", path, err)
	}
	if cluster.Version != formatVersion {
		return nil, apierror.New(apierror.InvalidArgument, "%q has format version %d, and this build reads version %d", path, cluster.Version, formatVersion)
	}
	if slices.ContainsFunc(cluster.Nodes, func(node *Node) bool { return node == nil || len(node.Argv) == 0 }) {
		return nil, apierror.New(apierror.InvalidArgument, "%q has a node without argv", path)
	}
	for _, node := range cluster.GetNodes(identity.Storage) {
		if node.Cell = cmp.Or(node.Cell, new(0)); *node.Cell < 0 || *node.Cell >= maxCellCount {
			return nil, apierror.New(apierror.InvalidArgument, "%q has a node in cell %d", path, *node.Cell)
		}
	}
	return cluster, nil
}

// Save writes cluster.json.
func (c *Cluster) Save() error {
	data, err := json.MarshalIndent(c, "", "  ")
	if err != nil {
		return err
	}
	return durable.WriteFile(filepath.Join(c.Directory, descriptionFileName), append(data, '\n'), 0o644)
}

// lockDirectory serializes the commands that create, start and stop one cluster.
func lockDirectory(ctx context.Context, directory string) (*flock.Flock, error) {
	lock := flock.New(filepath.Join(directory, "lock"))
	_, err := lock.TryLockContext(ctx, 20*time.Millisecond)
	return lock, err
}

// Init creates the cluster, or loads it and applies config to it. It starts nothing.
func Init(ctx context.Context, config Config) (*Cluster, error) {
	if config.StorageCount < 0 || config.StorageCount > maxStorageCount || config.ExecutorCount < 0 || config.ExecutorCount > maxExecutorCount {
		return nil, apierror.New(apierror.LimitExceeded, "a development cluster has 1 to %d storage nodes and 1 to %d executors", maxStorageCount, maxExecutorCount)
	}
	if config.GatewayCount < 0 || config.GatewayCount > maxGatewayCount {
		return nil, apierror.New(apierror.LimitExceeded, "a development cluster has 0 to %d gateways", maxGatewayCount)
	}
	if config.CellCount < 0 || config.CellCount > maxCellCount {
		return nil, apierror.New(apierror.LimitExceeded, "a development cluster has 1 to %d cells", maxCellCount)
	}
	binary := config.Binary
	var err error
	if binary == "" {
		if binary, err = os.Executable(); err != nil {
			return nil, err
		}
	}
	if err := os.MkdirAll(config.Directory, 0o755); err != nil {
		return nil, apierror.New(apierror.InvalidArgument, "create the cluster directory: %w", err)
	}
	directory, err := resolvePath(config.Directory)
	if err != nil {
		return nil, err
	}
	lock, err := lockDirectory(ctx, directory)
	if err != nil {
		return nil, err
	}
	defer lock.Close()

	cluster, err := Load(directory)
	if apierror.HasCode(err, apierror.NotFound) {
		cluster, err = create(ctx, directory, config)
	} else if err == nil && config.BackupName != "" {
		err = apierror.New(apierror.AlreadyExists, "%q already holds a cluster, and a backup restores only into a new one", directory)
	}
	if err != nil {
		return nil, err
	}
	if cluster.Directory != directory {
		return nil, apierror.New(apierror.InvalidArgument, "the cluster in %q was created in %q: move it back", directory, cluster.Directory)
	}
	cells := cluster.ListCells()
	if len(cells) == 0 || config.CellCount != 0 && config.CellCount < len(cells) {
		return nil, apierror.New(apierror.InvalidArgument, "%q already holds a cluster of %d cells, and no cell can be removed", directory, len(cells))
	}
	storageCount, executorCount := len(cells[0]), len(cluster.GetNodes(identity.Executor))
	if cmp.Or(config.StorageCount, storageCount) != storageCount || cmp.Or(config.ExecutorCount, executorCount) != executorCount {
		return nil, apierror.New(apierror.InvalidArgument, "%q already holds a cluster of %d storage nodes and %d executors", directory, storageCount, executorCount)
	}
	if count := len(cluster.GetNodes(Gateway)); cmp.Or(config.GatewayCount, count) != count {
		return nil, apierror.New(apierror.InvalidArgument, "%q already holds a cluster of %d gateways: use another directory", directory, count)
	}
	for cell := len(cells); cell < config.CellCount; cell++ {
		if _, err := cluster.FoundCell(ctx, cell, config.BackupLocation, config.BackupName); err != nil {
			return nil, err
		} else if err := cluster.Save(); err != nil {
			return nil, err
		}
	}
	cluster.replaceFlags(Gateway, &cluster.GatewayFlags, config.GatewayFlags)
	cluster.replaceFlags(identity.Storage, &cluster.StorageFlags, config.StorageFlags)
	cluster.replaceFlags(identity.Executor, &cluster.ExecutorFlags, config.ExecutorFlags)
	headroomBytes, err := computePoolHeadroom(directory, executorCount)
	if err != nil {
		return nil, err
	}
	for _, node := range cluster.Nodes {
		node.Argv[0], node.KillOnExit, node.poolHeadroomBytes = binary, config.KillOnExit, headroomBytes
	}
	return cluster, cluster.Save()
}

// computePoolHeadroom divides a sixteenth of the free space, which one executor would allocate, among those that share the disk of directory.
func computePoolHeadroom(directory string, executorCount int) (int64, error) {
	const divisor, minBytes, maxBytes = 16, 256 << 20, 16 << 30
	var status syscall.Statfs_t
	err := syscall.Statfs(directory, &status)
	return min(max(int64(status.Bavail)*status.Bsize/divisor/int64(max(executorCount, 1)), minBytes), maxBytes), os.NewSyscallError("statfs", err)
}

// resolvePath returns path as the kernel's mount table would show it.
func resolvePath(path string) (string, error) {
	absolute, err := filepath.Abs(path)
	if err != nil {
		return "", err
	}
	return filepath.EvalSymlinks(absolute)
}

func (c *Cluster) replaceFlags(role identity.Role, current *[]string, flags []string) {
	if flags == nil {
		return
	}
	for _, node := range c.GetNodes(role) {
		node.Argv = slices.Concat(node.Argv[:max(1, len(node.Argv)-len(*current))], flags)
	}
	*current = flags
}

func create(ctx context.Context, directory string, config Config) (_ *Cluster, err error) {
	storageCount, executorCount := cmp.Or(config.StorageCount, DefaultNodeCount), cmp.Or(config.ExecutorCount, DefaultNodeCount)
	ports, err := AllocatePorts(directory, 2*(storageCount+executorCount+config.GatewayCount))
	if err != nil {
		return nil, err
	}
	cluster := &Cluster{Version: formatVersion, Directory: directory}
	var members []*pb.Member
	for index := range storageCount + executorCount + config.GatewayCount {
		role, number := identity.Storage, index
		if index >= storageCount+executorCount {
			role, number = Gateway, index-storageCount-executorCount
		} else if index >= storageCount {
			role, number = identity.Executor, index-storageCount
		}
		node := newNode(directory, role, number, ports[2*index], ports[2*index+1])
		cluster.Nodes = append(cluster.Nodes, node)
		if role == identity.Storage {
			members = append(members, &pb.Member{Name: node.Name, Zone: node.Zone, Address: node.Address})
		}
	}

	// Only directories that this call created are removed after a failure.
	var createdDirectories []string
	defer func() {
		if err != nil {
			for _, path := range createdDirectories {
				err = errors.Join(err, os.RemoveAll(path))
			}
		}
	}()
	paths := []string{cluster.GetAuthorityDirectory()}
	for _, node := range cluster.Nodes {
		paths = append(paths, filepath.Dir(node.DataDirectory))
	}
	for _, path := range paths {
		if err := os.Mkdir(path, 0o755); err != nil {
			return nil, apierror.New(apierror.InvalidArgument, "%q has no %s and cannot hold a new cluster: %w", directory, descriptionFileName, err)
		}
		createdDirectories = append(createdDirectories, path)
	}
	authority, err := provision.CreateAuthority(cluster.GetAuthorityDirectory(), members, config.BackupName)
	if err != nil {
		return nil, err
	}
	if err := cluster.provisionGateways(authority); err != nil {
		return nil, err
	}
	return cluster, forEachNode(cluster.Nodes[:storageCount+executorCount], func(node *Node) error {
		subject := identity.Subject{Name: node.Name, Role: node.Role, Zone: node.Zone}
		if err := authority.IssueIdentity(node.IdentityDirectory, subject, certificateValidity); err != nil || node.Role != identity.Storage {
			return err
		}
		return provision.Bootstrap(ctx, node.IdentityDirectory, node.DataDirectory, config.BackupLocation)
	})
}

// forEachNode calls action for every node, also after a failure, and returns the first error.
func forEachNode(nodes []*Node, action func(*Node) error) error {
	var group errgroup.Group
	group.SetLimit(parallelism)
	for _, node := range nodes {
		group.Go(func() error {
			if err := action(node); err != nil {
				return fmt.Errorf("%s: %w", node.Name, err)
			}
			return nil
		})
	}
	return group.Wait()
}

// Up is Init followed by Start.
func Up(ctx context.Context, config Config) (*Cluster, error) {
	cluster, err := Init(ctx, config)
	if err != nil {
		return nil, err
	}
	return cluster, cluster.Start(ctx)
}

// Start starts the nodes that are not running, and waits until all are ready. After a failure it stops those that it started.
func (c *Cluster) Start(ctx context.Context) error {
	lock, err := lockDirectory(ctx, c.Directory)
	if err != nil {
		return err
	}
	defer lock.Close()
	if err := os.Remove(c.getDownMarker()); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	stoppedNodes := slices.DeleteFunc(slices.Clone(c.Nodes), (*Node).IsRunning)
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	storageNodes := c.GetNodes(identity.Storage)
	// Storage nodes wait for each other, so all must be started before any is awaited.
	if err := forEachNode(storageNodes, (*Node).Start); err != nil {
		cancel(err)
	}
	for _, nodes := range [][]*Node{storageNodes, slices.Concat(c.GetNodes(identity.Executor), c.GetNodes(Gateway))} {
		_ = forEachNode(nodes, func(node *Node) error { // The cause of ctx is the first error.
			err := ctx.Err()
			if err == nil && node.Role != identity.Storage {
				err = node.Start()
			}
			if err == nil {
				err = node.WaitReady(ctx)
			}
			if err != nil {
				cancel(fmt.Errorf("start %s: %w", node.Name, err))
			}
			return nil
		})
	}
	if ctx.Err() == nil {
		if err := c.OpenCells(ctx); err != nil {
			cancel(err)
		}
	}
	if err := context.Cause(ctx); err != nil {
		return errors.Join(err, forEachNode(stoppedNodes, func(node *Node) error { return node.Stop(context.WithoutCancel(ctx)) }))
	}
	return nil
}

// GetFirstSocket returns the socket of the first executor of the cluster in directory, without reading cluster.json.
func GetFirstSocket(directory string) string {
	return newNode(directory, identity.Executor, 0, 0, 0).Socket
}
