// Package textmerge merges two edits of a text file by lines. It never writes conflict markers.
package textmerge

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
)

var (
	// ErrBinary means that a version contains a NUL byte.
	ErrBinary = errors.New("the file is binary")
	// ErrOverlap means that both sides edited the same lines.
	ErrOverlap = errors.New("both sides edited the same lines")
)

// Merge applies the edits from base to ours and from base to theirs, which is upstream.
//
// Edits of the same lines overlap even if they are equal, since two runs that both
// raise a counter from 1 to 2 have not raised it twice. Only deletions may overlap.
// With union, insertions at one position are both kept, theirs first.
func Merge(base, ours, theirs []byte, union bool) ([]byte, error) {
	if bytes.IndexByte(base, 0) >= 0 || bytes.IndexByte(ours, 0) >= 0 || bytes.IndexByte(theirs, 0) >= 0 {
		return nil, ErrBinary
	}
	newline := findNewline(base, theirs, ours)
	if union && !isUnterminated(base) && len(ours) > len(base) && bytes.HasPrefix(ours, base) && bytes.HasPrefix(theirs, base) {
		// Two appends. This is the serial step of a contended file, so it skips the diff.
		if isUnterminated(theirs) {
			return slices.Concat(theirs, []byte(newline), ours[len(base):]), nil
		}
		return slices.Concat(theirs, ours[len(base):]), nil
	}
	baseLines := splitLines(base, newline)
	hunks, err := mergeHunks(baseLines, findHunks(baseLines, splitLines(ours, newline)), findHunks(baseLines, splitLines(theirs, newline)), union)
	if err != nil {
		return nil, err
	}
	var merged []byte
	position := 0
	// The side that wrote the last line decides whether it is terminated, else the side that changed that.
	last := theirs
	if isUnterminated(ours) != isUnterminated(base) {
		last = ours
	}
	for _, h := range hunks {
		merged = appendLines(appendLines(merged, baseLines[position:max(position, h.start)]), h.lines)
		position = max(position, h.end)
		if h.end == len(baseLines) && !h.isDeletion() {
			if last = theirs; h.isOurs {
				last = ours
			}
		}
	}
	merged = appendLines(merged, baseLines[position:])
	// A blank last line would vanish with its terminator.
	if trimmed := bytes.TrimSuffix(merged, []byte(newline)); isUnterminated(last) && isUnterminated(trimmed) {
		return trimmed, nil
	}
	return merged, nil
}

type sidedHunk struct {
	hunk
	isOurs bool
}

// mergeHunks orders both sides' hunks by position, or reports their first overlap.
func mergeHunks(base []string, ours, theirs []hunk, union bool) ([]sidedHunk, error) {
	var all []sidedHunk
	for _, h := range theirs {
		all = append(all, sidedHunk{h, false})
	}
	for _, h := range ours {
		all = append(all, sidedHunk{h, true})
	}
	// At one position an insertion precedes a replacement, and the stable sort keeps theirs first.
	slices.SortStableFunc(all, func(a, b sidedHunk) int {
		if a.start != b.start {
			return a.start - b.start
		}
		return min(a.end-a.start, 1) - min(b.end-b.start, 1)
	})
	previous := map[bool]hunk{true: {start: -1, end: -1}, false: {start: -1, end: -1}}
	deletedTwice := map[string]int{}
	for _, h := range all {
		other := previous[!h.isOurs]
		previous[h.isOurs] = h.hunk
		switch {
		case h.start < other.end && h.isDeletion() && other.isDeletion():
			for index := h.start; index < min(h.end, other.end); index++ {
				deletedTwice[base[index]] = index
			}
		case h.start < other.end, !union && h.isInsertion() && other.isInsertion() && h.start == other.start:
			return nil, newOverlapError(h.start)
		}
	}
	// One side deleted a line and the other moved it: keeping the move would bring it back.
	for _, h := range all {
		for _, line := range h.lines {
			if index, ok := deletedTwice[line]; ok && strings.TrimSpace(line) != "" {
				return nil, newOverlapError(index)
			}
		}
	}
	return all, nil
}

func newOverlapError(index int) error { return fmt.Errorf("%w, at line %d", ErrOverlap, index+1) }

func isUnterminated(text []byte) bool { return len(text) > 0 && text[len(text)-1] != '\n' }

// findNewline returns the terminator of the last terminated line of the first version that has one.
func findNewline(versions ...[]byte) string {
	for _, text := range versions {
		if index := bytes.LastIndexByte(text, '\n'); index > 0 && text[index-1] == '\r' {
			return "\r\n"
		} else if index >= 0 {
			break
		}
	}
	return "\n"
}

// splitLines keeps the terminators, and adds newline to a last line that has none.
func splitLines(text []byte, newline string) []string {
	lines := slices.Collect(strings.Lines(string(text)))
	if isUnterminated(text) {
		lines[len(lines)-1] += newline
	}
	return lines
}

func appendLines(text []byte, lines []string) []byte {
	for _, line := range lines {
		text = append(text, line...)
	}
	return text
}
