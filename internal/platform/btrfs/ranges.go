package btrfs

import (
	"cmp"
	"slices"
)

// A Range has the bytes from Start up to, but not including, End.
type Range struct{ Start, End int64 }

// GetLength returns the number of bytes in r.
func (r Range) GetLength() int64 { return r.End - r.Start }

// CompareRanges orders ranges by their start.
func CompareRanges(a, b Range) int { return cmp.Compare(a.Start, b.Start) }

// MergeRanges sorts ranges in place, and joins those that overlap or are adjacent.
func MergeRanges(ranges []Range) []Range {
	slices.SortFunc(ranges, CompareRanges)
	merged := ranges[:0]
	for _, r := range ranges {
		if last := len(merged) - 1; last >= 0 && r.Start <= merged[last].End {
			merged[last].End = max(merged[last].End, r.End)
		} else {
			merged = append(merged, r)
		}
	}
	return merged
}

// SubtractRanges returns the parts of ranges that are not in excluded. Both are results of MergeRanges.
func SubtractRanges(ranges, excluded []Range) (difference []Range) {
	for _, r := range ranges {
		for ; len(excluded) > 0 && excluded[0].Start < r.End; excluded = excluded[1:] {
			if r.Start < excluded[0].Start {
				difference = append(difference, Range{r.Start, excluded[0].Start})
			}
			if r.Start = max(r.Start, excluded[0].End); r.Start >= r.End {
				break
			}
		}
		if r.Start < r.End {
			difference = append(difference, r)
		}
	}
	return difference
}
