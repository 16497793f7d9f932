package fault

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"github.com/quillfern/snapws/internal/platform/pidfile"
	"github.com/quillfern/snapws/test/testcluster"
)

type link struct{ from, to *testcluster.Node }

// maxSmallPacketBytes is the most that a link passes in one read while it drops large packets.
const maxSmallPacketBytes = 1000

const relayBufferBytes = 64 << 10

// network puts a TCP proxy in front of each node, and needs no privilege.
//
// A blocked link holds the bytes that one node sends to another, on connections opened by either, and
// delivers them late when it heals. So a one-way partition passes messages in the other direction.
type network struct {
	t       testing.TB
	mutex   sync.Mutex
	changed *sync.Cond
	nodes   []*testcluster.Node
	// The counts are of the active faults, which may overlap.
	blockCounts, largeBlockCounts map[link]int
	dropCounts                    map[*testcluster.Node]int
	// rateLimits has the nodes whose links are slow, and delay applies to every link.
	rateLimits map[*testcluster.Node]*rate.Limiter
	delay      time.Duration
	// latency applies to every link for good, once it is set.
	latency  atomic.Int64
	isClosed bool
	relays   sync.WaitGroup

	// owners maps the targets of the nodes' file descriptors, as of scanTime, to the nodes.
	scanMutex sync.Mutex
	scanTime  time.Time
	owners    map[string]*testcluster.Node
}

// newNetwork must be called before the cluster's nodes start.
func newNetwork(t testing.TB, cluster *testcluster.Cluster) *network {
	n := &network{t: t, blockCounts: map[link]int{}, largeBlockCounts: map[link]int{}, dropCounts: map[*testcluster.Node]int{}}
	n.rateLimits = map[*testcluster.Node]*rate.Limiter{}
	n.changed = sync.NewCond(&n.mutex)
	t.Cleanup(func() {
		n.update(func() { n.isClosed = true })
		n.relays.Wait()
	})
	for _, node := range cluster.ListNodes() {
		n.addNode(node)
	}
	return n
}

// addNode moves the node to its port on another loopback address, and takes over its advertised one.
func (n *network) addNode(node *testcluster.Node) {
	_, port, err := net.SplitHostPort(node.Address)
	require.NoError(n.t, err)
	backendAddress := net.JoinHostPort("127.0.0.2", port)
	node.SetFlag("--listen", backendAddress)
	listener, err := net.Listen("tcp", node.Address)
	require.NoError(n.t, err)
	n.t.Cleanup(func() { listener.Close() })
	n.update(func() { n.nodes = append(slices.Clip(n.nodes), node) })
	n.relays.Go(func() {
		for {
			connection, err := listener.Accept()
			if err != nil {
				return
			}
			n.relays.Go(func() { n.relayConnection(connection, node, backendAddress) })
		}
	})
}

func (n *network) update(change func()) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	change()
	n.changed.Broadcast()
}

// blockLinks stops what senders send to receivers, until the returned function is called.
func (n *network) blockLinks(senders, receivers []*testcluster.Node) (heal func()) {
	return n.addLinkFault(n.blockCounts, senders, receivers)
}

// blockLargePackets stops each connection from senders to receivers at its first large packet, which TCP would retransmit.
func (n *network) blockLargePackets(senders, receivers []*testcluster.Node) (heal func()) {
	return n.addLinkFault(n.largeBlockCounts, senders, receivers)
}

// dropLargePackets is blockLargePackets in both directions.
func (n *network) dropLargePackets(left, right []*testcluster.Node) (heal func()) {
	healForward, healBackward := n.blockLargePackets(left, right), n.blockLargePackets(right, left)
	return func() { healForward(); healBackward() }
}

func (n *network) addLinkFault(counts map[link]int, senders, receivers []*testcluster.Node) (heal func()) {
	addCounts := func(count int) {
		for _, sender := range senders {
			for _, receiver := range receivers {
				if sender != receiver {
					counts[link{sender, receiver}] += count
				}
			}
		}
	}
	n.update(func() { addCounts(1) })
	return func() { n.update(func() { addCounts(-1) }) }
}

// partition separates two sets of nodes in both directions.
func (n *network) partition(left, right []*testcluster.Node) (heal func()) {
	healForward, healBackward := n.blockLinks(left, right), n.blockLinks(right, left)
	return func() { healForward(); healBackward() }
}

// dropReplies makes the connections of executors to server break, now and then, just as a reply arrives.
func (n *network) dropReplies(server *testcluster.Node) (heal func()) {
	n.update(func() { n.dropCounts[server]++ })
	return func() { n.update(func() { n.dropCounts[server]-- }) }
}

// limitRate limits what node sends and receives together to bytesPerSecond.
func (n *network) limitRate(node *testcluster.Node, bytesPerSecond rate.Limit) (heal func()) {
	n.update(func() { n.rateLimits[node] = rate.NewLimiter(bytesPerSecond, relayBufferBytes) })
	return func() { n.update(func() { delete(n.rateLimits, node) }) }
}

// delayLinks holds the bytes of each read for delay, and reads no more meanwhile. So it also limits a connection to relayBufferBytes per delay.
func (n *network) delayLinks(delay time.Duration) (heal func()) {
	n.update(func() { n.delay = delay })
	return func() { n.update(func() { n.delay = 0 }) }
}

// getTransferTime reserves byteCount of the rate limits of direction.
func (n *network) getTransferTime(direction link, byteCount int) time.Duration {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	duration := n.delay
	for _, node := range []*testcluster.Node{direction.from, direction.to} {
		if limiter := n.rateLimits[node]; limiter != nil {
			duration += limiter.ReserveN(time.Now(), byteCount).Delay()
		}
	}
	return duration
}

// waitForLink returns whether bytes may pass, once the link is not blocked.
func (n *network) waitForLink(direction link, byteCount int, isReply bool) bool {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for (n.blockCounts[direction] > 0 || n.largeBlockCounts[direction] > 0 && byteCount > maxSmallPacketBytes) && !n.isClosed {
		n.changed.Wait()
	}
	isDropped := isReply && n.dropCounts[direction.from] > 0 && direction.to != nil && direction.to.Client != nil && rand.IntN(4) == 0
	return !n.isClosed && !isDropped
}

func (n *network) relayConnection(front net.Conn, server *testcluster.Node, backendAddress string) {
	defer front.Close()
	source := n.findSource(front)
	if !n.waitForLink(link{source, server}, 0, false) {
		return
	}
	back, err := net.Dial("tcp", backendAddress)
	if err != nil {
		return
	}
	defer back.Close()
	var directions sync.WaitGroup
	ended := make(chan struct{}, 2)
	copyBytes := func(from, to net.Conn, direction link, isReply bool) {
		defer func() { ended <- struct{}{} }()
		for buffer := make([]byte, relayBufferBytes); ; {
			count, readErr := from.Read(buffer)
			if latency := time.Duration(n.latency.Load()); latency > 0 && readErr == nil {
				copyWithLatency(from, to, buffer[:count], latency)
				return
			}
			time.Sleep(n.getTransferTime(direction, count))
			if !n.waitForLink(direction, count, isReply) {
				return
			}
			if _, err := to.Write(buffer[:count]); errors.Join(readErr, err) != nil {
				return
			}
		}
	}
	directions.Go(func() { copyBytes(front, back, link{source, server}, false) })
	directions.Go(func() { copyBytes(back, front, link{server, source}, true) })
	select {
	case <-ended:
	case <-n.t.Context().Done():
	}
	front.Close()
	back.Close()
	directions.Wait()
}

// copyWithLatency delivers first and each later read after latency, with any number of them in flight. No other fault applies.
func copyWithLatency(from, to net.Conn, first []byte, latency time.Duration) {
	type packet struct {
		data    []byte
		dueTime time.Time
	}
	packets := make(chan packet, 1024)
	packets <- packet{first, time.Now().Add(latency)}
	go func() {
		defer close(packets)
		for buffer := make([]byte, relayBufferBytes); ; {
			count, err := from.Read(buffer)
			if err != nil {
				return
			}
			packets <- packet{bytes.Clone(buffer[:count]), time.Now().Add(latency)}
		}
	}()
	for next := range packets {
		time.Sleep(time.Until(next.dueTime))
		if _, err := to.Write(next.data); err != nil {
			from.Close()
		}
	}
}

// findSource returns the node whose process holds the other end of connection, or nil.
// One scan serves all connections that wait for it, because a failover opens hundreds at once.
func (n *network) findSource(connection net.Conn) *testcluster.Node {
	acceptTime := time.Now()
	inode, err := getPeerInode(connection)
	if err != nil {
		return nil
	}
	n.scanMutex.Lock()
	defer n.scanMutex.Unlock()
	target := fmt.Sprintf("socket:[%d]", inode)
	if n.owners[target] == nil && n.scanTime.Before(acceptTime) {
		n.scanDescriptors()
	}
	return n.owners[target]
}

func (n *network) scanDescriptors() {
	n.mutex.Lock()
	nodes := n.nodes
	n.mutex.Unlock()
	n.scanTime, n.owners = time.Now(), map[string]*testcluster.Node{}
	for _, node := range nodes {
		// A node that has exited holds no socket.
		pid, _ := pidfile.GetHolder(node.PIDFile)
		if process, err := procfs.NewProc(pid); err == nil {
			targets, _ := process.FileDescriptorTargets()
			for _, target := range targets {
				n.owners[target] = node
			}
		}
	}
}
