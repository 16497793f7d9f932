package consensus

import (
	"context"
	"encoding/binary"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/storage/consensus/replica"
	"github.com/quillfern/snapws/proto/pb"
)

func TestMain(m *testing.M) {
	if flag.Parse(); !testing.Verbose() {
		slog.SetDefault(slog.New(slog.DiscardHandler))
	}
	os.Exit(m.Run())
}

// journalMachine stores each command under the next sequence number, which is its result.
type journalMachine struct{ count uint64 }

func encodeJournalKey(sequence uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{'s'}, sequence)
}

func (m *journalMachine) Apply(batch *pebble.Batch, _ uint64, _ *pb.Membership, command []byte) (any, error) {
	m.count++
	return m.count, batch.Set(encodeJournalKey(m.count), command, nil)
}

func (m *journalMachine) Reload(reader pebble.Reader) error {
	iterator, err := reader.NewIter(&pebble.IterOptions{LowerBound: []byte{'s'}})
	if err != nil {
		return err
	}
	if m.count = 0; iterator.Last() {
		m.count = binary.BigEndian.Uint64(iterator.Key()[1:])
	}
	return iterator.Close()
}

// testMember keeps its listener across restarts of its node.
type testMember struct {
	member  *pb.Member
	config  Config
	handler atomic.Pointer[http.Handler]
	node    atomic.Pointer[Node]
	cancel  context.CancelFunc
	exit    chan error
	// intercept, if set, can refuse a request by returning false.
	intercept atomic.Pointer[func(*http.Request) bool]
}

type testCluster struct {
	t          testing.TB
	members    []*testMember
	membership *pb.Membership
	configure  func(*Config)
	// acknowledged maps the sequence number of each successful proposal to its command.
	acknowledged map[uint64][]byte
}

func newTestCluster(t testing.TB, memberCount int, configure func(*Config)) *testCluster {
	c := &testCluster{t: t, membership: &pb.Membership{ClusterId: "test"}, configure: configure, acknowledged: map[uint64][]byte{}}
	for range memberCount {
		c.membership.Members = append(c.membership.Members, c.createMember().member)
	}
	for _, m := range c.members {
		require.NoError(t, Bootstrap(m.config.DataDirectory, m.config.IdentityDirectory, m.config.NodeID, c.membership))
	}
	c.start(c.members...)
	c.waitUntilRecovered(c.members...)
	return c
}

func (c *testCluster) createMember() *testMember {
	m, directory := &testMember{}, c.t.TempDir()
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		handler, intercept := m.handler.Load(), m.intercept.Load()
		if handler == nil || intercept != nil && !(*intercept)(request) {
			http.Error(writer, "unavailable", http.StatusServiceUnavailable)
			return
		}
		(*handler).ServeHTTP(writer, request)
	}))
	server.StartTLS()
	id := uint64(len(c.members) + 1)
	m.member = &pb.Member{Id: id, Name: fmt.Sprint("storage-", id), Zone: fmt.Sprint("zone-", id%3), Address: server.Listener.Addr().(*net.TCPAddr).String()}
	m.config = Config{
		NodeID: id, DataDirectory: filepath.Join(directory, "data"), IdentityDirectory: filepath.Join(directory, "identity"),
		InitialMembership: c.membership, Client: server.Client(), StateMachine: &journalMachine{}, isElectionPaused: new(atomic.Bool),
	}
	if c.configure != nil {
		c.configure(&m.config)
	}
	c.members = append(c.members, m)
	c.t.Cleanup(func() {
		c.kill(m)
		server.Close()
	})
	return m
}

func (c *testCluster) start(members ...*testMember) {
	for _, m := range members {
		node, err := Open(c.t.Context(), m.config)
		require.NoError(c.t, err)
		m.node.Store(node)
		m.handler.Store(new(node.Handler()))
		ctx, cancel := context.WithCancel(context.Background())
		exit := make(chan error, 1)
		m.cancel, m.exit = cancel, exit
		go func() { exit <- node.Run(ctx) }()
	}
}

// stop shuts a node down gracefully.
func (c *testCluster) stop(m *testMember) {
	m.cancel()
	err := <-m.exit
	m.exit = nil
	require.NoError(c.t, err)
}

var errKilled = errors.New("killed by the test")

// kill stops nodes with no handover and no flush of their state.
func (c *testCluster) kill(members ...*testMember) {
	for _, m := range members {
		if m.exit != nil {
			m.node.Load().stop(errKilled)
			require.ErrorIs(c.t, <-m.exit, errKilled)
			m.exit = nil
		}
	}
}

func (c *testCluster) waitUntil(description string, condition func() bool) {
	c.t.Helper()
	for deadline := time.Now().Add(time.Minute); !condition(); time.Sleep(time.Millisecond) {
		require.True(c.t, time.Now().Before(deadline), "timed out waiting until %s", description)
	}
}

func (c *testCluster) waitUntilRecovered(members ...*testMember) {
	c.t.Helper()
	for _, m := range members {
		c.waitUntil(m.member.GetName()+" has recovered", func() bool { return m.node.Load().Status().IsRecovered })
	}
}

func (c *testCluster) findLeader() (leader *testMember) {
	c.t.Helper()
	c.waitUntil("there is a leader", func() bool {
		for _, m := range c.members {
			if node := m.node.Load(); node != nil && node.Status().IsLeader {
				leader = m
			}
		}
		return leader != nil
	})
	return leader
}

func (c *testCluster) setElectionsPaused(isPaused bool) {
	for _, m := range c.members {
		m.config.isElectionPaused.Store(isPaused)
	}
}

// pauseElections returns once every running member follows leader, and none can end its term.
func (c *testCluster) pauseElections(leader *testMember) {
	c.t.Helper()
	var otherIDs []uint64
	for _, m := range c.members {
		if m != leader {
			otherIDs = append(otherIDs, m.config.NodeID)
		}
	}
	isUnsettled := func(m *testMember) bool {
		if m.exit == nil {
			return false
		}
		node, result := m.node.Load(), make(chan replica.Status, 1)
		node.post(c.t.Context(), func() { result <- node.dispatchOutput() })
		status, err := receive(c.t.Context(), node, result)
		require.NoError(c.t, err)
		return status.LeaderID != leader.config.NodeID || status.IsChangingLeader
	}
	c.waitUntil("every member follows "+leader.member.GetName(), func() bool {
		if current := c.findLeader(); current != leader {
			current.node.Load().HandOverLeadership(c.t.Context(), otherIDs...)
		}
		if slices.ContainsFunc(c.members, isUnsettled) {
			return false
		}
		c.setElectionsPaused(true)
		isSettled := !slices.ContainsFunc(c.members, isUnsettled)
		c.setElectionsPaused(isSettled)
		return isSettled
	})
}

func (c *testCluster) listFollowers() (followers []*testMember) {
	leader := c.findLeader()
	for _, m := range c.members {
		if m != leader {
			followers = append(followers, m)
		}
	}
	return followers
}

// retryOnLeader repeats call until it succeeds or is refused for good.
func (c *testCluster) retryOnLeader(call func(*Node) error) (err error) {
	c.t.Helper()
	c.waitUntil("the leader answers", func() bool {
		err = call(c.findLeader().node.Load())
		return err == nil || errors.Is(err, ErrInvalidMembership)
	})
	return err
}

func (c *testCluster) propose(count int) {
	c.t.Helper()
	for range count {
		command := fmt.Appendf(nil, "%0200d", len(c.acknowledged))
		require.NoError(c.t, c.retryOnLeader(func(node *Node) error {
			sequence, err := node.Propose(c.t.Context(), command)
			if err == nil {
				require.NotContains(c.t, c.acknowledged, sequence)
				c.acknowledged[sequence.(uint64)] = command
			}
			return err
		}))
	}
}

// checkState requires that a linearizable read on each member shows every acknowledged command.
func (c *testCluster) checkState(members ...*testMember) {
	c.t.Helper()
	for _, m := range members {
		node := m.node.Load()
		c.waitUntil(m.member.GetName()+" serves a read", func() bool {
			_, err := node.ReadIndex(c.t.Context())
			return err == nil
		})
		require.NoError(c.t, node.View(func(reader pebble.Reader) error {
			for sequence, expected := range c.acknowledged {
				actual, closer, err := reader.Get(encodeJournalKey(sequence))
				require.NoError(c.t, err, "command %d on %s", sequence, m.member.GetName())
				require.Equal(c.t, expected, actual)
				require.NoError(c.t, closer.Close())
			}
			return nil
		}))
	}
}
