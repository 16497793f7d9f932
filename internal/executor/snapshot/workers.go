package snapshot

import (
	"context"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quillfern/snapws/internal/format/chunk"
)

const (
	// maxWorkerCount is where a file system's locks stop more threads from helping.
	maxWorkerCount = 16
	// serialPeriod keeps a small traversal on one thread: waking others would cost more than it saves.
	serialPeriod = time.Millisecond
)

var chunkBuffers = sync.Pool{New: func() any { return new([chunk.MaxSize]byte) }}

// workers runs the nested loops of a tree traversal in parallel, and stops them all at the first error.
// An errgroup does not fit, because its limit would count the workers that only wait for an inner loop.
type workers struct {
	ctx         context.Context
	cancel      context.CancelCauseFunc
	credentials Credentials
	start       time.Time
	idleCount   atomic.Int32
	// isBackground marks work that no caller waits for.
	isBackground bool
}

// runWorkers calls function, and gives it and every worker the credentials.
func runWorkers(ctx context.Context, credentials Credentials, function func(*workers) error) error {
	return (&workers{credentials: credentials}).runFunction(ctx, min(runtime.GOMAXPROCS(0), maxWorkerCount), function)
}

// runBackgroundWorkers is runWorkers with the executor's credentials, on a quarter of the processors.
func runBackgroundWorkers(ctx context.Context, function func(*workers) error) error {
	return (&workers{isBackground: true}).runFunction(ctx, max(1, min(runtime.GOMAXPROCS(0), maxWorkerCount)/4), function)
}

func (w *workers) runFunction(ctx context.Context, workerCount int, function func(*workers) error) error {
	w.start = time.Now()
	w.ctx, w.cancel = context.WithCancelCause(ctx)
	defer w.cancel(nil)
	w.idleCount.Store(int32(workerCount - 1))
	return w.credentials.run(func() error { return function(w) })
}

// forEach calls function for each index below count, and returns when all calls have.
func (w *workers) forEach(count int, function func(index int) error) error {
	return w.forEachLimited(count, count, function)
}

// forEachLimited is forEach with about workerLimit workers at most.
func (w *workers) forEachLimited(count, workerLimit int, function func(index int) error) error {
	var next, addedCount atomic.Int64
	var group sync.WaitGroup
	var work func() error
	work = func() error {
		for index := int(next.Add(1) - 1); index < count && w.ctx.Err() == nil; index = int(next.Add(1) - 1) {
			if index+1 < count && int(addedCount.Load())+1 < workerLimit && w.reserveWorker() {
				addedCount.Add(1)
				group.Go(func() {
					defer w.idleCount.Add(1)
					w.recordError(w.credentials.run(work))
				})
			}
			if err := function(index); err != nil {
				return err
			}
		}
		return nil
	}
	w.recordError(work())
	w.idleCount.Add(1)
	group.Wait()
	w.idleCount.Add(-1)
	return context.Cause(w.ctx)
}

func (w *workers) reserveWorker() bool {
	count := w.idleCount.Load()
	return count > 0 && time.Since(w.start) > serialPeriod && w.idleCount.CompareAndSwap(count, count-1)
}

func (w *workers) recordError(err error) {
	if err != nil {
		w.cancel(err)
	}
}
