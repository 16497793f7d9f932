package testcluster

import (
	"slices"

	"github.com/stretchr/testify/require"
)

// ListCell returns the storage nodes of one cell.
func (c *Cluster) ListCell(cell int) []*Node {
	return slices.DeleteFunc(slices.Clone(c.Storage), func(node *Node) bool { return *node.Cell != cell || node.isLost })
}

// FoundCell starts the nodes of the next cell. With a backup, they instead replace those of a cell, which the caller has stopped.
// It does not tell cell 0.
func (c *Cluster) FoundCell(cell int, backupLocation, backupName string) (nodes []*Node) {
	c.t.Helper()
	c.Storage = slices.DeleteFunc(c.Storage, func(node *Node) bool { return *node.Cell == cell })
	created, err := c.Dev.FoundCell(c.t.Context(), cell, backupLocation, backupName)
	require.NoError(c.t, err)
	for _, node := range created {
		nodes = append(nodes, c.AddNode(node))
		nodes[len(nodes)-1].Start()
	}
	for _, node := range nodes {
		node.WaitReady()
	}
	return nodes
}
