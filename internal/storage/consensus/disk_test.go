package consensus

import (
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/quillfern/snapws/proto/pb"
	"github.com/quillfern/snapws/test/integration"
)

func isLogSync(operation errorfs.Op) bool {
	return operation.Kind == errorfs.OpFileSyncData && strings.HasSuffix(operation.Path, ".log")
}

// injectFaults passes every I/O of every member to inject.
func injectFaults(inject func(nodeID uint64, operation errorfs.Op) error) func(*Config) {
	return func(config *Config) {
		nodeID := config.NodeID
		config.fs = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error { return inject(nodeID, operation) }))
	}
}

// failOperations makes the affected operations of the member in failingID fail with err.
func failOperations(failingID *atomic.Uint64, isAffected func(errorfs.Op) bool, err error) func(*Config) {
	return func(config *Config) {
		useSmallCheckpoints(config)
		injectFaults(func(nodeID uint64, operation errorfs.Op) error {
			if nodeID == failingID.Load() && isAffected(operation) {
				return err
			}
			return nil
		})(config)
	}
}

func isWriteOf(suffix string) func(errorfs.Op) bool {
	return func(operation errorfs.Op) bool {
		return (operation.Kind == errorfs.OpFileWrite || operation.Kind == errorfs.OpFileWriteAt) && strings.HasSuffix(operation.Path, suffix)
	}
}

func TestDiskFailureStopsTheNode(t *testing.T) {
	for name, test := range map[string]struct {
		isAffected func(errorfs.Op) bool
		err        error
	}{
		"failed fsync":              {isLogSync, syscall.EIO},
		"fsync on a full disk":      {isLogSync, syscall.ENOSPC},
		"failed write of the log":   {isWriteOf(".log"), syscall.EIO},
		"failed write of the state": {isWriteOf(".sst"), syscall.EIO},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var failingID atomic.Uint64
			c := newTestCluster(t, 3, failOperations(&failingID, test.isAffected, test.err))
			failing := c.findLeader()
			failingID.Store(failing.config.NodeID)
			c.propose(30)
			require.ErrorIs(t, <-failing.exit, test.err)
			failingID.Store(0)
			c.start(failing)
			c.checkState(c.members...)
			require.NoDirExists(t, filepath.Join(failing.config.DataDirectory, "raft.corrupt"))
		})
	}
}

func TestNodeWaitsForDiskSpace(t *testing.T) {
	integration.RequireTag(t)
	for _, suffix := range []string{".log", ".sst"} {
		t.Run(suffix, func(t *testing.T) {
			t.Parallel()
			var failingID atomic.Uint64
			c := newTestCluster(t, 3, failOperations(&failingID, isWriteOf(suffix), syscall.ENOSPC))
			full := c.listFollowers()[0]
			fillDisk := func() {
				failingID.Store(full.config.NodeID)
				c.propose(30)
				c.waitUntil("a write waits", func() bool { return full.node.Load().Status().IsDiskFull })
			}
			fillDisk()
			_, err := full.node.Load().ReadIndex(t.Context())
			require.ErrorIs(t, err, ErrDiskFull)
			failingID.Store(0)
			c.waitUntilRecovered(full)
			c.checkState(c.members...)

			fillDisk()
			full.cancel()
			if err := <-full.exit; err != nil {
				assert.ErrorIs(t, err, syscall.ENOSPC)
			}
			failingID.Store(0)
			c.start(full)
			c.checkState(c.members...)
			require.NoDirExists(t, filepath.Join(full.config.DataDirectory, "raft.corrupt"))
		})
	}
}

func TestCommitNeedsAMajorityOfFsyncsButNotTheLeaders(t *testing.T) {
	t.Parallel()
	var isBlocked [4]atomic.Bool
	var syncCount atomic.Int64
	unblocked := make(chan struct{})
	c := newTestCluster(t, 3, injectFaults(func(nodeID uint64, operation errorfs.Op) error {
		if isLogSync(operation) {
			if syncCount.Add(1); isBlocked[nodeID].Load() {
				<-unblocked
			}
		}
		return nil
	}))
	c.propose(1)
	c.checkState(c.members...)
	member := c.findLeader()
	c.pauseElections(member)
	leader := member.node.Load()
	isBlocked[leader.config.NodeID].Store(true)
	c.propose(3)

	for nodeID := range isBlocked {
		isBlocked[nodeID].Store(true)
	}
	const proposalCount = 200
	var group errgroup.Group
	var finishedCount atomic.Int64
	syncCount.Store(0)
	for range proposalCount {
		group.Go(func() error {
			defer finishedCount.Add(1)
			_, err := leader.Propose(t.Context(), []byte("batched"))
			return err
		})
	}
	c.waitUntil("every proposal is in the log", func() bool {
		leader.waiters.mutex.Lock()
		defer leader.waiters.mutex.Unlock()
		return len(leader.waiters.byIndex) == proposalCount || finishedCount.Load() > 0
	})
	_, err := leader.ReadIndex(t.Context()) // heartbeats do not wait for the disk
	finishedWhileBlocked := finishedCount.Load()
	close(unblocked)
	require.NoError(t, err)
	require.Zero(t, finishedWhileBlocked)
	require.NoError(t, group.Wait())
	require.Less(t, syncCount.Load(), int64(proposalCount/2), "proposals share fsyncs")
}

func TestLeaderWithAHungDiskHandsOver(t *testing.T) {
	t.Parallel()
	var blockedID atomic.Uint64
	unblocked := make(chan struct{})
	unblock := sync.OnceFunc(func() { close(unblocked) })
	defer unblock()
	c := newTestCluster(t, 3, injectFaults(func(nodeID uint64, operation errorfs.Op) error {
		if nodeID == blockedID.Load() && isLogSync(operation) {
			<-unblocked
		}
		return nil
	}))
	hung := c.findLeader()
	blockedID.Store(hung.config.NodeID)
	c.propose(1)
	c.waitUntil("another member leads", func() bool { return c.findLeader() != hung })
	c.propose(1)
	unblock()
	c.checkState(c.members...)
}

func TestFullQueueRefusesProposals(t *testing.T) {
	t.Parallel()
	var isBlocked atomic.Bool
	unblocked := make(chan struct{})
	c := newTestCluster(t, 1, injectFaults(func(_ uint64, operation errorfs.Op) error {
		if isLogSync(operation) && isBlocked.Load() {
			<-unblocked
		}
		return nil
	}))
	isBlocked.Store(true)
	leader, results := c.findLeader().node.Load(), make(chan error)
	const commandBytes = 1 << 20
	const admittedCount = maxProposalBytes/commandBytes - 1 // each entry has one more byte
	command := make([]byte, commandBytes)
	for range admittedCount + 1 {
		go func() {
			_, err := leader.Propose(t.Context(), command)
			results <- err
		}()
	}
	firstErr := <-results
	close(unblocked)
	require.ErrorIs(t, firstErr, ErrOverloaded)
	for range admittedCount {
		require.NoError(t, <-results)
	}
	c.propose(1)
}

// The fixture is a one-member cluster that was killed with "flushed" in its state and "logged" only
// in its log. Every later build must open it.
func TestOpensVersion1Fixture(t *testing.T) {
	t.Parallel()
	c := &testCluster{t: t, membership: &pb.Membership{}, acknowledged: map[uint64][]byte{1: []byte("flushed"), 2: []byte("logged")}}
	m := c.createMember()
	require.NoError(t, os.CopyFS(filepath.Dir(m.config.DataDirectory), os.DirFS("testdata/version1")))
	c.start(m)
	c.checkState(m)
	c.propose(1)
}

func TestLeaderThatWaitsForDiskSpaceLosesNoEntry(t *testing.T) {
	t.Parallel()
	var failingID atomic.Uint64
	c := newTestCluster(t, 3, failOperations(&failingID, isWriteOf(".log"), syscall.ENOSPC))
	c.propose(5)
	full := c.findLeader()
	c.pauseElections(full)
	failingID.Store(full.config.NodeID)
	var proposer sync.WaitGroup
	proposer.Go(func() { c.propose(30) })
	c.waitUntil("a write waits", func() bool { return full.node.Load().Status().IsDiskFull })
	_, err := full.node.Load().Propose(t.Context(), []byte("refused"))
	assert.ErrorIs(t, err, ErrDiskFull) //nolint:testifylint // The proposer has to end first.
	c.setElectionsPaused(false)
	failingID.Store(0)
	proposer.Wait()
	c.checkState(c.members...)
}
