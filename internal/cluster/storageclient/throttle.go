package storageclient

import (
	"context"
	"slices"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/quillfern/snapws/internal/apierror"
)

const (
	// minThrottledMounts is small enough for the leader's queue to hold those of 1,000 executors.
	minThrottledMounts = 2
	// The limit doubles with each doublingInterval since the last rejection, and ends after overloadPeriod.
	doublingInterval       = time.Second
	overloadPeriod         = 10 * doublingInterval
	maxThrottledNamespaces = 1024
)

// mountThrottle keeps the backlog of an overloaded leader in the executors. There it costs nothing, while each rejection takes
// processor time from the leader. Only a rejection starts it: on a slow network the throttle itself would be the bottleneck.
type mountThrottle struct {
	byNamespace *lru.Cache[string, *mountWindow]
}

// A mountWindow limits the concurrent attempts of one namespace.
type mountWindow struct {
	mutex         sync.Mutex
	rejectionTime time.Time
	runningCount  int
	waiters       []chan struct{}
}

func newMountThrottle() mountThrottle {
	byNamespace, _ := lru.New[string, *mountWindow](maxThrottledNamespaces) // The size is positive.
	return mountThrottle{byNamespace}
}

// admitAttempt returns the function to call with the attempt's error.
func (t mountThrottle) admitAttempt(ctx context.Context, namespace string) (finish func(error), err error) {
	window, isThrottled := t.byNamespace.Get(namespace)
	if isThrottled {
		if err := window.acquireSlot(ctx); err != nil {
			return nil, err
		}
	}
	return func(err error) {
		if response, ok := apierror.FromConnect(err); ok && response.Code == apierror.Busy {
			t.recordRejection(namespace)
		}
		if isThrottled {
			window.releaseSlot()
		}
	}, nil
}

func (t mountThrottle) recordRejection(namespace string) {
	if window, exists, _ := t.byNamespace.PeekOrAdd(namespace, &mountWindow{rejectionTime: time.Now()}); exists {
		window.update(func() { window.rejectionTime = time.Now() })
	}
}

// update calls change with the mutex, and then admits the waiters that fit.
func (w *mountWindow) update(change func()) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	change()
	age := time.Since(w.rejectionTime)
	for len(w.waiters) > 0 && (age >= overloadPeriod || w.runningCount < minThrottledMounts<<(age/doublingInterval)) {
		close(w.waiters[0])
		w.waiters, w.runningCount = w.waiters[1:], w.runningCount+1
	}
}

func (w *mountWindow) acquireSlot(ctx context.Context) error {
	admitted := make(chan struct{})
	w.update(func() { w.waiters = append(w.waiters, admitted) })
	select {
	case <-admitted:
		return nil
	case <-ctx.Done():
	}
	w.update(func() {
		if index := slices.Index(w.waiters, admitted); index >= 0 {
			w.waiters = slices.Delete(w.waiters, index, index+1)
		} else {
			w.runningCount--
		}
	})
	return ctx.Err()
}

func (w *mountWindow) releaseSlot() { w.update(func() { w.runningCount-- }) }
