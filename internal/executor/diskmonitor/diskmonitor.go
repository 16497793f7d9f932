// Package diskmonitor detects that the executor's disk no longer completes writes. See journal/slow-executors.md.
package diskmonitor

import (
	"context"
	"log/slog"
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/internal/platform/failpoint"
)

const (
	probeInterval = 500 * time.Millisecond
	// StallTimeout and probeInterval add up to less than the 2 s for which a merge may hold up other writers without progress.
	StallTimeout = 1250 * time.Millisecond
	// HangTimeout is longer, because a busy disk must not take its executor out of service.
	HangTimeout = 5 * time.Second
)

// A Condition is set while a probe has been outstanding for its timeout. The zero value is never set.
type Condition struct {
	mutex sync.Mutex
	isSet bool
	// changed is nil until it is needed.
	changed chan struct{}
}

// Get returns the condition's value, and a channel that is closed at its next change.
func (c *Condition) Get() (isSet bool, changed <-chan struct{}) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.changed == nil {
		c.changed = make(chan struct{})
	}
	return c.isSet, c.changed
}

// Set changes the value.
func (c *Condition) Set(isSet bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isSet != isSet && c.changed != nil {
		close(c.changed)
		c.changed = nil
	}
	c.isSet = isSet
}

// WaitFor returns nil once the condition has the value expected, or else the error of ctx.
func (c *Condition) WaitFor(ctx context.Context, expected bool) error {
	for isSet, changed := c.Get(); isSet != expected; isSet, changed = c.Get() {
		select {
		case <-changed:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// Monitor has the conditions of one disk: Stalled after StallTimeout, and Hung after HangTimeout.
type Monitor struct{ Stalled, Hung Condition }

// Run calls probe at intervals, one call at a time, until ctx ends.
func (m *Monitor) Run(ctx context.Context, probe func()) {
	for {
		finished := make(chan struct{})
		go func() {
			defer close(finished)
			_ = failpoint.Inject(ctx, "executor.disk-probe") // A probe can only be slow.
			probe()
		}()
		m.waitForProbe(finished)
		select {
		case <-ctx.Done():
			return
		case <-time.After(probeInterval):
		}
	}
}

func (m *Monitor) waitForProbe(finished <-chan struct{}) {
	for start, stall, hang := time.Now(), time.After(StallTimeout), time.After(HangTimeout); ; {
		select {
		case <-stall:
			m.Stalled.Set(true)
		case <-hang:
			slog.Error("the disk of the data directory completes no write", "duration", HangTimeout)
			m.Hung.Set(true)
		case <-finished:
			if isHung, _ := m.Hung.Get(); isHung {
				slog.Info("the disk of the data directory responds again", "duration", time.Since(start))
			}
			m.Stalled.Set(false)
			m.Hung.Set(false)
			return
		}
	}
}

// WriteProbe overwrites one byte of the file at path, and waits for the device. It needs no journal commit and no cache flush,
// so other programs' fsyncs hardly delay it. An error is a response too, and the write that needs the disk reports its own.
func WriteProbe(path string) {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return
	}
	defer file.Close()
	if _, err := file.Write([]byte{0}); err == nil {
		_ = unix.SyncFileRange(int(file.Fd()), 0, 0, unix.SYNC_FILE_RANGE_WRITE_AND_WAIT)
	}
}
