package consensus

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"

	"github.com/quillfern/snapws/internal/format/redundancy"
	"github.com/quillfern/snapws/proto/pb"
)

// ownerFileName is the file in the data directory that names its cluster and its node.
const ownerFileName = "owner"

// checkOwner fails if dataDirectory names another node or cluster, and otherwise reports whether it names any.
func checkOwner(dataDirectory string, nodeID uint64, membership *pb.Membership) (hasOwner bool, err error) {
	owner, err := readIdentity(dataDirectory, ownerFileName)
	if errors.Is(err, errDamagedIdentity) {
		slog.Warn("the data directory's owner is unknown", "error", err)
		return false, nil
	} else if owner == nil {
		return false, err
	}
	if stored := owner.GetKnown().GetConfiguration().GetMembership(); stored.GetClusterId() != membership.GetClusterId() {
		return false, fmt.Errorf("data directory %q belongs to cluster %q, not %q", dataDirectory, stored.GetClusterId(), membership.GetClusterId())
	} else if owner.GetNodeId() != nodeID {
		return false, fmt.Errorf("data directory %q belongs to storage node %q (ID %d), not to %q (ID %d); give this node its own directory, or an empty one",
			dataDirectory, redundancy.FindMember(stored, owner.GetNodeId()).GetName(), owner.GetNodeId(), redundancy.FindMember(membership, nodeID).GetName(), nodeID)
	}
	return true, nil
}

// checkStateOwner recognizes a directory without an owner file that was written before nodeID joined.
// A node's first state is the genesis or a snapshot from after its addition, so each of its states lists it.
func checkStateOwner(applied *pb.Configuration, nodeID uint64, clusterID string) error {
	switch stored := applied.GetMembership(); {
	case stored == nil:
	case stored.GetClusterId() != clusterID:
		return fmt.Errorf("it belongs to cluster %q, not %q", stored.GetClusterId(), clusterID)
	case redundancy.FindMember(stored, nodeID) == nil && !slices.Contains(applied.GetRemovedIds(), nodeID):
		return fmt.Errorf("it belongs to another storage node, because its membership lacks node ID %d; give this node its own directory, or an empty one", nodeID)
	}
	return nil
}

func writeOwner(dataDirectory string, nodeID uint64, membership *pb.Membership) error {
	owner := &pb.Membership{ClusterId: membership.GetClusterId(), Members: []*pb.Member{{Id: nodeID, Name: redundancy.FindMember(membership, nodeID).GetName()}}}
	known := &pb.KnownConfiguration{Configuration: &pb.Configuration{Membership: owner}}
	return writeIdentity(dataDirectory, ownerFileName, &pb.ConsensusIdentity{NodeId: nodeID, Known: known})
}

// ClaimDataDirectory records this node as the owner of a data directory that names none, so that other nodes refuse it.
// Call it only once the directory has all of this node's shards: until then it may be another node's, from the first release.
func (n *Node) ClaimDataDirectory() {
	if n.hasOwnerFile.Load() {
		return
	}
	err := writeOwner(n.config.DataDirectory, n.config.NodeID, n.Status().Membership)
	if n.hasOwnerFile.Store(err == nil); err != nil {
		slog.Warn("cannot record the data directory's owner yet", "error", err)
	}
}
