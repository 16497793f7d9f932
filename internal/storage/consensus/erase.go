package consensus

import (
	"context"
	"time"
)

const (
	erasurePollInterval = 100 * time.Millisecond
	// erasureSessionTimeout replaces sessionTimeout during an erasure, which waits for every older view of the state.
	erasureSessionTimeout = 5 * time.Second
)

// EraseDeleted removes from this member's files the log up to index, which it has applied, and the values that were deleted from keyRanges of the state.
// A member that is down and has not reached index will need a snapshot.
func (n *Node) EraseDeleted(ctx context.Context, index uint64, keyRanges [][2][]byte) error {
	if !n.addUser() {
		return ErrStopped
	}
	defer n.users.Done()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(n.lifetime, cancel)()
	n.users.Go(func() {
		for ticks := time.Tick(erasurePollInterval); ctx.Err() == nil; _, _ = receive(ctx, n, ticks) {
			n.sessions.closeIdle(erasureSessionTimeout)
		}
	})
	if err := n.store.EraseState(ctx, keyRanges); err != nil {
		return err
	}
	for ticks := time.Tick(erasurePollInterval); ; {
		if isTruncated, err := n.store.IsTruncated(index); err != nil {
			return err
		} else if isTruncated {
			return n.store.EraseLog(ctx, index)
		}
		n.post(ctx, func() {
			if n.sessions.getHoldIndex() >= index {
				n.core.TruncateLog(index)
			}
		})
		if _, err := receive(ctx, n, ticks); err != nil {
			return err
		}
	}
}
