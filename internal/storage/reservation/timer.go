package reservation

import "time"

const (
	// maxTimerInterval is how soon a timer notices a pause, or a deadline that has moved to an earlier time.
	maxTimerInterval = 100 * time.Millisecond
	// catchUpFactor times the last callback's lateness is the time in which this node reads the requests that arrived meanwhile.
	catchUpFactor = 4
)

// A deadlineTimer does not blame an executor for a pause of this node, during which its renewal or commit may have arrived.
// It runs at short intervals, and adds the lateness of each callback to the deadline.
type deadlineTimer struct {
	*time.Timer
	dueTime, deadline time.Time
	// pausedTime is the sum of the lateness since deadline last changed.
	pausedTime time.Duration
	// isCatchingUp says that the deadline has passed, and that the timer was set once more.
	isCatchingUp bool
}

// startTimer runs callback after delay at the latest. callback calls postpone.
func startTimer(delay time.Duration, callback func()) *deadlineTimer {
	delay = min(delay, maxTimerInterval)
	return &deadlineTimer{dueTime: time.Now().Add(delay), Timer: time.AfterFunc(delay, callback)}
}

// postpone sets the timer again, and returns true, unless the executor has missed deadline.
func (t *deadlineTimer) postpone(deadline time.Time) bool {
	now := time.Now()
	lateness := now.Sub(t.dueTime)
	if !deadline.Equal(t.deadline) {
		t.deadline, t.pausedTime, t.isCatchingUp = deadline, 0, false
	}
	t.pausedTime += lateness
	delay := min(deadline.Add(t.pausedTime).Sub(now), maxTimerInterval)
	if delay <= 0 {
		if delay = min(catchUpFactor*lateness, Timeout); delay <= 0 || t.isCatchingUp {
			return false
		}
		t.isCatchingUp = true
	}
	t.dueTime = now.Add(delay)
	t.Reset(delay)
	return true
}
