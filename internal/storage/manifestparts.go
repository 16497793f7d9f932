package storage

import (
	"context"
	"math"
	"sync"

	"connectrpc.com/connect"
	"github.com/hashicorp/golang-lru/v2/simplelru"
	"github.com/prometheus/client_golang/prometheus"
	"google.golang.org/protobuf/proto"

	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/internal/platform/metrics"
	"github.com/quillfern/snapws/internal/storage/state"
	"github.com/quillfern/snapws/proto/pb"
)

const (
	// maxPartCacheBytes holds this node's parts of about 80 manifests of 80,000 entries, in a cluster of five.
	maxPartCacheBytes = 64 << 20
	partOverheadBytes = 1 << 10
)

var scannedPartCount = metrics.Factory.NewCounter(prometheus.CounterOpts{
	Name: "snapws_storage_manifest_part_scans_total", Help: "Parts of manifests that were read from the state, because they were not cached.",
})

// partKey has the digests because a generation's number is used again after a log override.
type partKey struct {
	workspaceID, digest, keyedDigest string
	generation                       uint64
	partIndex, partCount             uint32
}

// pendingPage is an element of the list of a part's pages. Its other fields are immutable once ready is closed. The last element has only err.
type pendingPage struct {
	ready  chan struct{}
	packed *pb.PackedEntries
	next   *pendingPage
	err    error
}

func newPendingPage() *pendingPage { return &pendingPage{ready: make(chan struct{})} }

type cachedPart struct {
	first *pendingPage
	// byteCount is 0 until the scan has ended.
	byteCount int
}

// partCache shares one scan between all readers of a part. They follow its pages as it appends them, and it never waits for a reader.
// A part whose scan failed is not kept. See journal/cold-manifest.md.
type partCache struct {
	mutex     sync.Mutex
	parts     *simplelru.LRU[partKey, *cachedPart]
	byteCount int
}

func newPartCache() *partCache {
	c := &partCache{}
	c.parts, _ = simplelru.NewLRU(math.MaxInt, func(_ partKey, part *cachedPart) { c.byteCount -= part.byteCount }) // The size is positive.
	return c
}

// getPart returns the part of key. If it is new, the caller must call fillPart.
func (c *partCache) getPart(key partKey) (part *cachedPart, isNew bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	part, found := c.parts.Get(key)
	if !found {
		part = &cachedPart{first: newPendingPage()}
		c.parts.Add(key, part)
	}
	return part, !found
}

// fillPart packs the entries that scan visits. An absent one ends the page, so that the readers see progress.
func (c *partCache) fillPart(key partKey, part *cachedPart, scan func(visit func(manifest.Entry)) error) {
	var packer manifest.Packer
	last, byteCount := part.first, partOverheadBytes
	appendPage := func() {
		page := last
		page.packed, page.next = proto.CloneOf(packer.Flush()), newPendingPage()
		last, byteCount = page.next, byteCount+proto.Size(page.packed)
		close(page.ready)
	}
	err := scan(func(entry manifest.Entry) {
		if !entry.Exists() || packer.Add(entry) {
			appendPage()
		}
	})
	if err == nil {
		appendPage()
	}
	last.err = err
	defer close(last.ready)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if cached, _ := c.parts.Peek(key); cached != part {
		return
	}
	if err != nil {
		c.parts.Remove(key)
		return
	}
	for part.byteCount, c.byteCount = byteCount, c.byteCount+byteCount; c.byteCount > maxPartCacheBytes; {
		c.parts.RemoveOldest()
	}
}

func (s *service) ReadManifestPart(ctx context.Context, request *pb.ReadManifestPartRequest, stream *connect.ServerStream[pb.PackedEntries]) error {
	info, err := answerRead(ctx, s.replica, request.GetMinIndex(), request, (*state.View).CheckManifestPart)
	if err != nil {
		return err
	}
	slot, err := s.manifestStreamSlots.acquire(ctx)
	if err != nil {
		return err
	}
	defer slot.release()
	key := partKey{
		workspaceID: string(request.GetWorkspaceId()), digest: string(info.GetDigest()), keyedDigest: string(info.GetKeyedDigest()),
		generation: request.GetGeneration(), partIndex: request.GetPartIndex(), partCount: request.GetPartCount(),
	}
	part, isNew := s.manifestParts.getPart(key)
	if isNew {
		var scan sync.WaitGroup
		defer scan.Wait()
		scan.Go(func() {
			s.manifestParts.fillPart(key, part, func(visit func(manifest.Entry)) error { return s.scanPart(context.WithoutCancel(ctx), request, visit) })
		})
	}
	for page := part.first; ; page = page.next {
		if <-page.ready; page.packed == nil {
			return page.err
		}
		if err := sendPage(ctx, &slot, stream, page.packed); err != nil {
			return err
		}
	}
}

func (s *service) scanPart(ctx context.Context, request *pb.ReadManifestPartRequest, visit func(manifest.Entry)) error {
	if err := acquireCapacity(ctx, s.manifestScanSlots, 1); err != nil {
		return err
	}
	defer s.manifestScanSlots.Release(1)
	scannedPartCount.Inc()
	return s.replica.ReadState(func(view *state.View) error { return view.ScanManifestPart(request, visit) })
}
