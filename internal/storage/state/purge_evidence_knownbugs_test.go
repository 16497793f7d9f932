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

func expectOmittedHolder(t *testing.T, c *statetest.Cluster, bug string, before uint64) {
	t.Helper()
	forks := finishPurge(t, c, "w", before).Forks
	require.True(t, isSecretStored(t, c))
	expectedfailure.Run(t, bug, `^the purge omits the fork`, func() error {
		if !slices.Contains(forks, "holder") {
			return errors.New("the purge omits the fork that has the content")
		}
		return nil
	})
}

func TestPurgeOmitsACommitToForkOfAnErasedFork(t *testing.T) {
	c := statetest.New(t)
	c.Create("w", "secret="+secret)
	childID := id.New[id.Workspace]()
	c.Accept(statetest.NewCommand(&pb.ForkWorkspace{Source: "w", Name: "child", WorkspaceId: childID.Bytes()}))
	importSecret(c, "holder", id.NewWithOrigin(childID, 1))
	require.Contains(t, finishPurge(t, c, "child", 0).Forks, "holder")
	reportErasure(c)
	c.Advance(8 * 24 * time.Hour)
	expectOmittedHolder(t, c, "purge-omits-a-commit-to-fork", 0)
}

func TestSecondPurgeOmitsTheHolderOfAPrunedPurgeOfVersion2(t *testing.T) {
	c := statetest.NewAtVersion1(t)
	c.Configure(time.Hour, 24*time.Hour)
	c.Create("w")
	c.Fork("w", c.Commit("w", statetest.NewDelta("secret="+secret)), "holder")
	c.Commit("holder", statetest.NewDelta("other=1"))
	c.Advance(2 * time.Hour)
	_, err := gc.New(1, c, c, c).Collect(t.Context(), "")
	require.NoError(t, err)
	head := c.Commit("w", statetest.NewDelta("notes=1", "-secret"))
	c.Accept(statetest.NewCommand(&pb.RaiseFormatVersion{Version: 2, DigestKey: statetest.DigestKey[:], PolledMemberIds: []uint64{1, 2, 3}}))
	require.Equal(t, []string{"holder"}, finishPurge(t, c, "w", head).Forks)
	reportErasure(c)
	c.Advance(8 * 24 * time.Hour)
	c.Advance(time.Minute)
	c.RaiseFormatVersion()
	expectOmittedHolder(t, c, "purge-omitted-holders", c.Commit("w", statetest.NewDelta("notes=2")))
}
