package state_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/internal/storage/gc"
	"github.com/quillfern/snapws/internal/storage/state/statetest"
	"github.com/quillfern/snapws/proto/pb"
	"github.com/quillfern/snapws/test/expectedfailure"
)

func TestPurgeOmitsAForkOfVersion1ThatRenamedTheFile(t *testing.T) {
	c := statetest.NewAtVersion1(t)
	c.Configure(time.Hour, 24*time.Hour)
	c.Create("w")
	c.Fork("w", c.Commit("w", statetest.NewDelta("secret="+secret)), "holder")
	c.Commit("holder", statetest.NewDelta("renamed="+secret, "-secret"))
	c.Advance(2 * time.Hour)
	_, err := gc.New(1, c, c, c).Collect(t.Context(), "")
	require.NoError(t, err)
	c.RaiseFormatVersion()
	expectedfailure.Run(t, "purge-omitted-holders", `^the purge omits the fork`, func() error {
		if !slices.Contains(finishPurge(t, c, "w", c.Commit("w", statetest.NewDelta("-secret"))).Forks, "holder") {
			return errors.New("the purge omits the fork that has the content")
		}
		return nil
	})
}

func TestWorkspaceCannotBePurgedAfterItsTombstoneHasEnded(t *testing.T) {
	c := statetest.New(t)
	createWithSecret(c, "w")
	expireWorkspace(c, "w")
	c.Advance(8 * 24 * time.Hour)
	expectedfailure.Run(t, "expired-workspace-cannot-be-purged", `^workspace "w" does not exist`, func() error {
		_, err := c.GetView().PlanPurge(&pb.PurgeRequest{Workspace: "w", Delete: true})
		return err
	})
}

func TestPurgeOmitsTheForkOfAForkThatExpiredAtVersion2(t *testing.T) {
	c := newClusterAtVersion2(t)
	createDeepFork(c)
	c.Fork("w", 2, "child")
	c.Fork("child", 0, "grandchild")
	expireWorkspace(c, "child")
	c.RaiseFormatVersion()
	expectedfailure.Run(t, "purge-omits-the-fork-of-an-expired-fork", `^the purge omits the fork`, func() error {
		if !slices.Contains(finishPurge(t, c, "w", 3).Forks, "grandchild") {
			return errors.New("the purge omits the fork that has the content")
		}
		return nil
	})
}

func TestLateCopyIsNotErasedAfterAPurgeAtVersion2(t *testing.T) {
	c := newClusterAtVersion2(t)
	createDeepFork(c)
	c.Fork("w", 2, "holder")
	finishPurge(t, c, "w", 0)
	c.Fork("holder", 0, "copy")
	c.RaiseFormatVersion()
	finishPurge(t, c, "holder", 0)
	require.Equal(t, []string{"copy"}, finishPurge(t, c, "w", 0).Forks)
	reportErasure(c)
	expireWorkspace(c, "copy")
	expectedfailure.Run(t, "late-copy-is-not-erased", `^the purge omits the executor`, func() error {
		if len(finishPurge(t, c, "w", 0).Executors) == 0 {
			return errors.New("the purge omits the executor that may have cached the expired copy")
		}
		return nil
	})
}

func TestPurgeOmitsAForkOfVersion1WhosePurgeListedItsSource(t *testing.T) {
	c := statetest.NewAtVersion1(t)
	c.Configure(time.Hour, 24*time.Hour)
	createWithSecret(c, "w")
	c.Fork("w", 2, "holder")
	c.Commit("holder", statetest.NewDelta("new=1"))
	c.Advance(2 * time.Hour)
	_, err := gc.New(1, c, c, c).Collect(t.Context(), "")
	require.NoError(t, err)
	c.RaiseFormatVersion()
	require.Equal(t, []string{"w"}, finishPurge(t, c, "holder", c.Commit("holder", statetest.NewDelta("file0=overwritten"))).Forks)
	expectedfailure.Run(t, "purged-copy-is-not-listed", `^the purge omits the fork`, func() error {
		if !slices.Contains(finishPurge(t, c, "w", 0).Forks, "holder") {
			return errors.New("the purge omits the fork that has the content")
		}
		return nil
	})
}

func TestPurgeOmitsAnEarlierCommitToForkThatSharesNoPack(t *testing.T) {
	c := statetest.New(t)
	c.Create("w", "secret="+secret)
	importSecret(c, "holder", id.New[id.Workspace]())
	expectedfailure.Run(t, "purge-omits-a-commit-to-fork", `^the purge omits the fork`, func() error {
		if !slices.Contains(finishPurge(t, c, "w", 0).Forks, "holder") {
			return errors.New("the purge omits the fork that has the content")
		}
		return nil
	})
}
