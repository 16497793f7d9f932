package pathglob

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// newReferenceMatch is Glob.Match of the releases up to format version 4. Their replicas apply the same log as this build's.
func newReferenceMatch(pattern string) func(path string) bool {
	if IsLiteral(pattern) {
		return func(path string) bool { return path == pattern }
	}
	prefix := strings.TrimSuffix(pattern[:strings.IndexAny(pattern, metacharacters)], "/")
	suffix := strings.TrimPrefix(pattern[strings.LastIndexAny(pattern, `*?]}\`)+1:], "/")
	expression := compileExpression(pattern)
	return func(path string) bool {
		return strings.HasPrefix(path, prefix) && strings.HasSuffix(path, suffix) && expression.MatchString(path)
	}
}

// compareWithReference returns the numbers of matches of the glob and of its splits.
func compareWithReference(t *testing.T, glob *Glob, paths []string) (matchCount, splitMatchCount int) {
	matcher, splits, matchReference := glob.NewMatcher(), glob.ListSplits(), newReferenceMatch(glob.pattern)
	splitReferences := make([]func(string) bool, len(splits))
	for index, split := range splits {
		splitReferences[index] = newReferenceMatch(split.Start.pattern)
	}
	for _, path := range paths {
		expected := matchReference(path)
		if glob.Match(path) != expected || matcher.Match(path) != expected {
			t.Fatalf("pattern %q, path %q: expected match=%t", glob, path, expected)
		} else if expected {
			matchCount++
		}
		var expectedAncestor string
		hasAncestor := false
		for end := len(path); end >= 0; end = strings.LastIndexByte(path[:end], '/') {
			if matchReference(path[:end]) {
				expectedAncestor, hasAncestor = path[:end], true
			}
		}
		if ancestor, isFound := glob.FindMatchingAncestor(path); ancestor != expectedAncestor || isFound != hasAncestor {
			t.Fatalf("pattern %q, path %q: the matching ancestor is %q, expected %q", glob, path, ancestor, expectedAncestor)
		}
		matched := matcher.MatchSplits(splits, path)
		for index, split := range splits {
			if slices.ContainsFunc(matched, func(other Split) bool { return other.Start == split.Start }) != splitReferences[index](path) {
				t.Fatalf("pattern %q, path %q: expected match=%t for split %q", glob, path, splitReferences[index](path), split.Start)
			}
		}
		splitMatchCount += len(matched)
	}
	return matchCount, splitMatchCount
}

func TestMatchAgreesWithEarlierReleases(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	joinTokens := func(maxCount int, tokens ...string) (text string) {
		for range 1 + random.IntN(maxCount) {
			text += tokens[random.IntN(len(tokens))]
		}
		return text
	}
	var matchCount, splitMatchCount int
	for range 12_000 {
		glob, err := Compile(joinTokens(9, "a", "b", "/", "/", "*", "*", "**", "**/", "/**", "?", "{", "{", ",", "}", "}", "{a,", ",*}", "{,/}",
			"[", "]", "[!a]", "[+-a]", "[b-a]", "-", `\`, "é", "\ufffd"))
		if err != nil {
			continue
		}
		paths := make([]string, 40)
		for index := range paths {
			paths[index] = joinTokens(5, "a", "a", "a", "b", "b", "/", "/", "/", ",", "-", "*", "é", "\xc3", "\ufffd", "\n")
		}
		slices.Sort(paths[:30])
		matches, splitMatches := compareWithReference(t, glob, paths)
		matchCount, splitMatchCount = matchCount+matches, splitMatchCount+splitMatches
	}
	require.Greater(t, min(matchCount, splitMatchCount), 1000)
}

func FuzzMatchAgreesWithEarlierReleases(f *testing.F) {
	f.Add("{a,b/*}/**/[!c]?", "b/x/y/zz", "b/x")
	f.Add(strings.Repeat("{a,", 250)+strings.Repeat("}", 250)+"/*", "a/b", "a")
	f.Add(strings.Repeat("{", 511)+"a"+strings.Repeat("}", 511), "a", "")
	f.Fuzz(func(t *testing.T, pattern, first, second string) {
		if glob, err := Compile(pattern); err == nil {
			compareWithReference(t, glob, []string{first, second, first})
		}
	})
}
