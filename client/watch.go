package client

import (
	"cmp"
	"context"
	"encoding/hex"
	"iter"
	"time"

	"github.com/quillfern/snapws/proto/pb"
)

// WatchOptions configures Watch.
type WatchOptions struct {
	// After is the last generation to omit, or nil for the newest.
	After *uint64
	// Path omits the changes that are not at or below it, and the generations that have no others.
	Path string
	// WorkspaceID is that of the result that gave After, as in PutOptions.
	WorkspaceID string
	// GenerationID is from the same result, and is required if After is above 0. The error is ErrBaseExpired unless After is retained and has it.
	GenerationID string
}

// WatchEvent is a generation and its difference from the one before it.
type WatchEvent struct {
	Generation uint64    `json:"generation"`
	Author     string    `json:"author"`
	Message    string    `json:"message"`
	Time       time.Time `json:"time"`
	Changes    []Change  `json:"changes"`
	// WorkspaceID identifies the workspace of Generation among those that had its name.
	WorkspaceID string `json:"workspace_id"`
	// GenerationID identifies Generation among those that had its number.
	GenerationID string `json:"generation_id"`
}

// Watch yields each later generation of workspace, once and in order, across failures of storage. It ends only with an error:
// ErrNotFound if the next generation was collected or the workspace deleted, and ErrUnavailable if ctx ends or the executor stops.
func (c *Client) Watch(ctx context.Context, workspace string, options WatchOptions) iter.Seq2[WatchEvent, error] {
	return func(yield func(WatchEvent, error) bool) {
		workspaceID, err := parseWorkspaceID(options.WorkspaceID)
		if err != nil {
			yield(WatchEvent{}, err)
			return
		}
		generationID, err := parseGenerationID(*cmp.Or(options.After, new(uint64)), options.GenerationID)
		if err != nil {
			yield(WatchEvent{}, err)
			return
		}
		request := &pb.WatchRequest{
			Workspace: workspace, AfterGeneration: options.After, Path: []byte(options.Path), WorkspaceId: workspaceID, GenerationId: generationID,
		}
		if err := receiveStream(ctx, c, c.service.Watch, request, func(message *pb.GenerationChanges) bool {
			info, changes := convertGeneration(message.GetInfo()), convertAll(message.GetChanges(), convertChange)
			return yield(WatchEvent{
				info.Generation, info.Author, info.Message, info.Time, changes, hex.EncodeToString(message.GetWorkspaceId()), hex.EncodeToString(message.GetGenerationId()),
			}, nil)
		}); err != nil {
			yield(WatchEvent{}, err)
		}
	}
}
