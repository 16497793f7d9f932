package writeback

import (
	"context"
	"math"

	"github.com/quillfern/snapws/internal/executor/changeset"
	"github.com/quillfern/snapws/internal/executor/pathrules"
	"github.com/quillfern/snapws/internal/executor/upload"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/proto/pb"
)

const reasonUnsavedInput = "modification time, of a build output whose input has a change that is not committed"

// backdateUnsavedBuilds handles a partial commit. If it leaves a change of an input unsaved, its outputs
// may have been built from that change, so they get a time at which a build tool makes them again. inputs are those of the build targets.
func (c *commit) backdateUnsavedBuilds(ctx context.Context, inputs map[string]bool) error {
	if !c.isPartial() {
		return nil
	}
	classifier := changeset.NewBuildClassifier(c.outputs.IsOutput, c.capture.Tree, c.capture.ReadChunk)
	stores := newClassifier(ctx, c.rules, c.capture, c.capture.Tree)
	hasUnsavedSource, hasUnsavedInput := false, false
	for change := range changeset.ListContentChanges(c.savedTree, c.capture.Tree).All() {
		entry := change.After
		if !entry.Exists() {
			entry = change.Before
		}
		if !c.isLeftUnsaved(entry.Path) || entry.Kind == manifest.Directory || stores.FindRole(entry.Path).Role != pathrules.Data {
			continue
		}
		hasUnsavedSource = hasUnsavedSource || changeset.IsSourceRole(classifier.ClassifyFile(ctx, entry, false))
		for path := entry.Path; path != ""; path, _ = manifest.SplitPath(path) {
			hasUnsavedInput = hasUnsavedInput || inputs[path]
		}
	}
	// Any source may be an input of a regenerable file.
	isStaleRole := map[pb.ChangeRole]bool{changeset.RoleRegenerable: hasUnsavedSource, changeset.RoleOutput: hasUnsavedInput || hasUnsavedSource && inputs[""]}
	c.times.isBackdated = map[string]bool{}
	addOutput := func(entry manifest.Entry, role pb.ChangeRole) {
		if isStaleRole[role] && entry.Exists() && entry.Kind != manifest.Directory {
			c.times.isBackdated[entry.Path] = true
			c.skipped = append(c.skipped, &pb.SkippedPath{Path: []byte(entry.Path), Reason: reasonUnsavedInput})
		}
	}
	for change := range c.changes.All() {
		addOutput(change.After, c.times.getRole(change.After))
	}
	for _, w := range c.times.added {
		addOutput(w.Entry, w.Role)
	}
	return classifier.Err
}

// advanceSkippedSources handles a private checkout that saves an untracked file, which may be an undeclared output of the run's branch.
// The workspace's versions of the skipped files then get a later time, as `git switch` would give them.
func (c *commit) advanceSkippedSources() {
	if len(c.private.WorkTrees) == 0 {
		return
	}
	floorNanos := int64(math.MinInt64)
	for change := range c.changes.All() {
		if changeset.IsSourceRole(c.times.getRole(change.After)) && !c.rules.IsGitShared(change.After.Path) {
			floorNanos = max(floorNanos, change.After.ModifiedNanos)
		}
	}
	if floorNanos == math.MinInt64 {
		return
	}
	var sources []manifest.Entry
	for path, reason := range c.private.Reasons {
		if saved := c.savedTree.Get(path); reason == changeset.ReasonPrivateCheckout && saved.Kind == manifest.File && !changeset.IsInGitDirectory(path) {
			sources = append(sources, saved)
		}
	}
	for _, entry := range changeset.AdvanceSources(sources, floorNanos, c.capture.Tree) {
		c.addTimeWrite(entry, changeset.RoleNone)
		c.times.ranksOutputs = true
	}
}

// backdateWrite applies the result of backdateUnsavedBuilds. Without a rank, storage does not advance the time.
func (p *timePlan) backdateWrite(w upload.Write) upload.Write {
	if p.isBackdated[w.Entry.Path] {
		w.Entry.ModifiedNanos, w.TimeRank = manifest.BackdatedNanos, 0
	}
	return w
}
