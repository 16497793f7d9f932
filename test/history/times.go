package history

import (
	"maps"
	"math"
	"slices"
	"time"

	"github.com/quillfern/snapws/internal/dev/bench/tree"
)

// findTouches returns the entries of content whose modification time alone differs from saved.
func findTouches(saved, content tree.Listing) tree.Listing {
	touches := tree.Listing{}
	for path, entry := range content {
		if entry != saved[path] && entry.HasSameContent(saved[path]) {
			touches[path] = entry
		}
	}
	return touches
}

// listSavedTouches returns the touches of p that take effect on generation head. The others yield to another commit's entry.
func (m *model) listSavedTouches(p proposal, head uint64) tree.Listing {
	headContent, baseContent := m.generations[head].content.toListing(), m.generations[p.mountGeneration].content.toListing()
	touches := maps.Clone(p.touches)
	maps.DeleteFunc(touches, func(path string, entry tree.Entry) bool {
		if upstream := headContent[path]; p.Kind == Rebase {
			return !upstream.HasSameContent(entry) || upstream != p.saved[path] && upstream != baseContent[path]
		}
		return entry == headContent[path] || slices.ContainsFunc(m.generations[max(p.mountGeneration, p.bases[path])+1:head+1], func(g generation) bool {
			_, isChanged := g.changes[path]
			return isChanged || g.touches[path].Exists() && g.operation.MountPath != p.MountPath
		})
	})
	return touches
}

// checkDroppedTouches requires a reason for a commit of times alone that created no generation. Both reasons stay true
// once they hold, so the newest head that storage could have had decides.
func (c *checker) checkDroppedTouches(p proposal) {
	latest := c.findLatestHead(p)
	if touches := c.listSavedTouches(p, latest); len(touches) > 0 && c.compareHistory(p, latest) == "" {
		c.addViolation(p.Operation, "P1: the times of %q were not saved, although no commit up to generation %d changed them", touches.ListPaths(), latest)
	}
}

// adoptRebaseTimes checks that the files which a rebase brought in are newer than all that the mount had written, and
// copies the times that it chose into expected. It returns the next localTimes and maxHiddenNanos of mount.
func (c *checker) adoptRebaseTimes(p proposal, expected tree.Listing, mount *mountState) (_ tree.Listing, maxHiddenNanos int64) {
	base, before, observed := c.generations[p.mountGeneration].content.toListing(), p.Content.toListing(), p.Observed.toListing()
	newestNanos, adopted := int64(math.MinInt64), tree.Listing{}
	for path, entry := range before {
		if entry != base[path] && !entry.Mode.IsDir() {
			newestNanos = max(newestNanos, entry.ModifiedNanos)
		}
	}
	if newestNanos == math.MinInt64 && mount.maxHiddenNanos == 0 || !p.IsObserved {
		return adopted, 0
	}
	// The journal's time is not recorded, and is about now.
	maxNanos := max(newestNanos, mount.maxHiddenNanos) + int64(time.Second)
	if before[JournalPath] != base[JournalPath] {
		maxNanos = max(maxNanos, time.Now().UnixNano())
	}
	for path, entry := range expected {
		_, isOwn := p.delta[path]
		isIncoming := !entry.HasSameContent(before[path]) || mount.localTimes[path].Exists() && entry != before[path] && !isOwn
		if hasUnknownTime(path) && (isIncoming || mount.maxHiddenNanos != 0) {
			maxHiddenNanos = maxNanos
		}
		if actual := observed[path]; isIncoming && !entry.Mode.IsDir() && !hasUnknownTime(path) && actual.HasSameContent(entry) {
			if actual.ModifiedNanos <= newestNanos || actual.ModifiedNanos < entry.ModifiedNanos || actual.ModifiedNanos > max(entry.ModifiedNanos, maxNanos) {
				c.addViolation(p.Operation, "the rebase brought in %q with time %d; its saved time is %d, and the mount's newest file has %d",
					path, actual.ModifiedNanos, entry.ModifiedNanos, newestNanos)
			}
			if expected[path] = actual; actual != entry {
				adopted[path] = actual
			}
		}
	}
	return adopted, maxHiddenNanos
}
