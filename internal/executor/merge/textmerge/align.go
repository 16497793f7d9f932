package textmerge

import (
	"math"
	"slices"
)

// The cost model of an alignment. A run of inserted or deleted lines costs gapOpenCost, plus 1 for each line.
// See journal/text-merge.md for the alternatives.
const (
	gapOpenCost     = 3
	replacementCost = 2
	// costTolerance is how much more than the cheapest alignment a plausible one may cost. It admits two more replaced
	// lines, but not reading a kept or replaced line as a deletion and an insertion, which could slide along any repeated lines.
	costTolerance = 4
	infiniteCost  = math.MaxInt32 / 2
)

const (
	// maxGapCells bounds the memory of one alignment, at 8 bytes a cell.
	maxGapCells = 8 << 20
	// maxTotalCells bounds the time of all alignments of one side.
	maxTotalCells = 64 << 20
)

// aligner aligns the gaps between anchors, with affine gap costs in a band around the diagonal (Gotoh's algorithm).
type aligner struct{ remainingCells int }

// cell holds the least costs of aligning two prefixes: in any way, and by ending with a deletion.
type cell struct{ best, deletion int32 }

// band is the part of the cost matrix in which sideIndex - baseIndex is in [low, high].
type band struct{ low, high, sideLength int }

func (b band) getWidth() int              { return min(b.sideLength, b.high-b.low) + 1 }
func (b band) getFirstColumn(row int) int { return max(0, row+b.low) }
func (b band) getLastColumn(row int) int  { return min(b.sideLength, row+b.high) }
func (b band) getOffset(row, column int) int {
	return row*b.getWidth() + column - b.getFirstColumn(row)
}
func (b band) hasCell(row, column int) bool {
	return column >= b.getFirstColumn(row) && column <= b.getLastColumn(row)
}

// findStablePairs returns, in order, the equal lines that every plausible alignment matches.
// It returns none beyond the limits on cells, which can only turn a merge into a conflict.
func (a *aligner) findStablePairs(base, side []string) []linePair {
	if len(base) == 0 || len(side) == 0 {
		return nil
	}
	growth := len(side) - len(base)
	for margin := 4; ; margin *= 2 {
		area := band{min(0, growth) - margin, max(0, growth) + margin, len(side)}
		cellCount := (len(base) + 1) * area.getWidth()
		if cellCount > min(maxGapCells, a.remainingCells) {
			return nil
		}
		a.remainingCells -= cellCount
		forward := make([]cell, cellCount)
		computeCosts(base, side, area, func(row, column int, costs cell) { forward[area.getOffset(row, column)] = costs })
		maxCost := forward[area.getOffset(len(base), len(side))].best + costTolerance
		leastCostOutside := max(growth, -growth) + 2*(margin+1+gapOpenCost)
		if int(maxCost) < leastCostOutside || margin >= min(len(base), len(side)) {
			return selectStablePairs(base, side, area, forward, maxCost)
		}
	}
}

// selectStablePairs adds the costs of the suffixes to those of the prefixes in forward, which gives the least cost of each edit of each line.
func selectStablePairs(base, side []string, area band, forward []cell, maxCost int32) []linePair {
	// editCounts has the number of plausible edits of each line of base, and counterparts the side's line that one of them keeps, or -1.
	editCounts, counterparts := make([]int, len(base)), slices.Repeat([]int{-1}, len(base))
	reversedBase, reversedSide := slices.Clone(base), slices.Clone(side)
	slices.Reverse(reversedBase)
	slices.Reverse(reversedSide)
	computeCosts(reversedBase, reversedSide, area, func(baseSuffixLength, sideSuffixLength int, suffix cell) {
		row, column := len(base)-baseSuffixLength, len(side)-sideSuffixLength
		if row > 0 && column > 0 && forward[area.getOffset(row-1, column-1)].best+getPairCost(base[row-1], side[column-1])+suffix.best <= maxCost {
			if editCounts[row-1]++; base[row-1] == side[column-1] {
				counterparts[row-1] = column - 1
			}
		}
		// The prefix and the suffix both include the deletion of base[row], and the opening of its run.
		if row < len(base) && area.hasCell(row+1, column) && forward[area.getOffset(row+1, column)].deletion-(gapOpenCost+1)+suffix.deletion <= maxCost {
			editCounts[row]++
		}
	})
	var pairs []linePair
	for index, counterpart := range counterparts {
		if editCounts[index] == 1 && counterpart >= 0 {
			pairs = append(pairs, linePair{index, counterpart})
		}
	}
	return pairs
}

// computeCosts calls visit with the costs of aligning base[:row] with side[:column], for each cell of area.
func computeCosts(base, side []string, area band, visit func(row, column int, costs cell)) {
	unreachable := cell{infiniteCost, infiniteCost}
	previous, current := slices.Repeat([]cell{unreachable}, len(side)+1), slices.Repeat([]cell{unreachable}, len(side)+1)
	for row := range len(base) + 1 {
		left, insertion := int32(infiniteCost), int32(infiniteCost)
		for column := area.getFirstColumn(row); column <= area.getLastColumn(row); column++ {
			insertion = min(insertion+1, left+gapOpenCost+1, infiniteCost)
			deletion := min(previous[column].deletion+1, previous[column].best+gapOpenCost+1, infiniteCost)
			best := min(insertion, deletion)
			if row > 0 && column > 0 {
				best = min(best, previous[column-1].best+getPairCost(base[row-1], side[column-1]))
			} else if row == 0 && column == 0 {
				best = 0
			}
			current[column], left = cell{best, deletion}, best
			visit(row, column, current[column])
		}
		previous, current = current, previous
	}
}

func getPairCost(baseLine, sideLine string) int32 {
	if baseLine == sideLine {
		return 0
	}
	if isBlank(baseLine) != isBlank(sideLine) {
		return costTolerance + 1 // A blank line is rarely edited into text, so it stays a separator next to an insertion.
	}
	return replacementCost
}

func isBlank(line string) bool {
	return line == "\n" || line == "\r\n"
}
