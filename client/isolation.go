package client

import (
	"context"

	"github.com/quillfern/snapws/proto/pb"
)

// ProtectedPaths are the paths that a sandbox must hide from a run, beside the executor's socket.
type ProtectedPaths struct {
	// Directories holds the executor's own directories and every mount.
	Directories []string
	// Sockets holds every mount socket.
	Sockets []string
}

// ListProtectedPaths returns the paths as they are now, in the executor's mount namespace.
func (c *Client) ListProtectedPaths(ctx context.Context) (ProtectedPaths, error) {
	response, err := query(ctx, c, c.service.ListProtectedPaths, &pb.ListProtectedPathsRequest{})
	decodePath := func(path []byte) string { return string(path) }
	return ProtectedPaths{convertAll(response.GetDirectories(), decodePath), convertAll(response.GetSockets(), decodePath)}, err
}
