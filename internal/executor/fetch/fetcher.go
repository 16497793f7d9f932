// Package fetch brings manifests and chunks into an executor's cache, from peers and
// from storage, and gives mounts exact views of it.
package fetch

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/cluster/identity"
	"github.com/quillfern/snapws/internal/cluster/packclient"
	"github.com/quillfern/snapws/internal/cluster/storageclient"
	"github.com/quillfern/snapws/internal/executor/cache"
	"github.com/quillfern/snapws/internal/executor/device"
	"github.com/quillfern/snapws/internal/executor/peer"
	"github.com/quillfern/snapws/internal/executor/snapshot"
	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/internal/platform/bulkwork"
	"github.com/quillfern/snapws/internal/platform/cpuload"
	"github.com/quillfern/snapws/internal/platform/keyedsemaphore"
	"github.com/quillfern/snapws/internal/platform/memorylimit"
	"github.com/quillfern/snapws/proto/pb"
)

// Storage reads manifests. *storageclient.Client implements it.
type Storage interface {
	VisitManifest(ctx context.Context, request *pb.ReadManifestRequest, visit func(*pb.ManifestPage)) error
	ReadTree(ctx context.Context, request storageclient.TreeRequest) (tree manifest.Tree, receivedBytes int64, err error)
}

// ChunkReader delivers verified chunks from storage. *packclient.Client implements it.
type ChunkReader interface {
	ReadFrames(ctx context.Context, workspaceID id.Workspace, minIndex uint64, refs []chunk.Ref, deliver packclient.DeliverFrameFunc) error
	LocateChunks(ctx context.Context, workspaceID id.Workspace, minIndex uint64,
		refs []chunk.Ref, deliver packclient.DeliverFrameFunc) ([]packclient.Location, error)
	ReadLocated(ctx context.Context, refs []chunk.Ref, locations []packclient.Location, firstHolder uint64, deliver packclient.DeliverFrameFunc) error
	WarmConnections(ctx context.Context)
	ReachesEveryPack(ctx context.Context) bool
}

// Config configures a Fetcher.
type Config struct {
	Directory string
	// SizeLimit bounds the bytes in Directory. The default is half of its file system.
	SizeLimit int64
	// Identity is nil for a Fetcher that uses neither trackers nor peers.
	Identity *identity.Identity
	// TrackerClient is that of peer.Config.
	TrackerClient *http.Client
	// AdvertiseAddress is where peers reach Handler. If it is empty, peer sharing is off.
	AdvertiseAddress string
	// UploadRateLimit caps the bytes per second sent to peers, which leaves the link to runs.
	// It is off (0) because a capped relay slows every executor after it; set it where runs
	// need guaranteed upload bandwidth. See journal/peer-sharing.md.
	UploadRateLimit int64
	// PreferPeers keeps a download that a run waits for in the zone, where peers or a replica have its chunks. It saves cross-zone traffic,
	// and is off because fewer sources are slower; set it where cross-zone bytes cost more than that. See journal/fetch-scheduler.md.
	PreferPeers bool
	// DisableReadHints neither reports nor uses which chunks runs wait for. It saves their requests, and is off because
	// only chunks that most runs read are fetched ahead; set it where even those are not worth their bytes. See journal/read-hints.md.
	DisableReadHints bool
	// Sharing is ShareNamespace by default. ShareAll saves more bytes, and lets a run time whether another tenant has a file;
	// set it where all runs trust each other. See journal/cache-sharing.md.
	Sharing Sharing
	// CoreLoad pauses background work while other processes need the cores. By default they never do.
	CoreLoad CoreLoad
	// BulkLimiter keeps downloads and uploads from delaying misses. It may be nil.
	BulkLimiter *bulkwork.Limiter
	// PeerTimeout is peer.Config.Timeout.
	PeerTimeout time.Duration
	// peerStallTimeout is peer.Config.StallTimeout. Tests shorten it alone, because a short PeerTimeout also requires a minimum throughput.
	peerStallTimeout time.Duration
	// ListCells is peer.Config.ListCells.
	ListCells func() []packclient.Cluster
	// FindStorage returns the clients of the cell that stores a workspace.
	FindStorage func(id.Workspace) (Storage, ChunkReader, error)
	// Devices shows incomplete segments to the kernel, and Inherited is what it had kept. Without it, no on-demand view can be mounted.
	Devices   *device.Client
	Inherited []device.Inherited
}

// Fetcher is safe for concurrent use.
type Fetcher struct {
	config    Config
	cache     *cache.Cache
	network   *peer.Network
	scheduler scheduler
	// ctx bounds the background tasks, which outlive the calls that start them.
	ctx    context.Context
	cancel context.CancelFunc
	tasks  sync.WaitGroup
	// completions is a set of *completion. segmentOwners maps each segment that has a virtual file to its workspace's ID.
	completions, segmentOwners sync.Map
	// rootIDs maps the forks that were used last to their roots.
	rootIDs      *lru.Cache[id.Workspace, id.Workspace]
	localSources *lru.Cache[id.Workspace, localSource]
	inheritors   []*workspace
	// loadSlots admits one call of each cached workspace to a large load.
	loadSlots *keyedsemaphore.Semaphore[id.Workspace]

	mutex      sync.Mutex
	workspaces map[id.Workspace]*workspace
	// recovering has the holders whose recovery was attempted and has not succeeded.
	recovering map[id.Mount]bool
}

// workspace coordinates the calls that use one cached workspace.
type workspace struct {
	*cache.Workspace
	fetcher        *Fetcher
	storage        Storage
	packs          ChunkReader
	referenceCount int // Guarded by the Fetcher's mutex.
	// manifestSlot is a lock that a cancelled call can stop waiting for.
	manifestSlot chan struct{}
	// startMutex serializes the start of downloads, so that no two have the same chunk.
	startMutex sync.Mutex
	// planMutex serializes planView.
	planMutex sync.Mutex

	// minIndex is a log index at which every view's generation was pinned, or 0.
	minIndex atomic.Uint64
	usage    usageCounters

	mutex     sync.Mutex
	downloads []*download
}

// Open opens the cache. It does not use the network.
func Open(config Config) (*Fetcher, error) {
	if config.PeerTimeout != 0 && config.PeerTimeout < time.Second {
		return nil, apierror.New(apierror.InvalidArgument, "peer timeout %v must be at least 1s, which is two heartbeats", config.PeerTimeout)
	}
	if !slices.Contains([]Sharing{"", ShareNone, ShareNamespace, ShareAll}, config.Sharing) {
		return nil, apierror.New(apierror.InvalidArgument, "cache sharing is %q, expected %s, %s or %s", config.Sharing, ShareNone, ShareNamespace, ShareAll)
	}
	f := &Fetcher{config: config, workspaces: make(map[id.Workspace]*workspace), recovering: make(map[id.Mount]bool)}
	f.loadSlots = keyedsemaphore.New[id.Workspace](1)
	f.scheduler.load = cmp.Or[CoreLoad](config.CoreLoad, (*cpuload.Monitor)(nil))
	f.rootIDs, _ = lru.New[id.Workspace, id.Workspace](maxKnownForks) // The size is positive.
	f.localSources, _ = lru.New[id.Workspace, localSource](maxKnownSources)
	cacheConfig := cache.Config{Directory: config.Directory, SizeLimit: config.SizeLimit, IsContended: f.scheduler.load.IsContended}
	cacheConfig.CountReadErrors = snapshot.NewReadErrorCounter(config.Directory)
	if config.Devices != nil {
		cacheConfig.Observer = segmentObserver{config.Devices, f}
	}
	opened, err := cache.Open(cacheConfig)
	if err != nil {
		return nil, err
	}
	f.cache = opened
	if err := f.inheritSegments(); err != nil {
		return nil, err
	}
	f.ctx, f.cancel = context.WithCancel(context.Background())
	if config.Identity != nil {
		f.network = peer.NewNetwork(peer.Config{
			TrackerClient: config.TrackerClient,
			Identity:      config.Identity, Address: config.AdvertiseAddress, UploadRateLimit: config.UploadRateLimit, Timeout: config.PeerTimeout,
			StallTimeout: config.peerStallTimeout, BulkLimiter: config.BulkLimiter,
			WaitForQuiet: f.scheduler.waitForQuiet, Cache: opened, ListCells: config.ListCells,
		})
	}
	if config.Devices != nil {
		config.Devices.Start(f.handleMiss)
	}
	return f, nil
}

// Run maintains the cache and informs the trackers until ctx ends.
func (f *Fetcher) Run(ctx context.Context) error {
	var group sync.WaitGroup
	group.Go(func() { f.cache.Run(ctx) })
	if f.network != nil {
		group.Go(func() { f.network.Run(ctx) })
	}
	group.Wait()
	return nil
}

// Close stops all downloads and records a clean shutdown, which spares the next process
// from hashing the cache again. Views that were not released stay held.
func (f *Fetcher) Close() error {
	f.mutex.Lock()
	f.cancel()
	f.mutex.Unlock()
	f.tasks.Wait()
	if f.config.Devices != nil {
		f.config.Devices.Close()
	}
	return f.cache.Close()
}

// startTask runs task in the background. After Close it does so in the foreground, where it fails at once.
func (f *Fetcher) startTask(task func()) {
	f.mutex.Lock()
	closed := f.ctx.Err() != nil
	if !closed {
		f.tasks.Go(task)
	}
	f.mutex.Unlock()
	if closed {
		task()
	}
}

// Handler serves peers. It needs an Identity.
func (f *Fetcher) Handler() http.Handler { return f.network.Handler() }

// Locate lists the executors that hold a workspace, best first. rootID is as in Request.
func (f *Fetcher) Locate(ctx context.Context, workspaceID, rootID id.Workspace) ([]*pb.ExecutorLocation, error) {
	if f.network == nil {
		return nil, apierror.New(apierror.Unavailable, "this executor has no connection to the trackers")
	}
	if rootID.IsZero() {
		return f.network.Locate(ctx, workspaceID)
	}
	return f.locateFork(ctx, workspaceID, rootID)
}

// OnSegmentRetired sets the function that is told when no new view can have a segment. It
// may be told more than once, and must not wait for a call into the Fetcher or a View.
func (f *Fetcher) OnSegmentRetired(notify func(segmentPath string)) { f.cache.OnSegmentRetired(notify) }

func (f *Fetcher) acquire(workspaceID id.Workspace) (*workspace, error) {
	storage, packs, err := f.config.FindStorage(workspaceID)
	if err != nil {
		return nil, err
	}
	cached, err := f.cache.Acquire(workspaceID)
	if err != nil {
		return nil, err
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	w := f.workspaces[workspaceID]
	if w == nil {
		w = &workspace{Workspace: cached, fetcher: f, storage: storage, packs: packs, manifestSlot: make(chan struct{}, 1)}
		f.workspaces[workspaceID] = w
	}
	w.referenceCount++
	return w, nil
}

func (w *workspace) retain() {
	w.Retain()
	w.fetcher.mutex.Lock()
	defer w.fetcher.mutex.Unlock()
	w.referenceCount++
}

func (w *workspace) release() {
	w.fetcher.mutex.Lock()
	if w.referenceCount--; w.referenceCount == 0 {
		delete(w.fetcher.workspaces, w.ID())
	}
	w.fetcher.mutex.Unlock()
	w.Release()
}

// GetCachedGeneration returns the newest generation whose manifest is cached, or 0.
func (f *Fetcher) GetCachedGeneration(workspaceID id.Workspace) manifest.Generation {
	request := f.newKnownRequest(workspaceID)
	if !f.cache.HasWorkspace(request.getCacheID()) {
		return 0
	}
	if byteCount := f.cache.EstimateLoadBytes(request.getCacheID()); byteCount > memorylimit.MaxSmallBytes {
		release, err := memorylimit.GetHeap().TryReserve(memorylimit.NewWork, byteCount, manifestSubject)
		if err != nil {
			return 0 // OpenView waits for the memory.
		}
		defer release()
	}
	w, err := f.cache.Acquire(request.getCacheID())
	if err != nil {
		return 0 // OpenView reports the error.
	}
	defer w.Release()
	if nearest := w.GetNearestKey(request.getKey()); nearest.ForkID == request.getKey().ForkID {
		return nearest.Generation
	}
	return 0
}

// AddChunks caches chunks that this executor commits, so that its next mount need not
// fetch them. It verifies their data. A failure only loses that gain.
func (f *Fetcher) AddChunks(workspaceID id.Workspace, chunks ...chunk.Content) error {
	w, err := f.cache.Acquire(f.newKnownRequest(workspaceID).getCacheID())
	if err != nil {
		return err
	}
	defer w.Release()
	var missing []chunk.Content
	for _, content := range chunks {
		if w.HasChunk(content.Hash) {
			continue
		}
		if len(content.Data) == 0 || len(content.Data) > chunk.MaxSize {
			return apierror.New(apierror.InvalidArgument, "chunk %s has %d bytes, expected 1 to %d", content.Hash, len(content.Data), chunk.MaxSize)
		}
		if err := chunk.Verify(content.Hash, content.Data); err != nil {
			return err
		}
		missing = append(missing, content)
	}
	if len(missing) == 0 {
		return nil
	}
	return putChunks(w, missing...)
}

// putChunks caches verified chunks.
func putChunks(w *cache.Workspace, chunks ...chunk.Content) error {
	refs := make([]chunk.Ref, len(chunks))
	for index, content := range chunks {
		refs[index] = chunk.Ref{Hash: content.Hash, Size: len(content.Data)}
	}
	writer, err := w.NewWriter(refs)
	if err != nil {
		return err
	}
	defer writer.Close()
	return writer.Put(chunks...)
}
