package memorylimit

import (
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"runtime"
	"runtime/metrics"
	"sync"
	"time"

	"github.com/KimMachineGun/automemlimit/memlimit"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/platform/failpoint"
)

// Budgets bound each kind of work, but not their sum, nor what open mounts retain. This file admits large work by the measured heap,
// so that it waits or fails where the kernel would kill the process. GOMEMLIMIT has no effect on it. See journal/request-budgets.md.

// A Priority is the percentage of the process's memory up to which the live heap may grow for a kind of work.
type Priority int64

const (
	// Optional work only makes a later call faster.
	Optional Priority = 35
	// Mounting leaves room for the scans without which open mounts cannot end.
	Mounting Priority = 60
	// NewWork is that of a call which has nothing to lose.
	NewWork Priority = 70
	// Capturing is above NewWork so that open mounts can be saved, and Committing above it so that waiting captures can end.
	Capturing  Priority = 75
	Committing Priority = 82
)

const (
	// A reservation of up to maxUnreservedBytes is not counted, and waits for no other.
	maxUnreservedBytes = 32 << 10
	// BeginNewWork admits work of up to MaxSmallBytes at once.
	MaxSmallBytes = 1 << 20
	// maxWait bounds the wait for memory. The mounts that hold it may never end.
	maxWait               = 30 * time.Second
	pollInterval          = 50 * time.Millisecond
	minCollectionInterval = time.Second
	announcementPeriod    = 5 * time.Second
)

// ErrExhausted is the cause of each busy error of a Heap.
var ErrExhausted = errors.New("the server's memory is in use")

// A Heap admits work into the memory of a process. It is safe for concurrent use.
type Heap struct {
	totalBytes int64
	// measure returns the result of the last collection, and the size with all later allocations. collect runs a collection.
	measure func() (liveBytes, allocatedBytes int64)
	collect func()
	// retrySlot is a lock that a cancelled call can stop waiting for. It guards retrySuccessTime.
	retrySlot        chan struct{}
	retrySuccessTime time.Time

	mutex          sync.Mutex
	reservedBytes  int64
	collectionTime time.Time
}

// GetHeap returns that of this process. Its memory is the limit of its cgroup, or else that of the machine.
var GetHeap = sync.OnceValue(func() *Heap {
	totalBytes := getMachineBytes()
	if limit, err := memlimit.FromCgroup(); err == nil && limit > 0 {
		totalBytes = min(totalBytes, int64(min(limit, math.MaxInt64)))
	}
	return newHeap(failpoint.Override("memorylimit.total-bytes", totalBytes), measureHeap, runtime.GC)
})

func newHeap(totalBytes int64, measure func() (liveBytes, allocatedBytes int64), collect func()) *Heap {
	return &Heap{totalBytes: totalBytes, measure: measure, collect: collect, retrySlot: make(chan struct{}, 1)}
}

func measureHeap() (liveBytes, allocatedBytes int64) {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/objects:bytes"}, {Name: "/memory/classes/heap/stacks:bytes"}}
	metrics.Read(samples)
	addStacks := func(sample metrics.Sample) int64 {
		return failpoint.Override("memorylimit.heap-bytes", int64(sample.Value.Uint64()+samples[2].Value.Uint64()))
	}
	return addStacks(samples[0]), addStacks(samples[1])
}

func (h *Heap) getCapacity(priority Priority) int64 { return h.totalBytes / 100 * int64(priority) }

// CheckSize fails with limit_exceeded if byteCount would not fit in an idle process. subject names what takes them.
func (h *Heap) CheckSize(priority Priority, byteCount int64, subject string) error {
	maxBytes := h.getCapacity(priority) / 10 * 9 // An idle process has a heap too.
	if byteCount <= maxBytes {
		return nil
	}
	return apierror.New(apierror.LimitExceeded, "%s would take about %d bytes of memory, and the server's limit of %d allows %d: use a server with more memory",
		subject, byteCount, h.totalBytes, maxBytes)
}

// Check fails as busy unless byteCount more bytes fit beside the live heap. It is for work that has begun, so it ignores reservations.
func (h *Heap) Check(priority Priority, byteCount int64, subject string) error {
	maxLiveBytes := h.getCapacity(priority) - byteCount
	liveBytes, allocatedBytes := h.measure()
	mayExceed := liveBytes > maxLiveBytes || allocatedBytes > maxLiveBytes && byteCount > MaxSmallBytes
	if mayExceed && priority != Optional && h.isCollectionDue() {
		h.collect()
		liveBytes, _ = h.measure()
	}
	if liveBytes <= maxLiveBytes {
		return nil
	}
	return apierror.New(apierror.Busy, "%w, with a heap of %d bytes under a limit of %d, so %s does not fit: try again when other mounts and calls have ended",
		ErrExhausted, liveBytes, h.totalBytes, subject)
}

func (h *Heap) isCollectionDue() bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if time.Since(h.collectionTime) < minCollectionInterval {
		return false
	}
	h.collectionTime = time.Now()
	return true
}

// TryReserve is Check for work that has allocated nothing yet. Later reservations count byteCount until the caller calls release.
func (h *Heap) TryReserve(priority Priority, byteCount int64, subject string) (release func(), _ error) {
	if err := h.CheckSize(priority, byteCount, subject); err != nil {
		return nil, err
	} else if byteCount <= maxUnreservedBytes {
		return func() {}, h.Check(priority, byteCount, subject)
	}
	release = func() { h.addReservedBytes(-byteCount) }
	if err := h.Check(priority, h.addReservedBytes(byteCount), subject); err != nil {
		release()
		return nil, err
	}
	return release, nil
}

func (h *Heap) addReservedBytes(byteCount int64) (sum int64) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.reservedBytes += byteCount
	return h.reservedBytes
}

// Announce is for admitted work that allocates byteCount next, and may then wait. It reserves them until release is called, or for announcementPeriod.
func (h *Heap) Announce(byteCount int64) (release func()) {
	if byteCount <= MaxSmallBytes {
		return func() {}
	}
	h.addReservedBytes(byteCount)
	releaseOnce := sync.OnceFunc(func() { h.addReservedBytes(-byteCount) })
	timer := time.AfterFunc(announcementPeriod, releaseOnce)
	return func() { timer.Stop(); releaseOnce() }
}

// Reserve repeats TryReserve while that is busy, for maxWait at most.
func (h *Heap) Reserve(ctx context.Context, priority Priority, byteCount int64, subject string) (release func(), err error) {
	for start := time.Now(); ; {
		if release, err = h.TryReserve(priority, byteCount, subject); !errors.Is(err, ErrExhausted) || time.Since(start) >= maxWait {
			return release, err
		}
		select {
		case <-ctx.Done():
			return nil, err
		case <-time.After(pollInterval/2 + rand.N(pollInterval)):
		}
	}
}

// BeginNewWork reserves byteCount, which may be too low, until the caller passes the result of its work to finish.
// If the heap outgrows Capturing meanwhile, it cancels workContext, and finish replaces the work's error by a busy one.
func (h *Heap) BeginNewWork(ctx context.Context, byteCount int64, subject string) (workContext context.Context, finish func(error) error, _ error) {
	if byteCount <= MaxSmallBytes {
		return ctx, func(err error) error { return err }, nil
	}
	release, err := h.Reserve(ctx, NewWork, byteCount, subject)
	if err != nil {
		return nil, nil, err
	}
	ctx, cancel := context.WithCancelCause(ctx)
	go func() {
		for ticks := time.Tick(pollInterval); ctx.Err() == nil; {
			select {
			case <-ctx.Done():
			case <-ticks:
				if err := h.Check(Capturing, 0, subject); err != nil {
					cancel(err)
				}
			}
		}
	}()
	return ctx, func(err error) error {
		defer release()
		if cancel(nil); err != nil && errors.Is(context.Cause(ctx), ErrExhausted) {
			return context.Cause(ctx)
		}
		return err
	}, nil
}

// RetryInTurn calls work, and repeats it while it fails with ErrExhausted, for one caller at a time.
// It gives up once none of them has succeeded for maxWait.
func (h *Heap) RetryInTurn(ctx context.Context, work func() error) (err error) {
	err = work()
	for failureTime := time.Now(); errors.Is(err, ErrExhausted); {
		select {
		case <-ctx.Done():
			return err
		case <-time.After(minCollectionInterval):
		}
		select {
		case <-ctx.Done():
			return err
		case h.retrySlot <- struct{}{}:
		}
		if min(time.Since(failureTime), time.Since(h.retrySuccessTime)) >= maxWait {
			<-h.retrySlot
			return err
		}
		if err = work(); err == nil {
			h.retrySuccessTime = time.Now()
		}
		<-h.retrySlot
	}
	return err
}
