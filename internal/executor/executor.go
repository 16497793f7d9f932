// Package executor is the daemon that mounts snapshots for runs and commits their changes.
package executor

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/quillfern/snapws/internal/access"
	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/cluster/cellclient"
	"github.com/quillfern/snapws/internal/cluster/identity"
	"github.com/quillfern/snapws/internal/cluster/storageclient"
	"github.com/quillfern/snapws/internal/cluster/transport"
	"github.com/quillfern/snapws/internal/executor/calltable"
	"github.com/quillfern/snapws/internal/executor/device"
	"github.com/quillfern/snapws/internal/executor/diskmonitor"
	"github.com/quillfern/snapws/internal/executor/environment"
	"github.com/quillfern/snapws/internal/executor/fetch"
	"github.com/quillfern/snapws/internal/executor/identitymonitor"
	"github.com/quillfern/snapws/internal/executor/mount"
	"github.com/quillfern/snapws/internal/executor/mountstore"
	"github.com/quillfern/snapws/internal/executor/session"
	"github.com/quillfern/snapws/internal/executor/snapshot"
	"github.com/quillfern/snapws/internal/executor/snapshot/backends"
	"github.com/quillfern/snapws/internal/executor/snapshot/overlay"
	"github.com/quillfern/snapws/internal/executor/snapshot/pool"
	"github.com/quillfern/snapws/internal/executor/spool"
	"github.com/quillfern/snapws/internal/executor/workspaceapi"
	"github.com/quillfern/snapws/internal/executor/writeback"
	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/internal/platform/bulkwork"
	"github.com/quillfern/snapws/internal/platform/cpuload"
	"github.com/quillfern/snapws/internal/platform/durable"
	"github.com/quillfern/snapws/internal/platform/pebblefs"
)

const (
	// diskReserveBytes lets an executor start and unmount after a run has filled its disk.
	diskReserveBytes = 4 << 20
)

// Config configures an executor.
type Config struct {
	// DataDirectory holds the cache, the mounts' private state and the mount store.
	DataDirectory string
	Identity      identity.Source
	// StorageAddresses are contacted beside the storage nodes that the identity's directory lists.
	StorageAddresses []string
	// SocketPath is where clients connect.
	SocketPath string
	// SocketGroup names a group that may use the socket. By default only the executor's user may.
	SocketGroup string
	// Tokens, if it names a JWKS, makes the socket require tokens. access.OperatorSocketName then serves the callers without one.
	Tokens access.Config
	// ListenAddress serves cached chunks to other executors, which connect to AdvertiseAddress.
	ListenAddress, AdvertiseAddress string
	Metrics                         transport.MetricsConfig
	// Backend is "auto", "overlay" or "copy".
	Backend string
	// MountSizeLimit is the default of the bytes that a run may write, or NoSizeLimit. 0 is a quarter of the data directory's file system.
	// NoSizeLimit lets one run fill the pool. Use it for trusted runs.
	MountSizeLimit int64
	// Pool configures the file that holds the writable layers of overlay mounts.
	Pool pool.Options
	// PrefersComplete makes each mount without the option lazy wait for all of its content. Reads then survive the end of the device server
	// and its standby together. It is off because cold mounts take longer; set it where the executor's children end with it. See journal/device-standby.md.
	PrefersComplete bool
	// CacheSharing is a value of fetch.Sharing.
	CacheSharing string
	// CacheSize bounds the cache, in bytes.
	CacheSize int64
	// CacheScrubPeriod is how often the whole cache is hashed again. 0 is the default.
	CacheScrubPeriod time.Duration
	// ReadTimeout is how long a read waits for missing content. 0 is the default.
	ReadTimeout time.Duration
	// DisablePeerSharing makes the executor read from storage only, and serve no peer. It saves the tracker request of a cold
	// mount, and is off because storage then sends one copy per executor. Set it where executors cannot reach one another.
	// See journal/peer-sharing.md.
	DisablePeerSharing bool
	// DisableEarlyUpload keeps a run's files on the executor until it commits. That saves the uploads of files that are never committed,
	// and is off because a large commit then waits for its upload. Set it where most runs are discarded. See journal/large-commits.md.
	DisableEarlyUpload bool
	// DisableCatchUp fetches no generation before a mount needs it. That saves the downloads that no later run uses, and is off because
	// the next run then begins without that content. Set it where runs seldom return to an executor. See journal/warm-runs.md.
	DisableCatchUp bool
	// UsesExternalDeviceServer keeps the executor from starting a device server, so that reads survive the end of all of its processes.
	// It is off because it takes a second service. Set it in a container. See journal/containers.md.
	UsesExternalDeviceServer bool
	// PreferPeers is fetch.Config.PreferPeers.
	PreferPeers bool
	// DisableReadHints is fetch.Config.DisableReadHints.
	DisableReadHints bool
	// BulkLimiter is fetch.Config.BulkLimiter.
	BulkLimiter *bulkwork.Limiter
	// PeerUploadRate is fetch.Config.UploadRateLimit.
	PeerUploadRate int64
	// PeerTimeout is how long a peer may be silent. 0 is the default.
	PeerTimeout time.Duration
}

// service implements pbconnect.ExecutorServiceHandler.
type service struct {
	*workspaceapi.Router

	name              string
	dataDirectory     string
	identityDirectory string
	// mountDirectory holds the private state of the mounts.
	mountDirectory   string
	cells            *cellclient.Set
	fetcher          *fetch.Fetcher
	devices          *device.Client
	supportsOnDemand bool
	// supportsDetachable says that a mount without options may be on demand.
	supportsDetachable bool
	backend            snapshot.Backend
	sizeLimits         sizeLimits
	store              *mountstore.Store

	// lifetime ends when the executor stops. It bounds the mount sockets, which outlive the calls that create them.
	lifetime context.Context
	handler  http.Handler

	// unpublishedCopies has the paths of the directories that the copy backend is filling.
	unpublishedCopies sync.Map

	mounts       *mountTable
	recentMounts recentMounts
	calls        *calltable.Table
	captures     *semaphore.Weighted
	sources      *snapshot.SourceReader
	// mountQueues maps each *workspaceapi.Service to its *mountQueue.
	mountQueues sync.Map
	unmounting  *semaphore.Weighted
	// unconfirmed maps mount IDs to the instances that are retained after their unmount.
	unconfirmed sync.Map
}

// Run serves until ctx ends. Mounts stay in place, and the next Run on the same data directory recovers them.
func Run(ctx context.Context, config Config) (err error) {
	if config.CacheScrubPeriod < 0 || config.ReadTimeout < 0 {
		return apierror.New(apierror.Usage, "--cache-scrub-period is %v and --read-timeout is %v, and neither may be negative",
			config.CacheScrubPeriod, config.ReadTimeout)
	}
	if err := environment.CheckProc(); err != nil {
		return err
	}
	self, err := config.Identity.Load()
	if err != nil {
		return err
	}
	if self.Role != identity.Executor {
		return fmt.Errorf("the certificate of %q has role %q, and an executor needs %q", self.Name, self.Role, identity.Executor)
	}
	if self.Directory == "" && len(config.StorageAddresses) == 0 {
		return apierror.New(apierror.Usage, "--cert-file needs --storage-address")
	}
	var guard *access.Guard
	if config.Tokens.HasKeySet() {
		if guard, err = access.NewGuard(ctx, access.Executor, config.Tokens); err != nil {
			return err
		}
	}
	s := &service{
		name: self.Name, mounts: newMountTable(), recentMounts: newRecentMounts(),
		captures: semaphore.NewWeighted(maxConcurrentCaptures), sources: snapshot.NewSourceReader(),
		unmounting: semaphore.NewWeighted(maxConcurrentMountChanges),
	}
	if err := durable.MakePrivateDirectory(config.DataDirectory); err != nil {
		return err
	}
	if s.dataDirectory, err = filepath.Abs(config.DataDirectory); err != nil {
		return err
	}
	if s.dataDirectory, err = filepath.EvalSymlinks(s.dataDirectory); err != nil {
		return err
	}
	if s.identityDirectory, err = filepath.Abs(self.GetKeyDirectory()); err != nil {
		return err
	}
	s.mountDirectory = filepath.Join(s.dataDirectory, "mounts")
	inodes := inodeReserve(filepath.Join(s.dataDirectory, "reserved-inodes"))
	inodes.releaseIfNeeded()
	inodes.refill()
	space := pebblefs.NewSpaceGuard(ctx, vfs.Default, s.dataDirectory, diskReserveBytes)
	// The store comes first, because its lock keeps a second executor away from the other directories and the socket.
	if s.store, err = mountstore.Open(space, filepath.Join(s.dataDirectory, "state")); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, s.store.Close()) }()
	if err := s.store.BindToCluster(self.ClusterID); err != nil {
		return err
	}

	peerListener, err := transport.Listen(ctx, config.ListenAddress)
	if err != nil {
		return fmt.Errorf("listen for peers: %w", err)
	}
	defer peerListener.Close()
	httpClient := transport.NewClient(self, identity.Storage)
	storageOptions := storageclient.Options{DataDirectory: s.dataDirectory, Addresses: config.StorageAddresses}
	if s.cells, err = cellclient.Open(self, httpClient, cellclient.Options{Home: storageOptions, CellDirectory: s.dataDirectory}); err != nil {
		return err
	}
	firstCell := s.cells.GetFirst().Storage
	if err := firstCell.DiscoverMembership(ctx); err != nil {
		return err
	}
	instanceName, err := computeInstance(s.dataDirectory)
	if err != nil {
		return err
	}
	waitingReadClient := transport.NewClient(self, identity.Storage)
	defer waitingReadClient.CloseIdleConnections()
	s.cells.Observe(func(cell *cellclient.Cell) { cell.Packs.WaitingReadClient = waitingReadClient })
	peerAddress := config.AdvertiseAddress
	if peerAddress == "" {
		peerAddress = findPeerAddress(peerListener, firstCell.GetMembership())
	}
	if config.DisablePeerSharing {
		peerAddress = ""
	}
	inherited, err := s.openDevices(config)
	if err != nil {
		return err
	}
	if s.fetcher, err = fetch.Open(fetch.Config{
		Devices: s.devices, Inherited: inherited, Sharing: fetch.Sharing(config.CacheSharing), TrackerClient: httpClient,
		Directory: filepath.Join(s.dataDirectory, "cache"), SizeLimit: config.CacheSize, Identity: self,
		AdvertiseAddress: peerAddress, PreferPeers: config.PreferPeers, UploadRateLimit: config.PeerUploadRate, CoreLoad: cpuload.NewMonitor(),
		BulkLimiter:      config.BulkLimiter,
		DisableReadHints: config.DisableReadHints, PeerTimeout: config.PeerTimeout, ListCells: s.cells.ListClusters, FindStorage: s.findStorage,
	}); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, s.fetcher.Close()) }()
	overlayOptions := overlay.Options{Pool: config.Pool, HoldMount: s.devices.HoldMount}
	if s.backend, err = backends.Open(cmp.Or(config.Backend, "auto"), s.mountDirectory, overlayOptions); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, s.backend.Close()) }()
	s.probeOnDemandSupport(config)
	if err := s.prepareSizeLimits(config.MountSizeLimit); err != nil {
		return err
	}
	s.fetcher.OnSegmentRetired(s.backend.RetireSegment)
	s.Router = workspaceapi.NewRouter(workspaceapi.Config{
		Cells: s.cells, Manifests: s.fetcher, NewSpool: s.newSpool, GetAuthor: s.getAuthor,
		Connect: func(cell *cellclient.Cell) (*session.Session, *writeback.Writer, *identitymonitor.Monitor) {
			lease := session.New(cell.Storage, s.store.Sync)
			lease.ListOpenedMounts = s.mounts.listMountIDs
			return lease, writeback.New(cell.Storage, cell.Packs, s.fetcher, lease, s.store), identitymonitor.New(self, cell.Storage, instanceName)
		},
	})
	s.calls = s.newCallTable()
	if err := s.loadMounts(); err != nil {
		return err
	}

	var isReady atomic.Bool
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { s.cells.Run(ctx, s.MonitorIdentity, s.runSession); return nil })
	group.Go(func() error { return s.fetcher.Run(ctx) })
	group.Go(func() error { s.fetcher.RunScrub(ctx, config.CacheScrubPeriod); return nil })
	group.Go(func() error { space.MaintainReserve(ctx); return nil })
	group.Go(func() error { s.monitorDisk(ctx, space.IsWaiting); return nil })
	group.Go(func() error { inodes.maintain(ctx, space.IsWaiting); return nil })
	group.Go(func() error { s.detachMounts(ctx); return nil })
	group.Go(func() error { s.updateGauges(ctx); return nil })
	if s.supportsOnDemand && !config.DisableCatchUp {
		group.Go(func() error { s.followWorkspaces(ctx); return nil })
	}
	group.Go(func() error { s.prepareCommits(ctx, !config.DisableEarlyUpload); return nil })
	group.Go(func() error {
		return transport.Serve(ctx, peerListener, self, firstCell.RefuseRevokedPeers(s.fetcher.Handler()))
	})
	group.Go(func() error {
		return transport.ServeMetrics(ctx, config.Metrics, func() error {
			if !isReady.Load() {
				return errors.New("the executor is recovering its mounts")
			}
			if s.mounts.IsDraining.Load() {
				return mount.ErrDraining
			}
			if isHung, _ := s.GetWriter(0).GetDiskMonitor().Hung.Get(); isHung {
				return fmt.Errorf("the disk of %q has completed no write for %v", s.dataDirectory, diskmonitor.HangTimeout)
			}
			return cmp.Or(s.CheckIdentity(), firstCell.CheckAccess())
		})
	})
	stored, recovered := s.mounts.List(), make(chan struct{})
	s.lifetime, s.handler = ctx, s.newHandler()
	s.reopenMountSockets(stored)
	group.Go(func() error { s.recoverMounts(ctx, stored, recovered); return nil })
	group.Go(func() error {
		defer s.calls.Stop()
		waitForRecovery(ctx, recovered)
		listener, err := listenOnSocket(config.SocketPath, config.SocketGroup)
		if err != nil {
			return err
		}
		var operatorListener net.Listener
		if guard != nil {
			if operatorListener, err = listenOnSocket(filepath.Join(s.dataDirectory, access.OperatorSocketName), ""); err != nil {
				return errors.Join(err, listener.Close())
			}
		} else {
			_ = os.Remove(filepath.Join(s.dataDirectory, access.OperatorSocketName)) // A process that required tokens may have left it.
		}
		isReady.Store(true)
		group.Go(func() error { s.expireMounts(ctx); return nil })
		group.Go(func() error { <-recovered; s.checkHistories(ctx); return nil })
		slog.Info("executor is ready", "name", s.name, "socket", config.SocketPath, "backend", s.backend.Name())
		transport.NotifyServing()
		return s.serveSockets(ctx, listener, operatorListener, guard)
	})
	defer s.storeShutdownDigests()
	if err := group.Wait(); !errors.Is(err, context.Canceled) {
		return err
	}
	return nil
}

func (s *service) newSpool() (*spool.Spool, error) {
	return spool.New(s.dataDirectory, func(byteCount int64, write func() error) error {
		if err := s.store.CheckSpace(int(byteCount)); err != nil {
			return err
		}
		return write()
	})
}

// findStorage is fetch.Config.FindStorage.
func (s *service) findStorage(workspaceID id.Workspace) (fetch.Storage, fetch.ChunkReader, error) {
	cell, err := s.cells.FindByID(workspaceID.Bytes())
	if err != nil {
		return nil, nil, err
	}
	return cell.Storage, cell.Packs, nil
}

// runSession renews the lease in a cell, and follows its purges, until ctx ends.
func (s *service) runSession(ctx context.Context, cell *cellclient.Cell) {
	eraser := s.newEraser(cell.Index)
	var group sync.WaitGroup
	defer group.Wait()
	group.Go(func() { eraser.run(ctx) })
	eraser.session.Run(ctx)
}
