package reservation

import (
	"cmp"
	"container/list"
	"slices"

	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/internal/format/manifest"
)

type lockKey struct {
	workspace id.Workspace
	path      string
}

// Claims of one mode hold a lock together, except exclusive ones.
type lockMode int

const (
	modeShared lockMode = iota
	modeAppend
	modeExclusive
)

// A lock is a FIFO lock on one path.
type lock struct {
	holderCount int
	mode        lockMode
	// chain belongs to the holders in modeAppend.
	chain   *chain
	waiting list.List // of *claim
}

type claim struct {
	ticket *ticket
	key    lockKey
	mode   lockMode
	// element is nil once the claim holds its lock.
	element *list.Element
}

// A ticket claims its paths exclusively and their ancestors shared, so a path covers its
// descendants. All claims of a ticket are queued at once, which rules out deadlock.
type ticket struct {
	claims []claim
	// isQueued says that the claims are in a lockTable.
	isQueued     bool
	waitingCount int
	// sequence is the order of arrival.
	sequence uint64
	// parked are the tickets that left the table until this one is removed.
	parked  []*ticket
	granted chan struct{}
	onGrant func()
	// A ticket with an Append has a chain once it holds that path, and is a member once it holds all.
	appended      *Append
	reservationID id.Reservation
	chain         *chain
	member        *member
}

// lockTable is not safe for concurrent use.
type lockTable map[lockKey]*lock

// stageLockPath is no valid path. A restore claims it exclusively, and each step of a staged commit shared.
const stageLockPath = "\x00"

// listModes returns the claims for paths. It leaves out the paths beyond the ancestors of one batch, which bounds the work for a ticket.
func listModes(paths []string, appended *Append) map[string]lockMode {
	modes := make(map[string]lockMode, 2*len(paths))
	var ancestors manifest.AncestorCounter
	for _, path := range paths {
		if !ancestors.AddPath(path) {
			break
		}
		if modes[path] = modeExclusive; appended != nil && path == appended.Path {
			modes[path] = modeAppend
		}
		for ancestor := range manifest.Ancestors(path) {
			if _, ok := modes[ancestor]; ok {
				break
			}
			modes[ancestor] = modeShared
		}
	}
	return modes
}

// newTicket returns a ticket that calls onGrant when it holds all of its paths.
func newTicket(workspace id.Workspace, modes map[string]lockMode, appended *Append, onGrant func()) *ticket {
	result := &ticket{claims: make([]claim, 0, len(modes)), granted: make(chan struct{}), onGrant: onGrant, appended: appended}
	for path, mode := range modes {
		result.claims = append(result.claims, claim{ticket: result, key: lockKey{workspace, path}, mode: mode})
	}
	return result
}

// enqueue may grant the ticket at once.
func (t lockTable) enqueue(added *ticket) {
	// The extra count keeps the ticket from being granted before all claims are queued.
	added.isQueued, added.waitingCount = true, len(added.claims)+1
	for index := range added.claims {
		claim := &added.claims[index]
		if t[claim.key] == nil {
			t[claim.key] = &lock{}
		}
		claim.element = t[claim.key].waiting.PushBack(claim)
		t.grantWaiting(claim.key)
	}
	added.countGrant()
}

func (t *ticket) countGrant() {
	if t.waitingCount--; t.waitingCount == 0 {
		if t.chain != nil {
			t.member = t.chain.addMember(t.reservationID, t.appended.Data)
		}
		close(t.granted)
		t.onGrant()
	}
}

// remove ends a ticket. Those that were parked behind it return, in their order.
func (t lockTable) remove(removed *ticket) {
	if len(removed.parked) > 0 {
		t.parkWaiters(removed)
		for _, parked := range removed.parked {
			t.enqueue(parked)
		}
	}
	removed.member.leave()
	t.dequeue(removed)
	removed.claims, removed.parked = nil, nil
}

// dequeue releases or withdraws every claim of the ticket.
func (t lockTable) dequeue(removed *ticket) {
	if !removed.isQueued {
		return
	}
	if removed.chain != nil {
		removed.chain.countClaim(-1, removed.appended.Data)
	}
	removed.isQueued, removed.chain = false, nil
	for _, claim := range removed.claims {
		if claim.element == nil {
			t[claim.key].holderCount--
		} else {
			t[claim.key].waiting.Remove(claim.element)
		}
		t.grantWaiting(claim.key)
	}
}

// parkWaiters takes the tickets that wait for a granted one out of the table, so that they block no other path meanwhile.
func (t lockTable) parkWaiters(holder *ticket) {
	var waiters []*ticket
	for _, held := range holder.claims {
		for element := t[held.key].waiting.Front(); element != nil; element = element.Next() {
			if waiting := element.Value.(*claim); waiting.mode != modeShared || held.mode != modeShared {
				waiters = append(waiters, waiting.ticket)
			}
		}
	}
	for _, waiter := range waiters {
		// An appender can be granted when a ticket before it leaves.
		if waiter.isQueued && waiter.waitingCount > 0 {
			t.dequeue(waiter)
			holder.parked = append(holder.parked, waiter)
		}
	}
	holder.parked = slices.DeleteFunc(holder.parked, func(parked *ticket) bool { return parked.claims == nil })
	slices.SortFunc(holder.parked, func(a, b *ticket) int { return cmp.Compare(a.sequence, b.sequence) })
}

func (t lockTable) grantWaiting(key lockKey) {
	current := t[key]
	for current.waiting.Len() > 0 {
		next := current.waiting.Front().Value.(*claim)
		isCompatible := next.mode == current.mode && (next.mode == modeShared || next.mode == modeAppend && current.chain.hasCapacity())
		if current.holderCount > 0 && !isCompatible {
			return
		}
		current.waiting.Remove(next.element)
		if next.element, current.mode = nil, next.mode; next.mode == modeAppend {
			if current.holderCount == 0 {
				current.chain = &chain{measured: make(chan struct{})}
			}
			next.ticket.chain = current.chain
			current.chain.countClaim(1, next.ticket.appended.Data)
		}
		current.holderCount++
		next.ticket.countGrant()
	}
	if current.holderCount == 0 {
		delete(t, key)
	}
}
