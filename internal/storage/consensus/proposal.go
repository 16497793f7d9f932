package consensus

import (
	"context"
	"fmt"
	"sync"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/quillfern/snapws/internal/storage/consensus/replica"
	"github.com/quillfern/snapws/proto/pb"
)

// proposal holds either a command's entry or a membership change.
type proposal struct {
	ctx      context.Context
	entry    *raftpb.Entry
	change   *pb.MembershipChange
	term     uint64
	release  func() // returns the proposal's share of the budget
	onQueued func()
	done     chan struct{}
	result   any
	err      error
}

func (p *proposal) finish(result any, err error) {
	p.result, p.err = result, err
	p.release()
	close(p.done)
}

// Propose appends command to the log, on the leader, and returns the state machine's result once
// View shows it. ErrNotLeader, ErrOverloaded, ErrDiskFull and ErrTooLarge mean that it was certainly not
// proposed. After any other error the outcome is unknown.
func (n *Node) Propose(ctx context.Context, command []byte) (any, error) {
	return n.ProposeAndNotify(ctx, replica.NewCommandEntry(command), nil)
}

// ProposeAndNotify is Propose for a command's entry, and calls onQueued once no later proposal can precede this one in the log.
func (n *Node) ProposeAndNotify(ctx context.Context, entry *raftpb.Entry, onQueued func()) (any, error) {
	if commandBytes := len(entry.GetData()) - 1; commandBytes > MaxCommandBytes {
		return nil, fmt.Errorf("%w: %d bytes exceed the limit of %d", ErrTooLarge, commandBytes, MaxCommandBytes)
	}
	return n.submit(&proposal{ctx: ctx, entry: entry, onQueued: onQueued})
}

// AddMember adds member as a joining learner, which receives the log but does not vote. Like the
// other membership changes it runs on the leader, can be repeated, and fails as Propose does or with
// ErrInvalidMembership or ErrNotReady.
func (n *Node) AddMember(ctx context.Context, member *pb.Member) error {
	return n.changeMembership(ctx, pb.MembershipChangeKind_MEMBERSHIP_CHANGE_KIND_ADD, proto.CloneOf(member))
}

// PromoteMember makes a joining member that has caught up a voter.
func (n *Node) PromoteMember(ctx context.Context, id uint64) error {
	return n.changeMembership(ctx, pb.MembershipChangeKind_MEMBERSHIP_CHANGE_KIND_PROMOTE, &pb.Member{Id: id})
}

// MarkLeaving marks a voter for removal; it still votes. A joining member is removed at once.
func (n *Node) MarkLeaving(ctx context.Context, id uint64) error {
	return n.changeMembership(ctx, pb.MembershipChangeKind_MEMBERSHIP_CHANGE_KIND_MARK_LEAVING, &pb.Member{Id: id})
}

// RemoveMember removes a member for good. Asked to remove itself, the leader hands over leadership
// and returns ErrNotLeader.
func (n *Node) RemoveMember(ctx context.Context, id uint64) error {
	return n.changeMembership(ctx, pb.MembershipChangeKind_MEMBERSHIP_CHANGE_KIND_REMOVE, &pb.Member{Id: id})
}

// ProposeChange makes a change that the methods above cannot express. The caller has checked that every member supports it.
func (n *Node) ProposeChange(ctx context.Context, change *pb.MembershipChange) error {
	_, err := n.submit(&proposal{ctx: ctx, change: change})
	return err
}

func (n *Node) changeMembership(ctx context.Context, kind pb.MembershipChangeKind, member *pb.Member) error {
	return n.ProposeChange(ctx, &pb.MembershipChange{Kind: kind, Member: member})
}

func (n *Node) submit(p *proposal) (any, error) {
	if !n.Status().IsLeader {
		return nil, ErrNotLeader
	}
	if n.space.IsWaiting() {
		return nil, ErrDiskFull
	}
	// The minimum weight keeps the number of proposals within the channel's capacity.
	weight := max(int64(len(p.entry.GetData())), maxProposalBytes/maxProposalCount)
	if !n.budget.TryAcquire(weight) {
		overloadedProposals.Inc()
		return nil, ErrOverloaded
	}
	p.done, p.release = make(chan struct{}), func() { n.budget.Release(weight) }
	start := time.Now()
	if n.proposals <- p; p.onQueued != nil {
		p.onQueued()
	}
	if _, err := receive(p.ctx, n, p.done); err != nil {
		return nil, err
	}
	if p.err == nil {
		proposalSeconds.Observe(time.Since(start).Seconds())
	}
	return p.result, p.err
}

// proposeBatch appends first and every other queued proposal. It runs on the loop.
func (n *Node) proposeBatch(first *proposal) {
	var batch []*proposal
	var entries []*raftpb.Entry
	add := func(p *proposal) {
		switch {
		case p.ctx.Err() != nil:
			p.finish(nil, context.Cause(p.ctx))
		case p.change != nil:
			position, err := n.core.ProposeChange(p.change)
			n.waiters.add([]*proposal{p}, position, err)
		default:
			batch, entries = append(batch, p), append(entries, p.entry)
			p.entry = nil // Raft keeps its own copy
		}
	}
	add(first)
	for range len(n.proposals) {
		add(<-n.proposals)
	}
	if len(batch) > 0 {
		position, err := n.core.Propose(entries)
		n.waiters.add(batch, position, err)
	}
}

// waiters holds the proposals that are in the log and not yet applied.
type waiters struct {
	mutex   sync.Mutex
	byIndex map[uint64]*proposal
}

// add registers proposals that were appended from first onward, or fails them with err.
func (w *waiters) add(proposals []*proposal, first *pb.LogPosition, err error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for offset, p := range proposals {
		if err != nil {
			p.finish(nil, err)
			continue
		}
		index := first.GetIndex() + uint64(offset)
		if replaced := w.byIndex[index]; replaced != nil {
			replaced.finish(nil, ErrLeadershipLost)
		}
		p.term, w.byIndex[index] = first.GetTerm(), p
	}
}

func (w *waiters) resolve(results []replica.Result) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for _, result := range results {
		p := w.byIndex[result.Index]
		if p == nil {
			continue
		}
		delete(w.byIndex, result.Index)
		if p.term == result.Term {
			p.finish(result.Value, result.Refusal)
		} else {
			p.finish(nil, ErrLeadershipLost)
		}
	}
}

func (w *waiters) failAll() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for _, p := range w.byIndex {
		p.finish(nil, ErrLeadershipLost)
	}
	clear(w.byIndex)
}
