package scale

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/quillfern/snapws/internal/admin/provision"
	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/cluster/cellclient"
	"github.com/quillfern/snapws/internal/cluster/identity"
	"github.com/quillfern/snapws/internal/cluster/packclient"
	"github.com/quillfern/snapws/internal/cluster/storageclient"
	"github.com/quillfern/snapws/internal/cluster/transport"
	"github.com/quillfern/snapws/internal/executor/identitymonitor"
	"github.com/quillfern/snapws/internal/executor/session"
	"github.com/quillfern/snapws/internal/format"
	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/internal/platform/keyedsemaphore"
	"github.com/quillfern/snapws/proto/pb"
	"github.com/quillfern/snapws/proto/pb/pbconnect"
)

const (
	identityValidity = 365 * 24 * time.Hour
	// purgePollInterval is that of a real executor.
	purgePollInterval = 4 * time.Second
	// startSpread staggers the periodic calls of the executors.
	startSpread = 5 * time.Second
	// maxCachedGenerations stands for the manifests that the open mounts of a workspace retain.
	maxCachedGenerations = 64
)

type storageAPI = pbconnect.StorageServiceClient

// An executor uses a real executor's storage client, session and identity monitor.
type executor struct {
	name       string
	httpClient *http.Client
	cells      *cellclient.Set
	// storage and packs are those of Config.Cell.
	storage *storageclient.Client
	packs   *packclient.Client
	session *session.Session
	// announcer is nil without Config.HasTracker.
	announcer  *announcer
	background sync.WaitGroup
	// manifestSlots admits one read of a difference for each workspace index, as in a real executor.
	manifestSlots *keyedsemaphore.Semaphore[int]

	mutex sync.Mutex
	// cachedGenerations is by workspace index. Each list is sorted, and has the newest maxCachedGenerations.
	cachedGenerations map[int][]uint64
}

func (b *benchmark) startExecutors(ctx context.Context) error {
	authority, err := provision.LoadAuthority(b.cluster.GetAuthorityDirectory())
	if err != nil {
		return err
	}
	b.executors = make([]*executor, b.ExecutorCount)
	return runParallel(ctx, b.ExecutorCount, 32, func(_ context.Context, index int) error {
		subject := identity.Subject{Name: fmt.Sprintf("%s-%d", b.Namespace, index), Role: identity.Executor, Zone: string("abc"[index%3])}
		directory := filepath.Join(b.cluster.Directory, "simulated", subject.Name)
		_, err := os.Stat(directory)
		if errors.Is(err, fs.ErrNotExist) {
			err = authority.IssueIdentity(directory, subject, identityValidity)
		}
		if err != nil {
			return err
		}
		b.executors[index], err = startExecutor(ctx, directory, b.Cell, b.HasTracker)
		return err
	})
}

// startExecutor returns an executor whose periodic calls continue until ctx ends.
func startExecutor(ctx context.Context, identityDirectory string, cell int, hasTracker bool) (*executor, error) {
	self, err := identity.Load(identityDirectory)
	if err != nil {
		return nil, err
	}
	e := &executor{name: self.Name, httpClient: transport.NewClient(self, identity.Storage), cachedGenerations: map[int][]uint64{}}
	e.manifestSlots = keyedsemaphore.New[int](1)
	if e.cells, err = cellclient.Open(self, e.httpClient, cellclient.Options{}); err != nil {
		return nil, err
	} else if cell >= len(e.cells.List()) {
		return nil, fmt.Errorf("the identity in %q predates cell %d: use another --namespace", identityDirectory, cell)
	}
	e.storage, e.packs = e.cells.List()[cell].Storage, e.cells.List()[cell].Packs
	instance, err := identitymonitor.ComputeInstance(identityDirectory)
	if err != nil {
		return nil, err
	}
	monitor := identitymonitor.New(self, e.storage, instance)
	e.session = session.New(e.storage, func() error { return nil })
	e.session.MayRelease = monitor.MayRelease
	if err := e.storage.Refresh(ctx); err != nil {
		return nil, err
	}
	e.background.Go(func() { e.session.Run(ctx) })
	e.background.Go(func() { monitor.Run(ctx, e.session.RenewSoon) })
	e.background.Go(func() { e.pollPurges(ctx) })
	e.background.Go(func() {
		if sleep(ctx, rand.N(startSpread)) == nil {
			_ = e.storage.Run(ctx) // It returns nil.
		}
	})
	if hasTracker {
		e.announcer = newAnnouncer(e.httpClient, e.storage.GetMembership().GetMembers())
		e.background.Go(func() { e.announcer.run(ctx) })
	}
	return e, nil
}

// close follows the end of the executor's context. e may be nil.
func (e *executor) close() {
	if e != nil {
		e.background.Wait()
		e.httpClient.CloseIdleConnections()
	}
}

func (e *executor) pollPurges(ctx context.Context) {
	for sleep(ctx, purgePollInterval/2+rand.N(purgePollInterval)) == nil {
		if isActive, _ := e.storage.QueryActive(ctx, format.StateVersion4); isActive {
			// As in a real executor, the next poll replaces a failed one.
			_, _ = e.storage.GetPurgeCounter(ctx)
		}
	}
}

// propose sets the request ID of request.Command, and holds it until the result has arrived.
func (e *executor) propose(ctx context.Context, request *pb.ProposeRequest) (*pb.ProposeResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	for {
		fresh := e.storage.NewCommand()
		request.Command.RequestId, request.Command.IssuedClock = fresh.GetRequestId(), fresh.GetIssuedClock()
		requestID := id.Request(fresh.GetRequestId())
		e.session.Hold(requestID)
		response, err := e.storage.Propose(ctx, request)
		e.session.Release(requestID)
		if !apierror.HasCode(err, apierror.RequestExpired) {
			return response, err
		}
	}
}

func (e *executor) submit(ctx context.Context, command *pb.Command) (*pb.Result, error) {
	response, err := e.propose(ctx, &pb.ProposeRequest{Command: command})
	return response.GetResult(), err
}

// getCachedGeneration returns the newest cached generation up to maxGeneration, or 0.
func (e *executor) getCachedGeneration(workspaceIndex int, maxGeneration uint64) uint64 {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for _, generation := range slices.Backward(e.cachedGenerations[workspaceIndex]) {
		if generation <= maxGeneration {
			return generation
		}
	}
	return 0
}

func (e *executor) cacheGeneration(workspaceIndex int, workspaceID id.Workspace, generation uint64) {
	e.mutex.Lock()
	generations := e.cachedGenerations[workspaceIndex]
	index, isCached := slices.BinarySearch(generations, generation)
	isNew := index == len(generations)
	if !isCached {
		generations = slices.Insert(generations, index, generation)
		e.cachedGenerations[workspaceIndex] = generations[max(len(generations)-maxCachedGenerations, 0):]
	}
	e.mutex.Unlock()
	if isNew && e.announcer != nil {
		e.announcer.addHolding(workspaceID, generation)
	}
}
