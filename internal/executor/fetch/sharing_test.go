package fetch

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/quillfern/snapws/internal/cluster/identity"
	"github.com/quillfern/snapws/internal/cluster/packclient"
	"github.com/quillfern/snapws/internal/cluster/transport"
	"github.com/quillfern/snapws/internal/executor/peer"
	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/internal/storage/tracker"
	"github.com/quillfern/snapws/proto/pb"
	"github.com/quillfern/snapws/test/integration"
)

// swarm is a set of Fetchers and trackers that talk over loopback TLS, around a fakeStorage.
type swarm struct {
	*testing.T
	storage   *fakeStorage
	authority *identity.Authority
	// trackers are in the workspace's rendezvous order.
	trackers  []*server
	nodeCount int
	// peerTimeout is too long to expire by accident, unless a test needs it to expire.
	peerTimeout time.Duration
	// stallTimeout, if set, replaces peerTimeout for a silent peer.
	stallTimeout time.Duration
}

// server can fail, and can alter what it sends.
type server struct {
	identity *identity.Identity
	listener net.Listener
	dead     atomic.Bool
	// filter, if set, sees each write of a response to the given path.
	filter    atomic.Pointer[func(ctx context.Context, path string, data []byte) []byte]
	sentBytes atomic.Int64
}

type filteredWriter struct {
	http.ResponseWriter
	server  *server
	request *http.Request
}

func (w filteredWriter) Flush() { w.ResponseWriter.(http.Flusher).Flush() }

func (w filteredWriter) Write(data []byte) (int, error) {
	if w.server.dead.Load() {
		return 0, net.ErrClosed
	}
	if filter := w.server.filter.Load(); filter != nil {
		data = (*filter)(w.request.Context(), w.request.URL.Path, data)
	}
	w.server.sentBytes.Add(int64(len(data)))
	return w.ResponseWriter.Write(data)
}

func (s *swarm) newServer(role identity.Role, zone string) *server {
	s.nodeCount++
	directory := s.TempDir()
	require.NoError(s, s.authority.Issue(directory, identity.Subject{Name: fmt.Sprint(role, s.nodeCount), Role: role, Zone: zone}, time.Hour))
	self, err := identity.Load(directory)
	require.NoError(s, err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(s, err)
	return &server{identity: self, listener: listener}
}

func (s *swarm) runInBackground(run func(context.Context) error) {
	var group sync.WaitGroup
	group.Go(func() { _ = run(s.Context()) })
	s.Cleanup(group.Wait)
}

func (s *swarm) serve(node *server, handler http.Handler) {
	s.runInBackground(func(ctx context.Context) error {
		return transport.Serve(ctx, node.listener, node.identity, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if node.dead.Load() {
				panic(http.ErrAbortHandler)
			}
			handler.ServeHTTP(filteredWriter{writer, node, request}, request)
		}))
	})
}

func newSwarm(t *testing.T) *swarm {
	t.Parallel()
	authority, err := identity.CreateAuthority(t.TempDir())
	require.NoError(t, err)
	s := &swarm{T: t, storage: newStorage(), authority: authority, peerTimeout: waitTimeout}
	s.storage.membership = &pb.Membership{Members: []*pb.Member{{Id: 1}, {Id: 2}}}
	for _, member := range packclient.RankMembers(s.storage.membership.Members, s.storage.workspaceID.Bytes()) {
		node := s.newServer(identity.Storage, "a")
		member.Address, s.trackers = node.listener.Addr().String(), append(s.trackers, node)
		_, handler := tracker.New().Handler()
		s.serve(node, handler)
	}
	return s
}

type executor struct {
	*Fetcher
	*server
}

func (s *swarm) addExecutor(zone string, config Config) executor {
	node := s.newServer(identity.Executor, zone)
	// The tracker fills in the host. Outgoing connections to the trackers come from the loopback address.
	config.Identity, config.AdvertiseAddress = node.identity, fmt.Sprint("[::]:", node.listener.Addr().(*net.TCPAddr).Port)
	config.PeerTimeout, config.peerStallTimeout = s.peerTimeout, s.stallTimeout
	f := openFetcher(s, s.storage, config)
	s.serve(node, f.Handler())
	s.runInBackground(f.Run)
	return executor{f, node}
}

func (s *swarm) listHolders(e executor) []*pb.ExecutorLocation {
	locations, err := e.Locate(s.Context(), s.storage.workspaceID, id.Workspace{})
	require.NoError(s, err)
	return locations
}

// addHolder returns an executor that has the generation, and that the tracker lists.
func (s *swarm) addHolder(request Request, config Config) executor {
	holder, observer := s.addExecutor("a", config), s.addExecutor("z", Config{})
	require.NoError(s, mountOnce(s.Context(), holder.Fetcher, s.storage, request))
	waitUntil(s.T, func() bool {
		for _, location := range s.listHolders(observer) {
			if location.GetName() == holder.identity.Name && location.GetComplete() {
				return true
			}
		}
		return false
	})
	s.storage.sentBytes.Store(0)
	s.storage.sentEntryCount.Store(0)
	return holder
}

// startChain starts count mounts in order, of which the first blocks in storage after half of the bytes.
func (s *swarm) startChain(request Request, count int) ([]executor, *errgroup.Group, *gate) {
	g, half := newGate(), s.storage.trees[request.Generation].TotalBytes()/2
	s.storage.setBeforeChunk(func(ctx context.Context, ref chunk.Ref) error {
		if s.storage.sentBytes.Load() < half {
			return nil
		}
		return g.wait(ctx, ref)
	})
	var executors []executor
	var group errgroup.Group
	for index := range count {
		e := s.addExecutor("a", Config{})
		executors = append(executors, e)
		group.Go(func() error { return mountOnce(s.Context(), e.Fetcher, s.storage, request) })
		waitUntil(s.T, func() bool { return len(s.listHolders(e)) == index+1 })
	}
	// The last one receives chunks while the first still waits for storage.
	waitUntil(s.T, func() bool { return executors[count-1].cache.GetUsage() > half/2 })
	return executors, &group, g
}

func TestStorageSendsOneCopyPerZone(t *testing.T) {
	s := newSwarm(t)
	request := s.storage.commit(0, 200, 15_000)
	var executors []executor
	for index := range 18 {
		executors = append(executors, s.addExecutor(string(rune('a'+index%3)), Config{}))
	}
	var group errgroup.Group
	for _, e := range executors {
		group.Go(func() error { return mountOnce(t.Context(), e.Fetcher, s.storage, request) })
	}
	require.NoError(t, group.Wait())
	require.EqualValues(t, 3*200*15_000, s.storage.sentBytes.Load())
}

func TestPeerAtAnotherGenerationServesWhatItHas(t *testing.T) {
	s := newSwarm(t)
	s.addHolder(s.storage.commit(0, 200, 15_000), Config{})
	request := s.storage.commit(50, 7, 15_000)
	require.NoError(t, mountOnce(t.Context(), s.addExecutor("a", Config{}).Fetcher, s.storage, request))
	require.EqualValues(t, 7*15_000, s.storage.sentBytes.Load())
}

func TestLargeDifferenceIsShared(t *testing.T) {
	s := newSwarm(t)
	first := s.storage.commit(0, 10, 100)
	executors := []executor{s.addHolder(first, Config{}), s.addHolder(first, Config{}), s.addHolder(first, Config{})}
	request := s.storage.commit(10, 500, 4000)
	request.CatchUpFrom = first.Generation
	var group errgroup.Group
	for _, e := range executors {
		group.Go(func() error { return mountOnce(t.Context(), e.Fetcher, s.storage, request) })
	}
	require.NoError(t, group.Wait())
	require.EqualValues(t, 500*4000, s.storage.sentBytes.Load())
}

func TestChainSurvivesDeadPeers(t *testing.T) {
	for _, killsTracker := range []bool{false, true} {
		t.Run(fmt.Sprint("tracker killed=", killsTracker), func(t *testing.T) {
			s := newSwarm(t)
			executors, group, g := s.startChain(s.storage.commit(0, 32, 200_000), 9)
			s.trackers[0].dead.Store(killsTracker)
			for _, index := range []int{2, 5, 6} {
				executors[index].dead.Store(true)
			}
			g.markOpened()
			require.NoError(t, group.Wait())
			if !killsTracker {
				require.EqualValues(t, 32*200_000, s.storage.sentBytes.Load())
			}
		})
	}
}

func TestOnlyTheStalledPeerIsLeft(t *testing.T) {
	integration.RequireTag(t)
	s := newSwarm(t)
	s.stallTimeout = 8 * time.Second
	executors, group, g := s.startChain(s.storage.commit(0, 32, 200_000), 5)
	stall := func(ctx context.Context, _ string, data []byte) []byte { <-ctx.Done(); return data }
	executors[1].filter.Store(&stall)
	g.markOpened()
	require.NoError(t, group.Wait())
	require.EqualValues(t, 32*200_000, s.storage.sentBytes.Load())
	var sentBytes int64
	for _, e := range executors {
		sentBytes += e.sentBytes.Load()
	}
	require.Less(t, sentBytes, int64(len(executors)*32*200_000), "peers sent chunks twice")
}

func TestOnlySourceGetsANewConnectionAfterAStall(t *testing.T) {
	integration.RequireTag(t)
	s := newSwarm(t)
	request := s.storage.commit(0, 32, 200_000)
	holder := s.addHolder(request, Config{})
	var hasStalled atomic.Bool
	stallOnce := func(ctx context.Context, _ string, data []byte) []byte {
		if holder.sentBytes.Load() > 2<<20 && !hasStalled.Swap(true) {
			<-ctx.Done()
		}
		return data
	}
	holder.filter.Store(&stallOnce)
	s.stallTimeout = 8 * time.Second
	require.NoError(t, mountOnce(t.Context(), s.addExecutor("a", Config{}).Fetcher, s.storage, request))
	require.True(t, hasStalled.Load())
	require.Zero(t, s.storage.sentBytes.Load())
}

func TestBadHolderCostsTimeOnly(t *testing.T) {
	flipLargeWrites := func(method string) func(executor) {
		return func(holder executor) {
			flip := func(_ context.Context, path string, data []byte) []byte {
				if data = append([]byte{}, data...); len(data) > 1000 && strings.HasSuffix(path, method) {
					data[len(data)/2] ^= 1
				}
				return data
			}
			holder.filter.Store(&flip)
		}
	}
	for name, test := range map[string]struct {
		config      Config
		injectFault func(executor)
	}{
		"wrong chunks": {injectFault: flipLargeWrites("Chunks")},
		"dead":         {injectFault: func(holder executor) { holder.dead.Store(true) }},
		"slow":         {config: Config{UploadRateLimit: 120_000}, injectFault: func(executor) {}},
		"damaged cache": {injectFault: func(holder executor) {
			paths, _ := filepath.Glob(filepath.Join(holder.config.Directory, "*", "*.segment"))
			for _, path := range paths {
				require.NoError(t, os.Truncate(path, 10_000))
			}
		}},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSwarm(t)
			request := s.storage.commit(0, 100, 100_000)
			test.injectFault(s.addHolder(request, test.config))
			s.peerTimeout = peer.DefaultTimeout
			require.NoError(t, mountOnce(t.Context(), s.addExecutor("a", Config{}).Fetcher, s.storage, request))
			require.Greater(t, s.storage.sentBytes.Load(), int64(50*100_000))
		})
	}
}

func TestMountsAndLocateSurviveTheTrackers(t *testing.T) {
	integration.RequireTag(t)
	s := newSwarm(t)
	old := s.addHolder(s.storage.commit(0, 20, 100_000), Config{})
	request := s.storage.commit(0, 1, 100)
	current, observer := s.addHolder(request, Config{}), s.addExecutor("b", Config{})
	isListed := func() bool {
		locations := s.listHolders(observer)
		return len(locations) == 2 && locations[0].GetName() == current.identity.Name && locations[1].GetName() == old.identity.Name
	}
	require.True(t, isListed())
	s.trackers[0].dead.Store(true)
	waitUntil(t, isListed)
	s.trackers[1].dead.Store(true)
	require.NoError(t, mountOnce(t.Context(), observer.Fetcher, s.storage, request))
}

func TestSilentTrackerIsLeftBeforeItsTimeout(t *testing.T) {
	s := newSwarm(t)
	e := s.addExecutor("a", Config{})
	stall := func(ctx context.Context, path string, data []byte) []byte {
		if strings.HasSuffix(path, "ListHolders") {
			<-ctx.Done()
		}
		return data
	}
	s.trackers[0].filter.Store(&stall)
	ctx, cancel := context.WithTimeout(t.Context(), s.peerTimeout*2/3-time.Second)
	defer cancel()
	_, err := e.Locate(ctx, s.storage.workspaceID, id.Workspace{})
	require.NoError(t, err)
}
