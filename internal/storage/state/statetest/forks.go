package statetest

import (
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/quillfern/snapws/proto/pb"
)

// CountBases returns the length of a workspace's list of bases.
func (c *Cluster) CountBases(workspaceID []byte) int {
	value, closer, err := c.DB.Get(append([]byte("sW"), workspaceID...))
	require.NoError(c.T, err)
	defer closer.Close()
	record := &pb.WorkspaceRecord{}
	require.NoError(c.T, proto.Unmarshal(value, record))
	return len(record.Bases)
}

// Fork forks a generation of source, or its head for 0, and returns the fork's ID.
func (c *Cluster) Fork(source string, generation uint64, name string) []byte {
	return c.Accept(NewCommand(&pb.ForkWorkspace{Source: source, Generation: generation, Name: name, WorkspaceId: NewID()})).Workspace.Id
}
