package fetch

import (
	"sync"

	"github.com/quillfern/snapws/internal/chunk"
)

// A read of a missing chunk fetches a window of the chunks that follow it in path order:
// the rest of its file, then its neighbours. Reading into a window fetches the next one,
// twice as large, so the network stays ahead of a sequential reader.
const (
	minWindowBytes = 64 << 10
	maxWindowBytes = 8 << 20
	// maxWindowCount bounds the windows in flight. Further reads fetch their own chunk only.
	maxWindowCount = 64
)

// readAhead is guarded by the download's mutex.
type readAhead struct {
	// triggers maps a position to the window that a read of it starts.
	triggers map[int]window
	count    int
	closed   bool
	group    sync.WaitGroup
}

type window struct {
	position  int
	byteCount int64
}

// prioritize requests a chunk ahead of its turn, and returns the download that will deliver it, or nil.
func (w *workspace) prioritize(hash chunk.Hash) *download {
	for _, d := range w.listDownloads() {
		if position, found := d.getPositions()[hash]; found {
			d.mutex.Lock()
			defer d.mutex.Unlock()
			if d.fireTrigger(position); !d.requested[position] {
				d.startWindow(window{position: position, byteCount: minWindowBytes})
			}
			if d.requested[position] {
				return d
			}
			return nil
		}
	}
	return nil
}

// continueReadAhead reports a read of a cached chunk.
func (w *workspace) continueReadAhead(hash chunk.Hash) {
	for _, d := range w.listDownloads() {
		d.mutex.Lock()
		if len(d.readAhead.triggers) > 0 {
			if position, found := d.getPositions()[hash]; found {
				d.fireTrigger(position)
			}
		}
		d.mutex.Unlock()
	}
}

func (d *download) fireTrigger(position int) {
	if next, found := d.readAhead.triggers[position]; found {
		delete(d.readAhead.triggers, position)
		d.startWindow(next)
	}
}

func (d *download) startWindow(current window) {
	r := &d.readAhead
	if r.closed || r.count == maxWindowCount {
		return
	}
	batch, end := d.takeBatch(current.position, current.byteCount)
	if len(batch) == 0 {
		return
	}
	if r.triggers == nil {
		r.triggers = make(map[int]window)
	}
	// The first window's trigger follows the chunk that was asked for, so that a single read fetches no more.
	trigger := d.getPositions()[batch[0].Hash]
	if current.byteCount == minWindowBytes {
		trigger++
	}
	r.triggers[trigger] = window{position: end, byteCount: min(2*max(current.byteCount, chunk.MaxSize), maxWindowBytes)}
	r.count++
	r.group.Go(func() {
		_ = d.readBatch(d.ctx, batch) // The reader then asks storage itself, and the next download has the rest.
		d.mutex.Lock()
		defer d.mutex.Unlock()
		r.count--
	})
}

// finishReadAhead waits for the windows in flight, and lets no more start.
func (d *download) finishReadAhead() {
	d.mutex.Lock()
	d.readAhead.closed = true
	d.mutex.Unlock()
	d.readAhead.group.Wait()
}
