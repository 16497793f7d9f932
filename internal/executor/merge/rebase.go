package merge

import (
	"cmp"
	"context"
	"iter"
	"maps"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/executor/changeset"
	"github.com/quillfern/snapws/internal/executor/pathrules"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/proto/pb"
)

// A Side says whose version of a conflicting path the user chose.
type Side int

// The values of Side.
const (
	Neither Side = iota
	Ours
	Theirs
)

// Choices holds the --ours and --theirs paths.
type Choices map[string]Side

// ParseChoices returns those of request, whose paths are normalized.
func ParseChoices(request *pb.RebaseRequest) (Choices, error) {
	choices := Choices{}
	for choice, paths := range map[Side][][]byte{Ours: request.GetOurs(), Theirs: request.GetTheirs()} {
		for _, path := range paths {
			if other := choices[string(path)]; other != Neither && other != choice {
				return nil, apierror.New(apierror.InvalidArgument, "path %q is given for both --ours and --theirs", path)
			}
			choices[string(path)] = choice
		}
	}
	return choices, nil
}

// Get returns the nearest choice at or above path.
func (c Choices) Get(path string) Side {
	choice := c[path]
	for ancestor := range manifest.Ancestors(path) {
		choice = cmp.Or(choice, c[ancestor])
	}
	return choice
}

// A RebaseInput is what a rebase adds to an Input.
type RebaseInput struct {
	// Changes is in path order.
	Changes    iter.Seq[changeset.Change]
	Choices    Choices
	Classifier *pathrules.Classifier
	// ReplacedDirectories are those that both sides changed and that either replaced, in path order.
	ReplacedDirectories []string
	// IsReplayed has the paths that the mount has sent with a used request key, and RevertedReplays those of them that it has undone.
	IsReplayed      map[string]bool
	RevertedReplays []string
	// ForgottenPaths are those of the commits that the mount made and its executor has forgotten, in path order. Each has a choice.
	ForgottenPaths []string
}

// Rebase merges all changes. It compares content, not history.
func (m *Merger) Rebase(ctx context.Context, input RebaseInput) error {
	m.choices, m.isReplayed = Choices{}, input.IsReplayed
	maps.Copy(m.choices, input.Choices)
	m.hasChoices = len(input.Choices) > 0
	isDecided, err := m.mergeGroups(ctx, input)
	if err != nil {
		return err
	}
	for change := range input.Changes {
		if path := change.After.Path; isDecided[path] {
			continue
		} else if change.Before.HasSameContent(m.Head.Get(path)) {
			m.Entries[path] = change.After
		} else if err := m.MergeChange(ctx, change); err != nil {
			return err
		}
	}
	if err := m.Finish(ctx); err != nil {
		return err
	}
	m.undoDroppedMoves(m.Optional.OmittedMoves)
	return nil
}

// GetChoice returns the side that decides path in a rebase, which may be that of its group.
func (m *Merger) GetChoice(path string) Side { return m.choices.Get(path) }
