package writeback

import (
	"context"

	"github.com/quillfern/snapws/internal/cluster/packclient"
	"github.com/quillfern/snapws/internal/cluster/storageclient"
	"github.com/quillfern/snapws/internal/executor/mountstore"
	"github.com/quillfern/snapws/internal/executor/upload"
	"github.com/quillfern/snapws/internal/format"
	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/proto/pb"
)

// Storage is the replicated state machine. storageclient.Client documents the methods.
type Storage interface {
	storageclient.Reader
	NewCommand() *pb.Command
	Propose(ctx context.Context, request *pb.ProposeRequest) (*pb.ProposeResponse, error)
	Submit(ctx context.Context, command *pb.Command) (*pb.Result, error)
	GetFenceIndex() uint64
	IsActive(version format.StateVersion) bool
	QueryActive(ctx context.Context, version format.StateVersion) (bool, error)
	RequireVersion(ctx context.Context, version format.StateVersion, feature string) error
	MayHaveLostChunks() bool
	IsLogCongested() bool
}

// Packs stores and reads chunks. packclient.Client documents the methods.
type Packs interface {
	upload.Packs
	ReadChunks(ctx context.Context, workspaceID id.Workspace, minIndex uint64, refs []chunk.Ref, deliver packclient.DeliverFunc) error
}

// Session is the executor's lease in storage. session.Session documents the methods.
type Session interface {
	upload.Session
	CloseMount(mountID id.Mount)
}

// Store is the durable state of the mounts. mountstore.Store documents the methods.
type Store interface {
	Add(mountID id.Mount, record *pb.LocalMount) error
	Apply(mountID id.Mount, update mountstore.Update, durability mountstore.Durability) error
	AddCachedName(record *pb.CachedName) error
	CheckSpace(byteCount int) error
	CopyResponses(from, to id.Mount) error
	GetContent(mountID id.Mount, path string) ([]byte, error)
	GetResponse(mountID id.Mount, requestKey string) (*pb.CommitResponse, error)
	GetPendingPage(mountID id.Mount, index uint32) ([]*pb.SavedPath, error)
	SetPendingPage(mountID id.Mount, index uint32, savedPaths []*pb.SavedPath) (byteCount int, err error)
	ReadSavedPaths(mountID id.Mount) (map[string]*pb.SavedPath, error)
}
