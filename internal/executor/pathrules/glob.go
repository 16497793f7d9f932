package pathrules

import (
	"strings"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/format/pathglob"
)

// glob is the glob of a rule.
type glob struct {
	*pathglob.Glob
	// isAnchored says that it matches whole paths, and not names.
	isAnchored bool
}

func compileGlob(text string) (glob, error) {
	pattern := strings.TrimSuffix(strings.TrimSuffix(text, "/**"), "/")
	compiled, err := pathglob.Compile(strings.TrimPrefix(strings.TrimPrefix(pattern, "./"), "/"))
	if err != nil {
		return glob{}, apierror.New(apierror.InvalidArgument, "%.100q is not a valid glob of 1 to %d bytes", text, pathglob.MaxPatternBytes)
	}
	return glob{compiled, strings.Contains(strings.TrimSuffix(text, "/"), "/")}, nil
}

// matches reports whether the glob matches target itself.
func (g glob) matches(target string) bool {
	if !g.isAnchored {
		target = target[strings.LastIndexByte(target, '/')+1:]
	}
	return g.Match(target)
}

// findAncestor returns the shortest prefix of target, in whole names, that the glob matches.
func (g glob) findAncestor(target string) (prefix string, isFound bool) {
	if g.isAnchored {
		return g.FindMatchingAncestor(target)
	}
	start := 0
	for name := range strings.SplitSeq(target, "/") {
		if g.Match(name) {
			return target[:start+len(name)], true
		}
		start += len(name) + 1
	}
	return "", false
}

// findMatch returns the shortest prefix of target, in whole names, that a glob matches, and the first such glob.
func findMatch(globs []glob, target string) (prefix string, matched *glob) {
	for index, candidate := range globs {
		if ancestor, isFound := candidate.findAncestor(target); isFound && (matched == nil || len(ancestor) < len(prefix)) {
			prefix, matched, target = ancestor, &globs[index], ancestor
		}
	}
	return prefix, matched
}

// A Matcher has globs of the kind that rules have.
type Matcher struct{ globs []glob }

// NewMatcher validates and compiles texts.
func NewMatcher(texts []string) (Matcher, error) {
	globs, err := compileEach(texts, compileGlob)
	return Matcher{globs}, err
}

// Matches reports whether a glob matches target or a directory above it. The root is empty.
func (m Matcher) Matches(target string) bool {
	_, matched := findMatch(m.globs, target)
	return matched != nil
}

// ListPatterns returns patterns of package pathglob for whole paths that, with their descendants, have the same matches.
// isWhole says that they would not, and that the root must stand for them.
func (m Matcher) ListPatterns() (patterns []string, isWhole bool) {
	for _, g := range m.globs {
		pattern := g.String()
		if !g.isAnchored {
			pattern = "**/" + pattern
		}
		patterns, isWhole = append(patterns, pattern), isWhole || len(pattern) > pathglob.MaxPatternBytes
	}
	return patterns, isWhole || m.Matches("")
}

// ValidateTrackedGlobs checks the globs of one rule or mount.
func ValidateTrackedGlobs(texts []string) error {
	if len(texts) > maxGlobCount {
		return apierror.New(apierror.LimitExceeded, "track_reads has %d globs, and the limit is %d", len(texts), maxGlobCount)
	}
	_, err := NewMatcher(texts)
	return err
}
