package state

import (
	"slices"

	"github.com/quillfern/snapws/internal/format"
	"github.com/quillfern/snapws/proto/pb"
)

// applySettings sets the retention and the lease TTL to the largest values among the voters.
//
// The state remembers each member's last report, so a voter counts while it is down and under a new leader.
// While a voter has never reported, its values may be the current ones, so those do not fall if there is anything to lose.
func (t *transaction) applySettings(tick *pb.Tick) {
	if !t.isActive(format.StateVersion2) || len(tick.MemberSettings) == 0 {
		t.global.RetentionNs, t.global.LeaseTtlNs = clampDuration(tick.RetentionNs), clampDuration(tick.LeaseTtlNs)
		return
	}
	reports := slices.Concat(tick.MemberSettings, t.global.MemberSettings) // The first one of a member counts.
	t.global.MemberSettings = nil
	var retentionNs, leaseTTLNs int64
	for _, member := range t.membership.GetMembers() {
		settings := &pb.MemberSettings{}
		if index := slices.IndexFunc(reports, func(report *pb.MemberSettings) bool { return report.MemberId == member.Id }); index >= 0 {
			settings = reports[index]
			t.global.MemberSettings = append(t.global.MemberSettings, settings)
		} else if t.hasWorkspaces() {
			settings.RetentionNs, settings.LeaseTtlNs = t.global.RetentionNs, t.global.LeaseTtlNs
		}
		if member.Status != pb.MemberStatus_MEMBER_STATUS_JOINING {
			retentionNs, leaseTTLNs = max(retentionNs, settings.RetentionNs), max(leaseTTLNs, settings.LeaseTtlNs)
		}
	}
	t.global.RetentionNs, t.global.LeaseTtlNs = clampDuration(retentionNs), clampDuration(leaseTTLNs)
}

func (s *store) hasWorkspaces() bool {
	for range s.scan(makeKey(tableWorkspace), nil) {
		return true
	}
	return false
}
