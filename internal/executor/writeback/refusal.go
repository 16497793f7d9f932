package writeback

import (
	"fmt"
	"strings"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/proto/pb"
)

// maxDescribedConflicts bounds the paths in a message. The error's conflict list has the others.
const maxDescribedConflicts = 20

const (
	commitMergeAdvice = "  snapws commit DIR --merge text                  merge text files (union also keeps both sides' insertions)\n"
	rebaseMergeAdvice = "  snapws rebase DIR --merge text                  merge text files (union also keeps both sides' insertions)\n"
	otherAdvice       = "  snapws rebase DIR --ours PATH | --theirs PATH   choose a side, then commit again\n" +
		"  snapws commit DIR --to-fork NEW                 save the mount as a new workspace"
)

// explainRefusal adds the way out to a refusal by storage.
func (l *Ledger) explainRefusal(err error) error {
	if err == nil {
		return nil
	}
	directory := l.record.GetDirectory()
	switch refusal := apierror.From(err); refusal.Code {
	case apierror.BaseExpired:
		return apierror.New(apierror.BaseExpired, "generation %d of %q is no longer pinned for this mount, because its lease expired. The changes are still in %q. "+
			"Run `snapws rebase` on it and commit again, or save them as a new workspace with `snapws commit --to-fork NAME`",
			l.record.GetGeneration(), l.record.GetWorkspace().GetName(), directory)
	case apierror.Conflict:
		if _, ok := err.(explainedError); !ok { //nolint:errorlint // Only an unwrapped explanation is complete.
			return l.newConflictError(refusal.Conflicts, nil, commitMergeAdvice)
		}
	}
	return err
}

// explainedError marks a conflict whose message is complete.
type explainedError struct{ error }

func (e explainedError) Unwrap() error { return e.error }

// newConflictError describes conflicts. reasons says, by path, why a merge could not resolve one.
func (l *Ledger) newConflictError(conflicts []*pb.Conflict, reasons map[string]string, mergeAdvice string) error {
	var message strings.Builder
	fmt.Fprintf(&message, "other commits changed %q after generation %d, the base of this mount:\n", l.record.GetWorkspace().GetName(), l.record.GetGeneration())
	for _, conflict := range conflicts[:min(len(conflicts), maxDescribedConflicts)] {
		path := string(conflict.GetPath())
		if path == "" {
			path = "."
		}
		fmt.Fprintf(&message, "  %q: changed", path)
		if author := conflict.GetAuthor(); author != "" {
			fmt.Fprintf(&message, " by %q", author)
		}
		fmt.Fprintf(&message, " in generation %d", conflict.GetGeneration())
		if reason := reasons[path]; reason != "" {
			fmt.Fprintf(&message, " (%s)", reason)
		}
		message.WriteByte('\n')
	}
	if count := len(conflicts) - maxDescribedConflicts; count > 0 {
		fmt.Fprintf(&message, "  and %d more\n", count)
	}
	fmt.Fprintf(&message, "The mount at %q keeps its changes. To save them, use one of:\n%s%s", l.record.GetDirectory(), mergeAdvice, otherAdvice)
	err := apierror.New(apierror.Conflict, "%s", message.String())
	err.Conflicts = conflicts
	return explainedError{err}
}
