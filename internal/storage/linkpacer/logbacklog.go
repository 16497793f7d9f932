package linkpacer

import (
	"slices"
	"time"

	"github.com/quillfern/snapws/internal/platform/failpoint"
)

// Raft's streams cannot be paced, and every commit waits behind the inline content in them. So a leader whose link does not keep up with them
// has the executors put content in packs, which are paced and cross its link at most once. See journal/link-pacing.md.
const (
	// A stream has a backlog if it needs maxUnsentDelay for its unsent bytes, of which it has at least minUnsentBytes.
	maxUnsentDelay, minUnsentBytes = 50 * time.Millisecond, 64 << 10
	// A peer that got nothing for maxIdleTime, which is many heartbeats, is no follower.
	maxIdleTime = time.Second
	// logCongestionPeriod follows a backlog, and each pause within such a period. The packs end the backlog at once, so only pauses show that the load goes on.
	logCongestionPeriod = 5 * time.Second
	// An upload that waits for maxUploadWait shows a saturated link only within saturationPeriod of a pause. Otherwise the rate is still growing.
	maxUploadWait, saturationPeriod = 250 * time.Millisecond, 30 * time.Second
)

// CheckLogCongestion starts a logCongestionPeriod if the streams to most followers have a backlog, and returns IsLogCongested.
// One slow follower delays no commit.
func (p *Pacer) CheckLogCongestion() bool {
	if p.streams.hasStreams.Load() && p.streams.hasMajorityBacklog() {
		p.logCongestionTime.Store(new(time.Now()))
	}
	return p.IsLogCongested()
}

func (p *Pacer) prolongLogCongestion() {
	if p.IsLogCongested() {
		p.logCongestionTime.Store(new(time.Now()))
	}
}

// recordUploadWait starts a logCongestionPeriod if uploads queue for a saturated link. Their content would otherwise return to the log
// at once, when the period ends or this node becomes the leader.
func (p *Pacer) recordUploadWait(start time.Time) {
	if pauseTime := p.pauseTime.Load(); pauseTime != nil && time.Since(*pauseTime) < saturationPeriod && time.Since(start) >= maxUploadWait {
		p.logCongestionTime.Store(new(time.Now()))
	}
}

// IsLogCongested reports whether a logCongestionPeriod is running.
func (p *Pacer) IsLogCongested() bool {
	start := p.logCongestionTime.Load()
	return start != nil && time.Since(*start) < logCongestionPeriod || failpoint.Override("linkpacer.log-congested", 0) == 1
}

func (m *streamMonitor) hasMajorityBacklog() bool {
	m.mutex.Lock()
	streams := slices.Clone(m.streams)
	m.mutex.Unlock()
	hasBacklog, backlogCount := map[string]bool{}, 0
	for _, s := range streams {
		info, err := s.readInfo()
		if err != nil || info.Notsent_bytes == 0 && time.Duration(info.Last_data_sent)*time.Millisecond > maxIdleTime {
			continue
		}
		isBehind := float64(info.Notsent_bytes) >= max(float64(info.Delivery_rate)*maxUnsentDelay.Seconds(), minUnsentBytes)
		if isBehind && !hasBacklog[s.peerAddress] {
			backlogCount++
		}
		hasBacklog[s.peerAddress] = hasBacklog[s.peerAddress] || isBehind
	}
	return 2*backlogCount > len(hasBacklog)
}
