package simulator

import (
	"time"

	"github.com/quillfern/snapws/internal/storage/consensus/replica"
)

const maxNodeCount = 12

// network loses, duplicates, delays and reorders messages. A delayed message can outlive the boots
// of its sender and its receiver.
type network struct {
	latency                              time.Duration // one way, plus up to as much again
	lossRate, duplicationRate, delayRate float64
	isCut                                [maxNodeCount + 1][maxNodeCount + 1]bool // by sender and receiver
	// filter, if set, drops the messages for which it returns false.
	filter func(replica.Message) bool
}

func (s *simulation) sendMessage(message replica.Message) {
	network := &s.network
	if len(message.Control.GetPoll().GetOmittedIds()) > 0 {
		s.Statistics["partial polls"]++
	}
	if network.isCut[message.From][message.To] || network.filter != nil && !network.filter(message) || s.drawChance(network.lossRate) {
		return
	}
	for isSent := false; !isSent || s.drawChance(network.duplicationRate); isSent = true {
		delay := network.latency + s.drawDuration(network.latency)
		if s.drawChance(network.delayRate) {
			delay += s.drawDuration(drawElement(s, 50*time.Millisecond, 2*time.Second))
		}
		s.schedule(delay, func() { s.deliverMessage(message) })
	}
}

func (s *simulation) deliverMessage(message replica.Message) {
	if p := s.nodes[message.To-1].process; p != nil {
		message.Address = s.nodes[message.From-1].member.GetAddress()
		p.run(func() { p.core.Step(message) })
	}
}

// partition lets only nodes of the same group reach each other. A node in no group is isolated.
func (s *simulation) partition(groups ...[]*node) {
	for from := range s.network.isCut {
		for to := range s.network.isCut {
			s.network.isCut[from][to] = true
		}
	}
	for _, group := range groups {
		for _, from := range group {
			for _, to := range group {
				s.network.isCut[from.id][to.id] = false
			}
		}
	}
}

func (s *simulation) healPartition() { s.network.isCut = [maxNodeCount + 1][maxNodeCount + 1]bool{} }
