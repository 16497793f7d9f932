package writeback

import (
	"context"

	"github.com/quillfern/snapws/proto/pb"
)

// mergeCommittedChanges applies --ours and --theirs to the conflicts of committed that a comparison of content misses:
// the change was committed, and the head or the mount has undone it since. A Git directory is left to its own merge,
// in which no choice drops a ref or object that only one side has.
func (g groupMerger) mergeCommittedChanges(ctx context.Context, changes changeList, committed map[string]*pb.Conflict, requestedChoices map[string]side) error {
	for _, path := range sortKeys(committed) {
		c, isChanged := changes.find(path)
		switch _, isGit := g.classifier.FindGitDirectory(path); {
		case isGit, g.isDecided[path], g.unresolved[path] != "", !isChanged && g.isRegenerableIn(path, g.capture.Tree, g.head):
		case !isChanged:
			if err := g.mergeUndoneChange(ctx, path, reasonStashedCopy); err != nil {
				return err
			}
		case g.getChoice(path) != theirs, !c.before.HasSameContent(g.head.Get(path)):
		case isHistoryCollected(committed[path]) && requestedChoices[path] != theirs:
			g.unresolved[path] = reasonPossibleCopy // The mount may have the only copy.
		default:
			g.dropCommittedChange(c)
		}
	}
	return nil
}

// dropCommittedChange takes the head's version of the path of c, and of its atomic group.
func (g groupMerger) dropCommittedChange(c change) {
	if g.isDecided[c.after.Path] = true; c.group == nil {
		return
	}
	_, ownPaths, _ := g.expandGroup(c.group)
	for _, path := range ownPaths {
		if _, isGit := g.classifier.FindGitDirectory(path); !isGit {
			g.isDecided[path] = true
		}
	}
}
