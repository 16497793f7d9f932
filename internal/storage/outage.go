package storage

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/quillfern/snapws/internal/format/redundancy"
	"github.com/quillfern/snapws/proto/pb"
)

// demotionTimeout is how long a voter is unresponsive before the leader demotes it. It exceeds a restart or a reboot.
const demotionTimeout = time.Minute

// describeOutage returns "" unless a restarted node cannot start without other voters (I8).
func (s *service) describeOutage() string {
	configuration, _ := s.replica.GetNewestConfiguration()
	return describeAwaitedMembers(configuration.GetMembership(), s.replica.ListAwaitedMembers())
}

func describeAwaitedMembers(membership *pb.Membership, awaitedIDs []uint64) string {
	var names []string
	for _, member := range membership.GetMembers() {
		if slices.Contains(awaitedIDs, member.GetId()) {
			names = append(names, member.GetName())
		}
	}
	if len(names) == 0 {
		return ""
	}
	lastResort := fmt.Sprintf("run 'snapws cluster declare-lost %s'", strings.Join(names, " "))
	if staleCount := redundancy.CountToleratedFailures(membership) - len(names); staleCount >= 0 {
		lastResort = fmt.Sprintf("restart every other node with --max-stale-disks %d if at most that many have an older disk, or %s", staleCount, lastResort)
	}
	return fmt.Sprintf("after a majority has stopped, every voter must answer, and there is no response from %s. "+
		"Start that node, with an empty disk if need be, or repair its network. If that is impossible, %s", strings.Join(names, " and "), lastResort)
}
