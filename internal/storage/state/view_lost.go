package state

import (
	"slices"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/internal/format/redundancy"
	"github.com/quillfern/snapws/proto/pb"
)

// CheckNoLostPack refuses a command that would share or inherit a lost pack. Each refusal makes its sender upload the content that it has.
func (v *View) CheckNoLostPack(command *pb.Command, membership *pb.Membership) (err error) {
	defer catchFailure(&err)
	isLost := func(record *pb.Pack) bool { return record != nil && redundancy.IsLost(membership, record) }
	for _, shared := range GetDelta(command).GetPacks() {
		if isLost(v.getPack(shared.GetId()).GetPack()) {
			return apierror.New(apierror.UploadExpired, "pack %x is lost", shared.GetId())
		}
	}
	parentID, idErr := id.FromBytes[id.Workspace](command.GetStageDelta().GetParentId())
	if idErr != nil {
		return nil //nolint:nilerr // The command has no parent, or apply refuses it.
	}
	inherited, err := v.ListWorkspacePacks(parentID)
	if index := slices.IndexFunc(inherited, isLost); index >= 0 {
		return apierror.New(apierror.NotFound, "pack %x of the workspace with ID %s is lost", inherited[index].GetId(), parentID)
	}
	return err
}
