package storage

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/quillfern/snapws/internal/format/redundancy"
	"github.com/quillfern/snapws/proto/pb"
)

// demotionTimeout is how long a voter is unresponsive before the leader demotes it. It exceeds a restart or a reboot.
const demotionTimeout = time.Minute

// reportUnreachableMembers lets a new leader go on with the time towards a demotion. Followers exchange no messages of the log, but probe each other's packs.
func (s *service) reportUnreachableMembers(ctx context.Context) error {
	for ticks := time.Tick(time.Second); ; {
		select {
		case <-ctx.Done():
			return nil
		case <-ticks:
		}
		for memberID, duration := range s.packs.ListUnreachableMembers() {
			s.replica.ReportUnresponsive(ctx, memberID, duration)
		}
	}
}

// describeOutage returns "" unless a restarted node cannot start without other voters (I8).
func (s *service) describeOutage() string {
	configuration, _ := s.replica.GetNewestConfiguration()
	return describeAwaitedMembers(configuration, s.replica.ListAwaitedMembers(), s.replica.IsOverridePending())
}

// describeAwaitedMembers advises only what ends the outage. An override also waits for a demoted voter, and no quorum without one counts it.
func describeAwaitedMembers(configuration *pb.Configuration, awaitedIDs []uint64, isOverridePending bool) string {
	membership, voterCount := configuration.GetMembership(), 0
	var names, demotedNames []string
	for _, member := range membership.GetMembers() {
		if slices.Contains(awaitedIDs, member.GetId()) {
			names = append(names, member.GetName())
		} else if member.GetId() == configuration.GetDemotedId() && !isOverridePending {
			demotedNames = []string{member.GetName()}
		}
		if member.GetStatus() != pb.MemberStatus_MEMBER_STATUS_JOINING {
			voterCount++
		}
	}
	if len(names) == 0 {
		return ""
	}
	lastResort := fmt.Sprintf("run 'snapws cluster declare-lost %s'", strings.Join(slices.Concat(names, demotedNames), " "))
	if len(demotedNames) > 0 {
		lastResort += fmt.Sprintf(", without the demoted %s if that runs", demotedNames[0])
	}
	hasQuorum := 2*(voterCount-len(names)-len(demotedNames)) > voterCount
	if staleCount := redundancy.CountToleratedFailures(membership) - len(names); staleCount >= 0 && hasQuorum && !isOverridePending {
		lastResort = fmt.Sprintf("restart every other node with --max-stale-disks %d if at most that many have an older disk, or %s", staleCount, lastResort)
	}
	return fmt.Sprintf("after a majority has stopped, every voter must answer, and there is no response from %s. "+
		"Start that node, with an empty disk if need be, or repair its network. If that is impossible, %s", strings.Join(names, " and "), lastResort)
}
