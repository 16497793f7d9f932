package client

import (
	"context"

	"github.com/quillfern/snapws/proto/pb"
)

// Comparison is the result of CompareSource.
type Comparison struct {
	// Generation has the directory's content. It is 0 if neither the newest nor the first one has.
	Generation uint64
	// DifferentPath is then the first path that differs from the newest generation.
	DifferentPath string
	// Skipped is what an import of the directory leaves out.
	Skipped []SkippedPath
}

// CompareSource reports whether workspace has the content of directory, or was created with it. It ignores modification times.
// If the content is equal, it uploads the chunks that storage has lost.
func (c *Client) CompareSource(ctx context.Context, workspace, directory string) (Comparison, error) {
	path, err := encodeDirectory(directory)
	if err != nil {
		return Comparison{}, err
	}
	response, err := query(ctx, c, c.service.CompareSource, &pb.CompareSourceRequest{Workspace: workspace, SourceDirectory: path})
	return Comparison{response.GetGeneration(), string(response.GetDifferentPath()), convertAll(response.GetSkipped(), convertSkipped)}, err
}
