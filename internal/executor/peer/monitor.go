package peer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"connectrpc.com/connect"
	pool "github.com/libp2p/go-buffer-pool"

	"github.com/quillfern/snapws/proto/pb"
)

// Config.StallTimeout bounds the wait for any frame, and dataTimeoutFactor times that for one that is not a heartbeat.
// A source that waits for its own sends heartbeats, so only the readers of the faulty executor leave it.
const dataTimeoutFactor = 5

var (
	errStalled = errors.New("the peer stalled")
	errSlow    = errors.New("the peer is slow")
)

// receiveFrames passes each frame to handle, with how long it was waited for. Time spent
// in handle counts against no timeout, and handle must not keep a frame's data.
func (n *Network) receiveFrames(
	ctx context.Context, open func(context.Context) (*connect.ServerStreamForClient[pb.PeerFrame], error), handle func(*pb.PeerFrame, time.Duration) error,
) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	silenceTimeout, dataTimeout := n.config.StallTimeout, dataTimeoutFactor*n.config.StallTimeout
	timer := time.AfterFunc(silenceTimeout, func() { cancel(fmt.Errorf("%w: no frame for %v", errStalled, silenceTimeout)) })
	defer timer.Stop()
	stream, err := open(ctx)
	if err != nil {
		return cmp.Or(context.Cause(ctx), err)
	}
	defer stream.Close()
	var waitedForData time.Duration
	for start := time.Now(); stream.Receive(); start = time.Now() {
		timer.Stop()
		waited := time.Since(start)
		if waitedForData += waited; len(stream.Msg().GetData()) > 0 {
			waitedForData = 0
		}
		if err = handle(stream.Msg(), waited); err == nil && waitedForData > dataTimeout {
			err = fmt.Errorf("%w: no data for %v", errStalled, dataTimeout)
		}
		if pool.Put(stream.Msg().GetData()); err != nil {
			cancel(err) // Otherwise closing the stream would drain it.
			return err
		}
		timer.Reset(silenceTimeout)
	}
	if stream.Err() != nil {
		return cmp.Or(context.Cause(ctx), stream.Err())
	}
	return nil
}
