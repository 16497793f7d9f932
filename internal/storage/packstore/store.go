// Package packstore is the storage node's side of packs. It stores and serves
// shard files, resolves chunk hashes, and keeps invariant I1 true in the background.
//
// The replicated catalog says which node holds which shard. Files and catalog
// change in one order: a shard is fsynced, then its receipt is logged; and a shard
// leaves the catalog, then its file is deleted once no receipt can bring it back.
package packstore

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"
	"golang.org/x/sync/singleflight"
	"golang.org/x/time/rate"

	"github.com/quillfern/snapws/internal/cluster/packclient"
	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/internal/format/pack"
	"github.com/quillfern/snapws/proto/pb"
)

const (
	// The defaults of Config.
	DefaultSealAge      = 10 * time.Minute
	DefaultDownTimeout  = 10 * time.Minute
	DefaultScrubRate    = 16 << 20
	DefaultReencodeRate = 96 << 20

	// maxConcurrentJobs bounds the packs that repair and re-encoding hold in memory.
	maxConcurrentJobs = 3

	catalogPageSize = 512
	minPassInterval = 5 * time.Second
	// passIntervalPerPack keeps the periodic scans of a large catalog near 2% of one core. A failure or a change of members starts a pass at once.
	passIntervalPerPack = 500 * time.Microsecond
	minRetryDelay       = 100 * time.Millisecond
	maxRetryDelay       = 10 * time.Second
)

// Catalog is a consistent snapshot of the replicated state.
type Catalog interface {
	// GetUploadHorizon returns the log clock below which apply refuses receipts. It never decreases.
	GetUploadHorizon() (int64, error)
	// GetInlineChunk returns an encoded chunk, or nil.
	GetInlineChunk(id.Workspace, chunk.Hash) ([]byte, error)
	ListWorkspacePacks(id.Workspace) ([]*pb.Pack, error)
	// ListRetainedCopies returns those of hashes that are not inline, and the packs in which the workspace can rely on a copy.
	ListRetainedCopies(_ id.Workspace, _ *pb.Membership, hashes []chunk.Hash) ([]chunk.Hash, []*pb.Pack, error)
	// GetPack returns a record, or nil.
	GetPack(id.Pack) (*pb.Pack, error)
	// ListPacks returns the records with IDs above after, in order.
	ListPacks(after id.Pack, limit int) ([]*pb.Pack, error)
	// IsLayoutDropped reports that apply will never accept the layout again.
	IsLayoutDropped(id.Layout) (bool, error)
	// IsPurgedSince reports that the workspace was purged or removed after logIndex.
	IsPurgedSince(_ id.Workspace, logIndex uint64) (bool, error)
}

// Replica is this node's copy of the replicated state.
type Replica interface {
	// GetBootID returns this boot's ID, or 0 until the node has caught up with the log.
	GetBootID() uint64
	GetMembership() *pb.Membership
	GetClock() int64
	WaitApplied(ctx context.Context, index uint64) error
	ReadIndex(ctx context.Context) (uint64, error)
	ReadCatalog(func(Catalog) error) error
	Submit(context.Context, *pb.Command) (*pb.Result, error)
}

// Config configures a Store. A zero optional field selects its default.
type Config struct {
	Directory string
	NodeID    uint64
	Replica   Replica
	Client    *packclient.Client

	// KeepReplicas switches erasure coding off. Cold reads then stay within their zone, but sealed
	// data takes f + 1 times its size, so capacity does not grow with the cluster. Turn it on when
	// cross-zone traffic costs more than disk. See journal/erasure-coding.md.
	KeepReplicas bool
	// SealAge is how long a pack stays replicated before it is erasure coded.
	SealAge time.Duration
	// DownTimeout is how long a member is unreachable before its shards are rebuilt elsewhere.
	DownTimeout time.Duration
	// ScrubRate is the bytes a second that the scrubber reads.
	ScrubRate int64
	// ReencodeRate bounds the bytes a second that background re-encoding reads and writes. Congestion lowers the actual rate.
	ReencodeRate int64
	FS           vfs.FS
	// OnRepaired, if not nil, is called whenever a pass has found every shard that the catalog lists for this node.
	OnRepaired func()
	// GetBlockedBootID, if not nil, returns this boot's ID while the log or the state waits for disk space, and otherwise 0.
	GetBlockedBootID func() uint64
}

// Store is safe for concurrent use.
type Store struct {
	config     Config
	shards     *shardDirectory
	indexes    indexCache
	indexLoads singleflight.Group
	admission  admission
	peers      peerMonitor
	// listedLayouts has the layouts of the latest scan of the catalog, or nil before the first.
	listedLayouts     atomic.Pointer[map[id.Layout]bool]
	layoutScans       singleflight.Group
	verificationSlots *semaphore.Weighted
	// invalidRecordWarnings limits the log lines about records that no reader accepts.
	invalidRecordWarnings rate.Sometimes

	hold       sweepHold
	isRepaired atomic.Bool
	// bootClock is the log clock at the first pass after recovery. localLock guards it.
	bootClock *int64
	// localLock and placementLock each admit one pass.
	localLock, placementLock, jobSlots *semaphore.Weighted
	// reserveLock admits one re-encoding to the reserves, until they are returned.
	reserveLock                  *semaphore.Weighted
	localWakeup, placementWakeup wakeup
	pacer                        *backgroundPacer
}

// Open prepares the directory. It does not use config.Replica.
func Open(config Config) (*Store, error) {
	if config.SealAge < 0 || config.DownTimeout < 0 || config.ScrubRate < 0 || config.ReencodeRate < 0 {
		return nil, fmt.Errorf("seal age %s, down timeout %s, scrub rate %d and re-encoding rate %d must not be negative",
			config.SealAge, config.DownTimeout, config.ScrubRate, config.ReencodeRate)
	}
	config.SealAge, config.DownTimeout = cmp.Or(config.SealAge, DefaultSealAge), cmp.Or(config.DownTimeout, DefaultDownTimeout)
	config.ScrubRate, config.FS = cmp.Or(config.ScrubRate, DefaultScrubRate), cmp.Or(config.FS, vfs.Default)
	store := &Store{
		config: config, admission: newAdmission(), peers: peerMonitor{states: map[uint64]peerState{}},
		indexes: newIndexCache(), verificationSlots: semaphore.NewWeighted(maxConcurrentVerifications), invalidRecordWarnings: rate.Sometimes{Interval: time.Hour},
		localLock: semaphore.NewWeighted(1), placementLock: semaphore.NewWeighted(1), jobSlots: semaphore.NewWeighted(maxConcurrentJobs),
		localWakeup: make(wakeup, 1), placementWakeup: make(wakeup, 1), reserveLock: semaphore.NewWeighted(1),
		pacer: newBackgroundPacer(cmp.Or(config.ReencodeRate, DefaultReencodeRate)),
	}
	var err error
	if store.shards, err = openShardDirectory(config.FS, config.Directory, store.localWakeup.signal); err != nil {
		return nil, fmt.Errorf("open pack directory %q: %w", config.Directory, err)
	}
	return store, nil
}

// Run repairs, re-encodes, sweeps and scrubs until ctx ends. It returns an error, which must stop the node, if an fsync fails.
func (s *Store) Run(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		select {
		case <-ctx.Done():
			return nil
		case <-s.shards.failure.Done():
			return context.Cause(s.shards.failure)
		}
	})
	for _, loop := range []func(){
		func() { s.monitorPeers(ctx) },
		func() { s.repeatPass(ctx, "local repair", s.localWakeup, s.maintainLocalShards) },
		func() { s.repeatPass(ctx, "placement", s.placementWakeup, s.maintainPlacement) },
		func() { s.scrubShards(ctx) },
		func() { s.reclaimWhileBlocked(ctx) },
	} {
		group.Go(func() error {
			loop()
			return nil
		})
	}
	return group.Wait()
}

// IsRepaired reports whether, at its latest check in this boot, the node had every shard that the catalog lists for it.
func (s *Store) IsRepaired() bool { return s.isRepaired.Load() }

// wakeup starts a loop's next pass early.
type wakeup chan struct{}

func (w wakeup) signal() {
	select {
	case w <- struct{}{}:
	default:
	}
}

// wait returns false once ctx ends. A nil wakeup only sleeps.
func (w wakeup) wait(ctx context.Context, timeout time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-w:
	case <-time.After(timeout):
	}
	return ctx.Err() == nil
}

// getPassInterval returns the least time between two passes that no event has caused.
func (s *Store) getPassInterval() time.Duration {
	if listed := s.listedLayouts.Load(); listed != nil {
		return max(minPassInterval, time.Duration(len(*listed))*passIntervalPerPack)
	}
	return minPassInterval
}

// repeatPass runs pass while the node is recovered. A slow pass lengthens the interval by up to a minute.
// A failed pass is repeated with exponential backoff.
func (s *Store) repeatPass(ctx context.Context, name string, wakeup wakeup, pass func(context.Context) error) {
	retryDelay := minRetryDelay
	for delay := time.Duration(0); wakeup.wait(ctx, delay); {
		if s.config.Replica.GetBootID() == 0 {
			delay = minRetryDelay / 4
			continue
		}
		startTime := time.Now()
		if err := pass(ctx); err != nil && ctx.Err() == nil {
			slog.Warn("pack maintenance is incomplete", "pass", name, "error", err)
			delay, retryDelay = retryDelay, min(2*retryDelay, maxRetryDelay)
		} else {
			delay, retryDelay = max(s.getPassInterval(), min(50*time.Since(startTime), time.Minute)), minRetryDelay
		}
	}
}

// ScanCatalog calls visit for every pack that stays in the catalog during the scan. It holds no snapshot while visit runs.
// It skips an invalid record, which no node can read or repair.
func (s *Store) ScanCatalog(ctx context.Context, visit func(*pb.Pack, pack.Layout) error) error {
	return s.scanRecords(ctx, func(record *pb.Pack) error {
		layout, err := pack.ParseLayout(record)
		if err == nil {
			return visit(record, layout)
		}
		s.invalidRecordWarnings.Do(func() { slog.Warn("pack maintenance skips an invalid record", "error", err) })
		return nil
	})
}

func (s *Store) scanRecords(ctx context.Context, visit func(*pb.Pack) error) error {
	for after := (id.Pack{}); ; {
		page, err := readCatalog(s, func(catalog Catalog) ([]*pb.Pack, error) { return catalog.ListPacks(after, catalogPageSize) })
		if err != nil || len(page) == 0 {
			return err
		}
		for _, record := range page {
			if err := ctx.Err(); err != nil {
				return err
			}
			if err := visit(record); err != nil {
				return err
			}
			after = id.Pack(record.GetId())
		}
	}
}

func readCatalog[T any](s *Store, read func(Catalog) (T, error)) (result T, err error) {
	err = s.config.Replica.ReadCatalog(func(catalog Catalog) error {
		result, err = read(catalog)
		return err
	})
	return result, err
}

// ReadCurrentRecord returns a pack's record, or nil, linearizably.
func (s *Store) ReadCurrentRecord(ctx context.Context, packID id.Pack) (*pb.Pack, error) {
	if _, err := s.config.Replica.ReadIndex(ctx); err != nil {
		return nil, err
	}
	return readCatalog(s, func(catalog Catalog) (*pb.Pack, error) { return catalog.GetPack(packID) })
}

// jobGroup runs work on whole packs in parallel. A failed job does not stop the others.
type jobGroup struct {
	store *Store
	group errgroup.Group
}

// start waits for a slot and runs job. The job's error is void if record was replaced or dropped meanwhile.
func (g *jobGroup) start(ctx context.Context, record *pb.Pack, job func() error) error {
	if err := g.store.jobSlots.Acquire(ctx, 1); err != nil {
		return err
	}
	g.group.Go(func() error {
		defer g.store.jobSlots.Release(1)
		err := job()
		if err == nil {
			return nil
		}
		current, readErr := g.store.ReadCurrentRecord(ctx, id.Pack(record.GetId()))
		if readErr == nil && (current == nil || current.GetVersion() != record.GetVersion()) {
			return nil
		}
		return err
	})
	return nil
}
