// Package executor is the daemon that mounts snapshots for runs and commits their changes.
package executor

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/quillfern/snapws/internal/executor/fetch"
	"github.com/quillfern/snapws/internal/executor/mountstore"
	"github.com/quillfern/snapws/internal/executor/session"
	"github.com/quillfern/snapws/internal/executor/snapshot"
	"github.com/quillfern/snapws/internal/executor/snapshot/backends"
	"github.com/quillfern/snapws/internal/executor/writeback"
	"github.com/quillfern/snapws/internal/id"
	"github.com/quillfern/snapws/internal/identity"
	"github.com/quillfern/snapws/internal/packclient"
	"github.com/quillfern/snapws/internal/pebblefs"
	"github.com/quillfern/snapws/internal/storageclient"
	"github.com/quillfern/snapws/internal/transport"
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
	// IdentityDirectory holds the certificate and the storage addresses.
	IdentityDirectory string
	// SocketPath is where clients connect.
	SocketPath string
	// SocketGroup names a group that may use the socket. By default only the executor's user may.
	SocketGroup string
	// ListenAddress serves cached chunks to other executors, which connect to AdvertiseAddress.
	ListenAddress, AdvertiseAddress string
	// MetricsAddress serves metrics and health checks, unless it is empty.
	MetricsAddress string
	// Backend is "auto", "overlay" or "copy".
	Backend string
	// CacheSize bounds the cache, in bytes.
	CacheSize int64
	// DisablePeerSharing makes the executor read from storage only, and serve no peer. It saves the tracker request of a cold
	// mount, and is off because storage then sends one copy per executor. Set it where executors cannot reach one another.
	// See journal/peer-sharing.md.
	DisablePeerSharing bool
	// PreferPeers is fetch.Config.PreferPeers.
	PreferPeers bool
	// PeerUploadRate is fetch.Config.UploadRateLimit.
	PeerUploadRate int64
	// PeerTimeout is how long a peer may be silent. 0 is the default.
	PeerTimeout time.Duration
}

// service implements pbconnect.ExecutorServiceHandler.
type service struct {
	name          string
	dataDirectory string
	// mountDirectory holds the private state of the mounts.
	mountDirectory string
	storage        *storageclient.Client
	fetcher        *fetch.Fetcher
	backend        snapshot.Backend
	store          *mountstore.Store
	session        *session.Session
	packs          *packclient.Client
	writer         *writeback.Writer

	// workspaceIDs only suggests which cached manifest to catch up from. Storage says what a name means.
	workspaceIDs *lru.Cache[string, id.Workspace]
	// deletionIndex is the log index of the last workspace deletion that this process requested.
	deletionIndex atomic.Uint64

	mounts               *mountTable
	calls                *callTable
	captures, exports    *semaphore.Weighted
	mounting, unmounting *semaphore.Weighted
}

// Run serves until ctx ends. Mounts stay in place, and the next Run on the same data directory recovers them.
func Run(ctx context.Context, config Config) (err error) {
	self, err := identity.Load(config.IdentityDirectory)
	if err != nil {
		return err
	}
	if self.Role != identity.Executor {
		return fmt.Errorf("the certificate in %q has role %q, and an executor needs %q", config.IdentityDirectory, self.Role, identity.Executor)
	}
	s := &service{
		name: self.Name, mounts: newMountTable(), calls: newCallTable(),
		captures: semaphore.NewWeighted(maxConcurrentCaptures), exports: semaphore.NewWeighted(maxConcurrentExports),
		mounting: semaphore.NewWeighted(maxConcurrentMountChanges), unmounting: semaphore.NewWeighted(maxConcurrentMountChanges),
	}
	if s.workspaceIDs, err = lru.New[string, id.Workspace](maxWorkspaceHints); err != nil {
		return err
	}
	if err := os.MkdirAll(config.DataDirectory, 0o700); err != nil {
		return err
	}
	if s.dataDirectory, err = filepath.Abs(config.DataDirectory); err != nil {
		return err
	}
	if s.dataDirectory, err = filepath.EvalSymlinks(s.dataDirectory); err != nil {
		return err
	}
	s.mountDirectory = filepath.Join(s.dataDirectory, "mounts")
	space := pebblefs.NewSpaceGuard(ctx, vfs.Default, s.dataDirectory, diskReserveBytes)
	// The store comes first, because its lock keeps a second executor away from the other directories and the socket.
	if s.store, err = mountstore.Open(space, filepath.Join(s.dataDirectory, "state")); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, s.store.Close()) }()
	if err := s.store.BindToCluster(self.ClusterID); err != nil {
		return err
	}

	peerListener, err := net.Listen("tcp", config.ListenAddress)
	if err != nil {
		return fmt.Errorf("listen for peers: %w", err)
	}
	defer peerListener.Close()
	httpClient := transport.NewClient(self, identity.Storage)
	if s.storage, err = storageclient.New(self, httpClient); err != nil {
		return err
	}
	s.packs = packclient.New(httpClient, s.storage, self.Zone)
	peerAddress := config.AdvertiseAddress
	if peerAddress == "" {
		peerAddress = findPeerAddress(peerListener, s.storage.GetMembership())
	}
	if config.DisablePeerSharing {
		peerAddress = ""
	}
	if s.fetcher, err = fetch.Open(fetch.Config{
		Directory: filepath.Join(s.dataDirectory, "cache"), SizeLimit: config.CacheSize, Identity: self,
		AdvertiseAddress: peerAddress, PreferPeers: config.PreferPeers, UploadRateLimit: config.PeerUploadRate, PeerTimeout: config.PeerTimeout, Storage: s.storage, Packs: s.packs,
	}); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, s.fetcher.Close()) }()
	if s.backend, err = backends.Open(cmp.Or(config.Backend, "auto"), s.mountDirectory); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, s.backend.Close()) }()
	s.fetcher.OnSegmentRetired(s.backend.RetireSegment)
	s.session = session.New(s.storage, s.store.Sync)
	s.writer = writeback.New(s.storage, s.packs, s.fetcher, s.session, s.store)
	if err := s.loadMounts(); err != nil {
		return err
	}

	var isReady atomic.Bool
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return s.storage.Run(ctx) })
	group.Go(func() error { return s.fetcher.Run(ctx) })
	group.Go(func() error { space.MaintainReserve(ctx); return nil })
	group.Go(func() error { s.session.Run(ctx); return nil })
	group.Go(func() error { return transport.Serve(ctx, peerListener, self, s.fetcher.Handler()) })
	group.Go(func() error {
		return transport.ServeMetrics(ctx, config.MetricsAddress, func() error {
			if !isReady.Load() {
				return errors.New("the executor is recovering its mounts")
			}
			if s.mounts.isDraining.Load() {
				return errDraining
			}
			return nil
		})
	})
	stored, recovered := s.mounts.list(), make(chan struct{})
	group.Go(func() error { s.recoverMounts(ctx, stored, recovered); return nil })
	group.Go(func() error {
		waitForRecovery(ctx, recovered)
		listener, err := listenOnSocket(config.SocketPath, config.SocketGroup)
		if err != nil {
			return err
		}
		isReady.Store(true)
		slog.Info("executor is ready", "name", s.name, "socket", config.SocketPath, "backend", s.backend.Name())
		transport.NotifyServing()
		return s.serveSocket(ctx, listener)
	})
	if err := group.Wait(); !errors.Is(err, context.Canceled) {
		return err
	}
	return nil
}
