// Package peer shares cached chunks between the executors of a zone.
//
// Everything here is best effort. What peers do not deliver, correct and in time, the
// caller reads from storage.
package peer

import (
	"cmp"
	"context"
	"math"
	"math/rand/v2"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/quillfern/snapws/internal/cluster/health"
	"github.com/quillfern/snapws/internal/cluster/identity"
	"github.com/quillfern/snapws/internal/cluster/packclient"
	"github.com/quillfern/snapws/internal/cluster/transport"
	"github.com/quillfern/snapws/internal/executor/cache"
	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/internal/platform/bulkwork"
	"github.com/quillfern/snapws/internal/platform/memorylimit"
	"github.com/quillfern/snapws/internal/platform/metrics"
	"github.com/quillfern/snapws/proto/pb/pbconnect"
)

const (
	// DefaultTimeout is long, because giving up early on a peer or a tracker can cost storage one more copy.
	DefaultTimeout = 3 * time.Second
	// maxUploadCount bounds the streams that an executor serves. A refused peer asks for another source.
	maxUploadCount = 64
	// frameCacheLength bounds the frames that were recently received or compressed, and are sent again as they are.
	frameCacheLength = 512
	// peerCacheLength bounds the peers whose clients are reused.
	peerCacheLength = 64
)

var (
	// ManifestBytes counts the bytes of manifests that this process received, by source, which is "storage".
	ManifestBytes = metrics.Factory.NewCounterVec(prometheus.CounterOpts{Name: "snapws_fetch_manifest_bytes_total", Help: "Bytes of manifests received."},
		[]string{"source"})

	receivedChunkBytes = packclient.FetchBytes.WithLabelValues("peer")
	sentBytes          = metrics.Factory.NewCounter(prometheus.CounterOpts{Name: "snapws_peer_sent_bytes_total", Help: "Bytes sent to peers."})
	sourceFailures     = metrics.Factory.NewCounterVec(prometheus.CounterOpts{Name: "snapws_peer_failures_total", Help: "Peers that a download abandoned."},
		[]string{"reason"})
)

// Config configures a Network.
type Config struct {
	Identity *identity.Identity
	// TrackerClient is a result of transport.NewClient for storage nodes. The default is a new one.
	TrackerClient *http.Client
	// Address is where peers reach Handler. If it is empty, nothing is shared or
	// downloaded, and the trackers only learn what this executor holds.
	Address string
	// UploadRateLimit caps the bytes per second sent to peers. 0 is no cap.
	UploadRateLimit int64
	// Timeout is how long a peer may take for a batch that it has, and it scales the tracker timeouts. The default is DefaultTimeout.
	Timeout time.Duration
	// StallTimeout is how long a peer may be silent. The default is Timeout.
	StallTimeout time.Duration
	// WaitForQuiet is called before each frame that no run waits for. It returns within a fraction of Timeout.
	WaitForQuiet func(context.Context)
	// BulkLimiter runs the compression and the delivery of each frame. It may be nil.
	BulkLimiter *bulkwork.Limiter
	Cache       *cache.Cache
	// ListCells returns the storage nodes of each cell, by index. They are the trackers of its workspaces.
	ListCells func() []packclient.Cluster
}

// Network is an executor's connection to the trackers and to its peers.
type Network struct {
	config                    Config
	trackerClient, peerClient *http.Client
	peers                     *lru.Cache[string, pbconnect.PeerServiceClient] // By address.
	health                    *health.Tracker
	session                   uint64
	uploadSlots               *semaphore.Weighted
	uploadLimiter             *rate.Limiter
	// frames maps the hash of a list of chunk hashes to the verified encoding of those chunks.
	frames      *lru.Cache[chunk.Hash, []byte]
	announceNow chan struct{}
	isDraining  atomic.Bool
	isDiskHung  atomic.Bool

	mutex     sync.Mutex
	sequence  uint64
	transfers map[id.Workspace]*transfer
	trackers  map[string]*trackerState // By address.
	// unsentHints has the keys of the chunks that reads have waited for.
	unsentHints map[id.Workspace][]uint64
}

// NewNetwork returns a Network. Run keeps the trackers informed.
func NewNetwork(config Config) *Network {
	frameCount := memorylimit.GetBudget(8, chunk.MaxSize, frameCacheLength*chunk.MaxSize) / chunk.MaxSize
	frames, _ := lru.New[chunk.Hash, []byte](int(frameCount)) // It fails only for a length below 1.
	peers, _ := lru.New[string, pbconnect.PeerServiceClient](peerCacheLength)
	config.Timeout = cmp.Or(config.Timeout, DefaultTimeout)
	config.StallTimeout = cmp.Or(config.StallTimeout, config.Timeout)
	limit := rate.Inf
	if config.UploadRateLimit > 0 {
		limit = rate.Limit(config.UploadRateLimit)
	}
	return &Network{
		config: config, health: health.NewTracker(config.ListCells()[0]), session: rand.Uint64(), frames: frames, announceNow: make(chan struct{}, 1),
		trackerClient: cmp.Or(config.TrackerClient, transport.NewClient(config.Identity, identity.Storage)),
		peerClient:    transport.NewClient(config.Identity, identity.Executor), peers: peers,
		uploadSlots: semaphore.NewWeighted(maxUploadCount), uploadLimiter: rate.NewLimiter(limit, chunk.MaxEncodedSize),
		transfers: make(map[id.Workspace]*transfer), trackers: make(map[string]*trackerState), unsentHints: make(map[id.Workspace][]uint64),
	}
}

// getShortTimeout bounds a tracker request.
func (n *Network) getShortTimeout() time.Duration { return n.config.Timeout * 2 / 3 }

// withoutCompression keeps Connect from compressing frames a second time.
var withoutCompression = connect.WithCompressMinBytes(math.MaxInt32)
