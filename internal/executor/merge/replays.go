package merge

import (
	"context"
	"slices"

	"github.com/quillfern/snapws/internal/executor/changeset"
	"github.com/quillfern/snapws/internal/format/manifest"
)

// mergeRevertedReplays applies --ours and --theirs to the reverted replays, and to their atomic groups.
func (g groupMerger) mergeRevertedReplays(ctx context.Context, paths []string) error {
	for _, path := range paths {
		if g.Own.Get(path).HasSameContent(g.Head.Get(path)) {
			continue
		}
		if err := g.mergeUndoneChange(ctx, path, ReasonRevertedReplay); err != nil {
			return err
		}
	}
	return nil
}

// mergeUndoneChange applies --ours and --theirs to a conflicting path that has no change, and to its atomic group.
func (g groupMerger) mergeUndoneChange(ctx context.Context, path, reason string) error {
	if group := g.classifier.Classify(path).Group; group != nil && !g.isDecided[path] {
		if err := g.mergeGroup(ctx, group, ReasonAtomic); err != nil {
			return err
		}
	}
	if choice := g.GetChoice(path); choice == Neither {
		g.Unresolved[path] = reason
	} else if choice == Ours && !g.isDecided[path] {
		g.Entries[path] = g.Own.Get(path)
	}
	return nil
}

// dropForgottenChanges applies --theirs to the forgotten paths that a comparison of content misses, because the head has undone the commit.
// A Git directory is left to its own merge, in which no choice drops a ref or object that only one side has.
func (g groupMerger) dropForgottenChanges(input RebaseInput) {
	if len(input.ForgottenPaths) == 0 {
		return
	}
	changes, replacesOtherFile := map[string]changeset.Change{}, false
	for c := range input.Changes {
		if _, isForgotten := slices.BinarySearch(input.ForgottenPaths, c.Before.Path); isForgotten {
			changes[c.Before.Path] = c
		} else if c.Before.Exists() && c.Before.Kind != manifest.Directory && c.Before.HasSameContent(g.Head.Get(c.Before.Path)) {
			replacesOtherFile = true
		}
	}
	for _, path := range input.ForgottenPaths {
		c, isChanged := changes[path]
		switch _, isGit := g.classifier.FindGitDirectory(path); {
		case !isChanged, isGit, g.isDecided[path], g.Unresolved[path] != "":
		case g.GetChoice(path) != Theirs, !c.Before.HasSameContent(g.Head.Get(path)):
		case replacesOtherFile && input.Choices[path] != Theirs:
			g.Unresolved[path] = "it may have the only copy of a file that the mount deleted or replaced: --theirs drops it only if it names this path"
		case c.Group == nil:
			g.isDecided[path] = true
		default:
			_, ownPaths, _ := g.expandGroup(c.Group)
			for _, ownPath := range ownPaths {
				if _, isGit := g.classifier.FindGitDirectory(ownPath); !isGit {
					g.isDecided[ownPath] = true
				}
			}
		}
	}
}
