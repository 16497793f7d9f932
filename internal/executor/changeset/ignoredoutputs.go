package changeset

import (
	"cmp"
	"context"
	"strings"
	"sync"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/executor/gitindex"
	"github.com/quillfern/snapws/internal/executor/gitrepo"
	"github.com/quillfern/snapws/internal/format/manifest"
)

// IgnoredOutputs decides the condition of the regenerable-if-ignored rules for one capture. It reads nothing until a path matches a rule,
// and decides each once. It is safe for concurrent use.
type IgnoredOutputs struct {
	mutex   sync.Mutex
	ctx     context.Context //nolint:containedctx // It serves one call, through pathrules.Rules.
	ignores *gitrepo.IgnoreMatcher
	// trees and trackers are those of the capture, and of what the mount last saved.
	trees    [2]manifest.Tree
	trackers [2]*gitindex.Tracker
	results  map[string]bool
	err      error
}

// NewIgnoredOutputs applies the .gitignore files of base, and the indexes of saved and own.
func NewIgnoredOutputs(ctx context.Context, base, saved, own gitindex.Source) *IgnoredOutputs {
	return &IgnoredOutputs{
		ctx: ctx, ignores: gitrepo.NewIgnoreMatcher(base), results: map[string]bool{},
		trees: [2]manifest.Tree{own.Tree, saved.Tree}, trackers: [2]*gitindex.Tracker{gitindex.NewTracker(own), gitindex.NewTracker(saved)},
	}
}

// Contains reports whether path is ignored, and Git tracks nothing at or below it. After a failed read it reports false, so that path is saved.
func (o *IgnoredOutputs) Contains(path string, hasDescendant bool) bool {
	kind := cmp.Or(o.trees[0].Get(path).Kind, o.trees[1].Get(path).Kind)
	if kind == manifest.Absent && !hasDescendant { // Only another commit has it, and its kind is unknown.
		return false
	}
	o.mutex.Lock()
	defer o.mutex.Unlock()
	result, isKnown := o.results[path]
	if !isKnown {
		var err error
		result, err = o.isIgnoredAndUntracked(path, kind == manifest.Directory || kind == manifest.Absent)
		if o.results[path] = result; !apierror.HasCode(err, apierror.NotFound) { // That content was collected after the lease expired.
			o.err = cmp.Or(o.err, err)
		}
	}
	return result
}

func (o *IgnoredOutputs) isIgnoredAndUntracked(path string, isDirectory bool) (bool, error) {
	if isIgnored, err := o.ignores.IsIgnored(o.ctx, path, isDirectory); !isIgnored {
		return false, err
	}
	for index, tracker := range o.trackers {
		if isTracked, err := tracker.IsTrackedAtOrBelow(o.ctx, path); isTracked || err != nil {
			return false, err
		}
		for entry := range o.trees[index].Descendants(path) {
			if strings.HasSuffix(entry.Path, "/.git") { // It has a work tree of its own.
				return false, nil
			}
		}
	}
	return true, nil
}

// GetError returns the first failure to read an index or ignore file. o may be nil.
func (o *IgnoredOutputs) GetError() error {
	if o == nil {
		return nil
	}
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return o.err
}
