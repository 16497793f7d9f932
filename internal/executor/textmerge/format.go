package textmerge

import (
	"bytes"
	"encoding/csv"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"path"
	"regexp"
	"slices"
	"strings"

	"github.com/pelletier/go-toml/v2"
	"go.yaml.in/yaml/v3"
)

// maxParsedBytes bounds the YAML and TOML files that are merged, because their parsers build the whole tree in memory.
const maxParsedBytes = 4 << 20

// A parser returns the number of defects that its format's readers tolerate, or a syntax error.
type parser func(content []byte) (defectCount int, err error)

// checkFormat fails if merged breaks a rule of its format that both sides obey.
// JSON Lines needs no check, since each line of merged is a whole line of one side.
func checkFormat(filePath string, base, ours, theirs, merged []byte) error {
	var parse parser
	name, defect, isBounded := "", "a duplicated key", false
	switch extension := strings.ToLower(path.Ext(filePath)); extension {
	case ".json", ".ipynb":
		name, parse = "JSON", parseJSON
	case ".yaml", ".yml":
		name, defect, parse, isBounded = "YAML", "a duplicated key or anchor", parseYAML, true
	case ".toml":
		name, parse, isBounded = "TOML", parseTOML, true
	case ".csv", ".tsv":
		header := getFirstLine(base)
		if len(ours) > 0 && len(theirs) > 0 && getFirstLine(ours) != header && getFirstLine(theirs) != header {
			return errors.New("both sides wrote the first row of the table, which may be its header")
		}
		if hasMovedColumn(header, getFirstLine(ours)) || hasMovedColumn(header, getFirstLine(theirs)) {
			return errors.New("one side moved a column of the table, and the other side's rows have the old order")
		}
		name, defect, parse = "CSV", "rows with different numbers of fields", newTableParser(extension == ".tsv")
	default:
		return nil
	}
	if isBounded && max(len(ours), len(theirs)) > maxParsedBytes {
		return fmt.Errorf("only %s files of up to %d bytes are merged", name, maxParsedBytes)
	}
	defectCount, err := parse(trimByteOrderMark(merged))
	if err == nil && defectCount == 0 {
		return nil
	}
	ourDefectCount, ourErr := parse(trimByteOrderMark(ours))
	theirDefectCount, theirErr := parse(trimByteOrderMark(theirs))
	switch isSideMalformed := ourErr != nil || theirErr != nil; {
	case isSideMalformed:
	case err != nil:
		return fmt.Errorf("the merged file would not be valid %s: %w", name, err)
	case defectCount > max(ourDefectCount, theirDefectCount):
		return fmt.Errorf("the merged file would have %s", defect)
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

// hasMovedColumn reports whether a name is in both headers, at different indexes. Spreadsheets also separate fields by semicolons.
func hasMovedColumn(before, after string) bool {
	splitFields := func(header string) []string {
		return strings.Split(strings.NewReplacer("\t", ",", ";", ",", `"`, "").Replace(header), ",")
	}
	oldNames := splitFields(before)
	for index, name := range splitFields(after) {
		if slices.Contains(oldNames, name) && (index >= len(oldNames) || oldNames[index] != name) {
			return true
		}
	}
	return false
}

// parseJSON counts duplicated keys.
func parseJSON(content []byte) (int, error) {
	// This also bounds the depth of the recursion.
	if err := json.Unmarshal(content, new(json.RawMessage)); err != nil {
		return 0, err
	}
	return countDuplicatedJSONKeys(newJSONDecoder(content)), nil
}

// countDuplicatedJSONKeys consumes one value, which must be valid.
func countDuplicatedJSONKeys(decoder *json.Decoder) (count int) {
	token, _ := decoder.Token()
	if _, isContainer := token.(json.Delim); !isContainer {
		return 0
	}
	keys := map[json.Token]bool{}
	for decoder.More() {
		if token == json.Delim('{') {
			key, _ := decoder.Token()
			if keys[key] {
				count++
			}
			keys[key] = true
		}
		count += countDuplicatedJSONKeys(decoder)
	}
	_, _ = decoder.Token()
	return count
}

// yamlVersionDirective matches what the parser refuses for any version but 1.1, although it reads the syntax of 1.2.
var yamlVersionDirective = regexp.MustCompile(`(?m)^%YAML[ \t]+1\.\d+`)

// parseYAML counts the duplicated keys and anchors of all documents. PyYAML refuses the latter, and others bind a later alias to the wrong node.
func parseYAML(content []byte) (count int, err error) {
	content = yamlVersionDirective.ReplaceAllLiteral(content, []byte("%YAML 1.1"))
	for decoder := yaml.NewDecoder(bytes.NewReader(content)); ; {
		var document yaml.Node
		if err := decoder.Decode(&document); errors.Is(err, io.EOF) {
			return count, nil
		} else if err != nil {
			return 0, err
		}
		count += countDuplicatedYAMLNames(&document, map[string]bool{})
	}
}

func countDuplicatedYAMLNames(node *yaml.Node, isAnchor map[string]bool) (count int) {
	if isAnchor[node.Anchor] {
		count++
	}
	isAnchor[node.Anchor] = node.Anchor != ""
	keys := map[string]bool{}
	for index, child := range node.Content {
		if node.Kind == yaml.MappingNode && index%2 == 0 && child.Kind == yaml.ScalarNode {
			if keys[child.Value] {
				count++
			}
			keys[child.Value] = true
		}
		count += countDuplicatedYAMLNames(child, isAnchor)
	}
	return count
}

// parseTOML counts nothing, since a duplicated key is a syntax error.
func parseTOML(content []byte) (int, error) { return 0, toml.Unmarshal(content, new(map[string]any)) }

// newTableParser returns a parser that counts one defect if the rows differ in their number of fields.
func newTableParser(isTabSeparated bool) parser {
	return func(content []byte) (defectCount int, err error) {
		reader := csv.NewReader(bytes.NewReader(content))
		if reader.ReuseRecord = true; isTabSeparated {
			reader.Comma = '\t'
		}
		for {
			switch _, err := reader.Read(); {
			case errors.Is(err, io.EOF):
				return defectCount, nil
			case errors.Is(err, csv.ErrFieldCount):
				defectCount = 1
			case err != nil:
				return 0, err
			}
		}
	}
}
