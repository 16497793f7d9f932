// Package pathrules decides which paths are atomic, regenerable or excluded, and recognizes the files of known stores.
//
// A glob without a slash matches a name at any depth; any other matches from the
// workspace root. A glob that matches a directory covers its descendants.
package pathrules

import (
	"cmp"
	"slices"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/proto/pb"
)

const maxGlobCount = 256

// The globs that apply to every workspace.
var (
	DefaultAtomic      = []string{".git"}
	DefaultRegenerable = []string{"__pycache__/", ".pytest_cache/", ".ninja_log", ".ninja_deps"}
)

// Rules holds a workspace's globs together with the defaults.
type Rules struct {
	atomic      []atomicRule
	regenerable []glob
	excluded    []excludeRule
	merge       []mergeRule
}

// New validates and compiles the rules, which may be nil.
func New(message *pb.PathRules) (*Rules, error) {
	atomic, regenerable := slices.Concat(DefaultAtomic, message.GetAtomic()), slices.Concat(DefaultRegenerable, message.GetRegenerable())
	if count := max(len(message.GetAtomic()), len(message.GetRegenerable()), len(message.GetExclude())); count > maxGlobCount {
		return nil, apierror.New(apierror.LimitExceeded, "a path rule has %d globs, and the limit is %d", count, maxGlobCount)
	}
	rules := &Rules{}
	var errs [4]error
	rules.atomic, errs[0] = compileEach(atomic, compileAtomicRule)
	rules.regenerable, errs[1] = compileEach(regenerable, compileGlob)
	rules.excluded, errs[2] = compileExcludeRules(message.GetExclude())
	rules.merge, errs[3] = compileMergeRules(message.GetMerge())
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
	return matched != nil && r.FindAtomicGroup(target) == nil
}
