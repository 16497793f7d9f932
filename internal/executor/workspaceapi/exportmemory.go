package workspaceapi

import (
	"cmp"
	"context"
	"time"

	pool "github.com/libp2p/go-buffer-pool"

	"github.com/quillfern/snapws/internal/access"
	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/platform/keyedsemaphore"
	"github.com/quillfern/snapws/internal/platform/memorylimit"
)

const (
	sharedWindowBytes = 16 << 20
	ownWindowBytes    = 2 << 20
	// maxExportWindows bounds the windows of one export.
	maxExportWindows = 4
	// maxExportWait is how long an export waits for its own window. The exports that hold them all may never end.
	maxExportWait = 30 * time.Second
	// prefixShareDivisor leaves most exports to the other tenants of one whose readers stall.
	prefixShareDivisor = 4
)

// exportMemory bounds the buffers of all exports. An export keeps its windows for as long as its reader stalls. So each has
// one small window of its own, with which it always advances, and takes large ones from a shared pool while that has any.
type exportMemory struct {
	maxExportCount     int64
	exports            *keyedsemaphore.Shared
	sharedWindowTokens chan struct{}
}

func newExportMemory() *exportMemory {
	exportCount := memorylimit.GetBudget(3, 8*ownWindowBytes, 2<<30) / ownWindowBytes
	sharedWindowCount := memorylimit.GetBudget(5, 0, 512<<20) / sharedWindowBytes
	return &exportMemory{
		maxExportCount: exportCount, exports: keyedsemaphore.NewShared(exportCount, exportCount/prefixShareDivisor),
		sharedWindowTokens: make(chan struct{}, sharedWindowCount),
	}
}

// getTenant returns the key of the caller's share of each budget: its token's prefix, or its mount socket. It is empty for a caller that has neither.
func getTenant(ctx context.Context) string {
	return cmp.Or(access.GetPrefix(ctx), getScope(ctx).MountID)
}

// waitForMemory acquires weight of budget for the caller, or fails as busy. holders names the calls that share budget.
func waitForMemory(ctx context.Context, budget *keyedsemaphore.Shared, weight int64, holders string) (release func(), _ error) {
	ctx, cancel := context.WithTimeout(ctx, maxExportWait)
	defer cancel()
	release, err := budget.Acquire(ctx, getTenant(ctx), weight)
	if err != nil {
		return nil, apierror.New(apierror.Busy, "running %s hold the server's memory for them, or the caller's share of that", holders)
	}
	return release, nil
}

// exportWindows is one export's access to exportMemory.
type exportWindows struct {
	memory                 *exportMemory
	tokens, ownWindowToken chan struct{}
	close                  func()
}

// admitExport returns windows that the caller closes.
func (m *exportMemory) admitExport(ctx context.Context) (*exportWindows, error) {
	release, err := waitForMemory(ctx, m.exports, 1, "exports, patches and large reads")
	if err != nil {
		return nil, err
	}
	return &exportWindows{memory: m, tokens: make(chan struct{}, maxExportWindows), ownWindowToken: make(chan struct{}, 1), close: release}, nil
}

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
