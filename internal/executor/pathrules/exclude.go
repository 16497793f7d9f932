package pathrules

import (
	"slices"
	"strings"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/internal/platform/lazyregexp"
)

// An excludeRule has the meaning of a line of .gitignore.
type excludeRule struct {
	glob
	isException, needsDirectory bool
}

func compileExcludeRules(texts []string) ([]excludeRule, error) {
	rules := make([]excludeRule, len(texts))
	hasLaterException := false
	for index, text := range slices.Backward(texts) {
		pattern, isException := strings.CutPrefix(text, "!")
		if pattern == "" {
			pattern, isException = text, false
		}
		// "d/**" excludes d itself, which spares the scan of d, unless an exception may need d.
		isContent := strings.HasSuffix(pattern, "/**")
		if isContent && (isException || hasLaterException) {
			pattern, isContent = pattern+"/*", false
		}
		compiled, err := compileGlob(pattern)
		if err != nil {
			return nil, err
		}
		rules[index] = excludeRule{glob: compiled, isException: isException, needsDirectory: isContent || strings.HasSuffix(pattern, "/")}
		hasLaterException = hasLaterException || isException
	}
	return rules, nil
}

// unsupportedExcludePattern matches the syntax of .gitignore that a glob reads otherwise: a named character class, and trailing white space.
var unsupportedExcludePattern = lazyregexp.New(`\[.*\[:[a-z]+:\].*\]|[^\\][ \r\n]$`)

// ValidateNewExcludeRules refuses a rule that would not exclude what it does in .gitignore. New accepts those, because a workspace may have them.
func ValidateNewExcludeRules(texts []string) error {
	if index := slices.IndexFunc(texts, unsupportedExcludePattern.Get().MatchString); index >= 0 {
		return apierror.New(apierror.InvalidArgument, "the exclude rule %.100q has a named character class or ends in white space; "+
			"write a range such as [0-9], and remove or escape the white space", texts[index])
	}
	return nil
}

// HasExcludeRules reports whether IsExcluded can be true.
func (r *Rules) HasExcludeRules() bool { return len(r.excluded) > 0 }

// IsExcluded reports whether the exclude rules cover target, or a directory above it. For each of those, the last matching rule decides.
// Whether the path is saved also depends on its atomic group and on whether it is new.
func (r *Rules) IsExcluded(target string, isDirectory bool) bool {
	for ; target != ""; isDirectory = true {
		for _, rule := range slices.Backward(r.excluded) {
			if (isDirectory || !rule.needsDirectory) && rule.matches(target) {
				if !rule.isException {
					return true
				}
				break
			}
		}
		target, _ = manifest.SplitPath(target)
	}
	return false
}
