package writeback

import (
	"context"

	"github.com/quillfern/snapws/internal/executor/pathrules"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/proto/pb"
)

const reasonUnsavedInput = "modification time, of a build output whose input has a change that is not committed"

// backdateUnsavedBuilds handles a commit of some paths. If it leaves a change of an input unsaved, its outputs
// may have been built from that change, so they get a time at which a build tool makes them again. inputs are those of the build targets.
func (c *commit) backdateUnsavedBuilds(ctx context.Context, inputs map[string]bool) error {
	if c.capture.Selection == nil {
		return nil
	}
	classifier := c.newBuildClassifier(c.capture.Tree, c.capture.ReadChunk)
	stores := newClassifier(ctx, c.rules, c.capture, c.capture.Tree)
	hasUnsavedSource, hasUnsavedInput := false, false
	for change := range listContentChanges(c.savedTree, c.capture.Tree).all() {
		entry := change.after
		if !entry.Exists() {
			entry = change.before
		}
		if isSelected(c.capture, entry.Path) || entry.Kind == manifest.Directory || stores.FindRole(entry.Path).Role != pathrules.Data {
			continue
		}
		hasUnsavedSource = hasUnsavedSource || isSourceRole(classifier.classifyFile(ctx, entry, false))
		for path := entry.Path; path != ""; path, _ = manifest.SplitPath(path) {
			hasUnsavedInput = hasUnsavedInput || inputs[path]
		}
	}
	// Any source may be an input of a regenerable file.
	isStaleRole := map[pb.ChangeRole]bool{roleRegenerable: hasUnsavedSource, roleOutput: hasUnsavedInput || hasUnsavedSource && inputs[""]}
	c.times.isBackdated = map[string]bool{}
	addOutput := func(entry manifest.Entry, role pb.ChangeRole) {
		if isStaleRole[role] && entry.Exists() && entry.Kind != manifest.Directory {
			c.times.isBackdated[entry.Path] = true
			c.skipped = append(c.skipped, &pb.SkippedPath{Path: []byte(entry.Path), Reason: reasonUnsavedInput})
		}
	}
	for change := range c.changes.all() {
		addOutput(change.after, c.times.getRole(change.after))
	}
	for _, w := range c.times.added {
		addOutput(w.entry, w.role)
	}
	return classifier.err
}

// backdateWrite applies the result of backdateUnsavedBuilds. Without a rank, storage does not advance the time.
func (p *timePlan) backdateWrite(w write) write {
	if p.isBackdated[w.entry.Path] {
		w.entry.ModifiedNanos, w.timeRank = manifest.BackdatedNanos, 0
	}
	return w
}
