package storage

import (
	"context"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quillfern/snapws/internal/format"
	"github.com/quillfern/snapws/proto/pb"
)

func (s *service) getSettings() *pb.MemberSettings {
	return &pb.MemberSettings{MemberId: s.replica.nodeID, RetentionNs: int64(s.config.Retention), LeaseTtlNs: int64(s.config.LeaseTTL)}
}

// proposeTick reports whether more is due. The next tick makes up for a lost one.
func (s *service) proposeTick(ctx context.Context, others []*pb.MemberSettings) bool {
	own := s.getSettings()
	tick := &pb.Tick{RetentionNs: own.GetRetentionNs(), LeaseTtlNs: own.GetLeaseTtlNs(), MemberSettings: append(others, own)}
	result, _ := s.appendOwnCommand(ctx, &pb.Command{Operation: &pb.Command_Tick{Tick: tick}})
	return result.GetInProgress()
}

// runSettingsPoll keeps the log's record of each member's --retention and --lease-ttl current, while this node leads.
func (s *service) runSettingsPoll(ctx context.Context) error {
	for delay := time.Duration(0); ; {
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(delay):
		}
		if delay = leadershipCheckInterval; !s.replica.Status().IsLeader || !s.replica.isActive(format.OldestStateVersion) {
			continue
		}
		var polls sync.WaitGroup
		for _, member := range s.replica.GetMembership().GetMembers() {
			if member.GetId() != s.replica.nodeID {
				polls.Go(func() { s.recordMemberSettings(ctx, member) })
			}
		}
		polls.Wait()
		delay = tickInterval
	}
}

// recordMemberSettings ignores a member that does not answer: its last report stands.
func (s *service) recordMemberSettings(ctx context.Context, member *pb.Member) {
	status, _ := s.pollMember(ctx, member)
	settings := status.GetSettings()
	isRecorded := slices.ContainsFunc(s.replica.getGlobal().GetMemberSettings(), func(other *pb.MemberSettings) bool { return proto.Equal(other, settings) })
	if settings.GetMemberId() == member.GetId() && !isRecorded {
		s.proposeTick(ctx, []*pb.MemberSettings{settings})
	}
}
