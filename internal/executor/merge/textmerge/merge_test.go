package textmerge

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestMerge(t *testing.T) {
	const refused = "refused"
	for _, test := range []struct{ name, base, ours, theirs, text, union string }{
		{"distant edits", "a\nb\nc\n", "A\nb\nc\n", "a\nb\nC\n", "A\nb\nC\n", "A\nb\nC\n"},
		{"adjacent edits", "a\nb\n", "A\nb\n", "a\nB\n", refused, refused},
		{"edits around a blank line", "a\n\nb\n\n", "A\n\nb\n\n", "a\n\nB\n\n", "A\n\nB\n\n", "A\n\nB\n\n"},
		{"insertion before a deleted paragraph", "a\n\nb\n\nc\n", "a\no\n\nb\n\nc\n", "a\n\nc\n", "a\no\n\nc\n", "a\no\n\nc\n"},
		{"comment on a deleted block", "a\n{\nb\n{\nc\n", "a\n# b\n{\nb\n{\nc\n", "a\n{\nc\n", refused, refused},
		{"edit and append of one line", "a\n", "A\nx\n", "a\nx\n", refused, refused},
		{"byte order mark and insertion", "a\n", "\ufeffa\n", "x\na\n", "\ufeffx\na\n", "\ufeffx\na\n"},
		{"two new byte order marks", "", "\ufeffo\n", "\ufefft\n", refused, "\ufefft\no\n"},
		{"insertions after a byte order mark", "\ufeffa\n", "\ufeffo\na\n", "\ufefft\na\n", refused, "\ufefft\no\na\n"},
		{"LF appends to CRLF without final newline", "a\r\nb", "a\r\nb\no\n", "a\r\nb\nt\n", refused, "a\r\nb\nt\no\n"},
		{"LF and CRLF appends without final newline", "a\r\nb", "a\r\nb\no\n", "a\r\nb\r\nt\r\n", refused, "a\r\nb\nt\r\no\n"},
		{"byte order mark stays", "\ufeffa\n", "\ufeffa\no\n", "\ufeffa\nt\n", refused, "\ufeffa\nt\no\n"},
		{"edit among equal lines, one of them deleted", "0\n0\n0\n0\n0\n0\n", "0\n0\n0\n0\n0\n", "0\n0\n1\n0\n0\n0\n", refused, refused},
		{"append to equal lines that upstream extended", "h\nx\nx\n", "h\nx\nx\nx\n", "h\nt\nx\nx\nu\n", refused, "h\nt\nx\nx\nu\nx\n"},
		{"insertions in the middle", "a\nb\n", "a\no\nb\n", "a\nt\nb\n", refused, "a\nt\no\nb\n"},
		{"same line", "a\n", "b\n", "c\n", refused, refused},
		{"equal increments", "1\n", "2\n", "2\n", refused, refused},
		{"increments without newline", "1", "10", "12", refused, refused},
		{"appends", "a\n", "a\no\n", "a\nt\n", refused, "a\nt\no\n"},
		{"equal appends", "a\n", "a\nx\n", "a\nx\n", refused, "a\nx\nx\n"},
		{"both create", "", "o", "t", refused, "t\no"},
		{"equal last lines", "h\n1\nend\n", "h\n1\nend\no\nend\n", "1\nend\nt\nend\n", refused, "1\nend\nt\nend\no\nend\n"},
		{"append after deleted line", "a\nb\n", "a\nb\no\n", "a\n", refused, refused},
		{"edit of deleted line", "a\nb\n", "a\nB\n", "a\n", refused, refused},
		{"insertion into deleted lines", "a\nb\nc\n", "a\no\nb\nc\n", "c\n", refused, refused},
		{"overlapping deletions", "a\nb\nc\nd\n", "c\nd\n", "a\nd\n", refused, refused},
		{"move of deleted line", "a\nb\nc\n", "b\nc\na\n", "b\nc\n", refused, refused},
		{"CRLF without final newline", "a\r\nb", "a\r\nb\r\no", "a\r\nb\r\nt", refused, "a\r\nb\r\nt\r\no"},
		{"upstream lacks final newline", "a\r\n", "a\r\no\r\n", "a\r\nt", refused, "a\r\nt\r\no\r\n"},
		{"upstream adds final newline", "a\nb", "A\nb", "a\nb\n", "A\nb\n", "A\nb\n"},
		{"final newline stays missing", "a\nb\nc", "A\nb\nc", "a\nb\nC", "A\nb\nC", "A\nb\nC"},
		{"binary", "a\x00\n", "a\x00\no\n", "t\na\x00\n", refused, refused},
	} {
		for union, expected := range map[bool]string{false: test.text, true: test.union} {
			merged, err := Merge("a", []byte(test.base), []byte(test.ours), []byte(test.theirs), union)
			if err != nil {
				merged = []byte(refused)
			}
			require.Equal(t, expected, string(merged), "%s, union=%v", test.name, union)
		}
	}
}

func TestManyDistantEditsMerge(t *testing.T) {
	var base, ours, theirs, expected strings.Builder
	for index := range 5000 {
		fmt.Fprintf(&base, "%d a\n}\n%d b\n}\n", index, index)
		fmt.Fprintf(&ours, "%d a\no\n}\n%d b\n}\n", index, index)
		fmt.Fprintf(&theirs, "%d a\n}\n%d B\n}\n", index, index)
		fmt.Fprintf(&expected, "%d a\no\n}\n%d B\n}\n", index, index)
	}
	merged, err := Merge("a", []byte(base.String()), []byte(ours.String()), []byte(theirs.String()), false)
	require.NoError(t, err)
	require.Equal(t, expected.String(), string(merged))
}

func TestDistantEditsOfEqualLinesMerge(t *testing.T) {
	render := func(editedIndexes ...int) []byte {
		lines := slices.Repeat([]string{"0\n"}, 100_000)
		for _, index := range editedIndexes {
			lines[index] = "1\n"
		}
		return []byte(strings.Join(lines, ""))
	}
	merged, err := Merge("a", render(), render(10, 99_000), render(50_000), false)
	require.NoError(t, err)
	require.True(t, slices.Equal(render(10, 50_000, 99_000), merged))
}

func TestNoLineIsLostDuplicatedOrRestored(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var base []string
		for index := range rapid.IntRange(0, 12).Draw(t, "lineCount") {
			base = append(base, fmt.Sprintf("base %d\n", index))
		}
		edit := func(name string) []string {
			lines := slices.Clone(base)
			for step := range rapid.IntRange(0, 3).Draw(t, "editCount") {
				index := rapid.IntRange(0, len(lines)).Draw(t, "index")
				if index < len(lines) && rapid.Bool().Draw(t, "delete") {
					lines = slices.Delete(lines, index, index+1)
				} else {
					lines = slices.Insert(lines, index, fmt.Sprintf("%s %d\n", name, step))
				}
			}
			return lines
		}
		ours, theirs := edit("ours"), edit("theirs")
		join := func(lines []string) []byte { return []byte(strings.Join(lines, "")) }
		text, err := Merge("a", join(base), join(ours), join(theirs), rapid.Bool().Draw(t, "union"))
		if err != nil {
			require.False(t, slices.Equal(base, ours) || slices.Equal(base, theirs))
			return
		}
		merged := slices.Collect(strings.Lines(string(text)))
		for _, sides := range [][2][]string{{ours, theirs}, {theirs, ours}} {
			expected := slices.DeleteFunc(slices.Clone(sides[0]), func(line string) bool { return slices.Contains(base, line) && !slices.Contains(sides[1], line) })
			actual := slices.DeleteFunc(slices.Clone(merged), func(line string) bool { return !slices.Contains(sides[0], line) && !slices.Contains(base, line) })
			require.Equal(t, string(join(expected)), string(join(actual)))
		}
	})
}

func FuzzOneSidedMergeIsVerbatim(f *testing.F) {
	f.Add("a\nb\na\n", "a\na\nb\na")
	f.Add("x\r\n", "y\nx\r\n\r\nx")
	f.Fuzz(func(t *testing.T, base, side string) {
		for _, sides := range [][2]string{{side, base}, {base, side}} {
			merged, err := Merge("a", []byte(base), []byte(sides[0]), []byte(sides[1]), true)
			if !strings.Contains(base+side, "\x00") {
				require.NoError(t, err)
				require.Equal(t, side, string(merged))
			}
		}
	})
}
