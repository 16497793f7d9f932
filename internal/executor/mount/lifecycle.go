// Package mount has the table of an executor's mounts, and the lifecycle and the lock of each. It knows nothing of their content.
//
//	Creating ----> Mounted <---- Unrecovered
//	                 ^ |            ^ |
//	                 | v            | v
//	                 Ending         Ending          every phase ----> Removed
//
// Invariants:
//
//   - Only the holder of a mount's lock changes its phase. Any goroutine may read it.
//   - The lock never outlives its call, and Removed is final. So a call that acquires a mount checks its phase first.
//   - Lock order: a mount's lock, and then the table's mutex. No call waits for one mount's lock while it has another.
package mount

import (
	"fmt"
	"sync/atomic"
)

// Phase is the position of a mount in its lifecycle.
type Phase int32

const (
	// Creating has a directory in the table, and no client has seen it.
	Creating Phase = iota
	// Unrecovered was stored by an earlier process, and has no snapshot yet.
	Unrecovered
	// Mounted has its snapshot.
	Mounted
	// Ending is in a call that may remove it. A call that would use the mount without the lock waits for that one instead.
	Ending
	// Removed has left the table.
	Removed
)

func (p Phase) String() string {
	return [...]string{"creating", "unrecovered", "mounted", "ending", "removed"}[p]
}

// Lifecycle is the part of a table's entry that this package manages. The zero value is Creating.
type Lifecycle struct {
	// Directory has its symbolic links resolved. The table sets it and Lock.
	Directory string
	Lock      *Lock
	phase     atomic.Int32
	// The lock guards the other fields. stablePhase is the phase to which Ending returns.
	stablePhase Phase
	recoveryErr error
}

// GetLifecycle implements Entry for a type that embeds l.
func (l *Lifecycle) GetLifecycle() *Lifecycle { return l }

// GetPhase needs no lock.
func (l *Lifecycle) GetPhase() Phase { return Phase(l.phase.Load()) }

// IsRemoved reports whether the phase is Removed.
func (l *Lifecycle) IsRemoved() bool { return l.GetPhase() == Removed }

// GetRecoveryError says why the mount has no snapshot, from MarkUnrecovered until MarkMounted.
func (l *Lifecycle) GetRecoveryError() error { return l.recoveryErr }

// MarkUnrecovered follows the loading of a stored mount, and each failed recovery.
func (l *Lifecycle) MarkUnrecovered(cause error) {
	l.setStablePhase(Unrecovered)
	l.recoveryErr = cause
}

// MarkMounted follows the creation or the recovery of the snapshot.
func (l *Lifecycle) MarkMounted() {
	l.setStablePhase(Mounted)
	l.recoveryErr = nil
}

func (l *Lifecycle) setStablePhase(next Phase) {
	if l.stablePhase != Creating && l.stablePhase != Unrecovered {
		panic(fmt.Sprintf("the mount at %q is %v, and cannot become %v", l.Directory, l.stablePhase, next))
	}
	if l.stablePhase = next; l.GetPhase() != Ending {
		l.phase.Store(int32(next))
	}
}

// BeginEnding makes the phase Ending until finish is called, unless the mount is removed first. Calls can nest.
//
// A call without the lock records its interest in the mount and then reads the phase. The holder calls BeginEnding and then reads that
// record. So either the holder sees the interest, or the other call waits for the holder's result.
func (l *Lifecycle) BeginEnding() (finish func()) {
	if phase := l.GetPhase(); phase == Ending || phase == Removed {
		return func() {}
	}
	l.phase.Store(int32(Ending))
	return func() { l.phase.Store(int32(l.stablePhase)) }
}

func (l *Lifecycle) markRemoved() {
	l.stablePhase = Removed
	l.phase.Store(int32(Removed))
}
