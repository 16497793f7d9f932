package snapshot

import (
	"math"
	"time"
)

const reasonTimeRange = "modification time outside the years 1678 to 2262, saved as the nearest time within them"

// isSaturated reports whether convertToNanos has reached one of its bounds.
func isSaturated(nanos int64) bool {
	const bound = (math.MaxInt64/int64(time.Second) - 1) * int64(time.Second)
	return nanos >= bound || nanos < -bound+int64(time.Second)
}

// isRoundedTime reports whether version has the time that its file system keeps when it is given savedNanos.
// Some keep whole seconds or 32 bits of them, and what they drop is not a change by the run.
func isRoundedTime(savedNanos int64, version fileVersion) bool {
	seconds := time.Unix(0, savedNanos).Unix()
	if limited := min(max(seconds, math.MinInt32), math.MaxInt32); limited != seconds && version.modifiedNanos == limited*int64(time.Second) {
		return true
	}
	keepsSeconds := version.changedNanos != 0 && version.changedNanos%int64(time.Second) == 0
	return keepsSeconds && version.modifiedNanos == seconds*int64(time.Second)
}
