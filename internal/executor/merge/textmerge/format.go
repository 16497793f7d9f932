package textmerge

import (
	"bytes"
	"encoding/csv"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"path"
	"slices"
	"strings"

	"go.yaml.in/yaml/v3"

	"github.com/quillfern/snapws/internal/platform/lazyregexp"
)

// maxParsedBytes bounds the YAML and TOML files that are merged, because their parsers build the whole tree in memory.
const maxParsedBytes = 4 << 20

// defectCounts counts the defects that a format's readers tolerate, by the duplicated key or anchor.
type defectCounts map[string]int

// A parser adds the defects of content to defects, or returns a syntax error.
type parser func(content []byte, defects defectCounts) error

func (parse parser) countDefects(content []byte) (defectCounts, error) {
	defects := defectCounts{}
	if err := parse(trimByteOrderMark(content), defects); err != nil {
		return nil, err
	}
	return defects, nil
}

// checkFormat fails if merged breaks a rule of its format that both sides obey, or if it cannot be checked because a side broke the syntax.
// JSON Lines needs no check, since each line of merged is a whole line of one side.
func checkFormat(filePath string, base, ours, theirs, merged []byte) error {
	var parse, parseTemplate parser
	name, defect, isBounded := "", "a duplicated key", false
	switch extension := strings.ToLower(path.Ext(filePath)); extension {
	case ".json", ".ipynb":
		name, parse, parseTemplate = "JSON", parseJSON, parseJSONTemplate
	case ".yaml", ".yml":
		name, defect, parse, parseTemplate, isBounded = "YAML", "a duplicated key or anchor", parseYAML, parseYAMLTemplate, true
	case ".toml":
		name, parse, parseTemplate, isBounded = "TOML", parseTOML, parseTOMLTemplate, true
	case ".csv", ".tsv":
		header := getFirstLine(base)
		if len(ours) > 0 && len(theirs) > 0 && getFirstLine(ours) != header && getFirstLine(theirs) != header {
			return errors.New("both sides wrote the first row of the table, which may be its header")
		}
		if hasMovedColumn(header, getFirstLine(ours)) || hasMovedColumn(header, getFirstLine(theirs)) {
			return errors.New("one side moved a column of the table, and the other side's rows have the old order")
		}
		if hasNewLayout(base, ours) || hasNewLayout(base, theirs) {
			return errors.New("one side rewrote the rows of the table with other columns, and the other side's rows have the old ones")
		}
		name, defect, parse = "CSV", "rows with different numbers of fields", newTableParser(extension == ".tsv")
		base = nil // A table has at most one defect, so its counts are not additive.
	default:
		return nil
	}
	if isBounded && max(len(ours), len(theirs)) > maxParsedBytes {
		return fmt.Errorf("only %s files of up to %d bytes are merged", name, maxParsedBytes)
	}
	return parse.checkDefects(parseTemplate, name, defect, [...][]byte{base, ours, theirs, merged})
}

// checkDefects ends checkFormat. parseTemplate replaces parse if that rejects the base and a side. It is nil for a table and for a template.
func (parse parser) checkDefects(parseTemplate parser, name, defect string, versions [4][]byte) error {
	base, ours, theirs, merged := versions[0], versions[1], versions[2], versions[3]
	defects, err := parse.countDefects(merged)
	if err == nil && len(defects) == 0 {
		return nil
	}
	ourDefects, ourErr := parse.countDefects(ours)
	theirDefects, theirErr := parse.countDefects(theirs)
	baseDefects, baseErr := parse.countDefects(base) // A malformed version has no known defects.
	switch isSideMalformed := ourErr != nil || theirErr != nil; {
	case isSideMalformed && parseTemplate == nil:
		return nil //nolint:nilerr // Readers of tables differ in how they take quotes.
	case isSideMalformed && baseErr != nil:
		return parseTemplate.checkDefects(nil, name, "a duplicated key", versions)
	case err != nil:
		return fmt.Errorf("the merged file would not be valid %s: %w", name, err)
	}
	for key, count := range defects {
		// A duplicate that one side removed does not allow for a new one.
		if count > min(max(ourDefects[key], theirDefects[key]), ourDefects[key]+theirDefects[key]-baseDefects[key]) {
			return fmt.Errorf("the merged file would have %s", defect)
		}
	}
	return nil
}

func trimByteOrderMark(content []byte) []byte {
	return bytes.TrimPrefix(content, []byte(byteOrderMark))
}

func getFirstLine(content []byte) string {
	line, _, _ := bytes.Cut(trimByteOrderMark(content), []byte("\n"))
	return string(bytes.TrimSuffix(line, []byte("\r")))
}

// splitFields ignores quoting. Spreadsheets also separate fields by semicolons.
func splitFields(row string) []string {
	return strings.Split(strings.NewReplacer("\t", ",", ";", ",", `"`, "").Replace(row), ",")
}

// hasNewLayout reports whether after moves, adds or removes a column in the first row that it changes, and has none of the later rows of before.
// That row is then a header, also below a title.
func hasNewLayout(before, after []byte) bool {
	listRows := func(content []byte) (rows []string) {
		for line := range strings.Lines(string(trimByteOrderMark(content))) {
			if row := strings.TrimRight(line, "\r\n"); strings.Trim(row, ",;\t\" ") != "" {
				rows = append(rows, row)
			}
		}
		return rows
	}
	oldRows, newRows := listRows(before), listRows(after)
	for len(oldRows) > 0 && len(newRows) > 0 && oldRows[0] == newRows[0] {
		oldRows, newRows = oldRows[1:], newRows[1:]
	}
	if len(oldRows) < 2 || len(newRows) == 0 || !hasMovedColumn(oldRows[0], newRows[0]) && len(splitFields(oldRows[0])) == len(splitFields(newRows[0])) {
		return false
	}
	slices.Sort(oldRows)
	return !slices.ContainsFunc(newRows, func(row string) bool { _, isOld := slices.BinarySearch(oldRows, row); return isOld })
}

// hasMovedColumn reports whether a name is in both headers, at different indexes.
func hasMovedColumn(before, after string) bool {
	oldNames := splitFields(before)
	sortedNames := slices.Sorted(slices.Values(oldNames))
	for index, name := range splitFields(after) {
		if _, isOld := slices.BinarySearch(sortedNames, name); isOld && (index >= len(oldNames) || oldNames[index] != name) {
			return true
		}
	}
	return false
}

// parseJSON counts duplicated keys.
func parseJSON(content []byte, defects defectCounts) error {
	// This also bounds the depth of the recursion.
	if err := json.Unmarshal(content, new(json.RawMessage)); err != nil {
		return err
	}
	countDuplicatedJSONKeys(newJSONDecoder(encodeJSONStrings(content)), defects)
	return nil
}

// countDuplicatedJSONKeys consumes one value, which must be valid.
func countDuplicatedJSONKeys(decoder *json.Decoder, defects defectCounts) {
	token, _ := decoder.Token()
	if _, isContainer := token.(json.Delim); !isContainer {
		return
	}
	keys := map[json.Token]bool{}
	for decoder.More() {
		if token == json.Delim('{') {
			key, _ := decoder.Token()
			if keys[key] {
				defects[fmt.Sprint(key)]++
			}
			keys[key] = true
		}
		countDuplicatedJSONKeys(decoder, defects)
	}
	_, _ = decoder.Token()
}

// yamlVersionDirective matches what the parser refuses for any version but 1.1, although it reads the syntax of 1.2.
var yamlVersionDirective = lazyregexp.New(`(?m)^%YAML[ \t]+1\.\d+`)

// yamlEscape matches an escaped backslash, and the escapes of JSON that the parser refuses: a slash and a surrogate.
var yamlEscape = lazyregexp.New(`\\(\\|/|u[dD][89a-fA-F])`)

// parseYAML counts the duplicated keys and anchors of all documents. PyYAML refuses the latter, and others bind a later alias to the wrong node.
func parseYAML(content []byte, defects defectCounts) error {
	content = yamlVersionDirective.Get().ReplaceAllLiteral(content, []byte("%YAML 1.1"))
	// Outside double quotes a backslash is literal, so escapes are replaced only after a failure.
	if err := parseYAMLDocuments(content, defects); err == nil || !yamlEscape.Get().Match(content) {
		return err
	}
	clear(defects)
	return parseYAMLDocuments(yamlEscape.Get().ReplaceAllFunc(content, func(escape []byte) []byte {
		if escape[1] == '\\' {
			return escape
		}
		return escape[1:]
	}), defects)
}

func parseYAMLDocuments(content []byte, defects defectCounts) error {
	for decoder := yaml.NewDecoder(bytes.NewReader(content)); ; {
		var document yaml.Node
		if err := decoder.Decode(&document); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		countDuplicatedYAMLNames(&document, map[string]bool{}, yamlDigests{}, defects)
	}
}

// newTableParser returns a parser that counts one defect if the rows differ in their number of fields.
func newTableParser(isTabSeparated bool) parser {
	return func(content []byte, defects defectCounts) error {
		reader := csv.NewReader(bytes.NewReader(content))
		if reader.ReuseRecord = true; isTabSeparated {
			reader.Comma = '\t'
		}
		for {
			switch _, err := reader.Read(); {
			case errors.Is(err, io.EOF):
				return nil
			case errors.Is(err, csv.ErrFieldCount):
				defects[""] = 1
			case err != nil:
				return err
			}
		}
	}
}
