package writeback

import (
	"errors"

	"github.com/quillfern/snapws/internal/executor/pathrules"
	"github.com/quillfern/snapws/internal/executor/textmerge"
	"github.com/quillfern/snapws/proto/pb"
)

// mayMerge reports whether the request's flag or a merge rule applies to any of the commit's changes, or one is in a Git directory.
func (c *commit) mayMerge() bool {
	if c.request.GetMerge() != pb.MergeMode_MERGE_MODE_NONE || len(c.gitGroups) > 0 {
		return true
	}
	if c.hasMergeRules() {
		for _, change := range c.changes {
			if c.rules.GetMergeMode(change.GetPath(), pb.MergeMode_MERGE_MODE_NONE) != pathrules.MergeNone {
				return true
			}
		}
	}
	return false
}

func (c *commit) getMergeAdvice() string {
	if c.request.GetMerge() == pb.MergeMode_MERGE_MODE_NONE {
		return commitMergeAdvice
	}
	return ""
}

func (l *CommitState) hasMergeRules() bool {
	return len(l.record.GetWorkspace().GetRules().GetMerge()) > 0
}

// explainMergeNone returns the reason for the conflict of a path whose merge mode is none.
func (m *merger) explainMergeNone(path string) string {
	if m.rules.GetMergeMode(path, pb.MergeMode_MERGE_MODE_TEXT) == pathrules.MergeNone {
		return "the workspace's merge rule for it is none"
	}
	return ""
}

// mergeContent merges a file that both sides edited. Its error is the reason for a conflict.
func (m *merger) mergeContent(path string, sides ownSides, theirContent []byte) ([]byte, error) {
	mode := m.rules.GetMergeMode(path, m.mode)
	if m.mayBeEditedMove(path, sides, theirContent, mode == pathrules.MergeUnion) {
		return nil, errors.New("both sides may have moved one file here and edited it")
	}
	if mode == pathrules.MergeText && min(len(sides.ours), len(theirContent)) == 0 && !m.savedTree.Get(path).Exists() {
		return nil, errors.New("both sides created it") // An empty file has no line that could conflict.
	}
	if mode == pathrules.MergeJSON {
		return textmerge.MergeJSON(sides.ancestor, sides.ours, theirContent)
	}
	return textmerge.Merge(path, sides.ancestor, sides.ours, theirContent, mode == pathrules.MergeUnion)
}
