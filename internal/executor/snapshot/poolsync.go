package snapshot

import (
	"sync"
	"time"
)

// A poolSyncRecord lets the mounts of one pool share their calls of syncfs, each of which waits for all of the pool's writes.
// One that succeeds shows that the pool has had no writeback error since its descriptor was opened.
type poolSyncRecord struct {
	mutex sync.Mutex
	// The pool had no error from startTime until endTime.
	startTime, endTime time.Time
	// claimTime is when needsSyncfs last asked a mount for an early call.
	claimTime time.Time
}

// addCleanInterval does nothing on nil.
func (r *poolSyncRecord) addCleanInterval(startTime, endTime time.Time) {
	if r == nil {
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if endTime.Before(r.startTime) {
		return
	}
	if startTime.After(r.endTime) || startTime.Before(r.startTime) {
		r.startTime = startTime
	}
	if endTime.After(r.endTime) {
		r.endTime = endTime
	}
}

// needsSyncfs takes the time until which a mount is known to have had no error. r is nil outside a pool.
// At half of maxSyncfsAge it asks one mount for the call, so that the others need not wait for it.
func (r *poolSyncRecord) needsSyncfs(cleanTime, now time.Time) bool {
	if now.Sub(cleanTime) <= maxSyncfsAge {
		return false
	} else if r == nil {
		return true
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	age := now.Sub(r.endTime)
	if cleanTime.Before(r.startTime) || age > maxSyncfsAge {
		return true
	} else if age <= maxSyncfsAge/2 || r.claimTime.After(r.endTime) {
		return false
	}
	r.claimTime = now
	return true
}
