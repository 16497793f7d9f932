package consensus

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"
)

func useSmallChecks(config *Config) {
	config.checkedRowCount = 4
	config.NormalizeValue = func(_, value []byte) []byte { return bytes.TrimSuffix(value, []byte(" ignored")) }
}

// runCheck proposes one state check, and waits until each member has its checksum or has diverged.
func (c *testCluster) runCheck() {
	c.t.Helper()
	var index uint64
	require.NoError(c.t, c.retryOnLeader(func(node *Node) error {
		index = node.Status().AppliedIndex
		return node.ProposeStateCheck(c.t.Context())
	}))
	for _, m := range c.members {
		checker := m.node.Load().checker
		c.waitUntil(m.member.GetName()+" has a checksum", func() bool {
			return checker.isDiverged.Load() || slices.ContainsFunc(checker.checksums.Keys(), func(checked uint64) bool { return checked > index })
		})
	}
}

func (c *testCluster) listDiverged() []*testMember {
	return slices.DeleteFunc(slices.Clone(c.members), func(m *testMember) bool { return !m.node.Load().Status().IsDiverged })
}

func (c *testCluster) overwriteRow(m *testMember, sequence uint64, suffix string) {
	require.NoError(c.t, m.node.Load().store.State().Set(encodeJournalKey(sequence), append(slices.Clip(c.acknowledged[sequence]), suffix...), pebble.NoSync))
}

func TestDivergedLeaderStopsAnsweringAndKeepsItsState(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 3, useSmallChecks)
	c.propose(20)
	c.checkState(c.members...)
	diverged := c.findLeader()
	c.pauseElections(diverged) // After an election, runCheck can propose a second check.
	c.overwriteRow(diverged, 15, " changed")
	c.runCheck()
	nextKey := &diverged.node.Load().checker.nextKey
	c.waitUntil("the check has stored nextKey", func() bool { return len(*nextKey.Load()) > 0 })
	require.Equal(t, encodeJournalKey(5), *nextKey.Load(), "one check reads checkedRowCount rows")
	c.setElectionsPaused(false)
	c.waitUntil("a member has diverged", func() bool { c.runCheck(); return len(c.listDiverged()) > 0 })
	c.propose(5)

	for range 2 {
		require.Equal(t, []*testMember{diverged}, c.listDiverged())
		node := diverged.node.Load()
		_, err := node.ReadIndex(t.Context())
		require.ErrorIs(t, err, ErrDiverged)
		require.ErrorIs(t, node.View(func(pebble.Reader) error { return nil }), ErrDiverged)
		value, closer, err := node.store.State().Get(encodeJournalKey(15))
		require.NoError(t, err)
		require.Contains(t, string(value), "changed")
		require.NoError(t, closer.Close())
		c.stop(diverged)
		c.start(diverged)
	}

	c.stop(diverged)
	require.NoError(t, os.Rename(filepath.Join(diverged.config.DataDirectory, "raft"), filepath.Join(t.TempDir(), "raft")))
	c.start(diverged)
	c.checkState(c.members...)
	require.Empty(t, c.listDiverged())
}

func TestNoMemberStopsWithoutADifferenceFromAMajority(t *testing.T) {
	for name, suffixes := range map[string][]string{"normalized": {" ignored", "", ""}, "all different": {"a", "b", "c"}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newTestCluster(t, 3, useSmallChecks)
			c.propose(3)
			c.checkState(c.members...)
			for index, suffix := range suffixes {
				c.overwriteRow(c.members[index], 2, suffix)
			}
			// A member computes a checksum only after its verdict on the previous one.
			c.runCheck()
			c.runCheck()
			require.Empty(t, c.listDiverged())
		})
	}
}

func TestChecksAmongConcurrentProposalsFindNoDifference(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 3, nil)
	leader, done := c.findLeader().node.Load(), make(chan struct{})
	go func() {
		defer close(done)
		for range 2000 {
			_, _ = leader.Propose(t.Context(), []byte("concurrent"))
		}
	}()
	for range 10 {
		c.runCheck()
	}
	<-done
	require.Empty(t, c.listDiverged())
}
