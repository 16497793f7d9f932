package testcluster

import (
	"context"
	"fmt"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
)

// shared holds the clusters that outlive their tests.
var shared struct {
	mutex sync.Mutex
	// owner is nil unless TestMain calls runTests.
	owner             *packageOwner
	clustersByBackend map[string]*Cluster
}

// GetShared returns the cluster of two executors that the package's tests share for backend. Its nodes refuse faults.
// A test must use workspace names of its own, and assert nothing about the whole cluster, such as its mounts or metrics.
func GetShared(t testing.TB, backend string) *Cluster {
	t.Helper()
	config := resolveConfig(t, Config{Backend: backend})
	shared.mutex.Lock()
	defer shared.mutex.Unlock()
	require.NotNil(t, shared.owner, "GetShared needs a TestMain that calls scenario.RunTests or RunInMountNamespace")
	if shared.clustersByBackend[config.Backend] == nil {
		shared.owner.runStep(func() { shared.clustersByBackend[config.Backend] = Start(shared.owner, config) })
	}
	original := shared.clustersByBackend[config.Backend]
	require.NotNil(t, original, "the shared cluster did not start")
	c := *original
	c.t, c.Storage, c.Executors = t, bindNodes(t, original.Storage), bindNodes(t, original.Executors)
	c.workDirectory = c.NewDirectory()
	t.Cleanup(c.discardMounts)
	t.Cleanup(c.reportLogs)
	return &c
}

// discardMounts ends the mounts that the test has left, whose descriptors would slow every later unmount.
func (c *Cluster) discardMounts() {
	ctx, cancel := context.WithTimeout(context.Background(), WaitTimeout)
	defer cancel()
	var group sync.WaitGroup
	defer group.Wait()
	for _, executor := range c.Executors {
		mounts, err := executor.Client.ListMounts(ctx)
		require.NoError(c.t, err)
		for _, mount := range mounts {
			if strings.HasPrefix(mount.Path, c.workDirectory+"/") {
				// A mount that refuses stays until the cluster stops.
				group.Go(func() { _ = executor.Client.Unmount(ctx, mount.Path, client.UnmountOptions{Discard: true}) })
			}
		}
	}
}

// bindNodes returns copies of nodes that report to t.
func bindNodes(t testing.TB, nodes []*Node) (copies []*Node) {
	for _, node := range nodes {
		copies = append(copies, &Node{Node: node.Node, Client: node.Client, t: t, runner: node.runner, isStarted: true, isShared: true})
	}
	return copies
}

// runTests runs the tests, stops the shared clusters, and returns the exit code.
func runTests(m *testing.M) int {
	shared.owner, shared.clustersByBackend = &packageOwner{}, map[string]*Cluster{}
	exitCode := m.Run()
	for _, cleanUp := range slices.Backward(shared.owner.cleanups) {
		shared.owner.runStep(cleanUp)
	}
	if shared.owner.hasFailed {
		return 1
	}
	return exitCode
}

// packageOwner is the testing.TB of the shared clusters. It implements only the methods that a Cluster calls.
type packageOwner struct {
	testing.TB
	cleanups  []func()
	hasFailed bool
}

// runStep gives step its own goroutine, which FailNow ends.
func (o *packageOwner) runStep(step func()) {
	var group sync.WaitGroup
	group.Go(step)
	group.Wait()
}

func (o *packageOwner) Cleanup(cleanUp func())   { o.cleanups = append(o.cleanups, cleanUp) }
func (o *packageOwner) Context() context.Context { return context.Background() }
func (o *packageOwner) Failed() bool             { return o.hasFailed }
func (o *packageOwner) FailNow()                 { o.hasFailed = true; runtime.Goexit() }
func (o *packageOwner) Helper()                  {}
func (o *packageOwner) Name() string             { return "shared cluster" }

func (o *packageOwner) Logf(format string, arguments ...any) { fmt.Printf(format+"\n", arguments...) }

func (o *packageOwner) Errorf(format string, arguments ...any) {
	o.hasFailed = true
	o.Logf("--- FAIL: shared cluster\n"+format, arguments...)
}
