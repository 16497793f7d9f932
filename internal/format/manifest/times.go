package manifest

import "time"

const (
	// timeGap separates a time from one that it must be newer than, also for tools that compare milliseconds.
	timeGap = int64(time.Millisecond)
	// rankStep keeps two ranks distinct as floating-point seconds.
	rankStep = int64(time.Microsecond)
	// maxSecondDrift is how far AdvanceSecond moves a time. A file that is older was given its time on purpose.
	maxSecondDrift = int64(10 * time.Minute)
	// maxAdvancedNanos leaves room to add gaps and ranks without an overflow.
	maxAdvancedNanos = 1<<63 - 1 - int64(24*time.Hour)
)

// BackdatedNanos is the time of an output that must be rebuilt. It is 2 January 1980, the first day that ZIP files can hold in every time zone.
const BackdatedNanos = int64(315_619_200 * time.Second)

// AdvanceTime returns modifiedNanos, or else the earliest time for rank that is newer than floorNanos.
// Files whose ranks ascend with their times keep their order.
func AdvanceTime(modifiedNanos, floorNanos int64, rank uint32) int64 {
	return max(modifiedNanos, min(floorNanos, maxAdvancedNanos)+timeGap+int64(rank)*rankStep)
}

// AdvanceSecond returns a time for the successor of a file that differs from replacedNanos in whole seconds.
// Python takes bytecode for current if the source has the recorded size and second.
func AdvanceSecond(modifiedNanos, replacedNanos int64) int64 {
	if replacedNanos < 0 || replacedNanos > maxAdvancedNanos || modifiedNanos < replacedNanos-maxSecondDrift {
		return modifiedNanos
	}
	return max(modifiedNanos, time.Unix(0, replacedNanos).Truncate(time.Second).Add(time.Second).UnixNano())
}

// WithTime returns the entry with another modification time.
func (e Entry) WithTime(modifiedNanos int64) Entry {
	e.ModifiedNanos = modifiedNanos
	return e
}
