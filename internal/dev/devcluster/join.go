package devcluster

import (
	"github.com/quillfern/snapws/internal/admin/provision"
	"github.com/quillfern/snapws/internal/cluster/identity"
	"github.com/quillfern/snapws/proto/pb"
)

// CreateJoiningNode creates the next storage node of cell 0, in the next zone. The caller starts
// it and adds it to the membership. It is not in c.Nodes, so Start and Down ignore it.
func (c *Cluster) CreateJoiningNode() (*Node, error) {
	nodes, err := c.createStorageNodes(0, 1)
	if err != nil {
		return nil, err
	}
	node := nodes[0]
	authority, err := provision.RegisterMember(c.GetAuthorityDirectory(), 0, &pb.Member{Name: node.Name, Zone: node.Zone, Address: node.Address})
	if err != nil {
		return nil, err
	}
	return node, authority.IssueIdentity(node.IdentityDirectory, identity.Subject{Name: node.Name, Role: node.Role, Zone: node.Zone}, certificateValidity)
}
