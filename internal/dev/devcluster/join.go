package devcluster

import (
	"os"
	"path/filepath"

	"github.com/quillfern/snapws/internal/admin/provision"
	"github.com/quillfern/snapws/internal/cluster/identity"
	"github.com/quillfern/snapws/proto/pb"
)

// CreateJoiningNode creates the next storage node, in the next zone. The caller starts
// it and adds it to the membership. It is not in c.Nodes, so Start and Down ignore it.
func (c *Cluster) CreateJoiningNode() (*Node, error) {
	ports, err := allocatePorts(c.Directory, 2)
	if err != nil {
		return nil, err
	}
	var node *Node
	for number := 0; node == nil || os.IsExist(err); number++ {
		node = newNode(c.Directory, identity.Storage, number, ports[0], ports[1])
		err = os.Mkdir(filepath.Dir(node.DataDirectory), 0o755)
	}
	if err != nil {
		return nil, err
	}
	node.Argv = append(node.Argv, c.StorageFlags...)
	node.Argv[0], node.KillOnExit = c.Nodes[0].Argv[0], c.Nodes[0].KillOnExit
	authority, err := provision.RegisterMember(c.GetAuthorityDirectory(), &pb.Member{Name: node.Name, Zone: node.Zone, Address: node.Address})
	if err != nil {
		return nil, err
	}
	return node, authority.IssueIdentity(node.IdentityDirectory, identity.Subject{Name: node.Name, Role: node.Role, Zone: node.Zone}, certificateValidity)
}
