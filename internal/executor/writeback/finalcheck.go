package writeback

import (
	"slices"
	"strings"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/executor/changeset"
	"github.com/quillfern/snapws/internal/executor/disposition"
)

// checkDispositions passes p, as storage and the caller will get it, to package disposition.
func (c *commit) checkDispositions(p *proposal) error {
	leftOut := map[string]disposition.Rule{}
	for _, path := range c.unlistedPaths {
		leftOut[path] = disposition.NotWork
	}
	for _, skipped := range slices.Concat(c.skipped, p.skipped) {
		if path := string(skipped.GetPath()); leftOut[path] == disposition.NoRule {
			leftOut[path] = c.findDispositionRule(path, skipped.GetReason())
		}
	}
	err := disposition.Check(disposition.Commit{
		Saved: c.savedTree, Captured: c.capture.Tree, LeftOut: leftOut,
		Writes: func(yield func(disposition.Write) bool) {
			for w := range p.writes {
				if !w.IsTimeOnly && !yield(disposition.Write{Entry: w.Entry, IsOptional: w.Role == changeset.RoleRegenerable}) {
					return
				}
			}
		},
		Records: func(yield func(disposition.Record) bool) {
			for saved := range p.savedPaths {
				record := disposition.Record{Path: string(saved.GetEntry().GetPath()), IsMerged: saved.GetDiverged()}
				if p.isMerged {
					change, _ := c.changes.Find(record.Path)
					record.IsInGitMerge = c.isGitChange(change)
				}
				if !saved.GetIsTimeOnly() && !yield(record) {
					return
				}
			}
		},
		IsSelected:  func(path string) bool { return c.capture.Selection == nil || c.capture.Selection.Contains(path) },
		IsRequested: func(path string) bool { return c.capture.Included != nil && c.capture.Included.Contains(path) },
	})
	if err != nil {
		return apierror.New(apierror.Internal, "nothing was committed, because the commit failed its final check: %v. "+
			"That is a bug in snapws; `snapws commit --to-fork NAME` saves a mount's changes", err)
	}
	return nil
}

// findDispositionRule returns the rule of a skipped path. A reason that is not known here, such as that of a modification time, leaves no content out.
func (c *commit) findDispositionRule(path, reason string) disposition.Rule {
	switch {
	case strings.HasPrefix(reason, "regenerable"):
		return disposition.Regenerable
	case reason == reasonExcluded:
		return disposition.Excluded
	case reason == c.private.Reasons[path]:
		return disposition.PrivateCheckout
	case reason == reasonReplayed, strings.HasPrefix(reason, lockReasonPrefix), strings.HasPrefix(reason, readerReasonPrefix):
		return disposition.NotWork
	}
	return disposition.NoRule
}
