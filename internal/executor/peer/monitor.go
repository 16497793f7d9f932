package peer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"connectrpc.com/connect"

	"github.com/quillfern/snapws/proto/pb"
)

// In a chain, one fault slows every executor after it. These rules make only the next one
// change its source: a source that waits for its own says so, and is given much longer.
const (
	// Config.Timeout bounds the wait for any frame, and dataTimeoutFactor times that for one that is not a heartbeat.
	dataTimeoutFactor = 5
	// A source with a backlog is slow if, over a window, it sends less than the expected
	// rate divided by slowFactor and would need more than maxRemainingTime for the rest.
	slowFactor       = 8
	minExpectedRate  = 2 << 20
	maxRemainingTime = 5 * time.Second
)

var (
	errStalled = errors.New("the peer stalled")
	errSlow    = errors.New("the peer is slow")
)

// receiveFrames passes each frame to handle, with how long it was waited for. Time spent
// in handle counts against no timeout.
func (n *Network) receiveFrames(ctx context.Context, open func(context.Context) (*connect.ServerStreamForClient[pb.PeerFrame], error), handle func(*pb.PeerFrame, time.Duration) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	silenceTimeout, dataTimeout := n.config.Timeout, dataTimeoutFactor*n.config.Timeout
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
		if err != nil {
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

// rateMonitor detects a slow source on one of streamCount streams.
type rateMonitor struct {
	enabled        bool
	window         time.Duration
	streamCount    int
	ownRate        int64
	remainingBytes int64

	windowBytes int64
	windowTime  time.Duration
}

// observe counts a frame of byteCount uncompressed bytes, and returns errSlow or nil.
func (m *rateMonitor) observe(frame *pb.PeerFrame, byteCount int64, waited time.Duration) error {
	m.remainingBytes -= byteCount
	m.windowBytes, m.windowTime = m.windowBytes+byteCount, m.windowTime+waited
	if !frame.GetStarved() && m.windowTime < m.window {
		return nil
	}
	rate := float64(m.windowBytes) / m.windowTime.Seconds()
	expected := float64(max(frame.GetDownloadRate(), m.ownRate, minExpectedRate)) / float64(m.streamCount)
	m.windowBytes, m.windowTime = 0, 0
	if m.enabled && !frame.GetStarved() && rate*slowFactor < expected && float64(m.remainingBytes) > rate*maxRemainingTime.Seconds() {
		return fmt.Errorf("%w: %.0f bytes/s, expected %.0f", errSlow, rate, expected)
	}
	return nil
}
