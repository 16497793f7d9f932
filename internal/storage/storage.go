// Package storage is the storage node: it joins the replicated log, the state
// machine, the pack store and their background work, and serves their API.
package storage

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/cluster/cellclient"
	"github.com/quillfern/snapws/internal/cluster/identity"
	"github.com/quillfern/snapws/internal/cluster/packclient"
	"github.com/quillfern/snapws/internal/cluster/transport"
	"github.com/quillfern/snapws/internal/platform/durable"
	"github.com/quillfern/snapws/internal/platform/memorylimit"
	"github.com/quillfern/snapws/internal/storage/consensus"
	"github.com/quillfern/snapws/internal/storage/gc"
	"github.com/quillfern/snapws/internal/storage/linkpacer"
	"github.com/quillfern/snapws/internal/storage/membership"
	"github.com/quillfern/snapws/internal/storage/packstore"
	"github.com/quillfern/snapws/internal/storage/state"
	"github.com/quillfern/snapws/internal/storage/tracker"
	"github.com/quillfern/snapws/internal/storage/verify"
	"github.com/quillfern/snapws/proto/pb"
	"github.com/quillfern/snapws/proto/pb/pbconnect"
)

// The defaults of Config.
const (
	DefaultRetention = state.DefaultRetention
	DefaultLeaseTTL  = state.DefaultLeaseTTL
)

// Config configures a storage node.
type Config struct {
	DataDirectory     string
	IdentityDirectory string
	ListenAddress     string
	Metrics           transport.MetricsConfig
	// Retention is how long a superseded generation stays mountable. The leader's value applies.
	Retention time.Duration
	// LeaseTTL is how long a silent executor keeps its pins. The leader's value applies.
	LeaseTTL time.Duration
	// MaxStaleDisks is that of consensus.Config. It is off by default, because each stale disk beyond it can lose acknowledged commits.
	// Set it where no disk is ever restored from a copy: service then resumes after a power loss that destroys a node. See journal/stale-disks.md.
	MaxStaleDisks *uint32
	// Packs holds the pack store's optional settings. Run sets its other fields.
	Packs packstore.Config
}

// The block cache of the state takes a share of the node's memory, and the record cache of apply a share of that again. See journal/state-size.md.
const (
	stateCacheDivisor, recordCacheDivisor  = 16, 16
	minStateCacheBytes, maxStateCacheBytes = 224 << 20, 1 << 30
)

// Run runs a storage node until ctx ends or its disk fails.
func Run(ctx context.Context, config Config) error {
	if config.Retention < 0 || config.LeaseTTL <= 0 {
		return apierror.New(apierror.InvalidArgument, "retention %s must not be negative, and lease TTL %s must be positive", config.Retention, config.LeaseTTL)
	}
	self, err := identity.Load(config.IdentityDirectory)
	if err != nil {
		return err
	}
	pacer := linkpacer.New()
	unpacedClient := transport.NewClient(self, identity.Storage)
	httpClient := pacer.WrapClient(unpacedClient)
	cells, err := cellclient.Open(self, httpClient, cellclient.Options{CellDirectory: self.Directory})
	if err != nil {
		return err
	}
	client := cells.GetHome().Storage
	revokedNames, err := identity.ReadRevokedNames(config.IdentityDirectory)
	if err != nil {
		return err
	}
	members := client.GetMembership().GetMembers()
	index := slices.IndexFunc(members, func(member *pb.Member) bool { return member.GetName() == self.Name })
	if index < 0 || self.Role != identity.Storage {
		return apierror.New(apierror.InvalidArgument, "%q holds the identity of %s %q, which is not a listed storage node",
			config.IdentityDirectory, self.Role, self.Name)
	}
	listener, err := transport.Listen(ctx, config.ListenAddress)
	if err != nil {
		return err
	}
	defer listener.Close()
	if err := durable.MakePrivateDirectory(config.DataDirectory); err != nil {
		return err
	}

	local := &replica{nodeID: members[index].GetId(), client: client}
	config.Packs.Directory = filepath.Join(config.DataDirectory, packstore.DirectoryName)
	shardFiles, _ := os.ReadDir(config.Packs.Directory) // packstore.Open creates a missing directory, and reports any other error.
	cacheBytes := memorylimit.GetCacheBudget(stateCacheDivisor, minStateCacheBytes, maxStateCacheBytes)
	// Open locks the data directory, so it comes before anything else writes there.
	local.Node, err = consensus.Open(ctx, consensus.Config{
		NodeID: local.nodeID, DataDirectory: config.DataDirectory, IdentityDirectory: config.IdentityDirectory, HasPacks: len(shardFiles) > 0,
		InitialMembership: client.GetMembership(), Client: httpClient, MaxStaleDisks: config.MaxStaleDisks, CacheBytes: cacheBytes,
		StateMachine: state.NewMachineWithCache(int(cacheBytes / recordCacheDivisor)), NormalizeValue: state.NormalizeValue, IsShortLived: state.IsShortLived,
	})
	if err != nil {
		return fmt.Errorf("open the log in %q: %w", config.DataDirectory, err)
	}
	// Any other failure to read the state is left to recovery.
	retentionErr := local.ReadState(func(view *state.View) error {
		return view.CheckRestoredRetention(config.Retention, local.GetLoadedLastIndex())
	})
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if apierror.HasCode(retentionErr, apierror.InvalidArgument) {
		cancel()
		return errors.Join(retentionErr, local.Run(ctx)) // Run closes the databases.
	}
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return local.Run(ctx) })

	packClient := packclient.New(httpClient, local, self.Zone)
	config.Packs.NodeID, config.Packs.Replica, config.Packs.Client = local.nodeID, local, packClient
	config.Packs.OnRepaired, config.Packs.GetBlockedBootID = local.ClaimDataDirectory, local.getBlockedBootID
	packs, err := packstore.Open(config.Packs)
	if err != nil {
		cancel()
		return errors.Join(err, group.Wait())
	}
	api := newService(config, self, local, packs, httpClient)
	api.initializeRevocations(revokedNames)
	if cells.GetHome().Index == 0 {
		api.cells = cells
	}
	api.verifier, api.members = verify.New(local, packs, packClient), membership.New(raftGroup{local, api}, packs)
	api.collector, api.unpacedClient, api.pacer = gc.New(local.nodeID, local, packClient, packs), unpacedClient, pacer
	api.applyBudget = newApplyBudget(local.ReadState, pacer.CheckLogCongestion)

	mux, holders := http.NewServeMux(), tracker.New()
	path, handler := pbconnect.NewStorageServiceHandler(api, apierror.WithInterceptor(), transport.WithRequestChecks(),
		connect.WithInterceptors(connect.UnaryInterceptorFunc(measureRequests)), connect.WithReadMaxBytes(consensus.MaxCommandBytes))
	mux.Handle(path, api.refuseSingleCellBuilds(api.limitRequestBytes(withResponseController(handler))))
	mux.Handle(transport.StreamPath, transport.RequireRole(identity.Executor, api.newStreamHandler(holders)))
	mux.Handle(transport.RelayPattern, transport.NewRelay(httpClient, api.findRelayTarget))
	mux.Handle("/consensus/", transport.RequireRole(identity.Storage, api.refuseOlderBuilds(local.Handler())))
	path, handler = pbconnect.NewBackupServiceHandler(backupService{local, packs}, apierror.WithInterceptor())
	mux.Handle(path, transport.RequireRole(identity.Storage, api.refuseSingleCellBuilds(handler)))
	mux.Handle(holders.Handler())
	mux.Handle("/", packs.Handler())

	group.Go(func() error { return packs.Run(ctx) })
	group.Go(func() error { return api.members.Run(ctx) })
	group.Go(func() error { return api.collector.Run(ctx) })
	group.Go(func() error { return api.runCells(ctx) })
	group.Go(func() error { return api.runLeaderTasks(ctx) })
	group.Go(func() error { return api.runVersionGate(ctx) })
	group.Go(func() error { return api.reportUnreachableMembers(ctx) })
	group.Go(func() error { return api.recordRevocations(ctx, revokedNames) })
	group.Go(func() error { return api.runSettingsPoll(ctx) })
	group.Go(func() error { return api.runKeyedSumUpgrade(ctx) })
	group.Go(func() error { return api.runStateChecks(ctx) })
	group.Go(func() error { return api.runPurges(ctx) })
	group.Go(func() error { return api.watchRevocations(ctx) })
	group.Go(func() error { return api.monitorDisk(ctx) })
	group.Go(func() error { return api.monitorHandshakes(ctx) })
	group.Go(func() error { return api.slowLeader.Run(ctx, capacityGroup{api}) })
	group.Go(func() error {
		return transport.Serve(ctx, listener, self, api.refuseRevoked(transport.RequireCell(cells.GetHome().Index, transport.AcceptRelayed(pacer.WrapHandler(mux)))))
	})
	group.Go(func() error { return pacer.Run(ctx) })
	group.Go(func() error { return transport.ServeMetrics(ctx, config.Metrics, api.checkReady) })
	slog.Info("storage node started", "name", self.Name, "zone", self.Zone, "address", listener.Addr().String())
	transport.NotifyServing()
	return group.Wait()
}
