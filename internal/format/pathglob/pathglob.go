// Package pathglob matches slash-separated paths against patterns, in time proportional to the product of their lengths.
//
// The syntax is that of github.com/bmatcuk/doublestar: *, **, ?, [class], {alternatives} and backslash escapes.
// That library's matcher backtracks over alternatives, so a pattern is compiled to an automaton instead.
// Storage matches globs while it applies the log, so a change of their meaning needs a new format.StateVersion.
package pathglob

import (
	"regexp"
	"slices"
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
	// Every match has the literal prefix and suffix, which reject most paths without the program.
	prefix, suffix string
	// One of getProgram and getExpression is nil.
	getProgram    func() *program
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
	g := &Glob{pattern: pattern, prefix: pattern}
	if needsExpression(pattern) {
		g.getExpression = sync.OnceValue(func() *regexp.Regexp { return compileExpression(pattern) })
	} else {
		g.getProgram = sync.OnceValue(func() *program { return compileProgram(pattern) })
	}
	if !IsLiteral(pattern) {
		// The slash beside ** is optional in a match.
		g.prefix = strings.TrimSuffix(pattern[:strings.IndexAny(pattern, metacharacters)], "/")
		g.suffix = strings.TrimPrefix(pattern[strings.LastIndexAny(pattern, `*?]}\`)+1:], "/")
	}
	return g
}

func (g *Glob) isLiteral() bool { return len(g.prefix) == len(g.pattern) }

// hasLiterals reports whether path has the literal parts of a match. For a literal pattern, that makes it one.
func (g *Glob) hasLiterals(path string) bool {
	if g.isLiteral() {
		return path == g.pattern
	}
	return strings.HasPrefix(path, g.prefix) && strings.HasSuffix(path, g.suffix)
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
	if g == nil || !g.hasLiterals(path) {
		return false
	} else if g.isLiteral() {
		return true
	} else if g.getExpression != nil {
		return g.getExpression().MatchString(path)
	}
	var buffers [2][4]uint64 // They spare most patterns an allocation.
	p := g.getProgram()
	set := append(buffers[0][:0], p.initial...)
	p.consume(set, append(buffers[1][:0], set...), path)
	return p.accepts(set)
}

// FindMatchingAncestor returns the shortest prefix of path, in whole names, that matches. It reads path once.
func (g *Glob) FindMatchingAncestor(path string) (ancestor string, isFound bool) {
	if !strings.HasPrefix(path, g.prefix) {
		return "", false
	}
	isMatch, consumedBytes := g.Match, 0
	if !g.isLiteral() && g.getProgram != nil {
		p := g.getProgram()
		sets := slices.Concat(p.initial, p.initial)
		set, scratch := sets[:len(p.initial)], sets[len(p.initial):]
		isMatch = func(prefix string) bool {
			if !g.hasLiterals(prefix) {
				return false
			}
			p.consume(set, scratch, prefix[consumedBytes:])
			consumedBytes = len(prefix)
			return p.accepts(set)
		}
	}
	start := 0
	for name := range strings.SplitSeq(path, "/") {
		if ancestor = path[:start+len(name)]; isMatch(ancestor) {
			return ancestor, true
		}
		start += len(name) + 1
	}
	return "", false
}
