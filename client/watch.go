package client

import (
	"context"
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
}

// WatchEvent is a generation and its difference from the one before it.
type WatchEvent struct {
	Generation uint64    `json:"generation"`
	Author     string    `json:"author"`
	Message    string    `json:"message"`
	Time       time.Time `json:"time"`
	Changes    []Change  `json:"changes"`
}

// Watch yields each later generation of workspace, once and in order, across failures of storage. It ends only with an error:
// ErrNotFound if the next generation was collected or the workspace deleted, and ErrUnavailable if ctx ends or the executor stops.
func (c *Client) Watch(ctx context.Context, workspace string, options WatchOptions) iter.Seq2[WatchEvent, error] {
	return func(yield func(WatchEvent, error) bool) {
		request := &pb.WatchRequest{Workspace: workspace, AfterGeneration: options.After, Path: []byte(options.Path)}
		if err := receiveStream(ctx, c, c.service.Watch, request, func(message *pb.GenerationChanges) bool {
			info := convertGeneration(message.GetInfo())
			return yield(WatchEvent{info.Generation, info.Author, info.Message, info.Time, convertAll(message.GetChanges(), convertChange)}, nil)
		}); err != nil {
			yield(WatchEvent{}, err)
		}
	}
}
