// Package textmerge merges two edits of a text file, by lines or by JSON keys. It never writes conflict markers.
//
// Every error is the reason for a conflict. In all functions theirs is upstream's version.
package textmerge

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"unsafe"
)

const byteOrderMark = "\ufeff"

var errBinary = errors.New("the file is binary")

// Merge applies the edits from base to ours and from base to theirs, and checks the result against the format that path's extension names.
//
// Edits conflict if they overlap or touch, also if they are equal, since two runs that both raise a counter
// from 1 to 2 have not raised it twice. With union, insertions at one position are both kept, theirs first.
func Merge(path string, base, ours, theirs []byte, union bool) ([]byte, error) {
	if bytes.IndexByte(base, 0) >= 0 || bytes.IndexByte(ours, 0) >= 0 || bytes.IndexByte(theirs, 0) >= 0 {
		return nil, errBinary
	}
	merged, err := mergeLines(trimByteOrderMark(base), trimByteOrderMark(ours), trimByteOrderMark(theirs), union)
	if err != nil {
		return nil, err
	}
	merged = slices.Insert(merged, 0, []byte(mergeByteOrderMarks(base, ours, theirs))...)
	if err := checkFormat(path, base, ours, theirs, merged); err != nil {
		return nil, err
	}
	return merged, nil
}

// mergeLayout merges bytes that belong to no line or value, and so never conflict.
func mergeLayout(base, ours, theirs string) string {
	if theirs == base {
		return ours
	}
	return theirs
}

// mergeByteOrderMarks returns the mark that the merged file starts with, or "".
func mergeByteOrderMarks(base, ours, theirs []byte) string {
	getMark := func(text []byte) string { return string(text[:len(text)-len(trimByteOrderMark(text))]) }
	return mergeLayout(getMark(base), getMark(ours), getMark(theirs))
}

func mergeLines(base, ours, theirs []byte, union bool) ([]byte, error) {
	newline := findNewline(base, theirs, ours)
	if union && isAppendToGrownFile(base, ours, theirs) {
		// This is the serial step of a contended file, so it skips the diff.
		if isUnterminated(theirs) {
			return slices.Concat(theirs, []byte(newline), ours[len(base):]), nil
		}
		return slices.Concat(theirs, ours[len(base):]), nil
	}
	ourTerminator, theirTerminator := findTerminator(base, ours, newline), findTerminator(base, theirs, newline)
	baseLines := splitLines(base, mergeLayout(newline, ourTerminator, theirTerminator))
	hunks, err := mergeHunks(baseLines,
		findHunks(splitLines(base, ourTerminator), splitLines(ours, newline)), findHunks(splitLines(base, theirTerminator), splitLines(theirs, newline)), union)
	if err != nil {
		return nil, err
	}
	merged := make([]byte, 0, max(len(ours)+len(theirs)-len(base), 0))
	position := 0
	// The side that wrote the last line decides whether it is terminated, else the side that changed that.
	last := theirs
	if isUnterminated(ours) != isUnterminated(base) {
		last = ours
	}
	for _, h := range hunks {
		merged = appendLines(appendLines(merged, baseLines[position:h.start]), h.lines)
		position = h.end
		if h.end == len(baseLines) && len(h.lines) > 0 {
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

// isAppendToGrownFile reports whether ours appends to base, and theirs only adds lines to it.
func isAppendToGrownFile(base, ours, theirs []byte) bool {
	return !isUnterminated(base) && len(ours) > len(base) && bytes.HasPrefix(ours, base) && hasAllLines(theirs, base)
}

// hasAllLines reports whether the lines of base, which must be terminated, are a subsequence of those of side.
func hasAllLines(side, base []byte) bool {
	if bytes.HasPrefix(side, base) {
		return true
	}
	for line := range bytes.Lines(side) {
		if !isUnterminated(line) {
			base = bytes.TrimPrefix(base, line)
		}
	}
	return len(base) == 0
}

type sidedHunk struct {
	hunk
	isOurs bool
}

// mergeHunks orders both sides' hunks by position, or reports the first two that overlap or touch.
func mergeHunks(base []string, ours, theirs []hunk, union bool) ([]sidedHunk, error) {
	var merged []sidedHunk
	for len(ours) > 0 || len(theirs) > 0 {
		switch {
		case len(theirs) == 0 || len(ours) > 0 && ours[0].isBefore(theirs[0], base):
			merged, ours = append(merged, sidedHunk{ours[0], true}), ours[1:]
		case len(ours) == 0 || theirs[0].isBefore(ours[0], base):
			merged, theirs = append(merged, sidedHunk{theirs[0], false}), theirs[1:]
		default:
			ourFirst, ourLast := ours[0].findInsertionRange(base)
			theirFirst, theirLast := theirs[0].findInsertionRange(base)
			// The last common position keeps records that end in the same line from interleaving.
			index := min(ourLast, theirLast)
			touchesNext := len(ours) > 1 && ours[1].start <= theirs[0].end || len(theirs) > 1 && theirs[1].start <= ours[0].end
			if !union || index < max(ourFirst, theirFirst) || touchesNext {
				return nil, fmt.Errorf("both sides edited the same or adjacent lines, at line %d", max(ours[0].start, theirs[0].start)+1)
			}
			merged = append(merged,
				sidedHunk{hunk{index, index, theirs[0].getInsertedLines(index)}, false},
				sidedHunk{hunk{index, index, ours[0].getInsertedLines(index)}, true})
			ours, theirs = ours[1:], theirs[1:]
		}
	}
	return merged, nil
}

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

// findTerminator returns the terminator that side added to the last line of base, or else newline.
func findTerminator(base, side []byte, newline string) string {
	if !isUnterminated(base) {
		return newline
	}
	lastLine := base[bytes.LastIndexByte(base, '\n')+1:]
	countLines := func(text []byte, terminator string) (count int) {
		for line := range bytes.Lines(text) {
			if rest, ok := bytes.CutPrefix(line, lastLine); ok && string(rest) == terminator {
				count++
			}
		}
		return count
	}
	for _, terminator := range []string{newline, "\n", "\r\n"} {
		if countLines(side, terminator) > countLines(base, terminator) {
			return terminator
		}
	}
	return newline
}

// splitLines keeps the terminators, and adds newline to a last line that has none. The lines share the memory of text, which must not change.
func splitLines(text []byte, newline string) []string {
	lines := slices.AppendSeq(make([]string, 0, bytes.Count(text, []byte("\n"))+1), strings.Lines(unsafe.String(unsafe.SliceData(text), len(text))))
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
