package storageclient

import (
	"context"
	"runtime"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/proto/pb"
	"github.com/quillfern/snapws/proto/pb/pbconnect"
)

const (
	// entriesPerPart take about one round trip to scan and send, so a smaller part gains nothing.
	entriesPerPart = 4096
	// partHedgeDelay is short because a read in parts meets every slow node, and a hedge repeats only one part.
	partHedgeDelay = 60 * time.Millisecond
)

// TreeRequest names a whole manifest.
type TreeRequest struct {
	WorkspaceID id.Workspace
	Generation  manifest.Generation
	MinIndex    uint64
	// EntryCount only selects the number of parts. If it is 0, for unknown, every node sends one.
	EntryCount int64
	// DigestKey is the key whose sum the tree maintains.
	DigestKey *manifest.DigestKey
}

// ReadTree reads the parts of a manifest from several nodes at once, and hashes each page as it arrives.
// The caller checks the digest. Every executor asks the same node for the same part, so that each is scanned once.
func (c *Client) ReadTree(ctx context.Context, request TreeRequest) (tree manifest.Tree, receivedBytes int64, err error) {
	members := c.GetMembership().GetMembers()
	parts := make([][]manifest.Page, min(len(members), manifest.MaxPartCount))
	if request.EntryCount > 0 {
		parts = parts[:min(int64(len(parts)), 1+request.EntryCount/entriesPerPart)]
	}
	firstMember := int(xxhash.Sum64(request.WorkspaceID.Bytes()) % uint64(len(members)))
	var byteCount atomic.Int64
	group, ctx := errgroup.WithContext(ctx)
	for index := range parts {
		partRequest := &pb.ReadManifestPartRequest{
			MinIndex: request.MinIndex, WorkspaceId: request.WorkspaceID.Bytes(), Generation: uint64(request.Generation),
			PartIndex: uint32(index), PartCount: uint32(len(parts)),
		}
		options := newStreamOptions()
		if len(parts) > 1 {
			options.preferredID, options.hedgeDelay = members[(firstMember+index)%len(members)].GetId(), partHedgeDelay
		}
		group.Go(func() (err error) {
			parts[index], err = readWithOptions(ctx, c, options, func(ctx context.Context, api pbconnect.StorageServiceClient) ([]manifest.Page, error) {
				return readPart(ctx, api, partRequest, request.DigestKey, func(packed *pb.PackedEntries) {
					byteCount.Add(int64(proto.Size(packed)))
					options.reportProgress()
				})
			})
			return err
		})
	}
	if err = group.Wait(); err == nil {
		tree, err = manifest.JoinParts(parts, request.DigestKey)
	}
	return tree, byteCount.Load(), err
}

func readPart(ctx context.Context, api pbconnect.StorageServiceClient, request *pb.ReadManifestPartRequest, key *manifest.DigestKey,
	onPage func(*pb.PackedEntries),
) ([]manifest.Page, error) {
	stream, err := api.ReadManifestPart(ctx, request)
	if err != nil {
		return nil, err
	}
	defer stream.Close()
	var decoders errgroup.Group
	decoders.SetLimit(runtime.GOMAXPROCS(0))
	var decoded []*manifest.Page
	for stream.Receive() {
		packed, page := stream.Msg(), new(manifest.Page)
		onPage(packed)
		decoded = append(decoded, page)
		decoders.Go(func() (err error) {
			*page, err = manifest.NewPage(packed, key)
			return err
		})
	}
	if err := decoders.Wait(); err != nil {
		return nil, err
	}
	pages := make([]manifest.Page, len(decoded))
	for index, page := range decoded {
		pages[index] = *page
	}
	return pages, stream.Err()
}

// listNodesFrom is listNodes with the node of preferredID first.
func (c *Client) listNodesFrom(preferredID uint64) []*node {
	nodes := c.listNodes()
	if index := slices.IndexFunc(nodes, func(n *node) bool { return n.member.GetId() == preferredID }); index > 0 {
		preferred := nodes[index]
		nodes = slices.Insert(slices.Delete(nodes, index, index+1), 0, preferred)
	}
	return nodes
}
