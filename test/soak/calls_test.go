//go:build integration

package soak

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/internal/dev/bench"
)

// callLog holds the latencies of the calls that ended since the last summary, and the open mounts.
type callLog struct {
	mutex      sync.Mutex
	latencies  map[string][]time.Duration
	errorCount int
	// openMounts maps each mount's directory to its workspace.
	openMounts map[string]string
}

func (l *callLog) addCall(name string, start time.Time, err error, onSuccess func()) {
	latency := time.Since(start)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.latencies[name] = append(l.latencies[name], latency)
	if err == nil {
		onSuccess()
	} else if !errors.Is(err, client.ErrConflict) {
		l.errorCount++
	}
}

// takeSummary describes the calls and forgets them.
func (l *callLog) takeSummary(hottestWorkspace string) string {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	hottestCount := 0
	for _, workspace := range l.openMounts {
		if workspace == hottestWorkspace {
			hottestCount++
		}
	}
	summary := fmt.Sprintf("open=%d hottest=%d errors=%d", len(l.openMounts), hottestCount, l.errorCount)
	for _, name := range []string{"locate", "mount", "commit", "unmount"} {
		if values := slices.Sorted(slices.Values(l.latencies[name])); len(values) > 0 {
			summary += fmt.Sprintf(" %s_ms=%.1f/%.1f", name, values[len(values)/2].Seconds()*1000, values[len(values)*99/100].Seconds()*1000)
		}
	}
	clear(l.latencies)
	l.errorCount = 0
	return summary
}

// observedClient adds the calls of runs to a callLog.
type observedClient struct {
	bench.Client
	log *callLog
	// aborted ends when the nodes have been killed.
	aborted context.Context
}

func (c observedClient) Locate(ctx context.Context, workspace string) ([]client.Location, error) {
	start := time.Now()
	locations, err := c.Client.Locate(ctx, workspace)
	c.log.addCall("locate", start, err, func() {})
	return locations, err
}

func (c observedClient) Mount(ctx context.Context, workspace, directory string, options client.MountOptions) (client.Mount, error) {
	start := time.Now()
	mount, err := c.Client.Mount(ctx, workspace, directory, options)
	c.log.addCall("mount", start, err, func() { c.log.openMounts[directory] = workspace })
	return mount, err
}

func (c observedClient) Commit(ctx context.Context, directory string, options client.CommitOptions) (client.CommitResult, error) {
	start := time.Now()
	result, err := c.Client.Commit(ctx, directory, options)
	c.log.addCall("commit", start, err, func() {})
	return result, err
}

func (c observedClient) Unmount(ctx context.Context, directory string, options client.UnmountOptions) error {
	if err := c.aborted.Err(); err != nil {
		return errors.Join(client.ErrNotFound, err) // The benchmark would retry any other error until its timeout.
	}
	start := time.Now()
	err := c.Client.Unmount(ctx, directory, options)
	c.log.addCall("unmount", start, err, func() { delete(c.log.openMounts, directory) })
	return err
}
