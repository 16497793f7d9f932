package writeback

import (
	"context"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/executor/snapshot"
	"github.com/quillfern/snapws/internal/manifest"
	"github.com/quillfern/snapws/proto/pb"
)

// RebasePlan is a mount's unsaved work, expressed on top of a newer generation.
type RebasePlan struct {
	Changes   []manifest.Entry
	ReadChunk snapshot.ChunkReader
	Skipped   []*pb.SkippedPath
	// Close frees the merged content.
	Close func()
}

// PlanRebase merges the changes of capture into the base of next. It compares content, not history,
// so it also works after the mount's base was collected.
func (l *Ledger) PlanRebase(ctx context.Context, request *pb.RebaseRequest, capture *snapshot.Capture, next *Ledger) (plan *RebasePlan, err error) {
	head := next.base
	changes, err := l.findChanges(ctx, capture)
	if err != nil {
		return nil, err
	}
	if err := l.checkBase(changes); err != nil {
		return nil, err
	}
	contents := l.newContentCache(capture)
	defer func() {
		if err != nil {
			contents.close()
		}
	}()
	m := contents.newMerger(request.GetMerge(), head.Tree(), func(ctx context.Context, entry manifest.Entry) ([]byte, error) {
		return readFile(entry, func(index int) ([]byte, error) { return head.ReadChunk(ctx, entry.GetChunk(index), nil) })
	})
	for choice, paths := range map[side][][]byte{ours: request.GetOurs(), theirs: request.GetTheirs()} {
		for _, path := range paths {
			if other := m.choices[string(path)]; other != neither && other != choice {
				return nil, apierror.New(apierror.InvalidArgument, "path %q is given for both --ours and --theirs", path)
			}
			m.choices[string(path)] = choice
		}
	}
	isGroupDone := map[string]bool{}
	for change := range changes.all() {
		path := change.after.Path
		if change.group != nil {
			done, ok := isGroupDone[change.group[0]]
			if !ok {
				if done, err = m.mergeGroup(change.group); err != nil {
					return nil, err
				}
				isGroupDone[change.group[0]] = done
			}
			if done {
				continue
			}
		}
		if change.before.HasSameContent(m.head.Get(path)) {
			m.entries[path] = change.after
		} else if err := m.mergeChange(ctx, change); err != nil {
			return nil, err
		}
	}
	m.mergeStructure()
	if len(m.unresolved) > 0 {
		advice := ""
		if request.GetMerge() == pb.MergeMode_MERGE_MODE_NONE {
			advice = rebaseMergeAdvice
		}
		return nil, m.newUnresolvedError(ctx, next.getGeneration(), advice)
	}
	plan = &RebasePlan{ReadChunk: m.readChunk, Skipped: append(listSkipped(capture), m.skipped...), Close: contents.close}
	for _, entry := range m.listEntries() {
		if !entry.HasSameContent(m.head.Get(entry.Path)) {
			plan.Changes = append(plan.Changes, entry)
		}
	}
	return plan, nil
}

// mergeGroup resolves a changed atomic group as a whole. It returns false if upstream left the group alone.
func (m *merger) mergeGroup(roots []string) (bool, error) {
	choice := neither
	for _, root := range roots {
		candidates := []side{m.getChoice(root)}
		for path, candidate := range m.choices {
			if manifest.IsWithin(path, root) {
				candidates = append(candidates, candidate)
			}
		}
		for _, candidate := range candidates {
			if candidate != neither && choice != neither && candidate != choice {
				return false, apierror.New(apierror.InvalidArgument, "--ours and --theirs both cover the atomic group of %q, which takes one side as a whole", roots[0])
			}
			choice = max(choice, candidate)
		}
	}
	for _, root := range roots {
		m.choices[root] = choice
	}
	upstreamPaths := listDifferences(m.savedTree, m.head, roots)
	if len(upstreamPaths) == 0 {
		return false, nil
	}
	switch choice {
	case ours:
		for _, path := range listDifferences(m.head, m.capture.Tree, roots) {
			m.entries[path] = m.capture.Tree.Get(path)
		}
	case neither:
		for _, path := range upstreamPaths {
			m.unresolved[path] = reasonAtomic
		}
	case theirs:
	}
	return true, nil
}

// listDifferences returns the paths at or below roots whose content differs between two trees.
func listDifferences(from, to manifest.Tree, roots []string) []string {
	var paths []string
	for _, root := range roots {
		if !from.Get(root).HasSameContent(to.Get(root)) {
			paths = append(paths, root)
		}
		for entry := range from.Descendants(root) {
			if !entry.HasSameContent(to.Get(entry.Path)) {
				paths = append(paths, entry.Path)
			}
		}
		for entry := range to.Descendants(root) {
			if !from.Get(entry.Path).Exists() {
				paths = append(paths, entry.Path)
			}
		}
	}
	return paths
}
