package mount

import (
	"cmp"
	"iter"
	"maps"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/internal/platform/metrics"
)

// MaxCount keeps a session's live IDs within what one renewal can list.
const MaxCount = 16384

// ErrDraining refuses a new mount.
var ErrDraining = apierror.New(apierror.Unavailable, "the executor is draining, and takes no new mounts")

var openMounts = metrics.Factory.NewGauge(prometheus.GaugeOpts{Name: "snapws_mounts", Help: "Mounts on this executor."})

// Entry is a pointer to a type that embeds a Lifecycle.
type Entry interface{ GetLifecycle() *Lifecycle }

// Table maps directories to mounts, none of which is inside another. The zero value is empty.
type Table[E Entry] struct {
	// IsDraining refuses new entries.
	IsDraining atomic.Bool
	mutex      sync.RWMutex
	entries    map[string]E
	// descendantCounts has the number of entries below each directory that has any.
	descendantCounts map[string]int
}

// FindOrAdd returns the entry at directory, not acquired. If there is none, it adds and returns created, acquired and in phase Creating.
func (t *Table[E]) FindOrAdd(directory string, created E) (entry E, isNew bool, err error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if existing, isFound := t.entries[directory]; isFound {
		return existing, false, nil
	}
	if outer := t.findOuter(directory); outer != "" {
		return entry, false, apierror.New(apierror.InvalidArgument, "%q is inside the mount at %q", directory, outer)
	}
	// A mount that is still being made has no directory yet, so the target can be empty although it will contain that one.
	if t.descendantCounts[directory] > 0 {
		for inner := range t.entries {
			if manifest.IsWithin(inner, directory) {
				return entry, false, apierror.New(apierror.InvalidArgument, "%q contains the mount at %q", directory, inner)
			}
		}
	}
	if t.IsDraining.Load() {
		return entry, false, ErrDraining
	}
	if len(t.entries) >= MaxCount {
		return entry, false, apierror.New(apierror.Busy, "this executor has its limit of %d mounts", MaxCount)
	}
	t.add(directory, created).Lock.TryAcquire() // No other call has found it yet.
	return created, true, nil
}

// AddStored adds the mount of an earlier process in phase Unrecovered, without checks, before the executor serves.
func (t *Table[E]) AddStored(directory string, stored E, recoveryErr error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.add(directory, stored).MarkUnrecovered(recoveryErr)
}

func (t *Table[E]) add(directory string, entry E) *Lifecycle {
	if t.entries == nil {
		t.entries, t.descendantCounts = map[string]E{}, map[string]int{}
	}
	t.countInAncestors(directory, 1)
	lifecycle := entry.GetLifecycle()
	lifecycle.Directory, lifecycle.Lock, t.entries[directory] = directory, NewLock(), entry
	openMounts.Inc()
	return lifecycle
}

func (t *Table[E]) countInAncestors(directory string, increment int) {
	for directory != filepath.Dir(directory) {
		directory = filepath.Dir(directory)
		if t.descendantCounts[directory] += increment; t.descendantCounts[directory] == 0 {
			delete(t.descendantCounts, directory)
		}
	}
}

// Get returns the entry at directory, not acquired, or the zero value.
func (t *Table[E]) Get(directory string) E {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return t.entries[directory]
}

// FindOuter returns the directory of the mount that contains directory, or "".
func (t *Table[E]) FindOuter(directory string) string {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return t.findOuter(directory)
}

func (t *Table[E]) findOuter(directory string) string {
	for directory != "/" {
		directory = filepath.Dir(directory)
		if _, isFound := t.entries[directory]; isFound {
			return directory
		}
	}
	return ""
}

// All yields the entries in any order. It holds the table's mutex, so the loop must not use the table.
func (t *Table[E]) All() iter.Seq[E] {
	return func(yield func(E) bool) {
		t.mutex.RLock()
		defer t.mutex.RUnlock()
		maps.Values(t.entries)(yield)
	}
}

// List returns the entries in the order of their directories.
func (t *Table[E]) List() []E {
	entries := slices.Collect(t.All())
	slices.SortFunc(entries, func(a, b E) int { return cmp.Compare(a.GetLifecycle().Directory, b.GetLifecycle().Directory) })
	return entries
}

// Remove takes an acquired entry out of the table, and makes its phase Removed.
func (t *Table[E]) Remove(entry E) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	entry.GetLifecycle().markRemoved()
	delete(t.entries, entry.GetLifecycle().Directory)
	t.countInAncestors(entry.GetLifecycle().Directory, -1)
	openMounts.Dec()
}
