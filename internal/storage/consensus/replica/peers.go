package replica

import (
	"github.com/quillfern/snapws/proto/pb"
)

// peer is what a replica knows about another member's current boot.
//
// Boot IDs are random, because any counter can be rolled back with its disk. A boot is adopted only
// when it returns a challenge that was drawn after the previous adoption. That proves it to be the
// later of the two, so a superseded boot is never adopted again and its messages are dropped.
type peer struct {
	bootID            uint64 // 0 until a boot has answered a challenge
	challenge         uint64
	nextChallengeTick uint64
	heardTick         uint64 // when its last Raft message arrived
	isRejoining       bool   // its boot has not yet followed this member as the leader
	acknowledgedIndex uint64 // in its last response to an append
	isInQuorum        bool   // it had acknowledged the commit index when that last advanced
	checkpointMatch   uint64 // its match index at the leader's previous checkpoint
	unresponsiveTicks uint64 // for which this member has led since the peer's last message
	fenceNonce        uint64 // nonzero while its term is fenced: see partialpoll.go
	partialPollNonce  uint64 // of its last poll that made this member fence others
}

func (r *Replica) getPeer(id uint64) *peer {
	if r.peers[id] == nil {
		r.peers[id] = &peer{challenge: r.random.Uint64()}
	}
	return r.peers[id]
}

// authenticateBoot runs the handshake, and reports whether message is any other message between the
// current boots of its sender and this member.
func (r *Replica) authenticateBoot(message Message) bool {
	sender := r.getPeer(message.From)
	if message.Address != "" && r.addresses[message.From] == "" {
		r.addresses[message.From] = message.Address
	}
	isHandshake := true
	switch kind := message.Control.GetKind().(type) {
	case *pb.ConsensusControl_Challenge:
		r.transmit(Message{To: message.From, Control: &pb.ConsensusControl{Kind: &pb.ConsensusControl_Proof{Proof: kind.Challenge}}})
	case *pb.ConsensusControl_Proof:
		if kind.Proof == sender.challenge && message.FromBoot != sender.bootID {
			sender.bootID, sender.challenge, sender.isRejoining = message.FromBoot, r.random.Uint64(), true
			sender.nextChallengeTick = 0
			r.SuspectMember(message.From)
			r.sendPoll(message.From)
		}
	default:
		isHandshake = false
	}
	if message.FromBoot != sender.bootID || !isHandshake && message.ToBoot != r.bootID {
		r.sendChallenge(message.From) // it also shows the sender this member's boot
		return false
	}
	sender.unresponsiveTicks = 0
	return !isHandshake
}

func (r *Replica) sendChallenge(to uint64) {
	if receiver := r.getPeer(to); r.tick >= receiver.nextChallengeTick {
		receiver.nextChallengeTick = r.tick + 1
		r.transmit(Message{To: to, Control: &pb.ConsensusControl{Kind: &pb.ConsensusControl_Challenge{Challenge: receiver.challenge}}})
	}
}

// send transmits message, or drops it and starts a handshake if the receiver's boot is unknown.
func (r *Replica) send(message Message) {
	if r.isReplicationToDemoted(message) {
		return
	}
	if r.getPeer(message.To).bootID == 0 {
		r.sendChallenge(message.To)
	} else {
		r.transmit(message)
	}
}

func (r *Replica) transmit(message Message) {
	if message.Address = r.getAddress(message.To); message.Address != "" {
		message.From, message.FromBoot, message.ToBoot = r.id, r.bootID, r.peers[message.To].bootID
		r.output.Messages = append(r.output.Messages, message)
	}
}

func (r *Replica) getAddress(id uint64) string {
	if member := findMember(r.known.GetConfiguration(), id); member != nil {
		return member.GetAddress()
	}
	return r.addresses[id]
}
