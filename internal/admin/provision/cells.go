package provision

import (
	"errors"
	"io/fs"
	"slices"

	"github.com/quillfern/snapws/internal/admin/backup"
	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/cluster/identity"
	"github.com/quillfern/snapws/internal/format"
	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/proto/pb"
)

// founderIDsPerCell keeps the IDs of different cells' founders apart, and below those of the nodes that join.
const founderIDsPerCell = 256

// readCells returns the memberships in a CA's directory, by cell.
func readCells(directory string) ([]*pb.Membership, error) {
	first, err := identity.ReadMembership(directory)
	for cells := []*pb.Membership{first}; err == nil; {
		var next *pb.Membership
		if next, err = identity.ReadMembership(identity.GetCellDirectory(directory, len(cells))); errors.Is(err, fs.ErrNotExist) {
			return cells, nil
		}
		cells = append(cells, next)
	}
	return nil, err
}

func (a *Authority) saveCell(cell int) error {
	if cell == 0 {
		return identity.WriteMembership(a.directory, a.Cells[0])
	}
	return identity.WriteCell(a.directory, a.Cells[cell])
}

// FoundCell records the founding members of the next cell or, with backupName, of a restored one. It assigns their IDs.
// Issue their identities afterwards.
func (a *Authority) FoundCell(cell int, members []*pb.Member, backupName string) error {
	switch {
	case cell < 0 || cell > min(len(a.Cells), id.MaxCellCount-1):
		return apierror.New(apierror.InvalidArgument, "cell is %d, and the next one is %d of at most %d", cell, len(a.Cells), id.MaxCellCount)
	case cell < len(a.Cells) && backupName == "":
		return apierror.New(apierror.AlreadyExists, "cell %d exists, and only a restore from a backup replaces it; the next one is %d", cell, len(a.Cells))
	}
	membership, err := newFoundingMembership(cell, members, backupName)
	if err != nil {
		return err
	}
	for _, member := range members {
		if err := a.CheckNewNode(identity.Subject{Name: member.GetName(), Zone: member.GetZone()}); err != nil {
			return err
		} else if err := a.checkAddress(cell, member); err != nil {
			return err
		}
	}
	if backupName != "" {
		if a.RevokedNames, err = a.listDeletedIdentities(cell, members); err != nil {
			return err
		}
	}
	if cell < len(a.Cells) {
		if err := a.recordRestore(cell, backupName); err != nil {
			return err
		}
	}
	membership.ClusterId = format.NewClusterID(a.ClusterID(), cell)
	a.Cells = slices.Replace(a.Cells, cell, min(cell+1, len(a.Cells)), membership)
	return a.saveCell(cell)
}

// recordRestore notes that a cluster from backupName replaces the one of cell.
func (a *Authority) recordRestore(cell int, backupName string) (err error) {
	if a.restores, err = backup.ReadRestores(a.directory); err != nil {
		return err
	}
	replaced := a.Cells[cell]
	// The replaced cluster has no record if it was the cell's first under this CA, or if an earlier release restored it.
	if replaced.GetBackupName() != "" && !slices.ContainsFunc(a.restores, func(restore backup.RestoreRecord) bool { return restore.Cell == cell }) {
		a.restores = append(a.restores, backup.RestoreRecord{Cell: cell, BackupName: replaced.GetBackupName()})
	}
	a.restores = append(a.restores, backup.RestoreRecord{Cell: cell, ReplacedID: replaced.GetClusterId(), BackupName: backupName})
	return backup.WriteRestores(a.directory, a.restores)
}

// checkAddress refuses the name or address of another cell's node.
func (a *Authority) checkAddress(cell int, member *pb.Member) error {
	for index, membership := range a.Cells {
		for _, other := range membership.GetMembers() {
			if index != cell && (other.GetAddress() == member.GetAddress() || other.GetName() == member.GetName()) {
				return apierror.New(apierror.AlreadyExists, "node %q of cell %d has the name or address of node %q", other.GetName(), index, member.GetName())
			}
		}
	}
	return nil
}

// findCell returns the cell of a storage node, whose identity is or will be in directory, and 0 for an executor.
func (a *Authority) findCell(directory string, subject identity.Subject) int {
	hasName := func(member *pb.Member) bool {
		return subject.Role == identity.Storage && member.GetName() == subject.Name
	}
	if cell := slices.IndexFunc(a.Cells, func(membership *pb.Membership) bool { return slices.ContainsFunc(membership.GetMembers(), hasName) }); cell >= 0 {
		return cell
	}
	previous, _ := identity.ReadMembership(directory) // A new identity has none.
	return min(format.GetCell(previous.GetClusterId()), len(a.Cells)-1)
}

// WriteOtherCells stores in an existing identity directory the addresses of every cell but its own.
func (a *Authority) WriteOtherCells(directory string) error {
	own, err := identity.ReadMembership(directory)
	for cell, membership := range a.Cells {
		if err == nil && cell != format.GetCell(own.GetClusterId()) {
			err = identity.WriteCell(directory, membership)
		}
	}
	return err
}
