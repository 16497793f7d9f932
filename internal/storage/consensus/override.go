package consensus

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/quillfern/snapws/internal/format/redundancy"
	"github.com/quillfern/snapws/internal/platform/durable"
	"github.com/quillfern/snapws/proto/pb"
	"github.com/quillfern/snapws/proto/pb/pbconnect"
)

// An override removes members for good, so it holds only for the outage in which it was recorded. A node
// applies it at its next start and deletes it. It discards one that is of another cluster, has expired,
// or names a member that answers.
const (
	// overrideValidity is the time within which the node must restart.
	overrideValidity      = 15 * time.Minute
	overrideCheckInterval = 250 * time.Millisecond
	lostProbeTimeout      = 2 * time.Second
)

// GetLostIDs returns the members that an operator declared lost. The set only grows, and the caller must not modify it.
func (n *Node) GetLostIDs() []uint64 { return n.known.Load().GetLostIds() }

// IsOverridePending reports whether the applied membership still has a member that was declared lost.
func (n *Node) IsOverridePending() bool {
	lostIDs := n.GetLostIDs()
	return len(lostIDs) > 0 && slices.ContainsFunc(n.applied.Load().GetConfiguration().GetMembership().GetMembers(), func(member *pb.Member) bool {
		return slices.Contains(lostIDs, member.GetId())
	})
}

// DeclareLost is the operator's override for members that will never return. At its next start the
// node stops waiting for them, tells the other survivors, and they remove them from the cluster.
//
// It gives up P1: commits that only the lost members held are gone, and if those members do run
// again without reaching a survivor, they can form a second cluster.
func DeclareLost(identityDirectory string, memberNames []string) error {
	override, err := planOverride(identityDirectory, memberNames)
	if err != nil {
		return err
	}
	return writeIdentity(identityDirectory, overrideFileName, override)
}

// CheckLost fails if DeclareLost would, if one of the named members answers client, or if the override would wait for a demoted voter that does not.
func CheckLost(ctx context.Context, client *http.Client, identityDirectory string, memberNames []string) error {
	override, err := planOverride(identityDirectory, memberNames)
	if err != nil {
		return err
	}
	if err := probeLostMembers(ctx, client, override); err != nil {
		return err
	}
	identity, err := readKnown(identityDirectory)
	configuration := override.GetKnown().GetConfiguration()
	demoted := redundancy.FindMember(configuration.GetMembership(), configuration.GetDemotedId())
	isLost := slices.Contains(slices.Concat(override.GetKnown().GetLostIds(), identity.GetKnown().GetLostIds()), demoted.GetId())
	if err != nil || demoted == nil || isLost || demoted.GetId() == override.GetNodeId() || isAnswering(ctx, client, demoted) {
		return err
	}
	return fmt.Errorf("%w: the override would wait for the demoted voter %q, which does not answer: start it, or name it too",
		ErrInvalidMembership, demoted.GetName())
}

func isAnswering(ctx context.Context, client *http.Client, member *pb.Member) bool {
	ctx, cancel := context.WithTimeout(ctx, lostProbeTimeout)
	defer cancel()
	status, _ := pbconnect.NewStorageServiceClient(client, "https://"+member.GetAddress()).GetNodeStatus(ctx, &pb.GetNodeStatusRequest{})
	return status.GetNode().GetName() == member.GetName()
}

// planOverride adds the named members to those of a valid override that has not been applied yet.
func planOverride(identityDirectory string, memberNames []string) (*pb.ConsensusIdentity, error) {
	identity, err := readKnown(identityDirectory)
	if err != nil {
		return nil, err
	} else if identity == nil {
		return nil, fmt.Errorf("%q is not the identity directory of an initialized storage node", identityDirectory)
	}
	var lostIDs []uint64
	if pending, _ := readIdentity(identityDirectory, overrideFileName); checkOverrideScope(pending, identity.GetKnown()) == nil {
		lostIDs = pending.GetKnown().GetLostIds()
	}
	configuration := identity.GetKnown().GetConfiguration()
	members := configuration.GetMembership().GetMembers()
	for _, name := range memberNames {
		index := slices.IndexFunc(members, func(member *pb.Member) bool { return member.GetName() == name })
		if index < 0 {
			return nil, fmt.Errorf("%w: there is no member named %q", ErrInvalidMembership, name)
		}
		if members[index].GetId() == identity.GetNodeId() {
			return nil, fmt.Errorf("%w: %q is this node; run the override on a surviving node", ErrInvalidMembership, name)
		}
		lostIDs = append(lostIDs, members[index].GetId())
	}
	if !slices.ContainsFunc(members, func(member *pb.Member) bool {
		isLost := slices.Contains(lostIDs, member.GetId()) || slices.Contains(identity.GetKnown().GetLostIds(), member.GetId())
		return member.GetStatus() != pb.MemberStatus_MEMBER_STATUS_JOINING && !isLost
	}) {
		return nil, fmt.Errorf("%w: at least one voter must survive", ErrInvalidMembership)
	}
	known := &pb.KnownConfiguration{Configuration: configuration, LostIds: lostIDs}
	return &pb.ConsensusIdentity{NodeId: identity.GetNodeId(), Known: known, DeclaredTimeNs: time.Now().UnixNano()}, nil
}

// checkOverrideScope fails unless override, which may be nil, is recent and belongs to the cluster of known.
func checkOverrideScope(override *pb.ConsensusIdentity, known *pb.KnownConfiguration) error {
	actual, expected := override.GetKnown().GetConfiguration().GetMembership().GetClusterId(), known.GetConfiguration().GetMembership().GetClusterId()
	if time.Since(time.Unix(0, override.GetDeclaredTimeNs())).Abs() > overrideValidity {
		return fmt.Errorf("it was not recorded within the last %s", overrideValidity)
	} else if actual != expected {
		return fmt.Errorf("it belongs to cluster %q, not %q", actual, expected)
	}
	return nil
}

// probeLostMembers fails if a member that override declares lost answers at its address, under its name.
func probeLostMembers(ctx context.Context, client *http.Client, override *pb.ConsensusIdentity) error {
	probes, ctx := errgroup.WithContext(ctx)
	for _, member := range override.GetKnown().GetConfiguration().GetMembership().GetMembers() {
		if !slices.Contains(override.GetKnown().GetLostIds(), member.GetId()) {
			continue
		}
		probes.Go(func() error {
			if !isAnswering(ctx, client, member) {
				return nil
			}
			return fmt.Errorf("storage node %q is not lost: it answers at %q", member.GetName(), member.GetAddress())
		})
	}
	return probes.Wait()
}

// loadOverride returns the override, or nil if there is none or it had to be discarded.
func (n *Node) loadOverride(ctx context.Context, known *pb.KnownConfiguration) (*pb.ConsensusIdentity, error) {
	override, err := readIdentity(n.config.IdentityDirectory, overrideFileName)
	if override == nil && !errors.Is(err, errDamagedIdentity) {
		return nil, err
	}
	if err = cmp.Or(err, checkOverrideScope(override, known)); err == nil {
		err = probeLostMembers(ctx, n.config.Client, override)
	}
	if err != nil {
		return nil, n.discardOverride(err)
	}
	return override, ctx.Err() // A canceled probe has shown nothing.
}

// applyOverride durably adds the members of a valid override to the lost ones of known, and deletes the override.
func (n *Node) applyOverride(ctx context.Context, known *pb.KnownConfiguration, applied *pb.AppliedState) (*pb.KnownConfiguration, error) {
	override, err := n.loadOverride(ctx, known)
	if override == nil || err != nil {
		return known, err
	}
	if applied.GetConfiguration() == nil {
		return known, n.discardOverride(fmt.Errorf("data directory %q has no state, so this node is no survivor", n.config.DataDirectory))
	}
	lostIDs := slices.Concat(known.GetLostIds(), override.GetKnown().GetLostIds())
	// An old data directory can list a member that was removed since. Without the lost ones, the entry that removed it may never arrive.
	for _, member := range applied.GetConfiguration().GetMembership().GetMembers() {
		if slices.Contains(known.GetConfiguration().GetRemovedIds(), member.GetId()) {
			lostIDs = append(lostIDs, member.GetId())
		}
	}
	slices.Sort(lostIDs)
	known = &pb.KnownConfiguration{Configuration: known.GetConfiguration(), LostIds: slices.Compact(lostIDs)}
	if err := writeKnown(n.config.IdentityDirectory, n.config.NodeID, known); err != nil {
		return nil, err
	}
	slog.Warn("applied the override", "lost_member_ids", known.GetLostIds())
	return known, removeOverride(n.config.IdentityDirectory)
}

// monitorOverride discards an override that is recorded while the node runs, as soon as it is no longer valid.
func (n *Node) monitorOverride(ctx context.Context) error {
	for ticks := time.Tick(overrideCheckInterval); ; {
		select {
		case <-ctx.Done():
			return nil
		case <-ticks:
			_, _ = n.loadOverride(ctx, n.known.Load()) // The next tick or start repeats it.
		}
	}
}

func (n *Node) discardOverride(reason error) error {
	slog.Error("discarding the override of 'cluster declare-lost'", "reason", reason)
	return removeOverride(n.config.IdentityDirectory)
}

func removeOverride(identityDirectory string) error {
	if err := os.Remove(filepath.Join(identityDirectory, overrideFileName)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return durable.SyncDirectory(identityDirectory)
}
