// Package changeset describes what a commit saves: its changes, selection and moves, the scopes of its preconditions, and which files are build outputs.
// It gets trees and captures as arguments, and reaches neither storage nor the mount store.
package changeset

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/quillfern/snapws/internal/executor/snapshot"
	"github.com/quillfern/snapws/internal/executor/snapshot/renames"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/proto/pb"
)

// A Baseline is what a mount's changes are relative to.
type Baseline struct {
	// Tree is the mount's generation with the mount's own commits applied.
	Tree    manifest.Tree
	Outputs *Outputs
	// Moves precede the mount's rename record.
	Moves []*pb.Move
	// GetID returns the identity of the file or directory from which the entry of Tree at path was saved.
	GetID func(path string) snapshot.DirectoryID
	// OutlivesInodes says that the moves are stored for a rebased or resumed mount, or a merge. That may select any paths, and has other inodes.
	OutlivesInodes bool
}

// Moves are the recorded moves of a baseline's files and symbolic links, sorted by source. An empty source or target is unknown.
type Moves []renames.Move

// FindMoves returns the moves that lead from baseline to capture: those of the record, those that inodes prove, and copies of deleted sources.
func FindMoves(ctx context.Context, baseline Baseline, capture *snapshot.Capture) (Moves, error) {
	// A path's renames matter if it is among changedPaths, or if movedSources has the sources of a file that was moved there.
	var changedPaths []string
	for before := range manifest.Diff(baseline.Tree, capture.Tree) {
		if isFileOrLink(before) {
			changedPaths = append(changedPaths, before.Path)
		}
	}
	movedSources := map[string][]string{}
	for _, move := range baseline.Moves {
		target := string(move.GetTarget())
		if _, isChanged := slices.BinarySearch(changedPaths, target); isChanged && movedSources[target] == nil {
			movedSources[target] = []string{target}
		}
		if target != "" {
			movedSources[target] = append(movedSources[target], string(move.GetSource()))
		}
	}
	sources := slices.AppendSeq(changedPaths, maps.Keys(movedSources))
	slices.Sort(sources)
	recorded, err := capture.FindMoves(ctx, renames.Query{
		Sources: slices.Compact(sources),
		IsReplaced: func(path string) bool {
			return capture.Tree.Get(path).Kind != manifest.Directory || capture.GetDirectoryID(path) != baseline.GetID(path)
		},
		IsDeferred:  func(path string) bool { return !capture.Tree.Get(path).Exists() },
		NeedsTarget: baseline.isSource,
	})
	if err != nil {
		return nil, err
	}
	var moves Moves
	var untracedSources []string
	isRenamed, isOutput := map[string]bool{}, baseline.isOutput
	for _, move := range recorded {
		isRemoved := move.Target != "" || baseline.isRemoved(capture, move.Source)
		if move.Target == "" && (isRemoved || !isOutput(move.Source)) {
			untracedSources = append(untracedSources, move.Source)
		}
		if !isRemoved {
			continue
		}
		if movedSources[move.Source] == nil {
			moves = append(moves, move)
			continue
		}
		isRenamed[move.Source] = true
		for _, move.Source = range movedSources[move.Source] {
			moves = append(moves, move)
		}
	}
	for _, move := range baseline.Moves {
		if !isRenamed[string(move.GetTarget())] {
			moves = append(moves, renames.Move{Source: string(move.GetSource()), Target: string(move.GetTarget()), IsOverwritten: move.GetIsOverwritten()})
		}
	}
	moves = baseline.removeMissingTargets(capture, append(moves, baseline.findRenamedInodes(capture, untracedSources)...))
	moves = slices.DeleteFunc(moves, func(move renames.Move) bool { return move.Target == "" && move.Source != "" && isOutput(move.Source) })
	// The record also has the renames of a directory or whiteout at a source. Only a later file that still exists has overwritten it.
	hasLaterFile := moves.findTracedSources()
	for index, move := range moves {
		moves[index].IsOverwritten = move.IsOverwritten && hasLaterFile[move.Source]
		if move.Target == "" && !baseline.Outputs.rules.HasOmittingRules() {
			moves[index] = renames.Move{} // No refusal will name the source, so one entry stands for all.
		}
	}
	return AddCopies(ctx, baseline, capture, moves)
}

// findTracedSources returns the sources that have a target, and that no later file has overwritten.
func (m Moves) findTracedSources() map[string]bool {
	isTraced := map[string]bool{}
	for _, move := range m {
		if move.Target != "" && !move.IsOverwritten {
			isTraced[move.Source] = true
		}
	}
	return isTraced
}

// AddCopies returns moves with the copies of the deleted sources that have no target. Those depend on the selection of capture.
func AddCopies(ctx context.Context, baseline Baseline, capture *snapshot.Capture, moves Moves) (Moves, error) {
	copies, err := baseline.findCopies(ctx, capture, moves.findTracedSources())
	if err != nil {
		return nil, err
	}
	moves = append(moves, copies...)
	slices.SortStableFunc(moves, func(a, b renames.Move) int {
		return cmp.Or(strings.Compare(a.Source, b.Source), strings.Compare(b.Target, a.Target))
	})
	return slices.Compact(moves), nil
}

// removeMissingTargets removes the moves whose target has no file. If a removed source has no other, and that path is left out,
// its target is unknown: the run may have converted the file there, as gzip does.
func (b Baseline) removeMissingTargets(capture *snapshot.Capture, moves Moves) (existing Moves) {
	hasTarget := map[string]bool{}
	for _, move := range moves {
		if move.Target == "" || mayHaveFile(capture, move.Target) {
			existing, hasTarget[move.Source] = append(existing, move), true
		}
	}
	for _, move := range moves {
		if hasTarget[move.Source] || !b.Outputs.IsOutput(manifest.Entry{Path: move.Target}) && !b.Outputs.rules.IsExcluded(move.Target, false) {
			continue
		}
		if b.isSource(move.Source) && b.isRemoved(capture, move.Source) {
			existing, hasTarget[move.Source] = append(existing, renames.Move{Source: move.Source}), true
		}
	}
	return existing
}

func isFileOrLink(entry manifest.Entry) bool {
	return entry.Exists() && entry.Kind != manifest.Directory
}

// mayHaveFile reports whether capture has a file or link at path, or has left out one that may exist.
func mayHaveFile(capture *snapshot.Capture, path string) bool {
	return isFileOrLink(capture.Tree.Get(path)) || capture.MayHaveExcludedFile(path)
}

func (b Baseline) isSource(path string) bool { return b.Outputs.IsSource(b.Tree.Get(path)) }

func (b Baseline) isOutput(source string) bool {
	return b.Outputs.IsRegenerable(manifest.Entry{Path: source})
}

// isRemoved reports whether path, at which the baseline or one of its moves has a file or link, no longer has one of that kind.
func (b Baseline) isRemoved(capture *snapshot.Capture, path string) bool {
	if saved := b.Tree.Get(path); isFileOrLink(saved) {
		return capture.Tree.Get(path).Kind != saved.Kind
	}
	return !mayHaveFile(capture, path)
}

// findRenamedInodes returns the moves of sources to regenerable or unselected paths that their inodes prove. A mount without rules has no rename record.
func (b Baseline) findRenamedInodes(capture *snapshot.Capture, sources []string) (moves Moves) {
	if len(sources) == 0 {
		return nil
	}
	// Most commits have no regenerable file, and never need this.
	getSourcesByID := sync.OnceValue(func() map[snapshot.DirectoryID]string {
		sourcesByID := make(map[snapshot.DirectoryID]string, len(sources))
		for _, source := range sources {
			sourcesByID[b.GetID(source)] = source
		}
		return sourcesByID
	})
	hasSource := slices.ContainsFunc(sources, func(source string) bool { return !b.isOutput(source) })
	for before, after := range manifest.Diff(b.Tree, capture.Tree) {
		if after.Kind != manifest.File || !b.OutlivesInodes && IsSelected(capture, after.Path) && !b.Outputs.IsRegenerable(after) {
			continue
		}
		origin, sourcesByID := capture.FindFileOrigin(after.Path), getSourcesByID()
		if source := cmp.Or(sourcesByID[origin.ID], sourcesByID[origin.BaseID]); source != "" {
			moves = append(moves, renames.Move{Source: source, Target: after.Path})
		} else if origin.IsCopiedUp && !before.Exists() && hasSource {
			moves = append(moves, renames.Move{}) // It was a file of the base, and the kernel has not recorded which.
		}
	}
	return moves
}

// HasUnknownTarget reports whether a source may have moved to any path.
func (m Moves) HasUnknownTarget() bool {
	return slices.ContainsFunc(m, func(move renames.Move) bool { return move.Target == "" })
}

// mayEnterCache reports whether a source may have moved to a path that IsPartlySavable.
func (m Moves) mayEnterCache(outputs *Outputs) bool {
	return slices.ContainsFunc(m, func(move renames.Move) bool {
		return move.Target == "" || outputs.IsPartlySavable(move.Target) && !outputs.IsRegenerable(manifest.Entry{Path: move.Source})
	})
}

// ToProto returns the Baseline.Moves of a mount that takes over the changes.
func (m Moves) ToProto() (messages []*pb.Move) {
	for _, move := range m {
		messages = append(messages, &pb.Move{Source: []byte(move.Source), Target: []byte(move.Target), IsOverwritten: move.IsOverwritten})
	}
	return messages
}

// ParseMoves is the inverse of ToProto.
func ParseMoves(messages []*pb.Move) (moves Moves) {
	for _, move := range messages {
		moves = append(moves, renames.Move{Source: string(move.GetSource()), Target: string(move.GetTarget()), IsOverwritten: move.GetIsOverwritten()})
	}
	return moves
}

func sortKeys[V any](values map[string]V) []string { return slices.Sorted(maps.Keys(values)) }
