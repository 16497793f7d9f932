package cache

import (
	"cmp"

	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/proto/pb"
)

// Summary describes a cached workspace.
type Summary struct {
	WorkspaceID id.Workspace
	// Generation is the newest one that was complete. Complete is false if chunks of it were lost since.
	Generation manifest.Generation
	Complete   bool
}

// ListWorkspaces describes the workspaces that have had a complete generation.
// A root of which only forks have had one is listed as incomplete at generation 1.
func (c *Cache) ListWorkspaces() []Summary {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	summaries := make([]Summary, 0, len(c.slots))
	for _, s := range c.slots {
		for _, summary := range s.summaries {
			summaries = append(summaries, summary)
		}
		if _, hasRoot := s.summaries[id.Workspace{}]; !hasRoot && len(s.summaries) > 0 {
			summaries = append(summaries, Summary{WorkspaceID: s.id, Generation: 1})
		}
	}
	return summaries
}

// Changed receives after the result of ListWorkspaces changes.
func (c *Cache) Changed() <-chan struct{} { return c.changed }

// setSummary removes the member's summary if key has generation 0.
func (c *Cache) setSummary(s *slot, key TreeKey, complete bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.updateSummary(s, key, complete)
}

// retainSummaries removes those of the members that isKept does not accept.
func (c *Cache) retainSummaries(s *slot, isKept func(forkID id.Workspace) bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for forkID := range s.summaries {
		if !isKept(forkID) {
			c.updateSummary(s, TreeKey{ForkID: forkID}, false)
		}
	}
}

func (c *Cache) updateSummary(s *slot, key TreeKey, complete bool) {
	if old := s.summaries[key.ForkID]; old.Generation == key.Generation && old.Complete == complete {
		return
	}
	select {
	case c.changed <- struct{}{}:
	default:
	}
	s.putSummary(key, complete)
	s.dirty = true
}

func (s *slot) putSummary(key TreeKey, complete bool) {
	if key.Generation == 0 {
		delete(s.summaries, key.ForkID)
	} else {
		s.summaries[key.ForkID] = Summary{WorkspaceID: cmp.Or(key.ForkID, s.id), Generation: key.Generation, Complete: complete}
	}
}

func (s *slot) encodeSummaries() *pb.CacheSummary {
	record := &pb.CacheSummary{WorkspaceId: s.id.Bytes(), UsedNs: s.usedTime.UnixNano()}
	for forkID, summary := range s.summaries {
		if forkID.IsZero() {
			record.Generation, record.Complete = uint64(summary.Generation), summary.Complete
		} else {
			record.Forks = append(record.Forks, &pb.CacheSummary{WorkspaceId: forkID.Bytes(), Generation: uint64(summary.Generation), Complete: summary.Complete})
		}
	}
	return record
}

func (s *slot) decodeSummaries(record *pb.CacheSummary) {
	clear(s.summaries)
	s.putSummary(decodeKey(nil, record.GetGeneration()), record.GetComplete())
	for _, fork := range record.GetForks() {
		s.putSummary(decodeKey(fork.GetWorkspaceId(), fork.GetGeneration()), fork.GetComplete())
	}
}
