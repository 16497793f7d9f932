package bench

import (
	"context"
	"encoding/binary"
	"net"
	"sync/atomic"
)

// A witness orders the events of separate machines by messages, so that no check depends on their clocks.
// Each shard tells the others of every acknowledged commit. A mount that begins after such a message has
// arrived must show at least that generation (P2). A lost or late message only weakens the check.
type witness struct {
	seed uint64
	// generations holds the newest acknowledged generation of each workspace that this shard knows of.
	generations []atomic.Uint64
	connection  net.PacketConn
	peers       []net.Addr
}

type witnessMessage struct{ Seed, Workspace, Generation uint64 }

// startWitness exchanges datagrams among addresses, one for each shard, until ctx ends. Without addresses it knows only this shard's commits.
func startWitness(ctx context.Context, traffic Traffic, shard Shard, addresses []string) (*witness, error) {
	w := &witness{seed: traffic.Seed, generations: make([]atomic.Uint64, traffic.WorkspaceCount)}
	if len(addresses) == 0 {
		return w, nil
	}
	for _, address := range addresses {
		peer, err := net.ResolveUDPAddr("udp", address)
		if err != nil {
			return nil, err
		}
		w.peers = append(w.peers, peer)
	}
	var err error
	if w.connection, err = net.ListenPacket("udp", addresses[shard.Index]); err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { w.connection.Close() })
	go w.receiveMessages()
	return w, nil
}

func (w *witness) receiveMessages() {
	for buffer := make([]byte, binary.Size(witnessMessage{})); ; {
		length, _, err := w.connection.ReadFrom(buffer)
		if err != nil {
			return
		}
		var message witnessMessage
		_, err = binary.Decode(buffer[:length], binary.BigEndian, &message)
		if err == nil && message.Seed == w.seed && message.Workspace < uint64(len(w.generations)) {
			w.raiseGeneration(int(message.Workspace), message.Generation)
		}
	}
}

func (w *witness) raiseGeneration(workspace int, generation uint64) {
	for known := &w.generations[workspace]; ; {
		if old := known.Load(); old >= generation || known.CompareAndSwap(old, generation) {
			return
		}
	}
}

func (w *witness) announceCommit(workspace int, generation uint64) {
	w.raiseGeneration(workspace, generation)
	data, _ := binary.Append(nil, binary.BigEndian, witnessMessage{w.seed, uint64(workspace), generation}) // Its size is fixed.
	for _, peer := range w.peers {
		_, _ = w.connection.WriteTo(data, peer) // A partition may drop it.
	}
}
