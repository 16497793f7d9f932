package cli

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"
	"unicode/utf16"
	"unicode/utf8"

	"github.com/quillfern/snapws/client"
)

// printResult prints value with --json, and otherwise calls printText.
func (a *app) printResult(value any, printText func(out *textWriter)) error {
	a.progress.clear()
	return a.writeResult(&a.stdout, value, printText)
}

// printApplied is printResult for a command that has changed something. Every exit code except 0 would deny that,
// so after a write error it prints the result on standard error, and returns nil.
func (a *app) printApplied(value any, printText func(out *textWriter)) error {
	catchBrokenPipe()
	if err := a.printResult(value, printText); err != nil {
		fmt.Fprintf(&a.stderr, "snapws: the command was applied, and its result follows, because standard output failed: %v\n", err)
		_ = a.writeResult(&a.stderr, value, printText) // The exit code is all that is left.
	}
	return nil
}

func (a *app) writeResult(file io.Writer, value any, printText func(out *textWriter)) error {
	if a.json {
		return writeJSON(file, value)
	}
	buffer := bufio.NewWriter(file)
	out := &textWriter{tabwriter.NewWriter(buffer, 0, 0, 2, ' ', 0)}
	printText(out)
	_ = out.table.Flush() // buffer keeps the error.
	return buffer.Flush()
}

// textWriter prints for people. Its arguments cannot control the terminal or break a line.
type textWriter struct{ table *tabwriter.Writer }

// printLine formats one line. Tabs in format separate the columns of a table.
func (w *textWriter) printLine(format string, arguments ...any) {
	for index, argument := range arguments {
		if text, ok := argument.(string); ok {
			arguments[index] = escapeText(text)
		}
	}
	fmt.Fprintf(w.table, format+"\n", arguments...)
}

func (w *textWriter) printChanges(changes []client.Change) {
	for _, change := range changes {
		w.printLine("%-8s  %s", string(change.Kind), formatPath(change.Path))
	}
}

func (w *textWriter) printSkipped(skipped []client.SkippedPath) {
	for _, line := range describeSkipped(skipped) {
		w.printLine("skipped   %s (%s)", line.Path, line.Reason)
	}
}

func (w *textWriter) printWarnings(warnings []string) {
	for _, warning := range warnings {
		w.printLine("warning   %s", warning)
	}
}

// maxSkippedLines bounds the printed paths of one reason. A run that installs dependencies skips thousands.
const maxSkippedLines = 50

// describeSkipped formats the first paths of each reason, and then counts the others.
func describeSkipped(skipped []client.SkippedPath) (lines []client.SkippedPath) {
	counts := map[string]int{}
	for _, path := range skipped {
		if counts[path.Reason]++; counts[path.Reason] <= maxSkippedLines {
			lines = append(lines, client.SkippedPath{Path: formatPath(path.Path), Reason: path.Reason})
		}
	}
	for _, reason := range slices.Sorted(maps.Keys(counts)) {
		if count := counts[reason] - maxSkippedLines; count > 0 {
			lines = append(lines, client.SkippedPath{Path: fmt.Sprintf("%d more, which --json lists", count), Reason: reason})
		}
	}
	return lines
}

func (w *textWriter) printUnreported(commit client.UnreportedCommit) {
	if commit.Applied {
		w.printLine("The last commit (request ID %q) was applied as generation %d of %s", commit.RequestID, commit.Generation, commit.Workspace)
	} else {
		w.printLine("The last commit (request ID %q) to %s was not applied", commit.RequestID, commit.Workspace)
	}
}

// escapeText replaces control and format characters, and bytes that are not UTF-8, with Go's escapes.
func escapeText(text string) string {
	var escaped strings.Builder
	for len(text) > 0 {
		character, size := utf8.DecodeRuneInString(text)
		if strconv.IsGraphic(character) && (character != utf8.RuneError || size > 1) {
			escaped.WriteString(text[:size])
		} else {
			quoted := strconv.Quote(text[:size])
			escaped.WriteString(quoted[1 : len(quoted)-1])
		}
		text = text[size:]
	}
	return escaped.String()
}

// formatPath quotes a path unless it reads unambiguously as it is.
func formatPath(path string) string {
	if quoted := strconv.QuoteToGraphic(path); len(quoted) != len(path)+2 || path == "" || strings.TrimSpace(path) != path {
		return quoted
	}
	return path
}

func writeJSON(file io.Writer, value any) error {
	data, err := encodeJSON(value)
	if err == nil {
		_, err = file.Write(data)
	}
	return err
}

// encodeJSON also escapes the characters that JSON allows and a terminal would interpret.
func encodeJSON(value any) ([]byte, error) {
	data, err := json.Marshal(value)
	if err != nil {
		return nil, err
	}
	escaped := make([]byte, 0, len(data)+1)
	for _, character := range string(data) {
		if strconv.IsGraphic(character) {
			escaped = utf8.AppendRune(escaped, character)
			continue
		}
		for _, unit := range utf16.AppendRune(nil, character) {
			escaped = fmt.Appendf(escaped, `\u%04x`, unit)
		}
	}
	return append(escaped, '\n'), nil
}
