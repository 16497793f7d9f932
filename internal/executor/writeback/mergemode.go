package writeback

import (
	"github.com/quillfern/snapws/internal/executor/commitfsm"
	"github.com/quillfern/snapws/internal/executor/pathrules"
	"github.com/quillfern/snapws/proto/pb"
)

// mayMerge reports whether the request's flag or a merge rule applies to any of the commit's changes, or one is in a Git directory or may yield.
func (c *commit) mayMerge() bool {
	if c.request.GetAcceptSuperseded() || !commitfsm.MayMergeFiles(c.GetCopyGroups()) {
		return false
	}
	if c.request.GetMerge() != pb.MergeMode_MERGE_MODE_NONE || len(c.gitGroups) > 0 || c.optional != nil && c.optional.SavesCacheFiles {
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
