package changeset

import (
	"fmt"
	"slices"
	"strings"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/executor/snapshot"
	"github.com/quillfern/snapws/internal/executor/snapshot/renames"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/proto/pb"
)

// Overrides holds the --save and --omit paths of a commit. The nearest one at or above a path decides. It is the snapshot.Selection of the saved paths.
type Overrides struct{ isSaved, isAncestor map[string]bool }

// NewOverrides returns those of request, whose paths are normalized.
func NewOverrides(request *pb.CommitRequest) Overrides {
	o := Overrides{map[string]bool{}, map[string]bool{}}
	for _, path := range request.GetSavedPaths() {
		o.isSaved[string(path)] = true
		for ancestor := range manifest.Ancestors(string(path)) {
			o.isAncestor[ancestor] = true
		}
	}
	for _, path := range request.GetOmittedPaths() {
		o.isSaved[string(path)] = false
	}
	return o
}

func (o Overrides) findOverride(path string) (isSaved, exists bool) {
	for {
		if isSaved, exists = o.isSaved[path]; exists || path == "" || len(o.isSaved) == 0 {
			return isSaved, exists
		}
		path, _ = manifest.SplitPath(path)
	}
}

func (o Overrides) isDecided(path string) bool {
	_, exists := o.findOverride(path)
	return exists
}

// Contains reports whether --save covers path.
func (o Overrides) Contains(path string) bool {
	isSaved, _ := o.findOverride(path)
	return isSaved
}

// IsAncestor reports whether a --save path lies below path.
func (o Overrides) IsAncestor(path string) bool { return o.isAncestor[path] }

// TargetInput is the argument of CheckMoveTargets.
type TargetInput struct {
	Moves   Moves
	Outputs *Outputs
	// Changes are those that remain after every filter, and ExcludedPaths the sorted new paths that the exclude rules leave out.
	Changes       List
	ExcludedPaths []string
	Private       PrivateCheckouts
	// Selection is nil unless the commit saves only some paths.
	Selection snapshot.Selection
	Overrides Overrides
}

// CheckMoveTargets refuses a commit that deletes a file and leaves out one of its targets, unless overrides decide.
// A target that is among the changes is never optional. One whose content is saved already is returned, and must be a dependency.
func CheckMoveTargets(input TargetInput) (dependencies []string, _ error) {
	deletedPaths, overrides := input.Changes.ListDeletedPaths(), input.Overrides
	for _, move := range input.Moves {
		isDeleted := containsSorted(deletedPaths, move.Source) || move.Source == "" && len(deletedPaths) > 0
		if !isDeleted || move.Target == "" || move.IsOverwritten || overrides.isOmitted(move.Target) || overrides.isOmitted(move.Source) {
			continue
		}
		target := input.Outputs.own.Get(move.Target)
		switch _, isWritten := input.Changes.Find(move.Target); {
		case isWritten, input.Private.Reasons[move.Target] == ReasonPrivateCheckout: // The saved repository has the latter.
		case input.isExcluded(move.Target) && !overrides.Contains(move.Target):
			return nil, input.newTargetError(move, "the excluded path", fmt.Sprintf("--save %q", move.Target))
		case !input.Outputs.IsSource(input.Outputs.saved.Get(move.Source)):
		case target.Exists() && target.HasSameContent(input.Outputs.saved.Get(move.Target)):
			dependencies = append(dependencies, move.Target)
		case input.Selection != nil && !input.Selection.Contains(move.Target):
			return nil, input.newTargetError(move, "the unselected path", "")
		default:
			return nil, apierror.New(apierror.InvalidArgument, "the saved file %q was moved to %q, which this commit skips, so only its deletion would be "+
				"saved; nothing was committed: move the file to another path, or repeat the commit with --omit %[2]q to delete it", move.Source, move.Target)
		}
	}
	if source, target, exists := FindUntracedDeletion(input.Moves, deletedPaths, input.ExcludedPaths, overrides); exists {
		return nil, apierror.New(apierror.InvalidArgument, "the saved file %q is deleted, and the executor has not recorded whether it was moved to an excluded "+
			"path such as %q; nothing was committed: repeat the commit with --omit . and with --save PATH for each moved file to keep", source, target)
	}
	return dependencies, input.checkPrivateOutputs(deletedPaths)
}

// checkPrivateOutputs refuses a commit that skips the outputs of a private checkout, if one of deletedPaths may have moved to any of them.
func (input TargetInput) checkPrivateOutputs(deletedPaths []string) error {
	deletedPaths = slices.DeleteFunc(deletedPaths, input.Outputs.IsInRepository)
	if len(deletedPaths) == 0 || !input.Moves.HasUnknownTarget() {
		return nil
	}
	var outputPaths []string
	for path, reason := range input.Private.Reasons {
		if reason == ReasonPrivateOutput && isFileOrLink(input.Outputs.own.Get(path)) && !IsToolState(path) {
			outputPaths = append(outputPaths, path)
		}
	}
	slices.Sort(outputPaths)
	source, target, exists := FindUntracedDeletion(input.Moves, deletedPaths, outputPaths, input.Overrides)
	if !exists {
		return nil
	}
	refusal := apierror.New(apierror.Conflict, "the saved file %q is deleted, and the executor has not recorded whether it was moved to an output that a private "+
		"checkout skips, such as %q; nothing was committed: repeat the commit with --omit . and with --save PATH for each moved file to keep", source, target)
	refusal.Conflicts = []*pb.Conflict{{Path: []byte(source)}}
	return refusal
}

func (input TargetInput) isExcluded(target string) bool {
	for path := range manifest.Ancestors(target + "/") {
		if containsSorted(input.ExcludedPaths, path) {
			return true
		}
	}
	return false
}

// newTargetError names flags, with --path if the target needs that too.
func (input TargetInput) newTargetError(move renames.Move, targetKind, flags string) error {
	if input.Selection != nil && !input.Selection.Contains(move.Target) {
		flags = strings.TrimSpace(fmt.Sprintf("%s --path %q", flags, move.Target))
	}
	return apierror.New(apierror.InvalidArgument, "the saved file %q was moved to %s %q, so only its deletion would be saved; "+
		"nothing was committed: repeat the commit with %s to keep the file, or with --omit %[3]q to delete it", move.Source, targetKind, move.Target, flags)
}

// FindUntracedDeletion returns one of deletedPaths that may have moved anywhere, and one of possibleTargets, if overrides decide neither.
func FindUntracedDeletion(moves Moves, deletedPaths, possibleTargets []string, overrides Overrides) (source, target string, exists bool) {
	index := slices.IndexFunc(possibleTargets, func(path string) bool { return !overrides.isDecided(path) })
	for _, move := range moves {
		if index >= 0 && move.Target == "" && !move.IsOverwritten && containsSorted(deletedPaths, move.Source) && !overrides.isOmitted(move.Source) {
			return move.Source, possibleTargets[index], true
		}
	}
	return "", "", false
}

func (o Overrides) isOmitted(path string) bool { return o.isDecided(path) && !o.Contains(path) }

func containsSorted(paths []string, path string) bool {
	_, exists := slices.BinarySearch(paths, path)
	return exists
}
