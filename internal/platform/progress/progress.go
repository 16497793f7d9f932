// Package progress carries the progress and the timings of a call in its context.
package progress

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quillfern/snapws/proto/pb"
)

// Tracker holds the progress of one call. Begin and Add do nothing on a nil Tracker.
type Tracker struct {
	mutex                 sync.Mutex
	phase                 string
	doneBytes, totalBytes int64
	report
	uploadedBytes, payloadBytes atomic.Int64
}

type trackerKey struct{}

// With returns a context that carries a new Tracker.
func With(ctx context.Context) (context.Context, *Tracker) {
	tracker := &Tracker{report: report{timedPhase: PhaseQueue, phaseStart: time.Now(), durations: map[string]time.Duration{}}}
	return context.WithValue(ctx, trackerKey{}, tracker), tracker
}

// From returns the Tracker of ctx, or nil.
func From(ctx context.Context) *Tracker {
	tracker, _ := ctx.Value(trackerKey{}).(*Tracker)
	return tracker
}

// Begin starts a phase that transfers bytes, and times it as Enter does. totalBytes is 0 if it is unknown.
func (t *Tracker) Begin(phase string, totalBytes int64) {
	if t != nil {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		t.phase, t.doneBytes, t.totalBytes = phase, 0, totalBytes
		t.enterPhase(phase)
	}
}

// Add counts byteCount bytes of the current phase as done.
func (t *Tracker) Add(byteCount int64) {
	if t != nil {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		t.doneBytes += byteCount
	}
}

// Get returns the current progress.
func (t *Tracker) Get() *pb.Progress {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return &pb.Progress{Phase: t.phase, DoneBytes: t.doneBytes, TotalBytes: t.totalBytes}
}
