package textmerge

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

var caseCount = flag.Int("cases", 300, "the number of seeded merges of each format and kind of record")

// A record has a value for each field name, or "" if it lacks the field. Values repeat, apart from the ID.
type record [5]string

var fieldNames = record{"admin", "level", "id", "zone", "weight"}

const idField = 2

type recordFormat struct{ path, header, recordStart, field, fieldSeparator, recordEnd, recordSeparator, footer string }

var recordFormats = []recordFormat{
	{"a.json", "[\n", "  {\n", `    "%s": %s`, ",\n", "\n  }", ",\n", "\n]\n"},
	{"a.yaml", "users:\n", "-\n", "  %s: %s", "\n", "\n", "", ""},
	{"a.go", "package a\n\n", "func init() {\n", "\tset(%q, %s)\n\tif err != nil {\n\t\treturn\n\t}", "\n", "\n}\n", "\n", ""},
}

func (f recordFormat) render(records []record) string {
	var texts []string
	for _, r := range records {
		var fields []string
		for index, value := range r {
			if value != "" {
				fields = append(fields, fmt.Sprintf(f.field, fieldNames[index], value))
			}
		}
		texts = append(texts, f.recordStart+strings.Join(fields, f.fieldSeparator)+f.recordEnd)
	}
	return f.header + strings.Join(texts, f.recordSeparator) + f.footer
}

// A recordEdit changes the base record at one index.
type recordEdit struct {
	isDeleted bool
	// inserted precedes the record, and movedIndex names a base record that does.
	inserted   *record
	movedIndex *int
	values     map[int]string
}

// applyRecordEdits returns the records after all sides' edits. It fails if the edits contradict each other.
func applyRecordEdits(base []record, sides ...map[int]recordEdit) (records []record, ok bool) {
	edited, removalCounts, isEdited := slices.Clone(base), make([]int, len(base)), map[[2]int]bool{}
	for _, side := range sides {
		for index, edit := range side {
			for field, value := range edit.values {
				if isEdited[[2]int{index, field}] || slices.ContainsFunc(sides, func(other map[int]recordEdit) bool { return other[index].isDeleted }) {
					return nil, false
				}
				edited[index][field], isEdited[[2]int{index, field}] = value, true
			}
			if edit.isDeleted {
				removalCounts[index]++
			} else if edit.movedIndex != nil {
				removalCounts[*edit.movedIndex]++
			}
		}
	}
	for index := range base {
		length := len(records)
		for _, side := range sides {
			if edit := side[index]; edit.inserted != nil {
				records = append(records, *edit.inserted)
			} else if edit.movedIndex != nil {
				records = append(records, edited[*edit.movedIndex])
			}
		}
		if len(records) > length+1 || removalCounts[index] > 1 {
			return nil, false
		} else if removalCounts[index] == 0 {
			records = append(records, edited[index])
		}
	}
	return records, true
}

type recordGenerator struct {
	*rand.Rand
	hasIDs  bool
	idCount int
}

func (g *recordGenerator) newRecord() (r record) {
	for field := range r {
		r[field] = fmt.Sprint(g.IntN(2))
	}
	if r[idField] = ""; g.hasIDs {
		g.idCount++
		r[idField] = fmt.Sprint(100 + g.idCount)
	}
	return r
}

// drawEdits edits records in [start, end). It avoids histories that the text cannot tell from a shorter one: replacing a record
// by a new one looks like an edit of its ID, and without IDs, several edits of one side look like others. Such sides get one edit.
func (g *recordGenerator) drawEdits(base []record, start, end int) map[int]recordEdit {
	edits, editCount, operationCount := map[int]recordEdit{}, 1, 5
	if g.hasIDs {
		editCount, operationCount = 1+g.IntN(3), 6
	}
	canDelete := g.IntN(2) == 0
	for range editCount {
		index, field := start+g.IntN(end-start), []int{0, 1, 3, 4}[g.IntN(4)]
		switch operation := g.IntN(operationCount); {
		case operation == 0:
			edits[index] = recordEdit{values: map[int]string{field: ""}}
		case operation < 3:
			edits[index] = recordEdit{values: map[int]string{field: map[string]string{"0": "1", "1": "0"}[base[index][field]]}}
		case operation == 5:
			if source := start + g.IntN(end-start); len(edits) == 0 && source != index && source+1 != index {
				return map[int]recordEdit{index: {movedIndex: &source}}
			}
		case canDelete:
			edits[index] = recordEdit{isDeleted: true}
		default:
			edits[index] = recordEdit{inserted: new(g.newRecord())}
		}
	}
	return edits
}

// TestRepetitiveRecords merges edits whose right result is known by construction, and logs how git merge-file does on them.
func TestRepetitiveRecords(t *testing.T) {
	for _, format := range recordFormats {
		for _, hasIDs := range []bool{true, false} {
			t.Run(fmt.Sprintf("%s/IDs=%v", format.path, hasIDs), func(t *testing.T) {
				t.Parallel()
				counts, directory := map[string]int{}, t.TempDir()
				for seed := range uint64(*caseCount) {
					checkRecordMerge(t, format, &recordGenerator{Rand: rand.New(rand.NewPCG(seed, 0)), hasIDs: hasIDs}, seed, directory, counts)
				}
				for _, outcome := range slices.Sorted(maps.Keys(counts)) {
					t.Log(outcome, counts[outcome])
				}
				require.Positive(t, counts["snapws near right"])
			})
		}
	}
}

func checkRecordMerge(t *testing.T, format recordFormat, generator *recordGenerator, seed uint64, directory string, counts map[string]int) {
	const nearCount, distance = 5, 12
	kind, theirStart := "near", 0
	if seed%4 == 0 {
		kind, theirStart = "distant", nearCount+distance
	}
	records := make([]record, theirStart+nearCount+1)
	for index := range records {
		records[index] = generator.newRecord()
	}
	ourEdits, theirEdits := generator.drawEdits(records, 0, nearCount), generator.drawEdits(records, theirStart, theirStart+nearCount)
	ourRecords, _ := applyRecordEdits(records, ourEdits)
	theirRecords, _ := applyRecordEdits(records, theirEdits)
	expected, isMergeable := applyRecordEdits(records, ourEdits, theirEdits)
	base, ours, theirs := format.render(records), format.render(ourRecords), format.render(theirRecords)
	classify := func(merged string, isClean bool) string {
		if !isClean {
			return "conflict"
		} else if isMergeable && merged == format.render(expected) {
			return "right"
		}
		return "wrong"
	}
	merged, err := Merge(format.path, []byte(base), []byte(ours), []byte(theirs), false)
	outcome := classify(string(merged), err == nil)
	counts["snapws "+kind+" "+outcome]++
	counts["git "+kind+" "+classify(mergeWithGit(t, directory, base, ours, theirs))]++
	if outcome == "wrong" || outcome == "conflict" && kind == "distant" {
		t.Errorf("seed %d, %s edits: %s (%v)\nbase %v\nours %v\ntheirs %v", seed, kind, outcome, err, records, ourRecords, theirRecords)
	}
}
