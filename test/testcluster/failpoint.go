package testcluster

import (
	"context"
	"encoding/json"
	"maps"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/dev/devcluster"
	"github.com/quillfern/snapws/internal/platform/failpoint"
)

// Failpoint is an enabled failpoint of one node. It stays enabled across restarts, until Disable or the end of the test.
type Failpoint struct {
	t        testing.TB
	name     string
	hitCount atomic.Int64
	// Disable releases the blocked goroutines, and lets later ones pass. Any goroutine may call it, except a handler.
	Disable func()
}

// GetHitCount returns how often the node has reached the failpoint.
func (f *Failpoint) GetHitCount() int { return int(f.hitCount.Load()) }

// WaitForHits waits until the node has reached the failpoint count times.
func (f *Failpoint) WaitForHits(count int) {
	f.t.Helper()
	WaitUntil(f.t, "the node reaches the failpoint "+f.name, func() bool { return f.GetHitCount() >= count })
}

// HandleAt runs handler in the test's process whenever the node reaches the failpoint name. Disable ends the handler's context.
func (n *Node) HandleAt(name string, handler failpoint.Handler) *Failpoint {
	n.t.Helper()
	point := &Failpoint{t: n.t, name: name}
	n.requireUnshared()
	disable, err := n.runner.enableFailpoint(name, func(ctx context.Context, detail string) error {
		point.hitCount.Add(1)
		return handler(ctx, detail)
	})
	require.NoError(n.t, err)
	point.Disable = sync.OnceFunc(disable)
	n.t.Cleanup(point.Disable)
	return point
}

// BlockAt blocks each goroutine that reaches the failpoint name, until Disable or the end of that goroutine's context.
func (n *Node) BlockAt(name string) *Failpoint {
	n.t.Helper()
	return n.HandleAt(name, func(ctx context.Context, _ string) error { <-ctx.Done(); return nil })
}

// DelayAt delays each goroutine that reaches the failpoint name.
func (n *Node) DelayAt(name string, delay time.Duration) *Failpoint {
	n.t.Helper()
	return n.HandleAt(name, func(ctx context.Context, _ string) error { Sleep(ctx, delay); return nil })
}

// Sleep returns after duration, or when ctx ends.
func Sleep(ctx context.Context, duration time.Duration) {
	select {
	case <-ctx.Done():
	case <-time.After(duration):
	}
}

// FailAt makes the failpoint name return an error with the message and the code of err.
func (n *Node) FailAt(name string, err error) *Failpoint {
	n.t.Helper()
	return n.HandleAt(name, func(context.Context, string) error { return err })
}

// CrashAt kills the node with SIGKILL when it next reaches the failpoint name, once. Call WaitForCrash before starting it again.
func (n *Node) CrashAt(name string) *Failpoint {
	n.t.Helper()
	n.requireOwnProcess()
	var hasCrashed atomic.Bool
	return n.HandleAt(name, func(context.Context, string) error {
		if hasCrashed.Swap(true) {
			return nil
		}
		return failpoint.ErrCrash
	})
}

// WaitForCrash waits until the node has exited at a failpoint.
func (n *Node) WaitForCrash() {
	n.t.Helper()
	WaitUntil(n.t, n.Name+" has crashed", func() bool { return !n.IsRunning() })
	n.isStarted = false
}

// SetOverrides sets the results of failpoint.Override for the names in overrides, from the node's next start.
func (n *Node) SetOverrides(overrides map[string]int64) {
	n.t.Helper()
	maps.Copy(n.overrides, overrides)
	text, err := json.Marshal(n.overrides)
	require.NoError(n.t, err)
	n.Environment = append(n.Environment, failpoint.OverridesVariable+"="+string(text))
}

func getFailpointDirectory(n *devcluster.Node) string {
	return filepath.Join(filepath.Dir(n.LogFile), "failpoints")
}

func (n *Node) prepareFailpoints() {
	n.t.Helper()
	require.NoError(n.t, os.MkdirAll(getFailpointDirectory(n.Node), 0o755))
	n.Environment = append(n.Environment, failpoint.DirectoryVariable+"="+getFailpointDirectory(n.Node))
}
