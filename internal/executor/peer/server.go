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
	frames    chan *pb.PeerFrame
}

func (u *upload) send(ctx context.Context, frame *pb.PeerFrame) error {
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

	u := &upload{frames: make(chan *pb.PeerFrame, 1)}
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
			frame := &pb.PeerFrame{}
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
			if err := stream.Send(frame); err != nil {
				return err
			}
			sentBytes.Add(float64(len(frame.GetData())))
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
					if frame := s.buildFrame(u.workspace, frames[index]); frame != nil {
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

// buildFrame returns the verified chunks that the workspace has of a frame, or nil if it has none.
func (s server) buildFrame(workspace *cache.Workspace, hashes []chunk.Hash) *pb.PeerFrame {
	key := computeFrameKey(hashes)
	if encoded, found := s.frames.Get(key); found {
		return &pb.PeerFrame{Data: encoded}
	}
	frame, buffer := &pb.PeerFrame{}, pool.Get(chunk.MaxSize)
	defer pool.Put(buffer)
	length := 0
	for position, hash := range hashes {
		if data, err := workspace.ReadChunk(hash, buffer[length:]); err == nil && length+len(data) <= chunk.MaxSize {
			length += len(data)
		} else {
			frame.Omitted = append(frame.Omitted, uint32(position))
		}
	}
	if length == 0 {
		return nil
	}
	encoded := pool.Get(2 * chunk.MaxSize)
	defer pool.Put(encoded)
	if frame.Data = slices.Clone(chunk.EncodeIfCompressible(encoded[:0], buffer[:length])); len(frame.Omitted) == 0 && len(frame.Data) < length {
		s.frames.Add(key, frame.Data)
	}
	return frame
}
