package testcluster

// DeclareLost ends all storage nodes but the first, and continues with that one.
func (c *Cluster) DeclareLost() {
	c.t.Helper()
	survivor := c.Storage[0]
	arguments := []string{"cluster", "declare-lost", "--accept-data-loss", "--identity-dir", survivor.IdentityDirectory}
	for _, node := range c.Storage[1:] {
		node.Kill()
		arguments = append(arguments, node.Name)
	}
	RunTool(c.t, c.Binary, arguments...)
	survivor.Restart()
}
