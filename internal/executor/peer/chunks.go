package peer

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"connectrpc.com/connect"

	"github.com/quillfern/snapws/internal/cluster/packclient"
	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/proto/pb"
)

// maxUnsentHintCount bounds the hints of one workspace that wait for a tracker.
const maxUnsentHintCount = 1024

// ChunkRequest asks one peer for a batch.
type ChunkRequest struct {
	Source *pb.PeerSource
	Refs   []chunk.Ref
	// WaitsForRelay makes a source that is no holder send chunks as it receives them. Otherwise it sends what it has.
	WaitsForRelay bool
	// IsAwaited is set if a run waits for the download.
	IsAwaited bool
}

// ListSources returns the peers to stripe over, once the tracker has answered or failed.
func (d *Download) ListSources(ctx context.Context) []*pb.PeerSource {
	if d == nil {
		return nil
	}
	t := d.transfer
	t.waitForRank(ctx)
	t.network.mutex.Lock()
	defer t.network.mutex.Unlock()
	return slices.DeleteFunc(slices.Clone(t.sources), func(source *pb.PeerSource) bool { return slices.Contains(t.excluded, source.GetName()) })
}

// RefreshSources asks the tracker again. If failed is set, it is abandoned for cause.
func (d *Download) RefreshSources(ctx context.Context, failed *pb.PeerSource, cause error) {
	if d == nil {
		return
	}
	request := &pb.FindSourceRequest{}
	if failed != nil {
		request.Failed = reportFailure(failed, cause)
		d.transfer.excludeSource(failed)
	}
	// A second rank could form a cycle, and after a first request without an answer no peer is used.
	if d.transfer.waitForRank(ctx) != 0 {
		d.transfer.findSource(ctx, request)
	}
}

// IsAwaited reports whether a run on another executor waits for what this one receives.
func (d *Download) IsAwaited() bool { return d != nil && d.transfer.awaitingCount.Load() > 0 }

// IsStall reports whether ReadChunks failed because its connection fell silent, which a congested link can cause.
func IsStall(err error) bool { return errors.Is(err, errStalled) }

// ReadChunks delivers, verified, those of the requested chunks that the source has.
func (d *Download) ReadChunks(ctx context.Context, request ChunkRequest, deliver packclient.DeliverFrameFunc) error {
	n, frames := d.transfer.network, groupFrames(request.Refs)
	message := &pb.ReadPeerChunksRequest{WorkspaceId: d.workspace.ID().Bytes(), IsAwaited: request.IsAwaited}
	if request.WaitsForRelay && !request.Source.GetIsHolder() {
		message.Rank = d.transfer.waitForRank(ctx)
	}
	for _, refs := range frames {
		message.FrameLengths = append(message.FrameLengths, uint32(len(refs)))
		for _, ref := range refs {
			message.Hashes = append(message.Hashes, ref.Hash[:]...)
		}
	}
	var busyTime time.Duration
	return n.receiveFrames(ctx, func(ctx context.Context) (*connect.ServerStreamForClient[pb.PeerFrame], error) {
		return n.getPeer(request.Source).ReadPeerChunks(ctx, message)
	}, func(frame *pb.PeerFrame, waited time.Duration) error {
		if message.Rank == 0 || !frame.GetStarved() {
			busyTime += waited
		}
		if index := int(frame.GetIndex()); len(frame.GetData()) > 0 {
			receivedChunkBytes.Add(float64(len(frame.GetData())))
			if index >= len(frames) || frames[index] == nil {
				return fmt.Errorf("%w: frame %d of %d is unexpected", chunk.ErrCorrupt, index, len(frames))
			}
			// Only a compressed frame is worth keeping, and only in a burst.
			isRelayed := message.Rank != 0 && int64(len(frame.GetData())) < SumSizes(frames[index])
			if err := n.config.BulkLimiter.RunTask(ctx, func() error { return n.deliverFrame(frame, frames[index], isRelayed, deliver) }); err != nil {
				return err
			}
			frames[index] = nil
		}
		if busyTime > n.config.Timeout {
			return fmt.Errorf("%w: %d bytes took over %v", errSlow, SumSizes(request.Refs), n.config.Timeout)
		}
		return nil
	})
}

// GetHintKey returns the key of a chunk in pb.ReadHints.
func GetHintKey(hash chunk.Hash) uint64 { return binary.LittleEndian.Uint64(hash[:]) }

// GetReadHints returns what the tracker knew when the transfer began, or nil.
func (d *Download) GetReadHints() *pb.ReadHints {
	if d == nil {
		return nil
	}
	d.transfer.network.mutex.Lock()
	defer d.transfer.network.mutex.Unlock()
	return d.transfer.hints
}

// AddReadHints tells the tracker, within a second or two, that a read waited for refs.
func (n *Network) AddReadHints(workspaceID id.Workspace, refs []chunk.Ref) {
	if n == nil || n.config.Address == "" {
		return
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for _, ref := range refs {
		if keys := n.unsentHints[workspaceID]; len(keys) < maxUnsentHintCount {
			n.unsentHints[workspaceID] = append(keys, GetHintKey(ref.Hash))
		}
	}
}
