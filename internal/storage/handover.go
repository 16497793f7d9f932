package storage

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/quillfern/snapws/proto/pb"
)

// A leader with an invalid certificate or a wrong clock keeps its established connections, and so its quorum,
// while it completes no new handshake. Raft would never replace it, so it hands over the leadership itself.

const (
	invalidCertificateState = "invalid_certificate"
	clockPollInterval       = 10 * time.Second
	// maxClockOffset is within the time by which issuers commonly backdate a certificate.
	maxClockOffset = time.Minute
	// The delay between handovers doubles, because every member may have the same problem.
	minHandoverDelay, maxHandoverDelay = time.Second, 10 * time.Minute
)

// memberCondition is what a poll of one member found.
type memberCondition struct {
	id                                  uint64
	isResponsive, hasInvalidCertificate bool
	// clockOffset is the least by which the member's clock is ahead of this node's. It is nil if that is unknown.
	clockOffset *time.Duration
}

// monitorHandshakes moves the leadership off this node while it would fail handshakes, until ctx ends.
func (s *service) monitorHandshakes(ctx context.Context) error {
	var nextPollTime time.Time
	var handoverDelay time.Duration
	for ticks := time.Tick(minHandoverDelay); ; {
		select {
		case <-ctx.Done():
			return nil
		case <-ticks:
		}
		problem := s.self.Check()
		if s.hasInvalidCertificate.Store(problem != nil); !s.replica.Status().IsLeader {
			continue
		}
		if time.Now().Before(nextPollTime) && (problem == nil || handoverDelay > 0) {
			continue
		}
		conditions := s.pollConditions(ctx)
		excludedIDs, clockErr := checkClock(conditions)
		if problem == nil {
			problem = clockErr
		}
		if problem == nil {
			nextPollTime, handoverDelay = time.Now().Add(clockPollInterval), 0
			continue
		}
		for _, condition := range conditions {
			if condition.hasInvalidCertificate {
				excludedIDs = append(excludedIDs, condition.id)
			}
		}
		slog.Error("handing over the leadership, if another member can accept connections", "error", problem)
		s.replica.HandOverLeadership(ctx, excludedIDs...)
		handoverDelay = min(max(2*handoverDelay, minHandoverDelay), maxHandoverDelay)
		nextPollTime = time.Now().Add(handoverDelay)
	}
}

// pollConditions returns one element for each other member.
func (s *service) pollConditions(ctx context.Context) []memberCondition {
	others := slices.DeleteFunc(slices.Clone(s.replica.GetMembership().GetMembers()), func(member *pb.Member) bool { return member.GetId() == s.replica.nodeID })
	conditions := make([]memberCondition, len(others))
	var polls sync.WaitGroup
	for index, member := range others {
		polls.Go(func() {
			start := time.Now()
			status, _ := s.pollMember(ctx, member) // A silent member's condition is unknown.
			conditions[index] = memberCondition{id: member.GetId(), hasInvalidCertificate: status.GetNode().GetState() == invalidCertificateState}
			if conditions[index].isResponsive = status != nil; status.GetTimeNs() != 0 {
				memberTime := time.Unix(0, status.GetTimeNs())
				conditions[index].clockOffset = new(min(memberTime.Sub(start), max(time.Until(memberTime), 0)))
			}
		})
	}
	polls.Wait()
	return conditions
}

func (s *service) listDisconnectedMembers(ctx context.Context) (memberIDs []uint64) {
	for _, condition := range s.pollConditions(ctx) {
		if !condition.isResponsive {
			memberIDs = append(memberIDs, condition.id)
		}
	}
	return memberIDs
}

// checkClock fails if a majority of the members agree on another time than this node's, and then lists the rest.
func checkClock(others []memberCondition) (disagreeingIDs []uint64, err error) {
	for _, reference := range others {
		if reference.clockOffset == nil || reference.clockOffset.Abs() <= maxClockOffset {
			continue
		}
		disagreeingIDs = nil
		for _, other := range others {
			if other.clockOffset == nil || (*other.clockOffset-*reference.clockOffset).Abs() > maxClockOffset/2 {
				disagreeingIDs = append(disagreeingIDs, other.id)
			}
		}
		if 2*(len(others)-len(disagreeingIDs)) > len(others)+1 {
			return disagreeingIDs, fmt.Errorf("this node's clock differs by %v from that of the majority", -reference.clockOffset.Round(time.Second))
		}
	}
	return nil, nil
}
