package provision

import (
	"math/rand/v2"
	"slices"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/proto/pb"
)

// RegisterMember gives a storage node that will join a running cell a new ID, and lists it in the
// CA's directory in place of any node with its name or address. Issue its identity afterwards, and never bootstrap it.
func RegisterMember(authorityDirectory string, cell int, member *pb.Member) (*Authority, error) {
	if err := validateMember(member); err != nil {
		return nil, err
	}
	authority, err := LoadAuthority(authorityDirectory)
	if err != nil {
		return nil, err
	}
	if cell >= len(authority.Cells) {
		return nil, apierror.New(apierror.NotFound, "cell is %d, and the deployment has the cells 0 to %d", cell, len(authority.Cells)-1)
	} else if err := authority.checkAddress(cell, member); err != nil {
		return nil, err
	}
	membership := authority.Cells[cell]
	// The ID is random because the cluster never accepts that of a removed member again.
	member.Id, member.Status = 1<<16+rand.Uint64N(1<<48), pb.MemberStatus_MEMBER_STATUS_JOINING
	membership.Members = append(slices.DeleteFunc(membership.Members, func(other *pb.Member) bool {
		return other.GetName() == member.GetName() || other.GetAddress() == member.GetAddress()
	}), member)
	return authority, authority.saveCell(cell)
}
