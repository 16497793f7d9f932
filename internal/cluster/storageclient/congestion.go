package storageclient

import "time"

// congestionGracePeriod covers a change of leader. The new one has seen no backlog yet,
// and all the commits that waited for it would send their content inline at once.
const congestionGracePeriod = 5 * time.Second

// logCongestion lasts from a response with is_log_congested until congestionGracePeriod after the first one without.
type logCongestion struct {
	isReported bool
	endTime    time.Time
}

func (c *logCongestion) record(isReported bool) {
	if c.isReported && !isReported {
		c.endTime = time.Now().Add(congestionGracePeriod)
	}
	c.isReported = isReported
}

func (c *logCongestion) isActive() bool { return c.isReported || time.Now().Before(c.endTime) }
