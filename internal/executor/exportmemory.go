package executor

import (
	"context"
	"time"

	pool "github.com/libp2p/go-buffer-pool"
	"golang.org/x/sync/semaphore"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/platform/memorylimit"
)

const (
	sharedWindowBytes = 16 << 20
	ownWindowBytes    = 2 << 20
	// maxExportWindows bounds the windows of one export.
	maxExportWindows = 4
	// maxExportWait is how long an export waits for its own window. The exports that hold them all may never end.
	maxExportWait = 30 * time.Second
)

// exportMemory bounds the buffers of all exports. An export keeps its windows for as long as its reader stalls. So each has
// one small window of its own, with which it always advances, and takes large ones from a shared pool while that has any.
type exportMemory struct {
	maxExportCount     int64
	exports            *semaphore.Weighted
	sharedWindowTokens chan struct{}
	patchWindows       *semaphore.Weighted
}

func newExportMemory() *exportMemory {
	exportCount := memorylimit.GetBudget(3, 8*ownWindowBytes, 2<<30) / ownWindowBytes
	sharedWindowCount := memorylimit.GetBudget(5, 0, 512<<20) / sharedWindowBytes
	return &exportMemory{
		maxExportCount: exportCount, exports: semaphore.NewWeighted(exportCount), sharedWindowTokens: make(chan struct{}, sharedWindowCount),
		patchWindows: semaphore.NewWeighted(maxConcurrentPatchWindows),
	}
}

// exportWindows is one export's access to exportMemory.
type exportWindows struct {
	memory                 *exportMemory
	tokens, ownWindowToken chan struct{}
}

// admitExport returns windows that the caller closes.
func (m *exportMemory) admitExport(ctx context.Context) (*exportWindows, error) {
	ctx, cancel := context.WithTimeout(ctx, maxExportWait)
	defer cancel()
	if m.exports.Acquire(ctx, 1) != nil {
		return nil, apierror.New(apierror.Busy, "the executor is serving %d exports, which is as many as its memory allows", m.maxExportCount)
	}
	return &exportWindows{memory: m, tokens: make(chan struct{}, maxExportWindows), ownWindowToken: make(chan struct{}, 1)}, nil
}

func (w *exportWindows) close() { w.memory.exports.Release(1) }

// acquireWindow waits only for this export's earlier windows, each of which is released even after a failure.
func (w *exportWindows) acquireWindow() (window []byte, release func()) {
	w.tokens <- struct{}{}
	size, source := sharedWindowBytes, w.memory.sharedWindowTokens
	select {
	case source <- struct{}{}:
	default:
		select {
		case source <- struct{}{}:
		case w.ownWindowToken <- struct{}{}:
			size, source = ownWindowBytes, w.ownWindowToken
		}
	}
	window = pool.Get(size)
	return window, func() {
		pool.Put(window)
		<-source
		<-w.tokens
	}
}
