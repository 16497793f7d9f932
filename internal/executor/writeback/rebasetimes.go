package writeback

import (
	"context"
	"maps"
	"math"
	"slices"
	"strings"

	"github.com/quillfern/snapws/internal/executor/changeset"
	"github.com/quillfern/snapws/internal/executor/mountstore"
	"github.com/quillfern/snapws/internal/executor/snapshot"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/proto/pb"
)

// timeRebase gives the result of a rebase times with which no build tool takes an output for current by mistake.
// From oldest to newest: upstream's outputs, the mount's own sources, and the sources that came in or were merged.
// Only the last are newer than the mount's own outputs, so the run rebuilds no more than it must.
type timeRebase struct {
	*CommitState
	capture *snapshot.Capture
	head    manifest.Tree
	plan    *RebasePlan
	// entries go on top of head.
	entries map[string]manifest.Entry
}

// PlanRebaseTimes adds modification times to plan. It returns the function that stores those which are not changes in next, whose record must exist.
func (l *CommitState) PlanRebaseTimes(ctx context.Context, plan *RebasePlan, capture *snapshot.Capture, next *CommitState) (storeTimes func() error, _ error) {
	localTimes, err := l.orderRebaseTimes(ctx, plan, capture, next.base)
	return func() error {
		if len(localTimes) == 0 {
			return nil
		}
		for _, saved := range localTimes {
			saved.ResumedDigest = []byte(next.saved[string(saved.GetEntry().GetPath())].resumedDigest)
		}
		return next.update(mountstore.Update{State: next.state, SavedPaths: localTimes}, mountstore.Synced)
	}, err
}

// orderRebaseTimes adds modification times to plan, and returns the saved paths of those that are not changes.
func (l *CommitState) orderRebaseTimes(ctx context.Context, plan *RebasePlan, capture *snapshot.Capture, head Base) ([]*pb.SavedPath, error) {
	r := timeRebase{CommitState: l, capture: capture, head: head.Tree(), plan: plan, entries: map[string]manifest.Entry{}}
	for _, entry := range plan.Changes {
		r.entries[entry.Path] = entry
	}
	result := r.head.Apply(plan.Changes)
	isOutput := l.outputs.WithCacheDirectories(result)
	classifier := changeset.NewBuildClassifier(isOutput, result, func(ctx context.Context, entry manifest.Entry, index int, buffer []byte) ([]byte, error) {
		if r.head.Get(entry.Path).HasSameContent(entry) {
			return head.ReadChunk(ctx, entry.GetChunk(index), buffer)
		}
		return plan.ReadChunk(ctx, entry, index, buffer)
	})
	r.keepDirectoryTimes(result)
	r.keepTouches(ctx)
	localTimes := r.orderSources(ctx, classifier, result)
	plan.Changes = slices.SortedFunc(maps.Values(r.entries), func(a, b manifest.Entry) int { return strings.Compare(a.Path, b.Path) })
	return localTimes, classifier.Err
}

// keepDirectoryTimes keeps the later time of each directory in which the mount has a change.
func (r *timeRebase) keepDirectoryTimes(result manifest.Tree) {
	for _, entry := range r.plan.Changes {
		parentPath, _ := manifest.SplitPath(entry.Path)
		if parent, own := result.Get(parentPath), r.capture.Tree.Get(parentPath); parent.Kind == manifest.Directory && own.ModifiedNanos > parent.ModifiedNanos {
			r.entries[parentPath] = parent.WithTime(own.ModifiedNanos)
		}
	}
}

// keepTouches keeps the unsaved times of the files that upstream left alone.
func (r *timeRebase) keepTouches(ctx context.Context) {
	for _, entry := range r.findTouches(ctx, r.capture) {
		_, isDecided := r.entries[entry.Path]
		upstream := r.head.Get(entry.Path)
		isUnchanged := upstream.Equal(r.savedTree.Get(entry.Path)) || upstream.Equal(r.base.Tree().Get(entry.Path)) ||
			r.rebasedBase != nil && upstream.Equal(r.rebasedBase.Tree().Get(entry.Path))
		if !isDecided && isUnchanged && upstream.HasSameContent(entry) {
			r.entries[entry.Path] = entry
		} else {
			r.plan.Skipped = append(r.plan.Skipped, &pb.SkippedPath{Path: []byte(entry.Path), Reason: reasonTimeYielded})
		}
	}
}

// orderSources advances the times of sources, and returns the saved paths of those that only the rebase changed.
func (r *timeRebase) orderSources(ctx context.Context, classifier *changeset.BuildClassifier, result manifest.Tree) (localTimes []*pb.SavedPath) {
	floorNanos, hasWritten := r.findNewestWrite(r.capture)
	if !hasWritten {
		return nil
	}
	var incoming, own []manifest.Entry
	newestOutputNanos := int64(math.MinInt64)
	for before, after := range manifest.Diff(r.capture.Tree, result) {
		if !after.Exists() || after.Kind == manifest.Directory {
			continue
		}
		_, isOwn := r.entries[after.Path]
		switch role := classifier.ClassifyFile(ctx, after, false); {
		case changeset.IsOutputRole(role):
			newestOutputNanos = max(newestOutputNanos, after.ModifiedNanos)
		case changeset.IsSourceRole(role) && (!before.HasSameContent(after) || r.saved[after.Path].hasLocalTime && !isOwn):
			incoming = append(incoming, after)
		}
	}
	for _, entry := range r.plan.Changes {
		isOwnFile := entry.Exists() && entry.Kind != manifest.Directory && entry.HasSameContent(r.capture.Tree.Get(entry.Path))
		if newestOutputNanos != math.MinInt64 && isOwnFile && changeset.IsSourceRole(classifier.ClassifyFile(ctx, entry, false)) {
			own = append(own, entry)
		}
	}
	for _, entry := range changeset.AdvanceSources(own, newestOutputNanos, r.head) {
		r.entries[entry.Path], floorNanos = entry, max(floorNanos, entry.ModifiedNanos)
	}
	for _, entry := range changeset.AdvanceSources(incoming, floorNanos, r.capture.Tree, r.head) {
		if upstream := r.head.Get(entry.Path); !entry.Equal(upstream) {
			if r.entries[entry.Path] = entry; entry.HasSameContent(upstream) {
				localTimes = append(localTimes, &pb.SavedPath{Entry: entry.ToProto(), HasLocalTime: true})
			}
		}
	}
	return localTimes
}
