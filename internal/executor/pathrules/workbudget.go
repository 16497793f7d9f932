package pathrules

import (
	"strings"
	"sync/atomic"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/internal/format/pathglob"
)

// A step is that of pathglob.Matcher, and takes a few nanoseconds.
const (
	initialStepCount = 1 << 28
	stepsPerPath     = 1 << 20
	// maxStepsPerBytePair bounds the steps of a match for each pair of a byte of the pattern and one of the path.
	maxStepsPerBytePair = 4
)

// A wildcardGlob is a glob of any rule that is not literal.
type wildcardGlob struct {
	glob
	// rereadsAncestors says that each ancestor of a path is matched from its start.
	rereadsAncestors bool
}

func (r *Rules) addWildcardGlobs() {
	addGlob := func(g glob, rereadsAncestors bool) {
		if !pathglob.IsLiteral(g.String()) {
			r.wildcards, r.wildcardBytes = append(r.wildcards, wildcardGlob{g, rereadsAncestors}), r.wildcardBytes+len(g.String())
		}
	}
	for _, rule := range r.atomic {
		addGlob(rule.glob, false)
	}
	for _, rule := range r.regenerable {
		addGlob(rule.glob, false)
	}
	for _, rule := range r.excluded {
		addGlob(rule.glob, true)
	}
	for _, rule := range r.merge {
		addGlob(rule.globs[0], false)
	}
	for _, shared := range r.gitShared {
		addGlob(shared, false)
	}
}

// A WorkBudget bounds the time that the rules take for the paths of one call. It is safe for concurrent use.
type WorkBudget struct {
	rules *Rules
	// excessStepCount sums what each path took beyond stepsPerPath. It never decreases.
	excessStepCount atomic.Int64
}

// NewWorkBudget returns an unused WorkBudget.
func (r *Rules) NewWorkBudget() *WorkBudget { return &WorkBudget{rules: r} }

// Charge counts the steps that the rules take for target, and returns GetError.
func (b *WorkBudget) Charge(target string) error {
	if maxStepsPerBytePair*b.rules.wildcardBytes*len(target)*countNames(target) <= stepsPerPath {
		return b.GetError()
	}
	freeStepCount := stepsPerPath
	for _, g := range b.rules.wildcards {
		for ancestor := target; ancestor != "" && b.excessStepCount.Load() <= initialStepCount; {
			parent, subject := manifest.SplitPath(ancestor)
			if g.isAnchored {
				subject = ancestor
			}
			matcher := g.NewMatcher()
			matcher.Match(subject)
			stepCount := matcher.TakeSteps()
			if freeStepCount -= stepCount; freeStepCount < 0 {
				b.excessStepCount.Add(int64(-freeStepCount))
				freeStepCount = 0
			}
			if ancestor = parent; stepCount > 0 && g.isAnchored && !g.rereadsAncestors {
				break
			}
		}
	}
	return b.GetError()
}

func countNames(target string) int { return strings.Count(target, "/") + 1 }

// GetError returns limit_exceeded once the budget is used up.
func (b *WorkBudget) GetError() error {
	if b.excessStepCount.Load() <= initialStepCount {
		return nil
	}
	return apierror.New(apierror.LimitExceeded, "the workspace's %d globs with wildcards take more than %d steps for each changed path, and %d more in all: "+
		"change fewer or shorter paths at once, or simplify the path rules", len(b.rules.wildcards), stepsPerPath, initialStepCount)
}
