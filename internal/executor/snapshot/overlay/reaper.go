package overlay

import (
	"log/slog"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/quillfern/snapws/internal/platform/durable"
)

const (
	// A batch is collected for at most its delay, or until it has maxBatchLength elements. Beyond another such batch, unmounts wait.
	storeBatchDelay, pinBatchDelay = 20 * time.Millisecond, time.Second
	maxBatchLength                 = 128
	maxConcurrentDeletions         = 64
)

// A reaper releases what ended mounts held, in batches that share their syncs. See journal/warm-runs.md.
type reaper struct {
	mountsPath string
	stores     chan upperStore
	pins       chan endedPin
	// closeRequests has channels that are closed once the earlier pins are.
	closeRequests chan chan struct{}
	loops         sync.WaitGroup
	deletions     errgroup.Group
}

// An endedPin is the last descriptor of an overlay. remounted, unless it is nil, is closed once the overlay's freeze no longer uses it.
type endedPin struct {
	descriptor int
	remounted  chan struct{}
	holds      holds
}

func (p endedPin) close() error {
	if p.remounted != nil {
		<-p.remounted
	}
	return p.holds.closeAndRelease(p.descriptor)
}

func startReaper(mountsPath string) *reaper {
	r := &reaper{
		mountsPath: mountsPath, stores: make(chan upperStore, maxBatchLength), pins: make(chan endedPin, maxBatchLength), closeRequests: make(chan chan struct{}),
	}
	r.deletions.SetLimit(maxConcurrentDeletions)
	r.loops.Go(func() { processBatches(r.stores, nil, storeBatchDelay, r.deleteStores) })
	r.loops.Go(func() { processBatches(r.pins, r.closeRequests, pinBatchDelay, closeTogether) })
	return r
}

// addStore deletes the store of a mount whose private directory was removed.
func (r *reaper) addStore(ended upperStore) { r.stores <- ended }

// addPin closes the last descriptor of a writable overlay in the pool, which no process can reach.
func (r *reaper) addPin(pin endedPin) { r.pins <- pin }

// closePins returns once the pins that were added before the call are closed.
func (r *reaper) closePins() {
	done := make(chan struct{})
	r.closeRequests <- done
	<-done
}

// close completes all work. No other method may run during or after it.
func (r *reaper) close() {
	close(r.stores)
	close(r.pins)
	r.loops.Wait()
	_ = r.deletions.Wait() // No function fails.
}

// deleteStores first makes the end of the mounts durable, so that a power loss cannot restore one without its changes.
func (r *reaper) deleteStores(stores []upperStore) {
	if err := durable.SyncDirectory(r.mountsPath); err != nil {
		slog.Warn("cannot sync the end of a mount", "error", err)
	}
	for _, ended := range stores {
		r.deletions.Go(func() error { ended.Delete(); return nil })
	}
}

// closeTogether closes pins concurrently: the end of each overlay syncs the pool, and concurrent syncs share a transaction.
func closeTogether(pins []endedPin) {
	var closes sync.WaitGroup
	for _, pin := range pins {
		closes.Go(func() { _ = pin.close() }) // The descriptor is valid.
	}
	closes.Wait()
}

// processBatches passes the elements of queue to process until queue is closed. It closes each of flushRequests once the earlier elements are processed.
func processBatches[Element any](queue <-chan Element, flushRequests <-chan chan struct{}, delay time.Duration, process func([]Element)) {
	var batch []Element
	var due <-chan time.Time
	flush := func() {
		if len(batch) > 0 {
			process(batch)
		}
		batch, due = nil, nil
	}
	defer flush()
	for {
		select {
		case element, isOpen := <-queue:
			if !isOpen {
				return
			} else if batch = append(batch, element); len(batch) == 1 {
				due = time.After(delay)
			} else if len(batch) == maxBatchLength {
				flush()
			}
		case <-due:
			flush()
		case done := <-flushRequests:
			for range len(queue) {
				batch = append(batch, <-queue)
			}
			flush()
			close(done)
		}
	}
}
