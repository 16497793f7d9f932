package peer

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"connectrpc.com/connect"
	pool "github.com/libp2p/go-buffer-pool"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/chunk"
	"github.com/quillfern/snapws/internal/manifest"
	"github.com/quillfern/snapws/internal/packclient"
	"github.com/quillfern/snapws/proto/pb"
	"github.com/quillfern/snapws/proto/pb/pbconnect"
)

const (
	// A download tries up to maxSourceCount peers, of which maxPartialCount may simply lack chunks.
	maxSourceCount  = 10
	maxPartialCount = 2
	// After maxSlowCount slow sources the cause is taken to be this executor.
	maxSlowCount = 2
	// Streams share a link, so each one more adds a frame's transfer time to every hop of a chain.
	bytesPerChainStream = 256 << 20
	maxChainStreamCount = 4
	// One stream moves about 200 MB/s, so a holder, which is only one hop away, gets more.
	bytesPerHolderStream = 16 << 20
	maxHolderStreamCount = 8

	maxFrameChunks   = 4096
	maxFrameBytes    = chunk.MaxEncodedSize + 4*maxFrameChunks
	maxManifestBytes = 1 << 30
)

func (n *Network) getPeer(source *pb.PeerSource) pbconnect.PeerServiceClient {
	return pbconnect.NewPeerServiceClient(n.peerClient, "https://"+source.GetAddress(), connect.WithReadMaxBytes(maxFrameBytes))
}

// reportFailure records why source was abandoned, and returns its name if the tracker should stop offering it.
func reportFailure(source *pb.PeerSource, err error) string {
	reason := "unreachable"
	refusal, refused := apierror.FromConnect(err)
	switch {
	case refused && (refusal.Code == apierror.NotFound || refusal.Code == apierror.Busy):
		sourceFailures.WithLabelValues("refused").Inc()
		return ""
	case errors.Is(err, errSlow):
		reason = "slow"
	case errors.Is(err, errStalled):
		reason = "stalled"
	case errors.Is(err, chunk.ErrCorrupt):
		reason = "corrupt"
	}
	sourceFailures.WithLabelValues(reason).Inc()
	slog.Warn("abandoning a peer", "peer", source.GetName(), "reason", reason, "error", err)
	return source.GetName()
}

// ReadManifest asks peers for the changes from fromGeneration to generation, or to a generation
// near it, and passes them to accept. It reports whether accept took any.
func (d *Download) ReadManifest(ctx context.Context, fromGeneration, generation manifest.Generation, accept func(manifest.Generation, *pb.ManifestPage) error) bool {
	if d == nil {
		return false
	}
	t := d.transfer
	rank, _, source := t.getSources(ctx)
	request := &pb.ReadPeerManifestRequest{WorkspaceId: t.workspaceID.Bytes(), Rank: rank, FromGeneration: uint64(fromGeneration), ToGeneration: uint64(generation)}
	for tried := []string{}; source != nil && len(tried) < maxSourceCount && !slices.Contains(tried, source.GetName()); _, source, _ = t.getSources(ctx) {
		tried = append(tried, source.GetName())
		sentGeneration, page, err := t.network.receiveManifest(ctx, source, request)
		if err == nil {
			if err = accept(sentGeneration, page); err != nil {
				err = fmt.Errorf("%w: %w", chunk.ErrCorrupt, err)
			}
		}
		if err == nil || ctx.Err() != nil {
			return err == nil
		}
		// A peer that lacks only the older manifest of a difference can still have the chunks.
		if failed := reportFailure(source, err); (failed != "" || fromGeneration == 0) && t.dropSource(source) {
			t.findSource(ctx, &pb.FindSourceRequest{Failed: failed})
		}
	}
	return false
}

func (n *Network) receiveManifest(ctx context.Context, source *pb.PeerSource, request *pb.ReadPeerManifestRequest) (manifest.Generation, *pb.ManifestPage, error) {
	var data []byte
	var generation manifest.Generation
	buffer := pool.Get(2 * chunk.MaxSize)
	defer pool.Put(buffer)
	err := n.receiveFrames(ctx, func(ctx context.Context) (*connect.ServerStreamForClient[pb.PeerFrame], error) {
		return n.getPeer(source).ReadPeerManifest(ctx, request)
	}, func(frame *pb.PeerFrame, _ time.Duration) error {
		if generation = max(generation, manifest.Generation(frame.GetGeneration())); len(frame.GetData()) == 0 {
			return nil
		}
		receivedManifestBytes.Add(float64(len(frame.GetData())))
		decoded, err := chunk.Decode(buffer, frame.GetData())
		if data = append(data, decoded...); len(data) > maxManifestBytes {
			return fmt.Errorf("%w: the manifest exceeds %d bytes", chunk.ErrCorrupt, maxManifestBytes)
		}
		return err
	})
	if err != nil {
		return 0, nil, err
	}
	page := &pb.ManifestPage{}
	if err := proto.Unmarshal(data, page); err != nil || generation == 0 {
		return 0, nil, fmt.Errorf("%w: %d bytes for generation %d are not a manifest", chunk.ErrCorrupt, len(data), generation)
	}
	return generation, page, nil
}

// deliveryError keeps an error of the caller apart from a failure of the peer.
type deliveryError struct{ error }

// ReadChunks delivers, verified and concurrently, those of refs that peers have or are receiving.
// deliver must add them to the workspace. The only errors are those of deliver and ctx.
func (d *Download) ReadChunks(ctx context.Context, refs []chunk.Ref, deliver packclient.DeliverFrameFunc) error {
	if d == nil {
		return nil
	}
	t, slowCount, partialCount := d.transfer, 0, 0
	refs = slices.Clone(refs)
	for attempt := 1; ; attempt++ {
		rank, source, _ := t.getSources(ctx)
		if source == nil {
			return ctx.Err()
		}
		err := d.readFromSource(ctx, source, rank, refs, slowCount < maxSlowCount, deliver)
		if failure, ok := errors.AsType[deliveryError](err); ok {
			return failure.error
		}
		requestedCount := len(refs)
		refs = slices.DeleteFunc(refs, func(ref chunk.Ref) bool { return d.workspace.HasChunk(ref.Hash) })
		if len(refs) == 0 || ctx.Err() != nil {
			return ctx.Err()
		}
		failed := ""
		if err == nil {
			partialCount++
		} else {
			failed = reportFailure(source, err)
		}
		if errors.Is(err, errSlow) {
			if slowCount++; slowCount == maxSlowCount {
				t.degrade()
			}
		}
		wasCurrent := t.dropSource(source)
		if attempt == maxSourceCount || partialCount == maxPartialCount || SumSizes(refs) < MinSharedBytes {
			return nil
		}
		if wasCurrent {
			t.findSource(ctx, &pb.FindSourceRequest{Failed: failed})
		}
		// A congested link can stall a connection to a healthy peer. If the alternative is one more
		// copy from storage, a peer that was delivering gets a new connection.
		if errors.Is(err, errStalled) && len(refs) < requestedCount {
			t.restoreSource(source)
		}
	}
}

// SumSizes returns the total size of refs.
func SumSizes(refs []chunk.Ref) int64 {
	var total int64
	for _, ref := range refs {
		total += int64(ref.Size)
	}
	return total
}

// groupFrames groups consecutive chunks, which compress better together. Executors that
// need the same chunks make the same frames, so a relay can forward them as they are.
func groupFrames(refs []chunk.Ref) [][]chunk.Ref {
	var frames [][]chunk.Ref
	for len(refs) > 0 {
		count, size := 1, refs[0].Size
		for ; count < min(len(refs), maxFrameChunks) && size+refs[count].Size <= chunk.MaxSize; count++ {
			size += refs[count].Size
		}
		frames, refs = append(frames, refs[:count]), refs[count:]
	}
	return frames
}

// readFromSource requests each chunk once, over streams that take turns in path order.
func (d *Download) readFromSource(ctx context.Context, source *pb.PeerSource, rank uint64, refs []chunk.Ref, abandonIfSlow bool, deliver packclient.DeliverFrameFunc) error {
	n := d.transfer.network
	frames, streamCount := groupFrames(refs), int(min(1+SumSizes(refs)/bytesPerChainStream, maxChainStreamCount))
	if source.GetIsHolder() {
		streamCount = int(min(1+SumSizes(refs)/bytesPerHolderStream, maxHolderStreamCount))
	}
	group, ctx := errgroup.WithContext(ctx)
	for streamIndex := range streamCount {
		group.Go(func() error {
			for next := streamIndex; next < len(frames); {
				request := &pb.ReadPeerChunksRequest{WorkspaceId: d.workspace.ID().Bytes(), Rank: rank}
				var requested [][]chunk.Ref
				for ; next < len(frames) && len(request.Hashes)/chunk.HashSize+len(frames[next]) <= maxRequestChunks; next += streamCount {
					requested, request.FrameLengths = append(requested, frames[next]), append(request.FrameLengths, uint32(len(frames[next])))
					for _, ref := range frames[next] {
						request.Hashes = append(request.Hashes, ref.Hash[:]...)
					}
				}
				monitor := &rateMonitor{enabled: abandonIfSlow, window: n.getShortTimeout(), streamCount: streamCount, ownRate: n.downloadRate.Load()}
				if err := n.receiveChunks(ctx, source, request, requested, monitor, deliver); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return group.Wait()
}

func (n *Network) receiveChunks(ctx context.Context, source *pb.PeerSource, request *pb.ReadPeerChunksRequest, frames [][]chunk.Ref, monitor *rateMonitor, deliver packclient.DeliverFrameFunc) error {
	for _, refs := range frames {
		monitor.remainingBytes += SumSizes(refs)
	}
	workers, workerCtx := errgroup.WithContext(ctx)
	workers.SetLimit(workersPerStream)
	err := n.receiveFrames(workerCtx, func(ctx context.Context) (*connect.ServerStreamForClient[pb.PeerFrame], error) {
		return n.getPeer(source).ReadPeerChunks(ctx, request)
	}, func(frame *pb.PeerFrame, waited time.Duration) error {
		if len(frame.GetData()) == 0 {
			return monitor.observe(frame, 0, waited)
		}
		receivedChunkBytes.Add(float64(len(frame.GetData())))
		index := int(frame.GetIndex())
		if index >= len(frames) || frames[index] == nil {
			return fmt.Errorf("%w: frame %d of %d is unexpected", chunk.ErrCorrupt, index, len(frames))
		}
		refs := frames[index]
		frames[index] = nil
		workers.Go(func() error { return n.deliverFrame(frame, refs, deliver) })
		return monitor.observe(frame, SumSizes(refs), waited)
	})
	if workerErr := workers.Wait(); workerErr != nil {
		return workerErr
	}
	return err
}

// deliverFrame verifies a whole frame before it relays or delivers any of it.
func (n *Network) deliverFrame(frame *pb.PeerFrame, refs []chunk.Ref, deliver packclient.DeliverFrameFunc) error {
	buffer := pool.Get(2 * chunk.MaxSize)
	defer pool.Put(buffer)
	chunks, err := decodeFrame(frame, refs, buffer)
	if err != nil {
		return err
	}
	hashes := make([]chunk.Hash, len(chunks))
	for index, content := range chunks {
		hashes[index] = content.Hash
	}
	n.frames.Add(computeFrameKey(hashes), frame.GetData())
	if err := deliver(chunks); err != nil {
		return deliveryError{err}
	}
	return nil
}

// decodeFrame returns the verified chunks of a frame that was requested as refs.
func decodeFrame(frame *pb.PeerFrame, refs []chunk.Ref, buffer []byte) ([]chunk.Content, error) {
	data, err := chunk.Decode(buffer, frame.GetData())
	if err != nil {
		return nil, err
	}
	chunks, omitted := make([]chunk.Content, 0, len(refs)), frame.GetOmitted()
	for position, ref := range refs {
		if len(omitted) > 0 && int(omitted[0]) == position {
			omitted = omitted[1:]
			continue
		}
		content := data[:min(ref.Size, len(data))]
		if err := chunk.Verify(ref.Hash, content); err != nil {
			return nil, err
		}
		chunks, data = append(chunks, chunk.Content{Hash: ref.Hash, Data: content}), data[len(content):]
	}
	if len(data) > 0 {
		return nil, fmt.Errorf("%w: %d bytes follow the last chunk of a frame", chunk.ErrCorrupt, len(data))
	}
	return chunks, nil
}
