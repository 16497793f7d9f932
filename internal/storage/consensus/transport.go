package consensus

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"strconv"
	"strings"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/quillfern/snapws/internal/storage/consensus/replica"
)

const (
	streamPath = "/consensus/stream"

	headerVersion = "Snapws-Consensus-Version"
	headerCluster = "Snapws-Cluster"
	headerFrom    = "Snapws-From"
	headerTo      = "Snapws-To"
	headerAddress = "Snapws-Address"

	// A stream's receiver sends a byte every keepaliveInterval. After streamTimeout without one the
	// sender reconnects, rather than wait for TCP's retransmission backoff when a partition heals.
	keepaliveInterval = 250 * time.Millisecond
	streamTimeout     = 3 * time.Second
	redialInterval    = 10 * time.Millisecond
	// The upgrade's response and one keepalive each paddingInterval have paddingBytes, which fill a jumbo frame. A link that
	// drops large packets then carries no stream, so a leader behind it cannot stay one on heartbeats alone. See journal/partial-failures.md.
	paddingInterval = time.Second
	paddingBytes    = 9000

	laneCapacity     = 4096
	writeBufferBytes = 256 << 10
)

var errStreamTimeout = fmt.Errorf("the peer sent nothing for %s", streamTimeout)

// transport sends messages over one-way streams, which are upgraded HTTP connections. Each peer has
// two lanes, so that heartbeats and votes never queue behind entries. Raft tolerates the reordering,
// and the loss of messages when a lane is full or broken.
type transport struct {
	node      *Node
	clusterID string
	peers     map[laneKey]*lanes // used only by the loop
}

type laneKey struct {
	id      uint64
	address string
}

type lanes struct{ control, entries chan replica.Message }

func newTransport(node *Node, clusterID string) *transport {
	return &transport{node: node, clusterID: clusterID, peers: map[laneKey]*lanes{}}
}

// send never blocks.
func (t *transport) send(message replica.Message) {
	key := laneKey{message.To, message.Address}
	peer := t.peers[key]
	if peer == nil {
		peer = &lanes{make(chan replica.Message, laneCapacity), make(chan replica.Message, laneCapacity)}
		t.peers[key] = peer
		// Run waits for the loop, and only then for these.
		t.node.users.Go(func() { t.runLane(key, peer.control) })
		t.node.users.Go(func() { t.runLane(key, peer.entries) })
	}
	offer := func(lane chan replica.Message) {
		select {
		case lane <- message:
		default:
		}
	}
	isAppend := message.Raft != nil && message.Raft.GetType() == raftpb.MsgApp
	if !isAppend {
		offer(peer.control)
	}
	// A handshake connects both lanes, so that a new leader's first append waits for no connection.
	if isAppend || message.Control.GetProof() != 0 {
		offer(peer.entries)
	}
}

// runLane connects whenever there is a message to send.
func (t *transport) runLane(key laneKey, lane chan replica.Message) {
	ctx := t.node.lifetime
	dials, warnings := rate.NewLimiter(rate.Every(redialInterval), 1), rate.Sometimes{Interval: time.Minute}
	for dials.Wait(ctx) == nil {
		first, err := receive(ctx, t.node, lane)
		if err != nil {
			return
		}
		if err := t.runStream(ctx, key, first, lane); ctx.Err() == nil {
			warnings.Do(func() {
				slog.Info("no Raft stream to a member", "member_id", key.id, "address", key.address, "error", err)
			})
		}
		for range len(lane) { // they are stale, and the core repeats what still matters
			<-lane
		}
	}
}

func (t *transport) runStream(ctx context.Context, key laneKey, first replica.Message, lane chan replica.Message) error {
	group, ctx := errgroup.WithContext(ctx)
	response, err := t.post(ctx, key, streamPath, nil)
	if err != nil {
		return err
	}
	defer response.Close()
	stream, isUpgraded := response.Body.(io.Writer)
	if !isUpgraded {
		return fmt.Errorf("the peer answered %s in place of an upgrade", response.Status)
	}
	group.Go(func() error {
		_, err := io.Copy(io.Discard, response)
		return errors.Join(io.EOF, err)
	})
	group.Go(func() error {
		var buffer []byte
		for message := first; ; {
			var err error
			if buffer, err = appendFrame(buffer, message); err != nil {
				return err
			}
			if len(lane) == 0 || len(buffer) >= writeBufferBytes {
				if _, err := stream.Write(buffer); err != nil {
					return err
				}
				if buffer = buffer[:0]; cap(buffer) > 8*writeBufferBytes {
					buffer = nil
				}
			}
			select {
			case message = <-lane:
			case <-ctx.Done():
				return nil
			}
		}
	})
	return group.Wait()
}

// peerResponse is a response whose body fails once the peer is silent for streamTimeout.
type peerResponse struct {
	*http.Response
	ctx      context.Context
	cancel   context.CancelCauseFunc
	watchdog *time.Timer
}

func (r *peerResponse) Read(buffer []byte) (int, error) {
	r.watchdog.Reset(streamTimeout)
	defer r.watchdog.Stop()
	count, err := r.Body.Read(buffer)
	if err != nil && r.ctx.Err() != nil {
		err = context.Cause(r.ctx)
	}
	return count, err
}

func (r *peerResponse) Close() { r.cancel(nil) }

// errNotFound reports a snapshot session or a checksum that a member does not have.
var errNotFound = errors.New("not found")

func (t *transport) post(ctx context.Context, key laneKey, path string, body []byte) (_ *peerResponse, err error) {
	r := &peerResponse{}
	r.ctx, r.cancel = context.WithCancelCause(ctx)
	r.watchdog = time.AfterFunc(streamTimeout, func() { r.cancel(errStreamTimeout) })
	defer func() {
		if r.watchdog.Stop(); err != nil {
			r.Close()
		}
	}()
	request, err := http.NewRequestWithContext(r.ctx, http.MethodPost, "https://"+key.address+path, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.Header.Set(headerVersion, strconv.Itoa(replica.FormatVersion))
	request.Header.Set(headerCluster, t.clusterID)
	request.Header.Set(headerFrom, strconv.FormatUint(t.node.config.NodeID, 10))
	request.Header.Set(headerTo, strconv.FormatUint(key.id, 10))
	for _, member := range t.node.known.Load().GetConfiguration().GetMembership().GetMembers() {
		if member.GetId() == t.node.config.NodeID {
			request.Header.Set(headerAddress, member.GetAddress())
		}
	}
	if path == streamPath {
		request.Header.Set("Connection", "Upgrade")
		request.Header.Set("Upgrade", "snapws-consensus")
	}
	if r.Response, err = t.node.config.Client.Transport.RoundTrip(request); err != nil { //nolint:bodyclose // closed when r.ctx ends
		return nil, err
	}
	context.AfterFunc(r.ctx, func() { _ = r.Body.Close() }) // an upgraded connection ignores the request's context
	switch r.StatusCode {
	case http.StatusOK, http.StatusSwitchingProtocols:
		return r, nil
	case http.StatusNotFound:
		return nil, fmt.Errorf("%s: %w", path, errNotFound)
	default:
		reason, _ := io.ReadAll(io.LimitReader(r, 1024))
		return nil, fmt.Errorf("%s: %s: %q", path, r.Status, bytes.TrimSpace(reason))
	}
}

// checkPeer refuses requests meant for another cluster, node or protocol version.
func (t *transport) checkPeer(serve func(writer http.ResponseWriter, request *http.Request, from uint64) error) http.HandlerFunc {
	expected := [][2]string{
		{headerVersion, strconv.Itoa(replica.FormatVersion)}, {headerCluster, t.clusterID},
		{headerTo, strconv.FormatUint(t.node.config.NodeID, 10)},
	}
	return func(writer http.ResponseWriter, request *http.Request) {
		for _, header := range expected {
			if actual := request.Header.Get(header[0]); actual != header[1] {
				http.Error(writer, fmt.Sprintf("%s is %q, but this node has %q", header[0], actual, header[1]), http.StatusBadRequest)
				return
			}
		}
		from, err := strconv.ParseUint(request.Header.Get(headerFrom), 10, 64)
		if err != nil || from == 0 || from == t.node.config.NodeID {
			http.Error(writer, headerFrom+" must be the ID of another member", http.StatusBadRequest)
			return
		}
		if !t.node.addUser() {
			http.Error(writer, ErrStopped.Error(), http.StatusServiceUnavailable)
			return
		}
		defer t.node.users.Done()
		if err := serve(writer, request, from); errors.Is(err, errNotFound) {
			http.NotFound(writer, request)
		} else if err != nil {
			http.Error(writer, err.Error(), http.StatusInternalServerError)
		}
	}
}

func (t *transport) newStreamHandler(isFormerMember bool) http.Handler {
	return t.checkPeer(func(writer http.ResponseWriter, request *http.Request, from uint64) error {
		return t.serveStream(writer, request, from, isFormerMember)
	})
}

func (t *transport) serveStream(writer http.ResponseWriter, request *http.Request, from uint64, isFormerMember bool) error {
	n := t.node
	connection, _, err := http.NewResponseController(writer).Hijack() // the sender waits for the response, so nothing is buffered
	if err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(n.lifetime)
	context.AfterFunc(ctx, func() { _ = connection.Close() })
	group.Go(func() error {
		ticker := time.NewTicker(keepaliveInterval)
		defer ticker.Stop()
		padding := strings.Repeat("0", paddingBytes)
		data := "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: snapws-consensus\r\nSnapws-Padding: " + padding + "\r\n\r\n"
		for elapsed := keepaliveInterval; ; elapsed += keepaliveInterval {
			if _, err := io.WriteString(connection, data); err != nil {
				return err
			}
			if _, err := receive(ctx, n, ticker.C); err != nil {
				return err
			}
			if data = padding[:1]; elapsed%paddingInterval == 0 {
				data = padding
			}
		}
	})
	group.Go(func() error {
		reader := bufio.NewReaderSize(connection, 64<<10)
		envelope := replica.Message{From: from, To: n.config.NodeID, Address: request.Header.Get(headerAddress), IsFromFormerMember: isFormerMember}
		for {
			message, err := readFrame(reader, envelope)
			if err != nil {
				return err
			}
			n.post(ctx, func() { n.core.Step(message) })
		}
	})
	slog.Debug("a Raft stream ended", "member_id", from, "error", group.Wait())
	if !isFormerMember {
		n.post(n.lifetime, func() { n.core.SuspectMember(from) })
	}
	return nil
}
