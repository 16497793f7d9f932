// Package makefile finds the files that a Makefile builds, and what it builds them from, without running it.
//
// It reads rules and plain variables. Where it would have to call a function or read another file, it errs on the safe
// side: a target that it cannot expand is no output, and a prerequisite that it cannot expand stands for the whole directory.
package makefile

import (
	"path"
	"slices"
	"strings"

	"github.com/quillfern/snapws/internal/platform/lazyregexp"
)

// Names are the files that make reads, in its order.
var Names = []string{"GNUmakefile", "makefile", "Makefile"}

// AnyInput is the prerequisite that stands for the Makefile's directory.
const AnyInput = "."

const (
	// unknown is the expansion of what this package cannot evaluate.
	unknown = "\x00"
	// maxExpandedBytes and maxExpansionCount bound the work for one Makefile, which a run may have written.
	maxExpandedBytes  = 1 << 20
	maxExpansionCount = 1 << 16
	maxExpansionDepth = 16
	maxPatternCount   = 256
)

var assignmentPattern = lazyregexp.New(`^(?:(?:export|override)\s+)*([^\s:#=+?!]+)\s*(:{0,3}=|\+=|\?=|!=)\s*(.*)$`)

type rule struct {
	prerequisites []string
	hasRecipe     bool
}

type patternRule struct {
	target string
	*rule
}

// A Makefile is immutable. Its paths are relative to its directory.
type Makefile struct {
	rules    map[string][]*rule
	patterns []patternRule
	// hasIncludes says that other files may add prerequisites, as a compiler's dependency files do.
	hasIncludes bool
}

type parser struct {
	variables                     map[string]string
	expandedBytes, expansionCount int
}

// Parse accepts any content.
func Parse(content []byte) *Makefile {
	m, p := &Makefile{rules: map[string][]*rule{}}, &parser{variables: map[string]string{}}
	var current *rule
	isInDefinition := false
	for line := range strings.Lines(strings.ReplaceAll(string(content), "\\\n", " ")) {
		text, _, _ := strings.Cut(line, "#")
		text = strings.TrimSpace(text)
		keyword, _, _ := strings.Cut(text, " ")
		switch {
		case isInDefinition || keyword == "define":
			isInDefinition = keyword != "endef"
		case strings.HasPrefix(line, "\t") && current != nil:
			current.hasRecipe = true
		case slices.Contains([]string{"", "ifeq", "ifneq", "ifdef", "ifndef", "else", "endif"}, keyword):
		case slices.Contains([]string{"include", "-include", "sinclude", "vpath"}, keyword):
			m.hasIncludes, current = true, nil
		case p.addAssignment(text):
			current = nil
		default:
			current = m.addRule(p.expand(text, 0))
		}
	}
	_, hasSearchPath := p.variables["VPATH"]
	m.hasIncludes = m.hasIncludes || hasSearchPath
	for _, name := range []string{".c", ".cc", ".cpp", ".s"} { // The built-in rules.
		m.patterns = append(m.patterns, patternRule{"%.o", &rule{[]string{"%" + name}, true}})
	}
	m.patterns = append(m.patterns, patternRule{"%", &rule{[]string{"%.c"}, true}})
	for _, phony := range m.rules[".PHONY"] {
		for _, target := range phony.prerequisites {
			delete(m.rules, target)
		}
	}
	return m
}

func (p *parser) addAssignment(text string) bool {
	match := assignmentPattern.Get().FindStringSubmatch(text)
	if match == nil {
		return false
	}
	name, operator, value := match[1], match[2], match[3]
	previous, isDefined := p.variables[name]
	switch {
	case operator == "+=" && len(previous) < maxExpandedBytes/16:
		value = previous + " " + value
	case operator == "?=" && isDefined:
		value = previous
	case operator == "!=", operator == "+=":
		value = unknown
	case operator[0] == ':':
		value = p.expand(value, 0)
	}
	p.variables[name] = value
	return true
}

// expand replaces the references in text.
func (p *parser) expand(text string, depth int) string {
	var result strings.Builder
	for {
		before, rest, found := strings.Cut(text, "$")
		if result.WriteString(before); !found || rest == "" {
			return result.String()
		}
		end, nesting := 0, 0
		for ; end < len(rest)-1; end++ {
			switch rest[end] {
			case '(', '{':
				nesting++
			case ')', '}':
				nesting--
			}
			if nesting <= 0 {
				break
			}
		}
		result.WriteString(p.expandReference(strings.Trim(rest[:end+1], "(){}"), depth))
		text = rest[end+1:]
	}
}

// expandReference evaluates NAME and NAME:from=to.
func (p *parser) expandReference(reference string, depth int) string {
	name, substitution, _ := strings.Cut(reference, ":")
	value, isDefined := p.variables[name]
	p.expansionCount, p.expandedBytes = p.expansionCount+1, p.expandedBytes+len(value)*(1+len(substitution))
	exceedsLimit := depth > maxExpansionDepth || p.expansionCount > maxExpansionCount || p.expandedBytes > maxExpandedBytes
	if !isDefined || strings.Contains(substitution, "$") || exceedsLimit {
		return unknown
	}
	words := strings.Fields(p.expand(value, depth+1))
	if from, to, ok := strings.Cut(substitution, "="); ok {
		if !strings.Contains(from, "%") {
			from, to = "%"+from, "%"+to
		}
		for index, word := range words {
			if stem, ok := matchPattern(from, word); ok {
				words[index] = strings.Replace(to, "%", stem, 1)
				p.expandedBytes += len(to)
			}
			if p.expandedBytes > maxExpandedBytes {
				return unknown
			}
		}
	}
	return strings.Join(words, " ")
}

// addRule returns nil unless text is a rule.
func (m *Makefile) addRule(text string) *rule {
	targets, rest, isRule := strings.Cut(text, ":")
	rest, _, hasRecipe := strings.Cut(strings.TrimPrefix(rest, ":"), ";")
	if !isRule || strings.Contains(rest, "=") {
		return nil
	}
	rest, _, _ = strings.Cut(rest, "|") // The times of order-only prerequisites are ignored.
	added := &rule{hasRecipe: hasRecipe}
	if strings.Contains(rest, ":") { // A static pattern rule.
		rest = unknown
	}
	for word := range strings.FieldsSeq(rest) {
		if strings.ContainsAny(word, unknown+"*?[") {
			word = AnyInput
		}
		added.prerequisites = append(added.prerequisites, path.Clean(word))
	}
	for target := range strings.FieldsSeq(targets) {
		switch target = path.Clean(target); {
		case strings.Contains(target, unknown):
		case !strings.Contains(target, "%"):
			m.rules[target] = append(m.rules[target], added)
		case len(m.patterns) < maxPatternCount:
			m.patterns = append(m.patterns, patternRule{target, added})
		}
	}
	return added
}

func matchPattern(pattern, name string) (stem string, ok bool) {
	prefix, suffix, _ := strings.Cut(pattern, "%")
	if stem, ok = strings.CutPrefix(name, prefix); ok {
		stem, ok = strings.CutSuffix(stem, suffix)
	}
	return stem, ok && stem != ""
}

// FindInputs returns the prerequisites of target, or nil unless a recipe builds it. isFile decides which pattern rules apply.
func (m *Makefile) FindInputs(target string, isFile func(string) bool) (inputs []string) {
	hasRecipe := false
	for _, explicit := range m.rules[target] {
		inputs, hasRecipe = append(inputs, explicit.prerequisites...), hasRecipe || explicit.hasRecipe
	}
	for _, pattern := range m.patterns {
		stem, ok := matchPattern(pattern.target, target)
		if hasRecipe || !ok || !pattern.hasRecipe {
			continue
		}
		expanded, hasSource := slices.Clone(pattern.prerequisites), false
		for index, prerequisite := range expanded {
			expanded[index] = strings.Replace(prerequisite, "%", stem, 1)
			hasSource = hasSource || expanded[index] != prerequisite && isFile(expanded[index])
		}
		if hasSource {
			inputs, hasRecipe = append(inputs, expanded...), true
		}
	}
	if !hasRecipe || len(inputs) == 0 {
		return nil
	}
	if m.hasIncludes {
		inputs = append(inputs, AnyInput)
	}
	return inputs
}
