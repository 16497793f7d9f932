package gitpatch

import (
	"bufio"
	"context"
	"fmt"
	"iter"
	"slices"
	"sort"
	"strings"
)

const (
	contextLineCount = 3
	// maxWindowLines of each version are compared at once, so the memory does not grow with the file. Lines that are further apart never match.
	maxWindowLines = 1 << 18
	// bytesPerWindowLine is the memory of a comparison for each line in its windows.
	bytesPerWindowLine = 96
)

// An offsets has the byte offset of a line's start in each version.
type offsets struct{ before, after int32 }

// An edit replaces the lines from start to end.
type edit struct{ start, end offsets }

// EstimateWorkBytes returns the memory that Change.Write needs beside contents of byteCount bytes.
func EstimateWorkBytes(byteCount int64) int64 {
	// The edits of one hunk are 4 bytes apart at the least, and take 16 bytes each.
	return min(byteCount, 2*maxWindowLines)*bytesPerWindowLine + 2*byteCount
}

// listLines returns the first maxCount lines of text.
func listLines(text string, maxCount int) []string {
	lines := make([]string, 0, min(strings.Count(text[:min(len(text), 64*maxCount)], "\n")+1, maxCount))
	for line := range strings.Lines(text) {
		if lines = append(lines, line); len(lines) == maxCount {
			break
		}
	}
	return lines
}

type linePair struct{ before, after int32 }

// findAnchors returns a longest ascending list of the lines that occur exactly once in each version.
func findAnchors(before, after []string) []linePair {
	const absent, repeated = -1, -2
	indexes := map[string]linePair{}
	for index, line := range before {
		if _, isKnown := indexes[line]; isKnown {
			index = repeated
		}
		indexes[line] = linePair{int32(index), absent}
	}
	for index, line := range after {
		if pair, isKnown := indexes[line]; isKnown {
			if pair.after != absent {
				index = repeated
			}
			indexes[line] = linePair{pair.before, int32(index)}
		}
	}
	// tails[n] is the index of the pair that ends the best list of n+1 pairs so far.
	var pairs, anchors []linePair
	var tails, predecessors []int32
	for _, line := range before {
		if pair := indexes[line]; pair.before >= 0 && pair.after >= 0 {
			length := sort.Search(len(tails), func(n int) bool { return pairs[tails[n]].after > pair.after })
			predecessor := int32(absent)
			if length > 0 {
				predecessor = tails[length-1]
			}
			if length == len(tails) {
				tails = append(tails, 0)
			}
			tails[length], pairs, predecessors = int32(len(pairs)), append(pairs, pair), append(predecessors, predecessor)
		}
	}
	if len(tails) > 0 {
		for index := tails[len(tails)-1]; index != absent; index = predecessors[index] {
			anchors = append(anchors, pairs[index])
		}
	}
	slices.Reverse(anchors)
	return anchors
}

func sumLengths(lines []string) (byteCount int32) {
	for _, line := range lines {
		byteCount += int32(len(line))
	}
	return byteCount
}

// findEdits iterates over the ascending edits that turn before into after. It ends early if ctx does.
func findEdits(ctx context.Context, before, after string, windowLines int) iter.Seq[edit] {
	return func(yield func(edit) bool) {
		for position := (offsets{}); ctx.Err() == nil; {
			for line := range strings.Lines(before[position.before:]) {
				if rest := after[position.after:]; !strings.HasPrefix(rest, line) || !strings.HasSuffix(line, "\n") && rest != line {
					break
				}
				position = offsets{position.before + int32(len(line)), position.after + int32(len(line))}
			}
			x, y := listLines(before[position.before:], windowLines), listLines(after[position.after:], windowLines)
			if len(x)+len(y) == 0 {
				return
			}
			var done linePair
			for _, anchor := range append(findAnchors(x, y), linePair{int32(len(x)), int32(len(y))}) {
				if anchor.before < done.before || anchor.after < done.after {
					continue
				} else if isWindowEnd := int(anchor.before) == len(x); isWindowEnd && int(done.before+done.after) > windowLines/2 {
					break // The rest may match lines beyond these windows.
				}
				start, end := anchor, anchor
				for start.before > done.before && start.after > done.after && x[start.before-1] == y[start.after-1] {
					start = linePair{start.before - 1, start.after - 1}
				}
				for int(end.before) < len(x) && int(end.after) < len(y) && x[end.before] == y[end.after] {
					end = linePair{end.before + 1, end.after + 1}
				}
				editEnd := offsets{position.before + sumLengths(x[done.before:start.before]), position.after + sumLengths(y[done.after:start.after])}
				if editEnd != position && !yield(edit{position, editEnd}) {
					return
				}
				commonBytes := sumLengths(x[start.before:end.before])
				position, done = offsets{editEnd.before + commonBytes, editEnd.after + commonBytes}, end
			}
		}
	}
}

// measureFirstLines returns the length of the first lineCount lines of text.
func measureFirstLines(text string, lineCount int) int32 {
	return sumLengths(listLines(text, lineCount))
}

// measureLastLines returns the length of the last lineCount lines of text, which ends with a whole line.
func measureLastLines(text string, lineCount int) int32 {
	start := len(text)
	for ; lineCount > 0 && start > 0; lineCount-- {
		start = strings.LastIndexByte(text[:start-1], '\n') + 1
	}
	return int32(len(text) - start)
}

// A hunkWriter writes the hunks of one file in ascending order.
type hunkWriter struct {
	output        *bufio.Writer
	before, after string
	// lineCounts has the numbers of lines before countedOffsets.
	countedOffsets offsets
	lineCounts     linePair
}

func formatRange(precedingCount int32, text string) string {
	lineCount := strings.Count(text, "\n")
	if text != "" && !strings.HasSuffix(text, "\n") {
		lineCount++
	}
	return fmt.Sprintf("%d,%d", int(precedingCount)+min(lineCount, 1), lineCount)
}

// writeLines leaves its error in the output.
func (w *hunkWriter) writeLines(marker byte, text string) {
	for line := range strings.Lines(text) {
		_ = w.output.WriteByte(marker)
		if _, _ = w.output.WriteString(line); !strings.HasSuffix(line, "\n") {
			_, _ = w.output.WriteString("\n\\ No newline at end of file\n")
		}
	}
}

func (w *hunkWriter) writeHunk(edits []edit) error {
	first, last := edits[0].start, edits[len(edits)-1].end
	leadingBytes, trailingBytes := measureLastLines(w.before[:first.before], contextLineCount), measureFirstLines(w.before[last.before:], contextLineCount)
	start, end := offsets{first.before - leadingBytes, first.after - leadingBytes}, offsets{last.before + trailingBytes, last.after + trailingBytes}
	w.lineCounts.before += int32(strings.Count(w.before[w.countedOffsets.before:start.before], "\n"))
	w.lineCounts.after += int32(strings.Count(w.after[w.countedOffsets.after:start.after], "\n"))
	w.countedOffsets = start
	_, err := fmt.Fprintf(w.output, "@@ -%s +%s @@\n",
		formatRange(w.lineCounts.before, w.before[start.before:end.before]), formatRange(w.lineCounts.after, w.after[start.after:end.after]))
	position := start.before
	for _, e := range edits {
		w.writeLines(' ', w.before[position:e.start.before])
		w.writeLines('-', w.before[e.start.before:e.end.before])
		w.writeLines('+', w.after[e.start.after:e.end.after])
		position = e.end.before
	}
	w.writeLines(' ', w.before[position:end.before])
	return err
}

// writeHunks writes the unified diff of two different versions, without a header. An error of output may show only in its Flush.
func writeHunks(ctx context.Context, output *bufio.Writer, before, after string, windowLines int) error {
	w := &hunkWriter{output: output, before: before, after: after}
	var edits []edit
	for next := range findEdits(ctx, before, after, windowLines) {
		if len(edits) > 0 && strings.Count(before[edits[len(edits)-1].end.before:next.start.before], "\n") >= 2*contextLineCount {
			if err := w.writeHunk(edits); err != nil {
				return err
			}
			edits = edits[:0]
		}
		edits = append(edits, next)
	}
	if err := ctx.Err(); err != nil {
		return err
	}
	return w.writeHunk(edits)
}
