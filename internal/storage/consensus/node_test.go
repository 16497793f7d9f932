package consensus

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/proto/pb"
)

// useSmallCheckpoints truncates the log every few entries and splits a snapshot into many tables.
func useSmallCheckpoints(config *Config) {
	config.CheckpointBytes, config.tableBytes = 8*minEntryBytes, 2048
}

func getCompactedIndex(t *testing.T, m *testMember) uint64 {
	state, err := m.node.Load().store.ReadLogState()
	require.NoError(t, err)
	return state.GetCompacted().GetIndex()
}

func TestRestartKeepsAcknowledgedCommands(t *testing.T) {
	for _, memberCount := range []int{1, 3, 5} {
		t.Run(fmt.Sprint(memberCount), func(t *testing.T) {
			t.Parallel()
			c := newTestCluster(t, memberCount, nil)
			c.propose(20)
			c.checkState(c.members...)
			c.kill(c.members...)
			c.start(c.members...)
			c.checkState(c.members...)
			for _, m := range c.members {
				c.propose(5)
				c.stop(m)
				c.start(m)
				c.waitUntilRecovered(m)
			}
			c.checkState(c.members...)
			for index, member := range c.members[0].node.Load().Status().Membership.GetMembers() {
				require.Equal(t, c.members[index].node.Load().Status().BootID, member.GetBootId())
			}
		})
	}
}

func TestEmptyAndOldDisksCatchUp(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 5, useSmallCheckpoints)
	c.propose(10)
	wiped, rolledBack := c.members[0], c.members[1]
	backup := filepath.Join(t.TempDir(), "backup")
	c.stop(rolledBack)
	require.NoError(t, os.CopyFS(backup, os.DirFS(rolledBack.config.DataDirectory)))
	c.start(rolledBack)
	c.waitUntilRecovered(rolledBack)
	c.propose(100)
	c.kill(wiped, rolledBack)
	require.NoError(t, os.RemoveAll(wiped.config.DataDirectory))
	require.NoError(t, os.RemoveAll(rolledBack.config.DataDirectory))
	require.NoError(t, os.Rename(backup, rolledBack.config.DataDirectory))
	c.propose(10)
	c.start(wiped, rolledBack)
	c.checkState(c.members...)
	c.kill(c.members[2], c.members[3])
	c.propose(10)
	c.checkState(wiped, rolledBack)
}

func TestSnapshotResumesAndHoldsBackTruncation(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 3, useSmallCheckpoints)
	leader := c.findLeader()
	c.waitUntil("the log is truncated", func() bool {
		c.propose(100)
		return getCompactedIndex(t, leader) > 1
	})
	var tableCount, laterTableCount atomic.Int64
	var mutex sync.Mutex
	var sourceIDs []uint64
	blocked, unblock := context.WithCancel(t.Context())
	defer unblock()
	for _, m := range c.members {
		m.intercept.Store(new(func(request *http.Request) bool {
			if request.URL.Path == snapshotOpenPath {
				mutex.Lock()
				defer mutex.Unlock()
				sourceIDs = append(sourceIDs, m.member.GetId())
			} else if request.URL.Path == snapshotTablePath && blocked.Err() == nil && tableCount.Add(1) > 3 {
				<-blocked.Done() // While a request is in flight, the offer of a new leader starts no other download.
				return false
			} else if request.URL.Path == snapshotTablePath && blocked.Err() != nil {
				return laterTableCount.Add(1) != 3 // The download also resumes without a restart.
			}
			return true
		}))
	}
	wiped := c.listFollowers()[0]
	c.kill(wiped)
	require.NoError(t, os.RemoveAll(wiped.config.DataDirectory))
	c.start(wiped)
	c.waitUntil("the download is interrupted", func() bool { return tableCount.Load() > 3 })
	require.ErrorIs(t, wiped.node.Load().WaitApplied(t.Context(), 0), ErrRecovering)
	progress, err := wiped.node.Load().store.ReadProgress()
	require.NoError(t, err)
	require.EqualValues(t, 3, progress.GetTableCount())

	c.kill(wiped)
	c.propose(200)
	require.LessOrEqual(t, getCompactedIndex(t, c.members[progress.GetSourceId()-1]), progress.GetApplied().GetPosition().GetIndex())
	unblock()
	c.start(wiped)
	c.checkState(wiped)
	require.Greater(t, laterTableCount.Load(), int64(3))
	mutex.Lock()
	defer mutex.Unlock()
	require.Equal(t, slices.Compact(slices.Clone(sourceIDs)), sourceIDs, "only another leader may start the download again")
}

func TestMinorityRefusesReadsAndProposals(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 3, nil)
	c.propose(1)
	c.checkState(c.members...)
	c.pauseElections(c.findLeader())
	leader, followers := c.findLeader().node.Load(), c.listFollowers()
	_, err := followers[0].node.Load().Propose(t.Context(), nil)
	require.ErrorIs(t, err, ErrNotLeader)
	_, err = leader.Propose(t.Context(), make([]byte, MaxCommandBytes+1))
	require.ErrorIs(t, err, ErrTooLarge)

	c.kill(followers...)
	c.setElectionsPaused(false)
	_, err = leader.Propose(t.Context(), []byte("unknown outcome"))
	require.Error(t, err)
	_, err = leader.ReadIndex(t.Context())
	require.ErrorIs(t, err, ErrNoQuorum)
	_, err = leader.Propose(t.Context(), nil)
	require.ErrorIs(t, err, ErrNotLeader)
	c.start(followers...)
	c.checkState(c.members...)
}

func TestMembershipGrowsAndShrinks(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 3, nil)
	c.propose(10)
	for range 2 {
		m := c.createMember()
		require.NoError(t, c.retryOnLeader(func(node *Node) error { return node.AddMember(t.Context(), m.member) }))
		require.Error(t, c.findLeader().node.Load().PromoteMember(t.Context(), m.member.GetId()), "the member is not running")
		c.start(m)
		require.NoError(t, c.retryOnLeader(func(node *Node) error { return node.PromoteMember(t.Context(), m.member.GetId()) }))
		c.propose(10)
	}
	c.checkState(c.members...)
	reused := &pb.Member{Id: 1, Name: "storage-9", Zone: "zone-1", Address: "127.0.0.1:1"}
	for _, m := range c.members[:2] {
		require.NoError(t, c.retryOnLeader(func(node *Node) error { return node.MarkLeaving(t.Context(), m.member.GetId()) }))
		require.NoError(t, c.retryOnLeader(func(node *Node) error { return node.RemoveMember(t.Context(), m.member.GetId()) }))
		c.waitUntil("the member knows of its removal", func() bool { return m.node.Load().Status().IsRemoved })
		c.kill(m)
		c.propose(10)
	}
	require.ErrorIs(t, c.retryOnLeader(func(node *Node) error { return node.AddMember(t.Context(), reused) }), ErrInvalidMembership)
	remaining := c.members[2:]
	c.checkState(remaining...)
	c.kill(remaining...)
	c.start(remaining...)
	c.checkState(remaining...)
	require.Len(t, remaining[0].node.Load().Status().Membership.GetMembers(), 3)
}

func TestOverrideRecoversFromLostMajority(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 5, nil)
	c.propose(10)
	c.checkState(c.members...)
	survivors := c.members[:2]
	for _, m := range survivors {
		c.stop(m)
	}
	c.kill(c.members...)
	directory := survivors[0].config.IdentityDirectory
	require.ErrorIs(t, DeclareLost(directory, []string{"storage-1"}), ErrInvalidMembership)
	require.ErrorIs(t, DeclareLost(directory, []string{"unknown"}), ErrInvalidMembership)
	require.NoError(t, DeclareLost(directory, []string{"storage-3", "storage-4", "storage-5"}))
	c.start(survivors...)
	c.propose(10)
	c.checkState(survivors...)
	c.waitUntil("the lost members are removed", func() bool { return len(survivors[1].node.Load().Status().Membership.GetMembers()) == 2 })

	returning := c.members[2]
	c.start(returning)
	c.waitUntil("the lost member knows of its removal", func() bool { return returning.node.Load().Status().IsRemoved })
}

func TestBootstrapIsOneTime(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1, nil)
	config := c.members[0].config
	c.stop(c.members[0])
	require.ErrorIs(t, Bootstrap(t.TempDir(), config.IdentityDirectory, 1, c.membership), ErrInitialized)
	require.ErrorIs(t, Bootstrap(config.DataDirectory, t.TempDir(), 1, c.membership), ErrInitialized)

	config.NodeID = 2
	_, err := Open(t.Context(), config)
	require.ErrorContains(t, err, "belongs to node ID 1")
	config.NodeID, config.IdentityDirectory = 1, t.TempDir()
	config.InitialMembership = &pb.Membership{ClusterId: "other", Members: c.membership.GetMembers()}
	_, err = Open(t.Context(), config)
	require.ErrorContains(t, err, `belongs to cluster "test"`)
}

func TestWaitForOtherLeader(t *testing.T) {
	c := newTestCluster(t, 3, nil)
	c.propose(1)
	c.pauseElections(c.findLeader())
	leader, follower := c.findLeader(), c.listFollowers()[0]
	leaderID := leader.node.Load().Status().LeaderID
	nextID := make(chan uint64, 1)
	go func() {
		if follower.node.Load().WaitForOtherLeader(t.Context(), leaderID) == nil {
			nextID <- follower.node.Load().Status().LeaderID
		}
	}()
	c.kill(leader)
	c.setElectionsPaused(false)
	require.NotEqual(t, leaderID, <-nextID)
}

func TestNodeDoesNotStartWithoutAWritableIdentity(t *testing.T) {
	c := newTestCluster(t, 1, nil)
	m := c.members[0]
	c.stop(m)
	path := filepath.Join(m.config.IdentityDirectory, identityCopyFileName)
	require.NoError(t, errors.Join(os.Remove(path), os.Mkdir(path, 0o700))) // Not even root can write to it.
	_, err := Open(t.Context(), m.config)
	require.ErrorContains(t, err, "must be writable")
}
