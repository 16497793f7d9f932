package textmerge

import (
	"bytes"
	"fmt"
	"slices"
	"strings"

	"github.com/quillfern/snapws/internal/platform/lazyregexp"
)

// The parsers of this file accept any content. They count the duplicated keys of a file that its format's parser rejects,
// such as a template or JSON with comments. They evaluate nothing, so the branches of a condition share one mapping.

// maxTemplateDepth bounds the memory of parseJSONTemplate.
const maxTemplateDepth = 10000

// templateKeyPattern matches a plain or quoted key, which may contain template expressions.
const templateKeyPattern = `(?:"[^"]*"|'[^']*'|\{\{[^}]*\}\}|\$\{[^}]*\}|[^{}"'#:=\[\]])+`

var (
	// yamlLine captures the indentation, the dashes of sequence items, and the key of a line.
	yamlLine = lazyregexp.New(`^( *)((?:-(?:\s+|$))*)(?:(` + templateKeyPattern + `(?:[:=#\[\]]\S[^:\s]*)*):(?:\s|$))?`)
	// tomlLine captures the name of a table, that of an array of tables, or a key.
	tomlLine = lazyregexp.New(`^\s*(?:\[(` + templateKeyPattern + `)\]\s*(?:#|$)|\[\[(` + templateKeyPattern + `)\]\]|(` + templateKeyPattern + `)=)`)
)

// A keySet has the keys of one mapping.
type keySet map[string]bool

func (s keySet) addKey(key []byte, defects defectCounts) {
	name := strings.Trim(string(key), "\"' \t")
	if s[name] {
		defects[name]++
	}
	s[name] = true
}

// parseYAMLTemplate identifies a mapping by the column of its keys.
func parseYAMLTemplate(content []byte, defects defectCounts) error {
	type mapping struct {
		column int
		keys   keySet
	}
	var stack []mapping
	for line := range bytes.Lines(content) {
		if bytes.HasPrefix(line, []byte("---")) {
			stack = nil
			continue
		}
		match := yamlLine.Get().FindSubmatch(line)
		indentation, dashes, key := len(match[1]), match[2], match[3]
		for len(dashes)+len(key) > 0 && len(stack) > 0 && stack[len(stack)-1].column > indentation {
			stack = stack[:len(stack)-1]
		}
		if len(key) == 0 {
			continue
		}
		if column := indentation + len(dashes); len(stack) == 0 || stack[len(stack)-1].column < column {
			stack = append(stack, mapping{column, keySet{}})
		}
		stack[len(stack)-1].keys.addKey(key, defects)
	}
	return nil
}

// parseTOMLTemplate also counts duplicated tables. Each element of an array of tables has its own.
func parseTOMLTemplate(content []byte, defects defectCounts) error {
	tables, elementTables, keys := keySet{}, keySet{}, keySet{}
	var arrayPrefix []byte
	for line := range bytes.Lines(content) {
		switch match := tomlLine.Get().FindSubmatch(line); {
		case match == nil:
		case match[3] != nil:
			keys.addKey(match[3], defects)
		case arrayPrefix != nil && bytes.HasPrefix(match[1], arrayPrefix):
			elementTables.addKey(match[1], defects)
			keys = keySet{}
		case match[1] != nil:
			tables.addKey(match[1], defects)
			keys = keySet{}
		default:
			arrayPrefix, elementTables, keys = append(slices.Clip(match[2]), '.'), keySet{}, keySet{}
		}
	}
	return nil
}

// parseJSONTemplate identifies an object by its braces. Those of a template expression are balanced too.
func parseJSONTemplate(content []byte, defects defectCounts) error {
	stack := []keySet{nil}
	for len(content) > 0 {
		rest, last := content[1:], len(stack)-1
		switch {
		case content[0] == '{' && last == maxTemplateDepth:
			return fmt.Errorf("it has over %d nested braces", maxTemplateDepth)
		case content[0] == '{':
			stack = append(stack, nil)
		case content[0] == '}':
			stack = stack[:max(last, 1)]
		case bytes.HasPrefix(content, []byte("//")):
			_, rest, _ = bytes.Cut(rest, []byte("\n"))
		case bytes.HasPrefix(content, []byte("/*")):
			_, rest, _ = bytes.Cut(rest, []byte("*/"))
		case content[0] == '"':
			var text []byte
			if text, rest = cutQuotedText(rest); !bytes.HasPrefix(bytes.TrimLeft(rest, " \t"), []byte(":")) {
				break
			} else if stack[last] == nil {
				stack[last] = keySet{}
			}
			stack[last].addKey(text, defects)
		}
		content = rest
	}
	return nil
}

// cutQuotedText splits content, which follows an opening quote, at the closing quote or the end of the line.
func cutQuotedText(content []byte) (text, rest []byte) {
	for index := 0; index < len(content); index++ {
		switch content[index] {
		case '"', '\n':
			return content[:index], content[index+1:]
		case '\\':
			index++
		}
	}
	return content, nil
}
