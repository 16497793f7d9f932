package peer

import (
	"context"
	"net/http"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"
	pool "github.com/libp2p/go-buffer-pool"
	"golang.org/x/sync/errgroup"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/cluster/identity"
	"github.com/quillfern/snapws/internal/cluster/transport"
	"github.com/quillfern/snapws/internal/executor/cache"
	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/internal/platform/failpoint"
	"github.com/quillfern/snapws/proto/pb"
	"github.com/quillfern/snapws/proto/pb/pbconnect"
)

const (
	maxRequestChunks = 1 << 16
	maxRequestBytes  = maxRequestChunks*(chunk.HashSize+4) + 1<<10
	// streamHeartbeatInterval lets a receiver tell a dead source from one that waits for its own source.
	streamHeartbeatInterval = 500 * time.Millisecond
	// sendTimeout frees the upload slot of a receiver that has stopped reading.
	sendTimeout = 30 * time.Second
	// workersPerStream is how many frames of a stream are read and compressed at once.
	workersPerStream = 2
	// minUncompressedRate is the delivery rate of a connection, in bytes per second, from which frames are sent uncompressed.
	minUncompressedRate = 64 << 20
)

// Handler serves this executor's cache to other executors.
func (n *Network) Handler() http.Handler {
	_, handler := pbconnect.NewPeerServiceHandler(server{n}, apierror.WithInterceptor(), connect.WithReadMaxBytes(maxRequestBytes), withoutCompression)
	return transport.RequireRole(identity.Executor, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		controller := http.NewResponseController(writer)
		defer func() { _ = controller.SetWriteDeadline(time.Time{}) }()
		handler.ServeHTTP(writer, request.WithContext(context.WithValue(request.Context(), controllerKey{}, controller)))
	}))
}

type controllerKey struct{}

type server struct{ *Network }

// upload is one stream to a peer.
type upload struct {
	workspace *cache.Workspace
	frames    chan outgoingFrame
}

// outgoingFrame's Data is in buffer, which is from the pool, or else buffer is nil.
type outgoingFrame struct {
	*pb.PeerFrame
	buffer []byte
}

func (u *upload) send(ctx context.Context, frame outgoingFrame) error {
	select {
	case u.frames <- frame:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// serve streams the frames of produce, with heartbeats between them.
func (s server) serve(
	ctx context.Context, workspaceID []byte, stream *connect.ServerStream[pb.PeerFrame], hasBacklog func() bool, produce func(context.Context, *upload) error,
) error {
	parsedID, err := id.FromBytes[id.Workspace](workspaceID)
	if err != nil {
		return apierror.New(apierror.InvalidArgument, "workspace_id: %w", err)
	}
	if s.config.Address == "" || !s.config.Cache.HasWorkspace(parsedID) {
		return apierror.New(apierror.NotFound, "executor %q does not share workspace %s", s.config.Identity.Name, parsedID)
	}
	if !s.uploadSlots.TryAcquire(1) {
		return apierror.New(apierror.Busy, "executor %q is serving its limit of %d streams", s.config.Identity.Name, maxUploadCount)
	}
	defer s.uploadSlots.Release(1)

	u := &upload{frames: make(chan outgoingFrame, 1)}
	controller := ctx.Value(controllerKey{}).(*http.ResponseController)
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() (err error) {
		defer close(u.frames)
		if u.workspace, err = s.config.Cache.Acquire(parsedID); err != nil {
			return err
		}
		defer u.workspace.Release()
		return produce(ctx, u)
	})
	group.Go(func() error {
		for open := true; ; {
			frame := outgoingFrame{PeerFrame: &pb.PeerFrame{}}
			select {
			case frame, open = <-u.frames:
			case <-time.After(streamHeartbeatInterval):
			}
			if !open {
				return nil
			}
			if err := s.uploadLimiter.WaitN(ctx, len(frame.GetData())); err != nil {
				return err
			}
			frame.Starved = len(u.frames) == 0 && !hasBacklog()
			_ = controller.SetWriteDeadline(time.Now().Add(sendTimeout))
			if err := stream.Send(frame.PeerFrame); err != nil {
				return err
			}
			sentBytes.Add(float64(len(frame.GetData())))
			pool.Put(frame.buffer)
		}
	})
	return group.Wait()
}

// parseFrames cuts a request's hashes into its frames.
func parseFrames(request *pb.ReadPeerChunksRequest) ([][]chunk.Hash, error) {
	hashes, err := chunk.ParseHashes(request.GetHashes())
	if err != nil {
		return nil, apierror.New(apierror.InvalidArgument, "hashes: %w", err)
	}
	var frames [][]chunk.Hash
	for _, length := range request.GetFrameLengths() {
		if length == 0 || int(length) > len(hashes) {
			return nil, apierror.New(apierror.InvalidArgument, "frame length %d is outside 1..%d", length, len(hashes))
		}
		frames, hashes = append(frames, hashes[:length]), hashes[length:]
	}
	return frames, nil
}

func (s server) ReadPeerChunks(ctx context.Context, request *pb.ReadPeerChunksRequest, stream *connect.ServerStream[pb.PeerFrame]) error {
	frames, err := parseFrames(request)
	if err != nil {
		return err
	}
	ready := make(chan int, len(frames))
	return s.serve(ctx, request.GetWorkspaceId(), stream, func() bool { return len(ready) > 0 }, func(ctx context.Context, u *upload) error {
		group, ctx := errgroup.WithContext(ctx)
		for range workersPerStream {
			group.Go(func() error {
				for index := range ready {
					if !request.GetIsAwaited() {
						s.config.WaitForQuiet(ctx)
					}
					frame := s.buildFrame(ctx, u.workspace, frames[index], s.shouldCompress(request, transport.GetDeliveryRate(ctx)))
					if len(frame.GetData()) > 0 {
						frame.Index = uint32(index)
						if failpoint.Inject(ctx, "peer.corrupt-frame", index) != nil {
							frame.Data = slices.Clone(frame.Data)
							frame.Data[len(frame.Data)/2] ^= 1
						}
						if err := u.send(ctx, frame); err != nil {
							return err
						}
					}
				}
				return nil
			})
		}
		if request.GetIsAwaited() {
			defer s.markAwaited(u.workspace.ID(), request.GetRank())()
		}
		s.queueFrames(ctx, u.workspace, request.GetRank(), frames, ready)
		return group.Wait()
	})
}

// queueFrames sends each frame's index to ready when its chunks are cached or will not arrive, and closes it.
func (s server) queueFrames(ctx context.Context, workspace *cache.Workspace, rank uint64, frames [][]chunk.Hash, ready chan<- int) {
	defer close(ready)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var mutex sync.Mutex
	waitingCount := len(frames)
	watchers := make([]*cache.Watcher, len(frames))
	for index, hashes := range frames {
		watchers[index] = workspace.Watch(hashes, func() {
			ready <- index
			mutex.Lock()
			defer mutex.Unlock()
			if waitingCount--; waitingCount == 0 {
				cancel()
			}
		})
	}
	s.waitForTransfer(ctx, workspace.ID(), rank)
	for index, watcher := range watchers {
		if watcher.Stop() {
			ready <- index
		}
	}
}

func computeFrameKey(hashes []chunk.Hash) chunk.Hash {
	return chunk.ComputeHash(chunk.JoinHashes(hashes))
}

// shouldCompress reports whether the next frame of a stream is worth compressing, which costs both sides more than sending it as it is.
// It is where the link is the limit, and in a chain of relays, whose later members forward the result. See journal/bulk-transfer.md.
func (s server) shouldCompress(request *pb.ReadPeerChunksRequest, deliveryRate uint64) bool {
	return request.GetRank() != 0 || s.config.UploadRateLimit > 0 || deliveryRate < minUncompressedRate
}

// buildFrame returns the verified chunks that the workspace has of a frame. The result has no data if there is none.
func (s server) buildFrame(ctx context.Context, workspace *cache.Workspace, hashes []chunk.Hash, isCompressed bool) outgoingFrame {
	key := computeFrameKey(hashes)
	if encoded, found := s.frames.Get(key); found {
		return outgoingFrame{PeerFrame: &pb.PeerFrame{Data: encoded}}
	}
	frame := outgoingFrame{PeerFrame: &pb.PeerFrame{}, buffer: pool.Get(chunk.MaxEncodedSize)}
	headerLength := len(chunk.AppendRawHeader(frame.buffer[:0]))
	length := headerLength
	for position, hash := range hashes {
		if data, err := workspace.ReadChunk(hash, frame.buffer[length:]); err == nil && length+len(data) <= chunk.MaxEncodedSize {
			length += len(data)
		} else {
			frame.Omitted = append(frame.Omitted, uint32(position))
		}
	}
	content := frame.buffer[headerLength:length]
	if len(content) == 0 {
		return frame
	}
	if frame.Data = frame.buffer[:length]; isCompressed && chunk.MayCompress(content) {
		_ = s.config.BulkLimiter.RunTask(ctx, func() error { // If ctx ends first, the frame stays uncompressed.
			defer pool.Put(frame.buffer)
			frame.buffer = pool.Get(2 * chunk.MaxSize)
			if frame.Data = chunk.Encode(frame.buffer[:0], content); len(frame.Omitted) == 0 && len(frame.Data) < len(content) {
				s.frames.Add(key, slices.Clone(frame.Data))
			}
			return nil
		})
	}
	return frame
}
