package reservation

import (
	"context"
	"slices"
	"sync"

	"github.com/quillfern/snapws/internal/format/id"
)

const (
	// MaxAppendBytes bounds the data of an Append.
	MaxAppendBytes = 16 << 10
	// These bound a chain's current members: what each is sent, and how many one failure can cost an attempt.
	// A writer joins as soon as another leaves, so the log never waits for a round trip.
	maxChainLength = 256
	maxChainBytes  = 128 << 10
	// maxChainHistoryBytes ends a chain that is never idle, which bounds its memory.
	maxChainHistoryBytes = 1 << 20
)

// Append announces that a writer's merge will only add Data to the end of the file at Path.
type Append struct {
	Path string
	Data []byte
}

// A chain lets the appenders of one file hold its lock together, so that their round trips overlap.
//
// Each member is told what its predecessors will append, and merges with the file as it will then be. Its commit names that
// content, and enters the log after its predecessor's. Apply compares the content, so nothing here needs to be right:
// if a member fails or appends something else, the later ones conflict and reserve again.
type chain struct {
	// data is what all members append, in order.
	data []byte
	// baseSize is the file's size before the first member's commit. It is set before measured is closed.
	baseSize int64
	measured chan struct{}
	measure  sync.Once
	last     *member
	// The claims that hold the lock, and their bytes. A claim becomes a member once its ticket has all its other locks.
	claimCount, claimedBytes int
	isBroken                 bool
}

type member struct {
	chain         *chain
	reservationID id.Reservation
	successor     *member
	// offset is where its own data starts in the chain's.
	offset int
	// predecessorProposed is nil for the first member.
	predecessorProposed <-chan struct{}
	proposed            chan struct{}
	isProposed          bool
}

func (c *chain) hasCapacity() bool {
	return !c.isBroken && c.claimCount < maxChainLength && c.claimedBytes < maxChainBytes && len(c.data) < maxChainHistoryBytes
}

// countClaim adds 1 or -1 claims that append data.
func (c *chain) countClaim(count int, data []byte) {
	c.claimCount, c.claimedBytes = c.claimCount+count, c.claimedBytes+count*len(data)
}

func (c *chain) addMember(reservationID id.Reservation, data []byte) *member {
	added := &member{chain: c, reservationID: reservationID, offset: len(c.data), proposed: make(chan struct{})}
	if c.last != nil {
		added.predecessorProposed, c.last.successor = c.last.proposed, added
	}
	c.last, c.data = added, append(c.data, data...)
	return added
}

func (c *chain) setBaseSize(size int64) {
	c.measure.Do(func() { c.baseSize = size; close(c.measured) })
}

func (m *member) hasPredecessor() bool { return m != nil && m.predecessorProposed != nil }

func (m *member) getSuccessor() *member {
	if m == nil {
		return nil
	}
	return m.successor
}

func (m *member) markProposed() {
	if m != nil && !m.isProposed {
		m.isProposed = true
		close(m.proposed)
	}
}

// leave follows the end of the member's reservation.
func (m *member) leave() {
	if m == nil || m.isProposed {
		return
	}
	m.chain.isBroken = true
	m.markProposed()
	if m.predecessorProposed == nil {
		m.chain.setBaseSize(-1)
	}
}

// findMember returns nil unless the reservation is held, in a chain. It requires the mutex.
func (q *Queue) findMember(reservationID id.Reservation) *member {
	if held := q.reservations[reservationID]; held != nil {
		return held.ticket.member
	}
	return nil
}

// GetPendingAppends returns what a holder's predecessors will append to its file, which it has read with fileSize bytes.
func (q *Queue) GetPendingAppends(ctx context.Context, reservationID id.Reservation, fileSize int64) ([]byte, error) {
	q.mutex.Lock()
	m := q.findMember(reservationID)
	q.mutex.Unlock()
	if m == nil {
		return nil, nil
	}
	if m.predecessorProposed == nil {
		m.chain.setBaseSize(fileSize)
	}
	select {
	case <-m.chain.measured:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if appliedBytes := fileSize - m.chain.baseSize; m.chain.baseSize >= 0 && appliedBytes >= 0 && appliedBytes <= int64(m.offset) {
		return slices.Clone(m.chain.data[appliedBytes:m.offset]), nil
	}
	return nil, nil
}

// MarkProposed reports that the holder's commit has its position in the log, which admits the next member's.
func (q *Queue) MarkProposed(reservationID id.Reservation) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.findMember(reservationID).markProposed()
}

// MarkRefused keeps further writers out of the chain of a holder whose commit was not accepted.
func (q *Queue) MarkRefused(reservationID id.Reservation) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if m := q.findMember(reservationID); m != nil {
		m.chain.isBroken = true
	}
}
