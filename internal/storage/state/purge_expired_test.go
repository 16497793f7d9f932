package state_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/format"
	"github.com/quillfern/snapws/internal/storage/state/statetest"
	"github.com/quillfern/snapws/proto/pb"
)

// createDeepFork creates "w" with four bases, so that its forks copy its layer. Its generation 2 has the secret, and 3 does not.
func createDeepFork(c *statetest.Cluster) {
	names := []string{"base0", "base1", "base2", "base3", "w"}
	c.Create(names[0])
	for index, name := range names[:4] {
		var texts []string
		for fileIndex := range 30 {
			texts = append(texts, fmt.Sprintf("%s-%d=1", name, fileIndex))
		}
		c.Fork(name, c.Commit(name, statetest.NewDelta(texts...)), names[index+1])
	}
	c.Commit("w", statetest.NewDelta("secret="+secret, "kept=1"))
	c.Commit("w", statetest.NewDelta("-secret"))
}

// advancePurgeRecordDurations fires the timers of tombstones, purges and copy links count times.
func advancePurgeRecordDurations(c *statetest.Cluster, count int) {
	for range count {
		c.Advance(8 * 24 * time.Hour)
	}
}

func requireEmptyTables(t *testing.T, c *statetest.Cluster, tables ...string) {
	t.Helper()
	for _, table := range tables {
		require.Zero(t, c.CountRecords()[table], table)
	}
}

func TestPurgeCoversTheForksOfExpiredForks(t *testing.T) {
	for _, forkVersion := range []format.StateVersion{format.StateVersion2, format.StateVersion3} {
		for _, durationCount := range []int{0, 6} {
			t.Run(fmt.Sprintf("forked at version %d, after %d record durations", forkVersion, durationCount), func(t *testing.T) {
				c := statetest.NewAtVersion1(t)
				c.Accept(statetest.NewCommand(&pb.RaiseFormatVersion{Version: forkVersion, DigestKey: statetest.DigestKey[:], PolledMemberIds: []uint64{1, 2, 3}}))
				createDeepFork(c)
				for index, prefix := range []string{"early", "late"} {
					c.Fork("w", uint64(2+index), prefix+"1")
					c.Fork(prefix+"1", 0, prefix+"2")
					c.Fork(prefix+"2", 0, prefix+"3")
				}
				c.RaiseFormatVersion()
				for _, name := range []string{"early1", "early2", "late2", "late1"} {
					expireWorkspace(c, name)
				}
				advancePurgeRecordDurations(c, durationCount)
				require.Equal(t, []string{"early3"}, finishPurge(t, c, "w", 3).Forks)
				finishPurge(t, c, "early3", 0)
				require.Empty(t, finishPurge(t, c, "w", 3).Forks)
				require.False(t, isSecretStored(t, c))

				expireWorkspace(c, "late3")
				expireWorkspace(c, "w")
				finishPurge(t, c, "w", 0)
				advancePurgeRecordDurations(c, 4)
				requireEmptyTables(t, c, "I", "J")
			})
		}
	}
}

func TestCopyLinksOfAChainAreCompressedAndRemoved(t *testing.T) {
	c := statetest.NewAtVersion(t, format.StateVersion3)
	createDeepFork(c)
	c.Fork("w", 2, "0")
	for index := range 10 {
		c.Fork(fmt.Sprint(index), 0, fmt.Sprint(index+1))
		expireWorkspace(c, fmt.Sprint(index))
	}
	advancePurgeRecordDurations(c, 3)
	require.Equal(t, 1, c.CountRecords()["I"])
	expireWorkspace(c, "10")
	advancePurgeRecordDurations(c, 1)
	requireEmptyTables(t, c, "I", "J")
}

func TestRepeatedPurgeListsALaterCopyOfAHolder(t *testing.T) {
	c := statetest.New(t)
	createDeepFork(c)
	c.Fork("w", 2, "child")
	require.Equal(t, []string{"child"}, finishPurge(t, c, "w", 3).Forks)
	c.Fork("child", 0, "grandchild")
	require.Equal(t, []string{"child", "grandchild"}, finishPurge(t, c, "w", 3).Forks)
	expireWorkspace(c, "child")
	require.Equal(t, []string{"grandchild"}, finishPurge(t, c, "w", 3).Forks)

	finishPurge(t, c, "grandchild", c.Commit("grandchild", statetest.NewDelta("-secret")))
	c.Fork("grandchild", 0, "descendant")
	require.False(t, isSecretStored(t, c))
	require.Equal(t, []string{"descendant", "grandchild"}, finishPurge(t, c, "w", 3).Forks) // A copy is listed while it exists.

	finishPurge(t, c, "descendant", 0)
	finishPurge(t, c, "grandchild", 0)
	require.Empty(t, finishPurge(t, c, "w", 3).Forks)
	require.False(t, isSecretStored(t, c))
}

func TestPurgeListsACopyThatHadItsOwnPurge(t *testing.T) {
	c := statetest.New(t)
	createDeepFork(c)
	c.Fork("w", 2, "child")
	finishPurge(t, c, "child", c.Commit("child", statetest.NewDelta("unrelated=1")))
	require.Equal(t, []string{"child"}, finishPurge(t, c, "w", 3).Forks)
	c.Fork("child", 0, "grandchild")
	require.Equal(t, []string{"child", "grandchild"}, finishPurge(t, c, "w", 3).Forks)
	require.True(t, isSecretStored(t, c))
}

func TestPurgeListsAForkOfVersion1ThatHadItsOwnPurge(t *testing.T) {
	c := statetest.NewAtVersion1(t)
	createWithSecret(c, "w")
	c.Fork("w", 2, "child")
	c.RaiseFormatVersion()
	declareOrigins(t, c)
	finishPurge(t, c, "child", c.Commit("child", statetest.NewDelta("unrelated=1")))
	require.Equal(t, []string{"child"}, finishPurge(t, c, "w", 3).Forks)
	require.Equal(t, []string{"child"}, finishPurge(t, c, "w", 0).Forks)
}

// createLateCopy leaves "copy", which was forked after the purge of "w", as the only holder. The executor has erased every purge.
func createLateCopy(t *testing.T, c *statetest.Cluster) {
	t.Helper()
	createDeepFork(c)
	purgeAsRelease(t, c, "w", 3, c.Fork("w", 2, "holder"))
	c.Fork("holder", 0, "middle")
	c.Fork("middle", 0, "copy")
	c.RaiseFormatVersion()
	expireWorkspace(c, "holder")
	expireWorkspace(c, "middle")
	require.Equal(t, []string{"copy"}, finishPurge(t, c, "w", 3).Forks)
	reportErasure(c)
	require.Empty(t, finishPurge(t, c, "w", 3).Executors)
}

func reportErasure(c *statetest.Cluster) {
	c.Accept(statetest.NewCommand(&pb.RenewSession{Erasure: &pb.ErasureProgress{Counter: &pb.PurgeCounter{PurgeIndex: c.GetIndex()}}}))
}

func TestPurgeWaitsForTheErasureOfALateCopy(t *testing.T) {
	for name, removeCopy := range map[string]func(*testing.T, *statetest.Cluster){
		"expired": func(_ *testing.T, c *statetest.Cluster) { expireWorkspace(c, "copy") },
		"purged":  func(t *testing.T, c *statetest.Cluster) { finishPurge(t, c, "copy", 0) },
	} {
		t.Run(name, func(t *testing.T) {
			c := statetest.New(t)
			createLateCopy(t, c)
			previousIndex := c.GetIndex()
			removeCopy(t, c)
			holders := finishPurge(t, c, "w", 3)
			require.Empty(t, holders.Forks)
			require.Len(t, holders.Executors, 1)
			require.Greater(t, holders.StorageIndex, previousIndex)
			reportErasure(c)
			require.Empty(t, finishPurge(t, c, "w", 3).Executors)
			require.False(t, isSecretStored(t, c))
		})
	}
}

func newClusterAtVersion2(t *testing.T) *statetest.Cluster {
	c := statetest.NewAtVersion1(t)
	c.Accept(statetest.NewCommand(&pb.RaiseFormatVersion{Version: format.StateVersion2, DigestKey: statetest.DigestKey[:], PolledMemberIds: []uint64{1, 2, 3}}))
	return c
}

// requireErasureAfterExpiry checks that the purge of "w" waits for an erasure of the executor's cache that follows the expiry of its last holder.
func requireErasureAfterExpiry(t *testing.T, c *statetest.Cluster, lastHolder string) {
	t.Helper()
	reportErasure(c)
	previousIndex := c.GetIndex()
	expireWorkspace(c, lastHolder)
	holders := finishPurge(t, c, "w", 3)
	require.Empty(t, holders.Forks)
	require.Len(t, holders.Executors, 1)
	response, err := c.GetView().ListPurges(0)
	require.NoError(t, err)
	require.True(t, slices.ContainsFunc(response.Purges, func(record *pb.PurgeRecord) bool {
		return record.FinishIndex > previousIndex && record.BeforeGeneration > 1
	}), "no purge after log index %d erases a cache", previousIndex)
	reportErasure(c)
	require.Empty(t, finishPurge(t, c, "w", 3).Executors)
	require.False(t, isSecretStored(t, c))
}

func TestPurgeOfVersion2WaitsForTheErasureOfALateCopy(t *testing.T) {
	t.Run("repeated before the expiry", func(t *testing.T) {
		c := newClusterAtVersion2(t)
		createLateCopy(t, c)
		requireErasureAfterExpiry(t, c, "copy")
	})
	for _, isUpgraded := range []bool{false, true} {
		t.Run(fmt.Sprintf("repeated only after the expiry, isUpgraded=%t", isUpgraded), func(t *testing.T) {
			c := newClusterAtVersion2(t)
			createDeepFork(c)
			purgeAsRelease(t, c, "w", 3, c.Fork("w", 2, "holder"))
			c.Fork("holder", 0, "copy")
			if isUpgraded {
				c.RaiseFormatVersion()
			}
			purgeAsRelease(t, c, "holder", 0)
			c.RaiseFormatVersion()
			requireErasureAfterExpiry(t, c, "copy")
		})
	}
}

func TestPurgeWaitsForTheErasureOfACopyThatWasAlreadyHidden(t *testing.T) {
	c := statetest.NewAtVersion1(t) // A fork of a generation of version 1 copies its source, and has no bases.
	createWithSecret(c, "w")
	c.RaiseFormatVersion()
	c.Fork("w", 2, "copy")
	for _, name := range []string{"first", "second"} {
		c.Fork("copy", 0, name)
	}
	expireWorkspace(c, "copy")
	require.Equal(t, []string{"first", "second"}, finishPurge(t, c, "w", 3).Forks)
	c.Fork("first", 0, "late")
	for _, name := range []string{"first", "second"} {
		expireWorkspace(c, name)
	}
	require.Equal(t, []string{"late"}, finishPurge(t, c, "w", 3).Forks)
	requireErasureAfterExpiry(t, c, "late")
}

func TestPurgeOfAnExpiredForkKeepsTheHoldersOfItsBase(t *testing.T) {
	c := statetest.New(t)
	c.Create("source", "secret="+secret)
	c.Fork("source", 0, "sibling")
	c.Commit("sibling", statetest.NewDelta("-secret"))
	c.Fork("source", 0, "first")
	c.Fork("first", c.Commit("first", statetest.NewDelta("other=1")), "second")
	for _, name := range []string{"source", "second", "first"} {
		expireWorkspace(c, name)
	}
	for _, name := range []string{"first", "second", "first"} {
		require.Equal(t, []string{"sibling"}, finishPurge(t, c, name, 0).Forks, name)
	}
}

func TestPurgeFindsItsWorkspaceAfterAnUndeletionOfThatName(t *testing.T) {
	for name, removeWorkspace := range map[string]func(*testing.T, *statetest.Cluster){
		"expired": func(_ *testing.T, c *statetest.Cluster) { expireWorkspace(c, "w") },
		"purged":  func(t *testing.T, c *statetest.Cluster) { finishPurge(t, c, "w", 0) },
	} {
		t.Run(name, func(t *testing.T) {
			c := statetest.New(t)
			c.Create("w", "older=1")
			deleteWorkspace(c, "w")
			c.Advance(time.Second)
			expectedID := createWithSecret(c, "w")
			removeWorkspace(t, c)
			for index := range 2 {
				c.Create("w")
				deleteWorkspace(c, "w")
				c.Accept(statetest.NewCommand(&pb.UndeleteWorkspace{Workspace: "w", NewName: fmt.Sprint("recovered", index)}))
				for range 2 {
					plan, result := applyPurge(t, c, "w", 0)
					requireCode(t, "", result)
					require.Equal(t, expectedID, plan.WorkspaceId)
				}
			}
			finishPurge(t, c, "w", 0)
			advancePurgeRecordDurations(c, 3)
			requireEmptyTables(t, c, "X", "Y", "Z", "D")
		})
	}
}

func TestPurgeTakesNoOlderTombstoneForAWorkspaceThatSharedAPack(t *testing.T) {
	c := statetest.New(t)
	olderID := c.Create("w")
	expireWorkspace(c, "w")
	delta := c.MoveToPack(statetest.NewDelta("secret=" + secret))
	for _, name := range []string{"w", "holder"} {
		c.Create(name)
		c.Commit(name, delta)
	}
	expireWorkspace(c, "w")
	plan, result := applyPurge(t, c, "w", 0)
	requireCode(t, "", result)
	require.NotEqual(t, olderID, plan.WorkspaceId)
	require.False(t, finishPurge(t, c, "w", 0).IsUnknownName)
}
