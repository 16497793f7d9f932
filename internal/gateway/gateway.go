// Package gateway is the stateless role that serves package workspaceapi over TLS, to callers with a token. See docs/gateway.md.
package gateway

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/quillfern/snapws/internal/access"
	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/cluster/cellclient"
	"github.com/quillfern/snapws/internal/cluster/identity"
	"github.com/quillfern/snapws/internal/cluster/storageclient"
	"github.com/quillfern/snapws/internal/cluster/transport"
	"github.com/quillfern/snapws/internal/executor/fetch"
	"github.com/quillfern/snapws/internal/executor/identitymonitor"
	"github.com/quillfern/snapws/internal/executor/session"
	"github.com/quillfern/snapws/internal/executor/spool"
	"github.com/quillfern/snapws/internal/executor/workspaceapi"
	"github.com/quillfern/snapws/internal/executor/writeback"
	"github.com/quillfern/snapws/internal/format"
	"github.com/quillfern/snapws/proto/pb"
	"github.com/quillfern/snapws/proto/pb/pbconnect"
)

const (
	// releaseTimeout bounds the release of the pins at a stop. Otherwise they last until a restart, or the end of the lease.
	releaseTimeout = time.Second
	// The gateway polls storage's history this often, once it is ready and before.
	historyPollInterval, startPollInterval = 10 * time.Second, 200 * time.Millisecond
)

// Config configures a gateway.
type Config struct {
	// Identity has the role of an executor: storage trusts a gateway with every workspace, and gives it a session.
	Identity         identity.Source
	StorageAddresses []string
	ListenAddress    string
	// CertificateFile and KeyFile are what clients see. They are read again when they change.
	CertificateFile, KeyFile string
	// TemporaryDirectory holds the running uploads, in files without a name. The default is os.TempDir.
	TemporaryDirectory string
	Tokens             access.Config
	Metrics            transport.MetricsConfig
}

// Run serves until ctx ends.
func Run(ctx context.Context, config Config) error {
	self, err := loadIdentity(config)
	if err != nil {
		return err
	}
	certificates, err := openCertificateFiles(config.CertificateFile, config.KeyFile)
	if err != nil {
		return err
	}
	guard, err := access.NewGuard(ctx, access.Gateway, config.Tokens)
	if err != nil {
		return err
	}
	newSpool := func() (*spool.Spool, error) {
		return spool.New(cmp.Or(config.TemporaryDirectory, os.TempDir()), func(_ int64, write func() error) error { return write() })
	}
	if err := checkSpool(config.TemporaryDirectory, newSpool); err != nil {
		return err
	}
	listener, err := transport.Listen(ctx, config.ListenAddress)
	if err != nil {
		return fmt.Errorf("listen for clients: %w", err)
	}
	defer listener.Close()

	httpClient := transport.NewClient(self, identity.Storage)
	storageOptions := storageclient.Options{DataDirectory: self.Directory, Addresses: config.StorageAddresses} // It records the membership there.
	cells, err := cellclient.Open(self, httpClient, cellclient.Options{Home: storageOptions, CellDirectory: self.Directory})
	if err != nil {
		return err
	}
	if err := cells.GetFirst().Storage.DiscoverMembership(ctx); err != nil {
		return err
	}
	hostname, _ := os.Hostname() // It only tells apart containers that listen on the same address.
	instance, err := identitymonitor.ComputeInstance(hostname, listener.Addr().String())
	if err != nil {
		return err
	}
	manifests := fetch.NewMemoryManifests(cells)
	s := newService(workspaceapi.NewRouter(workspaceapi.Config{
		Cells: cells, Manifests: manifests, NewSpool: newSpool, GetAuthor: access.GetSubject,
		Connect: func(cell *cellclient.Cell) (*session.Session, *writeback.Writer, *identitymonitor.Monitor) {
			lease := session.New(cell.Storage, func() error { return nil })
			return lease, writeback.NewStateless(cell.Storage, cell.Packs, lease), identitymonitor.New(self, cell.Storage, instance)
		},
	}))
	// One cell is enough to serve, because the others exist only at the format version that a gateway needs.
	connected, markConnected := context.WithCancel(context.Background())
	defer markConnected()
	runSession := func(ctx context.Context, cell *cellclient.Cell) {
		if lease := s.GetService(cell.Index).GetSession(); waitForStorage(ctx, cell.Storage, lease) == nil {
			markConnected()
			var group sync.WaitGroup
			group.Go(func() { followHistory(ctx, cell.Storage, lease) })
			lease.Run(ctx)
			group.Wait()
		}
	}

	var isReady atomic.Bool
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { cells.Run(ctx, s.MonitorIdentity, runSession); return nil })
	group.Go(func() error { guard.Run(ctx); return nil })
	group.Go(func() error { manifests.Run(ctx); return nil })
	group.Go(func() error {
		return transport.ServeMetrics(ctx, config.Metrics, func() error {
			if !isReady.Load() {
				return errors.New("the gateway is waiting for storage: see its log")
			}
			return cmp.Or(s.CheckIdentity(), cells.GetFirst().Storage.CheckAccess())
		})
	})
	group.Go(func() error {
		select {
		case <-connected.Done():
		case <-ctx.Done():
		}
		if err := ctx.Err(); err != nil {
			return err
		}
		defer s.releasePins(ctx, cells)
		defer s.calls.Stop()
		isReady.Store(true)
		slog.Info("gateway is ready", "name", self.Name, "address", listener.Addr().String())
		transport.NotifyServing()
		tlsConfig := &tls.Config{MinVersion: tls.VersionTLS12, GetCertificate: certificates.getCertificate, NextProtos: []string{identity.ProtocolHTTP2, "http/1.1"}}
		return transport.ServeHTTP(ctx, tls.NewListener(listener, tlsConfig), newServer(s.newHandler(guard)))
	})
	if err := group.Wait(); !errors.Is(err, context.Canceled) {
		return err
	}
	return nil
}

func loadIdentity(config Config) (*identity.Identity, error) {
	self, err := config.Identity.Load()
	switch {
	case err != nil:
		return nil, err
	case self.Role != identity.Executor:
		return nil, fmt.Errorf("the certificate of %q has role %q, and a gateway needs %q", self.Name, self.Role, identity.Executor)
	case self.Directory == "" && len(config.StorageAddresses) == 0:
		return nil, apierror.New(apierror.Usage, "--cert-file needs --storage-address")
	}
	return self, nil
}

// checkSpool creates directory unless it is empty, and fails unless an upload can use it.
func checkSpool(directory string, newSpool func() (*spool.Spool, error)) error {
	if directory != "" {
		if err := os.MkdirAll(directory, 0o700); err != nil {
			return err
		}
	}
	files, err := newSpool()
	if err != nil {
		return fmt.Errorf("create a temporary file for uploads; set --data-dir to a writable directory: %w", err)
	}
	files.Close()
	return nil
}

// waitForStorage returns once storage records subjects and applies prefixes, which version 3 ignores.
func waitForStorage(ctx context.Context, storage *storageclient.Client, lease *session.Session) error {
	for warningTime := time.Now().Add(time.Second); ; {
		err := storage.RequireVersion(ctx, format.StateVersion4, "a gateway")
		if err == nil {
			err = reportNoContent(ctx, storage, lease)
		}
		if err == nil {
			return nil
		} else if time.Now().After(warningTime) && ctx.Err() == nil {
			slog.Warn("the gateway is waiting for storage", "error", err)
			warningTime = time.Now().Add(historyPollInterval)
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(startPollInterval):
		}
	}
}

// reportNoContent tells storage that no purge of its current history waits for this session, even after the process has ended.
func reportNoContent(ctx context.Context, storage *storageclient.Client, lease *session.Session) error {
	counter, err := storageclient.Read(ctx, storage, func(ctx context.Context, api pbconnect.StorageServiceClient) (*pb.PurgeCounter, error) {
		return api.GetPurgeCounter(ctx, &pb.GetPurgeCounterRequest{})
	})
	if err == nil {
		counter.PurgeIndex = math.MaxUint64
		lease.SetErasureProgress(&pb.ErasureProgress{Counter: counter})
	}
	return err
}

// followHistory repeats reportNoContent until ctx ends, because a loss or a restore of storage voids the report.
func followHistory(ctx context.Context, storage *storageclient.Client, lease *session.Session) {
	for ticks := time.Tick(historyPollInterval); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
			_ = reportNoContent(ctx, storage, lease) // The session reports an outage.
		}
	}
}

func (s *service) releasePins(ctx context.Context, cells *cellclient.Set) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), releaseTimeout)
	defer cancel()
	var group sync.WaitGroup
	defer group.Wait()
	for _, cell := range cells.List() {
		group.Go(func() {
			if err := s.GetService(cell.Index).GetSession().Renew(ctx); err != nil {
				slog.Warn("cannot release the pins of the last calls", "cell", cell.Index, "error", err)
			}
		})
	}
}
