// Package pathrules decides which paths are atomic, regenerable or excluded, and recognizes the files of known stores.
//
// A glob without a slash matches a name at any depth; any other matches from the
// workspace root. A glob that matches a directory covers its descendants.
package pathrules

import (
	"cmp"
	"slices"
	"strings"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/format"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/proto/pb"
)

const maxGlobCount = format.MaxRuleGlobs

// The values of the rule git_checkout.
const (
	GitCheckoutShared  = "shared"
	GitCheckoutPrivate = "private"
)

// The globs that apply to every workspace.
var (
	DefaultAtomic      = []string{".git"}
	DefaultRegenerable = []string{"__pycache__/", ".pytest_cache/", ".ninja_log", ".ninja_deps"}
)

// Default holds the rules of a workspace that declares none.
var Default, _ = New(nil)

// Rules holds a workspace's globs together with the defaults.
type Rules struct {
	atomic      []atomicRule
	regenerable []glob
	excluded    []excludeRule
	merge       []mergeRule

	hasPrivateCheckout bool
	gitShared          []glob
	// A match of conditional is regenerable if condition, which may be nil, accepts it.
	conditional []glob
	condition   Condition
}

// A Condition reports whether a match of a regenerable-if-ignored rule is regenerable. hasDescendant says that the question is for a path below it.
type Condition func(match string, hasDescendant bool) bool

// New validates and compiles the rules, which may be nil.
func New(message *pb.PathRules) (*Rules, error) {
	atomic, regenerable := slices.Concat(DefaultAtomic, message.GetAtomic()), slices.Concat(DefaultRegenerable, message.GetRegenerable())
	if checkout := message.GetGitCheckout(); !slices.Contains([]string{"", GitCheckoutShared, GitCheckoutPrivate}, checkout) {
		return nil, apierror.New(apierror.InvalidArgument, "git_checkout is %.100q, expected shared or private", checkout)
	}
	count := max(len(message.GetAtomic()), len(message.GetRegenerable()), len(message.GetExclude()))
	if count = max(count, len(message.GetGitShared()), len(message.GetRegenerableIfIgnored())); count > maxGlobCount {
		return nil, apierror.New(apierror.LimitExceeded, "a path rule has %d globs, and the limit is %d", count, maxGlobCount)
	}
	rules := &Rules{hasPrivateCheckout: message.GetGitCheckout() == GitCheckoutPrivate}
	var errs [6]error
	rules.atomic, errs[0] = compileEach(atomic, compileAtomicRule)
	rules.regenerable, errs[1] = compileEach(regenerable, compileGlob)
	rules.excluded, errs[2] = compileExcludeRules(message.GetExclude())
	rules.merge, errs[3] = compileMergeRules(message.GetMerge())
	rules.gitShared, errs[4] = compileEach(message.GetGitShared(), compileGlob)
	rules.conditional, errs[5] = compileEach(message.GetRegenerableIfIgnored(), compileGlob)
	if err := cmp.Or(errs[:]...); err != nil {
		return nil, err
	}
	return rules, nil
}

func compileEach[Rule any](texts []string, compile func(string) (Rule, error)) (rules []Rule, err error) {
	rules = make([]Rule, len(texts))
	for index, text := range texts {
		if rules[index], err = compile(text); err != nil {
			return nil, err
		}
	}
	return rules, nil
}

// IsRegenerable reports whether upstream's version of target wins a merge.
func (r *Rules) IsRegenerable(target string) bool {
	_, matched := findMatch(r.regenerable, target)
	return (matched != nil || r.IsIgnoredOutput(target)) && r.FindAtomicGroup(target) == nil
}

// IsIgnoredOutput reports whether a regenerable-if-ignored rule, with its condition, covers target. No shared path is a match, since those are always saved.
func (r *Rules) IsIgnoredOutput(target string) bool {
	if r.condition == nil {
		return false
	}
	end := -1
	for name := range strings.SplitSeq(target, "/") {
		end += len(name) + 1
		isMatch := slices.ContainsFunc(r.conditional, func(g glob) bool { return g.matches(target[:end]) })
		if isMatch && (!r.hasPrivateCheckout || !r.IsGitShared(target[:end])) && r.condition(target[:end], end < len(target)) {
			return true
		}
	}
	return false
}

// HasConditionalRules reports whether the workspace declares a regenerable-if-ignored glob.
func (r *Rules) HasConditionalRules() bool { return len(r.conditional) > 0 }

// BindCondition returns r with the condition of its regenerable-if-ignored rules. Without one they match nothing.
func (r *Rules) BindCondition(condition Condition) *Rules {
	bound := *r
	bound.condition = condition
	return &bound
}

// HasPrivateCheckout reports whether git_checkout is private.
func (r *Rules) HasPrivateCheckout() bool { return r.hasPrivateCheckout }

// IsGitShared reports whether a private checkout saves target from its work tree.
func (r *Rules) IsGitShared(target string) bool {
	_, matched := findMatch(r.gitShared, target)
	return matched != nil
}

// MemoizeRegenerable returns IsRegenerable for many targets. It matches each directory once, and not once for each descendant.
func (r *Rules) MemoizeRegenerable() func(target string) bool {
	isMatched := manifest.MemoizeWithinAny(func(path string) bool {
		return slices.ContainsFunc(r.regenerable, func(candidate glob) bool { return candidate.matches(path) })
	})
	isAtomic := r.MemoizeAtomic()
	return func(target string) bool { return (isMatched(target) || r.IsIgnoredOutput(target)) && !isAtomic(target) }
}

// HasRegenerableRules reports whether the workspace declares a regenerable glob.
func (r *Rules) HasRegenerableRules() bool {
	return len(r.regenerable) > len(DefaultRegenerable) || r.HasConditionalRules()
}

// HasOmittingRules reports whether the workspace declares an exclude or regenerable glob. Its mounts then record their renames.
func (r *Rules) HasOmittingRules() bool { return r.HasExcludeRules() || r.HasRegenerableRules() }
