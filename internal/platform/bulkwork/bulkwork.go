// Package bulkwork keeps the processing of large transfers from delaying the small requests that a run waits for.
//
// The Go scheduler has no priorities, and polls the network only every 10 ms while all of its processors are busy. So while such
// requests compete with bulk tasks, the runtime gets one processor more than there are cores, and the tasks leave that one idle.
// At other times nothing changes, because the spare processor makes a transfer slower. See journal/miss-latency.md.
package bulkwork

import (
	"context"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// The limit begins when minTaskCount tasks have started during one foreground request, and ends limitPeriod after the last request.
	minTaskCount = 4
	limitPeriod  = 100 * time.Millisecond
)

// A Limiter changes GOMAXPROCS, so a process has at most one. A nil Limiter does nothing.
type Limiter struct {
	taskCount atomic.Int64
	// slots has one element for each running task. It is nil while there is no limit.
	slots atomic.Pointer[chan struct{}]

	// mutex serializes the changes of slots, and guards the remaining fields.
	mutex sync.Mutex
	// foregroundCount is the number of requests in progress, and foregroundTime is when the last one ended.
	foregroundCount int
	foregroundTime  time.Time
}

// RunTask calls task, unless ctx ends while it waits for a slot. task must wait neither for the network nor for another task.
func (l *Limiter) RunTask(ctx context.Context, task func() error) error {
	if l == nil {
		return task()
	}
	l.taskCount.Add(1)
	if slots := l.slots.Load(); slots != nil {
		select {
		case *slots <- struct{}{}:
			defer func() { <-*slots }()
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return task()
}

// BeginForeground marks a request that is no task and that a run waits for, until the result is called.
func (l *Limiter) BeginForeground() (end func()) {
	if l == nil {
		return func() {}
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.foregroundCount++
	previousTaskCount := l.taskCount.Load()
	return func() {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.foregroundCount, l.foregroundTime = l.foregroundCount-1, time.Now()
		if l.slots.Load() == nil && l.taskCount.Load()-previousTaskCount >= minTaskCount {
			slots := make(chan struct{}, runtime.GOMAXPROCS(0))
			l.slots.Store(&slots)
			runtime.GOMAXPROCS(cap(slots) + 1)
			time.AfterFunc(limitPeriod, l.endLimitIfIdle)
		}
	}
}

func (l *Limiter) endLimitIfIdle() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.foregroundCount > 0 || time.Since(l.foregroundTime) < limitPeriod {
		time.AfterFunc(limitPeriod, l.endLimitIfIdle)
	} else if slots := l.slots.Swap(nil); os.Getenv("GOMAXPROCS") != "" {
		runtime.GOMAXPROCS(cap(*slots))
	} else {
		runtime.SetDefaultGOMAXPROCS() // The runtime follows the cgroup's limit again.
	}
}

type limiterKey struct{}

// WithLimiter makes the transfers under the returned context decode, verify and deliver their content as tasks of limiter.
func WithLimiter(ctx context.Context, limiter *Limiter) context.Context {
	return context.WithValue(ctx, limiterKey{}, limiter)
}

// GetLimiter returns that of WithLimiter, or nil.
func GetLimiter(ctx context.Context) *Limiter {
	limiter, _ := ctx.Value(limiterKey{}).(*Limiter)
	return limiter
}
