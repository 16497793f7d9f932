// Package membership adds and removes storage nodes while I1 stays true.
//
// A change has three steps. The leader logs the target: a joining learner, or a voter
// marked as leaving. From that entry on, apply accepts only packs that are durable under
// both the current and the target membership. The pack stores backfill the older packs.
// Once every pack passes that test, the leader promotes or removes the member.
package membership

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/format/pack"
	"github.com/quillfern/snapws/internal/format/redundancy"
	"github.com/quillfern/snapws/internal/platform/failpoint"
	"github.com/quillfern/snapws/proto/pb"
)

const (
	minCheckInterval = 100 * time.Millisecond
	changeTimeout    = 10 * time.Second

	voter   = pb.MemberStatus_MEMBER_STATUS_VOTER
	joining = pb.MemberStatus_MEMBER_STATUS_JOINING
	leaving = pb.MemberStatus_MEMBER_STATUS_LEAVING
)

// Group is this node's member of the Raft group. Its errors are classified by apierror.
type Group interface {
	// CheckLeader fails with not_leader on any other node.
	CheckLeader() error
	GetMembership() *pb.Membership
	ReadIndex(context.Context) (uint64, error)
	// CheckRunning fails unless member answers at its address, under its name.
	CheckRunning(context.Context, *pb.Member) error
	AddMember(context.Context, *pb.Member) error
	PromoteMember(ctx context.Context, nodeID uint64) error
	MarkLeaving(ctx context.Context, nodeID uint64) error
	RemoveMember(ctx context.Context, nodeID uint64) error
	CancelRemoval(ctx context.Context, nodeID uint64) error
}

// Packs is this node's pack store.
type Packs interface {
	ScanCatalog(context.Context, func(*pb.Pack, pack.Layout) error) error
	ListWritableMembers(context.Context) []*pb.Member
	ListRunningMembers(context.Context) []*pb.Member
	CheckIntact(context.Context, *pb.Membership, *pb.Pack) error
}

// Controller starts changes, and completes them while this node leads.
type Controller struct {
	group Group
	packs Packs
	// mutex makes each check and the change that depends on it one step.
	mutex sync.Mutex
	// isBlockedByZones is set if the zone rule refused every pending change at the last attempt. Only another change helps then.
	isBlockedByZones bool
	// blockReason says why Run has not completed the pending changes.
	blockReason atomic.Pointer[string]
}

// New returns a Controller.
func New(group Group, packs Packs) *Controller {
	controller := &Controller{group: group, packs: packs}
	controller.blockReason.Store(new("the first check of the catalog"))
	return controller
}

// Run completes pending changes until ctx ends. They are in the log, so a new leader continues them.
func (c *Controller) Run(ctx context.Context) error {
	for delay := minCheckInterval; ; {
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(delay):
		}
		startTime := time.Now()
		blockReason := "the next check of the catalog"
		if findPendingMember(c.group.GetMembership()) != nil && c.group.CheckLeader() == nil {
			if err := c.completeChanges(ctx); err != nil {
				blockReason = err.Error()
			}
		}
		c.blockReason.Store(&blockReason)
		delay = min(max(minCheckInterval, 5*time.Since(startTime)), 5*time.Second)
	}
}

// completeChanges makes at most one change, because each alters what the next one requires.
func (c *Controller) completeChanges(ctx context.Context) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isBlockedByZones = false
	membership, err := c.readMembership(ctx)
	if err == nil && !hasStayingMember(membership) {
		return c.cancelRemovals(ctx, membership)
	} else if err == nil {
		err = cmp.Or(failpoint.Inject(ctx, "storage.complete-membership-change"), c.checkBackfilled(ctx, membership))
	}
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, changeTimeout)
	defer cancel()
	var errs []error
	// Promotions come first: the zone rule accepted each removal for a membership that includes the joining members.
	members := slices.SortedStableFunc(slices.Values(membership.GetMembers()), func(a, b *pb.Member) int { return cmp.Compare(a.GetStatus(), b.GetStatus()) })
	for _, member := range members {
		switch member.GetStatus() {
		case joining:
			err = c.group.PromoteMember(ctx, member.GetId())
		case leaving:
			err = c.group.RemoveMember(ctx, member.GetId())
		default:
			continue
		}
		if err == nil {
			slog.Info("a membership change is complete", "member", member.GetName(), "was", member.GetStatus().String())
			return nil
		}
		errs = append(errs, fmt.Errorf("the change of member %q: %w", member.GetName(), err))
	}
	c.isBlockedByZones = len(errs) > 0 && !slices.ContainsFunc(errs, func(err error) bool { return !apierror.HasCode(err, apierror.InvalidArgument) })
	return errors.Join(errs...)
}

// cancelRemovals follows an override whose survivors are all leaving. No pack could be stored, and no removal could finish.
func (c *Controller) cancelRemovals(ctx context.Context, membership *pb.Membership) error {
	ctx, cancel := context.WithTimeout(ctx, changeTimeout)
	defer cancel()
	for _, member := range membership.GetMembers() {
		if err := c.group.CancelRemoval(ctx, member.GetId()); err != nil {
			return err
		}
		slog.Warn("a removal is canceled, because no other member would stay", "member", member.GetName())
	}
	return nil
}

func (c *Controller) readMembership(ctx context.Context) (*pb.Membership, error) {
	if err := c.group.CheckLeader(); err != nil {
		return nil, err
	}
	_, err := c.group.ReadIndex(ctx)
	return c.group.GetMembership(), err
}

// checkBackfilled fails as unavailable unless every pack stays durable when the leaving members of membership are removed.
// It skips lost packs. The packs that the change would take a shard from must also be intact without it.
func (c *Controller) checkBackfilled(ctx context.Context, membership *pb.Membership) error {
	current := c.group.GetMembership()
	staying := &pb.Membership{
		Members: slices.DeleteFunc(slices.Clone(membership.GetMembers()), func(member *pb.Member) bool { return member.GetStatus() == leaving }),
	}
	isDropped := func(shard *pb.Shard) bool {
		return redundancy.FindMember(current, shard.GetNodeId()) != nil && redundancy.FindMember(staying, shard.GetNodeId()) == nil
	}
	pendingCount := 0
	var shrinking []*pb.Pack
	err := c.packs.ScanCatalog(ctx, func(record *pb.Pack, _ pack.Layout) error {
		switch {
		case redundancy.IsLost(current, record):
		case !redundancy.IsDurableAfterRemovals(membership, record):
			pendingCount++
		case slices.ContainsFunc(record.GetShards(), isDropped):
			shrinking = append(shrinking, record)
		}
		return nil
	})
	if err == nil && pendingCount > 0 {
		err = apierror.New(apierror.Unavailable, "the backfill of %d packs", pendingCount)
	}
	for index := 0; err == nil && index < len(shrinking); index++ {
		if damage := c.packs.CheckIntact(ctx, staying, shrinking[index]); damage != nil {
			err = apierror.New(apierror.Unavailable, "a repair: %v", damage.Error())
		}
	}
	return err
}

// findPendingMember returns a member that is joining or leaving, or nil.
func findPendingMember(membership *pb.Membership) *pb.Member {
	if index := slices.IndexFunc(membership.GetMembers(), func(member *pb.Member) bool { return member.GetStatus() != voter }); index >= 0 {
		return membership.GetMembers()[index]
	}
	return nil
}

func hasStayingMember(membership *pb.Membership) bool {
	return slices.ContainsFunc(membership.GetMembers(), func(member *pb.Member) bool { return member.GetStatus() != leaving })
}

func newPendingError(member *pb.Member) error {
	return apierror.New(apierror.Busy, "the change of member %q is in progress; wait for it, or remove that member if it is dead", member.GetName())
}

// checkJoinIsNext refuses a join during another change, unless that may need the new member:
// any change while a disk is full or the zone rule blocks it, or a removal while a staying member is down.
// A dead joining member must be removed first, because the zone rule would count it for the new one.
func (c *Controller) checkJoinIsNext(ctx context.Context, membership *pb.Membership) error {
	pending := findPendingMember(membership)
	if pending == nil || c.isBlockedByZones {
		return nil
	}
	running := c.packs.ListRunningMembers(ctx)
	if len(c.packs.ListWritableMembers(ctx)) < len(running) {
		return nil
	}
	isAnyDown := false
	for _, member := range membership.GetMembers() {
		if member.GetStatus() == joining {
			return newPendingError(member)
		}
		isAnyDown = isAnyDown || member.GetStatus() != leaving && redundancy.FindMember(&pb.Membership{Members: running}, member.GetId()) == nil
	}
	if isAnyDown {
		return nil
	}
	return newPendingError(pending)
}

// checkRunning refuses a join unless f + 1 members of target are running. They may be full: a join is the way to more space.
func (c *Controller) checkRunning(ctx context.Context, target *pb.Membership) error {
	if runningCount, requiredCount := len(c.packs.ListRunningMembers(ctx)), redundancy.CountToleratedFailures(target)+1; runningCount < requiredCount {
		return apierror.New(apierror.Unavailable, "the change requires %d other storage nodes that are running, and there are %d", requiredCount, runningCount)
	}
	return nil
}

// checkWritable refuses the removal of a member if uploads would then fail, because fewer than f + 1 others accept shards now.
func (c *Controller) checkWritable(ctx context.Context, target *pb.Membership, removedID uint64) error {
	writable := slices.DeleteFunc(c.packs.ListWritableMembers(ctx), func(member *pb.Member) bool { return member.GetId() == removedID })
	if requiredCount := redundancy.CountToleratedFailures(target) + 1; len(writable) < requiredCount {
		return apierror.New(apierror.Unavailable, "the change requires %d other storage nodes that are running and have free space, and there are %d",
			requiredCount, len(writable))
	}
	return nil
}

func (c *Controller) describeProgress(isComplete func(*pb.Membership) bool) *pb.MembershipProgress {
	progress := &pb.MembershipProgress{Membership: c.group.GetMembership()}
	if !isComplete(progress.Membership) {
		progress.WaitingFor = *c.blockReason.Load()
	}
	return progress
}

// AddMember starts the join of a node that is running already.
func (c *Controller) AddMember(ctx context.Context, request *pb.AddMemberRequest) (*pb.MembershipProgress, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	membership, err := c.readMembership(ctx)
	if err != nil {
		return nil, err
	}
	added := &pb.Member{
		Id: request.GetMember().GetId(), Name: request.GetMember().GetName(),
		Zone: request.GetMember().GetZone(), Address: request.GetMember().GetAddress(), Status: joining,
	}
	switch existing := redundancy.FindMember(membership, added.Id); {
	case existing == nil:
		err = c.group.CheckRunning(ctx, added)
		// After an override, every member may be leaving. No removal can then finish without this join,
		// and readMembership has shown that a majority is running.
		if err == nil && hasStayingMember(membership) {
			err = c.checkJoinIsNext(ctx, membership)
		}
		if err == nil && hasStayingMember(membership) {
			err = c.checkRunning(ctx, &pb.Membership{Members: append(slices.Clone(membership.GetMembers()), added)})
		}
		if err == nil {
			err = c.group.AddMember(ctx, added)
		}
	case existing.GetName() != added.Name:
		err = apierror.New(apierror.AlreadyExists, "node ID %d belongs to member %q", added.Id, existing.GetName())
	case existing.GetStatus() == leaving:
		err = apierror.New(apierror.InvalidArgument, "member %q is leaving, and can return only with a new identity", added.Name)
	}
	if err != nil {
		return nil, err
	}
	return c.describeProgress(func(membership *pb.Membership) bool {
		member := redundancy.FindMember(membership, added.Id)
		return member != nil && member.GetStatus() == voter
	}), nil
}

// RemoveMember starts the removal of a member, which may be dead. It is complete for a name that is not a member.
func (c *Controller) RemoveMember(ctx context.Context, request *pb.RemoveMemberRequest) (*pb.MembershipProgress, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	membership, err := c.readMembership(ctx)
	if err != nil {
		return nil, err
	}
	hasName := func(member *pb.Member) bool { return member.GetName() == request.GetName() }
	if index := slices.IndexFunc(membership.GetMembers(), hasName); index >= 0 {
		target := proto.CloneOf(membership)
		switch member := target.Members[index]; member.GetStatus() {
		case voter:
			member.Status = leaving
			if pending := findPendingMember(membership); pending != nil && !c.isBlockedByZones && c.group.CheckRunning(ctx, member) == nil {
				err = newPendingError(pending)
			} else if err = c.checkWritable(ctx, target, member.GetId()); err == nil {
				err = c.group.MarkLeaving(ctx, member.GetId())
			}
		case joining:
			// A learner has no leaving state, and its shards may count. A running one is promoted first, if the zone rule allows that.
			// The pack stores soon stop counting a dead one, and replace its shards.
			target.Members = slices.Delete(target.Members, index, index+1)
			if !c.isBlockedByZones && c.group.CheckRunning(ctx, member) == nil {
				break
			}
			// If all other members are leaving, their shards count: completeChanges removes none of them before another join and its backfill.
			if !hasStayingMember(target) {
				for _, other := range target.Members {
					other.Status = voter
				}
			}
			if err := c.checkBackfilled(ctx, target); err != nil {
				return &pb.MembershipProgress{Membership: membership, WaitingFor: err.Error()}, nil
			}
			err = c.group.RemoveMember(ctx, member.GetId())
		}
	}
	if err != nil {
		return nil, err
	}
	return c.describeProgress(func(membership *pb.Membership) bool { return !slices.ContainsFunc(membership.GetMembers(), hasName) }), nil
}
