package pathglob

import (
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/bmatcuk/doublestar/v4"
	"github.com/stretchr/testify/require"
)

func joinRandomly(random *rand.Rand, separator string, generate func() string) string {
	parts := make([]string, 1+random.IntN(3))
	for index := range parts {
		parts[index] = generate()
	}
	return strings.Join(parts, separator)
}

func TestMatchAgreesWithDoublestar(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	choose := func(values ...string) func() string {
		return func() string { return values[random.IntN(len(values))] }
	}
	tokens := choose("a", "b", ".", "é", "a*", "*b", "?", "[ab]", "[a-c]", `[\]a-]`, `\*`, "{a,b}", "{a,{b,ab}}", "{a,a/b}", ",")
	matchCount := 0
	for range 3000 {
		pattern := joinRandomly(random, "/", func() string { return choose("", "", "", "**/")() + joinRandomly(random, "", tokens) })
		if strings.Contains(pattern, "a**b") {
			continue
		}
		compiled := New(pattern)
		for range 50 {
			path := joinRandomly(random, "/", func() string { return joinRandomly(random, "", choose("a", "a", "b", "b", ".", "*", "é", "\xff")) })
			expected := doublestar.MatchUnvalidated(pattern, path)
			require.Equal(t, expected, compiled.Match(path), "pattern %q, path %q", pattern, path)
			if expected {
				matchCount++
			}
		}
	}
	require.Greater(t, matchCount, 1000)
}

func TestMatch(t *testing.T) {
	for _, c := range []struct{ pattern, match, mismatch string }{
		{"a/**", "a", "ab"}, {"a/**", "a/b/c", "b/a"}, {"{a/**,b}", "a/b/c", "b/c"}, {"**", "a/\n", ""},
		{"a[!b]c", "axc", "a/c"}, {"*.log", "\xff.log", "a/b.log"},
		// A backtracking matcher needs 2^200 steps for the mismatch.
		{strings.Repeat("{a,a}", 200) + "?", strings.Repeat("a", 201), strings.Repeat("a", 202)},
	} {
		require.True(t, New(c.pattern).Match(c.match), c)
		require.True(t, c.mismatch == "" || !New(c.pattern).Match(c.mismatch), c)
	}
}

func FuzzCompile(f *testing.F) {
	for _, pattern := range []string{"a[", "[]", "[!]", "[a-", `[a-\`, `a\`, "{a", "a}", "[b-a]", "{[},]}"} {
		f.Add(pattern, "a")
	}
	f.Fuzz(func(t *testing.T, pattern, path string) {
		if compiled, err := Compile(pattern); err == nil && compiled.Match(path) {
			require.True(t, strings.HasPrefix(path, compiled.GetLiteralPrefix()))
		}
	})
}

// The counts are part of format version 5.
func TestMatcherChargesOnlyTheNamesThatAreNew(t *testing.T) {
	directory := strings.Repeat("directory/", 400)
	matcher := New("**/*.{md,txt}").NewMatcher()
	require.True(t, matcher.Match(directory+"a.md"))
	require.Equal(t, 32041, matcher.TakeSteps())
	require.False(t, matcher.Match(directory+"b.go"))
	require.Equal(t, 288, matcher.TakeSteps())
}

func BenchmarkMatch(b *testing.B) {
	for name, pattern := range map[string]string{
		"suffixes": "**/*.{md,txt}", "git": "{HEAD,*_HEAD,index,sharedindex.*,MERGE_*,SQUASH_MSG,BISECT_*,{NOTES_MERGE_*,rebase-*,sequencer,worktrees}/**}",
		"costly": "{" + strings.Repeat("**/"+strings.Repeat("*?", 120)+"*x,", 4) + "b}",
	} {
		for implementation, match := range map[string]func(string) bool{"automaton": New(pattern).Match, "reference": newReferenceMatch(pattern)} {
			path := "objects/pack/" + strings.Repeat("a", len(pattern)/5) + ".go"
			b.Run(name+"/"+implementation, func(b *testing.B) {
				for b.Loop() {
					match(path)
				}
			})
		}
	}
}
