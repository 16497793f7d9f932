// Package provision creates a cluster's certificate authority and its nodes' identity directories.
package provision

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quillfern/snapws/internal/admin/backup"
	"github.com/quillfern/snapws/internal/admin/objectstore"
	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/cluster/identity"
	"github.com/quillfern/snapws/internal/format"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/internal/storage/consensus"
	"github.com/quillfern/snapws/internal/storage/consensus/replica"
	"github.com/quillfern/snapws/proto/pb"
)

// Authority is a cluster's CA, with the storage addresses that it gives to new nodes.
type Authority struct {
	*identity.Authority
	// Cells is by index.
	Cells []*pb.Membership
	// RevokedNames is set by the FoundCell of a restore. IssueIdentity then gives them to the founders.
	RevokedNames []string
	// restores is set with RevokedNames.
	restores  []backup.RestoreRecord
	directory string
}

// CreateAuthority creates a new cluster's CA in directory. It assigns the founding members' IDs.
// backupName is the backup that they start from, or empty.
func CreateAuthority(directory string, members []*pb.Member, backupName string) (*Authority, error) {
	membership, err := newFoundingMembership(0, members, backupName)
	if err != nil {
		return nil, err
	}
	authority, err := identity.CreateAuthority(directory)
	if err != nil {
		return nil, err
	}
	membership.ClusterId = authority.ClusterID()
	return &Authority{Authority: authority, Cells: []*pb.Membership{membership}, directory: directory}, identity.WriteMembership(directory, membership)
}

func newFoundingMembership(cell int, members []*pb.Member, backupName string) (*pb.Membership, error) {
	for index, member := range members {
		member.Id = uint64(cell*founderIDsPerCell + index + 1)
		if err := validateMember(member); err != nil {
			return nil, err
		}
	}
	membership := &pb.Membership{Members: members, BackupName: backupName}
	if _, err := replica.NewGenesis(membership); err != nil {
		return nil, apierror.New(apierror.InvalidArgument, "%w", err)
	}
	return membership, nil
}

// LoadAuthority reads what CreateAuthority wrote.
func LoadAuthority(directory string) (*Authority, error) {
	authority, err := identity.LoadAuthority(directory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, apierror.New(apierror.NotFound, "%w", err)
	} else if err != nil {
		return nil, err
	}
	cells, err := readCells(directory)
	return &Authority{Authority: authority, Cells: cells, directory: directory}, err
}

func validateMember(member *pb.Member) error {
	if host, port, err := net.SplitHostPort(member.GetAddress()); err != nil || host == "" || port == "" {
		return apierror.New(apierror.InvalidArgument, "storage node %q has the address %q, expected HOST:PORT", member.GetName(), member.GetAddress())
	}
	return validateNames(member.GetName(), member.GetZone())
}

func validateNames(name, zone string) error {
	if strings.Contains(name, "/") {
		return apierror.New(apierror.InvalidArgument, "node name %q must not contain /", name)
	}
	return cmp.Or(manifest.ValidateName("node", name), manifest.ValidateName("zone", zone))
}

// IssueIdentity writes a complete identity directory.
func (a *Authority) IssueIdentity(directory string, subject identity.Subject, validity time.Duration) error {
	if err := a.Issue(directory, subject, validity); err != nil {
		return err
	}
	if err := identity.WriteMembership(directory, buildNodeMembership(a.Cells[a.findCell(directory, subject)], directory, subject.Name)); err != nil {
		return err
	}
	if err := a.recordIdentity(directory, subject); err != nil {
		return err
	}
	if len(a.RevokedNames) > 0 {
		if err := identity.WriteRevokedNames(directory, a.RevokedNames); err != nil {
			return err
		}
	}
	if len(a.restores) > 0 {
		if err := backup.WriteRestores(directory, a.restores); err != nil {
			return err
		}
	}
	return a.WriteOtherCells(directory)
}

// buildNodeMembership returns the CA's list for a node. If RegisterMember gave its address to another node, which may
// never have joined, the node keeps its own entry from directory: it cannot start without one.
func buildNodeMembership(listed *pb.Membership, directory, name string) *pb.Membership {
	hasName := func(member *pb.Member) bool { return member.GetName() == name }
	previous, _ := identity.ReadMembership(directory) // A new identity has none.
	index := slices.IndexFunc(previous.GetMembers(), hasName)
	if index < 0 || slices.ContainsFunc(listed.GetMembers(), hasName) {
		return listed
	}
	own, membership := previous.GetMembers()[index], proto.CloneOf(listed)
	membership.Members = append(slices.DeleteFunc(membership.Members, func(other *pb.Member) bool { return other.GetAddress() == own.GetAddress() }), own)
	return membership
}

// GetNodeDirectory returns where the operator's copy of a node's identity is kept.
func (a *Authority) GetNodeDirectory(name string) string {
	return filepath.Join(a.directory, "nodes", name)
}

// CheckNewNode refuses a subject that is malformed, or whose name already has an identity.
func (a *Authority) CheckNewNode(subject identity.Subject) error {
	if err := validateNames(subject.Name, subject.Zone); err != nil {
		return err
	}
	if _, err := os.Lstat(a.GetNodeDirectory(subject.Name)); err == nil {
		return apierror.New(apierror.AlreadyExists, "node %q already has an identity in %q", subject.Name, a.GetNodeDirectory(subject.Name))
	}
	return nil
}

// ListNodes returns the holders of the identities that the operator keeps: those of names, or all if there are no names.
func (a *Authority) ListNodes(names []string) ([]identity.Subject, error) {
	if len(names) == 0 {
		entries, err := os.ReadDir(a.GetNodeDirectory(""))
		if err != nil {
			return nil, err
		}
		for _, entry := range entries {
			names = append(names, entry.Name())
		}
	}
	subjects := make([]identity.Subject, len(names))
	for index, name := range names {
		var err error
		if subjects[index], _, err = identity.ReadCertificate(a.GetNodeDirectory(name)); err != nil {
			return nil, apierror.New(apierror.NotFound, "node %q has no identity: %w", name, err)
		}
	}
	return subjects, nil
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
	if slices.ContainsFunc(membership.GetMembers(), func(member *pb.Member) bool { return member.GetStatus() != pb.MemberStatus_MEMBER_STATUS_VOTER }) {
		return apierror.New(apierror.InvalidArgument, "this identity was issued after the cluster was founded: start node %q without bootstrapping it", self.Name)
	}
	switch nodeID, backupName := membership.GetMembers()[index].GetId(), membership.GetBackupName(); {
	case backupName == "" && backupLocation == "":
		err = runForOwner(identityDirectory, dataDirectory, func() error { return consensus.Bootstrap(dataDirectory, identityDirectory, nodeID, membership) })
	case backupName == "":
		return apierror.New(apierror.InvalidArgument, "the cluster was initialized without a backup name, so it starts empty")
	case backupLocation == "":
		return apierror.New(apierror.InvalidArgument, "the cluster starts from backup %q, so its location is required", backupName)
	default:
		var store objectstore.Store
		if store, err = objectstore.Open(backupLocation); err == nil {
			err = runForOwner(identityDirectory, dataDirectory, func() error {
				return backup.Restore(ctx, objectstore.SelectCell(store, format.GetCell(membership.GetClusterId())), dataDirectory, identityDirectory, nodeID, membership)
			})
		}
	}
	if errors.Is(err, consensus.ErrInitialized) {
		return apierror.New(apierror.AlreadyExists, "%w", err)
	}
	return err
}
