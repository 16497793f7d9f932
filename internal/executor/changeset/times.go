package changeset

import (
	"slices"
	"strings"

	"github.com/quillfern/snapws/internal/format/manifest"
)

// AdvanceSources makes sources newer than floorNanos and keeps their order. A Python module also gets a later second than its other versions.
func AdvanceSources(sources []manifest.Entry, floorNanos int64, versions ...manifest.Tree) []manifest.Entry {
	times := make([]int64, len(sources))
	for index, entry := range sources {
		times[index] = entry.ModifiedNanos
	}
	slices.Sort(times)
	times = slices.Compact(times)
	// The entries stay in path order, in which trees and the mount store take them fastest.
	advanced := slices.Clone(sources)
	for index, entry := range sources {
		rank, _ := slices.BinarySearch(times, entry.ModifiedNanos)
		modifiedNanos := manifest.AdvanceTime(entry.ModifiedNanos, floorNanos, uint32(rank))
		for _, tree := range versions {
			if other := tree.Get(entry.Path); strings.HasSuffix(entry.Path, ".py") && other.Exists() && !other.HasSameContent(entry) {
				modifiedNanos = manifest.AdvanceSecond(modifiedNanos, other.ModifiedNanos)
			}
		}
		advanced[index].ModifiedNanos = modifiedNanos
	}
	return advanced
}
