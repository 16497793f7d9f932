package workspaceapi

import (
	"context"
	"sync"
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
	// prefixShareDivisor leaves most exports to the other tenants of one whose readers stall.
	prefixShareDivisor = 4
)

// exportMemory bounds the buffers of all exports. An export keeps its windows for as long as its reader stalls. So each has
// one small window of its own, with which it always advances, and takes large ones from a shared pool while that has any.
type exportMemory struct {
	maxExportCount     int64
	exports            *semaphore.Weighted
	sharedWindowTokens chan struct{}
	patchWindows       *semaphore.Weighted

	// mutex guards shares and their counts.
	mutex  sync.Mutex
	shares map[string]*prefixShare
}

// A prefixShare bounds the exports of the tokens that have one prefix. It exists while any of them runs or waits.
type prefixShare struct {
	exports        *semaphore.Weighted
	referenceCount int
}

func newExportMemory() *exportMemory {
	exportCount := memorylimit.GetBudget(3, 8*ownWindowBytes, 2<<30) / ownWindowBytes
	sharedWindowCount := memorylimit.GetBudget(5, 0, 512<<20) / sharedWindowBytes
	return &exportMemory{
		maxExportCount: exportCount, exports: semaphore.NewWeighted(exportCount), sharedWindowTokens: make(chan struct{}, sharedWindowCount),
		patchWindows: semaphore.NewWeighted(maxConcurrentPatchWindows), shares: map[string]*prefixShare{},
	}
}

// exportWindows is one export's access to exportMemory.
type exportWindows struct {
	memory                 *exportMemory
	tokens, ownWindowToken chan struct{}
	releaseShare           func()
}

// admitExport returns windows that the caller closes. prefix is that of the call's token, or empty.
func (m *exportMemory) admitExport(ctx context.Context, prefix string) (*exportWindows, error) {
	ctx, cancel := context.WithTimeout(ctx, maxExportWait)
	defer cancel()
	releaseShare, err := m.acquireShare(ctx, prefix)
	if err != nil {
		return nil, err
	}
	if m.exports.Acquire(ctx, 1) != nil {
		releaseShare()
		return nil, apierror.New(apierror.Busy, "the server is serving %d exports, which is as many as its memory allows", m.maxExportCount)
	}
	return &exportWindows{memory: m, tokens: make(chan struct{}, maxExportWindows), ownWindowToken: make(chan struct{}, 1), releaseShare: releaseShare}, nil
}

func (m *exportMemory) acquireShare(ctx context.Context, prefix string) (release func(), _ error) {
	if prefix == "" {
		return func() {}, nil
	}
	maxCount := m.maxExportCount / prefixShareDivisor
	m.mutex.Lock()
	if m.shares[prefix] == nil {
		m.shares[prefix] = &prefixShare{exports: semaphore.NewWeighted(maxCount)}
	}
	share := m.shares[prefix]
	share.referenceCount++
	m.mutex.Unlock()
	removeReference := func() {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		if share.referenceCount--; share.referenceCount == 0 {
			delete(m.shares, prefix)
		}
	}
	if share.exports.Acquire(ctx, 1) != nil {
		removeReference()
		return nil, apierror.New(apierror.Busy, "the prefix %q has its limit of %d running exports, patches and large reads", prefix, maxCount)
	}
	return func() {
		share.exports.Release(1)
		removeReference()
	}, nil
}

func (w *exportWindows) close() {
	w.memory.exports.Release(1)
	w.releaseShare()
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
