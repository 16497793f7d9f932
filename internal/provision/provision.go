// Package provision creates a cluster's certificate authority and its nodes' identity directories.
package provision

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/backup"
	"github.com/quillfern/snapws/internal/identity"
	"github.com/quillfern/snapws/internal/objectstore"
	"github.com/quillfern/snapws/internal/storage/consensus"
	"github.com/quillfern/snapws/proto/pb"
)

// Authority is a cluster's CA, with the storage addresses that it gives to new nodes.
type Authority struct {
	*identity.Authority
	Membership *pb.Membership
}

// CreateAuthority creates a new cluster's CA in directory. It assigns the founding members' IDs.
// backupName is the backup that they start from, or empty.
func CreateAuthority(directory string, members []*pb.Member, backupName string) (*Authority, error) {
	for index, member := range members {
		member.Id = uint64(index + 1)
	}
	authority, err := identity.CreateAuthority(directory)
	if err != nil {
		return nil, err
	}
	membership := &pb.Membership{ClusterId: authority.ClusterID(), Members: members, BackupName: backupName}
	return &Authority{authority, membership}, identity.WriteMembership(directory, membership)
}

// IssueIdentity writes a complete identity directory.
func (a *Authority) IssueIdentity(directory string, subject identity.Subject, validity time.Duration) error {
	if err := a.Issue(directory, subject, validity); err != nil {
		return err
	}
	return identity.WriteMembership(directory, a.Membership)
}

// Bootstrap makes the storage node with this identity a founding member. It works once.
// backupLocation holds the backup that the cluster starts from, and is empty for a new cluster.
func Bootstrap(ctx context.Context, identityDirectory, dataDirectory, backupLocation string) error {
	self, err := identity.Load(identityDirectory)
	if err != nil {
		return apierror.New(apierror.InvalidArgument, "%w", err)
	}
	membership, err := identity.ReadMembership(identityDirectory)
	if err != nil {
		return apierror.New(apierror.InvalidArgument, "%w", err)
	}
	index := slices.IndexFunc(membership.GetMembers(), func(member *pb.Member) bool { return member.GetName() == self.Name })
	if index < 0 || self.Role != identity.Storage {
		return apierror.New(apierror.InvalidArgument, "node %q is not a founding storage node", self.Name)
	}
	switch nodeID, backupName := membership.GetMembers()[index].GetId(), membership.GetBackupName(); {
	case backupName == "" && backupLocation == "":
		err = consensus.Bootstrap(dataDirectory, identityDirectory, nodeID, membership)
	case backupName == "":
		return apierror.New(apierror.InvalidArgument, "the cluster was initialized without a backup name, so it starts empty")
	case backupLocation == "":
		return apierror.New(apierror.InvalidArgument, "the cluster starts from backup %q, so its location is required", backupName)
	default:
		var store objectstore.Store
		if store, err = objectstore.Open(backupLocation); err == nil {
			err = backup.Restore(ctx, store, dataDirectory, identityDirectory, nodeID, membership)
		}
	}
	if errors.Is(err, consensus.ErrInitialized) {
		return apierror.New(apierror.AlreadyExists, "%w", err)
	}
	return err
}
