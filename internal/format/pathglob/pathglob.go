// Package pathglob matches slash-separated paths against patterns, in time proportional to the product of their lengths.
//
// The syntax is that of github.com/bmatcuk/doublestar: *, **, ?, [class], {alternatives} and backslash escapes.
// That library's matcher backtracks over alternatives, so a pattern is translated to a regular expression instead.
// Storage matches globs while it applies the log, so a change of their meaning needs a new format.StateVersion.
package pathglob

import (
	"fmt"
	"regexp"
	"strings"
	"sync"
	"unicode/utf8"

	"github.com/bmatcuk/doublestar/v4"

	"github.com/quillfern/snapws/internal/apierror"
)

const (
	// MaxPatternBytes bounds the length of a pattern.
	MaxPatternBytes = 1024
	metacharacters  = `*?[{\`
)

// Glob is a compiled pattern. It is safe for concurrent use.
type Glob struct {
	pattern string
	// Every match has the literal prefix and suffix, which reject most paths without the expression.
	prefix, suffix string
	// getExpression is nil for a literal pattern.
	getExpression func() *regexp.Regexp
}

// IsLiteral reports whether pattern has no metacharacter, so that it matches only itself.
func IsLiteral(pattern string) bool { return !strings.ContainsAny(pattern, metacharacters) }

// Compile validates and compiles pattern.
func Compile(pattern string) (*Glob, error) {
	if pattern != "" && len(pattern) <= MaxPatternBytes && utf8.ValidString(pattern) && doublestar.ValidatePattern(pattern) {
		if glob := New(pattern); glob.getExpression == nil || glob.getExpression() != nil {
			return glob, nil
		}
	}
	return nil, apierror.New(apierror.InvalidArgument, "%.100q is not a valid glob of 1 to %d bytes", pattern, MaxPatternBytes)
}

// New returns the Glob of a pattern that is known to be valid. It compiles on first use, so a global one does not slow the program's start.
func New(pattern string) *Glob {
	if IsLiteral(pattern) {
		return &Glob{pattern: pattern, prefix: pattern}
	}
	return &Glob{
		pattern: pattern,
		// The slash beside ** is optional in a match.
		prefix: strings.TrimSuffix(pattern[:strings.IndexAny(pattern, metacharacters)], "/"),
		suffix: strings.TrimPrefix(pattern[strings.LastIndexAny(pattern, `*?]}\`)+1:], "/"),
		getExpression: sync.OnceValue(func() *regexp.Regexp {
			expression, _ := regexp.Compile(`(?s)\A(?:` + translatePattern([]rune(pattern)) + `)\z`) // Compile reports the failure.
			return expression
		}),
	}
}

// String returns the pattern.
func (g *Glob) String() string { return g.pattern }

// GetLiteralPrefix returns a prefix that every match has.
func (g *Glob) GetLiteralPrefix() string { return g.prefix }

// IsRecursive reports whether a match can have more than one name.
func (g *Glob) IsRecursive() bool {
	return strings.Contains(g.pattern, "/") || strings.Contains(g.pattern, "**")
}

// A Split is a glob cut at a slash. Rest has the names after it.
type Split struct {
	Start *Glob
	Rest  []string
}

// ListSplits cuts the pattern at each slash before the first **, which, as in a shell, follows no link.
func (g *Glob) ListSplits() (splits []Split) {
	beforeRecursion, _, _ := strings.Cut(g.pattern, "**")
	for index := strings.LastIndexByte(beforeRecursion, '/'); index > 0; index = strings.LastIndexByte(beforeRecursion[:index], '/') {
		if start, err := Compile(g.pattern[:index]); err == nil {
			splits = append(splits, Split{start, strings.Split(g.pattern[index+1:], "/")})
		}
	}
	return splits
}

// Match reports whether the whole of path matches. A nil Glob matches nothing.
func (g *Glob) Match(path string) bool {
	switch {
	case g == nil:
		return false
	case g.getExpression == nil:
		return path == g.pattern
	default:
		return strings.HasPrefix(path, g.prefix) && strings.HasSuffix(path, g.suffix) && g.getExpression().MatchString(path)
	}
}

// translatePattern returns the regular expression for a valid pattern.
func translatePattern(pattern []rune) string {
	var expression strings.Builder
	// openBraces says of each open brace whether it is at the start of a name.
	var openBraces []bool
	isNameStart := true
	hasPrefix := func(index int, prefix string) bool {
		return string(pattern[index:min(index+len(prefix), len(pattern))]) == prefix
	}
	isAlternativeEnd := func(index int) bool {
		return index == len(pattern) || len(openBraces) > 0 && (pattern[index] == ',' || pattern[index] == '}')
	}
	for index := 0; index < len(pattern); index++ {
		wasNameStart := isNameStart
		isNameStart = false
		part := ""
		switch character := pattern[index]; {
		case wasNameStart && hasPrefix(index, "**/"):
			part, index, isNameStart = `(?:.*/)?`, index+2, true
		case wasNameStart && hasPrefix(index, "**") && isAlternativeEnd(index+2):
			part, index = `.*`, index+1
		case hasPrefix(index, "/**") && isAlternativeEnd(index+3):
			part, index = `(?:/.*)?`, index+2
		case character == '*':
			part = `[^/]*`
		case character == '?':
			part = `[^/]`
		case character == '[':
			part, index = translateClass(pattern, index+1)
		case character == '{':
			part, openBraces, isNameStart = `(?:`, append(openBraces, wasNameStart), wasNameStart
		case character == ',' && len(openBraces) > 0:
			part, isNameStart = `|`, openBraces[len(openBraces)-1]
		case character == '}' && len(openBraces) > 0:
			part, openBraces = `)`, openBraces[:len(openBraces)-1]
		default:
			if character == '\\' {
				index++
			}
			part, isNameStart = regexp.QuoteMeta(string(pattern[index])), pattern[index] == '/'
		}
		expression.WriteString(part)
	}
	return expression.String()
}

// translateClass translates the character class whose content starts at index. It also returns the index of the closing bracket.
func translateClass(pattern []rune, index int) (string, int) {
	var class strings.Builder
	class.WriteByte('[')
	if pattern[index] == '!' || pattern[index] == '^' {
		class.WriteString("^/")
		index++
	}
	readCharacter := func() rune {
		if pattern[index] == '\\' {
			index++
		}
		index++
		return pattern[index-1]
	}
	for pattern[index] != ']' {
		low := readCharacter()
		high := low
		if pattern[index] == '-' && pattern[index+1] != ']' {
			index++
			high = max(low, readCharacter())
		}
		fmt.Fprintf(&class, `\x{%x}-\x{%x}`, low, high)
	}
	return class.String() + "]", index
}
