package textmerge

import (
	"bytes"
	"fmt"
	"math"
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
	// yamlBlockHeader matches what follows the key or dash of a block scalar: an anchor or tag, the indicators, and a comment.
	yamlBlockHeader = lazyregexp.New(`^\s*(?:[&!]\S*\s+)*[|>][-+0-9]*\s*(?:#.*\s*)?$`)
	// tomlToken matches a string or a comment. No quote in either starts a multi-line string. An unterminated one matches too, so the search is linear.
	tomlToken = lazyregexp.New(`"""(?s:\\.?|[^\\])*?(?:"{3,5}|$)|'{3}(?s:.)*?(?:'{3,5}|$)|"(?:\\.|[^"\\\n])*"?|'[^'\n]*'?|#.*`)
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
	// The lines of a block scalar are indented beyond blockColumn. A blank line or a template's directive does not end it.
	blockColumn := math.MaxInt
	for line := range bytes.Lines(content) {
		if bytes.HasPrefix(line, []byte("---")) {
			stack, blockColumn = nil, math.MaxInt
			continue
		}
		match := yamlLine.Get().FindSubmatch(line)
		indentation, dashes, key := len(match[1]), match[2], match[3]
		if indentation > blockColumn || len(dashes)+len(key) == 0 {
			continue
		}
		switch {
		case !yamlBlockHeader.Get().Match(line[len(match[0]):]):
			blockColumn = math.MaxInt
		case len(key) > 0:
			blockColumn = indentation + len(dashes)
		default:
			blockColumn = indentation + bytes.LastIndexByte(dashes, '-')
		}
		for len(stack) > 0 && stack[len(stack)-1].column > indentation {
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
	content = tomlToken.Get().ReplaceAllFunc(content, func(token []byte) []byte { return bytes.ReplaceAll(token, []byte("\n"), nil) })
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
