// Package tracker tells executors which peer to download a workspace from. Its state
// is soft: executors announce it again to a new or restarted tracker, and nothing in
// it decides what a mount contains.
package tracker

import (
	"context"
	"maps"
	"net"
	"net/http"
	"sync"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/cluster/identity"
	"github.com/quillfern/snapws/internal/cluster/transport"
	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/proto/pb"
	"github.com/quillfern/snapws/proto/pb/pbconnect"
)

const (
	// An executor announces every 5 s, and every second during a transfer.
	executorTimeout = 16 * time.Second
	transferTimeout = 5 * time.Second
	// sourceTimeout withholds an executor that has missed an announcement: each dead source costs a download a peer timeout.
	sourceTimeout = 7 * time.Second
	// maxWorkspacesPerExecutor bounds the memory that one executor can take.
	maxWorkspacesPerExecutor = 1 << 16
	maxRequestBytes          = 8 << 20
)

// Tracker is safe for concurrent use.
type Tracker struct {
	mutex     sync.Mutex
	executors map[string]*executor
	// byWorkspace has the executors that hold or download each workspace.
	byWorkspace map[id.Workspace]map[*executor]struct{}
	lastRank    uint64
	sweepTime   time.Time
	hints       hintStore
}

type executor struct {
	identity.Subject
	address  string
	session  uint64
	seenTime time.Time
	// failed is set by a peer's report, and cleared by the executor's next request.
	failed bool
	// synchronized is set once the session has sent all of its holdings.
	synchronized bool
	isDraining   bool
	holdings     map[id.Workspace]holding
	transfers    map[id.Workspace]transfer
}

type holding struct {
	generation uint64
	complete   bool
}

type transfer struct {
	generation, rank uint64
	source           string
	// sequence is that of the request that last set it.
	sequence uint64
}

// New returns an empty Tracker.
func New() *Tracker {
	return &Tracker{
		executors: make(map[string]*executor), byWorkspace: make(map[id.Workspace]map[*executor]struct{}),
		hints: newHintStore(),
	}
}

// Handler returns the path and the handler of the service, which only executors may call.
func (t *Tracker) Handler() (string, http.Handler) {
	path, handler := pbconnect.NewTrackerServiceHandler(service{t}, apierror.WithInterceptor(),
		transport.WithRequestChecks(), connect.WithReadMaxBytes(maxRequestBytes))
	return path, transport.RequireRole(identity.Executor, handler)
}

// AddStreamMethods serves the service over call streams, which only executors may open.
func (t *Tracker) AddStreamMethods(methods transport.StreamMethods) {
	invoke := func(_ context.Context, _ string, _ proto.Message, invoke func() error) error { return invoke() }
	transport.AddStreamMethod(methods, pbconnect.TrackerServiceAnnounceProcedure, invoke, service{t}.Announce)
	transport.AddStreamMethod(methods, pbconnect.TrackerServiceFindSourceProcedure, invoke, service{t}.FindSource)
	transport.AddStreamMethod(methods, pbconnect.TrackerServiceListHoldersProcedure, invoke, service{t}.ListHolders)
}

type service struct{ tracker *Tracker }

func (s service) Announce(ctx context.Context, request *pb.AnnounceRequest) (*pb.AnnounceResponse, error) {
	completeAddress(ctx, request.GetCaller())
	return s.tracker.announce(transport.GetPeer(ctx), request, time.Now())
}

func (s service) FindSource(ctx context.Context, request *pb.FindSourceRequest) (*pb.FindSourceResponse, error) {
	completeAddress(ctx, request.GetCaller())
	return s.tracker.findSource(transport.GetPeer(ctx), request, time.Now())
}

func (s service) ListHolders(_ context.Context, request *pb.ListHoldersRequest) (*pb.ListHoldersResponse, error) {
	return s.tracker.listHolders(request, time.Now())
}

// completeAddress gives an executor that listens on all interfaces the address that it calls from.
func completeAddress(ctx context.Context, caller *pb.TrackerCaller) {
	host, port, err := net.SplitHostPort(caller.GetAddress())
	if err == nil && (host == "" || net.ParseIP(host).IsUnspecified()) {
		host, _, _ = net.SplitHostPort(transport.GetRemoteAddress(ctx))
		caller.Address = net.JoinHostPort(host, port)
	}
}

func parseWorkspaceID(data []byte) (id.Workspace, error) {
	workspaceID, err := id.FromBytes[id.Workspace](data)
	if err != nil {
		return workspaceID, apierror.New(apierror.InvalidArgument, "workspace_id: %w", err)
	}
	return workspaceID, nil
}

// recordCaller marks the caller as alive, and forgets executors that are not.
func (t *Tracker) recordCaller(subject identity.Subject, caller *pb.TrackerCaller, now time.Time) *executor {
	if now.Sub(t.sweepTime) > executorTimeout {
		t.sweepTime = now
		for _, e := range t.executors {
			if now.Sub(e.seenTime) > executorTimeout {
				t.removeExecutor(e)
			}
		}
	}
	e := t.executors[subject.Name]
	if e != nil && e.session != caller.GetSession() {
		t.removeExecutor(e)
		e = nil
	}
	if e == nil {
		e = &executor{session: caller.GetSession(), holdings: make(map[id.Workspace]holding), transfers: make(map[id.Workspace]transfer)}
		t.executors[subject.Name] = e
	}
	e.Subject, e.address, e.seenTime, e.failed = subject, caller.GetAddress(), now, false
	return e
}

func (t *Tracker) removeExecutor(e *executor) {
	delete(t.executors, e.Name)
	for workspaceID := range e.transfers {
		delete(e.transfers, workspaceID)
		t.updateIndex(e, workspaceID)
	}
	t.clearHoldings(e)
}

func (t *Tracker) clearHoldings(e *executor) {
	for workspaceID := range e.holdings {
		delete(e.holdings, workspaceID)
		t.updateIndex(e, workspaceID)
	}
}

// updateIndex makes byWorkspace agree with the executor's holding and transfer.
func (t *Tracker) updateIndex(e *executor, workspaceID id.Workspace) {
	if len(e.holdings) > maxWorkspacesPerExecutor || len(e.transfers) > maxWorkspacesPerExecutor {
		delete(e.holdings, workspaceID)
		delete(e.transfers, workspaceID)
	}
	_, holds := e.holdings[workspaceID]
	if _, downloads := e.transfers[workspaceID]; holds || downloads {
		if t.byWorkspace[workspaceID] == nil {
			t.byWorkspace[workspaceID] = make(map[*executor]struct{})
		}
		t.byWorkspace[workspaceID][e] = struct{}{}
	} else if delete(t.byWorkspace[workspaceID], e); len(t.byWorkspace[workspaceID]) == 0 {
		delete(t.byWorkspace, workspaceID)
	}
}

func (t *Tracker) announce(subject identity.Subject, request *pb.AnnounceRequest, now time.Time) (*pb.AnnounceResponse, error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	e := t.recordCaller(subject, request.GetCaller(), now)
	if e.isDraining = request.GetIsDraining(); request.GetFull() {
		t.clearHoldings(e)
		e.synchronized = true
	}
	for _, message := range request.GetHoldings() {
		workspaceID, err := parseWorkspaceID(message.GetWorkspaceId())
		if err != nil {
			return nil, err
		}
		if delete(e.holdings, workspaceID); message.GetGeneration() != 0 {
			e.holdings[workspaceID] = holding{generation: message.GetGeneration(), complete: message.GetComplete()}
		}
		t.updateIndex(e, workspaceID)
	}

	for _, message := range request.GetReadHints() {
		workspaceID, err := parseWorkspaceID(message.GetWorkspaceId())
		if err != nil {
			return nil, err
		}
		t.hints.addHints(workspaceID, e.Name, message.GetKeys(), now)
	}

	sequence, ended := request.GetCaller().GetSequence(), maps.Clone(e.transfers)
	for _, message := range request.GetTransfers() {
		workspaceID, err := parseWorkspaceID(message.GetWorkspaceId())
		if err != nil {
			return nil, err
		}
		// Without a rank, the caller has not received the answer to FindSource yet.
		if delete(ended, workspaceID); message.GetRank() != 0 && sequence >= e.transfers[workspaceID].sequence {
			e.transfers[workspaceID] = transfer{
				generation: message.GetGeneration(), rank: message.GetRank(), source: message.GetSource(), sequence: sequence,
			}
			t.updateIndex(e, workspaceID)
		}
	}
	for workspaceID, last := range ended {
		if sequence >= last.sequence {
			delete(e.transfers, workspaceID)
			t.updateIndex(e, workspaceID)
		}
	}
	return &pb.AnnounceResponse{NeedsFull: !e.synchronized}, nil
}

func (e *executor) isAlive(now time.Time) bool {
	return !e.failed && now.Sub(e.seenTime) <= executorTimeout
}

func (e *executor) getTransfer(workspaceID id.Workspace, now time.Time) (transfer, bool) {
	running, found := e.transfers[workspaceID]
	return running, found && now.Sub(e.seenTime) <= transferTimeout
}

func (t *Tracker) listHolders(request *pb.ListHoldersRequest, now time.Time) (*pb.ListHoldersResponse, error) {
	workspaceID, err := parseWorkspaceID(request.GetWorkspaceId())
	if err != nil {
		return nil, err
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	response := &pb.ListHoldersResponse{}
	for e := range t.byWorkspace[workspaceID] {
		held, holds := e.holdings[workspaceID]
		running, downloads := e.getTransfer(workspaceID, now)
		if !holds {
			held.generation = running.generation
		}
		if e.isAlive(now) && !e.isDraining && (holds || downloads) {
			response.Holders = append(response.Holders, &pb.Holder{Name: e.Name, Zone: e.Zone, Generation: held.generation, Complete: held.complete})
		}
	}
	return response, nil
}
