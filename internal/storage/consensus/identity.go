package consensus

import (
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quillfern/snapws/internal/storage/consensus/replica"
	"github.com/quillfern/snapws/internal/storage/consensus/store"
	"github.com/quillfern/snapws/proto/pb"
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
	if identity, err := readKnown(identityDirectory); err != nil {
		return err
	} else if identity != nil {
		return fmt.Errorf("%w: %q exists", ErrInitialized, filepath.Join(identityDirectory, identityFileName))
	}
	if _, err := checkOwner(dataDirectory, nodeID, membership); err != nil {
		return fmt.Errorf("%w: %w", ErrInitialized, err)
	}
	if err := writeGenesis(dataDirectory, genesis, load); err != nil {
		return err
	}
	if err := writeOwner(dataDirectory, nodeID, membership); err != nil {
		return err
	}
	return writeKnown(identityDirectory, nodeID, &pb.KnownConfiguration{Configuration: genesis.GetConfiguration()})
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

// ReadKnownMembership returns the last membership that the storage node saved, or nil if it has saved none.
func ReadKnownMembership(identityDirectory string) (*pb.Membership, error) {
	identity, err := readKnown(identityDirectory)
	return identity.GetKnown().GetConfiguration().GetMembership(), err
}

// loadKnownConfiguration returns the stored configuration, or else the configured addresses.
func loadKnownConfiguration(config Config) (known *pb.KnownConfiguration, isStored bool, err error) {
	identity, err := readKnown(config.IdentityDirectory)
	if errors.Is(err, errDamagedIdentity) {
		slog.Error("the known membership is lost, and will be taken from the state or the other members", "error", err)
	} else if err != nil {
		return nil, false, err
	}
	if identity == nil {
		if len(config.InitialMembership.GetMembers()) == 0 {
			return nil, false, fmt.Errorf("the storage node in %q is not initialized and has no members to contact", config.IdentityDirectory)
		}
		return &pb.KnownConfiguration{Configuration: &pb.Configuration{Membership: config.InitialMembership}}, false, nil
	}
	if identity.GetNodeId() != config.NodeID {
		return nil, false, fmt.Errorf("%q belongs to node ID %d, not %d", config.IdentityDirectory, identity.GetNodeId(), config.NodeID)
	}
	return identity.GetKnown(), true, nil
}
