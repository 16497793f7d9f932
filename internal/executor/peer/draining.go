package peer

import (
	"context"
	"time"
)

// SetDraining makes Locate, on every executor, leave this one out or list it again. It still serves its peers.
// It returns once the reachable trackers know, or ctx ends.
func (n *Network) SetDraining(ctx context.Context, isDraining bool) {
	n.isDraining.Store(isDraining)
	for !n.isDrainingAnnounced() {
		n.requestAnnounce()
		select {
		case <-ctx.Done():
			return
		case <-time.After(minAnnounceInterval):
		}
	}
}

// SetDiskHung is a second reason to be left out, and does not wait.
func (n *Network) SetDiskHung(isHung bool) {
	n.isDiskHung.Store(isHung)
	n.requestAnnounce()
}

func (n *Network) isUnlisted() bool { return n.isDraining.Load() || n.isDiskHung.Load() }

func (n *Network) isDrainingAnnounced() bool {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for _, member := range n.listMembers() {
		if n.getTracker(member).isDraining != n.isUnlisted() && !n.health.IsSuspect(member) {
			return false
		}
	}
	return true
}
