// Package testcluster runs a cluster for a test. With -tags integration each node is a process. Without it, the nodes
// are goroutines in a package whose TestMain is scenario.RunTests, and the cluster tests of other packages skip.
//
// When the test ends it stops the nodes, removes their mounts and files, and fails the test
// if a node panicked, reported a data race or exited unasked. A failed test prints the end of
// each log. With SNAPWS_KEEP=1 it also keeps the cluster's directory.
//
// Methods fail the test on error, so only the test's own goroutine may call them.
package testcluster

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/moby/sys/mountinfo"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/internal/cluster/identity"
	"github.com/quillfern/snapws/internal/dev/devcluster"
	"github.com/quillfern/snapws/internal/executor/runguard"
	"github.com/quillfern/snapws/test/integration"
)

// WaitTimeout bounds each wait for something that must happen. It detects a stall, and is no speed target.
const WaitTimeout = 2 * time.Minute

// BinaryName is the base name of Cluster.Binary.
const BinaryName = "snapws"

// The snapshot backends.
const (
	Overlay = "overlay"
	Copy    = "copy"
)

// Config describes a cluster.
type Config struct {
	// BackupLocation and BackupName select a backup to start from.
	BackupLocation, BackupName string
	// The defaults are 2 executors and 3 storage nodes, or 1 storage node if the nodes are goroutines.
	StorageCount, ExecutorCount, GatewayCount int
	// CellCount defaults to 1. Each cell has StorageCount nodes.
	CellCount int
	// Backend is Overlay, Copy, or "" for the executor's choice. Without privilege, Overlay skips the test.
	Backend                                   string
	StorageFlags, ExecutorFlags, GatewayFlags []string
	// Binary defaults to GetBinary.
	Binary string
	// Overrides replaces the results of failpoint.Override in every node.
	Overrides map[string]int64
}

// Cluster is a test's cluster.
type Cluster struct {
	// Directory holds everything, and is accessible to all users.
	Directory string
	Binary    string
	Dev       *devcluster.Cluster
	Storage   []*Node
	Executors []*Node
	Gateways  []*Node
	t         testing.TB
	// workDirectory holds the results of NewPath.
	workDirectory string
	pathCount     *atomic.Int64
}

// RequirePrivilege is RequireIntegration for a test that also mounts file systems.
func RequirePrivilege(t testing.TB) {
	t.Helper()
	RequireIntegration(t)
	if !HasPrivilege() {
		integration.SkipUnlessRequired(t, "this test needs CAP_SYS_ADMIN and a kernel with overlayfs and EROFS")
	}
}

// HasPrivilege reports whether this process can mount overlayfs and EROFS.
func HasPrivilege() bool {
	for _, name := range []string{"overlay", "erofs"} {
		descriptor, err := unix.Fsopen(name, unix.FSOPEN_CLOEXEC)
		if err != nil {
			return false
		}
		unix.Close(descriptor)
	}
	return true
}

// RunOnEachBackend runs test as a subtest for Copy and, with -tags integration, for Overlay.
func RunOnEachBackend(t *testing.T, test func(t *testing.T, backend string)) {
	if IsIntegration {
		t.Run(Overlay, func(t *testing.T) { test(t, Overlay) })
	}
	t.Run(Copy, func(t *testing.T) { test(t, Copy) })
}

// Start returns a cluster whose nodes are all ready.
func Start(t testing.TB, config Config) *Cluster {
	t.Helper()
	c := Init(t, config)
	c.StartAll()
	return c
}

// resolveConfig sets the defaults of config, and skips the test if this build or user cannot run such a cluster.
func resolveConfig(t testing.TB, config Config) Config {
	t.Helper()
	if config.Backend == Overlay {
		RequirePrivilege(t)
	}
	if runNode == nil || config.Binary != "" || config.Overrides != nil {
		RequireIntegration(t)
	}
	if runNode != nil {
		config.Backend, config.StorageCount = Copy, cmp.Or(config.StorageCount, 1)
	} else if config.Binary == "" {
		config.Binary = GetBinary(t)
	}
	return config
}

// Init creates a cluster without starting it.
func Init(t testing.TB, config Config) *Cluster {
	t.Helper()
	config = resolveConfig(t, config)
	directory, err := os.MkdirTemp("", "snapws-test")
	require.NoError(t, err)
	directory, err = filepath.EvalSymlinks(directory)
	require.NoError(t, err)
	c := &Cluster{Directory: directory, Binary: filepath.Join(directory, BinaryName), t: t, pathCount: new(atomic.Int64)}
	t.Cleanup(c.cleanUp)
	require.NoError(t, os.Chmod(directory, 0o755))
	c.workDirectory = filepath.Join(directory, "work")
	require.NoError(t, os.Mkdir(c.workDirectory, 0o755))
	if runNode != nil {
		config.Binary, err = os.Executable()
		require.NoError(t, err)
	}
	installBinary(t, config.Binary, c.Binary)
	c.Dev, err = devcluster.Init(t.Context(), devcluster.Config{
		BackupLocation: config.BackupLocation, BackupName: config.BackupName,
		Directory: directory, Binary: c.Binary, KillOnExit: true, CellCount: config.CellCount,
		GatewayCount: config.GatewayCount, GatewayFlags: config.GatewayFlags,
		StorageCount: cmp.Or(config.StorageCount, 3), ExecutorCount: cmp.Or(config.ExecutorCount, 2), StorageFlags: config.StorageFlags,
		ExecutorFlags: append([]string{"--backend", cmp.Or(config.Backend, "auto")}, config.ExecutorFlags...),
	})
	require.NoError(t, err)
	for _, node := range c.Dev.Nodes {
		c.AddNode(node).SetOverrides(config.Overrides)
	}
	return c
}

// AddNode makes the cluster responsible for a node that is not running yet.
func (c *Cluster) AddNode(process *devcluster.Node) *Node {
	node := &Node{Node: process, t: c.t, runner: processRunner{process}, overrides: map[string]int64{}}
	if runNode != nil {
		node.runner = &goroutineRunner{node: process}
	}
	node.prepareFailpoints()
	node.Environment = append(node.Environment, "SNAPWS_NO_CATCH_UP=true")                               // Its timer would change what a test's mounts fetch.
	node.Environment = append(node.Environment, "SNAPWS_SPARSE_POOL=true", "SNAPWS_POOL_HEADROOM=16GiB") // Hundreds of executors share the disk.
	node.Environment = append(node.Environment, runguard.RegistryVariable+"="+c.Directory)               // It must not call the runs of other tests.
	switch node.Role {
	case identity.Storage:
		c.Storage = append(c.Storage, node)
	case devcluster.Gateway:
		c.Gateways = append(c.Gateways, node)
	default:
		node.Client = client.New(node.Socket)
		c.Executors = append(c.Executors, node)
	}
	return node
}

// EnableCatchUp restores the product's default from the node's next start: it fetches large commits without a mount.
func (n *Node) EnableCatchUp() { n.Environment = append(n.Environment, "SNAPWS_NO_CATCH_UP=false") }

// ListNodes returns the storage nodes, the executors and then the gateways.
func (c *Cluster) ListNodes() []*Node { return slices.Concat(c.Storage, c.Executors, c.Gateways) }

// StartAll starts the nodes that are not running, and waits until all are ready.
func (c *Cluster) StartAll() {
	c.t.Helper()
	for _, nodes := range [][]*Node{c.Storage, slices.Concat(c.Executors, c.Gateways)} {
		for _, node := range nodes {
			node.Start()
		}
		for _, node := range nodes {
			node.WaitReady()
		}
	}
	require.NoError(c.t, c.Dev.OpenCells(c.t.Context()))
}

// NewPath returns an unused path for a mount or a scratch directory. Any goroutine may call it.
func (c *Cluster) NewPath() string {
	return filepath.Join(c.workDirectory, fmt.Sprint(c.pathCount.Add(1)))
}

// NewDirectory creates an empty directory at NewPath.
func (c *Cluster) NewDirectory() string {
	c.t.Helper()
	path := c.NewPath()
	require.NoError(c.t, os.Mkdir(path, 0o755))
	return path
}

// Create creates workspace through the first executor, from a directory or, with "", empty.
func (c *Cluster) Create(workspace, from string) {
	c.t.Helper()
	_, err := c.Executors[0].Client.Create(c.t.Context(), workspace, client.CreateOptions{From: from})
	require.NoError(c.t, err)
}

// Mount mounts workspace at a new path on executor.
func (c *Cluster) Mount(executor *Node, workspace string, options client.MountOptions) client.Mount {
	c.t.Helper()
	mount, err := executor.Client.Mount(c.t.Context(), workspace, c.NewPath(), options)
	require.NoError(c.t, err)
	return mount
}

// RunCLI runs snapws against executor, and returns its standard output and exit code. It logs standard error.
func (c *Cluster) RunCLI(executor *Node, arguments ...string) (output string, exitCode int) {
	c.t.Helper()
	command := exec.CommandContext(c.t.Context(), c.Binary, arguments...)
	var standardError bytes.Buffer
	command.Env, command.Stderr = append(os.Environ(), "SNAPWS_SOCKET="+executor.Socket), &standardError
	data, err := command.Output()
	if _, hasExited := errors.AsType[*exec.ExitError](err); !hasExited {
		require.NoError(c.t, err)
	}
	if standardError.Len() > 0 {
		c.t.Logf("snapws %q: %s", arguments, &standardError)
	}
	return string(data), command.ProcessState.ExitCode()
}

// FindLeader returns the leader that the first answering executor names, or nil. Any goroutine may call it.
func (c *Cluster) FindLeader(ctx context.Context) *Node { return c.FindCellLeader(ctx, 0) }

// FindCellLeader is FindLeader for any cell.
func (c *Cluster) FindCellLeader(ctx context.Context, cell int) *Node {
	for _, executor := range c.Executors {
		ctx, cancel := context.WithTimeout(ctx, 3*time.Second)
		status, _ := executor.Client.GetClusterStatus(ctx) // An error leaves Leader empty.
		cancel()
		if cell > 0 && cell < len(status.Cells) {
			status.Leader = status.Cells[cell].Leader
		}
		if index := slices.IndexFunc(c.Storage, func(node *Node) bool { return node.Name == status.Leader }); index >= 0 {
			return c.Storage[index]
		}
	}
	return nil
}

// WaitForLeader returns a leader that is running.
func (c *Cluster) WaitForLeader() *Node {
	c.t.Helper()
	var leader *Node
	WaitUntil(c.t, "a leader is elected", func() bool {
		leader = c.FindLeader(c.t.Context())
		return leader != nil && leader.IsRunning()
	})
	return leader
}

// WaitUntil polls isDone on the test's goroutine, and fails the test after WaitTimeout.
func WaitUntil(t testing.TB, description string, isDone func() bool) {
	t.Helper()
	for deadline := time.Now().Add(WaitTimeout); !isDone(); time.Sleep(20 * time.Millisecond) {
		require.True(t, time.Now().Before(deadline), "timeout after %v while waiting until %s", WaitTimeout, description)
	}
}

// DetachMounts detaches every kernel mount that is at or under directory, or has its source there.
func DetachMounts(directory string) error {
	isInside := func(path string) bool { return strings.HasPrefix(path+"/", directory+"/") }
	mounts, err := mountinfo.GetMounts(func(mount *mountinfo.Info) (skip, stop bool) {
		return !isInside(mount.Mountpoint) && !isInside(mount.Source), false
	})
	for _, mount := range slices.Backward(mounts) {
		// After EINVAL or ENOENT the mount is already gone.
		if unmountErr := unix.Unmount(mount.Mountpoint, unix.MNT_DETACH); unmountErr != nil && unmountErr != unix.EINVAL && unmountErr != unix.ENOENT {
			err = errors.Join(err, fmt.Errorf("unmount %q: %w", mount.Mountpoint, unmountErr))
		}
	}
	return err
}

func (c *Cluster) cleanUp() {
	c.t.Helper()
	// Pausing first keeps the nodes from logging each other's exit.
	for _, node := range c.ListNodes() {
		require.NoError(c.t, node.Signal(unix.SIGSTOP))
	}
	for _, node := range slices.Backward(c.ListNodes()) {
		node.shutDown()
	}
	for _, node := range c.ListNodes() {
		node.checkLog()
	}
	c.reportLogs()
	require.NoError(c.t, DetachMounts(c.Directory))
	if c.t.Failed() && os.Getenv("SNAPWS_KEEP") == "1" {
		c.t.Logf("kept %s", c.Directory)
		return
	}
	removeTree(c.t, c.Directory)
}

// reportLogs prints the end of each process's log if the test has failed.
func (c *Cluster) reportLogs() {
	if !c.t.Failed() || runNode != nil {
		return
	}
	for _, node := range c.ListNodes() {
		c.t.Logf("end of the log of %s:\n%s", node.Name, node.readLogTail())
	}
	c.saveLogs()
}

// HistoryFileName names the file in Cluster.Directory to which a failed test writes its recorded requests.
const HistoryFileName = "history.jsonl"

// saveLogs copies the nodes' logs, and the history of requests if the test wrote one, into $SNAPWS_LOG_DIRECTORY, if that is set.
func (c *Cluster) saveLogs() {
	root := os.Getenv("SNAPWS_LOG_DIRECTORY")
	if root == "" {
		return
	}
	directory := filepath.Join(root, filepath.Base(c.Directory))
	assert.NoError(c.t, os.MkdirAll(directory, 0o755))
	for _, node := range c.ListNodes() {
		data, _ := os.ReadFile(node.LogFile) // A node that never started has no log.
		assert.NoError(c.t, os.WriteFile(filepath.Join(directory, node.Name+".log"), data, 0o644))
	}
	if data, err := os.ReadFile(filepath.Join(c.Directory, HistoryFileName)); err == nil {
		assert.NoError(c.t, os.WriteFile(filepath.Join(directory, HistoryFileName), data, 0o644))
	}
	c.t.Logf("the whole logs are in %s", directory)
}

// removeTree also removes directories that their owner cannot write.
func removeTree(t testing.TB, directory string) {
	t.Helper()
	if os.RemoveAll(directory) != nil {
		RunTool(t, "chmod", "-R", "u+rwX", directory)
		require.NoError(t, os.RemoveAll(directory))
	}
}
