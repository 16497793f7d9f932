// Package consensus runs one member of the storage cluster's Raft group. It drives the deterministic
// core in package replica with real time, the databases of package store, and streams to its peers.
package consensus

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/quillfern/snapws/internal/platform/pebblefs"
	"github.com/quillfern/snapws/internal/storage/consensus/replica"
	"github.com/quillfern/snapws/internal/storage/consensus/store"
	"github.com/quillfern/snapws/proto/pb"
)

const (
	// MaxCommandBytes is the size limit of a proposal.
	MaxCommandBytes = 32 << 20
	// maxProposalCount and maxProposalBytes bound the proposals that are queued or not yet applied.
	maxProposalCount = 16384
	maxProposalBytes = 128 << 20
	// readTimeout is longer than an election, so it ends a ReadIndex only if there is no quorum.
	readTimeout = 2 * time.Second
	// handoverTimeout bounds the wait for a new leader at shutdown.
	handoverTimeout = 2 * time.Second
	// shutdownFlushTimeout bounds the flush that follows.
	shutdownFlushTimeout = 5 * time.Second
	// diskReserveBytes keeps mounts and collection working after something else has filled the disk.
	diskReserveBytes = 64 << 20
)

var (
	// ErrNotLeader means that a proposal was certainly not appended: this member does not lead.
	ErrNotLeader = replica.ErrNotLeader
	// ErrOverloaded means that a proposal was certainly not appended: too many are in progress.
	ErrOverloaded = replica.ErrOverloaded
	// ErrTooLarge means that a proposal was certainly not appended: it exceeds MaxCommandBytes.
	ErrTooLarge = errors.New("the command is too large for the log")
	// ErrLeadershipLost means that a proposal may or may not take effect.
	ErrLeadershipLost = errors.New("leadership was lost before the proposal was applied")
	// ErrRecovering means that this member has not caught up since its boot, and answers nothing.
	ErrRecovering = errors.New("this storage node is recovering")
	// ErrDiskFull means that this member waits for disk space, and answers nothing. A proposal was certainly not appended.
	ErrDiskFull = errors.New("the disk of this storage node is full")
	// ErrNoQuorum means that no leader confirmed a read in time.
	ErrNoQuorum = errors.New("this storage node cannot reach a majority")
	// ErrStopped means that Run is ending. A proposal may or may not take effect.
	ErrStopped = errors.New("this storage node has stopped")
	// ErrInvalidMembership means that a membership or a change of it is refused as it stands.
	ErrInvalidMembership = replica.ErrInvalidMembership
	// ErrNotReady means that a membership change was not made, and can succeed later.
	ErrNotReady = replica.ErrNotReady
)

// StateMachine is the replicated state.
type StateMachine = replica.StateMachine

// Config configures a Node.
type Config struct {
	NodeID        uint64
	DataDirectory string
	// IdentityDirectory is outside DataDirectory. It holds the initialized marker and the last known membership.
	IdentityDirectory string
	// InitialMembership gives a node that joins an existing cluster the cluster's ID and some members
	// to contact. It is ignored once the node is initialized.
	InitialMembership *pb.Membership
	StateMachine      StateMachine
	// HasPacks and MaxStaleDisks are those of replica.Options.
	HasPacks      bool
	MaxStaleDisks *uint32
	// NormalizeValue, if not nil, returns the part of a row's value that state checks compare.
	NormalizeValue func(key, value []byte) []byte
	// IsShortLived is that of store.Options.
	IsShortLived func(key []byte) bool
	// Client reaches peers at "https://" + address over HTTP/1.1. Its Timeout is not used.
	Client *http.Client
	// CacheBytes bounds the state's block cache together with its two memtables of 64 MiB. The default is 224 MiB.
	CacheBytes int64
	// CheckpointBytes is the mean amount of log between flushes of the state. The default is 32 MiB.
	CheckpointBytes int

	fs              vfs.FS
	tableBytes      int // rows in one table of a snapshot
	checkedRowCount int // rows in one state check

	isElectionPaused *atomic.Bool
}

// Status is a member's current view. Membership is shared and must not be modified.
type Status struct {
	LeaderID, Term, AppliedIndex, BootID uint64
	// IsLeader stays set while a leader runs the election that a rejoining member forced.
	IsLeader bool
	// IsRecovered is set once this boot has caught up with the log and its ID is in Membership.
	IsRecovered bool
	// IsDiskFull is set, and IsRecovered is not, while a write waits for disk space.
	IsDiskFull bool
	// IsDiverged is set, and IsRecovered and IsLeader are not, once a state check has found a difference from a majority.
	IsDiverged bool
	// IsRemoved is set on a former member, which can be stopped.
	IsRemoved bool
	// Membership is the applied one or, while the state is empty, the last known one.
	Membership *pb.Membership
}

// Node is one member of the Raft group. Its methods are safe for concurrent use.
type Node struct {
	config    Config
	bootID    uint64
	store     *store.Store
	space     *pebblefs.SpaceGuard
	transport *transport
	sessions  *snapshotSessions
	checker   *stateChecker

	// lifetime ends when the node stops, with the failure as its cause.
	lifetime context.Context
	stop     context.CancelCauseFunc
	// users counts the views and handlers that must end before the store closes.
	users      sync.WaitGroup
	usersMutex sync.Mutex

	core      *replica.Replica // used only by the loop
	reads     []*read          // used only by the loop
	events    chan func()      // run by the loop
	proposals chan *proposal
	budget    *semaphore.Weighted // bytes of proposals
	waiters   waiters

	writes    *queue[*replica.Write]
	committed *queue[*raftpb.Entry]
	downloads *queue[*pb.Member] // the source of a snapshot, or nil to discard the last one
	flushes   *queue[uint64]     // applied indexes to make durable

	downloadWarnings rate.Sometimes

	stateMutex      sync.Mutex // serializes apply and the installation of a snapshot
	unflushedBytes  int
	applied         atomic.Pointer[appliedVersion]
	status          atomic.Pointer[statusVersion]
	known           atomic.Pointer[pb.KnownConfiguration]
	logWriteTime    atomic.Pointer[time.Time] // nil between writes
	downIDs         atomic.Pointer[[]uint64]
	awaitedIDs      atomic.Pointer[[]uint64]
	hasOwnerFile    atomic.Bool
	loadedLastIndex uint64
}

// appliedVersion is the visible state's position. superseded is closed when the state advances, and reconfigured when its configuration does.
type appliedVersion struct {
	*pb.AppliedState
	superseded, reconfigured chan struct{}
}

// statusVersion is the core's latest status. superseded is closed when that changes.
type statusVersion struct {
	replica.Status
	superseded chan struct{}
}

// Open loads a node's log and state, and waits for disk space until ctx ends. The caller must then call Run, which closes them.
func Open(ctx context.Context, config Config) (*Node, error) {
	createStateCheckSeries()
	n, err := loadNode(ctx, config)
	if errors.Is(err, store.ErrCorrupt) {
		slog.Error("cannot load the Raft databases", "error", err)
		return loadNode(ctx, config) // The store moves them aside.
	}
	return n, err
}

func loadNode(ctx context.Context, config Config) (_ *Node, err error) {
	config.CacheBytes = cmp.Or(config.CacheBytes, 224<<20)
	config.CheckpointBytes = cmp.Or(config.CheckpointBytes, 32<<20)
	config.tableBytes = cmp.Or(config.tableBytes, 32<<20)
	config.checkedRowCount = cmp.Or(config.checkedRowCount, 1<<15)
	config.fs = cmp.Or(config.fs, vfs.Default)
	known, isKnownStored, err := loadKnownConfiguration(config)
	if err != nil {
		return nil, err
	}
	hasOwnerFile, err := checkOwner(config.DataDirectory, config.NodeID, known.GetConfiguration().GetMembership())
	if err != nil {
		return nil, err
	}
	n := &Node{
		config: config, bootID: rand.Uint64() | 1, checker: newStateChecker(), sessions: &snapshotSessions{byMember: map[uint64]*snapshotSession{}},
		events: make(chan func(), 256), proposals: make(chan *proposal, maxProposalCount),
		budget: semaphore.NewWeighted(maxProposalBytes), waiters: waiters{byIndex: map[uint64]*proposal{}},
		writes: newQueue[*replica.Write](), committed: newQueue[*raftpb.Entry](),
		downloads: newQueue[*pb.Member](), flushes: newQueue[uint64](), downloadWarnings: rate.Sometimes{Interval: 10 * time.Second},
	}
	n.hasOwnerFile.Store(hasOwnerFile)
	n.unflushedBytes = n.drawCheckpointOffset()
	n.lifetime, n.stop = context.WithCancelCause(context.Background())
	n.space = pebblefs.NewSpaceGuard(n.lifetime, config.fs, config.DataDirectory, diskReserveBytes)
	if n.store, err = n.openStore(ctx); err != nil {
		return nil, err
	}
	defer context.AfterFunc(ctx, func() { n.stop(ErrStopped) })()
	defer func() {
		if err != nil {
			err = errors.Join(fmt.Errorf("load the Raft state in %q: %w", config.DataDirectory, err), n.store.Close())
		}
	}()
	applied, err := store.ReadApplied(n.store.State())
	if err != nil {
		return nil, err
	}
	clusterID := known.GetConfiguration().GetMembership().GetClusterId()
	if err := checkStateOwner(applied.GetConfiguration(), config.NodeID, clusterID); err != nil {
		return nil, err
	}
	if report, err := n.store.ReadDivergence(); err != nil {
		return nil, err
	} else if report != "" {
		n.reportDivergence(report)
	}
	logState, err := n.store.ReadLogState()
	if err != nil {
		return nil, err
	}
	if err := config.StateMachine.Reload(n.store.State()); err != nil {
		return nil, err
	}
	if isKnownStored { // This repairs a damaged copy, and allocates a missing one before the disk fills up.
		if err := writeKnown(config.IdentityDirectory, config.NodeID, known); errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) {
			slog.Warn("cannot rewrite the known membership", "error", err)
		} else if err != nil { // The next change of the membership, which a dead voter causes, would stop the node.
			return nil, fmt.Errorf("identity directory %q must be writable: %w", config.IdentityDirectory, err)
		}
	}
	if known, err = n.applyOverride(ctx, known, applied); err != nil {
		return nil, fmt.Errorf("apply the override: %w", err)
	}
	n.core, err = n.newCore(replica.Options{
		ID: config.NodeID, BootID: n.bootID, Random: rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())),
		Logger: slog.With("node_id", config.NodeID), Disk: n.store, Log: logState, Applied: applied, Known: known, HasPacks: config.HasPacks,
		IsElectionPaused: config.isElectionPaused, MaxStaleDisks: config.MaxStaleDisks,
		Limits: replica.Limits{
			MessageBytes: 1 << 20, InflightBytes: 2 << 20, ApplyBytes: 16 << 20, CacheBytes: min(config.CheckpointBytes, 16<<20), UnsyncedBytes: 128 << 20,
		},
	})
	if err != nil {
		return nil, err
	}
	n.transport, n.loadedLastIndex = newTransport(n, clusterID), logState.GetLast().GetIndex()
	n.known.Store(known)
	n.awaitedIDs.Store(new([]uint64))
	recordAwaitedMembers(known.GetConfiguration().GetMembership(), nil)
	n.publishStatus(replica.Status{})
	n.publishApplied(applied)
	return n, nil
}

// openStore abandons an open that waits for disk space when ctx ends. It cannot cancel it: Pebble retries a failed flush without end or delay.
func (n *Node) openStore(ctx context.Context) (*store.Store, error) {
	var databases *store.Store
	opened := make(chan error, 1)
	go func() {
		var err error
		databases, err = store.Open(store.Options{
			FS: n.space, Directory: n.config.DataDirectory, CacheBytes: n.config.CacheBytes, IsShortLived: n.config.IsShortLived, OnFailure: n.stop,
		})
		opened <- err
	}()
	for ctx.Err() == nil || !n.space.IsWaiting() {
		select {
		case err := <-opened:
			return databases, err
		case <-time.After(replica.TickInterval):
		}
	}
	go func() {
		if <-opened == nil {
			_ = databases.Close() // Nothing was written to them.
		}
	}()
	return nil, fmt.Errorf("stopped while opening the Raft databases: %w", syscall.ENOSPC)
}

// Run runs the node until ctx ends or its disk fails. It then hands over leadership, if it can, and
// closes the node. It returns nil if ctx ended it.
func (n *Node) Run(ctx context.Context) error {
	group, workerContext := errgroup.WithContext(n.lifetime)
	group.Go(func() error { return n.runLoop(workerContext, ctx.Done()) })
	group.Go(func() error { return n.writes.consume(workerContext, n.persistWrites) })
	group.Go(func() error { return n.committed.consume(workerContext, n.applyCommitted) })
	group.Go(func() error { return n.flushes.consume(workerContext, n.flushState) })
	group.Go(func() error { return n.downloads.consume(workerContext, n.runDownloads) })
	group.Go(func() error { return n.sessions.expireIdle(workerContext) })
	group.Go(func() error { return n.runStateChecks(workerContext) })
	group.Go(func() error { return n.monitorOverride(workerContext) })
	group.Go(func() error { n.space.MaintainReserve(workerContext); return nil })
	<-workerContext.Done()
	n.usersMutex.Lock()
	n.stop(context.Cause(workerContext))
	n.usersMutex.Unlock()
	_ = group.Wait() // its error is the cause of workerContext
	n.publishStatus(replica.Status{})
	n.users.Wait()
	n.sessions.closeAll()
	n.checker.discardQueue()
	if err := context.Cause(n.lifetime); !errors.Is(err, ErrStopped) {
		_ = n.store.Close() // it repeats the failure
		return fmt.Errorf("consensus stopped: %w", err)
	}
	return n.store.Close()
}

// addUser reports whether the node is running. If so, it stays open until users.Done is called.
func (n *Node) addUser() bool {
	n.usersMutex.Lock()
	defer n.usersMutex.Unlock()
	if n.lifetime.Err() != nil {
		return false
	}
	n.users.Add(1)
	return true
}

// Handler serves the other members, under "/consensus/". Only storage nodes may reach it.
func (n *Node) Handler() http.Handler {
	mux := http.NewServeMux()
	mux.Handle("POST "+streamPath, n.transport.newStreamHandler(false))
	mux.Handle("POST "+snapshotOpenPath, n.transport.checkPeer(n.serveSnapshotOpen))
	mux.Handle("POST "+snapshotTablePath, n.transport.checkPeer(n.serveSnapshotTable))
	mux.Handle("POST "+checksumPath, n.transport.checkPeer(n.serveChecksum))
	return mux
}

// WrapRefusal returns the handler for senders that are revoked or run too old a build. It lets a former member learn of its removal, without
// which members that were declared lost would go on as a second cluster. It acts on no message, and passes every other request to refuse.
func (n *Node) WrapRefusal(refuse http.Handler) http.Handler {
	stream := n.transport.newStreamHandler(true)
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		from, _ := strconv.ParseUint(request.Header.Get(headerFrom), 10, 64) // No member has had ID 0.
		if known := n.known.Load(); request.URL.Path == streamPath && replica.IsRemoved(known, from) {
			stream.ServeHTTP(writer, request)
		} else {
			refuse.ServeHTTP(writer, request)
		}
	})
}

// GetLoadedLastIndex returns the index of the last entry that Open found in the log. After a crash the state can be far behind it.
func (n *Node) GetLoadedLastIndex() uint64 { return n.loadedLastIndex }

// IsOverQuota is pebblefs.SpaceGuard.IsOverQuota. New data would then use up the space that deletions and collection need.
func (n *Node) IsOverQuota() bool { return n.space.IsOverQuota() }

// Status returns the node's current view, without locking.
func (n *Node) Status() Status {
	core, applied, isDiskFull := n.status.Load(), n.applied.Load(), n.space.IsWaiting()
	status := Status{
		LeaderID: core.LeaderID, Term: core.Term, AppliedIndex: applied.GetPosition().GetIndex(), BootID: n.bootID,
		IsLeader: core.IsLeader, IsRecovered: core.IsRecovered && !isDiskFull, IsDiskFull: isDiskFull, IsRemoved: core.IsRemoved,
		Membership: cmp.Or(applied.GetConfiguration(), n.known.Load().GetConfiguration()).GetMembership(),
	}
	if core.IsChangingLeader && core.LeaderID == 0 {
		status.LeaderID, status.IsLeader = n.config.NodeID, true
	}
	if n.checker.isDiverged.Load() {
		status.IsDiverged, status.IsRecovered, status.IsLeader = true, false, false
	}
	return status
}

// GetNewestConfiguration returns the newest configuration that this node has applied or heard of, in any boot,
// and a log index at which it was current. After a restart the applied one can be arbitrarily old.
func (n *Node) GetNewestConfiguration() (configuration *pb.Configuration, index uint64) {
	applied, known := n.applied.Load(), n.known.Load().GetConfiguration()
	if applied.GetConfiguration() == nil || replica.ComparePositions(known.GetPosition(), applied.GetPosition()) > 0 {
		return known, known.GetPosition().GetIndex()
	}
	return applied.GetConfiguration(), applied.GetPosition().GetIndex()
}

func (n *Node) publishStatus(status replica.Status) {
	if previous := n.status.Swap(&statusVersion{status, make(chan struct{})}); previous != nil {
		close(previous.superseded)
	}
}

// WaitForOtherLeader returns once the node knows of a leader that is not leaderID.
func (n *Node) WaitForOtherLeader(ctx context.Context, leaderID uint64) error {
	for status := n.status.Load(); status.LeaderID == 0 || status.LeaderID == leaderID; status = n.status.Load() {
		if _, err := receive(ctx, n, status.superseded); err != nil {
			return err
		}
	}
	return nil
}

// WaitForConfiguration returns once the node has applied a change of the membership after the entry at index.
func (n *Node) WaitForConfiguration(ctx context.Context, index uint64) error {
	for applied := n.applied.Load(); applied.GetConfiguration().GetPosition().GetIndex() <= index; applied = n.applied.Load() {
		if _, err := receive(ctx, n, applied.reconfigured); err != nil {
			return err
		}
	}
	return nil
}

// View calls read with a consistent snapshot of the applied state. The state may be stale: call
// ReadIndex or WaitApplied first.
func (n *Node) View(read func(pebble.Reader) error) error {
	if n.checker.isDiverged.Load() {
		return ErrDiverged
	}
	if !n.addUser() {
		return ErrStopped
	}
	defer n.users.Done()
	snapshot := n.store.State().NewSnapshot()
	defer snapshot.Close()
	return read(snapshot)
}

// WaitApplied returns once View shows the entry at index. It fails while the node has not recovered.
func (n *Node) WaitApplied(ctx context.Context, index uint64) error {
	if err := n.checkServing(); err != nil {
		return err
	}
	if n.applied.Load().GetPosition().GetIndex() < index {
		n.post(ctx, func() { n.core.RequestRead() }) // The leader then sends the commit index that it withholds.
	}
	return n.waitForIndex(ctx, index)
}

func (n *Node) waitForIndex(ctx context.Context, index uint64) error {
	for applied := n.applied.Load(); applied.GetPosition().GetIndex() < index; applied = n.applied.Load() {
		if _, err := receive(ctx, n, applied.superseded); err != nil {
			return err
		}
	}
	return nil
}

func (n *Node) checkServing() error {
	switch {
	case n.checker.isDiverged.Load():
		return ErrDiverged
	case n.space.IsWaiting():
		return ErrDiskFull
	case !n.status.Load().IsRecovered:
		return ErrRecovering
	}
	return nil
}

// HandOverLeadership makes a leader start a transfer to a running voter that is not in excludedIDs, if there is one.
func (n *Node) HandOverLeadership(ctx context.Context, excludedIDs ...uint64) {
	n.post(ctx, func() { n.core.HandOverLeadership(excludedIDs...) })
}

// GiveUpLeadership is HandOverLeadership, after which the node resigns if the transfer is slow.
func (n *Node) GiveUpLeadership(ctx context.Context, excludedIDs ...uint64) {
	n.post(ctx, func() { n.core.GiveUpLeadership(excludedIDs...) })
}

// EnableDemotion makes this node, while it leads, demote a voter that is unresponsive for timeout. Every member must support format version 4.
func (n *Node) EnableDemotion(ctx context.Context, timeout time.Duration) {
	n.post(ctx, func() { n.core.EnableDemotion(uint64(max(timeout, 0) / replica.TickInterval)) })
}

// ReportUnresponsive tells a leader that a member has answered nobody for duration, which may have begun under an earlier leader.
func (n *Node) ReportUnresponsive(ctx context.Context, memberID uint64, duration time.Duration) {
	n.post(ctx, func() { n.core.ReportUnresponsive(memberID, uint64(duration/replica.TickInterval)) })
}

// read is a ReadIndex call that waits for the leader's confirmation.
type read struct {
	ctx      context.Context
	sequence uint64
	index    chan uint64
}

// ReadIndex is a linearizable barrier, on any member: once it returns, View shows every entry that
// was committed before the call. It returns an index at least as high as any of them.
func (n *Node) ReadIndex(ctx context.Context) (uint64, error) {
	if err := n.checkServing(); err != nil {
		return 0, err
	}
	quorumContext, cancel := context.WithTimeoutCause(ctx, readTimeout, ErrNoQuorum)
	defer cancel()
	request := &read{ctx: quorumContext, index: make(chan uint64, 1)}
	n.post(quorumContext, func() {
		request.sequence = n.core.RequestRead()
		n.reads = append(n.reads, request)
	})
	index, err := receive(quorumContext, n, request.index)
	if err != nil {
		return 0, err
	}
	return index, n.waitForIndex(ctx, index)
}

// post runs event on the loop, unless ctx or the node ends first.
func (n *Node) post(ctx context.Context, event func()) {
	select {
	case n.events <- event:
	case <-ctx.Done():
	case <-n.lifetime.Done():
	}
}

// receive waits for channel, unless ctx or the node ends first.
func receive[T any](ctx context.Context, n *Node, channel <-chan T) (value T, err error) {
	select {
	case value = <-channel:
		return value, nil
	case <-ctx.Done():
		return value, context.Cause(ctx)
	case <-n.lifetime.Done():
		return value, ErrStopped
	}
}
