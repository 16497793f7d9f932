package cache

import "time"

// A mount's read that the disk fails reaches no process of the executor, and changes no stamp. But Btrfs counts such errors,
// so a pin hashes its segments if that count has changed during its life. See journal/bugs/failed-disk-read-leaves-no-record.md.

// A readErrorSample is a result of Config.CountReadErrors, and a time just after that call.
type readErrorSample struct {
	count uint64
	time  time.Time
}

func (c *Cache) sampleReadErrors() readErrorSample {
	return readErrorSample{c.config.CountReadErrors(), time.Now()}
}

// verifyAfterReadErrors marks those of segments as damaged that an error since the pin's last check has left unreadable.
func (p *Pin) verifyAfterReadErrors(segments []*Segment) {
	c := p.workspace.cache
	if sample := c.sampleReadErrors(); sample.count != p.readErrorCount.Load() {
		for _, segment := range segments {
			segment.verifyAfter(c, sample)
		}
		p.readErrorCount.Store(sample.count)
	}
}

// scheduleScrubAfterReadErrors is for a mount that ends without a check, as that of a failed run does. The scrub precedes the next pin.
func (p *Pin) scheduleScrubAfterReadErrors() {
	if p.holder.IsZero() || p.workspace.cache.config.CountReadErrors() == p.readErrorCount.Load() {
		return
	}
	for _, segment := range p.segments {
		segment.mutex.Lock()
		segment.scrubTime, segment.mayHideChange = time.Now(), true
		segment.mutex.Unlock()
	}
}

// verifyAfter hashes the segment, unless another call began to after the errors of sample. Errors that follow cause no repeat.
func (s *Segment) verifyAfter(c *Cache, sample readErrorSample) {
	s.verifyMutex.Lock()
	defer s.verifyMutex.Unlock()
	if s.verifiedSample.count == sample.count || s.verifiedSample.time.After(sample.time) || s.getState() == stateDamaged {
		return
	}
	if s.verifiedSample = c.sampleReadErrors(); !s.verify() {
		s.seal(stateDamaged)
	}
}
