package state_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/internal/storage/state/statetest"
)

// expireCheckpointedFork deletes the secret in "fork", creates checkpoint "c", and lets "fork" expire. It returns the checkpoint's ID.
func expireCheckpointedFork(s *script) string {
	s.Configure(time.Hour, 24*time.Hour)
	s.Commit("fork", statetest.NewDelta("-secret"))
	s.runLines(`
		mount m fork => 2
		checkpoint m c +ttl:24h
		close m`)
	deleteWorkspace(s.Cluster, "fork")
	s.Advance(2 * time.Hour)
	return id.Workspace(s.getID("c")).String()
}

func TestPurgeListsTheCheckpointOfAnExpiredFork(t *testing.T) {
	for _, before := range []uint64{0, 2} {
		for _, isCopy := range []bool{false, true} {
			t.Run(fmt.Sprintf("before=%d,isCopy=%t", before, isCopy), func(t *testing.T) {
				s := newScript(t)
				sourceID := s.Create("w", "secret="+secret)
				s.Commit("w", statetest.NewDelta("-secret"))
				if isCopy {
					commitSecretToFork(s.Cluster, "fork", sourceID, 1)
					finishPurge(t, s.Cluster, "w", before)
				} else {
					s.Fork("w", 1, "fork")
				}
				checkpointID := expireCheckpointedFork(s)
				require.Equal(t, []string{checkpointID}, finishPurge(t, s.Cluster, "w", before).Checkpoints)
				s.runLines("drop c")
				s.Advance(time.Second)
				holders := finishPurge(t, s.Cluster, "w", before)
				require.Empty(t, holders.Checkpoints)
				require.Empty(t, holders.Forks)
				require.False(t, isSecretStored(t, s.Cluster))
			})
		}
	}
}

func TestPurgeListsTheCheckpointOfACopyThatExpiredBeforeIt(t *testing.T) {
	s := newScript(t)
	commitSecretToFork(s.Cluster, "fork", s.Create("w", "secret="+secret), 1)
	checkpointID := expireCheckpointedFork(s)
	require.Equal(t, []string{checkpointID}, finishPurge(t, s.Cluster, "w", 0).Checkpoints)
	s.runLines("drop c")
	s.Advance(time.Second)
	require.Empty(t, finishPurge(t, s.Cluster, "w", 0).Forks)
	require.False(t, isSecretStored(t, s.Cluster))
}
