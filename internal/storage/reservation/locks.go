package reservation

import (
	"container/list"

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
	claims       []claim
	waitingCount int
	granted      chan struct{}
	onGrant      func()
	// A ticket with an Append has a chain once it holds that path, and is a member once it holds all.
	appended *Append
	chain    *chain
	member   *member
}

// lockTable is not safe for concurrent use.
type lockTable map[lockKey]*lock

// enqueue calls onGrant, possibly at once, when the ticket holds all of its paths.
func (t lockTable) enqueue(workspace id.Workspace, paths []string, appended *Append, onGrant func()) *ticket {
	modes := make(map[string]lockMode, 2*len(paths))
	for _, path := range paths {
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
	// The extra count keeps the ticket from being granted before all claims are queued.
	result := &ticket{claims: make([]claim, 0, len(modes)), waitingCount: len(modes) + 1, granted: make(chan struct{}), onGrant: onGrant, appended: appended}
	for path, mode := range modes {
		key := lockKey{workspace, path}
		if t[key] == nil {
			t[key] = &lock{}
		}
		result.claims = append(result.claims, claim{ticket: result, key: key, mode: mode})
		added := &result.claims[len(result.claims)-1]
		added.element = t[key].waiting.PushBack(added)
		t.grantWaiting(key)
	}
	result.countGrant()
	return result
}

func (t *ticket) countGrant() {
	if t.waitingCount--; t.waitingCount == 0 {
		if t.chain != nil {
			t.member = t.chain.addMember(t.appended.Data)
		}
		close(t.granted)
		t.onGrant()
	}
}

// remove releases or withdraws every claim of the ticket.
func (t lockTable) remove(removed *ticket) {
	removed.member.leave()
	for _, claim := range removed.claims {
		if claim.element == nil {
			t[claim.key].holderCount--
		} else {
			t[claim.key].waiting.Remove(claim.element)
		}
		t.grantWaiting(claim.key)
	}
	removed.claims = nil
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
			current.chain.claimCount, current.chain.claimedBytes = current.chain.claimCount+1, current.chain.claimedBytes+len(next.ticket.appended.Data)
		}
		current.holderCount++
		next.ticket.countGrant()
	}
	if current.holderCount == 0 {
		delete(t, key)
	}
}
