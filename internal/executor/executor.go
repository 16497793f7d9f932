// Package executor is the daemon that mounts snapshots for runs and commits their changes.
package executor

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/cluster/identity"
	"github.com/quillfern/snapws/internal/cluster/packclient"
	"github.com/quillfern/snapws/internal/cluster/storageclient"
	"github.com/quillfern/snapws/internal/cluster/transport"
	"github.com/quillfern/snapws/internal/executor/device"
	"github.com/quillfern/snapws/internal/executor/environment"
	"github.com/quillfern/snapws/internal/executor/fetch"
	"github.com/quillfern/snapws/internal/executor/mountstore"
	"github.com/quillfern/snapws/internal/executor/session"
	"github.com/quillfern/snapws/internal/executor/snapshot"
	"github.com/quillfern/snapws/internal/executor/snapshot/backends"
	"github.com/quillfern/snapws/internal/executor/writeback"
	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/internal/platform/durable"
	"github.com/quillfern/snapws/internal/platform/pebblefs"
)

const (
	maxWorkspaceHints = 16384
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
	// ListenAddress serves cached chunks to other executors, which connect to AdvertiseAddress.
	ListenAddress, AdvertiseAddress string
	Metrics                         transport.MetricsConfig
	// Backend is "auto", "overlay" or "copy".
	Backend string
	// MountSizeLimit is the default of the bytes that a run may write, or NoSizeLimit. 0 is a quarter of the data directory's file system.
	// NoSizeLimit gains faster bursts of mounts and faster fsyncs, and lets one run fill the disk. Use it for trusted runs. See journal/size-limits.md.
	MountSizeLimit int64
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
	// UsesExternalDeviceServer keeps the executor from starting a device server, so that reads survive the end of all of its processes.
	// It is off because it takes a second service. Set it in a container. See journal/containers.md.
	UsesExternalDeviceServer bool
	// PreferPeers is fetch.Config.PreferPeers.
	PreferPeers bool
	// DisableReadHints is fetch.Config.DisableReadHints.
	DisableReadHints bool
	// PeerUploadRate is fetch.Config.UploadRateLimit.
	PeerUploadRate int64
	// PeerTimeout is how long a peer may be silent. 0 is the default.
	PeerTimeout time.Duration
}

// service implements pbconnect.ExecutorServiceHandler.
type service struct {
	name              string
	dataDirectory     string
	identityDirectory string
	identity          *identityMonitor
	// mountDirectory holds the private state of the mounts.
	mountDirectory   string
	storage          *storageclient.Client
	fetcher          *fetch.Fetcher
	devices          *device.Client
	supportsOnDemand bool
	backend          snapshot.Backend
	sizeLimits       sizeLimits
	store            *mountstore.Store
	session          *session.Session
	packs            *packclient.Client
	writer           *writeback.Writer

	// workspaceIDs only suggests which cached manifest to catch up from. Storage says what a name means.
	workspaceIDs *lru.Cache[string, id.Workspace]
	// deletionIndex is the log index of the last workspace deletion that this process requested.
	deletionIndex atomic.Uint64

	// lifetime ends when the executor stops. It bounds the mount sockets, which outlive the calls that create them.
	lifetime context.Context
	handler  http.Handler

	// unpublishedCopies has the paths of the directories that the copy backend is filling.
	unpublishedCopies sync.Map

	mounts     *mountTable
	calls      *callTable
	captures   *semaphore.Weighted
	exports    *exportMemory
	sources    *snapshot.SourceReader
	mounting   *mountQueue
	unmounting *semaphore.Weighted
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
	s := &service{
		name: self.Name, mounts: newMountTable(), calls: newCallTable(),
		captures: semaphore.NewWeighted(maxConcurrentCaptures), sources: snapshot.NewSourceReader(), exports: newExportMemory(),
		mounting: newMountQueue(maxConcurrentMountChanges), unmounting: semaphore.NewWeighted(maxConcurrentMountChanges),
	}
	if s.workspaceIDs, err = lru.New[string, id.Workspace](maxWorkspaceHints); err != nil {
		return err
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
	if s.storage, err = storageclient.NewWithOptions(self, httpClient, storageOptions); err != nil {
		return err
	}
	if err := s.storage.DiscoverMembership(ctx); err != nil {
		return err
	}
	if s.identity, err = newIdentityMonitor(self, s.storage, s.dataDirectory); err != nil {
		return err
	}
	s.calls.explainFailure = s.identity.explainFailure
	s.packs = packclient.New(httpClient, s.storage, self.Zone)
	s.packs.WaitingReadClient = transport.NewClient(self, identity.Storage)
	defer s.packs.WaitingReadClient.CloseIdleConnections()
	peerAddress := config.AdvertiseAddress
	if peerAddress == "" {
		peerAddress = findPeerAddress(peerListener, s.storage.GetMembership())
	}
	if config.DisablePeerSharing {
		peerAddress = ""
	}
	inherited, err := s.openDevices(config)
	if err != nil {
		return err
	}
	if s.fetcher, err = fetch.Open(fetch.Config{
		Devices: s.devices, Inherited: inherited,
		Directory: filepath.Join(s.dataDirectory, "cache"), SizeLimit: config.CacheSize, Identity: self,
		AdvertiseAddress: peerAddress, PreferPeers: config.PreferPeers, UploadRateLimit: config.PeerUploadRate,
		DisableReadHints: config.DisableReadHints, PeerTimeout: config.PeerTimeout, Storage: s.storage, Packs: s.packs,
	}); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, s.fetcher.Close()) }()
	if s.backend, err = backends.Open(cmp.Or(config.Backend, "auto"), s.mountDirectory); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, s.backend.Close()) }()
	s.supportsOnDemand = s.canMountOnDemand()
	if err := s.prepareSizeLimits(config.MountSizeLimit); err != nil {
		return err
	}
	s.fetcher.OnSegmentRetired(s.backend.RetireSegment)
	s.session = session.New(s.storage, s.store.Sync)
	s.session.MayRelease, s.session.ListOpenedMounts = s.identity.mayRelease, s.mounts.listMountIDs
	s.writer = writeback.New(s.storage, s.packs, s.fetcher, s.session, s.store)
	if err := s.loadMounts(); err != nil {
		return err
	}

	var isReady atomic.Bool
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return s.storage.Run(ctx) })
	group.Go(func() error { return s.fetcher.Run(ctx) })
	group.Go(func() error { s.fetcher.RunScrub(ctx, config.CacheScrubPeriod); return nil })
	group.Go(func() error { space.MaintainReserve(ctx); return nil })
	group.Go(func() error { inodes.maintain(ctx, space.IsWaiting); return nil })
	eraser := s.newEraser()
	group.Go(func() error { eraser.run(ctx); return nil })
	group.Go(func() error { s.session.Run(ctx); return nil })
	group.Go(func() error { s.updateGauges(ctx); return nil })
	group.Go(func() error { s.identity.run(ctx, s.session.RenewSoon); return nil })
	group.Go(func() error { s.prepareCommits(ctx, !config.DisableEarlyUpload); return nil })
	group.Go(func() error {
		return transport.Serve(ctx, peerListener, self, s.storage.RefuseRevokedPeers(s.fetcher.Handler()))
	})
	group.Go(func() error {
		return transport.ServeMetrics(ctx, config.Metrics, func() error {
			if !isReady.Load() {
				return errors.New("the executor is recovering its mounts")
			}
			if s.mounts.isDraining.Load() {
				return errDraining
			}
			return s.identity.checkIdentity()
		})
	})
	stored, recovered := s.mounts.list(), make(chan struct{})
	s.lifetime, s.handler = ctx, s.newHandler()
	s.reopenMountSockets(stored)
	group.Go(func() error { s.recoverMounts(ctx, stored, recovered); return nil })
	group.Go(func() error {
		defer s.calls.stop()
		waitForRecovery(ctx, recovered)
		listener, err := listenOnSocket(config.SocketPath, config.SocketGroup)
		if err != nil {
			return err
		}
		isReady.Store(true)
		group.Go(func() error { s.expireMounts(ctx); return nil })
		slog.Info("executor is ready", "name", s.name, "socket", config.SocketPath, "backend", s.backend.Name())
		transport.NotifyServing()
		return transport.ServeHTTP(ctx, listener, newSocketServer(s.identity.wrapHandler(s.handler)))
	})
	if err := group.Wait(); !errors.Is(err, context.Canceled) {
		return err
	}
	return nil
}
