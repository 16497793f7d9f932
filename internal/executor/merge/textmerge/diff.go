package textmerge

import (
	"slices"
	"sort"
)

// A hunk replaces the base's lines [start, end) with lines.
//
// Repeated lines allow several alignments of a side with the base, and the side's author meant only one.
// A hunk therefore covers every line on which the plausible alignments disagree, even if it then replaces
// some lines with themselves. Invariant: a line outside all hunks has the same counterpart in each of them.
type hunk struct {
	start, end int
	lines      []string
}

// isBefore reports whether the hunk ends before next, a hunk of the other side, with an unchanged line between their edits.
//
// That line may be part of one hunk, since every alignment then gives the same merge. Next to an insertion it must be blank:
// any other line may be what the insertion refers to, as with a comment above one of two functions that start alike.
// As in Git's diff, an edit that can slide along repeated lines counts as being at its last position.
func (h hunk) isBefore(next hunk, base []string) bool {
	if h.end != next.start {
		return h.end < next.start
	}
	isSeparator := func(line string) bool { return h.start < h.end && next.start < next.end || isBlank(line) }
	if next.start < next.end && len(next.lines) > 0 && next.lines[0] == base[next.start] && isSeparator(next.lines[0]) {
		return true
	}
	sharedLength := min(len(h.lines), h.end-h.start)
	slidesToEnd := slices.Equal(h.lines[:sharedLength], base[h.start:h.start+sharedLength])
	return !slidesToEnd && h.lines[len(h.lines)-1] == base[h.end-1] && isSeparator(base[h.end-1])
}

// findInsertionRange returns the first and last base index at which the hunk is a pure insertion. first exceeds last if there is none.
func (h hunk) findInsertionRange(base []string) (first, last int) {
	replaced := base[h.start:h.end]
	if len(h.lines) <= len(replaced) {
		return h.end + 1, h.end
	}
	prefixLength, suffixLength := 0, 0
	for prefixLength < len(replaced) && replaced[prefixLength] == h.lines[prefixLength] {
		prefixLength++
	}
	for suffixLength < len(replaced) && replaced[len(replaced)-1-suffixLength] == h.lines[len(h.lines)-1-suffixLength] {
		suffixLength++
	}
	return h.end - suffixLength, h.start + prefixLength
}

// getInsertedLines returns what the hunk inserts at index, which must be in its insertion range.
func (h hunk) getInsertedLines(index int) []string {
	return h.lines[index-h.start : len(h.lines)-(h.end-index)]
}

type linePair struct{ base, side int }

// findHunks returns the ascending hunks that turn base into side. At least one unchanged line separates two of them.
func findHunks(base, side []string) []hunk {
	var hunks []hunk
	var next linePair
	keepLine := func(pair linePair) {
		if !slices.Equal(base[next.base:pair.base], side[next.side:pair.side]) {
			hunks = append(hunks, hunk{next.base, pair.base, side[next.side:pair.side]})
		}
		next = linePair{pair.base + 1, pair.side + 1}
	}
	uniquePairs := findUniquePairs(base, side)
	isUniqueInBase, isUniqueInSide := make([]bool, len(base)), make([]bool, len(side))
	for _, pair := range uniquePairs {
		isUniqueInBase[pair.base], isUniqueInSide[pair.side] = true, true
	}
	gaps := aligner{remainingCells: maxTotalCells}
	for _, anchor := range append(selectAnchors(uniquePairs), linePair{len(base), len(side)}) {
		start := next
		baseGap, sideGap := base[start.base:anchor.base], side[start.side:anchor.side]
		// A unique line that is no anchor has moved, and any repeated line near it may have moved with it.
		hasMove := slices.Contains(isUniqueInBase[start.base:anchor.base], true) || slices.Contains(isUniqueInSide[start.side:anchor.side], true)
		if !hasMove && !slices.Equal(baseGap, sideGap) {
			for _, pair := range gaps.findStablePairs(baseGap, sideGap) {
				keepLine(linePair{start.base + pair.base, start.side + pair.side})
			}
		}
		keepLine(anchor)
	}
	return hunks
}

// findUniquePairs returns the lines that occur exactly once in base and once in side, in base order.
func findUniquePairs(base, side []string) []linePair {
	var pairs []linePair
	baseIndexes, sideIndexes := indexUniqueLines(base), indexUniqueLines(side)
	for index, line := range base {
		if sideIndex, ok := sideIndexes[line]; ok && sideIndex >= 0 && baseIndexes[line] >= 0 {
			pairs = append(pairs, linePair{index, sideIndex})
		}
	}
	return pairs
}

// indexUniqueLines maps each line to its index, or to -1 if it is repeated.
func indexUniqueLines(lines []string) map[string]int {
	indexes := make(map[string]int, len(lines))
	for index, line := range lines {
		if _, ok := indexes[line]; ok {
			index = -1
		}
		indexes[line] = index
	}
	return indexes
}

// selectAnchors returns the pairs that belong to every longest subsequence that also ascends in side.
func selectAnchors(pairs []linePair) []linePair {
	// lengths[i] is the length of the longest ascending subsequence that ends with pairs[i].
	lengths := make([]int, len(pairs))
	var tails []int
	for index, pair := range pairs {
		length := sort.SearchInts(tails, pair.side)
		if length == len(tails) {
			tails = append(tails, 0)
		}
		tails[length], lengths[index] = pair.side, length+1
	}
	// A pair is in a longest subsequence if a later pair of the next length is, and follows it in side.
	candidates := make([][]linePair, len(tails)+1)
	for index, pair := range slices.Backward(pairs) {
		length := lengths[index]
		if successors := candidates[length]; length == len(tails) || len(successors) > 0 && successors[len(successors)-1].side > pair.side {
			candidates[length-1] = append(candidates[length-1], pair)
		}
	}
	return slices.Concat(slices.DeleteFunc(candidates, func(pairs []linePair) bool { return len(pairs) != 1 })...)
}
