package devcluster

import (
	"context"
	"os"
	"path/filepath"
	"slices"

	"github.com/quillfern/snapws/internal/admin/adminclient"
	"github.com/quillfern/snapws/internal/admin/provision"
	"github.com/quillfern/snapws/internal/cluster/cellclient"
	"github.com/quillfern/snapws/internal/cluster/identity"
	"github.com/quillfern/snapws/internal/cluster/transport"
	"github.com/quillfern/snapws/proto/pb"
)

const maxCellCount = 16

// ListCells returns the storage nodes of each cell, by index.
func (c *Cluster) ListCells() (cells [][]*Node) {
	for _, node := range c.GetNodes(identity.Storage) {
		for len(cells) <= *node.Cell {
			cells = append(cells, nil)
		}
		cells[*node.Cell] = append(cells[*node.Cell], node)
	}
	return cells
}

// createStorageNodes creates the directories of the next count storage nodes.
func (c *Cluster) createStorageNodes(cell, count int) (nodes []*Node, _ error) {
	ports, err := AllocatePorts(c.Directory, 2*count)
	for number := 0; err == nil && len(nodes) < count; number++ {
		node := newNode(c.Directory, identity.Storage, number, ports[2*len(nodes)], ports[2*len(nodes)+1])
		if err = os.Mkdir(filepath.Dir(node.DataDirectory), 0o755); os.IsExist(err) {
			err = nil
			continue
		}
		node.Argv, node.Cell = append(node.Argv, c.StorageFlags...), &cell
		node.Argv[0], node.KillOnExit = c.Nodes[0].Argv[0], c.Nodes[0].KillOnExit
		nodes = append(nodes, node)
	}
	return nodes, err
}

// FoundCell creates the nodes of the next cell or, with a backup, new ones for a cell whose own have ended. It starts nothing, and does not save c.
func (c *Cluster) FoundCell(ctx context.Context, cell int, backupLocation, backupName string) ([]*Node, error) {
	authority, err := provision.LoadAuthority(c.GetAuthorityDirectory())
	if err != nil {
		return nil, err
	}
	nodes, err := c.createStorageNodes(cell, len(c.ListCells()[0]))
	if err != nil {
		return nil, err
	}
	var members []*pb.Member
	for _, node := range nodes {
		members = append(members, &pb.Member{Name: node.Name, Zone: node.Zone, Address: node.Address})
	}
	if err := authority.FoundCell(cell, members, backupName); err != nil {
		return nil, err
	}
	c.Nodes = append(slices.DeleteFunc(c.Nodes, func(node *Node) bool { return node.Cell != nil && *node.Cell == cell }), nodes...)
	return nodes, forEachNode(c.Nodes, func(node *Node) error {
		if !slices.Contains(nodes, node) {
			return authority.WriteOtherCells(node.IdentityDirectory)
		}
		subject := identity.Subject{Name: node.Name, Role: node.Role, Zone: node.Zone}
		if err := authority.IssueIdentity(node.IdentityDirectory, subject, certificateValidity); err != nil {
			return err
		}
		return provision.Bootstrap(ctx, node.IdentityDirectory, node.DataDirectory, backupLocation)
	})
}

// OpenCells returns once cell 0 assigns namespaces to every cell. The storage nodes must be running.
func (c *Cluster) OpenCells(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, readyTimeout)
	defer cancel()
	for cell, nodes := range c.ListCells()[1:] {
		if err := nodes[0].callCells(func(cells *cellclient.Set) error {
			if openCount, err := cells.CountOpen(ctx); err == nil && openCount > cell+1 {
				return nil
			}
			return cells.AddHomeCell(ctx)
		}); err != nil {
			return err
		}
	}
	return nil
}

func (n *Node) callCells(call func(*cellclient.Set) error) error {
	self, err := identity.Load(n.IdentityDirectory)
	if err != nil {
		return err
	}
	httpClient := transport.NewClient(self, identity.Storage)
	defer httpClient.CloseIdleConnections()
	cells, err := adminclient.OpenCells(self, httpClient)
	if err != nil {
		return err
	}
	return call(cells)
}
