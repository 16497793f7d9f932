package client

import (
	"context"

	"github.com/quillfern/snapws/proto/pb"
)

// CheckResult is the result of Check.
type CheckResult struct {
	// Generation was the newest during the call, and all checked paths are current in it.
	Generation uint64 `json:"generation"`
}

// Check gives ErrConflict if another commit has changed one of paths, a tracked read, or a path that the mount at directory has changed.
// paths are as in CommitOptions.RequireUnchanged. It commits nothing.
func (c *Client) Check(ctx context.Context, directory string, paths ...string) (CheckResult, error) {
	path, err := encodeDirectory(directory)
	if err != nil {
		return CheckResult{}, err
	}
	response, err := query(ctx, c, c.service.Check, &pb.CheckRequest{Directory: path, Paths: encodePaths(paths)})
	return CheckResult{response.GetGeneration()}, err
}
