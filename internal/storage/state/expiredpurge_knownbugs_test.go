package state_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/storage/state/statetest"
	"github.com/quillfern/snapws/proto/pb"
	"github.com/quillfern/snapws/test/expectedfailure"
)

func TestPurgeOmitsTheForkOfAnExpiredFork(t *testing.T) {
	c := statetest.New(t)
	c.Create("0")
	for index := range 4 {
		var files []string
		for fileIndex := range 30 {
			files = append(files, fmt.Sprintf("file%d-%d=1", index, fileIndex))
		}
		c.Commit(fmt.Sprint(index), statetest.NewDelta(files...))
		c.Fork(fmt.Sprint(index), 0, fmt.Sprint(index+1))
	}
	c.Commit("4", statetest.NewDelta("secret="+secret))
	c.Fork("4", 0, "child")
	c.Fork("child", 0, "grandchild")
	expireWorkspace(c, "child")
	forks := finishPurge(t, c, "4", c.Commit("4", statetest.NewDelta("-secret"))).Forks
	require.True(t, isSecretStored(t, c))
	expectedfailure.Run(t, "purge-omits-the-fork-of-an-expired-fork", `^the purge omits the fork`, func() error {
		if !slices.Contains(forks, "grandchild") {
			return errors.New("the purge omits the fork that has the content")
		}
		return nil
	})
}

func TestUndeleteHidesAnEarlierTombstoneFromAPurge(t *testing.T) {
	c := statetest.New(t)
	planPurge := func() error {
		_, err := c.GetView().PlanPurge(&pb.PurgeRequest{Workspace: "w", Delete: true})
		return err
	}
	createWithSecret(c, "w")
	expireWorkspace(c, "w")
	require.NoError(t, planPurge())
	c.Create("w")
	c.Accept(statetest.NewCommand(&pb.DeleteWorkspace{Workspace: "w"}))
	c.Accept(statetest.NewCommand(&pb.UndeleteWorkspace{Workspace: "w", NewName: "recovered"}))
	expectedfailure.Run(t, "purge-of-an-expired-workspace-answers-wrongly", `^workspace "w" does not exist`, planPurge)
}
