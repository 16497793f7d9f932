package testcluster

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"testing"

	"github.com/quillfern/snapws/internal/dev/devcluster"
	"github.com/quillfern/snapws/internal/platform/failpoint"
)

// runNode is nil if each node is a process.
var runNode func(ctx context.Context, arguments []string) error

// UseGoroutines makes the nodes of every cluster calls of run in this process, on the copy backend. Only a TestMain may call it.
func UseGoroutines(run func(ctx context.Context, arguments []string) error) { runNode = run }

// runTestsWithNodeLog is runTests for nodes in this process. They share one log, which is retained after a failure.
func runTestsWithNodeLog(m *testing.M) (exitCode int, err error) {
	log, err := os.CreateTemp("", "snapws-test-log")
	if err != nil {
		return 0, err
	}
	slog.SetDefault(slog.New(slog.NewTextHandler(log, nil)))
	exitCode = runTests(m)
	if report := findCrashReport(log.Name()); report != nil {
		return 0, fmt.Errorf("%s reports a panic or a divergence:\n%s", log.Name(), report)
	}
	if exitCode != 0 {
		fmt.Println("the log of all nodes is", log.Name())
		return exitCode, nil
	}
	return 0, os.Remove(log.Name())
}

// nodeRunner runs one node of a Cluster: as a process, or as goroutines of the test.
type nodeRunner interface {
	// Start does nothing if the node is running.
	Start() error
	IsRunning() bool
	Stop(ctx context.Context) error
	enableFailpoint(name string, handler failpoint.Handler) (disable func(), err error)
}

type processRunner struct{ *devcluster.Node }

func (r processRunner) enableFailpoint(name string, handler failpoint.Handler) (func(), error) {
	return failpoint.Serve(getFailpointDirectory(r.Node), name, handler)
}

// goroutineRunner runs the same command line as processRunner, with the same sockets and files.
type goroutineRunner struct {
	node       *devcluster.Node
	failpoints failpoint.Set
	cancel     context.CancelFunc
	// exited is nil before the first Start. Its cause is the node's result.
	exited context.Context
}

func (r *goroutineRunner) Start() error {
	if r.IsRunning() {
		return nil
	}
	ctx, cancel := context.WithCancel(failpoint.WithSet(context.Background(), &r.failpoints))
	exited, reportExit := context.WithCancelCause(context.Background())
	r.cancel, r.exited = cancel, exited
	go func() {
		err := runNode(ctx, r.node.Argv[1:])
		if ctx.Err() == nil {
			slog.Error("node exited", "directory", r.node.DataDirectory, "error", err)
		}
		reportExit(err)
	}()
	return nil
}

func (r *goroutineRunner) IsRunning() bool { return r.exited != nil && r.exited.Err() == nil }

func (r *goroutineRunner) Stop(ctx context.Context) error {
	if !r.IsRunning() {
		return nil
	}
	r.cancel()
	select {
	case <-r.exited.Done():
		return nil
	case <-ctx.Done():
		return fmt.Errorf("stop %s: %w", r.node.Name, ctx.Err())
	}
}

func (r *goroutineRunner) enableFailpoint(name string, handler failpoint.Handler) (func(), error) {
	return r.failpoints.Enable(name, handler), nil
}
