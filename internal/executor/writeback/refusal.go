package writeback

import (
	"context"
	"encoding/json"
	"fmt"
	"strings"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/executor/commitfsm"
	"github.com/quillfern/snapws/internal/executor/snapshot"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/proto/pb"
)

// maxDescribedConflicts bounds the paths in a message. The error's conflict list has the others.
const maxDescribedConflicts = 20

const (
	commitMergeAdvice = "  snapws commit DIR --merge text                  merge text files (union also keeps both sides' insertions)\n"
	rebaseMergeAdvice = "  snapws rebase DIR --merge text                  merge text files (union also keeps both sides' insertions)\n"
	deletionsAdvice   = "  snapws rebase DIR ... --deletions keep|restore  repeat the choices, and keep these deletions or restore the files\n"
	otherAdvice       = "  snapws rebase DIR --ours PATH | --theirs PATH   choose a side, then commit again\n" +
		"  snapws commit DIR --to-fork NEW                 save the mount as a new workspace"
)

// explainRefusal adds the way out to a refusal by storage.
func (l *CommitState) explainRefusal(err error) error {
	if err == nil {
		return nil
	}
	directory := l.record.GetDirectory()
	switch refusal := apierror.From(err); refusal.Code {
	case apierror.BaseExpired:
		return apierror.New(apierror.BaseExpired, "generation %d of %q is no longer a valid base (%s). The changes are still in %q. "+
			"Run `snapws rebase` on it and commit again, or save them as a new workspace with `snapws commit --to-fork NAME`",
			l.record.GetGeneration(), l.record.GetWorkspace().GetName(), refusal.Message, directory)
	case apierror.Conflict:
		if _, ok := err.(explainedError); !ok { //nolint:errorlint // Only an unwrapped explanation is complete.
			return l.newConflictError(refusal.Conflicts, nil, commitMergeAdvice)
		}
	}
	return err
}

// explainCollected makes read give base_expired for a base chunk that the cache lacks and storage has collected.
func (l *CommitState) explainCollected(read snapshot.ChunkReader) snapshot.ChunkReader {
	return func(ctx context.Context, entry manifest.Entry, index int, buffer []byte) ([]byte, error) {
		data, err := read(ctx, entry, index, buffer)
		if apierror.HasCode(err, apierror.NotFound) {
			err = apierror.New(apierror.BaseExpired, "the lease on generation %d of %q expired, and storage collected the content of %q before it was fetched. "+
				"The changes are still in %q. Delete each such file that the run moved, and run `snapws rebase`, with `--theirs PATH` for one whose mode it changed",
				l.record.GetGeneration(), l.record.GetWorkspace().GetName(), entry.Path, l.record.GetDirectory())
		}
		return data, err
	}
}

// explainedError marks a conflict whose message is complete.
type explainedError struct{ error }

func (e explainedError) Unwrap() error { return e.error }

// newConflictError describes conflicts. reasons says, by path, why a merge could not resolve one.
func (l *CommitState) newConflictError(conflicts []*pb.Conflict, reasons map[string]string, mergeAdvice string) error {
	if !commitfsm.MayMergeFiles(l.GetCopyGroups()) {
		mergeAdvice = ""
	}
	lines := describeConflicts(conflicts, reasons)
	err := apierror.New(apierror.Conflict,
		"other commits changed %q after generation %d, the base of this mount:\n%sThe mount at %q keeps its changes. To save them, use one of:\n%s%s",
		l.record.GetWorkspace().GetName(), l.GetShownGeneration(), lines, l.record.GetDirectory(), mergeAdvice, otherAdvice)
	if l.proposal != nil {
		err.Message = l.proposal.describeConflict(lines, mergeAdvice != "")
	} else if l.sentPaths != nil {
		err.Message = describeFileConflict(l.record.GetWorkspace().GetName(), l.record.GetGeneration(), lines)
	}
	err.Conflicts = conflicts
	return explainedError{err}
}

// describeConflicts returns one line for each of the first conflicts.
func describeConflicts(conflicts []*pb.Conflict, reasons map[string]string) string {
	var message strings.Builder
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
		if labels := conflict.GetLabels(); len(labels) > 0 {
			encoded, _ := json.Marshal(labels) // Strings can be encoded.
			fmt.Fprintf(&message, " with labels %s", encoded)
		}
		if reason := reasons[string(conflict.GetPath())]; reason != "" {
			fmt.Fprintf(&message, " (%s)", reason)
		}
		message.WriteByte('\n')
	}
	if count := len(conflicts) - maxDescribedConflicts; count > 0 {
		fmt.Fprintf(&message, "  and %d more\n", count)
	}
	return message.String()
}

// explainCommittedChanges returns the error for conflicts that all have reason, or nil if there are none.
func (l *CommitState) explainCommittedChanges(conflicts []*pb.Conflict, reason string) error {
	if len(conflicts) == 0 {
		return nil
	}
	reasons := map[string]string{}
	for _, conflict := range conflicts {
		reasons[string(conflict.GetPath())] = reason
	}
	return l.newConflictError(conflicts, reasons, "")
}
