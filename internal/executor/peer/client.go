package peer

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"

	"connectrpc.com/connect"
	pool "github.com/libp2p/go-buffer-pool"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/cluster/packclient"
	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/proto/pb"
	"github.com/quillfern/snapws/proto/pb/pbconnect"
)

const (
	maxFrameChunks = 4096
	maxFrameBytes  = chunk.MaxEncodedSize + 4*maxFrameChunks
)

// getPeer reuses clients, because each has its own pool of buffers.
func (n *Network) getPeer(source *pb.PeerSource) pbconnect.PeerServiceClient {
	client, found := n.peers.Get(source.GetAddress())
	if !found {
		client = pbconnect.NewPeerServiceClient(n.peerClient, "https://"+source.GetAddress(),
			connect.WithReadMaxBytes(maxFrameBytes), connect.WithCodec(frameCodec{}))
		n.peers.Add(source.GetAddress(), client)
	}
	return client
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

// deliverFrame verifies a whole frame before it relays or delivers any of it.
func (n *Network) deliverFrame(frame *pb.PeerFrame, refs []chunk.Ref, isRelayed bool, deliver packclient.DeliverFrameFunc) error {
	buffer := pool.Get(2 * chunk.MaxSize)
	defer pool.Put(buffer)
	chunks, err := decodeFrame(frame, refs, buffer)
	if err != nil {
		return err
	}
	if isRelayed {
		hashes := make([]chunk.Hash, len(chunks))
		for index, content := range chunks {
			hashes[index] = content.Hash
		}
		n.frames.Add(computeFrameKey(hashes), slices.Clone(frame.GetData()))
	}
	return deliver(chunks)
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
