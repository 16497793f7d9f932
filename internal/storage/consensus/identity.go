package consensus

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	"github.com/quillfern/snapws/internal/platform/durable"
	"github.com/quillfern/snapws/internal/storage/consensus/replica"
	"github.com/quillfern/snapws/internal/storage/consensus/store"
	"github.com/quillfern/snapws/proto/pb"
)

// Files in the identity directory. The override has its own, because a running node rewrites the other.
const (
	identityFileName = "consensus"
	overrideFileName = "consensus-override"
)

// ErrInitialized reports that Bootstrap found a node that already belongs to a cluster.
var ErrInitialized = errors.New("this storage node is already initialized")

// Bootstrap makes a node one of the founding members of a new cluster. Call it once for each of
// them, with the same membership, before its first start. The cluster starts once all are running.
// A node that joins later, or that lost its data directory, is never bootstrapped.
func Bootstrap(dataDirectory, identityDirectory string, nodeID uint64, membership *pb.Membership) error {
	return BootstrapFromState(dataDirectory, identityDirectory, nodeID, membership, 1, func(func(key, value []byte) error) error { return nil })
}

// StateLoader writes every key of a state.
type StateLoader = func(write func(key, value []byte) error) error

// BootstrapFromState is Bootstrap for a cluster whose log continues after index, from the state
// that load writes. All founding members must load the same state. A failed call can be repeated.
func BootstrapFromState(dataDirectory, identityDirectory string, nodeID uint64, membership *pb.Membership, index uint64, load StateLoader) error {
	genesis, err := replica.NewGenesis(membership)
	if err != nil {
		return err
	}
	genesis.Position.Index = index // The configuration shares this position.
	if !slices.ContainsFunc(membership.GetMembers(), func(member *pb.Member) bool { return member.GetId() == nodeID }) {
		return fmt.Errorf("%w: node ID %d is not among the members", ErrInvalidMembership, nodeID)
	}
	if identity, err := readIdentity(identityDirectory, identityFileName); err != nil {
		return err
	} else if identity != nil {
		return fmt.Errorf("%w: %q exists", ErrInitialized, filepath.Join(identityDirectory, identityFileName))
	}
	if err := writeGenesis(dataDirectory, genesis, load); err != nil {
		return err
	}
	return writeIdentity(identityDirectory, identityFileName, nodeID, &pb.KnownConfiguration{Configuration: genesis.GetConfiguration()})
}

func writeGenesis(dataDirectory string, genesis *pb.AppliedState, load StateLoader) (err error) {
	failures := make(chan error, 1)
	databases, err := store.Open(store.Options{FS: vfs.Default, Directory: dataDirectory, OnFailure: func(err error) {
		select {
		case failures <- err:
		default:
		}
	}})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, databases.Close()) }()
	if state, err := databases.ReadLogState(); err != nil {
		return err
	} else if state.GetTerm() != 0 {
		return fmt.Errorf("%w: %q holds a Raft log", ErrInitialized, dataDirectory)
	}
	if err := databases.ReplaceState(load); err != nil {
		return err
	}
	batch := databases.State().NewBatch()
	defer batch.Close()
	if err := databases.CommitState(batch, genesis); err != nil {
		return err
	}
	flushed, err := databases.State().AsyncFlush()
	if err != nil {
		return err
	}
	select {
	case <-flushed:
		return nil
	case err := <-failures:
		return err
	}
}

// DeclareLost is the operator's override for members that will never return. At its next start the
// node stops waiting for them, tells the other survivors, and they remove them from the cluster.
//
// It gives up P1: commits that only the lost members held are gone, and if those members do run
// again without reaching a survivor, they can form a second cluster.
func DeclareLost(identityDirectory string, memberNames []string) error {
	identity, err := readIdentity(identityDirectory, identityFileName)
	if err != nil {
		return err
	} else if identity == nil {
		return fmt.Errorf("%q is not the identity directory of an initialized storage node", identityDirectory)
	}
	override, err := readIdentity(identityDirectory, overrideFileName)
	if err != nil {
		return err
	}
	lostIDs := slices.Concat(identity.GetKnown().GetLostIds(), override.GetKnown().GetLostIds())
	members := identity.GetKnown().GetConfiguration().GetMembership().GetMembers()
	for _, name := range memberNames {
		index := slices.IndexFunc(members, func(member *pb.Member) bool { return member.GetName() == name })
		if index < 0 {
			return fmt.Errorf("%w: there is no member named %q", ErrInvalidMembership, name)
		}
		if members[index].GetId() == identity.GetNodeId() {
			return fmt.Errorf("%w: %q is this node; run the override on a surviving node", ErrInvalidMembership, name)
		}
		lostIDs = append(lostIDs, members[index].GetId())
	}
	if !slices.ContainsFunc(members, func(member *pb.Member) bool {
		return member.GetStatus() != pb.MemberStatus_MEMBER_STATUS_JOINING && !slices.Contains(lostIDs, member.GetId())
	}) {
		return fmt.Errorf("%w: at least one voter must survive", ErrInvalidMembership)
	}
	return writeIdentity(identityDirectory, overrideFileName, identity.GetNodeId(), &pb.KnownConfiguration{LostIds: lostIDs})
}

// loadKnownConfiguration returns the stored configuration, or else the configured addresses.
func loadKnownConfiguration(config Config) (*pb.KnownConfiguration, error) {
	identity, err := readIdentity(config.IdentityDirectory, identityFileName)
	if err != nil {
		return nil, err
	}
	if identity == nil {
		if len(config.InitialMembership.GetMembers()) == 0 {
			return nil, fmt.Errorf("the storage node in %q is not initialized and has no members to contact", config.IdentityDirectory)
		}
		return &pb.KnownConfiguration{Configuration: &pb.Configuration{Membership: config.InitialMembership}}, nil
	}
	if identity.GetNodeId() != config.NodeID {
		return nil, fmt.Errorf("%q belongs to node ID %d, not %d", config.IdentityDirectory, identity.GetNodeId(), config.NodeID)
	}
	override, err := readIdentity(config.IdentityDirectory, overrideFileName)
	lostIDs := slices.Concat(identity.GetKnown().GetLostIds(), override.GetKnown().GetLostIds())
	return &pb.KnownConfiguration{Configuration: identity.GetKnown().GetConfiguration(), LostIds: lostIDs}, err
}

// readIdentity returns nil if the file does not exist.
func readIdentity(directory, name string) (*pb.ConsensusIdentity, error) {
	path := filepath.Join(directory, name)
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	identity := &pb.ConsensusIdentity{}
	if err := store.DecodeRecord(data, identity); err != nil {
		return nil, fmt.Errorf("read %q: %w", path, err)
	}
	return identity, nil
}

func writeIdentity(directory, name string, nodeID uint64, known *pb.KnownConfiguration) error {
	data, err := proto.Marshal(&pb.ConsensusIdentity{Version: replica.FormatVersion, NodeId: nodeID, Known: known})
	if err != nil {
		return err
	}
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	return durable.WriteFile(filepath.Join(directory, name), data, 0o600)
}
