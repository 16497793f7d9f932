package textmerge

import (
	"cmp"
	"slices"
)

// mergeKeyOrder returns the keys of both sides, with the reorderings of both.
func mergeKeyOrder(base, ours, theirs *jsonObject) []string {
	primary, secondary := theirs, ours
	if theirs.hasOrderOf(base) && !ours.hasOrderOf(base) {
		primary, secondary = ours, theirs
	}
	keys := secondary.insertMissingKeys(primary.applyReordering(base, secondary))
	// Both sides deleting a key is a change of one value, so those keys are merged too.
	for _, key := range base.keys {
		if ours.members[key].value == "" && theirs.members[key].value == "" {
			keys = append(keys, key)
		}
	}
	return keys
}

// insertMissingKeys returns keys with the object's other keys added. Each of those follows as many shared keys as in the object,
// as far as that keeps it between its two shared neighbors. If keys has those reversed, it goes before its successor.
func (o *jsonObject) insertMissingKeys(keys []string) []string {
	var sharedKeys, pending, merged []string
	ranks := map[string]int{}
	for _, key := range keys {
		if _, ok := o.members[key]; ok {
			ranks[key], sharedKeys = len(sharedKeys), append(sharedKeys, key)
		}
	}
	precedingKeys := map[string][]string{}
	sharedCount, predecessorRank := 0, -1
	for _, key := range o.keys {
		rank, isShared := ranks[key]
		if !isShared {
			pending = append(pending, key)
			continue
		}
		nextKey := sharedKeys[min(max(sharedCount, predecessorRank+1), rank)]
		precedingKeys[nextKey] = append(precedingKeys[nextKey], pending...)
		pending, sharedCount, predecessorRank = nil, sharedCount+1, rank
	}
	for _, key := range keys {
		merged = append(append(merged, precedingKeys[key]...), key)
	}
	return append(merged, pending...)
}

// applyReordering returns the object's keys, in which each pair that other has reversed since base is reversed too.
// If those pairs form a cycle with the object's own, no order has them all.
func (o *jsonObject) applyReordering(base, other *jsonObject) []string {
	if other.hasOrderOf(base) {
		return o.keys
	}
	var sharedKeys []string
	for _, key := range o.keys {
		if base.members[key].value != "" && other.members[key].value != "" {
			sharedKeys = append(sharedKeys, key)
		}
	}
	slices.SortStableFunc(sharedKeys, func(first, second string) int {
		if order := other.compareKeys(first, second); order != base.compareKeys(first, second) {
			return order
		}
		return o.compareKeys(first, second)
	})
	return o.insertMissingKeys(sharedKeys)
}

func (o *jsonObject) compareKeys(first, second string) int {
	return cmp.Compare(o.members[first].index, o.members[second].index)
}

// hasOrderOf reports whether the keys that the object shares with base are in base's order.
func (o *jsonObject) hasOrderOf(base *jsonObject) bool {
	listSharedKeys := func(object, other *jsonObject) []string {
		return slices.DeleteFunc(slices.Clone(object.keys), func(key string) bool { return other.members[key].value == "" })
	}
	return slices.Equal(listSharedKeys(o, base), listSharedKeys(base, o))
}

// hasBothReorderings reports whether keys reverses exactly those pairs of base's keys that either side reversed. It takes O(n log n) time.
func hasBothReorderings(keys []string, base, ours, theirs *jsonObject) bool {
	if ours.hasOrderOf(base) || theirs.hasOrderOf(base) {
		return true
	}
	merged := &jsonObject{members: map[string]jsonMember{}}
	for _, key := range keys {
		if base.members[key].value != "" && ours.members[key].value != "" && theirs.members[key].value != "" {
			merged.members[key], merged.keys = jsonMember{index: len(merged.keys)}, append(merged.keys, key)
		}
	}
	count := merged.countReversedPairs
	ourCount, theirCount, mergedCount := count(base, ours), count(base, theirs), count(base, merged)
	hasAll := mergedCount == ourCount+count(ours, merged) && mergedCount == theirCount+count(theirs, merged)
	// A pair that either side reversed differs between exactly two of the three pairs of versions.
	return hasAll && 2*mergedCount == ourCount+theirCount+count(ours, theirs)
}

// countReversedPairs returns the number of pairs of the object's keys whose order differs between first and second.
func (o *jsonObject) countReversedPairs(first, second *jsonObject) (count int) {
	// This Fenwick tree counts the visited keys by their distance from the end of second.
	visitedCounts := make([]int, len(second.keys)+1)
	for _, key := range first.keys {
		if _, ok := o.members[key]; !ok {
			continue
		}
		distance := len(second.keys) - second.members[key].index
		for index := distance; index > 0; index &= index - 1 {
			count += visitedCounts[index]
		}
		for index := distance; index < len(visitedCounts); index += index & -index {
			visitedCounts[index]++
		}
	}
	return count
}
