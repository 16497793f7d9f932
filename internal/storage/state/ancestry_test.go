package state_test

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/format"
	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/internal/storage/gc"
	"github.com/quillfern/snapws/internal/storage/state"
	"github.com/quillfern/snapws/internal/storage/state/statetest"
	"github.com/quillfern/snapws/proto/pb"
)

// collectFirstGenerations removes the only record of the source of a fork of version 1.
func collectFirstGenerations(t *testing.T, c *statetest.Cluster) {
	c.Configure(time.Hour, 24*time.Hour)
	c.Advance(2 * time.Hour)
	_, err := gc.New(1, c, c, c).Collect(t.Context(), "")
	require.NoError(t, err)
}

func TestPurgeListsAHolderWhoseOriginNoRecordProves(t *testing.T) {
	// Each function leaves the secret of "w" in "holder", and returns the argument of the purge.
	for name, createHolder := range map[string]func(*testing.T) (c *statetest.Cluster, before uint64){
		"fork of version 1 that renamed the file": func(t *testing.T) (*statetest.Cluster, uint64) {
			c := statetest.NewAtVersion1(t)
			c.Create("w")
			c.Fork("w", c.Commit("w", statetest.NewDelta("secret="+secret)), "holder")
			c.Commit("holder", statetest.NewDelta("renamed="+secret, "-secret"))
			collectFirstGenerations(t, c)
			return c, c.Commit("w", statetest.NewDelta("-secret"))
		},
		"fork of a fork that expired at version 2": func(t *testing.T) (*statetest.Cluster, uint64) {
			c := newClusterAtVersion2(t)
			createDeepFork(c)
			c.Fork("w", 2, "child")
			c.Fork("child", 0, "holder")
			expireWorkspace(c, "child")
			return c, 3
		},
		"fork of version 1 whose purge listed its source": func(t *testing.T) (*statetest.Cluster, uint64) {
			c := statetest.NewAtVersion1(t)
			createWithSecret(c, "w")
			c.Fork("w", 2, "holder")
			c.Commit("holder", statetest.NewDelta("new=1"))
			collectFirstGenerations(t, c)
			c.RaiseFormatVersion()
			require.Contains(t, finishPurge(t, c, "holder", c.Commit("holder", statetest.NewDelta("file0=overwritten"))).UnknownOrigins, "w")
			return c, 0
		},
		"holder of a pruned purge of version 2": func(t *testing.T) (*statetest.Cluster, uint64) {
			c := statetest.NewAtVersion1(t)
			c.Create("w")
			holderID := c.Fork("w", c.Commit("w", statetest.NewDelta("secret="+secret)), "holder")
			c.Commit("holder", statetest.NewDelta("other=1"))
			collectFirstGenerations(t, c)
			head := c.Commit("w", statetest.NewDelta("notes=1", "-secret"))
			c.Accept(statetest.NewCommand(&pb.RaiseFormatVersion{Version: 2, DigestKey: statetest.DigestKey[:], PolledMemberIds: []uint64{1, 2, 3}}))
			purgeAsRelease(t, c, "w", head, holderID)
			c.Advance(8 * 24 * time.Hour)
			c.Advance(time.Minute)
			return c, c.Commit("w", statetest.NewDelta("notes=2"))
		},
		"earlier commit to a fork that shares no pack": func(t *testing.T) (*statetest.Cluster, uint64) {
			c := statetest.New(t)
			c.Create("w", "secret="+secret)
			importSecret(c, "holder", id.New[id.Workspace]())
			return c, 0
		},
		"commit to a fork from a mount of a pruned fork": func(t *testing.T) (*statetest.Cluster, uint64) {
			c := statetest.New(t)
			c.Create("w", "secret="+secret)
			childID := c.Fork("w", 0, "child")
			expireWorkspace(c, "child")
			advancePurgeRecordDurations(c, 2)
			commitSecretToFork(c, "holder", childID, 1)
			return c, 0
		},
	} {
		t.Run(name, func(t *testing.T) {
			c, before := createHolder(t)
			c.RaiseFormatVersion()
			c.Fork("holder", 0, "later")
			require.Subset(t, finishPurge(t, c, "w", before).UnknownOrigins, []string{"holder", "later"})

			c.Create("new", "a=1")
			require.Empty(t, finishPurge(t, c, "new", 0).UnknownOrigins)

			declareOrigins(t, c, &pb.NamedOrigin{Workspace: "holder", Source: "w"})
			holders := finishPurge(t, c, "w", before)
			require.Empty(t, holders.UnknownOrigins)
			require.Equal(t, []string{"holder", "later"}, holders.Forks)
			for _, fork := range holders.Forks {
				finishPurge(t, c, fork, 0)
			}
			require.Empty(t, finishPurge(t, c, "w", before).Forks)
			require.False(t, isSecretStored(t, c))
		})
	}
}

func TestPurgeListsACommitToForkOfAnErasedFork(t *testing.T) {
	c := statetest.New(t)
	c.Create("w", "secret="+secret)
	commitSecretToFork(c, "holder", c.Fork("w", 0, "child"), 1)
	require.Contains(t, finishPurge(t, c, "child", 0).Forks, "holder")
	advancePurgeRecordDurations(c, 3)
	require.Equal(t, []string{"holder"}, finishPurge(t, c, "w", 0).Forks)
}

func TestWorkspaceIsPurgedAfterItsTombstoneHasEnded(t *testing.T) {
	for _, hasCopy := range []bool{false, true} {
		t.Run(fmt.Sprint("hasCopy=", hasCopy), func(t *testing.T) {
			c := statetest.New(t)
			workspaceID, otherID := createWithSecret(c, "w"), c.Create("other")
			var expectedForks []string
			if hasCopy {
				commitSecretToFork(c, "holder", workspaceID, 1)
				expectedForks = []string{"holder"}
			}
			expireWorkspace(c, "w")
			advancePurgeRecordDurations(c, 3)
			holders := finishPurge(t, c, "w", 0)
			require.Equal(t, expectedForks, holders.Forks)
			require.Equal(t, !hasCopy, holders.IsUnknownName)
			require.Len(t, holders.Executors, 1)

			response, err := c.GetView().ListCachePurges(&pb.ListCachePurgesRequest{Counter: getPurgeCounter(t, c), CacheIds: [][]byte{workspaceID, otherID}})
			require.NoError(t, err)
			cacheIDs := response.Purges[slices.IndexFunc(response.Purges, func(purge *pb.CachePurge) bool { return len(purge.CacheIds) > 0 })].CacheIds
			require.Contains(t, cacheIDs, workspaceID)
			require.Equal(t, !hasCopy, slices.ContainsFunc(cacheIDs, func(cacheID []byte) bool { return bytes.Equal(cacheID, otherID) }))
		})
	}
}

func getPurgeCounter(t *testing.T, c *statetest.Cluster) *pb.PurgeCounter {
	global, err := c.GetView().GetGlobal()
	require.NoError(t, err)
	return state.NewPurgeCounter(global)
}

func TestLateCopyIsErasedAfterAPurgeAtVersion2(t *testing.T) {
	c := newClusterAtVersion2(t)
	createDeepFork(c)
	purgeAsRelease(t, c, "w", 0, c.Fork("w", 2, "holder"))
	c.Fork("holder", 0, "copy")
	c.RaiseFormatVersion()
	finishPurge(t, c, "holder", 0)
	require.Equal(t, []string{"copy"}, finishPurge(t, c, "w", 0).Forks)
	reportErasure(c)
	expireWorkspace(c, "copy")
	require.Len(t, finishPurge(t, c, "w", 0).Executors, 1)
}

func TestProgressOfAnEarlierExecutorProvesNothing(t *testing.T) {
	c := statetest.New(t)
	createWithSecret(c, "w")
	finishPurge(t, c, "w", 3)
	c.Accept(statetest.NewCommand(&pb.RenewSession{Erasure: &pb.ErasureProgress{Index: c.GetIndex()}}))
	require.Len(t, finishPurge(t, c, "w", 3).Executors, 1)
}

func TestPurgeWaitsForTheMigrationOfManyWorkspaces(t *testing.T) {
	const forkCount = 600
	c := statetest.NewAtVersion(t, format.StateVersion3)
	c.Create("w")
	c.Commit("w", statetest.NewDelta("secret="+secret))
	for index := range forkCount {
		c.Fork("w", 0, fmt.Sprint(index))
	}
	request := &pb.PurgeRequest{Workspace: "w", Delete: true}
	_, err := c.GetView().PlanPurge(request)
	require.True(t, apierror.HasCode(err, apierror.Unavailable), err)
	c.RaiseFormatVersion()
	_, err = c.GetView().PlanPurge(request)
	require.True(t, apierror.HasCode(err, apierror.Busy), err)

	c.Fork("0", 0, "meanwhile")
	c.Advance(0)
	holders := finishPurge(t, c, "w", 0)
	require.Len(t, holders.Forks, forkCount+1)
	require.Empty(t, holders.UnknownOrigins)
}

func TestAncestryOfALongChainIsExactAndEndsWithItsLastFork(t *testing.T) {
	const length = 200
	c := statetest.New(t)
	c.Create("0", "secret="+secret)
	c.Fork("0", 0, "side")
	for index := range length {
		c.Fork(fmt.Sprint(index), c.Commit(fmt.Sprint(index), statetest.NewDelta(fmt.Sprint(index, "=1"))), fmt.Sprint(index+1))
		expireWorkspace(c, fmt.Sprint(index))
	}
	advancePurgeRecordDurations(c, 2)
	holders := finishPurge(t, c, "side", 0)
	require.Empty(t, append(holders.Forks, holders.UnknownOrigins...))
	require.Equal(t, []string{fmt.Sprint(length)}, finishPurge(t, c, "100", 0).Forks)

	finishPurge(t, c, fmt.Sprint(length), 0)
	finishErasures(t, c) // Each Tick removes one of its hidden bases.
	advancePurgeRecordDurations(c, 3)
	require.Subset(t, []string{"G", "w", "E", "U", "S", "A", "R", "Q"}, slices.Collect(maps.Keys(c.CountRecords())), c.CountRecords())
}

func TestInvalidOriginsAreRefused(t *testing.T) {
	c := statetest.New(t)
	c.Create("w", "a=1")
	c.Fork("w", 0, "fork")
	for range 2 {
		c.Create("twice")
		deleteWorkspace(c, "twice")
	}
	for expected, origin := range map[string]*pb.NamedOrigin{
		`no workspace has the name or ID "missing"`: {Workspace: "missing"},
		`no workspace has the name or ID "source"`:  {Workspace: "w", Source: "source"},
		`cannot be a fork of "fork"`:                {Workspace: "w", Source: "fork"},
		`cannot be a fork of "w"`:                   {Workspace: "w", Source: "w"},
		`2 deleted workspaces have the name`:        {Workspace: "w", Source: "twice"},
	} {
		_, _, err := c.GetView().PlanOrigins(&pb.DeclareOriginsRequest{Origins: []*pb.NamedOrigin{origin}})
		require.ErrorContains(t, err, expected)
	}
	for _, origin := range []*pb.OriginDeclaration{{WorkspaceId: []byte{1}}, {WorkspaceId: statetest.NewID(), Parents: []*pb.Parent{{}}}} {
		requireCode(t, apierror.InvalidArgument, c.Apply(statetest.NewCommand(&pb.DeclareOrigins{Origins: []*pb.OriginDeclaration{origin}})))
	}
	_, err := c.GetView().PlanLostHistoryPurge()
	require.ErrorContains(t, err, "nothing to discard")
}
