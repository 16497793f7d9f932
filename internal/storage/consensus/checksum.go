package consensus

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/quillfern/snapws/internal/storage/consensus/replica"
	"github.com/quillfern/snapws/internal/storage/consensus/store"
	"github.com/quillfern/snapws/proto/pb"
)

const (
	checksumPath = "/consensus/checksum"
	// keptChecksumCount bounds how many checks a member can lag and still compare.
	keptChecksumCount = 256
	// maxQueuedChecks bounds the snapshots that wait. A member that replays its log skips the checks beyond it.
	maxQueuedChecks = 2
	// checksumTimeout is how long a member waits for the checksums of the others.
	checksumTimeout      = 1500 * time.Millisecond
	checksumPollInterval = 20 * time.Millisecond
)

// ErrDiverged means that this member's state differs from that of a majority, and that it answers nothing.
var ErrDiverged = errors.New("the state of this storage node differs from that of a majority; " +
	"stop it, move the directory raft out of its data directory, and start it")

// stateChecker compares this member's state with that of the others. See journal/state-checksums.md.
//
// A check is a log entry that names a start key. Each member takes a snapshot exactly at that entry, hashes a
// bounded range of it in the background, and asks the voters for their checksums at that index.
//
//   - A member counts as diverged only if a majority of the voters agrees on another checksum. A diverged member
//     gives no checksums, so the diverged ones are always a minority.
//   - A diverged member keeps its state, and stays diverged across restarts. It still stores the log and votes, which
//     depend on no state. It serves no view or snapshot, accepts no snapshot, and hands over leadership.
type stateChecker struct {
	queue      chan stateCheck
	checksums  *lru.Cache[uint64, uint64] // by log index
	nextKey    atomic.Pointer[[]byte]     // where the last check ended
	isDiverged atomic.Bool
}

type stateCheck struct {
	applied  *pb.AppliedState
	startKey []byte
	snapshot *pebble.Snapshot
}

func newStateChecker() *stateChecker {
	checksums, _ := lru.New[uint64, uint64](keptChecksumCount) // It fails only for a size below 1.
	checker := &stateChecker{queue: make(chan stateCheck, maxQueuedChecks), checksums: checksums}
	checker.nextKey.Store(new([]byte))
	return checker
}

// ProposeStateCheck makes all members compare the next range of their states, and fails as Propose does.
func (n *Node) ProposeStateCheck(ctx context.Context) error {
	_, err := n.submit(&proposal{ctx: ctx, entry: replica.NewCheckEntry(*n.checker.nextKey.Load())})
	return err
}

// queueStateCheck requires stateMutex, and a state that is at applied.
func (n *Node) queueStateCheck(applied *pb.AppliedState, startKey []byte) {
	if len(n.checker.queue) < maxQueuedChecks && !n.checker.isDiverged.Load() {
		n.checker.queue <- stateCheck{applied, startKey, n.store.State().NewSnapshot()}
	}
}

func (c *stateChecker) discardQueue() {
	for range len(c.queue) {
		_ = (<-c.queue).snapshot.Close() // it cannot fail
	}
}

func (n *Node) runStateChecks(ctx context.Context) error {
	for ticks := time.Tick(4 * replica.TickInterval); ; {
		select {
		case <-ctx.Done():
			return nil
		case check := <-n.checker.queue:
			if err := n.checkState(ctx, check); err != nil {
				return fmt.Errorf("check the state: %w", err)
			}
		case <-ticks:
			if status := n.status.Load(); n.checker.isDiverged.Load() && status.IsLeader && !status.IsChangingLeader {
				n.HandOverLeadership(ctx)
			}
		}
	}
}

func (n *Node) checkState(ctx context.Context, check stateCheck) error {
	start, index := time.Now(), check.applied.GetPosition().GetIndex()
	own, nextKey, err := store.ComputeChecksum(check.snapshot, check.startKey, n.config.checkedRowCount, n.config.NormalizeValue)
	if err = errors.Join(err, check.snapshot.Close()); err != nil {
		return err
	}
	checksumSeconds.Observe(time.Since(start).Seconds())
	n.checker.checksums.Add(index, own)
	n.checker.nextKey.Store(&nextKey)

	counts, voterCount := n.countChecksums(ctx, check.applied, own)
	keyRange := fmt.Sprintf("%q to %q", check.startKey, nextKey)
	for checksum, count := range counts {
		switch {
		case 2*count <= voterCount:
		case checksum == own:
			if stateChecks.WithLabelValues("equal").Inc(); len(nextKey) == 0 {
				checkedPasses.Inc()
			}
			return nil
		default:
			stateChecks.WithLabelValues("different").Inc()
			report := fmt.Sprintf("at log index %d, keys %s have checksum %x here and %x on %d of %d voters", index, keyRange, own, checksum, count, voterCount)
			n.reportDivergence(report)
			return n.store.WriteDivergence(report)
		}
	}
	if len(counts) <= 1 {
		stateChecks.WithLabelValues("unanswered").Inc()
		return nil
	}
	stateChecks.WithLabelValues("no_majority").Inc()
	slog.Error("the state checksums differ, and no majority agrees on one", "index", index, "keys", keyRange, "counts", fmt.Sprintf("%x", counts))
	return nil
}

func (n *Node) reportDivergence(report string) {
	n.checker.isDiverged.Store(true)
	isDiverged.Set(1)
	slog.Error("the state checksums differ, so this node stops answering", "difference", report, "error", ErrDiverged)
}

// countChecksums returns how many voters have each checksum at applied. It returns early once a majority agrees.
func (n *Node) countChecksums(ctx context.Context, applied *pb.AppliedState, own uint64) (counts map[uint64]int, voterCount int) {
	var voters []*pb.Member
	for _, member := range applied.GetConfiguration().GetMembership().GetMembers() {
		if member.GetStatus() != pb.MemberStatus_MEMBER_STATUS_JOINING {
			voters = append(voters, member)
		}
	}
	// Requests outlive an early return, because canceling one closes its connection.
	ctx, cancel := context.WithTimeout(ctx, checksumTimeout)
	answers := make(chan uint64, len(voters))
	var requests sync.WaitGroup
	for _, member := range voters {
		requests.Go(func() {
			if member.GetId() == n.config.NodeID {
				answers <- own
			} else if checksum, err := n.fetchChecksum(ctx, member, applied.GetPosition().GetIndex()); err == nil {
				answers <- checksum
			}
		})
	}
	n.users.Go(func() { requests.Wait(); cancel(); close(answers) })
	counts = map[uint64]int{}
	for checksum := range answers {
		if counts[checksum]++; 2*counts[checksum] > len(voters) {
			break
		}
	}
	return counts, len(voters)
}

func (n *Node) fetchChecksum(ctx context.Context, member *pb.Member, index uint64) (checksum uint64, err error) {
	response, err := n.transport.post(ctx, laneKey{member.GetId(), member.GetAddress()}, checksumPath, binary.BigEndian.AppendUint64(nil, index))
	if err != nil {
		return 0, err
	}
	defer response.Close()
	err = binary.Read(response, binary.BigEndian, &checksum)
	_, _ = io.Copy(io.Discard, response) // The connection is reused only after the end of the body.
	return checksum, err
}

// serveChecksum waits until this member has computed the checksum at the requested index.
func (n *Node) serveChecksum(writer http.ResponseWriter, request *http.Request, _ uint64) error {
	var index uint64
	if err := binary.Read(request.Body, binary.BigEndian, &index); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeoutCause(request.Context(), checksumTimeout*2/3, errNotFound)
	defer cancel()
	for ticks := time.Tick(checksumPollInterval); !n.checker.isDiverged.Load(); {
		if checksum, isKnown := n.checker.checksums.Peek(index); isKnown {
			return binary.Write(writer, binary.BigEndian, checksum)
		}
		if _, err := receive(ctx, n, ticks); err != nil {
			return err
		}
	}
	return ErrDiverged
}
