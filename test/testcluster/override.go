package testcluster

// DeclareLost ends all storage nodes but the first, and continues with that one.
func (c *Cluster) DeclareLost() {
	c.t.Helper()
	c.DeclareLostWithSurvivors(1)
}

// DeclareLostWithSurvivors is DeclareLost that continues with the first survivorCount storage nodes of cell 0.
func (c *Cluster) DeclareLostWithSurvivors(survivorCount int) {
	c.t.Helper()
	survivor := c.Storage[0]
	arguments := []string{"cluster", "declare-lost", "--accept-data-loss", "--identity-dir", survivor.IdentityDirectory}
	for _, node := range c.ListCell(0)[survivorCount:] {
		node.Kill()
		node.isLost = true
		arguments = append(arguments, node.Name)
	}
	RunTool(c.t, c.Binary, arguments...)
	for _, node := range c.Storage[1:survivorCount] {
		node.Start()
	}
	survivor.Restart()
}
