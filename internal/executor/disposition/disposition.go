// Package disposition is the last check of a commit. Filters and merges each remove changes, and an error in any of them would lose work with exit 0.
//
// Check derives the changes from the two trees again, and requires a disposition for each: it is written, merged, or left out under a named rule.
// It shares no code with the filters, has no I/O, and can only reject. See journal/final-check.md.
package disposition

import (
	"errors"
	"fmt"
	"iter"

	"github.com/quillfern/snapws/internal/format/manifest"
)

// A Rule is a reason to leave a change out.
type Rule int

// The values of Rule.
const (
	// NoRule is that of a path which the commit does not report.
	NoRule Rule = iota
	// Regenerable covers the descendants of its path too.
	Regenerable
	Excluded
	PrivateCheckout
	// NotWork covers lock files, the side effects of reads, and the changes of a replayed commit.
	NotWork
)

// A Write is a change of content that storage receives.
type Write struct {
	Entry manifest.Entry
	// IsOptional says that storage omits it if another commit came first.
	IsOptional bool
}

// A Record says that the mount counts its captured entry at Path as saved, once storage accepts the commit.
type Record struct {
	Path string
	// IsMerged says that storage gets other content, so that the next change of the path must be merged again.
	IsMerged bool
	// IsInGitMerge says that the merge of a Git directory decided the path, which may need no write.
	IsInGitMerge bool
}

// A Commit is one attempt, or a commit with nothing to write.
type Commit struct {
	// Saved is what the mount has saved so far, and Captured what it shows.
	Saved, Captured manifest.Tree
	// Writes and Records are in path order. A merge can also write paths that the mount has not changed.
	Writes  iter.Seq[Write]
	Records iter.Seq[Record]
	// LeftOut has the rule of each path that the commit reports as skipped, or that a reader of a store changed.
	LeftOut map[string]Rule
	// IsSelected is false for the paths that --path leaves to a later commit. IsRequested is true for those of --save.
	IsSelected, IsRequested func(path string) bool
}

// certainty orders how sure it is that a change is saved.
type certainty int

const (
	unsaved certainty = iota
	optional
	saved
)

// Check returns an error for the first change of c that has no valid disposition.
func Check(c Commit) error {
	writes := newCursor(c.Writes, func(w Write) string { return w.Entry.Path })
	defer writes.stop()
	records := newCursor(c.Records, func(r Record) string { return r.Path })
	defer records.stop()
	// These have the directories that the mount creates and removes.
	created, removed := map[string]certainty{}, map[string]certainty{}
	for before, after := range manifest.Diff(c.Saved, c.Captured) {
		if before.HasSameContent(after) {
			continue
		}
		level, err := c.checkChange(before, after, writes.advance(after.Path), records.advance(after.Path))
		if err != nil {
			return fmt.Errorf("the change of %q %w", after.Path, err)
		}
		parent, _ := manifest.SplitPath(after.Path)
		if parentLevel, isCreated := created[parent]; isCreated && after.Exists() && level > parentLevel {
			return fmt.Errorf("the change of %q is saved without its new directory", after.Path)
		} else if level < removed[parent] {
			return fmt.Errorf("the deletion of %q is not saved with that of its directory", after.Path)
		}
		if before.Kind != manifest.Directory && after.Kind == manifest.Directory {
			created[after.Path] = level
		} else if before.Kind == manifest.Directory && after.Kind != manifest.Directory {
			removed[after.Path] = level
		}
	}
	return nil
}

// checkChange takes nil for a missing write or record.
func (c Commit) checkChange(before, after manifest.Entry, write *Write, record *Record) (certainty, error) {
	path := after.Path
	switch {
	case write != nil && record == nil:
		return 0, errors.New("is written, and would not count as saved")
	case write != nil && !write.Entry.HasSameContent(after) && !record.IsMerged:
		return 0, errors.New("is written with other content, and would not count as merged")
	case write != nil && write.IsOptional:
		return optional, c.checkRule(Regenerable, before, path)
	case write != nil, record != nil && record.IsInGitMerge:
		return saved, nil
	case record != nil && (!record.IsMerged || after.Exists() || c.findRule(path) != Regenerable): // Only the deletion of an output yields and is done with.
		return 0, errors.New("would count as saved, and is not written")
	case record != nil:
		return saved, c.checkRule(Regenerable, before, path)
	case !c.IsSelected(path):
		return unsaved, nil
	}
	return unsaved, c.checkRule(c.findRule(path), before, path)
}

func (c Commit) findRule(path string) Rule {
	if rule := c.LeftOut[path]; rule != NoRule {
		return rule
	}
	for ancestor := range manifest.Ancestors(path) {
		if c.LeftOut[ancestor] == Regenerable {
			return Regenerable
		}
	}
	return NoRule
}

// checkRule returns an error unless rule may leave out the change of path, whose saved entry is before.
func (c Commit) checkRule(rule Rule, before manifest.Entry, path string) error {
	switch {
	case rule == NoRule:
		return errors.New("is neither saved nor reported")
	case rule != NotWork && c.IsRequested(path):
		return errors.New("is left out, although the commit must save it")
	case rule == Excluded && before.Exists():
		return errors.New("is excluded, although its path is not new")
	}
	return nil
}

// A cursor reads a sequence in path order.
type cursor[T any] struct {
	next    func() (T, bool)
	stop    func()
	getPath func(T) string
	current T
	isValid bool
}

func newCursor[T any](values iter.Seq[T], getPath func(T) string) *cursor[T] {
	c := &cursor[T]{getPath: getPath}
	c.next, c.stop = iter.Pull(values)
	c.current, c.isValid = c.next()
	return c
}

// advance returns the value at path, which is valid until the next call, or nil.
func (c *cursor[T]) advance(path string) *T {
	for c.isValid && c.getPath(c.current) < path {
		c.current, c.isValid = c.next()
	}
	if c.isValid && c.getPath(c.current) == path {
		return &c.current
	}
	return nil
}
