package textmerge

import (
	"slices"
	"sort"

	"github.com/aymanbagabas/go-udiff/lcs"
)

// A hunk replaces the base's lines [start, end) with lines.
type hunk struct {
	start, end int
	lines      []string
}

func (h hunk) isInsertion() bool { return h.start == h.end }
func (h hunk) isDeletion() bool  { return len(h.lines) == 0 }

// findHunks returns the ascending, disjoint hunks that turn base into side.
func findHunks(base, side []string) []hunk {
	var hunks []hunk
	baseStart, sideStart := 0, 0
	for _, anchor := range append(findAnchors(base, side), linePair{len(base), len(side)}) {
		if baseStart < anchor.base || sideStart < anchor.side {
			for _, diff := range lcs.DiffLines(base[baseStart:anchor.base], side[sideStart:anchor.side]) {
				hunks = append(hunks, hunk{baseStart + diff.Start, baseStart + diff.End, slices.Clip(side[sideStart+diff.ReplStart : sideStart+diff.ReplEnd])})
			}
		}
		baseStart, sideStart = anchor.base+1, anchor.side+1
	}
	slideHunks(base, hunks)
	return hunks
}

type linePair struct{ base, side int }

// findAnchors returns lines that stay: the common prefix and, after it, the longest ascending run of
// lines that occur once on each side. The library's search is bounded and returns one coarse hunk
// past about a hundred edits, which would be a false conflict, so it gets only the gaps between anchors.
func findAnchors(base, side []string) []linePair {
	var anchors []linePair
	start := 0
	for ; start < min(len(base), len(side)) && base[start] == side[start]; start++ {
		anchors = append(anchors, linePair{start, start})
	}
	baseIndexes, sideIndexes := indexUniqueLines(base, start), indexUniqueLines(side, start)
	type link struct {
		linePair
		previous *link
	}
	var tails []*link
	for index := start; index < len(base); index++ {
		sideIndex, ok := sideIndexes[base[index]]
		if !ok || sideIndex < 0 || baseIndexes[base[index]] < 0 {
			continue
		}
		next := &link{linePair: linePair{index, sideIndex}}
		length := sort.Search(len(tails), func(i int) bool { return tails[i].side > sideIndex })
		if length > 0 {
			next.previous = tails[length-1]
		}
		if length == len(tails) {
			tails = append(tails, nil)
		}
		tails[length] = next
	}
	anchors = append(anchors, make([]linePair, len(tails))...)
	if len(tails) > 0 {
		for index, current := len(anchors)-1, tails[len(tails)-1]; current != nil; index, current = index-1, current.previous {
			anchors[index] = current.linePair
		}
	}
	return anchors
}

// indexUniqueLines maps each line from start on to its index, or to -1 if it is repeated.
func indexUniqueLines(lines []string, start int) map[string]int {
	indexes := make(map[string]int, len(lines)-start)
	for index := start; index < len(lines); index++ {
		if _, ok := indexes[lines[index]]; ok {
			indexes[lines[index]] = -1
		} else {
			indexes[lines[index]] = index
		}
	}
	return indexes
}

// slideHunks moves each insertion and deletion as far down as repeated lines allow. Both sides then
// agree on an ambiguous position, so records that end in the same line do not interleave.
func slideHunks(base []string, hunks []hunk) {
	limit := len(base)
	for index := len(hunks) - 1; index >= 0; index-- {
		h := &hunks[index]
		for h.end < limit {
			if h.isInsertion() && len(h.lines) > 0 && h.lines[0] == base[h.end] {
				h.lines = append(h.lines[1:], base[h.end])
			} else if !h.isDeletion() || base[h.start] != base[h.end] {
				break
			}
			h.start, h.end = h.start+1, h.end+1
		}
		limit = h.start
	}
}
