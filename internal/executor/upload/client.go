// Package upload makes the chunks of a delta available to storage, inline or in packs, and stages a delta that exceeds one log entry.
package upload

import (
	"context"

	"golang.org/x/sync/semaphore"

	"github.com/quillfern/snapws/internal/cluster/packclient"
	"github.com/quillfern/snapws/internal/format"
	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/internal/platform/memorylimit"
	"github.com/quillfern/snapws/proto/pb"
)

// Storage applies the commands that add to a stage.
type Storage interface {
	Submit(ctx context.Context, command *pb.Command) (*pb.Result, error)
	IsActive(version format.StateVersion) bool
	IsLogCongested() bool
}

// Packs stores and locates chunks. packclient.Client documents the methods.
type Packs interface {
	UploadPipelined(ctx context.Context, refs []chunk.Ref, read packclient.ReadFunc) ([]*pb.Pack, error)
	UploadStriped(ctx context.Context, refs []chunk.Ref, read packclient.ReadFunc) ([]*pb.Pack, error)
	LocatePacks(ctx context.Context, workspaceID id.Workspace, minIndex uint64, refs []chunk.Ref) (map[chunk.Hash]*pb.Pack, error)
}

// Fetcher fills the executor's cache. fetch.Fetcher documents the methods.
type Fetcher interface {
	AddChunks(workspaceID id.Workspace, chunks ...chunk.Content) error
	PauseBackground() (resume func())
}

// Session holds the stages that are being built. session.Session documents the methods.
type Session interface {
	Hold(liveID [id.Size]byte)
	Release(liveID [id.Size]byte)
	RenewSoon()
}

// maxConcurrentParts bounds the bytes of concurrent uploads, in units of maxPartBytes.
const maxConcurrentParts = 4

// uploadBufferBytes is about the memory of one upload, however little it sends.
const uploadBufferBytes = 4 << 20

// Client holds what the uploads of one executor share.
type Client struct {
	storage     Storage
	packs       Packs
	fetcher     Fetcher
	session     Session
	uploadBytes *semaphore.Weighted
	// minUploadBytes is the least that an upload takes of uploadBytes, which bounds their number by the memory limit.
	minUploadBytes int64
}

// NewClient returns a Client.
func NewClient(storage Storage, packs Packs, fetcher Fetcher, session Session) *Client {
	capacity, maxUploadCount := maxConcurrentParts*maxPartBytes, memorylimit.GetBudget(8, 8*uploadBufferBytes, 256*uploadBufferBytes)/uploadBufferBytes
	return &Client{
		storage: storage, packs: packs, fetcher: fetcher, session: session, uploadBytes: semaphore.NewWeighted(capacity), minUploadBytes: capacity / maxUploadCount,
	}
}
