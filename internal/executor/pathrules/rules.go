// Package pathrules decides which paths are atomic, regenerable or excluded, and recognizes the files of known stores.
//
// A glob without a slash matches a name at any depth; any other matches from the
// workspace root. A glob that matches a directory covers its descendants.
package pathrules

import (
	"cmp"
	"slices"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/format"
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
	regenerable []regenerableRule
	excluded    []excludeRule
	merge       []mergeRule

	hasPrivateCheckout bool
	gitShared          []glob

	// wildcardBytes is the total length of the patterns of wildcards.
	wildcards     []wildcardGlob
	wildcardBytes int
}

// New validates and compiles the rules, which may be nil.
func New(message *pb.PathRules) (*Rules, error) {
	if checkout := message.GetGitCheckout(); !slices.Contains([]string{"", GitCheckoutShared, GitCheckoutPrivate}, checkout) {
		return nil, apierror.New(apierror.InvalidArgument, "git_checkout is %.100q, expected shared or private", checkout)
	}
	count := max(len(message.GetAtomic()), len(message.GetRegenerable()), len(message.GetExclude()))
	if count = max(count, len(message.GetGitShared()), len(message.GetRegenerableIfIgnored())); count > maxGlobCount {
		return nil, apierror.New(apierror.LimitExceeded, "a path rule has %d globs, and the limit is %d", count, maxGlobCount)
	}
	rules := &Rules{hasPrivateCheckout: message.GetGitCheckout() == GitCheckoutPrivate}
	var errs [5]error
	rules.atomic, errs[0] = compileEach(slices.Concat(DefaultAtomic, message.GetAtomic()), compileAtomicRule)
	rules.regenerable, errs[1] = compileRegenerableRules(message)
	rules.excluded, errs[2] = compileExcludeRules(message.GetExclude())
	rules.merge, errs[3] = compileMergeRules(message.GetMerge())
	rules.gitShared, errs[4] = compileEach(message.GetGitShared(), compileGlob)
	if err := cmp.Or(errs[:]...); err != nil {
		return nil, err
	}
	rules.addWildcardGlobs()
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

// HasPrivateCheckout reports whether git_checkout is private.
func (r *Rules) HasPrivateCheckout() bool { return r.hasPrivateCheckout }

// IsGitShared reports whether a private checkout saves target from its work tree.
func (r *Rules) IsGitShared(target string) bool {
	_, matched := findMatch(r.gitShared, target)
	return matched != nil
}

// HasGitSharedRules reports whether IsGitShared can be true.
func (r *Rules) HasGitSharedRules() bool { return len(r.gitShared) > 0 }

// MatchesGitShared is IsGitShared for target itself, without the directories above it.
func (r *Rules) MatchesGitShared(target string) bool {
	return slices.ContainsFunc(r.gitShared, func(g glob) bool { return g.matches(target) })
}

// HasOmittingRules reports whether the workspace declares an exclude or regenerable glob. Its mounts then record their renames.
func (r *Rules) HasOmittingRules() bool { return r.HasExcludeRules() || r.HasRegenerableRules() }
