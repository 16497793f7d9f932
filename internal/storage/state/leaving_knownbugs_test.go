package state_test

import (
	"errors"
	"testing"

	"github.com/quillfern/snapws/internal/storage/state/statetest"
	"github.com/quillfern/snapws/proto/pb"
	"github.com/quillfern/snapws/test/expectedfailure"
)

func TestPackIsRefusedWhileTheOnlyMemberIsLeaving(t *testing.T) {
	c := statetest.New(t)
	c.Membership.Members = c.Membership.Members[:1]
	c.Create("w")
	c.Commit("w", c.MoveToPack(statetest.NewDelta("a=1")))
	c.Membership.Members[0].Status = pb.MemberStatus_MEMBER_STATUS_LEAVING
	result := c.Apply(c.Open("w", 0).NewCommit(c.MoveToPack(statetest.NewDelta("a=2"))))
	expectedfailure.Run(t, "leaving-survivor-accepts-no-pack", `needs 1 on distinct nodes that are not leaving`, func() error {
		if result.GetError() != nil {
			return errors.New(result.GetError().GetMessage())
		}
		return nil
	})
}
