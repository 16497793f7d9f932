package reservation

import (
	"container/list"

	"github.com/quillfern/snapws/internal/id"
	"github.com/quillfern/snapws/internal/manifest"
)

type lockKey struct {
	workspace id.Workspace
	path      string
}

// A lock is a FIFO reader-writer lock on one path.
type lock struct {
	holderCount int
	isExclusive bool
	waiting     list.List // of *claim
}

type claim struct {
	ticket      *ticket
	key         lockKey
	isExclusive bool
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
}

// lockTable is not safe for concurrent use.
type lockTable map[lockKey]*lock

// enqueue calls onGrant, possibly at once, when the ticket holds all of its paths.
func (t lockTable) enqueue(workspace id.Workspace, paths []string, onGrant func()) *ticket {
	modes := make(map[string]bool, 2*len(paths))
	for _, path := range paths {
		modes[path] = true
		for ancestor := range manifest.Ancestors(path) {
			if _, ok := modes[ancestor]; ok {
				break
			}
			modes[ancestor] = false
		}
	}
	// The extra count keeps the ticket from being granted before all claims are queued.
	result := &ticket{claims: make([]claim, 0, len(modes)), waitingCount: len(modes) + 1, granted: make(chan struct{}), onGrant: onGrant}
	for path, isExclusive := range modes {
		key := lockKey{workspace, path}
		if t[key] == nil {
			t[key] = &lock{}
		}
		result.claims = append(result.claims, claim{ticket: result, key: key, isExclusive: isExclusive})
		added := &result.claims[len(result.claims)-1]
		added.element = t[key].waiting.PushBack(added)
		t.grantWaiting(key)
	}
	result.countGrant()
	return result
}

func (t *ticket) countGrant() {
	if t.waitingCount--; t.waitingCount == 0 {
		close(t.granted)
		t.onGrant()
	}
}

// remove releases or withdraws every claim of the ticket.
func (t lockTable) remove(removed *ticket) {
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
		if current.holderCount > 0 && (current.isExclusive || next.isExclusive) {
			return
		}
		current.waiting.Remove(next.element)
		next.element, current.isExclusive = nil, next.isExclusive
		current.holderCount++
		next.ticket.countGrant()
	}
	if current.holderCount == 0 {
		delete(t, key)
	}
}
